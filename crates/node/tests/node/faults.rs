use std::collections::VecDeque;
use std::fs::OpenOptions;
use std::net::UdpSocket;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::time::{Duration, UNIX_EPOCH};

use kestrel_node::protocol::{
    Body, Counter, RelayMapId, Route, ScheduleKind, StoreReader, Transmit, ValidatorIndex,
    WIRE_VERSION, Write,
};
use kestrel_node::shred::{EquivocationProof, Shredder};
use kestrel_node::store::{OsDisk, Reader, Store};
use kestrel_node::{
    BlockRef, Bytes, Error, Event, HeldProof, Hook, Node, Slot, Time, Wire, generate_key,
};
use kestrel_testkit::{FillingDisk, stays_unsynced};

use crate::rig::{
    Rig, block_writes, contents, pause, publish, read, run, signed, store, told, until,
};

/// Loses every fifth packet, delays the rest, and sends junk in place of the lost ones.
#[derive(Default)]
struct BadLink {
    count: usize,
    delayed: VecDeque<(Time, Transmit)>,
}

impl Hook for BadLink {
    fn outgoing(&mut self, wire: &mut Wire, transmit: Transmit) {
        self.count += 1;
        if self.count.is_multiple_of(5) {
            wire.send_raw(transmit.to, Bytes::from(vec![1; self.count % 3 * 1000]));
        } else {
            self.delayed.push_back((wire.now() + Duration::from_millis(30), transmit));
        }
    }

    fn tick(&mut self, wire: &mut Wire) {
        while let Some((_, transmit)) = self.delayed.pop_front_if(|(due, _)| *due <= wire.now()) {
            wire.send(transmit);
        }
    }

    fn next_deadline(&self) -> Time {
        self.delayed.front().map_or(Time::NEVER, |&(due, _)| due)
    }
}

// Bug 3407.
#[test]
fn datagrams_that_are_read_after_a_stall_in_mid_turn_get_the_time_after_it() {
    const STALL: Duration = Duration::from_millis(20);
    /// It sends its own node more than one read takes, and stalls after each read.
    struct Stalling(Option<std::net::SocketAddr>, std::sync::mpsc::Sender<Time>);
    impl Hook for Stalling {
        fn incoming(&mut self, wire: &mut Wire, datagrams: &[&[u8]]) {
            if !datagrams.is_empty() {
                _ = self.1.send(wire.now());
                std::thread::sleep(STALL);
            } else if let Some(own) = self.0.take() {
                let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
                (0..100).for_each(|_| _ = socket.send_to(b"junk", own).unwrap());
            }
        }
    }
    let (rig, (sender, reads)) = (Rig::new(1), std::sync::mpsc::channel());
    let mut config = rig.config(0);
    config.shards = kestrel_node::protocol::Width::new(1);
    config.hook = Some(Box::new(Stalling(Some(rig.file.validators[0].address), sender)));
    let _node = Node::start(config).unwrap();
    let [first, second] = [(); 2].map(|()| reads.recv_timeout(Duration::from_secs(60)).unwrap());
    assert!(second >= first + STALL);
}

#[test]
fn a_block_crosses_links_that_a_hook_makes_slow_lossy_and_noisy() {
    let rig = Rig::new(6);
    let nodes = Vec::from_iter((0..6).map(|index| {
        let mut config = rig.config(index);
        config.hook = Some(Box::new(BadLink::default()));
        Node::start(config).unwrap()
    }));
    run(async {
        let bytes = contents(1_000_000, 4);
        let block = publish(&nodes[0], None, &bytes).await?;
        for node in &nodes[1..] {
            told(node, Event::Connected(block)).await?;
            assert!(read(node, block).await? == bytes);
            assert!(node.stats().await?.protocol[Counter::PacketMalformed] > 0);
        }
        Ok(())
    });
}

#[test]
fn datagrams_of_any_length_are_counted_and_do_no_harm() {
    let rig = Rig::new(1);
    let node = rig.start(0);
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let lengths = [0, 1, 17, 1432, 1433, 9000];
    for len in lengths {
        stranger.send_to(&vec![WIRE_VERSION; len], node.address()).unwrap();
    }
    run(async {
        while node.stats().await?.protocol[Counter::PacketMalformed] < lengths.len() as u64 {
            pause().await;
        }
        assert_eq!(
            node.stats().await?.network.bytes_received,
            lengths.iter().sum::<usize>() as u64
        );
        publish(&node, None, b"still here").await.map(drop)
    });
}

