//! The transport alone, with no data folder.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use kestrel_node::protocol::{PublishError, Transmit};
use kestrel_node::shred::{Lane, Lanes, PublicKey, Shredder};
use kestrel_node::{
    Block, BlockRef, Cluster, Config, Deliveries, Delivery, Error, Event, Hook, Node, NotCurrent,
    NotReady, PendingSignature, ScheduleKind, Signer, Slot, StartError, Topic, Transport, Wire,
};
use tokio::sync::mpsc;

use crate::rig::{Rig, contents, free_address, pause, run, until};

/// Validators whose slots follow consensus, and whose client names the leaders.
fn under_consensus(count: usize) -> Rig {
    let mut rig = Rig::new(count);
    (rig.file.schedule, rig.file.leaders) = (ScheduleKind::Consensus, Vec::new());
    rig
}

fn config(rig: &Rig, index: usize) -> Config {
    Config::without_ledger(Cluster::new(rig.file.clone()).unwrap(), rig.keys[index].clone())
}

fn start_with(rig: &Rig, index: usize, change: impl FnOnce(&mut Config)) -> Transport {
    let mut config = config(rig, index);
    change(&mut config);
    Transport::start(config).unwrap()
}

fn start_all(rig: &Rig) -> Vec<Transport> {
    (0..rig.keys.len()).map(|index| start_with(rig, index, |_| {})).collect()
}

/// Opens `slot` at all the nodes, for the first of them to lead.
async fn open(nodes: &[Transport], slot: u64) -> Result<&Transport, Error> {
    nodes[0].allow_signing_from(Slot(0)).await?;
    for node in nodes {
        node.open_slot(Slot(slot), nodes[0].key()).await?;
    }
    Ok(&nodes[0])
}

async fn publish_in(nodes: &[Transport], slot: u64, bytes: &[u8]) -> Result<BlockRef, Error> {
    open(nodes, slot).await?.publish(Slot(slot), None, bytes.to_vec()).await
}

/// The same for a leader that no peer answers.
async fn broadcast_in(nodes: &[Transport], slot: u64, bytes: &[u8]) -> Result<BlockRef, Error> {
    open(nodes, slot).await?.broadcast(Slot(slot), None, bytes.to_vec()).await
}

/// Uses the first slot of the hundred with this `number` that takes the block. A busy machine can spoil a slot.
async fn in_a_slot(
    number: u64,
    give: impl AsyncFn(u64) -> Result<BlockRef, Error>,
) -> Result<BlockRef, Error> {
    use PublishError::{Backlog, OverCapacity, TooLate};
    for slot in (100 * number..).take(100) {
        match give(slot).await {
            Err(Error::Publish(TooLate(_) | OverCapacity(_) | Backlog)) => pause().await,
            outcome => return outcome,
        }
    }
    panic!("no slot took the block")
}

async fn publish(nodes: &[Transport], number: u64, bytes: &[u8]) -> Result<BlockRef, Error> {
    in_a_slot(number, async |slot| publish_in(nodes, slot, bytes).await).await
}

async fn broadcast(nodes: &[Transport], number: u64, bytes: &[u8]) -> Result<BlockRef, Error> {
    in_a_slot(number, async |slot| broadcast_in(nodes, slot, bytes).await).await
}

async fn next_block(deliveries: &mut Deliveries) -> Result<Block, Error> {
    let Delivery::Block(block) = deliveries.next().await? else { panic!("a block was missed") };
    Ok(block)
}

#[test]
fn blocks_of_any_size_are_delivered_at_every_node_and_none_is_called_complete() {
    let nodes = start_all(&under_consensus(3));
    run(async {
        let (mut readers, mut events) = (Vec::new(), nodes[1].subscribe(None).await?);
        for node in &nodes {
            readers.push(node.deliveries().await?);
        }
        for (slot, len) in (1..).zip([0, 1, 128 << 10, 8_000_000]) {
            let bytes = contents(len, 1);
            let name = publish(&nodes, slot, &bytes).await?;
            for reader in &mut readers {
                let block = next_block(reader).await?;
                assert_eq!((block.info().block, block.info().signer), (name, nodes[0].key()));
                assert!(block.to_vec() == bytes);
            }
            assert!(matches!(events.next().await?.event, Event::Verified(it) if it.block == name));
        }
        Ok(())
    });
}

