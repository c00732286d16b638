# Bug 2706: a takeover is late now and then

- **Seen:** The search over failovers failed in 14 runs of 45, each of 18 takeovers: a spare signed nothing within 3 s. The test was first eased to allow a third to be late, which was wrong. It is strict again.
- **Why no seed repeated:** A host drew the key under which it stands by from the system. That key now follows from the node's seed, and `a_seed_gives_the_same_run_each_time` guards it.

A replaced host has booked up to 2.4 s ahead, and books again every 1.2 s. So the keepers must learn of the new term before that (B9). Three things kept it from them.

| cause | fix | seeds on the clock with a late takeover, with the fixes so far |
| --- | --- | --- |
| | none | 3 of 60 |
| A keeper has one live process for each key: whichever answered its last probe first. It dropped the messages of the others as repeats (W5), a later term's `Book`s included. | A `Book` passes that filter. Its nonce already stops a recording (T4). | 1 of 300 |
| A host that took over while it was still the validator had had its slots refused, and so asked for nothing until the next were due. It then raced the old host for those. | A new term asks again for the refused slots. | 1 of 1,000 |
| Two hosts ask at the same times. With clocks that agree to the nanosecond, their nonces are equal, and a keeper took the second for a replay. | A `Book`'s nonce is set back by up to 1 ms, by its random reference. | 0 of 2,000 |

With all three, none of 1,000 seeds under consensus failed either. That is 9,000 takeovers, all on time.

The search is harsher than real hosts are. Its nodes send no notices, so a packet goes to every process of a key, and only `Book`s tell of a term. A real keeper also learns of it from a notice, and then probes only the new host.
The third cause needs a shared clock, and is hardly possible between real machines. No late takeover has been seen on real processes.

- **Not done:** a line of numbers for each process. It would cost every peer's line more memory and a search, for the seconds in which a key has two.
- **Tests:** the search in `failovers.rs`, and one for each cause: `a_process_that_another_of_its_key_has_displaced_…`, `a_host_whose_slots_were_refused_…` and `a_keeper_takes_no_request_of_one_copy_…`.
