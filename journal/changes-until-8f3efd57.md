# The changes until `8f3efd57`

This was the changelog of that commit, newest first.

The first release: wire format 5, disk format 6, proof format 2, API `kestrel.v1`.

- Followers with slow clocks no longer keep each other ready, and tiers of followers that stall together find that out together (F6; bug 292, in part). No format changes.
- A follower does not feed the upstreams from which it counts its depth, so one with an honest way stays ready beside an upstream whose clock is fast (F6; bug 316). No format changes.
- The scrub removes the files of pruned forks that a backup has brought back, so a node without an archive does too (bug 282, in part). No format changes.
- An old copy of an archive is also refused if it lacks only the filled-in, owed or refetched blocks that moved last. `archive/before` may end in two more block ids for that. Every earlier record is read as before. The right archive is refused too if it loses those two blocks (bug 314).
- A joiner that is restored from a copy taken while it filled in has room to fill in and catch up again (D8). No format changes.
- Of the blocks that the archive has lost, those that have not been tried are fetched first, so that those which no peer has do not hold them up, unless more of those keep being read (bug 315). No format changes.
- A burst of events no longer cuts off the metrics server, which raised `kestrel_subscribers_cut_off_total` and left blocks and slots uncounted (`Stats::outcomes`, `Node::subscribe_to_health`). No format changes.
- A few followers can catch up at once through a node with a slow S3 (bug 225, in part; `Query::put_off`, `Query::peer`, `Reader::note_lacking`). No format changes.
- A start that has lost one state file reads `archive/chain-ends` too, and `inspect --verify` checks that file. `NoSuchBucket` counts as an outage. A node whose new port is taken gives up its old one.
- A proof that a node took before its start was named, of a slot before that start, is listed with `leader_unknown` unless that slot has a rooted block. Late epochs that come newest first void a false proof even if they are more than the node keeps (D9; but see bug 290). After an overload the capacity doubles in 9 s, not 10.
- `kestrel_validators_without_duty_total` no longer counts the leader and its neighbours, and `KestrelRootStalled` needs a root that stands still. Nodes of one machine may exchange their ports. A read just as a bucket comes back no longer gives `DATA_LOSS`.
- `kestrel sign` refuses a node of another cluster than its `--cluster`. `kestrel watch` names the signer of `proof_voided`. A call without the token that sends over 64 KiB gets `RESOURCE_EXHAUSTED`.
- A node that is paused during a step of its clock, or just after one, still reports the slots that fall due meanwhile (T1).
- A node with an archive keeps a copy of its chain's ends in the new file `archive/chain-ends`, and so finds its archived blocks and its start after losing both states (bugs 246, 262 and 275). The disk format stays 6: an earlier build ignores the file.
- A wrong root on a fork that its peers have pruned no longer keeps the right ones from being fetched, unless the disk is full, or the fork is long and its blocks are large for the link (T3, D8; bug 265 in part, and 308). No format changes.
- `kestrel sign` does not start on a key without the directory `KEY_FILE.slots/PUBLIC_KEY`, even if it has a record. To upgrade a signer from `cfd07c8`, stop it, make that directory, and write the highest slot that the key has signed anywhere to the file `CLUSTER` in it. The error has both paths.
- Awaited ancestors of a named root that do not connect no longer take more than their share of a disk's limit (D8). Those that connect still go over it (bug 267). A leader keeps a block's later waves for a member that has just told its clock after a silence (bug 249, in part). No format changes.
- A start without a state finds the blocks that had been filled in, as far as whole pages of `earlier-chain` or their own files lead. A search for a slot that the chain's index should have and lacks gives `INTERNAL`, and the next start finds a chain's lost start. A reflection call that is cut short ends with `RESOURCE_EXHAUSTED`.
- A member that has never been ready awaits a claimed chain for as long as its disk fails (D4).
- A disk fault ends only when a write that takes space succeeds, and an idle disk is tried with one (`Write::Trial`). No format changes.
- A joiner that has filled in takes its peers' word for the proof of a slot whose epoch it may lack, and marks it `leader_unknown` (E2). No format changes.
- Many wrong roots no longer keep the right ones from being fetched, unless the link is slow (T3). No format changes.
- A prune waits while the drive cannot be read. A page of `witnesses` that a start cannot read is not used, and that file may have up to 2,560 pages.
- The Rust client gives `UNAVAILABLE` for a connection that breaks. A listener's connections have an HTTP/2 window of 32 MiB, and a reflection call may send 64 kB even with the token. A signer waits up to 2 s for a record's lock.
  A `mount_file` keeps the records of up to eight folders. A command that has changed a node does not fail because its output is full or closed.