#[test]
fn on_the_clock_it_signs_nothing_without_a_floor_and_is_ready_only_with_the_running_epoch() {
    let mut rig = Rig::until(0, 2);
    rig.file.genesis_unix_ms -= 10_000;
    let nodes = start_all(&rig);
    run(async {
        assert_eq!(nodes[1].status().await?.readiness, Err(NotReady::NoEpoch));
        let (mut health, mut blocks) =
            (nodes[1].subscribe_to_health().await?, nodes[0].deliveries().await?);
        for node in &nodes {
            node.add_epoch(rig.epoch(1, 1)).await?;
        }
        until(&mut health, &Event::Ready).await?;
        assert_eq!(nodes[1].status().await?.currency, Err(NotCurrent::NoLedger));

        let broadcast = async || loop {
            let slot = nodes[1].status().await?.next_leader_slots[0];
            match nodes[1].broadcast(slot, None, "a block").await {
                Err(Error::Publish(PublishError::TooLate(_))) => {}
                outcome => return outcome,
            }
        };
        assert_eq!(broadcast().await, Err(PublishError::NoSigningFloor.into()));
        nodes[1].allow_signing_from(Slot(0)).await?;
        assert_eq!(broadcast().await?, next_block(&mut blocks).await?.info().block);
        Ok(())
    });
}

#[test]
fn it_signs_a_slot_once_and_after_a_restart_only_from_its_new_floor() {
    let rig = under_consensus(1);
    run(async {
        let nodes = start_all(&rig);
        publish_in(&nodes, 5, b"one").await?;
        assert_eq!(
            publish_in(&nodes, 5, b"two").await,
            Err(PublishError::AlreadySigned(Slot(5)).into())
        );
        nodes[0].shutdown().await;

        let nodes = start_all(&rig);
        nodes[0].open_slot(Slot(5), nodes[0].key()).await?;
        let again = || nodes[0].broadcast(Slot(5), None, "two");
        assert_eq!(again().await, Err(PublishError::NoSigningFloor.into()));
        nodes[0].allow_signing_from(Slot(6)).await?;
        let below = PublishError::BelowSigningFloor { slot: Slot(5), lowest: Slot(6) };
        assert_eq!(again().await, Err(below.into()));
        publish_in(&nodes, 6, b"two").await.map(drop)
    });
}

#[test]
fn a_slow_reader_is_told_which_blocks_left_memory_and_fetches_them_from_a_peer() {
    let rig = under_consensus(2);
    let nodes = [start_with(&rig, 0, |_| {}), start_with(&rig, 1, |it| it.memory_bytes = 500_000)];
    run(async {
        let (mut slow, mut quick) = (nodes[1].deliveries().await?, nodes[1].deliveries().await?);
        for slot in 1..=3 {
            publish(&nodes, slot, &contents(300_000, slot as u8)).await?;
            next_block(&mut quick).await?;
        }
        for slot in 1..=2 {
            let Delivery::Missed { info, .. } = slow.next().await? else { panic!("it was kept") };
            assert!(nodes[1].fetch_block(info.block.id).await?.to_vec() == contents(300_000, slot));
        }
        Ok(())
    });
}

#[test]
fn a_newcomer_fetches_from_a_clients_store_once_that_stops_giving_damaged_copies() {
    let rig = under_consensus(2);
    run(async {
        let (leader, bytes) = ([start_with(&rig, 0, |_| {})], contents(300_000, 1));
        let name = broadcast(&leader, 1, &bytes).await?;
        let headers = leader[0].fetch_block(name.id).await?.headers();
        leader[0].shutdown().await;

        let nodes = start_all(&rig);
        let (mut former, mut requests) =
            (nodes[0].block_requests().await?, nodes[0].block_requests().await?);
        assert_eq!(former.next().await.err(), Some(Error::Replaced));
        let mut copies = [(); 2].map(|()| (headers.clone(), bytes.clone()));
        *copies[0].0.last_mut().unwrap() ^= 1;
        *copies[1].1.last_mut().unwrap() ^= 1;
        let mut given = 0;
        let serve = async {
            for (headers, bytes) in
                copies.into_iter().chain(std::iter::repeat((headers, bytes.clone())))
            {
                let request = requests.next().await?;
                assert_eq!((request.slot(), request.lane()), (name.slot, Lane(0)));
                request.answer([Block::from_parts(&headers, bytes)?]);
                given += 1;
            }
            unreachable!("the copies never end")
        };
        let block =
            tokio::select! { block = nodes[1].fetch_block(name.id) => block, end = serve => end }?;
        assert!(block.to_vec() == bytes && given >= 3, "it came from copy {given}");
        let counters = nodes[1].stats().await?.protocol;
        assert_eq!(counters[kestrel_node::protocol::Counter::PacketBadSignature], 0);
        Ok(())
    });
}

