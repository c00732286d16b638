# The journal

Each page records one design decision: the problem, the options that were tried, their measurements, and the wrong
guesses. The pages are history. Their figures belong to the commits and machines that they name, and
[`docs/`](../docs) says what is true now. New readers might start with [the trees](trees.md), [the two waves](two-waves.md) and
[hostile relays](hostile-relays.md).

[`bugs/`](bugs) has a page for each bug that has been fixed since `cfd07c8`.

The [glossary](../docs/glossary.md) and [its sequel](terms.md) explain the terms. Older pages say *view* for what is now a relay map.
A *tester* or a *second reader* in these pages is a language model that did not write the change, and not a person.

## The protocol

| page | the question that it answers |
| --- | --- |
| [trees](trees.md) | How can every shred have its own stake-weighted tree without a shuffle for every shred? |
| [control-loop](control-loop.md) | Which rules does a leader need, and what gets worse without each? |
| [two-waves](two-waves.md) | How can a node be sent only what it needs, by the shortest way, and what does each part gain? |
| [hostile-relays](hostile-relays.md) | How does duty move away from relays that fail, when the reports may be lies? |
| [overload](overload.md) | How does a node that can take half of the stream still complete blocks, and what are leaders told? |
| [shreds-and-authentication](shreds-and-authentication.md) | What does a shred carry, and how is a stranger's packet dropped cheaply? |
| [ids-and-signers](ids-and-signers.md) | Why does a header name its signer, why does an id end in its slot, and are the shorter hashes safe? |
| [trade-offs](trade-offs.md) | Version 1: what do the code rate, the fanout and the caps on relay duty cost and gain? |
| [dead-relays](dead-relays.md) | Version 1: how does a block get through when the validators with the most stake die? |
| [first-hop](first-hop.md) | Version 1: what protects the hop from the leader when packets are lost in long runs? |
| [tail](tail.md) | Version 1: why are the slowest nodes slow, and what did routing by distance gain? |
| [repair](repair.md) | How does one mechanism fetch gaps, missing parents and hours of history? |
| [catching-up](catching-up.md) | How does a node fetch a chain that is longer than its disk, when ids prove only their ancestors? |
| [epochs](epochs.md) | When may a node accept a validator set whose first slot has passed? |
| [changing-validators](changing-validators.md) | How does a node stay small, and the chain go on, when the validators change at every height or by half? |
| [followers](followers.md) | How do hundreds of nodes that no epoch lists get every block, without slowing the validators? |
| [consensus-slots](consensus-slots.md) | How can an engine open slots at its own pace, and what replaces each job of the clock? |
| [keys](keys.md) | How can the signing key be slow, remote or down, and what does a second key have to be bound to? |
| [clock-steps](clock-steps.md) | How does a node carry on when its wall clock steps? |
| [wire-7](wire-7.md) | Why is the envelope as it is, and what does it cost and gain? |
| [breaking-wire-7](breaking-wire-7.md) | What broke, and what held, when the new wire, the beat, shared commits and shards were tried on real processes? |
| [beat](beat.md) | What does a small block cost, and how does the beat choose its length? |
| [crowded-cores](crowded-cores.md) | Why did clusters of small blocks collapse, and how does the beat find time on a full machine? |
| [commits](commits.md) | Where does the store's time for a block go? |
| [control-traffic](control-traffic.md) | How few packets can a node spend on anything but shreds? |
| [path-sizes](path-sizes.md) | How does a node find the size of each path? |
| [sealed-votes](sealed-votes.md) | How are votes encrypted, and long ones carried? |
| [slot-time](slot-time.md) | How does an epoch change the slot time? |
| [price-of-a-hop](price-of-a-hop.md) | When is a block sent directly, and where does a LAN's time go? |
| [spare-seats](spare-seats.md) | How do remote regions avoid the stripes' detours? |
| [bands](bands.md) | Which indices share a tree? |
| [standing-maps](standing-maps.md) | Why does a relay map not stand for several slots? |
| [law](law.md) | How should one law decide how much is sent, and what did it take to pass the tests of the detectors that it replaced? |
| [lag](lag.md) | How are slow machines found and spared, and what does each lever gain? |
| [uplink-and-fresh-leaders](uplink-and-fresh-leaders.md) | Why did each new leader flood its own link, and how does it measure that? |
| [signing-under-overload](signing-under-overload.md) | Why were signed blocks late under the law, and what may a lane owe? |
| [uplink](uplink.md) | Where does a vote wait, and can a node learn the rate of its own link? |
| [failure at peak](failure-at-peak.md) | What does one node's trouble cost the others at 80% of the capacity? |
| [readiness](readiness.md) | When is a node caught up, and when may it say that a block does not exist? |
| [memory](memory.md) | What held the memory of an overloaded node, and what bounds it now? |
| [hostile-peers](hostile-peers.md) | Which shared queues and budgets could a well-formed peer use up? |
| [layout](layout.md) | How is the protocol crate divided, and how was it shown that dividing it changed nothing? |
| [congestion](congestion.md) | How does a network near its limit keep from collapsing? |
| [every-want-gets-its-turn](every-want-gets-its-turn.md) | How are blocks that nobody has kept from starving the repair of others? |
| [evidence-by-signer](evidence-by-signer.md) | How is evidence kept whatever its slot is doing, without letting a key fill the disk? |
| [recovering-a-folder](recovering-a-folder.md) | How does `kestrel recover` keep all that any source still has? |
| [room-for-orphans](room-for-orphans.md) | What bounds the blocks that do not connect while the archive is down? |
| [the-way-out-of-a-full-disk](the-way-out-of-a-full-disk.md) | What must the reserve hold, so that a full disk always frees itself? |
| [sets-and-records](sets-and-records.md) | How are a block's bytes told from records, and damage from a torn write? |
| [recovery](recovery.md) | Who should send the extra shreds: the leader, or partners? |
| [ready-and-current](ready-and-current.md) | Why is readiness two local facts? |
| [trusted-upstreams](trusted-upstreams.md) | How does a follower without a client become current? |
| [epoch-ends](epoch-ends.md) | Why does every epoch have an end? |
| [confirmed-leaders](confirmed-leaders.md) | Why does a proof not say who led? |
| [limits-of-evidence](limits-of-evidence.md) | Do the arguments for the limits of evidence cover their cases? |
| [budgets-of-messages](budgets-of-messages.md) | What may one peer take of the packet thread and of memory? |
| [witnesses](witnesses.md) | Why is every header logged, and what does that cost? |
| [the-last-witness](the-last-witness.md) | How can a confirmed version never be forgotten, with bounded queues? |
| [bookings](bookings.md) | How is a validator kept from signing twice when no file can show that it is the latest? |
| [guessed-slots](guessed-slots.md) | What may a node do with a slot whose time it can only guess? |
| [closed-as-limits](closed-as-limits.md) | Which of six bugs that were closed as limits truly have no fix? |
| [keepers-that-forget](keepers-that-forget.md) | How does a keeper that has lost its file or its time book again safely? |
| [failover](failover.md) | How does a spare take over safely with no record or fence? |
| [messages](messages.md) | How do reliable messages share the port and the link without delaying votes? |
| [stalls-of-messages](stalls-of-messages.md) | How does one stalled topic or long message hold up nothing else? |
| [the-base-of-a-route](the-base-of-a-route.md) | How do messages tell a longer route from a queue, and share a bottleneck? |
| [the-example-chain](the-example-chain.md) | Why did the example chain stall for good on a busy machine? |
| [one-chain-of-roots](one-chain-of-roots.md) | Which of many named roots is fetched? |
| [layers](layers.md) | How was the protocol divided into four crates, and what became of each coupling? |
| [fetching-and-syncing](fetching-and-syncing.md) | How is fetching a live block kept apart from syncing a chain? |
| [lanes](lanes.md) | How are lanes numbered, led and rooted? |
| [shared-map](shared-map.md) | How can a first wave find near relays, with nothing signed or sent for a block? |
| [votes](votes.md) | How are votes kept from replays, and ahead of shreds? |
| [narrow-paths](narrow-paths.md) | How is a path that loses long packets told from a lossy one? |
| [real-lanes](real-lanes.md) | Why did a node that fell behind sixteen lanes never recover, and what did the launcher add? |
| [short-of-processors](short-of-processors.md) | Why did a thousand processes feed their own overload? |
| [moving-validators](moving-validators.md) | How does a validator change its address without an epoch, and without aiming traffic at others? |

