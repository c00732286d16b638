# 481. A trickle put off repair after peers had given the tail

## How it showed

`a_trickle_does_not_put_off_repair_by_taking_the_use_out_of_the_peers_answers` failed on 3 of 13 seeds: on links of 8 Mbit/s, the node lacked the block after 4 s.

## Cause

Peers give a tail only 400 ms after their trees have ended. The asker then let shreds put off repair by another 400 ms, and so began as late as 2.8 s.
Each request for a set takes 390 ms of its pace even if the peer is dead or busy, so there was little room for bad luck.

## Fix

The block counts as having reached the peers 400 ms before they answer. The test now also bounds the wait after the tail, which was 1.32 s, to 1 s.
Giving back the pace of a first refusal was tried too. It mended two of the three seeds, and would have touched all catching up.

## What is left

One seed in 100 (`NET_SEED=31`) still misses the 4 s, which is bug 482. The third different peer gives the tail only after 1.9 s, the first set is asked of the dead leader,
and the retry goes to two peers, which takes 780 ms of the pace.

## A test that was wrong

`strangers_that_ask_for_all_they_can_do_not_use_up_a_listed_followers_repair` failed on 3 of the same 13 seeds. It timed the first root, which needs only the oldest of forty blocks, and a busy upstream serves those in no fixed order:
1.4 to 3.5 s, with strangers or without. It now times the whole chain, under the same limit. That takes 3.4 to 4.2 s alone, 3.5 to 3.8 s among strangers, and 10 to 17 s if listed followers share the strangers' budget.
