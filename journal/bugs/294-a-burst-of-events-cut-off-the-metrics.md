# 294. A burst of events cut off the metrics server

## How it showed

An independent tester of the clients found it on real processes at `591456a`. With no client subscribed, a root that passed 6,000 blocks at once raised `kestrel_subscribers_cut_off_total`
in 5 bursts of 7. That sets off `KestrelSlowSubscriber`.

## Cause

The server counted blocks and slots from a subscription of its own, which is cut off like any other when it falls 4,096 events behind. It then subscribed again, and never counted the events in between.
So `kestrel_missing_slots_total` and the six counters like it could be too low as well.

## Fix

The node counts those outcomes itself, in `Stats::outcomes`. The server subscribes only to changes of health, with `Node::subscribe_to_health`.

## Tests

`a_burst_of_events_neither_cuts_off_the_monitor_nor_goes_uncounted` has a root pass 5,000 empty slots. It fails if the server subscribes to all events.

`a_page_counts_no_block_that_its_other_figures_lack`, of [bug 97](97-a-page-of-metrics-contradicted-itself.md), held the lock on the server's counts, which is gone. It still has a block complete during a scrape.
It now wants both the count and the histogram to lack the block on that page, which shows that they are read first, and both to have it on the next.

On real processes, the server was cut off in one burst of two before the fix, and in none of three after it.

## Cost

The library has one more method and one more field. A scrape asks the packet thread for its counts first, and for the rest after the answer.

## Failed tries

None was built. Leaving only the roots out of the subscription would not do, since missing slots come in bursts too.

## Review

An independent tester attacked it on real processes at `1ef9e49`. Three bursts of 6,000 blocks were counted exactly. It found the changed test of bug 97 weaker: that bug slipped through once in 30 runs. It rewrote the test to hold the packet thread, and the bug then failed it 60 times of 60.