## The node

| page | the question that it answers |
| --- | --- |
| [packet-io](packet-io.md) | Which threads read and send packets, in what batches, and what happens in a flood? |
| [real-paths](real-paths.md) | What does a node do about a narrow route, the first IPv6 address and a slow link? |
| [hot-path](hot-path.md) | Where does a typical node's CPU time go, and why is verification deferred? |
| [store](store.md) | Why is there one file for each slot, and no database? |
| [archive](archive.md) | How does the history fit a disk, when the root's ancestors may never be pruned, and how does a node join late? |
| [api-cost](api-cost.md) | What do the allocator and the gRPC API cost? |
| [api-limits](api-limits.md) | What can a stranger take from a node through its API, its metrics port or its log? |
| [dependencies](dependencies.md) | Why were the fastest coder and hasher optional, and why is no version pinned? |
| [benchmark](benchmark.md) | How is one node measured, and what is left between it and its floor? |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did a second sync and the other fixes since `f09f8360` cost a cluster on a real disk? |
| [coder](coder.md) | How is the same code computed in GF(2⁸), in place and by default? |
| [signature-checks](signature-checks.md) | How are a busy leader's signatures checked in half the time? |
| [io-threads](io-threads.md) | Which threads read and send, when do they wake, and why is there no AF_XDP? |
| [jobs](jobs.md) | What leaves the packet thread under load, and why is it still the limit? |
| [leading-in-shards](leading-in-shards.md) | How does a leader code and send without workers, and where do its time and that of `Publish` go? |
| [shards](shards.md) | Where is the seam between the bytes and the decisions? |
| [packet-cost](packet-cost.md) | What does a packet cost beside the bare prototype, what did each change gain, and why did trials of a minute fail? |
| [shard-threads](shard-threads.md) | How do several shards run, when does a node take them, and how did they replace the reader and send threads? |
| [forgetting-history](forgetting-history.md) | Can a node keep its disk level without an archive? |
| [runs](runs.md) | How do several shreds reach a peer in one send? |
| [small-blocks](small-blocks.md) | When does a block take one hop, and what does one of 2 kB cost? |
| [catching-up-fast](catching-up-fast.md) | How does catching up use a fast link? |
| [answers-in-shards](answers-in-shards.md) | How do answers and feeds keep off the packet thread, and what limits catching up? |
| [stretches](stretches.md) | How is a chain traced and fetched from distant peers? |
| [writing-behind](writing-behind.md) | Why does a second thread write the store's frames? |
| [log](log.md) | Why one log in place of twenty kinds of file, and what does it cost? |
| [archive-of-segments](archive-of-segments.md) | How does the archive take whole segments, and how fast? |
| [the-store-sets-the-pace](the-store-sets-the-pace.md) | Why does the store, and not the protocol, budget the disk? |
| [migration](migration.md) | How do old folders come over whole? |
| [format-and-floor](format-and-floor.md) | Why does only a command make a folder, and why does every process need a floor? |
| [folding](folding.md) | How do small commits give their pages back? |
| [transport](transport.md) | How does one driver run a node with a ledger and without? |
| [dead-neighbours](dead-neighbours.md) | Why is a full sending socket replaced? |
| [packet-thread](packet-thread.md) | What did small changes gain on the packet thread, and what is left above the floor? |
| [hot-spare](hot-spare.md) | How does a spare take over, so that the old host can sign nothing more? |
| [reloading](reloading.md) | What does SIGHUP reload, and how does a node name what is wrong? |
| [typed-files](typed-files.md) | How are large stakes, host names and spreadsheets read? |
| [limits-of-others](limits-of-others.md) | Where did the code disagree with systemd, S3, HTTP/2 and GSO? |

