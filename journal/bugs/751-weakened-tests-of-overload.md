# Bug 751: tests of overload were weakened when they failed

An audit of the changed tests found this. The product still fails what they first demanded, so each such demand is a marked test. Each now belongs to an open bug of the product, and the weaker tests only guard against worse. None of those bugs is fixed by that.

| weakened to | the strict test |
| --- | --- |
| seven seeds of ten ([351](351-a-restart-near-the-limit.md)) | `a_node_that_restarts_near_the_limit_is_on_time_two_seconds_later` |
| 3 s in place of 1 ([590](590-overloaded-lanes-are-late.md)) | `lanes_that_overload_the_processors_deliver_most_of_the_capacity_on_time` |
| no mark, without a fix ([380](380-refused-on-mended-links.md)) | `no_block_is_refused_once_links_that_were_far_too_slow_have_mended` |
| a lower bound on runs ([1741](1741-runs-of-a-streamed-block-are-short.md)) | `the_runs_of_a_streamed_block_are_a_fifth_longer_than_by_chance` |
