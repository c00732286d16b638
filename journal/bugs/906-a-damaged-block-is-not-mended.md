# 906. A damaged block seemed not to be mended

**Found by** repeating `a_block_that_is_damaged_in_the_archive_is_fetched_from_a_peer_and_archived_again`, 20 at a time on four cores of a busy machine.
One run of 400 had not ended after 10 s, and was taken for a hang, because the block had stayed unreadable with the first fix of bug 743. That fix had been undone by then.

**It could not be reproduced.** No code was changed.

| runs | at once | result |
| --- | --- | --- |
| 1,500 in memory | 50 on four cores | all passed |
| 2,000 on a disk | 30 on four cores | all passed, within 4 s |
| 800 on a disk | 50 on one core | all passed, and 748 took 10 to 20 s |
| about 1,250 on a disk | 120 on one core | they took 15 to 85 s, and about 200 were ended because one step took over 12 s |

So lack of processor time alone takes the test past 10 s. That is the likely cause of the one slow run, which was not traced itself.

**Cost.** None.
