# A block was signed that could not be sent

An independent test of networks found this. A block of 8 MB on links of 20 Mbit/s was partly sent, and failed with `FAILED_PRECONDITION`.

**Cause.** The time that a block needs was looked at only if it waited for another. The figure for clients left out the leader's own declared link.
And a streamed block is signed before its size is known, as was any that came over gRPC in pieces.

**Fix.** Before it signs, a leader refuses a block whose bytes cannot leave in the time that is left. The figure counts its own link.
A client may give the size when it begins, and the leader then judges and plans by that. Such a refusal leaves the slot free, so the size that the error names can be used at once.
A block that differs from its stated size is abandoned before its last set is signed. The command and the gRPC client's `publish` and `broadcast` always give the size.

**Tests.** `a_block_that_the_declared_links_cannot_carry_in_time_is_refused_unsent`, `a_streamed_block_that_outgrows_the_links_is_refused_for_its_size` and `a_block_is_held_to_the_size_with_which_it_was_begun`.

**A limit.** Without a size, a streamed block that outgrows the links after its first set still fails as too late.
A block that will end within the capacity looks the same until then, so holding back the signature would make every streamed block late. Failing it as `OverCapacity` afterwards would break O4, by which that error means that nothing was signed.
