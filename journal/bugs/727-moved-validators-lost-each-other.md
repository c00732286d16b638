# 727. Moved validators lost each other

## How it showed

It was among the documented limits, and the tester of the record showed it: two moved validators restarted while the third was down, and never met again.

## Cause

Only memory held the addresses, so each announced itself to the other's listed address.

## Fix

A host records the addresses beside its terms, and starts with them as silent ones (M5). So the listed address is challenged at once, and any answer replaces a stale record. The data folder was not used: a transport has none, and the format would have changed.

## Tests

`movers_find_each_other_after_a_restart_although_no_listed_address_answers` hangs without the fix. The script is `record/known_727_moved_validators_lose_each_other.py`.

## Cost

One small file, written by a thread of its own at each move. Validators that all move at once still cannot find each other, since none knows a live address.
