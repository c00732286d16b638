//! Peers that keep within the formats and the signatures, and try to use up what others need.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

use kestrel_protocol::{
    Body, Counter, Event, Message, Nonce, RelayMapId, Request, RootedSigner, Route, ShredBitmap,
    StoreReader, Uncached, ValidatorIndex,
};
use kestrel_shred::{
    BlockId, BlockRef, CodedSet, EquivocationProof, Header, PublicKey, Set, SetId, SignedHeader,
    Slot, Witness,
};

use crate::net::{Disk, Net, bytes, file, id_of, ms, with_links};
use crate::traffic::message;

const VICTIM: usize = 1;

/// Takes over one node's answers to the victim's requests.
struct Puppet {
    node: usize,
    asked: Rc<RefCell<Vec<(Nonce, Request)>>>,
}

impl Puppet {
    fn new(net: &mut Net, node: usize) -> Self {
        let asked = Rc::new(RefCell::new(Vec::new()));
        let inbox = asked.clone();
        net.meddler = Box::new(move |from, to, body| match message(&body) {
            Some(Message::Request(nonce, ask)) if (from, to) == (VICTIM, node) => {
                inbox.borrow_mut().push((nonce, ask));
                None
            }
            _ => Some(body),
        });
        Self { node, asked }
    }

    /// Runs the cluster. The puppet answers sooner than any honest peer can.
    fn run(&self, net: &mut Net, millis: u64, mut answer: impl FnMut(Nonce, Request) -> Vec<Body>) {
        for _ in 0..millis / 5 {
            net.run(5);
            for body in self.asked.take().into_iter().flat_map(|(nonce, ask)| answer(nonce, ask)) {
                net.inject(self.node, VICTIM, body);
            }
        }
    }
}

fn shred(route: Route, set: &CodedSet, index: u8) -> Body {
    Body::Shred(route, set.shred(index).into())
}

fn by_tree(set: &CodedSet, index: u8) -> Body {
    shred(Route::Tree(RelayMapId::DEFAULT), set, index)
}

/// `chain` is latest first.
fn headers(nonce: Nonce, chain: &[Header], from: SetId) -> Vec<Body> {
    let rest = Vec::from_iter(chain.iter().skip_while(|it| it.id() != from).take(264).copied());
    rest.chunks(11).map(|part| Message::Headers(nonce, part.into()).encode()).collect()
}

/// The headers, latest first, of a full block in each of `slots`. Nobody has signed them.
fn imaginary_chain(net: &Net, slots: std::ops::Range<u64>, seed: u8) -> Vec<Header> {
    let rule = net.cluster.settings().coding;
    let mut chain: Vec<Header> = Vec::new();
    for (slot, number) in slots.flat_map(|slot| (0..60).map(move |number| (slot, number))) {
        let len = if number < 59 { rule.set_bytes() } else { rule.set_bytes() - 1 };
        chain.push(Header {
            slot: Slot(slot),
            parent_slot: Some(Slot(slot - 1)),
            number,
            shape: rule.shape(len),
            len: len as u32,
            last: number == 59,
            previous: chain
                .last()
                .map_or(BlockRef::made_up(Slot(slot - 1), 0).id.into(), Header::id),
            signer: net.cluster.key(net.cluster.leader(Slot(slot))).to_owned(),
            merkle_root: [seed; 32],
        });
    }
    chain.reverse();
    chain
}

/// A cluster that has made `blocks` blocks of 1 MB and stopped. The victim has just lost them.
fn left_behind(blocks: u64) -> (Net, BlockRef) {
    let mut net = Net::new(with_links(6, 200));
    let tip = *net.chain(0..blocks, 1_000_000).last().unwrap();
    net.run_to_slot(40);
    net.restart(VICTIM, Disk::default());
    (net, tip)
}

#[test]
fn a_trickle_of_shreds_does_not_keep_an_unfinished_block_in_memory() {
    for route in [Route::Tree(RelayMapId::DEFAULT), Route::LATER_WAVE, Route::Push] {
        trickle(route);
    }
}