## Testing and measuring

| page | the question that it answers |
| --- | --- |
| [exploring-epochs-and-readiness](exploring-epochs-and-readiness.md) | How do scenarios change the validator set, and what counts as a wrong answer? |
| [explorer](explorer.md) | How are the calls, the store and the archive tested together, and which known defects did that find by itself? |
| [test-crates](test-crates.md) | Why is the test code six crates, and what does an operator's build leave out? |
| [turns](turns.md) | How are leaders and lanes slowed on a full network? |
| [quiet-statuses](quiet-statuses.md) | What must a node that gets its blocks tell its partners? |
| [peers](peers.md) | Where does Kestrel beat gossipsub and Commonware on real processes, and where does it lose? |
| [small-machines](small-machines.md) | Do 125 machines at their limit still collapse? |
| [lanes-in-scenarios](lanes-in-scenarios.md) | How do scripts, records and the checker take lanes? |
| [fast-simulator](fast-simulator.md) | What does it take to simulate sixteen lanes? |
| [simulated-costs](simulated-costs.md) | How far are the simulator's costs from a real node's? |
| [simulator](simulator.md) | How are 2,000 nodes simulated deterministically, and which bugs did that find? |
| [cluster-launcher](cluster-launcher.md) | How do 1,000 real processes run on one machine, and leave nothing behind? |
| [stand-in-consensus](stand-in-consensus.md) | Who chooses parents and roots in a test run? |
| [specification](specification.md) | How do we know that the specification of the two waves is enough for a second implementation? |
| [audit](audit.md) | What timings did the audit measure on real processes, and which bugs did it find? |
| [fuzzing](fuzzing.md) | How long did the fuzz targets run, and what did they and a hostile reading find? |
| [attackers](attackers.md) | Which lies and which jams do most harm, and so are the ones that scenarios act out? |
| [what PASSED means](what-passed-means.md) | Why does a run fail although the five promises held? |
| [checker](checker.md) | How does the checker read the promises, and why can an empty record not pass? |
| [changed-tests](changed-tests.md) | Is each test that a fix changed as strict as before? |
| [checks](checks.md) | Which excuses did the checks have, which bugs did those hide, and which are left? |
| [built-in-world](built-in-world.md) | How close are the built-in stakes and latencies to measured ones? |
| [planner](planner.md) | How does `kestrel plan` predict rare failures, and how well? |
| [against-agave](against-agave.md) | How was Agave measured without overstating its cost? |
| [promises](promises.md) | What did the documents promise, and what has changed? |
| [right-to-sign](right-to-sign.md) | How does a host or a signer know that its record is the latest? |
| [the-explorers-excuses](the-explorers-excuses.md) | Do the explorer's new rules excuse a real failure? |
| [breaking-bookings](breaking-bookings.md) | Could a slot be signed twice on real processes? |
| [breaking-the-shard](breaking-the-shard.md) | Did the shard lose a check, a bound or an ordering? |
| [breaking-the-law-and-the-shards](breaking-the-law-and-the-shards.md) | What broke when nodes changed width under faults, and the control law met real processes? |
| [scripts-after-the-bookings](scripts-after-the-bookings.md) | Did the large changes break a bug's script? |
| [breaking-forgetting-and-messages](breaking-forgetting-and-messages.md) | Do forgetting and messages keep their promises on real processes? |
| [overload-cases](overload-cases.md) | What must a control law pass, and what do today's detectors make of those cases? |
| [fast-tests](fast-tests.md) | What made the tests slow, and why did the launcher report lost data? |
| [log-trials](log-trials.md) | What did an attempt to lose data from the log find? |
| [checking-the-told-ledger](checking-the-told-ledger.md) | What did an attempt to break floors, readiness, epochs and proofs find? |
| [exploring-lanes](exploring-lanes.md) | What did exploring, fuzzing and planning lanes find? |
| [where-the-time-goes](where-the-time-goes.md) | What is a block waiting for among 2,000 real validators, and how far is that from the limit? |
| [full-size](full-size.md) | What do 2,000 real validators carry, and should a leader wait to fill jumbo datagrams? |
| [uneven-machines](uneven-machines.md) | What do 2,000 real validators carry once slow machines are spared, and what stands in the way? |
| [fewer-datagrams](fewer-datagrams.md) | Which datagrams does a block take, and how are jumbo ones filled? |
| [slow-leaders](slow-leaders.md) | What does a leader on a slow machine send besides its block, and what can it be spared? |
| [many-machines](many-machines.md) | Do 250 machines carry full blocks, and 2,000 real validators sixteen lanes? |
| [trials](trials.md) | What did the last check of the promises, the fuzzers and the breakages find? |
| [last-check](last-check.md) | Which promises of 0.3.0 hold under overlapping faults, on fresh seeds and in the fuzzer? |
| [last-verdicts](last-verdicts.md) | Which promises hold after the last fixes, and on what evidence? |
| [history-test-and-the-least-limit](history-test-and-the-least-limit.md) | Why did a node stay over its limit in the history test? |
| [races-in-the-audit](races-in-the-audit.md) | Which trials assumed an order that nothing promises? |
| [races-in-the-rust-tests](races-in-the-rust-tests.md) | Which tests of real nodes could fail by chance, and why do they run first? |
| [a-search-for-races](a-search-for-races.md) | Which races did forced delays find in those tests? |
| [earlier-figures](earlier-figures.md) | What did earlier commits measure? |
| [changes-until-8f3efd57](changes-until-8f3efd57.md) | What led up to the first release? |
