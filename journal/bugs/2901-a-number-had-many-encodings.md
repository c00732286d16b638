# Bug 2901: a number had many encodings

**Seen** by the fuzz targets `datagram` and `message`, each within about a minute. Both require that a message which parses is written back as the same bytes.

**Cause.** The reader of LEB128 took a number that was padded with zero digits, such as `f8 00` for 120. So a `Shown` with places had many encodings.
No answer was wrong, since a message is authenticated by its bytes and each encoding meant the same.

**Fix.** The reader refuses a last digit of zero, unless it is the only one. No node writes such a number, so the traffic is unchanged.

**Tests.** `padded-number` in the corpus of each target.
