# 133. `inspect --verify` passed a damaged folder, and failed a sound one

## How it showed

With `witnesses`, `dropped` or `epoch-list` overwritten or removed, or with one copy of a manifest, a state, an epoch or `identity` destroyed, it said `flaws: 0`. After a late epoch had set
ten blocks aside, it found ten flaws in an undamaged folder. A lost epoch made it exit with 2, as for a wrong argument. Found by an independent tester of the operator's tools, on real processes.

## Cause

It read those files through the node's loaders, which pass over damage on purpose. It compared every fork's signer with the leader, whatever the folder recorded of that fork.
And it loaded the epochs as an input, before it verified anything.

## Fix

`verify_files.rs` looks at each page of `dropped`, `witnesses`, the older witnesses and the notes of leaders, and counts the copies of whatever is written twice. A store makes `witnesses` when it opens a folder
without one, so that its absence means something. What is set aside or vouched for is checked against its own signer, and the listing says what is set aside. A lost or damaged epoch or `identity` exits with 1.

## Tests

`it_fails_a_folder_with_any_page_damaged_or_any_file_lost` and `it_passes_what_is_set_aside_or_vouched_for_although_another_key_leads` in the command's `inspect.rs`. Both fail without the fix.
In the case above, each of the 24 damaged copies now exits with 1, and the folder with the late epoch with 0.

## Cost

Verifying reads each manifest twice more. A flaw that costs nothing yet, such as one lost copy of a rooted block's manifest, now fails the check until the operator acts. So does a page of `witnesses`
that a power cut has torn. `Flaw` has two new variants.

Nothing in a folder lists its forks, proofs, older witnesses or notes of leaders, so the loss of a whole such file does not show. Nor does a page of zeros where an unused one may be.

## Failed tries

None.

## Review

An independent tester reran the case on real processes at `479d88d`, attacked the fix, and found no new fault.
