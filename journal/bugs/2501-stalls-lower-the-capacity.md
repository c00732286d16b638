# Bug 2501: repeated stalls can still lower the capacity (open)

- **Seen** with the script of bug 583, in a development build on a machine with three times more work than cores. In three runs the capacity fell to 21, 5 and 15 MB/s, and 8, 24 and none of about 58 large blocks were refused.
  Only the last run had the rule that a first grant needs short sets or a delay beyond jitter. Two runs of an earlier build kept 260 MB/s.
- **Cause:** Not traced. The likely one is the rule that makes 25 ms of queue enough on clean paths (`is_suffering` in `law/control.rs`), which that build lacked. Without it, blocks are late at 90% of the capacity.
- **Test:** That script, which can therefore fail on a crowded machine. It has no marked test of its own.
