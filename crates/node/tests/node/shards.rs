//! Nodes whose shards have threads and sockets. `NODE_SHARDS` gives them to the nodes of all other tests too.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use kestrel_node::net::usual_width;
use kestrel_node::protocol::{
    Authenticator, Body, Class, Counter, Route, Train, ValidatorIndex, WIRE_VERSION, Width,
};
use kestrel_node::shred::{CodedSet, Shredder};
use kestrel_node::{Cluster, Error, Event, Hook, Node, ShardHook, ShardWire, Slot, Time, Wire};
use rustix::time::{ClockId, clock_gettime};

use crate::rig::{Rig, contents, free_address, pause, publish, read, run, told};

/// Each set has a tree of its own, so neighbouring sets are in different shards.
fn rig_of(mut rig: Rig) -> Rig {
    rig.file.protocol.sets_per_tree = 1;
    rig.file.protocol.direct = false;
    rig
}

fn start(rig: &Rig, index: usize, shards: usize, hook: Option<Box<dyn Hook>>) -> Node {
    let mut config = rig.config(index);
    (config.shards, config.hook) = (Width::new(shards), hook);
    Node::start(config).unwrap()
}

async fn pass_a_block(leader: &Node, others: &[Node], seed: u8) -> Result<(), Error> {
    pass_bytes(leader, others, &contents(2_000_000, seed)).await
}

async fn pass_bytes(leader: &Node, others: &[Node], bytes: &[u8]) -> Result<(), Error> {
    let block = publish(leader, None, bytes).await?;
    for node in others {
        told(node, Event::Connected(block)).await?;
        assert!(read(node, block).await? == bytes);
    }
    Ok(())
}

/// Sends node 1 so many shreds of `set` in node 0's name, all in datagrams of the class 1.
fn send_as_class_one(rig: &Rig, set: &CodedSet, count: usize) {
    let keys = Authenticator::new(&Cluster::new(rig.file.clone()).unwrap(), rig.keys[0].clone());
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for shred in set.shreds().take(count) {
        let body = Body::Shred(Route::LATER_WAVE, shred.into());
        let datagram = keys.seal_as(Class::new(1).unwrap(), ValidatorIndex(1), body);
        socket.send_to(&datagram.to_bytes(), rig.file.validators[1].address).unwrap();
    }
}

/// The sets of a block of the slot that is running.
async fn sets_of_now(rig: &Rig, node: &Node, seeds: [u8; 2]) -> Result<[Vec<CodedSet>; 2], Error> {
    let slot = node.status().await?.slot.unwrap_or(Slot(0));
    let (cluster, rule) = (rig.file.cluster, rig.file.protocol.coding);
    Ok(seeds.map(|seed| {
        let shredder = Shredder::new(cluster, rig.keys[0].clone(), rule, slot, None);
        shredder.sets(&contents(300_000, seed)).collect()
    }))
}

#[test]
fn nodes_of_any_widths_relay_to_each_other_with_or_without_a_hook() {
    struct Plain;
    impl Hook for Plain {}
    let (rig, widths) = (rig_of(Rig::new(6)), [4, 1, 2, 16, 4, 4]);
    let hook = |index| (index == 5).then(|| Box::new(Plain) as _);
    let nodes = Vec::from_iter((0..6).map(|index| start(&rig, index, widths[index], hook(index))));
    run(async {
        for seed in 0..3 {
            pass_a_block(&nodes[0], &nodes[1..], seed).await?;
        }
        for (node, width) in nodes.iter().zip(widths).skip(1) {
            let stats = node.stats().await?;
            assert_eq!(stats.shards, width);
            assert!(
                stats.network.bytes_received > 6_000_000 && stats.network.bytes_sent > 1_000_000
            );
        }
        Ok(())
    });
}

