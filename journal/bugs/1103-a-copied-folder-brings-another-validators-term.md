# Bug 1103: a copied folder brings another validator's term

- **Found by** an independent test of the operator's tools, with bug 1073.
- **Seen:** A validator that started on a copy of the folder of another, which had failed over, stood by.
- **Cause:** The log's term named no validator. So the node could not tell this from its own handover, with a lost record of terms.
- **Under terms and fences:** The log names the validator, in the key `term_of`, which older builds ignore. Another validator leaves that term in the log and does not go by it, so a start with the wrong key erases nothing.
- **Cost:** None.
- **What was left:** A term that `f09f8360` stored names nobody, and to guess could undo a true handover. A `spare_key_file` and `take-over --force` end it.
 

## Why the rest has no fix

A term of `f09f8360` has a number, a floor and the successor's spare key, which no epoch lists. Nothing else in that folder names its validator, and that release kept nothing of a handover outside the folder.
So a first host that starts on a copy of such a folder cannot tell whether it is the host that handed over, moved to a new disk, or another validator. The first must stand by even while it hears nobody, so both do.
The slots that the folder has led are no proof either way, since a copy carries on those of the folder that it was made from, and a host can hand over before it has led any.

## How it ended

The rest is a limit. Such a host says why it stands by, and one `kestrel take-over --force --floor SLOT` there ends that, with no spare key and no restart.

**Test:** `a_validator_does_not_go_by_the_term_in_a_folder_that_was_another_validators`, and `a_first_host_that_an_earlier_release_has_replaced_stands_by_until_it_is_forced`.
