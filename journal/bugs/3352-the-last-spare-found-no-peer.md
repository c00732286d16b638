# 3352. The last spare to take over found no peer

**Found** by an independent test of failovers. Each validator failed over to its spare in turn. The last reached nobody, and among two or three validators the chain halted.

**Cause.** A spare stands by under a key that no epoch lists, so it takes no notices. After its takeover it sent its own to the listed addresses, and the others sent theirs to its old host.

**Fix** (M8). With each `Offer`, an upstream names one member that has moved, in the new message `Moved`. A follower keeps the latest eight. Once it sends notices, it also sends one to each of those addresses.
One answer is enough, since that member tells of the others. Nodes of `c58a1831` skip the message, so the spare and one of its upstreams must be upgraded.

| option | why not |
| --- | --- |
| Send every notice to the upstreams' addresses too. | A notice is sealed for one member, and a spare does not know who is at such an address. It also fails if the only upstream is the spare's own first host. |
| Put the told addresses in force, as recalled ones are. | A false upstream could then aim a validator's shreds at a stranger, against M2. Now it can draw eight short datagrams in each round. |

**Tests.** `spare::the_last_validator_to_fail_over_finds_the_spares_of_the_others`, which hangs if upstreams tell nothing, and the script `cases/keys/3352_…`.

**Cost.** 59 bytes beside each offer, while any member is away from its listed address.

**Left.** What a spare was told is not on disk. One that restarts after all its upstreams have gone still needs a live upstream.