/// Blocks of the first validator that no running node has.
async fn stored_blocks(rig: &Rig, count: u64) -> Result<Vec<Block>, Error> {
    let (leader, mut blocks) = ([start_with(rig, 0, |_| {})], Vec::new());
    for number in 1..=count {
        let name = broadcast(&leader, number, &contents(1000, number as u8)).await?;
        blocks.push(leader[0].fetch_block(name.id).await?);
    }
    leader[0].shutdown().await;
    Ok(blocks)
}

// Bug 3530.
#[test]
fn damaged_copies_in_a_store_do_not_hide_a_sound_one() {
    let rig = under_consensus(2);
    run(async {
        let sound = stored_blocks(&rig, 1).await?.remove(0);
        let mut copies = [(); 3].map(|()| (sound.headers(), sound.to_vec()));
        *copies[0].0.last_mut().unwrap() ^= 1;
        *copies[1].1.last_mut().unwrap() ^= 1;
        let copies = copies.map(|(headers, bytes)| Block::from_parts(&headers, bytes).unwrap());
        let nodes = start_all(&rig);
        let mut requests = nodes[0].block_requests().await?;
        let serve = async {
            for _ in 0..10 {
                requests.next().await?.answer(copies.clone());
            }
            panic!("the store has given the sound copy ten times")
        };
        let fetch = nodes[1].fetch_block(sound.info().block.id);
        assert!(tokio::select! { block = fetch => block, end = serve => end }? == sound);
        Ok(())
    });
}

// Bug 3722.
#[test]
fn a_request_that_waits_is_answered_from_the_second_message_of_a_store() {
    let rig = under_consensus(2);
    run(async {
        let wanted = stored_blocks(&rig, 1).await?.remove(0);
        let (name, cluster) = (wanted.info().block, Cluster::new(rig.file.clone()).unwrap());
        let (key, coding) = (rig.keys[0].clone(), cluster.settings().coding);
        let mut shredder = Shredder::new(cluster.id(), key, coding, name.slot, None);
        let header = shredder.next_set(b"other").header().to_signed_bytes();
        let other = Block::from_parts(&[&[1, 0], &header[..]].concat(), &b"other"[..])?;
        let nodes = start_all(&rig);
        let mut requests = nodes[0].block_requests().await?;
        let serve = async {
            // The peer backs off, until it asks less often than answers expire.
            let away = tokio::time::Instant::now() + Duration::from_secs(12);
            while tokio::time::timeout_at(away, requests.next()).await.is_ok() {}
            for _ in 0..4 {
                requests.next().await?.answer([other.clone()]);
                requests.add(wanted.clone());
            }
            requests.next().await?;
            panic!("the store has given the block four times")
        };
        let fetch = nodes[1].fetch_block(name.id);
        assert!(tokio::select! { block = fetch => block, end = serve => end }? == wanted);
        Ok(())
    });
}

