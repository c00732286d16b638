# 26. A true root was refused after an outage

## How it showed

A client named the latest final block and then an earlier one, or the present root again, while the node could reach no peer. After
3 s the node refused the final block, said that it was ready, and did not fetch the block when its peers were back.

## Cause

Ten setbacks in asking for the root's header were taken to show that it did not exist, and a timeout counted as a setback. Naming the
present root again counted as taking the later root back.

## Fix

Naming the root again changes nothing. A root that is in doubt gets an inquiry (`chain/inquiry.rs`), and is given up only when two thirds
of the other members' stake have answered that they lack it. Over a third of the stake holds a final block, so that cannot happen to one.

A busy peer gives the same refusal as one that lacks the block, so each peer is asked for its tip too. Its word counts only if the tip
shows that the root is not on its chain, and that it has not lost its disk. A follower can ask only its upstreams, which may be cut off
themselves, so it also waits until a new block has been broadcast.

## Tests

`naming_the_present_root_again_during_an_outage_does_not_make_a_node_give_up_a_true_later_root`, and those in `doubted_roots.rs`: an outage,
a partition, busy peers, lost disks, and a follower. `a_mistyped_root_is_given_up_during_a_halt_once_the_true_root_is_named_again`
asserted the behaviour that D1 forbids. `a_mistyped_root_outlasts_naming_the_root_again_and_is_given_up_when_the_halt_ends` replaces it.

## Cost

A mistyped root stays while over a third of the stake is out of reach, and during a halt in which there is no new block to root. A restart
always forgets it. An inquiry asks 256 peers a second, so it takes several seconds among 2,000.

## Failed tries

None. Counting refusals in place of timeouts was weighed and not built, since the peers that are cut off with a node refuse too.
