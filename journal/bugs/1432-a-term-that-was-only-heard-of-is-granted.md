# Bug 1432: a term that was only heard of is granted (open)

- **Found by** the author of the fix of bug 1520, from an independent tester's reading of that fix.
- **Seen:** A handover is interrupted, the old host's signer connects again, and a host with another copy of the key is forced. Repeating the first command then succeeds without `--force`.
  By the code, a successor that has missed earlier terms too becomes the validator unasked.
- **Cause:** A record takes a later term from any node's status, and cannot tell that from one which it has granted.
- **Fix:** None was built. A record that ignored such terms would no longer fence a wiped old host. It needs to mark them, and its reports need to say so.
- **Test:** `a_record_that_has_only_heard_of_a_handover_does_not_finish_it_beside_a_forced_host` is expected to fail.
