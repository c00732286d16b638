# Slots whose time can only be guessed

## The problem

Since an epoch may change the slot time, a slot that no known epoch governs has no known time. The clock went on at the last known pace, and floors, refusals and reports took that for the truth. Bugs 3208, 3350, 3351, 3361 and 3015 came of it.

## What is sure

An unknown slot lasts at least 10 ms, and is over when the next known epoch begins. So the schedule has two more clocks, `soonest` and `latest`, which agree with the guess on known slots. `Cluster::reading` gives the running slot only if it is known: its `Guessed` has no slot to act on.

| use of the clock | goes by |
| --- | --- |
| refusing a root or a start as future, `SLOW_CLOCK`, and a peer's tip that is ahead | `soonest` |
| `missing`, live and replayed | `latest` |
| `allow-signing --now`, and the report of a twin | a reading that is known |
| the floor, the start of the process, and a keeper's bar | a kept moment, turned into a slot at each check, and compared only with known slots |
| a transport's forgetting of epochs | blocks |
| whom to send to, rates, how long to keep unverified shreds and evidence, the slot in the status | the guess, since the next epoch corrects it |
| the age of a root whose own epoch is unknown | the guess, or the time since it was named if that is longer |

## Options

| option | verdict |
| --- | --- |
| Have `SlotClock::slot_at` return the new type. | Clients call it, and it would break them. It would also not help the deadlines, which need a time and not a slot. |
| Bar every slot that has begun whenever a floor is given. | An engine that gives its floor just before it publishes would lose the running slot each time. So only a floor that can have come from a guess does that. |
| Keep the wall time at which the floor was given. | A true floor under a fast clock would bar an hour, which is bug 3350 again. The moment is monotonic, and a step back is treated as for the start of the process. |
| Have `--now` give a low floor, and rely on that bar. | It knows nothing of the peers' time, and a node of the last release has no bar. |
| Report the slots of unknown epochs by the guess until one is shown wrong. | A report cannot be taken back, and a node sees the same whether those slots are short or long. |

## The explorer

Seeds with bit 46 give each later epoch a slot time, and set a node's clock wrong by 10 s or an hour while it takes an epoch or a floor. Epochs already came late and in any order.
With one fix taken out at a time, the first 24 such seeds fail as follows.

| without | seeds that fail | as |
| --- | --- | --- |
| 3350 | 4 | refuses to lead |
| the bar on a floor from a guess | 3 | signs a slot twice |
| 3351 | 3 | refuses a finalized root |
| 3015 | 5 | calls a slot missing that never began |
| 3205 | 1 | tells a wrong slot or slot time |
| 3353 | none, and 4 of the next 120 | gives a slot no verdict |

The model lets a floor bar begun slots only if the node may have lacked the running epoch during that call, or during an epoch's call since the last floor. A slot that began without its epoch is owed a verdict at its usual time, or 400 ms after the epoch or the root comes, or 3 s after a later epoch begins.

It has no transports, bookings or command line, so it cannot find 3208, 3358 or 3361. A clock is wrong for one turn only, since a longer fault would need excuses in most of the model.

A floor that a client reads off a guess is still a false floor. The bar covers it only if the node's clock was right then.
