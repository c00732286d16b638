# 111: First waves flood a link for a round trip

## How it showed

Among 30 nodes that were 100 ms apart, at 15% loss and without repair, one depended on the later waves of slot 7. The leaders of slots 8, 9 and 10 each signed every head a
first wave's map of its own, 200 ms after one another, and sent it shreds at once. The node's link dropped what exceeded its rate, and the block was late on eight random streams of eight.
One such leader was enough on one stream of four. A node that was also sent the first wave waited up to 903 ms, where 186 was normal.

The test hands each head its shreds, which would take the leader about ten links. A map can name many victims for the same shreds, and a head also sends what it rebuilds.

## Cause

This is what is left of [bug 72](72-heads-kept-maps-of-their-own.md). A first wave at its proper time is not charged to its recipients' budgets, since an honest one gives a few heads
all the duty. A head believes its map until a peer has shown it another.

## Fix

Open. Left to try: have a head exceed its share of the budgets only once some peers have confirmed its map. Leaders would have to announce their maps a round trip earlier.

## Tests

`hostile_budgets::first_waves_with_a_map_for_each_head_make_no_neighbouring_block_late` is expected to fail.

## Cost

None.

## Failed tries

The [small rounds](110-hostile-neighbours-starve-later-waves.md#what-is-left-to-try) of bug 110 brought the test's wait to between 971 and 1,044 ms on five streams of six. But floods at 850, 1,000 and 1,150 ms,
which are timed for the last resort, still won on all six. Full rounds until the waves end were no better.

Two cures were thought through and not built. A head could refuse to believe that it has more than the share of one head in eight. That leaves 25 heads several links' worth, and does nothing among hundreds.
Or it could hold a first wave to the recipients' budgets until its map has stood for a round trip. On the clock, every map would then be about 300 ms staler. Under consensus a leader has no notice, so every block would wait that long.

## Review

It was found by an independent review of the fixes of bugs 70 to 72, in virtual time.