#[test]
fn the_clock_offset_moves_the_slot_clock() {
    let rig = Rig::new(1);
    let mut config = rig.config(0);
    config.clock_offset = Some(Box::new(|| -86_400_000));
    let node = Node::start(config).unwrap();
    run(async {
        let status = node.status().await?;
        assert!(status.now < Time(0) + UNIX_EPOCH.elapsed().unwrap());
        assert_eq!(status.slot, None);
        Ok(())
    });
}

#[test]
fn a_running_node_follows_its_wall_clock_forward_and_back() {
    const HOUR_MS: i64 = 3_600_000;
    let (rig, offset) = (Rig::new(1), Arc::new(AtomicI64::new(0)));
    let (mut config, shared) = (rig.config(0), offset.clone());
    config.clock_offset = Some(Box::new(move || shared.load(SeqCst)));
    let node = Node::start(config).unwrap();
    run(async {
        for ahead_ms in [HOUR_MS, 0] {
            offset.store(ahead_ms, SeqCst);
            let status = node.status().await?;
            let in_half_an_hour =
                Time(0) + UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(1800);
            assert_eq!(status.now > in_half_an_hour, ahead_ms > 0);
            assert_eq!(status.slot, status.clock.slot_at(status.now));
        }
        assert_eq!(node.stats().await?.clock_steps, 2);
        publish(&node, None, b"on time again").await.map(drop)
    });
}

/// Once its node has sent a block, shows validator 1 a shred of another version of that slot.
struct TwoFaced(kestrel_node::SecretKey);

impl Hook for TwoFaced {
    fn event(&mut self, wire: &mut Wire, event: &Event) {
        let &Event::Sent(BlockRef { slot, .. }) = event else { return };
        let cluster = wire.protocol().cluster();
        let rule = cluster.settings().coding;
        let other = Shredder::new(cluster.id(), self.0.clone(), rule, slot, None).next_set(b"no");
        let route = Route::Tree(RelayMapId::new(0).unwrap());
        let (to, body) = (ValidatorIndex(1), Body::Shred(route, other.shred(0).into()));
        wire.send(Transmit { to, body, is_bulk: false });
    }
}

#[test]
fn a_proof_is_listed_and_is_replayed_after_a_restart() {
    let rig = Rig::new(3);
    let mut config = rig.config(0);
    config.hook = Some(Box::new(TwoFaced(rig.keys[0].clone())));
    let (leader, _victim, witness) = (Node::start(config).unwrap(), rig.start(1), rig.start(2));
    run(async {
        let block = publish(&leader, None, b"yes").await?;
        let proof = loop {
            match witness.proofs(Slot(0), 10).await?.pop() {
                Some(held) => break held.proof,
                None => pause().await,
            }
        };
        assert_eq!(proof.slot(), block.slot);
        assert_eq!(witness.proofs(block.slot.next(), 10).await?, []);
        witness.shutdown().await;
        told(&rig.start(2), Event::Equivocation(proof)).await
    });
}

// Bug 187.
#[test]
fn a_stop_leaves_a_witness_of_each_set_of_an_unfinished_block() {
    let mut rig = Rig::new(1);
    rig.file.schedule = ScheduleKind::Consensus;
    let node = rig.start(0);
    run(async {
        node.ready().await?;
        node.allow_signing_from(Slot(0)).await?;
        node.open_slot(Slot(1), node.key()).await?;
        let mut pieces = node.follow_bytes().await?;
        let mut publisher = node.begin_block(Slot(1), None).await?;
        publisher.append(contents(300_000, 1)).await?;
        while pieces.next().await?.number < 1 {}
        node.shutdown().await;
        Ok(())
    });
    let config = rig.config(0);
    let (store, _) = Store::open(&config.data_dir, config.cluster.id()).unwrap();
    assert_eq!(store.reader().witnesses(Slot(1)).len(), 2, "the stop has forgotten a set");
}

