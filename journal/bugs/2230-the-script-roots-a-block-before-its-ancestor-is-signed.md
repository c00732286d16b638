# 2230. The script roots a block before its ancestor is signed

**Open.** It is a false alarm of the simulator, and no fault of a node.

- **Seen:** `kestrel sim --explore 1 --seed 880707` fails with "refused the root 2/fed567f6 at 199 ms: it had accepted the call, and gave the root up".
  The scenario has slots of 10 ms that follow consensus, links of 150 ms and `finalize_after = 0`. It also failed with the seeds 1, 2 and 3.
- **Cause, from the record and the code:** the script knows every id beforehand. It named the roots 2 and 3 at 30 and 40 ms, while node 16 completed its own block 1 only at 51 ms.
  No real consensus can finalize a block before its ancestor is signed, so `refuse_premade` gives such roots up as mistyped. The node rooted both 29 ms later, as ancestors of root 4.
- **Not new:** the nodes of `cc66ecaa` refuse the same roots on that seed. Its checker only noted that, and today's counts it as a wrong answer.
- **The fix that is left:** have the script name a root only once the block and its ancestors are signed. The checker should not excuse the refusal.
