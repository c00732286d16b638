# Votes

## The problem

A study of adoption found that consensus needed a second authenticated network for its votes, although the node has the keys, addresses and epochs. Sent as a block, a vote of 200 bytes took
39 kB on the wire for each receiver, and a synced file. As a vote it takes 259 bytes with its IP and UDP headers.

## Replays

| option | why not |
| --- | --- |
| A counter for each pair | It needs a handshake to survive a restart, which would be a second one beside `Clock`. |
| The nonces of requests, unchanged | It delivers twice. Replay a vote to a receiver that has just restarted: that draws a `Clock`, and the honest sender sends the vote again by the new clock. |
| Those nonces, and never send again | The first vote after any start is always lost. |
| Those nonces, and a vote keeps its first time when it is sent again | Chosen at first. A sender reckons the receiver's clock low, by the delay of the `Clock`. So a process can refuse whatever is dated before its own start, and no earlier process can have had the rest. |

Only the last was built. The others were ruled out on paper, and `votes::a_restarted_node_gets_new_votes_at_once_and_none_that_its_last_process_had` holds the case that ruled out the second.

That left a gap, since a monotonic clock stands still while its machine is suspended. After 40 s of that at the receiver, a vote was dated too far ahead to be remembered, and was sent again. A copy of the first
try, replayed when its time had come, was delivered too. After 40 s at the sender, a replay drew a `Clock`, and the sender took a delivered vote to be new. Both were reproduced in virtual time.

A sender then kept a vote back if the `Clock` was from 25 s to 30 days off the refused nonce. A new process's clock is drawn from 292 years, so it falls in that range after one restart in 1,800, which loses one round trip of votes.
That still left [bug 450](bugs/450-a-vote-was-delivered-twice.md), whose fix replaced this design.

A node remembers 8,192 messages that may draw a `Clock`. At 2,000 members and 50 votes a second, votes would fill that table in 82 ms, which is less than a round trip, so no probe would ever learn a clock. Votes therefore have a queue of their own
there. A `Clock` for a vote that was pushed out still sets the clock.

## Shares

With one budget for each pair, a vote to all must either fail when any one budget is spent, or leave that member out in silence. A hostile member could cause the first by drawing many answers. So votes to all have a budget of their own.
A share depends on the sender's link and not the receiver's, or a member that declared 1 Mbit/s would slow everyone's votes.

## Two wrong guesses about "ahead of shreds"

- I expected a longer burst allowance to rank votes above shreds, as it ranks the other traffic. But votes sleep until the link has drained by 1 ms, and shreds slipped in meanwhile. On a link of 100 Mbit/s that was full of shreds,
  116 datagrams that need 11.6 ms took 13.1 ms. Now all other paced traffic finds the link busy while a vote waits, and no shred leaves between them.
- The pacer was not the only queue. The socket's outbox put votes in the lane of relayed shreds, where megabytes can wait for a send thread. Votes now have a lane of their own.

## Not measured

No run had more than 30 members. The figures for 150 and 2,000 in the guide come from the formula.
