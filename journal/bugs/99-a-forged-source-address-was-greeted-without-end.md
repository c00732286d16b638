# 99. A forged source address had a stalled node greet a third party without end

## How it showed

A node that lacked a block, and got datagrams with one forged source, sent that address 239 `Hello`s in ten minutes, and 480 in the next twenty.

## Cause

The fix of bug 34 greets source addresses, and counted nothing.

## Fix

A source address gets 64 `Hello`s until it answers. After that each pause is twice the last, so there are under 100 in all, and yet no address is shut out for good.
4,096 addresses are counted. The highest count that has been dropped from that table holds for every address outside it, so filling it renews nothing.

## Tests

`a_forged_source_address_draws_one_allowance_of_hellos_but_is_never_shut_out`

## Cost

A peer that no kept epoch lists, and whose address has been heard from but has not answered for over three minutes of a stall, waits for its next `Hello` for up to as long again as that has lasted.

## Failed tries

None. A hard limit was considered and left, since a stranger could then spend the allowance of an honest peer that is down, for good.

## Review

An independent review read the counting. An honest peer that is down sends nothing, and so uses up nothing. Forged addresses raise the count that holds for all others only by one for each 4,096 `Hello`s,
so they slow an unknown honest peer in that way only after some 36 hours of stalling.