- While a damaged index waits for a lacking block, later blocks move to the archive if room is short. `archive/before` may then name blocks after its slot, or have slot 0 and
  yet be in use (`Reader::needs_archive_before`). No layout changes.
- Later blocks also move ahead while many of the oldest have no file. Once any block has moved, one whose file only the scrub has missed waits for room (bug 266, in part). No format changes.
- Blocks that the archive has lost are fetched again only as the disk's limit leaves room (D8; `Reader::take_damage`, `Protocol::handle_archive_loss`). No format changes.
- A member that has never been ready does not give up a chain because one of its latest blocks is unfinished, if it holds earlier ones that over a third of the stake has led (D4). No format changes.
- A start makes a lost `epoch-list` again only after it has marked the proofs, and takes no proof for the validator file's in a folder without that list and with over 64 epochs.
- On the clock, a node whose disk hangs, fails, or has failed to store a block after its tip, is `Behind` unless two thirds of the stake are level with it (D4). No format changes.
- A stop saves the witnesses of unfinished blocks (`Protocol::last_write`), and waits at most a second for that. If the disk is slower, the folder is still locked when `Node::shutdown` returns,
  and `Node::start` in the same process waits for it. On a full disk, an idle version's witness then takes a spare page (`Store::close`). No format changes.
- A witness that waits in memory for a full, failing or absent disk is tried again every second (`Store::retry_witnesses`, `has_waiting_witnesses`). No format changes.
- A ready node also becomes `Behind` when over a third of all stake stays ahead of it, and less vouches (D4). No format changes.
- The disk format is now 6. A node opens a folder of format 4 (`cfd07c8`) or 5 (`d1fd3b9`), and renumbers it. Those builds then refuse the folder, so copy it first if you may go back.
  A voided proof is of kind 6 in `dropped`, and its entry is erased when the proof is written again. Until then a start does not count an old copy of it (I8).
- A start under another key makes the signing record nobody's (`Instructions::NOBODY`), so the former key needs a floor too when it comes back (S3).
- A node downloads archived blocks ahead of a peer that catches up, on up to twelve more connections and into 32 MiB (`Reader::plan_for_set`, `plan_for_headers`, `download` and `with_downloaded`;
  `Query::asked_set` and `asked_headers`; `Worker::Download` in the rig). No format changes.
- A prune tries a set 32 times, or for half a second, before it goes on without its witness (bug 301). An idle slot writes a new lower witness also without a new highest set (bug 300). No format changes.
- Older witnesses take fewer syncs. Lower ones wait in memory while the disk has few inodes free (`Disk::inodes`, which a wrapping disk should pass on). No format changes.
- A lost version also leaves witnesses of its sets 1, 3, 7, 15 and so on, if they have 32 kB or more, so that it meets a much shorter one (bug 187, in part). A lost block of 8 MB leaves 24 kB for ever, and not 4.
- An unfinished version leaves those lower witnesses also when it falls idle, at a stop (`Protocol::last_lower_write`), and if it lacks an earlier set. A prune tries again to read a lower set, and then takes the next (bug 187, in part).
  A live slot that is not open leaves witnesses after ten idle seconds (bug 189, in part). No format changes.
- An unfinished version leaves a witness after an idle second, in `older-witnesses` (`Write::LowerWitnesses`). Rooting a block removes the witnesses of its sets.
  A node that cannot tell who led a slot sends its two versions unasked as kind `0x21` (E1, E4). No layout changes, and an earlier build drops those shreds as spare.
- `ListProofs` ends with `DATA_LOSS`, after the sound proofs, if one is damaged (`Error::DamagedProof`, `Node::sound_proofs`, `Client::read_proofs`). `OpenSlot` checks a slot before the latest
  4,096 roots against the store (`Protocol::open_old_slot`). A replay has the `root_refused` events of earlier slots too. `Write::Block` erases its block's mark of being set aside. No format changes.
- `kestrel status --wait` waits for a failing disk too. `kestrel doctor` writes the object `write-test` to the archive. SIGTERM during a start exits with 0 (`server::Signals`).
  A Rust client that sends its token without TLS resolves its target's name only once.
