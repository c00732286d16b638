# Races in the Rust tests of real nodes

Three runs of CI failed, each on another test of real processes. So the tests that use real time were read for what they assume and
the product does not promise. No product code was changed. Times are from a machine of 32 cores, at a load of 150 to 300 unless it is called quiet.

## Changes

| test | the race | the change |
| --- | --- | --- |
| all of `api`, `archive`, `node`, `testnet` and the command | They ran 32 at a time, beside simulations of up to 32 threads each. Many need a node to act within a slot of 400 ms. | nextest runs them first, with four cores for each. `bench` and `busy_strangers` then run alone, which holds the simulations back until the rest have ended. From a quiet run's times, that adds about three minutes. |
| both of `cluster::a_kept_devnet…` | A devnet takes each slot itself after 100 ms, and `kestrel publish` tries three slots. At a load of about 300 it once missed all three. With processors to spare, 24 of 24 publishes took the first. | They run alone too. The window is the product's, so the race is only made rare. |
| node `rig::free_address` | A port was free for other test processes until its node started, and during each restart. Found by reading. | The process holds the TCP port of the same number until it ends. |
| `cluster::nodes_that_are_still_catching_up_when_the_run_ends_have_not_lost_data` | It failed once. The nodes catch up in about 20 s, and the launcher's last reads, usually 10 s, took 28 s. | Blocks of 100 kB over 1 Mbit/s, which need at least 80 s, under both assertions. Fewer blocks then complete during the reads, so the old workload stays too, as `blocks_that_complete_during_the_last_reads_are_not_taken_for_lost`, which asserts that no data is lost. |
| `history::filling_in_waits_for_the_archive_and_does_not_pile_up_on_the_disk` | It failed 3 of 450 starved runs, and hung once. It sampled the start after four archive errors, whether or not that block had come. And its whole chain could fit in the last segment, which takes any write and never moves. | It waits for the start, and counts the four errors from then. Each block fills a segment (40 kB, from 1 kB), and it allows one block to be filled in, where it allowed eight. |
| `guides::*` | A whole guide was one wait of 90 s. The operations guide took 12 s on a quiet machine before it grew, and up to 89 s here. | Each `sh` block is one wait of 90 s. No time is promised for a guide, and a block that hangs still fails. |
| the operations guide | It published at a node that it had not waited for. Found by reading. | It runs `kestrel status --wait` first. |
| `transport::a_broadcast_never_returns_the_id_of_a_block_that_a_spare_with_the_same_key_signed` | After a spoilt slot it tries the next, but a node that has seen its key in use twice now signs no more. Found by reading. | The leader's hook says `shares_key`. |

The two causes in `filling_in_waits…` come from reading. In 290 runs of the old test with its state printed, 70 of them starved, neither failure showed.
So the hang is not proved to be the test's.

## Left as it was

- The explorer's watchdog of 120 s. The slowest of the 16 seeds with lanes takes 7.8 s of processor time, so it fires only at a fifteenth of a core.
- The property tests, whose seeds are random. Fifteen passed with 1,500 to 200,000 cases each, which is at least 15 times their usual number.
