# Bug 817: failing back stranded followers

- **Found by** an independent test of keys and spares.
- **Seen:** A follower that pinned the validator's transport key never heard it again.
- **Cause:** A host with a spare key greeted only under that.
- **Fix:** A `Hello` hints at the key that it expects, in a field that was zero, and a spare answers under either of its keys. Two cookies would have made an answer larger than its cause. The follower must be upgraded too.
- **Cost:** Followers must be upgraded to gain from it, since `Hello` uses a field that was zero.
- **Test:** `a_follower_hears_a_host_by_whichever_of_its_two_keys_it_pins`
