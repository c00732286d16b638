# 136. A client sent its token in the clear

## How it showed

An independent tester of the clients found it on real processes, at `b8901cb`.
`kestrel status` was given a node's address and token, and no `--ca-file`. The call failed, and the token was in a capture of the link in eight runs of ten.

## Cause

Without a certificate the client spoke plain HTTP/2 to any address, and its first headers left before the node had answered.

## Fix

`Client::connect` refuses a token without TLS unless the address is on loopback, or a Unix socket. No node takes such a call anyway.

## Tests

`a_token_is_not_sent_beyond_loopback_without_tls` fails without the fix.

## Cost

A proxy that adds TLS for the client must be reached over loopback. A host name is looked up once more.

## Failed tries

None.

## Review

An independent tester found [bug 160](160-a-failed-lookup-let-the-token-out.md).
