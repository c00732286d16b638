# 52: A member had a stranger's address confirmed

## How it showed

A member listed a stranger's address, then its own, and then the stranger's again. It drew a probe just after the second epoch began, and
answered it in the third. One node then sent the stranger 71 MB in 10 s.

## Cause

The driver sent to the running epoch's addresses at once, but the protocol noticed a new epoch only in its sweep, up to 500 ms later. In between,
a challenge that was bound to the stranger's address went to the member's own. A challenge was also bound only to the address, so it became
good again when the member listed that address again.

## Fix

The protocol follows the running epoch whenever it is given the time, an opening or a root (`advance_to`, `follow_running_epoch`). A challenge is bound to a
generation that is new after every move, so one that was made before a move never counts after it.

## Tests

`moved_addresses::a_challenge_that_went_to_a_members_own_address_does_not_confirm_a_strangers`

## Cost

One lookup of the running epoch for each input. An answer that is under way when its member moves is ignored, as before.

## Failed tries

None.

## Review

An independent review read every way in which an address changes: the clock, a step of it, an opening, a root and a new epoch. It also followed a challenge through the driver,
which takes the new addresses before it sends a turn's packets. It found nothing.