// Bug 3533.
#[test]
fn a_store_that_is_slow_is_not_asked_again_for_what_it_has_yet_to_answer() {
    let rig = under_consensus(2);
    run(async {
        let blocks = stored_blocks(&rig, 20).await?;
        let nodes = start_all(&rig);
        nodes[1].open_slot(Slot(5000), nodes[1].key()).await?;
        let mut requests = nodes[0].block_requests().await?;
        let fetches = tokio::task::JoinSet::from_iter(blocks.iter().map(|block| {
            let (node, id) = (nodes[1].clone(), block.info().block.id);
            async move { node.fetch_block(id).await.map(drop) }
        }));
        let serve = async {
            let mut queue = std::collections::VecDeque::<kestrel_node::BlockRequest>::new();
            let mut reads = tokio::time::interval(Duration::from_millis(150));
            loop {
                tokio::select! {
                    request = requests.next() => {
                        let request = request?;
                        assert!(queue.iter().all(|it| it.slot() != request.slot()), "asked twice");
                        queue.push_back(request);
                    }
                    _ = reads.tick() => if let Some(request) = queue.pop_front() {
                        let slot = request.slot();
                        request.answer(blocks.iter().find(|it| it.info().block.slot == slot).cloned());
                    }
                }
            }
        };
        tokio::select! { all = fetches.join_all() => all.into_iter().collect(), end = serve => end }
    });
}

// Bug 2002.
#[test]
fn a_transport_reports_a_block_that_it_fetches_and_no_peer_has() {
    let rig = under_consensus(2);
    run(async {
        let name = stored_blocks(&rig, 1).await?[0].info().block;
        let nodes = start_all(&rig);
        let reported = async {
            while nodes[1].status().await?.unserved_slot != Some(name.slot) {
                pause().await;
            }
            Ok(())
        };
        tokio::select! { end = reported => end, it = nodes[1].fetch_block(name.id) => panic!("{it:?}") }
    });
}

#[test]
fn a_store_that_never_answers_does_not_keep_peers_from_what_is_in_memory() {
    let rig = under_consensus(2);
    run(async {
        let leader = [start_with(&rig, 0, |_| {})];
        let name = broadcast(&leader, 4, &contents(300_000, 1)).await?;
        let (mut requests, peer) = (leader[0].block_requests().await?, start_with(&rig, 1, |_| {}));
        peer.open_slot(Slot(501), peer.key()).await?;
        for slot in 0..20 {
            let (peer, id) = (peer.clone(), BlockRef::made_up(Slot(slot), 1).id);
            tokio::spawn(async move { peer.fetch_block(id).await });
        }
        let _unanswered = requests.next().await?;
        assert!(peer.fetch_block(name.id).await?.to_vec() == contents(300_000, 1));
        Ok(())
    });
}

#[test]
fn fetches_that_are_given_up_leave_room_for_others() {
    let nodes = start_all(&under_consensus(1));
    let fetch = |number| {
        let (node, id) = (nodes[0].clone(), BlockRef::made_up(Slot(number), 1).id);
        async move { node.fetch_block(id).await }
    };
    run(async {
        let mut fetches = tokio::task::JoinSet::from_iter((0..1025).map(fetch));
        assert!(matches!(fetches.join_next().await, Some(Ok(Err(Error::Fetch(_))))));
        fetches.shutdown().await;
        // The second call is answered in a later turn than the first, by when the fetches have been swept.
        nodes[0].status().await?;
        nodes[0].status().await?;
        assert!(tokio::time::timeout(Duration::from_millis(200), fetch(2000)).await.is_err());
        Ok(())
    });
}

/// Lets a node send only to one peer, and hear nobody.
struct OnlyTo(usize);

impl Hook for OnlyTo {
    fn outgoing(&mut self, wire: &mut Wire, transmit: Transmit) {
        if transmit.to.get() == self.0 {
            wire.send(transmit);
        }
    }

    fn incoming(&mut self, _: &mut Wire, _: &[&[u8]]) {}
}

#[test]
fn a_leader_that_gives_two_peers_two_versions_is_reported_by_both_with_a_proof() {
    let rig = under_consensus(3);
    let twin = |peer| {
        start_with(&rig, 0, |config| {
            config.bind = Some(free_address(std::net::Ipv4Addr::LOCALHOST.into()));
            config.hook = Some(Box::new(OnlyTo(peer)));
        })
    };
    let pairs = [1, 2].map(|peer| [twin(peer), start_with(&rig, peer, |_| {})]);
    run(async {
        let subscriptions =
            [pairs[0][1].subscribe(None).await?, pairs[1][1].subscribe(None).await?];
        tokio::try_join!(broadcast_in(&pairs[0], 1, b"one"), broadcast_in(&pairs[1], 1, b"two"))?;
        for mut events in subscriptions {
            let proof = loop {
                if let Event::Equivocation(proof) = events.next().await?.event {
                    break proof;
                }
            };
            assert_eq!((proof.slot(), proof.signer()), (Slot(1), rig.keys[0].public()));
            assert!(proof.verify(rig.file.cluster, &rig.keys[0].public()).is_ok());
        }
        Ok(())
    });
}

