# Bug 840: a config did not reach a node with an issued certificate

- **Found by** an independent test of the operator's tools.
- **Seen:** `UnknownIssuer` from every command with `--config` over TLS.
- **Cause:** The node's own certificate was used as the authority.
- **Fix:** The client also takes the very certificate that it was given, whatever its issuer, names and dates. The handshake still proves its key.
- **Test:** `a_command_trusts_the_nodes_own_certificate_or_its_authority_and_no_other`, and its script
