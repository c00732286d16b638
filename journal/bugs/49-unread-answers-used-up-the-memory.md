# 49. A stranger's unread answers used up the memory

## How it showed

Eight connections without the token opened a window of one byte, and made one call after another. Within 8 s the node grew from about 55 MB
to 287 MB for `GetLeaders`, 384 MB for reflection over TLS, and 163 MB for `GetBlock`.

## Cause

A call stopped counting once its answer had been handed to the transport, which then kept it. Every call counted alike, though a `GetBlock`
holds 2 MiB.

## Fix

Each frame of an answer keeps its call open until it has been written, and at most 16 MiB of them may wait for all strangers together. A
`GetBlock` takes five of the 64 places, and a stream of events or bytes two. Requests are copied out of the connection's buffers as they
come. The same attacks now reach 65, 57 and 76 MB.

## Tests

The two tests of `unread_answers.rs`, `a_call_that_holds_more_takes_more_places`, and
`the_client_that_leaves_the_most_unread_gives_way_once_too_much_waits`.

## Cost

Clients without the token can have only 12 `GetBlock` calls or 32 streams open on a listener, where they had 64.

## Failed tries

None.

## Review

An independent review found a way round the fix. With 36,000 blocks above the root, unread replays without the token made a node hold 561 MB.
Each kept a copy of the forks, and also made the events of all of them at once if their slots had not been judged. Now the copy counts among
the 16 MiB, and forks are replayed a page at a time. The same attack reached 62 MB. The cost is that under such a root only four replays
without the token fit on a listener. The tests are `under_a_root_that_stands_still_the_forks_are_listed_and_unread_replays_are_bounded` and
`forks_in_slots_that_were_never_judged_are_replayed_a_page_at_a_time`. The two earlier tests had only lost their marks.

A second review read the counting of replays and their pages, and found nothing.
