# 225. Followers that caught up at once from a slow S3 all stood still

## How it showed

Found by an independent tester of the fix of [bug 200](200-catching-up-from-a-slow-s3-never-ended.md), on real processes. One validator made a block of 4 MB every 400 ms, and had its old blocks in
a healthy S3 that took 200 ms for each call. Two empty followers began 3 s apart, 80 blocks behind. After 40 s they were 136 and 157 behind, and no root had moved for 20 s.
The validator had made 2,491 calls for 543 ranges. Three or four followers fared no better, nor did four at 100 ms.

One follower alone caught up in 10 s, and so did the other within 7 s when one of the two was killed. Four members with three peers took 20 s. Before the fix of bug 200 one alone failed too.

## Cause

The twelve threads and the 32 MiB are shared by all peers. A peer that is refused spreads its requests over many blocks, and each request plans a download, whatever that peer needs first.
So runs are pushed out after 0.6 s, before the peer has come back for them, and its oldest block does not get whole.
By reading, the asker makes that last: a refused set does not count against its window, and the wait before it asks again grows to 2.2 s, which is longer than a run stays.

## Tests

`nodes_that_catch_up_at_once_from_one_peer_with_a_slow_archive_all_outrun_the_chain` is expected to fail. Its nodes are members that do not hear each other, since a node in virtual time cannot follow.
Members have more places in the queue for the archive, and it takes more than two of them to show the bug. The slowest of two went 2.2 times as fast as the chain, of three 1.0 times, and of the test's four 0.5 to 0.6 times, with three seeds.

## Failed tries

The bug is open. Two changes to the serving node did not mend it, and were taken out:

- Planning from the first run that each peer had lacked in the last 300 ms, with 24 runs shared among the peers. On real processes the two followers were 106 and 134 behind after 40 s.
  In virtual time the slowest of three went at 0.09 times the chain's rate, which is worse than without.
- The same, and pushing out last the runs that a plan still covers. The slowest of three went at 0.54 times that rate, and four stood still for over 15 s.

A change to the asker helps, but there was no time to make it safe and to test it. In `Round::follow`, it fetched only 4 MB of the trail beyond the first block with a hopeless set.
On real processes the two followers then caught up in 24 and 30 s. Three were no nearer after 20 s. In virtual time the slowest of three went at 1.9 times the chain's rate, and of four at 0.84 times.
As it stood, the blocks of a wrong root that no peer sends could have kept out those of a true one, so the limit must hold only for the hopeless block's descendants.
Three of the six runs on real processes were cut short, since the script made no blocks for 25 s or more. The machine was overloaded, and the cause was not traced.

No fix within the threat model's 56 MB/s can serve more than five such peers, if they are too far apart to share downloads.