#[test]
fn each_shard_has_a_hook_of_its_own_which_can_hold_datagrams_back() {
    /// It has the bytes that have come, and those that have left late.
    #[derive(Default)]
    struct Delaying(Arc<[AtomicUsize; 2]>, Vec<Train>);
    impl Hook for Delaying {
        fn for_shard(&self) -> Option<Box<dyn ShardHook>> {
            Some(Box::new(Self(self.0.clone(), Vec::new())))
        }
    }
    impl ShardHook for Delaying {
        fn incoming(&mut self, wire: &mut dyn ShardWire, datagrams: &[&[u8]]) {
            assert_eq!(std::thread::current().name(), Some("kestrel-shard"));
            self.0[0].fetch_add(datagrams.iter().map(|it| it.len()).sum(), Relaxed);
            wire.deliver(datagrams);
        }
        fn outgoing_train(&mut self, _: &mut dyn ShardWire, train: Train) {
            self.1.push(train);
        }
        fn tick(&mut self, wire: &mut dyn ShardWire) {
            for train in self.1.drain(..) {
                self.0[1].fetch_add(train.bytes(), Relaxed);
                wire.send_train(train);
            }
        }
        fn next_deadline(&self) -> Time {
            if self.1.is_empty() { Time::NEVER } else { Time(0) }
        }
    }
    let (rig, hook) = (rig_of(Rig::new(4)), Delaying::default());
    let seen = hook.0.clone();
    let mut nodes = Vec::from_iter((0..3).map(|index| start(&rig, index, 1, None)));
    nodes.push(start(&rig, 3, 4, Some(Box::new(hook))));
    run(async {
        for seed in 0..3 {
            pass_a_block(&nodes[0], &nodes[1..], seed).await?;
        }
        assert!(seen[0].load(Relaxed) > 6_000_000 && seen[1].load(Relaxed) > 500_000);
        Ok(())
    });
}

/// Each time that it is told to, it has one turn of the packet thread take 25 ms of processor time, however busy the machine is.
#[derive(Clone, Default)]
struct Toil(Arc<AtomicBool>);

impl Hook for Toil {
    fn for_shard(&self) -> Option<Box<dyn ShardHook>> {
        struct Plain;
        impl ShardHook for Plain {}
        Some(Box::new(Plain))
    }

    fn tick(&mut self, _: &mut Wire) {
        let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let until = used() + Duration::from_millis(25);
        while used() < until {}
        self.0.store(false, Relaxed);
    }

    fn next_deadline(&self) -> Time {
        if self.0.load(Relaxed) { Time(0) } else { Time::NEVER }
    }
}

#[test]
fn a_busy_node_takes_several_shards_amid_its_blocks_and_gives_them_up_when_it_is_calm() {
    let (rig, toil) = (rig_of(Rig::new(4)), Toil::default());
    let most = usual_width(std::thread::available_parallelism().unwrap().get()).get();
    let mut config = rig.config(3);
    (config.shards, config.hook, config.turn) =
        (None, Some(Box::new(toil.clone()) as _), Duration::ZERO);
    let mut nodes = Vec::from_iter((0..3).map(|index| start(&rig, index, 1, None)));
    nodes.push(Node::start(config).unwrap());
    run(async {
        for (is_busy, shards) in [(true, most), (false, 1), (true, most)] {
            while nodes[3].stats().await?.shards != shards {
                toil.0.store(is_busy, Relaxed);
                pass_bytes(&nodes[0], &nodes[1..], &contents(300_000, 1)).await?;
            }
            let before = nodes[3].stats().await?.protocol[Counter::RelayedPackets];
            pass_bytes(&nodes[0], &nodes[1..], &contents(300_000, 2)).await?;
            while nodes[3].stats().await?.protocol[Counter::RelayedPackets] == before {
                pause().await;
            }
        }
        Ok(())
    });
}

#[test]
fn nodes_that_keep_changing_their_number_of_shards_lead_relay_and_store_every_block() {
    /// It has the period in ms, and counts the changes.
    struct Swing(u64, bool, Arc<AtomicUsize>);
    impl Hook for Swing {
        fn for_shard(&self) -> Option<Box<dyn ShardHook>> {
            Toil::default().for_shard()
        }
        fn wants_shards(&mut self, now: Time) -> Option<bool> {
            let wants = (now.0 / 1_000_000 / self.0).is_multiple_of(2);
            self.2.fetch_add((std::mem::replace(&mut self.1, wants) != wants).into(), Relaxed);
            Some(wants)
        }
    }
    let (rig, changes) = (rig_of(Rig::new(4)), Arc::<AtomicUsize>::default());
    let swinging = |index| {
        start(&rig, index, 4, Some(Box::new(Swing(2 + 3 * index as u64, true, changes.clone()))))
    };
    let nodes = Vec::from_iter((0..4).map(swinging));
    run(async {
        for seed in 0..4 {
            pass_a_block(&nodes[0], &nodes, seed).await?;
        }
        for node in &nodes[1..] {
            assert_eq!(node.stats().await?.protocol[Counter::RebuiltSets], 4 * 16);
        }
        assert!(changes.load(Relaxed) >= 8);
        Ok(())
    });
}

