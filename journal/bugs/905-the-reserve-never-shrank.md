# 905. The reserve never shrank

**Seen** by the audit on a busy machine. With an epoch at every height, a folder grew by 1.6 MB, where 1 MB is allowed.

**Cause.** Since the fix of bug 660, the reserve grows with the kept epochs. It stayed as large as it had been when most were kept.

**Fix.** Forgetting epochs gives back what the reserve no longer needs.

**Tests.** `the_reserve_for_many_epochs_is_given_back_once_they_are_forgotten`, and the audit's `test_an_epoch_at_every_height_grows_neither_memory_nor_the_folder`.

**Cost.** With 65 epochs of 500 members, that folder takes 20 MB, against 9 at `f09f8360`.
