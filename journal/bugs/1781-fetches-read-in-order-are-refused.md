# Bug 1781: fetches that are read in order are refused

- **Found by** an independent test of the fix of [bug 1621](1621-fetches-use-up-the-memory.md), on real processes. `7af1a356` does not have it.
- **How it shows:** A full node lacks 400 blocks of 600 kB. Its client calls `FetchBlock` for all of them over two connections, and reads the answers in order.
  It waits 5 s, and then 117 to 139 calls end with `RESOURCE_EXHAUSTED`. None did with 200 calls at a time, or when the client's windows could grow to take whole blocks.
- **Cause:** The calls take their places in the order in which their blocks arrive. So later calls can hold all the places, unread, while the client waits for an earlier one.
- **Fix:** A fetch takes no place. Only the reading of headers takes turns, and that waits for no client.
- **Test:** `clients/fetches_read_in_order_are_refused.py`.
- **Cost:** Each unread fetch holds about two sets, up to the limit on waiting calls.
