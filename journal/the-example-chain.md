# The example chain that stalled for good

## The problem

A run of [the example](../examples/chain) over 100,000 blocks, with slots of 30 ms on a crowded machine, stopped at height 47,050 and never went on. A second stopped at 3,958.
The question was whether the node or the example was at fault.

## The cause

It was the example. In the second run the validators were still voting in slot 7,025 and had certified slot 7,024, while the last final block was in slot 6,028. So blocks and votes flowed, and no node had logged an error.
But a block was final only with a certified child in the very next slot. Once a round of votes took over a slot, each leader built on the block before last, for ever.

Holding every vote back by 40 ms stopped finality at once, and it resumed within 2 s of the delay's end. On a full processor the stall also feeds itself, since each leader goes through all unexecuted blocks, and users send their transactions again.
By the code, a slow disk could do the same: each vote queued a write of its own.

## The options

| option | verdict |
| --- | --- |
| Say in the README that a round must fit a slot. | That was the state. A chain that needs a bound on delay to stay alive is a poor example. |
| A leader waits for the last slot's certificate. | Not built. Leaders would fall ever further behind the clock. |
| A block names its round's length, and a vote promises no other vote in that time. The length doubles while nothing becomes final. | Kept. It is the usual pacemaker, in slots, and the proof of safety is the same with "round" for "slot". |

Rounds are powers of two and begin at their multiples, so engines that differ on the length still meet. A voter refuses a round of over twice its own. Writes that wait now share one.

The test holds all votes back by one or two slots, and demands ten more final blocks. The old engine makes none.

## The cost

A round shrinks again as soon as a block is final, so under a lasting delay the chain finds the length anew each time. With votes held back by a slot of 200 ms, seven blocks became final about every 4 s.

## The long run

With that change, on a release build of `f895d805`, the run passed: 100,010 blocks in 60 minutes, beside a load of 60 to 120 on 32 cores. A validator's folder had 12.7, 21.9, 13.3, 18.0, 12.8, 12.1, 14.0, 20.3, 13.4 and 20.5 MB at its tenths.
Its ten processes had a raised priority. On two cores they made only 10 blocks a second of the 33 slots, but never stalled. From block 6,000 on they had four, and made about 31.
