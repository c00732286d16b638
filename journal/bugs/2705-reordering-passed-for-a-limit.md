# 2705. Reordering passed for a limit

**Found** by the random search (seed 228): with most members down, a leader took 2 s to send a block on unlimited links. After other fixes had shifted the random draws, the same seed had a rooted block refused.

**Cause.** A burst of over 1,000 datagrams met 30 ms of jitter. A receiver remembered 256 numbers, so it took most of the burst for repeats, and the law read that as loss. That run had 11,000 to 15,000 repeats, where its duplicates alone give about 4,000.

**Fix** (W4). A class in which a new number has been overtaken by 64 gets a second ring, of the gaps among its latest 4,096 numbers. Only new and authentic datagrams bring that about, so neither loss nor replays do.
A wider window for everyone was rejected for bug 2380, since it costs each of 2,000 lines a cache miss.

**Tests.** `a_path_that_has_reordered_deeply_has_each_number_of_a_shuffled_burst_taken_once`. `no_block_is_slowed_while_most_members_are_down` was marked, and passes now.

**Cost.** Eight bytes for each class of each peer, and 512 more for one that is reordered so. It has not been timed.

**Left.** What was overtaken by over 256 before the ring was made is still dropped, as is what is overtaken by over 4,096.