fn trickle(route: Route) {
    let mut net = Net::of(3);
    net.run_to_slot(0);
    let set = net.shred(0, None, &bytes(100_000, 1)).remove(0);
    let served = Rc::new(Cell::new(0));
    let tally = served.clone();
    net.meddler = Box::new(move |from, _, body| {
        tally.set(
            tally.get()
                + usize::from(from == VICTIM && matches!(body, Body::Shred(Route::Repair, _))),
        );
        None
    });
    // A node serves whatever shreds of an unfinished set it has in memory.
    let (slot, id, held) = (Slot(0), set.header().id(), ShredBitmap::default());
    let request = Request::Shreds { slot, set: id, held, count: 100 };
    let mut in_memory = Vec::new();
    for index in 0..6 {
        net.inject(0, VICTIM, shred(route, &set, index));
        net.inject(2, VICTIM, Message::Request(Nonce::at(net.now), request.clone()).encode());
        in_memory.push(served.take());
        net.run(5000);
    }
    // The slot is live for 4.4 s, and an unfinished one is kept for 10 s more.
    assert_eq!(in_memory, [1, 2, 3, 0, 0, 0], "{route:?}");
    assert_eq!(net.nodes[VICTIM].count(Counter::PacketShredLate), 3);
}

#[test]
fn unfinished_versions_offered_as_tips_do_not_pile_up() {
    let mut net = Net::of(2);
    net.run_to_slot(20);
    let versions = Vec::from_iter((0..20).map(|seed| net.shred(0, None, &bytes(140_000, seed))));
    let all = versions.iter().flat_map(|sets| sets.iter().rev());
    let chain = Vec::from_iter(all.map(|set| **set.header()));
    let mut tips = versions.iter().map(|sets| id_of(sets));
    let digests = net.cluster.digests(None);
    Puppet::new(&mut net, 0).run(&mut net, 8000, |nonce, ask| match ask {
        Request::Status { .. } => {
            vec![Message::Tip(nonce, tips.next(), digests).encode()]
        }
        Request::Headers { set, .. } => headers(nonce, &chain, set),
        Request::Shreds { set, .. } => {
            let set = versions.iter().flatten().find(|it| it.header().id() == set).unwrap();
            let count = if set.header().last { 1 } else { 128 };
            (0..count).map(|index| shred(Route::Repair, set, index)).collect()
        }
        _ => Vec::new(),
    });
    assert!((1..=4).contains(&net.nodes[VICTIM].disk.sets.len()));
}

#[test]
fn imaginary_tips_do_not_hold_up_catching_up() {
    let (mut net, tip) = left_behind(8);
    let chains = Vec::from_iter((0..20).map(|seed| imaginary_chain(&net, 20..28, seed)));
    let mut tips = chains.iter().cycle().map(|chain| chain[0].block());
    let digests = net.cluster.digests(None);
    Puppet::new(&mut net, 5).run(&mut net, 3000, |nonce, ask| match ask {
        Request::Status { .. } => {
            vec![Message::Tip(nonce, tips.next().unwrap(), digests).encode()]
        }
        Request::Headers { set, .. } => {
            chains.iter().flat_map(|it| headers(nonce, it, set)).collect()
        }
        _ => Vec::new(),
    });
    assert_eq!(net.nodes[VICTIM].protocol.tip(), Some(tip));
}

#[test]
fn an_orphan_with_imaginary_ancestors_does_not_hold_up_catching_up() {
    let (mut net, tip) = left_behind(8);
    let chain = imaginary_chain(&net, 20..28, 0);
    net.inject(0, VICTIM, by_tree(&net.shred(39, chain[0].block(), b"orphan")[0], 0));
    Puppet::new(&mut net, 0).run(&mut net, 5000, |nonce, ask| match ask {
        Request::Headers { set, .. } => headers(nonce, &chain, set),
        _ => Vec::new(),
    });
    assert_eq!(net.nodes[VICTIM].protocol.tip(), Some(tip));
}

#[test]
fn blocks_that_are_begun_and_then_dripped_do_not_hold_up_catching_up() {
    let (mut net, tip) = left_behind(8);
    let puppet = Puppet::new(&mut net, 0);
    let mut sets = Vec::new();
    for slot in [36, 44, 52] {
        for set in net.shred(slot, None, &bytes(4_000_000, slot)) {
            net.inject(0, VICTIM, by_tree(&set, 0));
            sets.push(set);
        }
        puppet.run(&mut net, 2400, |_, ask| {
            let Request::Shreds { set, held, .. } = ask else { return Vec::new() };
            let set = sets.iter().find(|it| it.header().id() == set);
            let next = (0..=255).find(|&index| !held.contains(index)).unwrap();
            Vec::from_iter(set.map(|set| shred(Route::Repair, set, next)))
        });
        if slot == 44 {
            assert_eq!(net.nodes[VICTIM].protocol.tip(), Some(tip));
        }
    }
}

