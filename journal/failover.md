# Failover without records or fences

## The problem

[Terms with records and fences](right-to-sign.md) tried to keep an old host from signing by what was on its disk, or on its signer's. After two rounds of added rules, five bugs still had a slot signed twice
(1280, 1560, 1562, 1644 and 1760). Each has a harmless twin in which the host holds the very same files, so no further rule could tell them apart.
The rules also cost availability: a takeover had 14 refusals, and several ended only in `--force`, on a promise that the operator could not check.

## The design

[The other validators book each slot](bookings.md) for one process, and **a spare signs only booked slots.** So a term decides no signature. It only says where the traffic goes, and a wrong one costs slots.
A takeover is then one local step, which needs nothing of the old host or of any signer.

That deleted the record of terms with its mirror and its two threads, the guesses from file times, five kinds of warrant, the signer's claims and attendance, and four hooks of `Signer`.
The crates' sources lost 1,656 lines and gained 395, and the refusals went from 14 to 6.

| choice | taken | the other way |
| --- | --- | --- |
| a term's number | The takeover's wall time in milliseconds, or one more than the latest known. A wiped or restored spare outbids terms that it has never heard of. | With a counter, a wiped spare begins term 1 and gives way to whichever old host comes back. Asking the peers first needs a message, and a spare that stands by is no member. |
| a clock that is behind the latest term | The spare hears the old host, stands by, and wins at the second try. | To outbid by itself for a few seconds would make two takeovers in quick succession fight. |
| a handover | The old host enters the bid's term, and waits for no disk. | Its floor used to go to the spare. That spread the floor of a wrong clock (870, 890), and bookings make it needless. |
| a spare whose data folder is wiped | It stands by until the next `take-over`. | The record outside the folder let it go on by itself, and was the source of most rules. |
| the spare's floor | The slot after the validator's latest block that it holds. It is only a second defence. | |
| two copies in one term | Both go on, and warn. | If both stopped, anyone with the transport key could stop the validator (735). |

## The upgrade

The hard part was what the deleted files still know. A validator that does not book is guarded by nothing else, and a first host signs unbooked slots. Under `cc66ecaa` its replacement may be known to only one of three places:

| place | when it is the only one | what reads it now |
| --- | --- | --- |
| the log | the record was lost | the term, as before |
| the record of terms | the data folder was wiped | `takeover/old_records.rs`, at the start of a host that is no spare |
| the signer's shared record | the host was down when the signer fenced it | `kestrel sign`, which waits until the validator books or the host is forced |

The first plan had the signer skip its lines about terms. That would have let the third kind of host sign again, so the line is kept, and only its presence counts.

A spare that is the validator stops signing at the upgrade. To let it go on was rejected: its folder may be a backup from before a later handover, which is bug 1560.
It needs a way out that waits for no epoch, since the peers may upgrade much later. So `take-over --force` now works at a host without a spare key, and begins a term that names the validator's own key.
That one step overrules all three places, and also serves a validator that wants to stop booking, and the rest of bug 1103. The alternative was to edit three files and format the data folder.

`tests/bugs/keys/upgrade_after_a_takeover.py` fails over under `cc66ecaa`, with and without signers, and takes both ways out.

## What was measured

The search in `crates/node/tests/node/failovers.rs` runs four hosts and five keepers as whole nodes in virtual time. Hosts are wiped, restored, copied, paused and cut off, always get the floor 0, and have signers that keep no record.
One keeper of four also loses its file and runs twice. A seed has 48 faults and three takeovers, in about 145 slots.

| run | result |
| --- | --- |
| seeds 0 to 305, on each schedule | no slot signed twice; all 1,836 takeovers signed within 3 s |
| seeds 0 to 9 with the gate before the signature removed | a slot signed twice in every seed, on both schedules |
| the scripts of 700, 702, 1280, 1560, 1562's hosts and 1760, with that gate removed | each has a slot signed twice. So have those of 1562's signer and 1644 if the validator does not book. |
| real processes: two running copies for 40 s, at 15% loss, with wipes, pauses and splits (one run each) | without bookings, 4 of 53 slots signed twice; with them none, and 35 of 53 signed on the clock, 44 of 52 under consensus |

The search missed a fault of liveness that a script showed by its count of signed slots: [a replaced host starved its successor](bugs/2110-a-replaced-host-starves-its-successor.md).
Stepped nodes send no notices, so the search's 3 s also leave out the time in which the peers find the new address.

## What is left

- A validator that does not book, and so any lone one, signs a slot twice if its floor is false and its files or its signer's have gone back. No rule on the machine [can tell](bugs/1562-a-snapshot-brings-back-the-right-to-sign.md).
- Bookings guard blocks, and not an engine's votes. Two hosts that cannot hear each other may both say that they do not stand by.
- A thief of the transport key can still name a later term, for which the validator stands by (735).

## Details at `72adb8e6`

The manual leaves these out, since only a maintainer needs them.

A node that is answered by a host of a later term [stands by](../docs/operations.md#fail-over-to-a-hot-spare), and notes that in its data folder. A term's number is the wall time of its takeover
in milliseconds, or one more than the latest that the host knows. Terms decide no signature, since a spare signs only booked slots.
