# 225. Followers that caught up at once from a slow S3 all stood still

## How it showed

Found by an independent tester of the fix of [bug 200](200-catching-up-from-a-slow-s3-never-ended.md), on real processes. One validator made a block of 4 MB every 400 ms, and had its old blocks in
a healthy S3 that took 200 ms for each call. Two empty followers began 3 s apart, 80 blocks behind. After 40 s they were 136 and 157 behind, and no root had moved for 20 s.
The validator had made 2,491 calls for 543 ranges. Three or four followers fared no better, nor did four at 100 ms.

One follower alone caught up in 10 s, and so did the other within 7 s when one of the two was killed. Four members with three peers took 20 s. Before the fix of bug 200 one alone failed too.

## Cause

A refused set does not count against the asker's window, so a follower asks for every set of up to 64 blocks, about a thousand times a second. Traces of the requests showed what follows.

1. The serving node charged each request for its shreds, and for at least 32 KiB, even if it then refused it because the set was not downloaded. With three real followers, about 70% of all
   requests were refused as over budget, and never reached the cache. So a run was pushed out before all its sets had been served, and nearly every block was left with a few sets lacking.
2. The requests for those few sets competed with all the others for 56 downloads a second, and for the four places in the queue for the archive. They hardly ever won.
3. After 40 failures the wait before the next request grows to 2.2 s. A run stays for 0.6 s, so even a download that was won is gone by then.
4. After 10 s without a shred, the asker drops an unfinished block, often with 30 of its 31 sets, and begins it again. That keeps the load up for ever.

## Fix

The first two are mended, at the serving node, and only for archived blocks. The asker is unchanged.

- A request for shreds that is refused because the archive is busy costs 4 KiB. The rest of its charge is given back.
- Half of the places in the queue for the archive are kept for the sets of the oldest slot that each peer has lacked in the last 3 s.

The first case was run again on real processes, on an overloaded machine. Before, three followers had rooted 41, 24 and 1 of 332 blocks after 100 s.
Now two caught up in 16 s, and three in 24 s and, in a second run, 48 s. With only the first change, three took 32 s. With only the second, they had rooted 25, 14 and 9 blocks after 73 s.

## What is left

With four or six followers the third and fourth causes still win. Four had rooted 8 to 41 blocks after 73 s, and six 4 to 48. With blocks of 8 MB, one of four had rooted none. In other runs, with starts 2 s apart, a root of one of four stood still for 29 s, and those of six for 30 s or more.
Their oldest blocks are dropped and begun again, so 93% of the requests for those find the queue full, and each of its downloads serves only a set or two.
What remains is at the asker, where a change would touch all repair.

## Cost

- Peers can make eight times as many requests that are refused for a busy archive. Each is a lookup in memory and in the index, and reads and codes no set.
- Requests for a peer's later blocks have half as many places in the queue, also if the archive is fast.
- No change in memory could be told from noise. With blocks of 4 MB a debug build of the serving node peaked at 120 to 133 MB. With 8 MB and four followers it peaked at 166 to 171 MB,
  against 159 and 169 MB without the fix, where a release build took 149 and 152 MB. A release build with the fix was not measured.

## Tests

Their nodes are members that do not hear each other, since a node in virtual time cannot follow. Members have more places in the queue for the archive, so it takes more of them to show the bug.

- `nodes_that_catch_up_at_once_from_one_peer_with_a_slow_archive_all_outrun_the_chain`: the slowest of four goes 1.15 times as fast as the chain, and went 0.5 to 0.6 times.
- `none_of_the_nodes_that_catch_up_at_once_from_one_peer_with_a_slow_archive_stands_still`: the longest standstill of four is 4.5 s, and was 23 s.
- `nor_does_one_of_eight_that_also_ask_each_other_stand_still` is expected to fail: a root stands still for 23 s.

## Failed tries

These came before the fix, but for the last section. Two changes to the serving node did not mend it, and were taken out:

- Planning from the first run that each peer had lacked in the last 300 ms, with 24 runs shared among the peers. On real processes the two followers were 106 and 134 behind after 40 s.
  In virtual time the slowest of three went at 0.09 times the chain's rate, which is worse than without.
- The same, and pushing out last the runs that a plan still covers. The slowest of three went at 0.54 times that rate, and four stood still for over 15 s.