#[test]
fn one_quick_liar_cannot_keep_a_node_from_being_ready() {
    for claimed in [5, u64::MAX] {
        let mut net = Net::of(4);
        net.chain(0..2, 100);
        net.run_to_slot(10);
        let puppet = Puppet::new(&mut net, 3);
        net.distance = |from, to| 20 + 100 * u64::from(from == 2 || to == 2);
        net.restart(VICTIM, net.nodes[VICTIM].disk.clone());
        net.set_last_root(VICTIM, None);
        let tip = Some(BlockRef::made_up(Slot(claimed), 1));
        let digests = net.cluster.digests(None);
        puppet.run(&mut net, 8000, |nonce, _| vec![Message::Tip(nonce, tip, digests).encode()]);
        assert!(net.nodes[VICTIM].saw(&Event::Ready));
    }
}

#[test]
fn askers_that_never_burst_cannot_take_all_that_is_served() {
    let mut net = Net::new(with_links(30, 400));
    let block = net.publish(0, None, &bytes(100_000, 1));
    net.run(300);
    let (slot, set) = (block.slot, block.id.into());
    let ask = Request::Shreds { slot, set, held: ShredBitmap::default(), count: 100 };
    let is_served = |net: &mut Net, asker| {
        let before = net.nodes[VICTIM].count(Counter::RepairsServed);
        net.inject(asker, VICTIM, Message::Request(Nonce::at(net.now), ask.clone()).encode());
        net.nodes[VICTIM].count(Counter::RepairsServed) > before
    };
    let (mut modest_served, mut greedy_served) = (0, [0; 6]);
    for round in 0..600 {
        net.run(5);
        for (greedy, served) in (2..).zip(&mut greedy_served) {
            *served += u32::from(is_served(&mut net, greedy));
        }
        if round >= 400 && round % 20 == 0 {
            modest_served += u32::from(is_served(&mut net, round / 20 - 10));
        }
    }
    assert_eq!(modest_served, 10);
    // An equal share, of 100 Mbit/s among 29 for 3 s, is nine such answers.
    assert!(greedy_served.iter().all(|&served| served >= 9), "{greedy_served:?}");
}

#[test]
fn late_shreds_to_compare_leave_room_for_requests() {
    let mut net = Net::of(6);
    let block = net.publish(0, None, b"block");
    net.run(20_000);
    let sets = Vec::from_iter((0..2).map(|seed| net.shred(0, None, &[seed]).remove(0)));
    let victim = ValidatorIndex(VICTIM as u32);
    let seal = |from, body| net.authenticator(from).seal(victim, body);
    let late = (0..900).map(|n| seal(2 + n % 3, by_tree(&sets[n % 2], 0)));
    let request = seal(5, Message::Request(Nonce::at(net.now), Request::Tail(block.slot)).encode());
    let packets = Vec::from_iter(late.chain([request]));
    let served = net.with(VICTIM, |protocol, now| {
        packets.into_iter().for_each(|packet| protocol.receive(now, packet));
        protocol.counters()[Counter::RepairsServed]
    });
    assert_eq!(served, 1);
}

#[test]
fn asking_for_a_relay_map_again_and_again_gets_few_answers() {
    let mut net = Net::of(3);
    net.run_to_slot(0);
    let sent = net.nodes[VICTIM].count(Counter::SentPackets);
    let ask = Request::RelayMap(Slot(0), RelayMapId::new(1).unwrap());
    for _ in 0..1000 {
        net.run(1);
        net.inject(2, VICTIM, Message::Request(Nonce::at(net.now + ms(1)), ask.clone()).encode());
    }
    // An honest peer asks up to 50 times a second, and must be answered each time.
    let answers = net.nodes[VICTIM].count(Counter::SentPackets) - sent;
    assert!((100..400).contains(&answers), "{answers}");
}

/// Notes the slots that a query reads from, each of which is a file of its own in the real store.
struct CountingDisk<'a>(&'a mut Disk, BTreeSet<Slot>);