#[test]
fn a_folder_that_has_just_been_copied_is_durable_once_its_node_has_started() {
    let rig = Rig::new(1);
    let start_and_stop = || {
        run(async {
            rig.start(0).shutdown().await;
            Ok(())
        })
    };
    start_and_stop();
    // It stands for an old block's file, which a start does not read.
    assert!(!stays_unsynced(&rig.config(0).data_dir.join("copied"), start_and_stop));
}

/// Stores a proof so that it is alone on the first page of the index, which opening the store does not read.
/// The node reads it just after its start, and its cache then hides any later fault.
fn store_proof(rig: &Rig, node: usize, proof: &EquivocationProof) {
    let [one, other] = [b"a", b"b"].map(|it| signed(rig, Slot(1), None, it).shred(0).into());
    let proofs = [proof.clone(), EquivocationProof::new(one, other).unwrap()];
    let config = rig.config(node);
    let (mut store, _) = Store::open(&config.data_dir, config.cluster.id()).unwrap();
    store.set_segment_bytes(0);
    assert!(store.apply(&proofs.map(Write::Proof)).iter().all(Result::is_ok));
}

/// Damages both copies of that page.
fn damage_proof(folder: &Path) {
    let run = std::fs::read_dir(folder.join("index")).unwrap().next().unwrap().unwrap();
    let file = OpenOptions::new().write(true).open(run.path()).unwrap();
    [0, 8192].into_iter().for_each(|copy| file.write_all_at(&[0; 4096], copy).unwrap());
}

#[test]
fn a_proof_that_cannot_be_read_for_a_while_is_an_error_and_is_not_left_out() {
    let rig = Rig::new(1);
    let [first, second] = [b"a", b"b"].map(|it| signed(&rig, Slot(0), None, it).shred(0).into());
    let proof = EquivocationProof::new(first, second).unwrap();
    store_proof(&rig, 0, &proof);
    static IS_BARRED: AtomicBool = AtomicBool::new(true);
    // The store is opened on this thread, and the node's own threads read the proofs.
    let disk = FillingDisk::new(OsDisk, || false).barring(|path| {
        IS_BARRED.load(SeqCst)
            && path.parent().is_some_and(|it| it.ends_with("index"))
            && std::thread::current().name().is_some_and(|it| it.starts_with("kestrel-"))
    });
    let mut config = rig.config(0);
    config.disk = Some(Arc::new(disk));
    let node = Node::start(config).unwrap();
    run(async {
        assert!(matches!(node.proofs(Slot(0), 10).await, Err(Error::Store(_))));
        let mut events = node.subscribe(Some(Slot(0))).await?;
        assert!(matches!(events.next().await, Err(Error::Store(_))));

        IS_BARRED.store(false, SeqCst);
        until(&mut events, &Event::Equivocation(proof)).await.map(drop)
    });
}

#[test]
fn a_damaged_proof_is_fetched_again_once_a_replay_or_the_scrub_has_found_it() {
    for scrub in [0, 1 << 20] {
        let rig = Rig::new(2);
        let [one, other] = [b"a", b"b"].map(|it| signed(&rig, Slot(0), None, it).shred(0).into());
        let proof = EquivocationProof::new(one, other).unwrap();
        (0..2).for_each(|node| store_proof(&rig, node, &proof));
        let mut config = rig.config(1);
        config.scrub_bytes_per_second = scrub;
        let folder = config.data_dir.clone();
        damage_proof(&folder);
        let (_peer, node) = (rig.start(0), Node::start(config).unwrap());
        run(async {
            let is_stored = || {
                matches!(
                    Reader::open(&folder).map(|it| it.read_proof(Slot(0), proof.signer())),
                    Ok(Ok(Some(_)))
                )
            };
            while scrub > 0 && !is_stored() {
                pause().await;
            }
            told(&node, Event::Equivocation(proof.clone())).await?;
            assert_eq!(
                node.proofs(Slot(0), 1).await?,
                [HeldProof { proof, leader_confirmed: true }]
            );
            Ok(())
        });
    }
}

