# 283. Two alerts went off on a healthy cluster

## How it showed

An independent tester of the clients found it on real processes, at `591456a`, under a real Prometheus. `KestrelRelaysDown` fired at all four validators with nobody down. `KestrelRootStalled` was pending nearly all the time when slots were numbered 65,536 to a height, as the guide suggests.

## Cause

`kestrel_validators_without_duty_total` also counted the leader and its neighbours in the schedule, which are over a tenth of a small cluster. The other alert took a distance in slots for a time.

## Fix

The counter has only those that are down or demoted, as the operator's guide says. The other alert also needs a root that has not moved for two minutes.

## Tests

`deploy/alerts.test.yml` has a new case for the root. `a_leader_probes_ahead_of_its_slots_again_after_a_step` wanted one validator without duty in each map, the leader, and now wants none. Both fail without the fix.

## Cost

The counter is up to three lower for each first wave. A root that moves but falls behind no longer raises `KestrelRootStalled`.

## Failed tries

None.

## Review

An independent tester reran the finder's script on real processes at `cccee4d`, and attacked the fix. Neither alert was even pending in three runs of 460 s. It found the changed test a little weaker, since a counter that stuck at 0 would pass. `the_count_of_validators_without_duty_has_just_those_that_are_down` now sees to that.
