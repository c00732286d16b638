# 26. A true root was refused after an outage

## How it showed

A client named the latest final block and then an earlier one, or the present root again, while the node could reach no peer. After
3 s the node refused the final block, said that it was ready, and did not fetch the block when its peers were back.

## Cause

Ten setbacks in asking for the root's header were taken to show that it did not exist, and a timeout counted as a setback. Naming the
present root again counted as taking the later root back.

## Fix

A root is in doubt once the client has rooted an earlier block, or has named the present root again. It then gets an inquiry (`chain/inquiry.rs`), and is given up only when two thirds
of the other members' stake have answered that they lack it. Over a third of the stake holds a final block, so that cannot happen to one.

A busy peer gives the same refusal as one that lacks the block, so each peer is asked for its tip too. Its word counts only if the tip
shows that the root is not on its chain, and that it has not lost its disk. A follower can ask only its upstreams, which may be cut off
themselves, so it also waits until a new block has been broadcast.

The inquiry could still be wrong, and [bug 93](93-a-stale-majority-denies-a-true-root.md) removed it.

## Tests

`naming_the_present_root_again_during_an_outage_does_not_make_a_node_give_up_a_true_later_root`, and those in `doubted_roots.rs`: an outage,
a partition, busy peers, lost disks, and a follower.

## Cost

A mistyped root stays while over a third of the stake is out of reach, and during a halt at a node that names upstreams or lacks its epoch. A restart
always forgets it. An inquiry asks 256 peers a second, so it takes several seconds among 2,000.

## Failed tries

At first, naming the present root again did nothing at all. A mistyped root could then not be cured during a halt.

Counting refusals in place of timeouts was weighed and not built, since the peers that are cut off with a node refuse too.

## Review

An independent review had a true root refused in two more ways, and mended both.
- The inquiry's request for a tip looked like that of a survey, whose answers leave out equivocated slots. Busy peers that held the root then seemed to lack
  it: `a_true_root_in_an_equivocated_slot_is_not_given_up_because_every_peer_is_busy`.
- A node that had missed an epoch took the word of validators that had left by it. They now stay silent:
  `a_true_root_is_not_given_up_on_the_word_of_validators_that_have_left`. That cannot help if two thirds of the stake have missed the epoch as well, which is bug 93.

The first fix had replaced `a_mistyped_root_is_given_up_during_a_halt_once_the_true_root_is_named_again` with a weaker test. The old one was right, since the call
only starts an inquiry. It is back unchanged, and passes.

A second review read both mends and the test that is back, and found nothing.