#[test]
fn each_lane_has_its_own_leader_and_its_blocks_keep_their_slot_and_lane_in_a_store() {
    let mut rig = under_consensus(2);
    rig.file.lanes = Lanes::new(2).unwrap();
    let nodes = start_all(&rig);
    run(async {
        let mut second_lane = nodes[0].lane(Lane(1))?.deliveries().await?;
        let mut names = Vec::new();
        for (lane, leader) in (0..).map(Lane).zip(&nodes) {
            for node in &nodes {
                node.lane(lane)?.open_slot(Slot(7), leader.key()).await?;
            }
            leader.allow_signing_from(Slot(7)).await?;
            names.push(leader.lane(lane)?.broadcast(Slot(7), None, vec![lane.0]).await?);
        }
        let block = next_block(&mut second_lane).await?;
        let stored = Block::from_parts(&block.headers(), block.to_vec())?;
        assert_eq!(
            (stored.info().block, stored.lane(), stored.to_vec()),
            (names[1], Lane(1), vec![1])
        );
        assert_eq!(names[1].slot, Slot(7));
        assert_eq!(nodes[1].fetch_block(names[0].id).await?.to_vec(), [0]);
        Ok(())
    });
}

#[test]
fn a_full_node_and_a_transport_exchange_blocks_and_votes() {
    let rig = under_consensus(2);
    let (full, alone) = (rig.start(0), start_with(&rig, 1, |_| {}));
    run(async {
        let name = publish(&[alone.clone(), full.clone().into()], 1, b"one").await?;
        assert_eq!(full.await_block(name.id).await?.read_to_end().await?, b"one");
        let name = publish(&[full.clone().into(), alone.clone()], 2, b"two").await?;
        assert_eq!(alone.fetch_block(name.id).await?.to_vec(), b"two");

        let mut votes = full.votes(Topic(1)).await?;
        let send = async {
            loop {
                alone.send_vote_to_all(Topic(1), "yes").await?;
                pause().await;
            }
        };
        let vote = tokio::select! { vote = votes.next() => vote, end = send => end }?;
        assert_eq!((vote.from, vote.bytes), (alone.key(), "yes".into()));

        assert_eq!(full.block_requests().await.err(), Some(Error::HasLedger));
        assert_eq!(alone.ledger().err(), Some(Error::NoLedger));
        assert_eq!(alone.subscribe(Some(Slot(0))).await.err(), Some(Error::NoLedger));
        Ok(())
    });
}

#[test]
fn a_config_of_the_other_kind_is_refused() {
    let rig = under_consensus(1);
    assert!(matches!(Transport::start(rig.config(0)), Err(StartError::NeedsLedger("data_dir"))));
    assert!(matches!(Node::start(config(&rig, 0)), Err(StartError::NoFolder)));
    assert!(matches!(Node::format(&config(&rig, 0)), Err(StartError::NoFolder)));
    let mut follower = config(&rig, 0);
    follower.upstreams = vec![rig.file.validators[0].address.to_string().parse().unwrap()];
    assert!(matches!(Transport::start(follower), Err(StartError::NeedsLedger("upstreams"))));
}

/// Loses 15% of the packets, and sends another 15% twice.
struct Unreliable;

impl Hook for Unreliable {
    fn outgoing_train(&mut self, wire: &mut Wire, mut train: kestrel_protocol::Train) {
        while let Some(datagram) = train.split_first() {
            let copies = match RandomState::new().hash_one(()) % 100 {
                0..15 => 0,
                15..30 => 2,
                _ => 1,
            };
            std::iter::repeat_n(datagram, copies).for_each(|copy| wire.send_train(copy));
        }
    }
}