impl StoreReader for CountingDisk<'_> {
    fn is_forgotten(&mut self, slot: Slot) -> bool {
        self.0.is_forgotten(slot)
    }

    fn starts(&mut self) -> Vec<kestrel_protocol::BlockInfo> {
        self.0.starts()
    }

    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set> {
        self.1.insert(slot);
        self.0.set(slot, id)
    }

    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader> {
        self.1.insert(slot);
        self.0.header(slot, id)
    }

    fn blocks(&mut self, slot: Slot) -> Vec<BlockId> {
        self.1.insert(slot);
        self.0.blocks(slot)
    }

    fn rooted_signer(&mut self, slot: Slot) -> RootedSigner {
        self.0.rooted_signer(slot)
    }

    fn noted_leader(&mut self, slot: Slot) -> Option<PublicKey> {
        self.0.noted_leader(slot)
    }

    fn witnesses(&mut self, slot: Slot) -> Vec<Witness> {
        self.0.witnesses(slot)
    }

    fn last_witnessed(&mut self, until: Slot) -> Option<Slot> {
        self.0.last_witnessed(until)
    }

    fn proof_against(&mut self, slot: Slot, signer: PublicKey) -> Option<EquivocationProof> {
        self.1.insert(slot);
        self.0.proof_against(slot, signer)
    }
}

/// How many of ten honest requests the victim answers within 300 ms each, while another sends it
/// `attack` twice every `period` ms. The victim's store answers in order, and takes 1 ms for each
/// slot.
fn served_during_attack(period: u64, attack: impl Fn(BlockRef) -> Request) -> usize {
    let (honest, greedy) = (2, 3);
    let mut net = Net::new(file([1, 1, 1, 0]));
    let tip = *net.chain(0..300, 5).last().unwrap();
    net.run(20_000);
    let shreds = Rc::new(RefCell::new(Vec::new()));
    let inbox = shreds.clone();
    net.meddler = Box::new(move |_, to, body| {
        if let (true, Body::Shred(Route::Repair, shred)) = (to == honest, body) {
            inbox.borrow_mut().push(shred.signed_header().slot);
        }
        None
    });
    net.nodes[VICTIM].unanswered = Some(VecDeque::new());
    let blocks = Vec::from_iter(net.nodes[VICTIM].disk.blocks.keys().copied());
    let (mut reading, mut served) = (None, 0);
    // The first four rounds give the attack time to fill the queue.
    for (round, block) in blocks.into_iter().take(14).enumerate() {
        let (slot, set) = (block.slot, block.id.into());
        for millis in 0..300 {
            net.run(1);
            if millis % period == 0 {
                for nth in 0..2 {
                    let nonce = net.now + std::time::Duration::from_nanos(nth);
                    net.inject(
                        greedy,
                        VICTIM,
                        Message::Request(Nonce::at(nonce), attack(tip)).encode(),
                    );
                }
            }
            if millis == 0 && round >= 4 {
                let ask = Request::Shreds { slot, set, held: ShredBitmap::default(), count: 1 };
                net.inject(honest, VICTIM, Message::Request(Nonce::at(net.now), ask).encode());
            }
            if let Some((_, answer)) = reading.take_if(|(done_at, _)| *done_at <= net.now) {
                net.with(VICTIM, |protocol, now| protocol.handle_answer(now, answer));
            }
            let node = &mut net.nodes[VICTIM];
            if reading.is_none()
                && let Some(query) = node.unanswered.as_mut().unwrap().pop_front()
            {
                let mut disk = CountingDisk(&mut node.disk, BTreeSet::new());
                let answer = query.answer(&mut disk, &Uncached);
                reading = Some((net.now + ms(disk.1.len() as u64), answer));
            }
        }
        served += usize::from(shreds.take().contains(&slot));
    }
    served
}

#[test]
fn a_member_without_stake_that_asks_for_long_runs_of_headers_does_not_stop_repair() {
    let headers =
        |tip: BlockRef| Request::Headers { slot: tip.slot, set: tip.id.into(), oldest: Slot(0) };
    assert_eq!([20, 1].map(|period| served_during_attack(period, headers)), [10, 10]);
}

#[test]
fn a_member_without_stake_that_asks_faster_than_the_disk_reads_does_not_stop_repair() {
    assert_eq!(served_during_attack(1, |tip| Request::Tail(tip.slot)), 10);
}