#[test]
fn a_flood_that_is_aimed_at_one_shard_is_dropped_before_it_gets_there() {
    /// It counts the junk that a shard is given.
    #[derive(Clone, Default)]
    struct Watch(Arc<AtomicUsize>);
    impl Hook for Watch {
        fn for_shard(&self) -> Option<Box<dyn ShardHook>> {
            Some(Box::new(self.clone()))
        }
    }
    impl ShardHook for Watch {
        fn incoming(&mut self, wire: &mut dyn ShardWire, datagrams: &[&[u8]]) {
            self.0.fetch_add(datagrams.iter().filter(|it| **it == JUNK).count(), Relaxed);
            wire.deliver(datagrams);
        }
    }
    const JUNK: [u8; 3] = [WIRE_VERSION, 1, 9];
    let (rig, watch) = (rig_of(Rig::new(2)), Watch::default());
    let nodes = [start(&rig, 0, 1, None), start(&rig, 1, 4, Some(Box::new(watch.clone())))];
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    let flood = || (0..2000).for_each(|_| drop(stranger.send_to(&JUNK, nodes[1].address())));
    let junk = async || nodes[1].stats().await.map(|it| it.protocol[Counter::PacketMalformed]);
    run(async {
        while !nodes[1].stats().await?.network.flooded {
            flood();
        }
        loop {
            let (given, counted) = (watch.0.load(Relaxed), junk().await?);
            flood();
            pass_a_block(&nodes[0], &nodes[1..], 1).await?;
            if watch.0.load(Relaxed) == given && junk().await? >= counted + 1000 {
                return Ok(());
            }
            (0..10).for_each(|_| flood());
        }
    });
}

#[test]
fn shreds_that_are_steered_wrongly_are_handed_over() {
    let rig = rig_of(Rig::new(2));
    let node = start(&rig, 1, 4, None);
    run(async {
        let [sets, _] = sets_of_now(&rig, &node, [1, 2]).await?;
        while node.stats().await?.protocol[Counter::RebuiltSets] < 3 {
            sets.iter().for_each(|set| send_as_class_one(&rig, set, 256));
            pause().await;
        }
        told(&node, Event::Connected(sets[2].header().block().unwrap())).await?;
        assert!(node.stats().await?.protocol[Counter::StrayShreds] >= 128);
        Ok(())
    });
}

#[test]
fn two_versions_whose_sets_are_in_different_shards_make_a_proof() {
    let rig = rig_of(Rig::new(2));
    let node = start(&rig, 1, 4, None);
    run(async {
        let mut events = node.subscribe(Some(Slot(0))).await?;
        let [one, other] = sets_of_now(&rig, &node, [1, 2]).await?;
        send_as_class_one(&rig, &one[0], 1);
        send_as_class_one(&rig, &other[1], 1);
        while !matches!(events.next().await?.event, Event::Equivocation(_)) {}
        Ok(())
    });
}

#[test]
fn shards_follow_their_node_to_another_port_and_free_it_at_a_stop() {
    let rig = rig_of(Rig::until(0, 2));
    let (mover, leader) = (start(&rig, 0, 4, None), start(&rig, 1, 2, None));
    let moved = free_address(mover.address().ip());
    run(async {
        let mut spec = rig.epoch(1, 1);
        spec.validators[0].address = moved;
        for node in [&mover, &leader] {
            node.add_epoch(spec.clone()).await?;
        }
        pass_a_block(&leader, std::slice::from_ref(&mover), 1).await?;
        assert_eq!(mover.address(), moved);
        while UdpSocket::bind(rig.file.validators[0].address).is_err() {
            pause().await;
        }
        mover.shutdown().await;
        UdpSocket::bind(moved).unwrap();
        Ok(())
    });
}