#[test]
fn under_loss_and_restarts_each_steady_node_gets_every_block_once_and_no_vote_twice() {
    const SLOTS: u64 = 40;
    let rig = under_consensus(6);
    let start = |index| start_with(&rig, index, |it| it.hook = Some(Box::new(Unreliable)));
    let bytes_of = |slot: u64| contents([100, 20_000, 700_000][slot as usize % 3], slot as u8);
    let (steady, mut restarting) = (Vec::from_iter((0..5).map(start)), start(5));
    run(async {
        let mut readers = Vec::new();
        for node in &steady {
            readers.push((node.deliveries().await?, node.votes(Topic(0)).await?));
        }
        let mut sent = Vec::new();
        for slot in 1..=SLOTS {
            let mut nodes = steady.clone();
            nodes.rotate_left(slot as usize % steady.len());
            nodes.push(restarting.clone());
            let name = publish(&nodes, slot, &bytes_of(slot)).await?;
            for (node, number) in nodes.iter().cycle().zip(0..120) {
                node.send_vote_to_all(Topic(0), format!("{} {slot} {number}", node.key())).await?;
            }
            for (blocks, _) in &mut readers {
                let block = next_block(blocks).await?;
                assert!(block.info().block == name && block.to_vec() == bytes_of(slot));
            }
            sent.push(name);
            if slot % 8 == 0 {
                restarting.shutdown().await;
                restarting = start(5);
            }
        }
        restarting.open_slot(Slot(100 * (SLOTS + 1)), restarting.key()).await?;
        for name in &sent[..6] {
            assert!(restarting.fetch_block(name.id).await?.to_vec() == bytes_of(name.slot.0 / 100));
        }
        for (node, (mut blocks, mut votes)) in steady.iter().zip(readers) {
            node.shutdown().await;
            assert_eq!(blocks.next().await, Err(Error::Stopped));
            let mut seen = HashSet::new();
            while let Ok(vote) = votes.next().await {
                assert!(vote.bytes.starts_with(vote.from.to_string().as_bytes()));
                assert!(seen.insert(vote.bytes), "a vote came twice");
            }
            assert!(seen.len() > 2000, "only {} of 4,000 votes came", seen.len());
        }
        Ok(())
    });
}

/// Loses every shred, as a short queue on the way may. Messages pass.
struct LosesShreds;

impl Hook for LosesShreds {
    fn outgoing(&mut self, wire: &mut Wire, transmit: Transmit) {
        if matches!(transmit.body, kestrel_node::protocol::Body::Message(_)) {
            wire.send(transmit);
        }
    }
}

// Bug 3000.
#[test]
fn publishing_fails_if_no_peer_gets_the_block_and_broadcasting_does_not_wait_for_that() {
    let rig = under_consensus(3);
    let leader = start_with(&rig, 0, |it| it.hook = Some(Box::new(LosesShreds)));
    let nodes = [leader, start_with(&rig, 1, |_| {}), rig.start(2).into()];
    run(async {
        let outcome = publish(&nodes, 1, b"lost").await;
        assert!(matches!(outcome, Err(Error::Publish(PublishError::NotSent(_)))), "{outcome:?}");

        let mut events = nodes[0].subscribe(None).await?;
        let name = broadcast(&nodes, 2, b"lost too").await?;
        until(&mut events, &Event::PublishFailed(name.slot, PublishError::NotSent(name.slot)))
            .await?;
        Ok(())
    });
}

// Bug 3000.
#[test]
fn a_peer_has_a_published_block_although_its_leader_stops_at_once() {
    for later_waves in [true, false] {
        let mut rig = under_consensus(3);
        rig.file.protocol.later_waves = later_waves;
        let leader = start_with(&rig, 0, |it| it.hook = Some(Box::new(Unreliable)));
        let (nodes, bytes) = ([leader, start_with(&rig, 1, |_| {})], contents(700_000, 1));
        run(async {
            let name = publish(&nodes, 1, &bytes).await?;
            nodes[0].shutdown().await;
            assert!(nodes[1].fetch_block(name.id).await?.to_vec() == bytes);
            Ok(())
        });
    }
}

/// Leaves each signature to the test.
struct HeldSigner(PublicKey, mpsc::UnboundedSender<PendingSignature>);

