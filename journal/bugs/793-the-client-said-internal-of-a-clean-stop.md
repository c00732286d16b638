# Bug 793: the client said INTERNAL of a clean stop

- **Found by** an independent test of the clients.
- **Seen:** 15 calls in 269 stops.
- **Cause:** Only two of the codes that tonic has for a broken connection were mapped, and a GOAWAY has a third.
- **Fix:** Every failure of the connection is `UNAVAILABLE`.
- **Test:** `a_connection_that_ends_with_an_error_of_http2_is_unavailable`
