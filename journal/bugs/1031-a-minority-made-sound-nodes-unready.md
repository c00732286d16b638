# Bug 1031: a minority made sound nodes unready

- **Found by** an independent test of the network.
- **Seen:** A validator with 35% of the stake had a fast clock or other settings, and the two others were not current, or not ready.
- **Cause:** A node left its own stake out when it weighed the answers. It also believed a third of the stake before the rest could answer.
- **Fix:** The odd answers must weigh as much as the others and the node together. Unless they are over half of all stake, the survey gets 2 s first.
- **Test:** `a_minority_of_over_a_third_with_other_settings_makes_only_itself_unready`, seen to fail without the fix.
- **Cost:** A node with over half of the stake learns that its own clock is slow only if no peer agrees with it.