impl Signer for HeldSigner {
    fn public_key(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, pending: PendingSignature) {
        _ = self.1.send(pending);
    }
}

/// Lets a node go on signing although it has seen another use its key.
struct SharesKey;

impl Hook for SharesKey {
    fn shares_key(&self) -> bool {
        true
    }
}

// Bug 445.
#[test]
fn a_broadcast_never_returns_the_id_of_a_block_that_a_spare_with_the_same_key_signed() {
    let rig = under_consensus(2);
    let (key, (requests, mut held)) = (&rig.keys[0], mpsc::unbounded_channel());
    let leader = start_with(&rig, 0, |config| {
        config.signer = Some(Arc::new(HeldSigner(key.public(), requests)));
        config.hook = Some(Box::new(SharesKey));
    });
    let spare = start_with(&rig, 0, |config| {
        config.bind = Some(free_address(std::net::Ipv4Addr::LOCALHOST.into()));
    });
    let others = [spare, start_with(&rig, 1, |_| {})];
    run(async {
        leader.allow_signing_from(Slot(0)).await?;
        // A busy machine can spoil a slot.
        for slot in 1.. {
            leader.open_slot(Slot(slot), key.public()).await?;
            let sign_once_the_rival_has_come = async {
                while let Some(pending) = held.recv().await {
                    if pending.request().header.slot == Slot(slot)
                        && let Ok(rival) = broadcast_in(&others, slot, b"rival").await
                    {
                        leader.fetch_block(rival.id).await.unwrap();
                        let signature = key.sign(&pending.request().message());
                        pending.answer(signature);
                    }
                }
            };
            let outcome = tokio::select! {
                outcome = leader.broadcast(Slot(slot), None, b"own".to_vec()) => outcome,
                () = sign_once_the_rival_has_come => panic!("the node has stopped"),
            };
            if let Ok(own) = outcome {
                assert_eq!(leader.fetch_block(own.id).await?.to_vec(), b"own");
                break;
            }
        }
        Ok(())
    });
}

// Bug 427.
#[test]
fn a_transport_whose_peers_have_other_settings_is_not_ready() {
    let mut rig = under_consensus(3);
    let _peers = [rig.start(0), rig.start(1)];
    rig.file.max_block_bytes /= 2;
    let odd = start_with(&rig, 2, |_| {});
    run(async {
        for _ in 0..250 {
            if odd.status().await?.readiness == Err(NotReady::OtherSettings) {
                return Ok(());
            }
            pause().await;
        }
        panic!("it does not notice")
    });
}

// Bug 449.
#[test]
fn a_full_node_learns_from_its_polls_of_transports_that_it_has_other_settings() {
    let mut rig = under_consensus(3);
    let _peers = [0, 1].map(|index| start_with(&rig, index, |_| {}));
    rig.file.max_block_bytes /= 2;
    let odd = rig.start(2);
    run(async {
        while odd.status().await?.readiness != Err(NotReady::OtherSettings) {
            pause().await;
        }
        Ok(())
    });
}

// Bug 336.
#[test]
fn a_transport_that_has_moved_is_found_by_its_peers_and_gets_their_blocks() {
    let rig = under_consensus(3);
    let address = free_address(std::net::Ipv4Addr::LOCALHOST.into());
    let nodes = [None, None, Some(address)].into_iter().enumerate();
    let nodes =
        Vec::from_iter(nodes.map(|(n, at)| start_with(&rig, n, |it| it.public_address = at)));
    assert_eq!(nodes[2].address(), address);
    run(async {
        for peer in &nodes[..2] {
            while peer.peers().await?.members.iter().all(|row| row.address != address) {
                pause().await;
            }
        }
        let name = publish(&nodes, 1, &contents(300_000, 1)).await?;
        assert!(nodes[2].fetch_block(name.id).await?.to_vec() == contents(300_000, 1));
        Ok(())
    });
}

#[test]
fn a_public_address_to_which_nobody_can_send_is_refused() {
    for address in ["0.0.0.0:9000", "[::]:9000", "127.0.0.1:0"] {
        let mut config = config(&under_consensus(1), 0);
        config.public_address = address.parse().ok();
        assert!(matches!(Transport::start(config), Err(StartError::PublicAddress(_))));
    }
}