#[test]
fn a_list_of_proofs_does_not_leave_a_damaged_one_out_in_silence() {
    let rig = Rig::new(1);
    let [one, other] = [b"a", b"b"].map(|it| signed(&rig, Slot(0), None, it).shred(0).into());
    store_proof(&rig, 0, &EquivocationProof::new(one, other).unwrap());
    damage_proof(&rig.config(0).data_dir);
    let node = rig.start(0);
    run(async {
        for _ in 0..2 {
            let refusal = node.proofs(Slot(0), 10).await.unwrap_err();
            assert!(refusal.to_string().contains("slot 0 is damaged"), "{refusal}");
        }
        assert_eq!(node.proofs(Slot(1), 10).await?.len(), 1);
        Ok(())
    });
}

// Bug 87.
#[test]
fn a_mended_proof_is_told_only_to_a_subscriber_whose_replay_lacked_it() {
    let rig = Rig::new(2);
    let [one, other] = [b"a", b"b"].map(|it| signed(&rig, Slot(0), None, it).shred(0).into());
    let proof = EquivocationProof::new(one, other).unwrap();
    (0..2).for_each(|node| store_proof(&rig, node, &proof));
    damage_proof(&rig.config(1).data_dir);
    let (node, event) = (rig.start(1), Event::Equivocation(proof));
    run(async {
        // The node knows of the damage, and has no peer to mend it yet.
        assert!(node.proofs(Slot(0), 1).await.is_err());
        let mut live = node.subscribe(None).await?;
        let mut owed = node.subscribe(Some(Slot(0))).await?;
        // The replay leaves the proof out, and goes on to that of slot 1.
        while !matches!(owed.next().await?.event, Event::Equivocation(_)) {}
        let _peer = rig.start(0);
        until(&mut owed, &event).await?;
        node.shutdown().await;
        for events in [&mut live, &mut owed] {
            assert_eq!(
                until(events, &event).await,
                Err(Error::Stopped),
                "the proof was told twice"
            );
        }
        Ok(())
    });
}

fn flip_a_bit(folder: &Path, block: BlockRef) {
    let (path, range) = Reader::open(folder).unwrap().locate(block).unwrap().remove(1);
    let file = OpenOptions::new().read(true).write(true).open(path).unwrap();
    let (mut byte, at) = ([0], range.start + 100);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
    file.sync_all().unwrap();
}

/// Starts three nodes, and damages a rooted block of the second.
async fn damaged(rig: &Rig, scrub: u64) -> Result<(Vec<Node>, BlockRef, Vec<u8>), Error> {
    let mut config = rig.config(1);
    config.scrub_bytes_per_second = scrub;
    config.cache_bytes = 0;
    let nodes = vec![rig.start(0), Node::start(config).unwrap(), rig.start(2)];
    let bytes = contents(400_000, 5);
    let block = publish(&nodes[0], None, &bytes).await?;
    told(&nodes[1], Event::Connected(block)).await?;
    nodes[1].set_root(block).await?;
    flip_a_bit(&rig.config(1).data_dir, block);
    Ok((nodes, block, bytes))
}

async fn mended(node: &Node, block: BlockRef) -> Result<Vec<u8>, Error> {
    loop {
        match read(node, block).await {
            Err(Error::Damaged(_)) => pause().await,
            result => return result,
        }
    }
}

#[test]
fn damaged_bytes_are_never_returned_and_are_fetched_again() {
    let rig = Rig::new(3);
    run(async {
        let (nodes, block, bytes) = damaged(&rig, 0).await?;
        assert_eq!(read(&nodes[1], block).await.err(), Some(Error::Damaged(block)));
        assert!(mended(&nodes[1], block).await? == bytes);
        Ok(())
    });
}

/// Stores a rooted chain, with a segment for each block.
fn store_chain(rig: &Rig, node: usize) -> Vec<BlockRef> {
    let (mut chain, mut writes) = (Vec::new(), Vec::new());
    for slot in 0..34 {
        let set = signed(rig, Slot(slot), chain.last().copied(), b"a block");
        writes.extend(block_writes(&set));
        chain.extend(set.header().block());
    }
    writes.push(Write::Root(chain.clone()));
    let config = rig.config(node);
    let (mut store, _) = Store::open(&config.data_dir, config.cluster.id()).unwrap();
    store.set_segment_bytes(0);
    assert!(writes.chunks(2).flat_map(|block| store.apply(block)).all(|result| result.is_ok()));
    chain
}