- A start syncs the file system of the data folder, and a folder archive syncs each object that is read. Blocks move to the archive below the limit if the disk is nearly full.
- A connection's calls that wait for blocks or events are refused beyond 256, and it may have 272 of any kind. A signer that has had to wait for its node says `is_returning`.
- Only eight `GetBlock` calls of a listener's trusted clients read ahead at a time. `BlockReader::next_without_reading_ahead` is new.
- A member that has seen a slot's last set asks for the tail while that batch may still be arriving, and waits less once the leader or three peers give it (T2). No format changes.
- The wire format is now 5, and nodes of `cfd07c8` speak 4. To upgrade such a cluster, stop every node, replace the programs, and start them on the same folders. Under systemd, first install the new `deploy/kestrel.service`, and add the `mount_file` of `deploy/node.toml` to the config. Or [run two side by side](../docs/stability.md#move-to-a-new-wire-format).
- A cell of `latest-leaders` names any page of that file which could not be read when it was written, in bytes that were zeros.
- The signing record names its key (`Instructions::signer`, in bytes that were zeros). If slots follow consensus, a node on another key's folder needs a floor before it leads (S3).
- A manifest names the epoch or root that let each block in, and `proofs/later-…` marks a proof that the validator file did not (`Ground`, a second field of `Write::Proof`, `Recovered::grounds` and
  `proofs_beyond_file`). `epoch-list` names the proofs that do not count. All are part of disk format 6, and folders without them open as before (I8).
- A proof that is in doubt or set aside is marked by an empty file in `proofs` (`Write::DoubtProofs`, `Recovered::doubted_proofs`). The state's digest of the validator file covers only what decides
  its leaders and its largest block, and may be followed by `Instructions::doubted_from` (I8). Both are part of disk format 5.
- A node notes each opening on disk when it is made, in the new file `latest-leaders`. `leaders` has a file of cells for each bucket, and its earlier empty files are not read (E1).
  A note of the client's word bars other keys for ever, and one peer's proof is enough against a listed leader (E2). An upstream takes a follower's `Clock` (F2).
- On links with little to spare, members that seem down share the others' later waves, and their own round begins sooner. No format changes.
- Repair waits for a slow leader's link (T2). No format changes.
- Shreds put off repair for longer on slow links (T2), and a leader refuses `AskTail` while its first wave is still leaving. No format changes.
- The limit on duty by stake is lifted more than four times only to spare links, or until a wave needs six members and a ninth of all, and holds in a wave that ignores stake too, sixteen times higher (section 7). That changes the trees where
  some keys have next to no stake. All nodes must agree on them, as part of wire format 5.
- A member asks for a slot's tail even while shreds still come (T2), and acknowledges an unfinished block a seventh time, within the ten of A1. Later waves hold up a first wave by at most 40 ms. No format changes.
- From two minutes after genesis, nodes that have restarted together, and a sole validator, are not ready until two thirds have been given the root (`SetRoot`, or `kestrel set-root --none`),
  even if every member answers. The config's `[start]` does not count (`Protocol::recall_start`). No format changes.
- Nodes whose clocks read over two minutes before genesis, or before genesis if they hold blocks, are not ready on each other's word. A step of the clock that shows a launch to have been none
  takes back the readiness that came from it (D4). No format changes.
- Only a node's very first start can be part of a launch: it has a new data folder and no `mount_file` yet. Nodes that restart together need the root, or `kestrel set-root --none`, before genesis and in the
  first two minutes too. A node whose launch a step of its clock has taken back refuses `Publish` as well, until the clock is right again or it is ready anew (D4, D5). No format changes.
- If slots follow consensus, an unfinished `Publish` of which no set is signed fails with `ALREADY_EXISTS` when a later slot is signed (S3).
- A `Publish` whose block a hung disk has not taken fails with `UNAVAILABLE` (`PublishError::NotStored`) about 13 s after its slot's end.
- A proof that a changed validator file voids is set aside, and no longer deleted (`Dropped::ProofSetAside`; kind 5 in `dropped`, as part of disk format 5). It is told again once the file is right.
- A node whose config is not on its data disk does not start with its `mount_file` deeper in that disk (`StartError::MountFileOnDataDisk`), unless `/etc/fstab` lists the mount, or it is `/var` or `/var/lib`.
- A node that catches up over its disk limit goes on taking new blocks, for up to half of all that it holds (D8). `DiskRoom::excess_bytes` is new. No format changes.
- Disk format 5 replaces format 4, which `cfd07c8` wrote.
- A node that signs with a key file notes that in `KEY_FILE.slots`, if the key has that or a record, and does not start if it cannot. `kestrel sign` then wants to be told the highest slot. It needs that directory also beside a read-only key.
- The Rust client and the commands send no token beyond loopback without TLS. An error's message is cut at 1,000 bytes.
- A data folder has eight empty files, `reserve.0` to `reserve.7`, which set inodes aside. Earlier builds ignore them, and a backup need not copy them.
- Every new data folder has `archive/before`, and a full disk without it can still be emptied. `disk_filling` counts inodes too, and blocks move to the archive while those are short
  (`Archiver::set_short_of_inodes`). An `Archive::get` that fails with `InvalidData`, as a folder's does for a bad sector, is damage to that object. The archiver removes the files of pruned
  forks that a backup has brought back. A long root leaves half of the reserve for pruning. No format changes.
- gRPC health asks the node for each answer, and the service `""` is `NOT_SERVING` while the packet thread is stuck. Every refusal of a `Publish` before its `finish` has `kestrel-no-block`.
- With `--config`, a command reads none of `KESTREL_API`, `KESTREL_TOKEN_FILE` and `KESTREL_CA_FILE`. `--wait` also ends at a node that does not answer, after at least 5 s.
- The file `witnesses` keeps 8 to 256 pages free, so a full disk can still take that many. With blocks of 8 MB a data folder is 1 MiB larger. Earlier builds read only the file's first 1,024 pages.
- A node does not start if its `mount_file` is directly in a mount point at or above its data folder (`StartError::MountFileInMountPoint`), unless its config is on that
  disk too. A program that embeds the library says so with `Config::config_file`.
- A start voids a block or a proof by its epochs only if the validator file has been corrected. Anything else that they rule out is hidden without an event, until an epoch or a
  root shows it to be right (I8). The state ends in a digest of that file (`Instructions::file_digest`), as part of disk format 5. `Protocol::hidden_proofs` is new.
- At most 24 MiB wait for a full socket. A node whose wall clock steps asks by wall times again, and so is not ready while that clock is far out (T4). No format changes.
- A node that is short of processor time, and holds over 48 MB of blocks in flight, drops unfinished sets and ends its oldest later waves (O1). No format changes.
- The limit on duty by stake gives way before any link is overloaded (section 7). That changes the trees of
  such waves, on which all nodes must agree, as part of wire format 5.
- Repair waits `repair_delay_ms` after the trees' last useful shred too, and does not wait for the end of a slot of over 1.8 s. A member's `AskTail` is refused for
  400 ms after the trees have brought the block (T2).
- A leader's later waves go before its next first wave while many members are short, and under consensus a first wave that runs on into its leader's next slot
  draws on that slot's budget (S6). `kestrel plan` refuses a link without room for one later wave beside the first, and its JSON has `outage_mbit`.
- Wire format 5 has a new message, `Clock`, and a nonce with its top bit set is a time on the receiver's process clock (T4, S5). A peer's first probe or request takes
  one more round trip if slots follow consensus, or if the receiver has restarted with blocks or had its clock stepped. Nodes of earlier builds cannot ask such a node.
- A node refuses an emptied archive also if only blocks that were owed have moved to it. No format changes.
- Each relay has a budget for each recipient, which no relay map raises (R6). A node that knows of two first-wave maps sends both to each peer that shows it one,
  and a node shows that map again while it relays under it (R4). No format changes.
- A node that has no use for the block of an ancestor wave relays one set under each number, and checks no other's signature. No format changes.
- A slot's manifest is written twice, as part of disk format 5, so that one bad page hides no block. That takes 4 kB more for a small block, and 16 kB for one
  of 8 MB. Older folders open as before.
- On the clock, a node that restarts without blocks takes no wall times as nonces, nor does one on a new disk in its first second, after genesis (T4). Its peers' first requests take one more
  round trip. `Store::is_new` and `Protocol::note_earlier_process` are new. No format changes.
- A validator's `Hello` to one that it lists has a tag under their pair key, which spares it the budget for signature checks (F1). Builds without this ignore the tag.
- A `Join` has tags for the follower's own addresses, and an upstream prefers one that comes from such an address (F1). A follower greets an upstream again now and then. The setting
  `public_ip` and `Protocol::locate_self` are new. Builds without this ignore the tags, and count those further greetings as unauthenticated.
- A follower whose feeder withholds tries the feeder's other addresses (F1). In a halt, a depth that has grown just once does not make it `Isolated` (F6). No format changes.
- A greeting has 139 bytes, with a path, a serial and a signature. Each path between a follower and an upstream has its own key and `sender`, so no host can move or claim another's (F1).
- A follower whose feeder withholds moves to the upstream that supplied the block, even if that is deeper, and stays while it feeds (F5).
  This is part of wire format 5: followers and upstreams must be upgraded together. `PathKeys` replaces `join_tag`. A node that feeds nobody answers no stranger in a validator's name,
  and a forged source address draws one allowance of `Hello`s (T5).
- Listed followers have a budget for repair of their own, and guests take at most 8 of the 32 places at the archive (F7). A follower does not go back to an upstream that has
  withheld while its feed works, and notices withholding sooner, also in slots that it has not opened (F5).
- A node gives a named root up only if hashes prove it wrong, or the client takes it back with `SetRootRequest.last`, `Node::set_last_root` or `kestrel set-root --last` (T3).
- When no node is ready, nodes wait for every member, as `NOT_READY_UNCONFIRMED`, until two thirds have been given the root or told that there is none (`kestrel set-root --none`).
  On the wire, the first byte of `Tip` has a third value, which earlier builds drop as malformed (D4).
- A node fetches a fifth version of a slot only for a chain that its client or most of its peers name (T3).
- A manifest that is written after one that cannot be read says where that one ends, so its blocks are back once it can be. Older folders open as before.
- `AddEpoch` refuses an epoch without `last_slot` that would void a block or a proof which a later epoch might allow (`FAILED_PRECONDITION`, `BadCluster::EpochMayEnd`), unless the
  call says that the node lacks no later epoch: `Epoch.is_latest`, `Node::add_latest_epoch`, `kestrel add-epoch --latest`. Clients should say so whenever it is true.
- A joiner whose disk is full of blocks from before its start, and over its limit, fills in as far as those without being asked, and uses the reserve for that.
- A node does not start if the directory of its `mount_file` is absent.
- The library makes a data folder only if `Config::mount_file` is set (`StartError::NoData`). A folder that exists opens without it.
- A node does not start while `/etc/fstab` lists a mount at or above its data folder that has yet to be made (`StartError::NotMounted`).
- A member's address stays confirmed for 60 s after a challenge that it answered, and is challenged again while it is in use. Changing
  addresses or transport keys does not renew the allowance for an address that has not answered (T4). No format changes.
- A leader ignores an acknowledgement that takes back a set (A1). A node keeps no copies among the packets that wait for their slot's opening (S2).
- A data folder has a new file, `reserve`, of up to 27 MB with blocks of 8 MB, from which a full disk takes the next finalized block, a root and a prune.
  A node with a disk limit waits 2 s for room, and then catches up beyond the limit at twice the pace of slots. It waits 30 s if it is far behind a root that stands still.
- `Publish` fails with `UNAVAILABLE` (`PublishError::Backlog`) while more than a largest block of slots that have ended is unsent, or while a write
  has waited 1.5 s and the write queue has no room for a largest block. The slot is not spent.
- Blocks of up to 32 MiB, broadcast as Merkle-signed Reed-Solomon shreds over stake-weighted relay trees.
- The command's crate is `kestrel-turbine`. [`docs/stability.md`](../docs/stability.md) says what is stable, and how a ledger moves to a new wire format.
- `kestrel set-root` waits for a block that has to be fetched, and exits with 1 if it is not rooted. An address that leads to no node exits with 2.
  `latest` names a node's tip, `kestrel init` takes sizes such as `8MB`, and `kestrel completions` is new.
- A node stores nothing while its data folder is unmounted or covered, and does not start before its data disk is mounted. For that it must be able to
  write one file outside the folder: `mount_file` in the config, by default beside the config. `Disk` has the new methods `pinned` and `is_in_place`.
- `kestrel sign` does not start on a record that is empty or cut short, or on a key that has been parted from its record. It keeps a copy of the record in
  `KEY_FILE.slots`, which `kestrel keygen` makes. For an older key that has never signed, write the line `none` to `KEY_FILE.signed`.
- `kestrel inspect --verify` finds lost state files, and an archive that the node would refuse. A rooted block without a local file is looked for in the archive,
  whatever `archive/before` says. `Reader::prompt` gives a reader that fails with `Rebuilding` rather than wait for a damaged index.
- `SignerMessage` has `started_unix_nanos` and `is_returning`, so that a signer which was replaced while it was cut off does not throw out its replacement.
- A devnet (`kestrel cluster --keep`) takes a block within two slots at a fixed socket, and its root moves.
- Readiness goes by blocks, not by slots or timeouts (D4, D5, F3, F6). A peer is ahead until its very tip is connected, a minority's chain is awaited
  for as long as it keeps coming, and a node surveys as soon as its blocks stop. A `Tip` for a survey names no block of an equivocated slot above the root. A node that is behind
  offers no feed, and one that lives on repair offers `Full` with its depth. A restarted node may lead although it lacks its latest root. No byte changes.
- A node surveys every 1.4 s while no blocks come, and asks every member before it becomes ready without vouchers. A follower that is cut off with its validator
  stops being ready when that does, and one upstream that lies about its tip does not keep it unready during a halt (D4, F3, F6). No byte changes.
- A table of peers, with the node's own standing as a relay: `Node::peers`, the call `ListPeers`, and `kestrel peers`. `kestrel top` is a live view of a
  node in the terminal. New metrics sum up the table, `deploy/dashboard.json` is a Grafana dashboard, and the alerts `KestrelCutOff` and `KestrelDemoted` are new.
- An epoch may name its own `max_block_bytes`. A block that a named root covers is held only to the limit of 32 MiB. One that is merely
  awaited or fetched must keep its epoch's limit, and have a signer with stake in it.
- An epoch deletes no sound block. It sets aside those that it voids, now also for their length or for a signer without stake, and a later epoch or a
  named root restores them. `dropped` has a fourth kind of entry for that, as part of disk format 5.
- A restart voids no block that a named root has covered. The state has an optional list of such blocks, as part of disk format 5. A named root is given up
  only once two thirds of the stake deny it, and never for a timeout. A root that does not descend from an awaited start becomes the start.
- Equivocation is reported although a version was pruned, the node restarted or was away, or the epoch is forgotten (E1 to E4). The data folder has a new file,
  `witnesses`, of up to 4 MiB, which an older folder may lack. A proof is told only once it is durable, and a damaged one is fetched again. No packet's
  format changes. The metric `kestrel_proofs_searched_total` is new.
- `EquivocationProof` has the new fields `signer` and `leader_unknown`. The second is set in the proof of a skipped slot whose leader the node cannot tell, and
  such a proof's file has a zero byte in front (E2).
- Witnesses are kept for ever, in the new directory `older-witnesses`, and `leaders` notes who led their slots (E1). A slot whose leader is unknown has a proof for each
  signer, so `proof_voided` comes with `voided_signer`, which `dropped` records, and the `limit` of `Node::proofs` counts slots. The signer's stake counts toward the
  third that such a proof needs, and its word does not (E2). A mended proof is told only to a subscriber whose replay lacked it (E3).
- `leaders` also notes every opened slot that is skipped, and one peer's proof is enough against a noted leader (E1, E2). A node asks a peer without stake for the proofs
  that it lists, so a follower answers its upstream's `AskStatus` (E3, F2). Blocks of slots that the client has jumped far over are rationed, unless it asks for them (I2).
- The validator set may change at every height: a node forgets the epochs that are over 64 behind its root's, in memory and on disk.
  `epoch-list` says where the kept ones begin, as part of disk format 5.
- A node whose validator file or epoch differs from its peers' is not ready, as `NOT_READY_OTHER_SETTINGS` or `NOT_READY_OTHER_EPOCH`.
  A `Tip` carries the digests by which it finds out, as part of wire format 4.
- Repair that keeps failing goes on to members without stake, the members of every known epoch and the upstreams, and in the end to any address that
  the node hears from (T5). A node admits a validator as a guest for repair, whatever its `[feed]` says. The status has `unserved_slot`.
- Slots that follow consensus (`schedule = "consensus"`): the calls `OpenSlot` and `AllowSigningFrom`, and
  `slots_follow_consensus` in the status. Under either schedule a block can be awaited (`AwaitBlock`), read and
  rooted by its id alone: `slot` is optional in `BlockRef` and `GetBlockRequest`, and one that is not the id's is refused.
- A block whose broadcast is over is fetched at once, so an engine can replay decided heights one at a time. A newcomer does not wait for the
  trees of slots in which it was no member, and repair in a small cluster settles on the peers that answer.
- A validator's entry may list a `transport_key`, which authenticates its packets and signs its relay maps. Its `key` then signs only set headers,
  and can be left to a signer: `Config::signer` in the library, or the call `Sign` with `remote_signer` and `kestrel sign`. The status has
  `signer_fault` and `signer_down`, and the reason `WRONG_TRANSPORT_KEY`. No byte changes for a validator with one key. Secrets are wiped when dropped.
- For engines that embed the library: `Node::await_proposal`, `Node::rooted_chain`, `Config::signing_floor` and `ValidatorFile::following_consensus`.
- A narrow route no longer turns segmentation offload off, and is counted in `kestrel_gso_refusals_total`. A node listens on IPv6 as well
  as IPv4 by default, so an epoch may bring the first IPv6 address. A link that is much too slow is logged, and shown as `kestrel_slow_link`.
- Only opened slots are reported missing, so gaps in the numbering cost nothing. An engine may restart or start late, with no required
  order of calls. Naming an ancestor of the root succeeds.
- A signing floor, a start and a request to fill in are on disk before they are confirmed. Filling in needs no epoch. A replay includes
  what was pruned or voided.
- A node with a disk limit catches up from any distance: it traces a root backwards, and fetches forwards as its archive makes room.
- While blocks that do not connect take over half of its disk's limit, a node refuses to lead on a parent that is not connected.
- `OpenSlot` refuses a leader that did not sign the slot's rooted block. A slot whose only block is voided after its deadline is reported missing then.
- A damaged block, or a slot with a rival version, no longer holds up the archive: `archive/before` lists the blocks that are owed.
  A node does not start on a disk whose syncs fail.
- `kestrel add-epoch` takes several files, and gives the newest first. `kestrel inspect --verify` only warns of a rooted block whose
  epoch the folder may lack.
- One [control loop](../docs/control-loop.md) decides how a leader sends. A first wave is lean or safe, later waves go to whoever is overdue,
  and nothing that costs everyone happens for an eighth of the stake and keys or less.
- Followers: nodes that no epoch lists follow through `upstreams`, fail over between them, and feed others as `[feed]` allows. Wire format 4 gains
  the greeting, the feed, `Follow` and `Offer`; the status gains `feed`; and scenarios gain `[followers]` and the fault `leech`.
  `kestrel init --followers` now makes such nodes, and `--unstaked` makes members without stake.
- A replay waits for a damaged block that it needs, as after a backup that was copied while the node ran, and no longer ends the subscription at once.
- If slots follow consensus, a node takes a proof only for a slot that is live, was opened or has a block, or else on its peers' word (E2).
- `Publish` fails, and no longer hangs, if the leader's disk lost a part of the block and no peer gives it back.
- `Publish` no longer fails for being late once the block's last set is being sent. It ends as soon as its block fails, refuses a listed leader's
  slot that has not been opened, and marks a failure that has made no block with `kestrel-no-block`. `kestrel publish` tries again only after those.
- `StreamBytes` gives every block that completes while it is open, even one that began to arrive earlier. If it cannot, it ends with
  `RESOURCE_EXHAUSTED`, and a `ByteStream` with `Error::LeftOut`.
- Clients without the token are served in turn, at a limited pace. Their answers count until they are written, and their `GetBlock`, `Subscribe` and
  `StreamBytes` count as several calls. Each TCP listener has a thread of its own.
- `capacity_bytes_per_second` allows for the loss that the node measures. A signer that has had no time to answer is not blamed.
- An overloaded node holds less memory: it keeps under two blocks' worth of the shreds that it could not use in time.
- A garbler is refused by its whole key, so it cannot get an honest relay refused by making a key that starts alike.
- Disk format 4 replaces the unreleased format 3. Slots' files and archived objects are in nested directories, so
  numbering slots by height and round no longer costs a directory for each block. An archive that was written before must not be reused.
- Wire format 4 replaces the unreleased format 3. A slot has up to 29 later waves, which all go through heads, so the kinds of
  datagram have moved. An acknowledgement gives a shortfall, and a report can no longer decline the waves. Duty caps are raised by one
  common factor, and a short set has fewer certain shreds.
- Wire format 3, disk format 3 and proof format 2 replace the unreleased ones before them. A header names its signer, which
  `BlockInfo` reports, so every signature can be checked. An id ends in its slot, so the command line takes an `ID` alone. Merkle paths
  have nodes of 28 bytes, and no datagram is over 1,432 bytes, which fits an MTU of 1,460.
- Wire format 2 replaces the unreleased format 1. A lean first wave follows measured loss and distance, later waves go to
  whoever has not acknowledged, and leaves get bare shreds. The new settings are `shreds_per_set`, `tail_ms`, `bare_shreds`,
  `zones`, `later_waves` and `acknowledge`. `fanout` is now a limit, and `far_percent` and `shortcut` are gone.
- Relays that withhold, garble or are slow are demoted for under a minute. A slot's waves share one budget, and a leader sends an ancestor
  that many nodes lack.
- `examples/simplex`, a ledger in which Commonware's simplex votes on ids and Kestrel carries the blocks.
- `kestrel explore`, which runs whole nodes under random calls and faults, and checks every answer against a model of the API.
- `kestrel sweep`, which simulates scenarios on many seeds and prints one table. Scenarios have `dead_pairs` and `queue_ms`, and
  reports have `floor_ms`, which includes a whole block's time on the leader's link.
- The faults `mute`, `stall`, `complain`, `empty-trees`, `trickle` and `mislabel`, and stronger forms of `jam`, `withhold` and `bad-code`,
  with which a minority tries to steer what honest nodes learn.
- The scenario table `[consensus]`, for simulating slots that follow consensus, with or without gaps in their numbers.
- An archive has an identity, which `kestrel archive init` gives it. A node refuses any archive but the one that has its chain, and says
  why in `ArchiveStatus.refusal`; `kestrel archive adopt` overrides that. An archived block has its headers first, and is read in parts.
- On disk, the state files keep the client's instructions, `dropped` lists the latest 4,096 prunes and voidings, and a proof's
  file names its signer. The loss of one state file no longer passes for an older record of the slots that the node has signed.
- A node whose disk is crowded with orphans still repairs the blocks that connect. A block or proof that comes while an earlier one
  is being voided is stored once the voiding is on disk. Only a set that the slot's known leader signed makes the slot invalid.
- A node with an archive keeps room for four of the largest blocks free. With glibc, `kestrel node` uses one arena, and so less memory.
- Repair, proofs of equivocation, forks, a durable root, and recovery from crashes and from damaged or lost disks.
- A node whose link or CPU cannot take the stream says `overloaded` in its status, and catches up by repair afterwards.
  `capacity_bytes_per_second` in the status tells leaders' clients how much the network carries. Scenarios can slow a
  node's CPU with `cpu_share`.
- Validator sets that change by epoch, leader schedules of your own, and members without stake.
- An epoch's optional `last_slot`, and the events `voided` and `proof_voided` for what a slot's leader turns out not to have signed.
- One validator's entry, such as a repeated address or an unusable key, draws a warning and cannot have an epoch refused.
- A node follows its port from epoch to epoch. It notices a lost epoch file (`epoch-list` on disk, `lost_epochs` in its
  status), and takes that epoch again.
- A node serves much repair only to a validator that has answered a challenge at its listed address.
- `kestrel-node`, a library to embed, and `kestrel node`, a process with a gRPC API.
- The library builds from fewer than 90 packages, and pins no version. Its features `fast-coder` and `batched-hashing`
  save CPU time without changing any format; the command has both.
- A limit for the local disk, and an archive for old rooted blocks, which nodes may share: a folder or S3 (`[history]` in the config,
  `Config::history` and `kestrel-archive` in Rust, `archive` in the status, `archive/before` on disk). A warning when the disk fills.
- Joining late, from a block that consensus names, and filling in the blocks before it: `StartFrom`, `FillFrom`, `OUT_OF_RANGE` from
  `GetBlock`, `start` in the status, `[start]` in the config, and `earlier-chain` on disk.
- Tokens, TLS and Unix sockets; metrics, health checks and alert rules; `kestrel doctor`; a systemd unit.
- Limits on the connections and calls of clients without the token, and a log that never blocks the node.
- `kestrel plan`, which works out bandwidth, risks and the withholding that a cluster survives, before a launch.
- Test subcommands that run one scenario on real processes or in a simulator, and check the promises. A build with
  `--no-default-features` leaves them out.
- Attackers in scenarios: `sybils`, relays that withhold only in `every` few slots or that `lie`, and leaders that `hoard`
  or `jam`.
- In the simulator: `[[epoch]]` tables, the faults `late-epoch` and `usurp`, and checks of what a node says about being
  ready and about blocks not existing. `kestrel sim --explore` draws these, clock steps, and restarts of many nodes at once.
- `kestrel bench --loss`. The benchmark plays what the protocol's own leader would send, and checks acknowledgements.
- A validator that declares no link has its relay duty capped as for 10 Gbit/s. `turn_us` is 1500 by default.
- The scenario fault `weather`, which changes the loss on every link for a while.
- A node is not ready while a root that its client has named is not connected. If slots follow consensus, it does not survey its peers.
- Readiness weighs stake, and can be lost and regained. The event `not_ready` and the status field of that name say why
  a node is not ready, which includes lacking the running slot's epoch. On the wire, `Tip` says whether its sender is ready.
- The rate and zones of the latest first wave are in the status (`first_wave`), in the metrics and, at a leader, in the event
  `first_wave`. Reports give them for each block, and the HTML report marks later waves and equivocated slots.
- `GetBlock` answers `NOT_FOUND` only for a block that the root has ruled out, and otherwise `UNAVAILABLE`.
- A subscriber that resumes from its last root is also given the proofs for earlier slots, and misses no slot's verdict:
  an ended slot that the root skips is reported `missing` before `rooted`.
- The scenario fault `clock`, which steps the wall clocks of the picked nodes.
- A node works again as soon as a wrong wall clock is put right, with no restart and no flood of `missing` events. The
  state files list the slots led, not only the last. `Config::clock_offset` replaces `clock_offset_ms`, and the metric
  `kestrel_clock_lag_seconds` is gone.
- A failed read deletes nothing, and one unreadable sector neither keeps a node from starting nor leaves it in `disk_fault`. A node without direct I/O
  may be restarted after a disk fault without a reboot. `DiskFile::is_cached` is new.
- Renamed: the gRPC message `Proof` to `EquivocationProof`, which changes no byte on the wire; `Token::show` to `attach_to`;
  and in the store, `Verdict` to `VerifyReport` and `keep_fresh` to `set_cache_bytes`. Errors, events and status are
  `#[non_exhaustive]`.
- Renamed: the setting `sieve_threads` to `flood_filter_threads`; and in Rust, `Proof` to `EquivocationProof`, `Notice` to
  `TimedEvent`, `Parcel` to `GsoBatch`, and `Set::from_storage` to `Set::from_storage_unchecked`.
