# 102. A stranger that outruns a follower can borrow its `Join`

## How it showed

This bug is fixed for a follower that knows its address, and open for one that does not. It was found while fixing bug 56. A stranger that sees a `Hello` sends it on from its own address, and hands the follower the cookie that it gets. It copies the
follower's `Join`, and sends that on too. If its copy reaches the upstream before the follower's own `Join`, the path leads to the stranger. In the test the follower has no feed.
A slower stranger wins when the follower's own greeting is lost, and keeps the path for as long as it passes the offers on.

## Cause

To both ends such a stranger looks like a NAT. The follower did not say by which address the upstream should see it, and the upstream saw two addresses that each return a good cookie
with a good tag.

## Fix

A `Join` has a tag for each address that the follower knows to be its own. One that comes from such an address is *bound*. It takes the path from any unbound one, and keeps it from those for 3 s,
which is longer than the pause between two greetings. An unbound `Join` is still good otherwise, so a follower behind NAT, or one that is wrong about its address, is fed as before.

A follower whose upstream answers cannot tell whether that is through a stranger. So it greets it again, ever more rarely, with `Join`s that are good only from its own addresses.

A node finds its address by asking the system for the source of a datagram to each upstream. It does not use a private one: a stranger in the upstream's network could have the same, and would then
win without any race. There, and behind NAT, the operator sets `public_ip`.

## What is left

- A follower that does not know its address. The upstream then gets the same datagrams from the follower's NAT and from each of the stranger's addresses, and the follower gets the same answers through all of them.
  So the two can only try the addresses in turn, or send to all, and a stranger has 65,535 on one host. It can also behave well for as long as it is on trial.
- With `public_ip`, a stranger that has the same IP address, since the NAT chooses the port.
- A validator that is not at its listed address, at a node whose policy does not admit it. Its `Hello` is answered once (bug 98), so a faster copy uses that up.
- A stranger that goes through a dead address of the upstream, which is [bug 162](162-a-stranger-took-the-feed-through-a-dead-address.md).

## Tests

- `a_stranger_that_borrows_a_followers_join_and_outruns_it_does_not_take_its_feed`, whose follower is now told its address, as the node tells it
- `a_follower_takes_its_path_back_from_a_stranger_that_passes_the_offers_on`
- `a_faster_stranger_does_not_keep_a_follower_from_an_upstream_that_has_long_been_down`
- `a_follower_that_is_no_longer_at_the_address_that_it_knows_is_fed_again`
- `a_node_on_every_interface_finds_the_address_from_which_it_reaches_an_upstream`

`a_faster_stranger_does_not_take_the_feed_of_a_follower_that_does_not_know_its_address` is the first test as it was, and is expected to fail.

The attack was also run on two real processes, with a stranger 40 ms ahead. A follower on every interface was fed, and so was one at a private address with `public_ip`. Without the setting that one was not.

## Cost

A setting. About 30 more greetings of each upstream in the first day after a silence. A follower that moves to an address that it does not know, within 3 s of a greeting, waits for the rest of that time.
On real processes, at `7c28a44`, one whose NAT changed its IP address had no feed for 1.4 to 2.9 s, against 0 to 0.4 s without `public_ip`.
If `public_ip` is wrong, the upstream counts those greetings as unauthenticated, and a host at that address can take the path without a race.

## Failed tries

The first build let a bound `Join` win only against those of the same `Hello`. The stranger then took the path with each new `Hello`, just before the `Follow` that went with it, so no offer ever came.

Other designs were thought through, and not built. If each address were a guest of its own, a stranger with 64 ports would take all the paths of a key. If a later `Join` could take
a path that has not yet echoed, or lots were drawn, a slow stranger would win too. An echo proves nothing, since the stranger can pass the challenge on.

## Review

Before the fix, an independent review looked for one that needs no address, and built none. The upstream could take a `Join` with another address's cookie as a sign of borrowing, but the stranger can send it the same sign.
The follower could avoid the addresses that have failed it, if the cookie named them, but a stranger can have many.

After the fix, an independent tester attacked it on real processes, and found bug 162. The tester also reviewed the changed tests, and found them as strict, with two remarks.
`a_stranger_that_borrows_a_followers_join_and_outruns_it_does_not_take_its_feed` is easier, since its follower is told its address, but the original remains as the marked test.
And no golden vector pinned an unbound `Join` any more. `join_that_is_not_bound` now does.
