# A block was signed that could not be sent

An independent test of networks found this. A block of 8 MB on links of 20 Mbit/s was partly sent, and failed with `FAILED_PRECONDITION`.

**Cause.** The time that a block needs was looked at only if it waited for another. The figure for clients left out the leader's own declared link.

**Fix.** Before it signs, a leader refuses a block whose bytes cannot leave in the time that is left. The figure counts its own link.

**Test.** `a_block_that_the_declared_links_cannot_carry_in_time_is_refused_unsent`.

**Cost.** None known. A streamed block that outgrows the links after its first set was signed still fails as too late.

**Still open.** A streamed block is signed before its size is known, so it cannot be refused unsigned. No fix was built: at best it would fail sooner, and with the right reason.
A block that will end within the capacity looks the same until then, so holding back the signature would make every streamed block late. Failing it as `OverCapacity` afterwards would break O4, by which that error means that nothing was signed.
`a_streamed_block_that_outgrows_the_links_is_refused_for_its_size` is expected to fail.
