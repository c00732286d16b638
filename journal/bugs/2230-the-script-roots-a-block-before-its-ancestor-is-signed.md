# 2230. The script roots a block before its ancestor is signed

It was a false alarm of the simulator and of `kestrel cluster`, and no fault of a node.

- **Seen:** `kestrel sim --explore 1 --seed 880707` fails with "refused the root 2/fed567f6 at 199 ms: it had accepted the call, and gave the root up".
  The scenario has slots of 10 ms that follow consensus, links of 150 ms and `finalize_after = 0`. It also failed with the seeds 1, 2 and 3.
- **Cause, from the record and the code:** the script knows every id beforehand. It named the roots 2 and 3 at 30 and 40 ms, while node 16 completed its own block 1 only at 51 ms.
  No real consensus can finalize a block before its ancestor is signed, so `refuse_premade` gives such roots up as mistyped. The node rooted both 29 ms later, as ancestors of root 4.
- **Not new:** the nodes of `cc66ecaa` refuse the same roots on that seed. Its checker only noted that, and today's counts it as a wrong answer.
- **On 30 machines** under overload, three runs of eight failed in the same way. Each of the six nodes that refused roots had led that lane just before, and its blocks were seconds late.
- **Fix:** a node's stand-in client holds a cut back while a tip descends from a block that this node is still publishing. The checker excuses nothing more. Other nodes may still be told such a root early, which they only fetch.
- **Tests:** `the_script_names_no_root_before_its_ancestors_are_signed`, and `just bugs -k 2230`, in which slow syncs make real leaders sign late. Both fail without the fix.