#[test]
fn a_replay_has_the_blocks_that_a_backup_of_a_running_node_lacks() {
    let mut rig = Rig::new(2);
    rig.file.genesis_unix_ms -= 60_000;
    let [_, chain] = [0, 1].map(|node| store_chain(&rig, node));
    for late in 29..34 {
        std::fs::remove_file(rig.config(1).data_dir.join(format!("segments/{late:010}"))).unwrap();
    }
    let refusal = Node::start(rig.config(1)).err().unwrap().to_string();
    assert!(refusal.contains("kestrel recover"), "{refusal}");
    assert_eq!(Node::recover(&rig.config(1), |_, _| ()).unwrap().incomplete.len(), 5);

    let nodes = rig.start_all();
    run(async {
        let mut events = nodes[1].subscribe(Some(Slot(0))).await?;
        let mut seen = until(&mut events, &Event::Rooted(chain[33])).await?;
        seen.retain(|event| matches!(event, Event::Rooted(_)));
        assert_eq!(seen, Vec::from_iter(chain.into_iter().map(Event::Rooted)));
        Ok(())
    });
}

#[test]
fn the_scrub_finds_damage_that_nobody_reads() {
    let rig = Rig::new(3);
    run(async {
        let (nodes, block, bytes) = damaged(&rig, 1 << 30).await?;
        while nodes[1].stats().await?.disk.damaged_blocks == 0 {
            pause().await;
        }
        assert!(mended(&nodes[1], block).await? == bytes);
        Ok(())
    });
}

#[test]
fn on_a_full_disk_a_call_fails_rather_than_hangs_and_the_node_recovers() {
    let rig = Rig::new(3);
    static IS_FULL: AtomicBool = AtomicBool::new(false);
    let mut config = rig.config(1);
    config.disk = Some(Arc::new(FillingDisk::new(OsDisk, || IS_FULL.load(SeqCst))));
    let (leader, node, _peer) = (rig.start(0), Node::start(config).unwrap(), rig.start(2));
    run(async {
        let first = publish(&leader, None, b"first").await?;
        told(&node, Event::Connected(first)).await?;
        IS_FULL.store(true, SeqCst);
        let refusal = node.set_root(first).await;
        assert!(
            matches!(&refusal, Err(Error::DiskFault(cause)) if cause.contains("space")),
            "{refusal:?}"
        );
        let second = publish(&leader, Some(first), b"second").await?;
        assert!(node.status().await?.disk_fault);
        assert!(read(&node, second).await.is_err());

        // The recovery is not replayed, so the subscription must be open before it.
        let mut events = node.subscribe(None).await?;
        IS_FULL.store(false, SeqCst);
        until(&mut events, &Event::DiskRecovered).await?;
        told(&node, Event::Connected(second)).await?;
        assert_eq!(read(&node, second).await?, b"second");
        Ok(())
    });
}

#[test]
fn a_flood_is_filtered_out_and_counted_while_blocks_get_through() {
    let rig = Rig::new(3);
    let mut config = rig.config(1);
    config.shards = kestrel_protocol::Width::new(2);
    let nodes = [rig.start(0), Node::start(config).unwrap(), rig.start(2)];
    let (victim, stranger) = (&nodes[1], UdpSocket::bind("127.0.0.1:0").unwrap());
    let flood = || (0..2000).for_each(|_| drop(stranger.send_to(&[9; 20], victim.address())));
    let junk = async || victim.stats().await.map(|s| s.protocol[Counter::PacketUnknownVersion]);
    run(async {
        while !victim.stats().await?.network.flooded {
            flood();
        }
        let (before, bytes) = (junk().await?, contents(1_000_000, 1));
        flood();
        let block = publish(&nodes[0], None, &bytes).await?;
        told(victim, Event::Connected(block)).await?;
        assert!(read(victim, block).await? == bytes);
        while junk().await? == before || victim.stats().await?.network.flooded {
            pause().await;
        }
        let child = publish(&nodes[0], Some(block), b"after the flood").await?;
        told(victim, Event::Connected(child)).await
    });
}

