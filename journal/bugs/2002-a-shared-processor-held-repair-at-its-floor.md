# Bug 2002: a shared processor held repair at its floor

- **Found by** cutting off one of sixteen transports for 4 s, on five cores that were 76% busy. It caught up at 27% of the live rate, newest first, and its peers forgot 35 to 49% of the blocks before it had asked for them.
- **Causes:**
  1. Repair's slow start ran backwards whenever packets had waited 10 ms. Every wait for a processor does that, although less repair would not shorten the wait.
  2. At the floor, the rest between two rounds was stretched up to 5.6 times, which left about half of the floor unused.
  3. The newest fetch was always first. And one whose headers had been lost waited for every block whose headers had come.
- **Fix:** The slow start runs backwards only once the node has read for 30 ms without emptying its socket. Rests are stretched only while the waves come to harm, or the process is new. A new fetch leads for 300 ms, and then the oldest slot does. Fetches without headers take their half of the pace first.
- **Tests:** `a_transport_that_shares_its_processor_catches_up_faster_than_the_stream`, `a_transport_fetches_first_what_its_peers_will_forget_first`, and `clients/busy_transport_loses_missed_blocks.py`.
- **Cost:** Repair gives way 30 ms later. Fetches of blocks that nobody has can take half of the pace from catching up, until they back off.

These are single runs of the sixteen transports at 9 MB/s, in a build with debug assertions, on a machine with two to four runnable threads for each core.

| change | fetched at, MB/s | blocks lost, of about 650 |
| --- | --- | --- |
| none | 1.7 | 309 |
| only the rests | 2.3 | 259 |
| only 10 ms of reading first | 3.6 | 169 |
| only 30 ms of it | 5.8 | 23 |
| 30 ms, the rests and the oldest first | 9.6, 6.8, 4.2 | 0, 0, 83 |
| all that was kept | 5.1, 4.6, 2.5, 2.2, 2.2 | 10, 38, 261, 341, 382 |
| the fifth row, with a floor of 1.5 times the live traffic in place of half | 7.9, 3.6 | 0, 161 |

The spread follows the machine's other load more than the changes, so the table does not rank the last three rows. In virtual time, letting fetches without headers go first saved the one block that was still lost.
The higher floor was not kept: in two more runs with it, the other nodes' blocks were late too.

**A wrong guess.** Letting the sixteen newest fetches lead, and then the oldest, was still newest first. As each sixteen were done, the next became the newest.

At first a new process lost its longer rests too. `a_node_that_restarts_near_the_limit_catches_up` then had 6 prompt runs of 10, and needs 7.

**What is left.** A trace of one of the worst runs showed a node that ran only every 28 ms, and was often over 30 ms behind its socket. Repair then stays at its floor, or below it when sets fall short, and a round can spend only 15 ms of its pace.
That is a node without the processor to spare, as in [bug 725](725-a-busy-node-hardly-caught-up.md). A transport there still loses blocks that its peers keep only in memory.

Two later runs of the sixteen transports at 24 MB/s, with a release build on five cores, could not tell. Other work ran beside them, and the other nodes had only 83 and 98% of their deliveries on time.

**The loss is now reported.** A transport fetched such a block in silence for as long as its client waited. It now names the slot in its status as `unserved_slot` after 10 s, and warns in its log, as a full node does.
The test is `a_transport_reports_a_block_that_it_fetches_and_no_peer_has`. It names one slot at a time, and only of blocks that the client has asked for. It does not catch up any faster.

**Later.** `a_transport_fetches_first_what_its_peers_will_forget_first` failed on 4 random streams of 12. A block that had been asked for once in vain went behind all that had not been asked for.
It now keeps its place until its third setback, and all 12 pass.
