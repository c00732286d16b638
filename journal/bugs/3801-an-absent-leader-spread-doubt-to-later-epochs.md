# Bug 3801: an absent leader spread the keepers' doubt to later epochs

- **Found by** an independent test of the fix for bug 3743, on real processes.
- **Seen:** With stakes of 70, 10, 10 and 10 and the last down, two keepers were moved in turn. All signed after each move, and nobody signed in the next epoch.
- **Cause:** The absent leader's share could not be learnt. So the doubt went on, and covered every leader in each epoch that was given later.
- **Fix:** How far the doubt reaches is now noted for each leader, once one of its shares has been learnt and the witnesses know of no later epoch.
- **Not chosen:** One reach for all leaders, noted while the absent ones' shares are lacking. The only keeper that knows a later booking may be absent together with its leader.
- **Also changed:** A request that waited for the roll call could be booked after its own release, which cost the slot. The release now drops it.
- **Tests:** `an_absent_leader_holds_no_keeper_in_doubt_about_the_others_slots_in_later_epochs`, the one that follows it, `a_request_that_has_waited_for_the_roll_is_not_booked_after_its_release`, and `just bugs -k 3801`.