#[test]
fn a_block_that_its_leader_did_not_sign_is_not_returned_as_a_loser_or_from_before_the_start() {
    let mut rig = Rig::new(2);
    (rig.file.schedule, rig.file.leaders) = (ScheduleKind::Consensus, Vec::new());
    let (cluster, rule, leader) = (rig.file.cluster, rig.file.protocol.coding, &rig.keys[1]);
    let usurped = [3, 5].map(|slot| signed(&rig, Slot(slot), None, b"not the leader's"));
    let [early, loser] = usurped.each_ref().map(|set| set.header().block().unwrap());
    let parent = Some(BlockRef::made_up(Slot(4), 1));
    let first = Shredder::new(cluster, leader.clone(), rule, Slot(5), parent).next_set(b"start");
    let start = first.header().block().unwrap();
    let blocks = usurped.iter().chain([&first]).flat_map(block_writes);
    store(&rig, 0, &Vec::from_iter(blocks.chain([Write::Start(vec![start])])));
    // Pruning the loser means copying its slot's file, which a full disk does not allow.
    let mut config = rig.config(0);
    config.disk = Some(Arc::new(FillingDisk::new(OsDisk, || true)));
    let node = Node::start(config).unwrap();
    run(async {
        node.set_root(start).await?;
        let mut answers = Vec::new();
        for block in [early, loser] {
            node.open_slot(block.slot, leader.public()).await?;
            answers.push(node.await_block(block.id).await.err());
        }
        let before_start = Error::BeforeStart { slot: early.slot, start };
        assert_eq!(answers, [Some(before_start), Some(Error::NotFound(loser.slot))]);
        assert_eq!(read(&node, start).await?, b"start");
        Ok(())
    });
}

#[test]
fn a_loser_that_its_leader_did_not_sign_is_no_version_of_a_slot_above_the_root() {
    let mut rig = Rig::new(2);
    (rig.file.schedule, rig.file.leaders) = (ScheduleKind::Consensus, Vec::new());
    let (cluster, rule, leader) = (rig.file.cluster, rig.file.protocol.coding, &rig.keys[1]);
    let led = |slot, parent| Shredder::new(cluster, leader.clone(), rule, Slot(slot), parent);
    let first = led(5, None).next_set(b"root");
    let root = first.header().block().unwrap();
    let child = led(7, Some(root)).next_set(b"child");
    let usurped = signed(&rig, Slot(7), None, b"not the leader's");
    let blocks = [&first, &child, &usurped].into_iter().flat_map(block_writes);
    store(&rig, 0, &Vec::from_iter(blocks.chain([Write::Root(vec![root])])));
    // Pruning the loser means copying its slot's file, which a full disk does not allow.
    let mut config = rig.config(0);
    config.disk = Some(Arc::new(FillingDisk::new(OsDisk, || true)));
    let node = Node::start(config).unwrap();
    run(async {
        node.open_slot(Slot(7), leader.public()).await?;
        assert_eq!(node.block(Slot(7), None).await?.read_to_end().await?, b"child");
        Ok(())
    });
}

#[test]
fn a_follower_greets_its_upstream_and_is_fed_while_that_filters_a_flood() {
    let rig = Rig::new(1);
    let mut config = rig.config(0);
    (config.shards, config.feed.anyone_up_to) = (kestrel_protocol::Width::new(2), 1);
    let upstream = Node::start(config).unwrap();
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let flood = || (0..2000).for_each(|_| drop(stranger.send_to(&[9; 20], upstream.address())));
    run(async {
        while !upstream.stats().await?.network.flooded {
            flood();
        }
        let mut config = rig.config(0);
        (config.key, config.data_dir) = (generate_key(), rig.folder.path().join("follower"));
        config.upstreams = vec![upstream.address().into()];
        Node::format(&config).unwrap();
        let follower = Node::start(config).unwrap();
        while follower.status().await?.feed.depth != Some(1) {
            flood();
        }
        let block = publish(&upstream, None, b"during a flood").await?;
        told(&follower, Event::Connected(block)).await
    });
}