A change to the asker helps, but there was no time to make it safe and to test it. In `Round::follow`, it fetched only 4 MB of the trail beyond the first block with a hopeless set.
On real processes the two followers then caught up in 24 and 30 s. Three were no nearer after 20 s. In virtual time the slowest of three went at 1.9 times the chain's rate, and of four at 0.84 times.
As it stood, the blocks of a wrong root that no peer sends could have kept out those of a true one, so the limit must hold only for the hopeless block's descendants.
Three of the six runs on real processes were cut short, since the script made no blocks for 25 s or more. The machine was overloaded, and the cause was not traced.

### The limit at the asker, for descendants only

The trail gave each lacking block its nearest lacking ancestor, and the 4 MB were counted along that chain. The limit ended once the set had failed 60 times.
A wrong root's blocks then kept out no others, and the tests of the protocol and the simulator passed. The case was run again on real processes, on an overloaded machine.
Without a change, two followers were 131 and 159 behind after 40 s. With the limit they caught up in 30 and 31 s, but three were 158 to 215 behind after 60 s.

It was taken out, since it slows a node that has fast peers, and peers that refuse on purpose gain by it. These are the seconds to catch up in virtual time, at 100 ms each way:

| peers | without | with the limit |
| --- | --- | --- |
| one, with 1 Gbit/s; 80 MB | 5.4 | 6.9 to 7.2 |
| three, of which two refuse every set; 80 MB | 6.7 to 9.2 | 11.1 to 11.9 |
| nine, of which eight refuse, with 5% loss; 40 MB | 14 to 19 | 23 to 39 |

Starting the limit only after 12, 16 or 20 failed attempts made the gain a matter of luck. At 12 and at 20, the first two rows showed no clear cost. The third was not run.
Two real followers then caught up in 26 s, not within 45 s, and in 36 s. In virtual time the slowest of three went at under 1.5 times the chain's rate in five runs of twelve, and once at 0.99 times.
The test of four passed at 16 and 20, and failed at 12.

### A larger cache

The serving node kept 64 MiB of runs, and still read only 32 MiB ahead in 0.6 s. The test of four passed, at 2.0 times the chain's rate, and two real followers caught up in 20 and 27 s.
But three were 168 to 204 behind after 55 s. And the serving node peaked at 164 MB with blocks of 4 MB and at 190 MB with 8 MB, against 118 and 141 MB for a release build without the change.
That is over the target of 160 MB, and any peer could cause it. So a pass of the test of four does not show that the bug is gone: run three real followers too.

### Others, in virtual time only

- Counting refused sets against the asker's window: the slowest of four went at 0.16 times the chain's rate.
- The limit at the asker, and planning 6 runs ahead instead of 12: four went at 1.13 times, but at 0.83 on a longer chain. One alone with full blocks fell from 1.91 to 1.35 times.
- The limit at the asker, and keeping a run for 1.8 s unless it has been served: 0.9 to 1.2 times. By reading, a hostile peer could then hold each place three times as long.

The limit at the asker and the larger cache were tried together only in virtual time. The slowest of four went at 1.7 times the chain's rate, and of eight at 1.2 times.

### Tries at the last two causes

These had three real followers and not the fix, and give the blocks that each had rooted.

- Never dropping an unfinished block that is next on the trail: 7, 5 and 1 after 62 s.
- The same, and no wait of over 200 ms for the 32 oldest lacking sets: 46, 44 and 14 after 74 s, with no standstill of over 16 s. But a block that nobody sends would then take much of a slow link's pace for ever.
- Asking for only 64 sets beyond one that has failed 40 times, with that short wait: 17, 19 and 11 after 62 s.

On top of the fix, downloading only for the oldest blocks while their places are in use left real standstills of over 20 s, and the slowest of the test's four fell to 0.19 or 0.93 times the chain's rate.
In virtual time, giving the downloads to one peer at a time, for 8 s each, left three of four standing still for 45 s.

No fix within the threat model's 56 MB/s can serve more than five such peers, if they are too far apart to share downloads.

An independent tester attacked the last fix on real processes at `1ef9e49`, with nine runs of catching up. With 8 MB blocks and release builds, four followers took the serving node to 149 MB, against 147 before. Three members took it to 165 and 167 MB, against 162 and 172 (bug 203).
The case of eight nodes that the marked test first had now passes, and the tester had it kept as `none_of_eight_such_nodes_stands_still`. `kestrel_repairs_served_total` also counts requests that are put off, and so rises faster than before.
