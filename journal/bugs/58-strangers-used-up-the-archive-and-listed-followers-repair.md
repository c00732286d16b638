# 58. Strangers had members refused archived blocks, and used up a listed follower's repair

## How it showed

A stranger's 64 requests for an archived block had a member's only request answered `Nothing`. Among eight greedy strangers a listed follower took 9.4 s to catch up, against 2.5 s alone.

## Cause

The archive's 32 places were open to all. All guests shared one budget for repair, one part of the store's queue, and one queue for the link.

## Fix

A query is queued for the archive only while fewer than 4 wait, if it is a stranger's, or 8, if it is a listed follower's. Listed followers have their own budget, to which other guests
yield as all guests do to the members'. They also have the last quarter of the guests' places at the store, and a queue for the link that is served first.

## Tests

- `a_strangers_requests_for_archived_blocks_do_not_get_a_members_request_refused`
- `strangers_that_ask_for_all_they_can_do_not_use_up_a_listed_followers_repair`

## Cost

A follower that syncs archived blocks has fewer requests waiting at one upstream. Unlisted guests have 48 places at the store instead of 64. A second queue of up to 8,192 packets.

## Failed tries

None.

## Review

An independent review read the three budgets and the archive's places, and found no way round them. A validator that greets shares the strangers' budget, as it did before. The test only follows the new greeting.

`a_strangers_requests_for_archived_blocks_do_not_get_a_members_request_refused` failed in 5 of 500 runs under load. The later waves of its blocks filled the socket of the member that it plays,
and the system dropped the answer. That member now reads them first. The requests and the check are the same, as someone who did not write that change has confirmed.
