# Bug 1761: an early transport key hides a mover

- **Found by** an independent test of the fix of bug 1304, on real processes. That fix caused it: `7af1a356` does not have it.
- **Seen:** A validator ran with a later epoch's transport key while consensus stood still. It then came back with the present key at another port, heard no vote in 100 views, and gave no warning.
- **Cause:** The entry that the search of rule M7 has found stays in force when it falls silent. The listed key is challenged only at the listed address, and the mover's notices are checked under the key that was found.
- **Fix:** An entry that was found lapses after ten unanswered challenges.
- **Test:** `such_a_peer_can_also_come_back_at_another_address`, and `just bugs -k 1761`, which fails without the fix.
- **Cost:** After a longer outage, a member in another epoch must be found again, which takes five answers.
