# 269. A set that took no space ended a disk fault

## How it showed

An independent tester of the fixes of bugs 255 to 259 found it on real processes, at `2a76513`.
A node with no free byte, or whose every write failed, told `disk_recovered` 13 or 14 times in 9 s, each time for 10 ms. It is the flap that the fix of [bug 256](256-a-full-disk-was-said-to-have-recovered.md) had left.

## Cause

Repair brought the set of a block that could not be stored again and again. The store had it already, or only buffered it, and that counted as a write that had taken space.

## Fix

A set ends no fault. It has the disk tried, if the latest failure is 500 ms ago.

## Tests

`a_disk_fault_lasts_although_the_sets_that_repair_brings_again_are_buffered` fails without the fix.

## Cost

While a disk has a fault and takes sets, it is tried up to twice a second.

## Failed tries

At first only a whole block, or the trial after 2 s, ended a fault. `a_lone_leader_whose_disk_fails_in_the_middle_of_a_block_…` refused that, and was left as it is.

## Review

An independent tester reran the case on real processes at `0a78825`, checked the changed tests, attacked the fix, and found no fault.
