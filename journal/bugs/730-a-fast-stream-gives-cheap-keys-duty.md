# 730. With lanes, a fast stream gives keys with little stake much duty (open)

The guide to stripes states it: no member's duty may exceed its link, so the faster the stream, the more even the duty.

No fix was tried, for want of time. At 80 MB/s the links with real stake cannot carry the stream within their caps, as in [bug 139](139-keys-without-stake-got-real-duty.md).
All nodes must also agree on the shares, so a new rule would need a new version of the protocol.

`keys_with_little_stake_get_little_duty_in_a_fast_stream_too` is expected to fail.
