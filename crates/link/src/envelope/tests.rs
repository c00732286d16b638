//! Packing and unpacking, between two validators.

use std::collections::BTreeSet;

use bytes::Bytes;
use kestrel_shred::{BareShred, ClusterId, CodedSet, SecretKey, Shredder, Slot};

use super::*;
use crate::cluster::auth::Authenticator;
use crate::cluster::epoch::{Validator, ValidatorIndex};
use crate::cluster::{Cluster, ValidatorFile};
use crate::io::counters::Counter;
use crate::io::run::{Parcel, Run};
use crate::paths::sizes::{GREATEST_SIZE, LEAST_SIZE, USUAL_SIZE};
use crate::time::{Time, ms};
use crate::wire::booking::{Book, Reference};
use crate::wire::class::{Class, Width};
use crate::wire::datagram::{Datagram, RawDatagram};
use crate::wire::introduction::Introduction;
use crate::wire::message::{Message, RECEIPT};
use crate::wire::nonce::{Nonce, ProcessId};
use crate::wire::packet::{Body, Route};
use crate::wire::path_probe::{PathProbe, ProbeWay};
use crate::wire::relay_map::RelayMapId;

const SENDER: ValidatorIndex = ValidatorIndex(0);
const RECEIVER: ValidatorIndex = ValidatorIndex(1);

struct Pair {
    cluster: Cluster,
    auth: [Authenticator; 2],
    lines: [Lines; 2],
    packer: Packer,
    unpacker: Unpacker,
    now: Time,
    rider: Option<Bytes>,
}

fn key(node: u8) -> SecretKey {
    SecretKey::from_seed([node + 1; 32])
}

impl Pair {
    /// The sender knows the receiver's process, which has this `width`.
    fn new(width: usize) -> Self {
        let listed =
            [0, 1].map(|it| Validator::new(key(it).public(), 1, ([127, 0, 0, 1 + it], 9).into()));
        let cluster =
            Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, listed.into())).unwrap();
        let (lines, now) = ([10, 20].map(|it| Lines::new(ProcessId(it))), Time::from_unix_ms(1000));
        let width = Width::new(width).unwrap();
        lines[0].introduce(now, RECEIVER, now, Introduction { width, ..lines[1].own() });
        Self {
            auth: [0, 1].map(|it| Authenticator::new(&cluster, key(it))),
            packer: Packer::new(lines[0].clone()),
            unpacker: Unpacker::new(lines[1].clone()),
            rider: None,
            cluster,
            lines,
            now,
        }
    }

    fn set(&self, slot: u64, len: usize) -> CodedSet {
        let (id, rule) = (self.cluster.id(), self.cluster.settings().coding);
        Shredder::new(id, key(0), rule, Slot(slot), None)
            .sets(&vec![slot as u8; len])
            .next()
            .unwrap()
    }

    /// Packs one turn's run and further bodies.
    fn pack(&mut self, size: usize, run: &Run, others: &[Body]) -> Vec<Train> {
        self.packer.push(Parcel::of_run(&self.auth[0], RECEIVER, run, false, size));
        for body in others {
            self.packer.push(Parcel::of_body(&self.auth[0], RECEIVER, body.clone(), false, size));
        }
        let mut trains = Vec::new();
        self.packer.flush(&self.cluster, self.now, |_| self.rider.take(), |it| trains.push(it));
        trains
    }

    fn datagrams(&mut self, size: usize, run: &Run, others: &[Body]) -> Vec<Datagram> {
        self.pack(size, run, others).into_iter().flatten().collect()
    }

    fn one(&mut self, body: Body) -> Datagram {
        self.datagrams(USUAL_SIZE, &Run::new([]), &[body]).remove(0)
    }

    /// What becomes of each frame of an authentic datagram.
    fn unpack(&mut self, datagram: &Datagram) -> Vec<Result<Body, Counter>> {
        let bytes = datagram.to_bytes();
        let raw = RawDatagram::parse(&bytes).unwrap();
        let arrival = self.unpacker.open(&self.auth[1], &self.cluster, self.now, &raw).unwrap();
        let taken = raw.frames().map(|frame| {
            let packet = match self.unpacker.take(&arrival, frame) {
                Taken::Packet(packet) => packet.finish(),
                Taken::Joined(packet) => packet,
                Taken::Counted(outcome) => return Err(outcome),
            };
            let from = self.auth[1].open_shred(&self.cluster, self.now, &packet);
            assert_eq!(from.is_none(), matches!(packet.body, Body::Message(_)));
            Ok(packet.body)
        });
        taken.collect()
    }
}

fn bare(set: &CodedSet, index: u8) -> Body {
    Body::Bare(RelayMapId::FIRST_WAVE, BareShred::from(&set.shred(index)))
}

fn whole(set: &CodedSet, index: u8) -> Body {
    Body::Shred(Route::FIRST_WAVE, set.shred(index).into())
}

fn message(number: u64) -> Body {
    Message::Nothing(Nonce(number)).encode()
}

fn frames(trains: Vec<Train>) -> Vec<Vec<usize>> {
    trains.into_iter().map(|train| train.map(|it| it.frames.len()).collect()).collect()
}

#[test]
fn whatever_is_packed_fits_its_path_and_arrives_once_in_either_form() {
    let (mut rng, model) = (fastrand::Rng::with_seed(1), Pair::new(1));
    let sets = [(2, 1 << 17), (3, 40_000), (4, 10)].map(|(slot, len)| model.set(slot, len));
    let all = sets.iter().flat_map(|set| set.header().shape.indices().map(move |it| (set, it)));
    let all = Vec::from_iter(all);
    for round in 0..200 {
        let size = [LEAST_SIZE, 1400, USUAL_SIZE, 4000, GREATEST_SIZE][round % 5];
        let (mut pair, count) = (Pair::new([1, 4][round % 2]), rng.usize(..90));
        let shreds = rng.choose_multiple(&all, count).into_iter();
        let run =
            Run::new(shreds.map(|&(set, it)| [bare, whole][usize::from(it % 3 == 0)](set, it)));
        let filled = |it| Body::Message(vec![it; rng.usize(1..1100)].into());
        let messages = Vec::from_iter((1..round as u8 % 12).map(filled));
        let (mut arrived, mut numbers) = (Vec::new(), BTreeSet::new());
        for train in pair.pack(size, &run, &messages) {
            let mut written = Vec::new();
            train.write_to(&mut written);
            assert!(written.len() == train.bytes() && written.len() <= Train::MAX_BYTES);
            assert!(train.datagram_len() <= size && train.len() <= Train::MAX_DATAGRAMS);
            for (bytes, datagram) in written.chunks(train.datagram_len()).zip(train) {
                assert_eq!(Datagram::parse(bytes).as_ref(), Ok(&datagram));
                assert!(numbers.insert((datagram.head.class, datagram.head.number)));
                arrived.extend(pair.unpack(&datagram).into_iter().flatten());
            }
        }
        assert_eq!(arrived.len(), run.len() + messages.len());
        assert!(run.bodies().iter().chain(&messages).all(|it| arrived.contains(it)));
        let Counts { numbers: numbered, handled, .. } = pair.lines[1].counts(SENDER);
        assert_eq!([numbered, handled], [numbers.len() as u64; 2]);
    }
}

#[test]
fn a_jumbo_datagram_has_eight_bare_shreds_unless_a_set_could_not_spare_them() {
    let mut pair = Pair::new(1);
    let (full, small) = (pair.set(2, 1 << 17), [3, 4, 5].map(|slot| pair.set(slot, 2000)));
    let run = Run::new((0..20).map(|index| bare(&full, index))).of_sets_with(128);
    assert_eq!(frames(pair.pack(GREATEST_SIZE, &run, &[])), [[8, 8, 4]]);
    let run = Run::new(small.iter().flat_map(|set| [0, 1].map(|index| bare(set, index))));
    assert_eq!(frames(pair.pack(GREATEST_SIZE, &run.of_sets_with(2), &[])), [[3, 3]]);
}

#[test]
fn what_is_sent_twice_goes_in_two_datagrams() {
    let mut pair = Pair::new(1);
    let shred = whole(&pair.set(2, 1 << 17), 0);
    for body in [shred, message(1)] {
        let trains = pair.pack(GREATEST_SIZE, &Run::new([]), &[body.clone(), body]);
        assert_eq!(frames(trains), [[1, 1]]);
    }
}

#[test]
fn messages_ride_on_shreds_or_follow_them_and_take_no_send_of_their_own() {
    let mut pair = Pair::new(1);
    let (set, messages) = (pair.set(2, 1 << 17), [message(1), message(2)]);
    let run = |count| Run::new((0..count).map(|index| bare(&set, index)));
    assert_eq!(frames(pair.pack(USUAL_SIZE, &run(1), &messages)), [[3]]);
    assert_eq!(frames(pair.pack(USUAL_SIZE, &run(3), &messages)), [[1, 1, 1, 2]]);
}

#[test]
fn votes_and_path_probes_do_not_ride() {
    let mut pair = Pair::new(1);
    let run = Run::new([bare(&pair.set(2, 10), 0)]);
    let vote = Body::Message(vec![50; 60].into());
    assert!(vote.is_vote());
    let probes = [1, 2].map(|id| {
        Message::PathProbe(Nonce(id), PathProbe::new(id, ProbeWay::Alone, 0, 100)).encode()
    });
    let others = [&[vote], &probes[..]].concat();
    let trains = pair.pack(GREATEST_SIZE, &run, &others);
    assert_eq!(trains[1].rank, Rank::Vote);
    assert_eq!(frames(trains), [[1]; 4]);
}

#[test]
fn a_wide_receiver_gets_each_class_in_sends_of_its_own_and_numbered_from_zero() {
    let mut pair = Pair::new(4);
    let sets = [2, 3].map(|slot| pair.set(slot, 1 << 17));
    let run = Run::new((0..2).flat_map(|index| sets.each_ref().map(|set| bare(set, index))));
    let heads =
        |train: Train| Vec::from_iter(train.map(|it| (it.head.class.get(), it.head.number)));
    let heads = Vec::from_iter(pair.pack(USUAL_SIZE, &run, &[message(1)]).into_iter().map(heads));
    assert_eq!(heads, [vec![(1, 0), (1, 1)], vec![(2, 0), (2, 1)], vec![(0x20, 0)]]);
    assert_eq!(Class::of_set(&pair.cluster, Slot(3), 0).get(), 5);
}

#[test]
fn a_halved_shred_survives_the_loss_of_one_front_in_any_order_but_not_a_long_wait() {
    let mut pair = Pair::new(1);
    let set = pair.set(2, 1 << 17);
    for (index, order) in (0..).zip([[0, 1], [0, 2], [2, 0]]) {
        let halves = pair.datagrams(LEAST_SIZE, &Run::new([whole(&set, index)]), &[]);
        let taken = order.map(|nth| pair.unpack(&halves[nth]).remove(0));
        assert_eq!(taken, [Err(Counter::PacketHalf), Ok(whole(&set, index))]);
    }
    for half in &pair.datagrams(LEAST_SIZE, &Run::new([whole(&set, 9)]), &[])[..2] {
        assert_eq!(pair.unpack(half), [Err(Counter::PacketHalf)]);
        pair.now = pair.now + ms(1300);
    }
}

#[test]
fn gaps_show_as_loss_until_they_are_filled_and_a_wait_shows_as_lag() {
    let mut pair = Pair::new(1);
    let sent = Vec::from_iter((0..10).map(|number| pair.one(message(number))));
    pair.now = pair.now + ms(30);
    let mut after = |places: &[usize]| {
        places.iter().for_each(|&it| _ = pair.unpack(&sent[it]));
        pair.now = pair.now + ms(5);
        let (seen, mut lag) = (pair.lines[1].counts(ValidatorIndex(0)), None);
        pair.lines[1].take_counts(|_, counts| lag = counts.least_lag);
        (seen.numbers, seen.handled, lag)
    };
    assert_eq!(after(&[0, 1, 9]), (10, 3, Some(30_000)));
    assert_eq!(after(&[4, 5]), (10, 5, Some(35_000)));
    assert_eq!(after(&[4, 9]), (10, 5, None));
}

#[test]
fn a_repeat_loses_its_messages_and_keeps_its_shreds() {
    let mut pair = Pair::new(1);
    let shred = bare(&pair.set(2, 10), 0);
    let datagram = pair.datagrams(USUAL_SIZE, &Run::new([shred.clone()]), &[message(1)]).remove(0);
    assert_eq!(pair.unpack(&datagram), [Ok(shred.clone()), Ok(message(1))]);
    assert_eq!(pair.unpack(&datagram), [Ok(shred), Err(Counter::PacketReplayed)]);
}

// Bug 2706.
#[test]
fn a_process_that_another_of_its_key_has_displaced_can_still_ask_for_bookings() {
    let mut pair = Pair::new(1);
    let book = Book { term: 2, reference: Reference(3), slots: vec![Slot(4)] };
    let book = Message::Book(Nonce(5), book).encode();
    let [first, second, third] = [message(1), message(2), book.clone()].map(|it| pair.one(it));
    assert_eq!(pair.unpack(&first), [Ok(message(1))]);
    pair.lines[1].introduce(pair.now, SENDER, pair.now, Lines::new(ProcessId(11)).own());
    assert_eq!(pair.unpack(&second), [Err(Counter::PacketReplayed)]);
    assert_eq!(pair.unpack(&third), [Ok(book)]);
}

#[test]
fn a_sender_that_has_forgotten_its_peer_uses_no_number_again() {
    let mut pair = Pair::new(1);
    for number in 0..3 {
        let datagram = pair.one(message(number));
        assert_eq!(pair.unpack(&datagram), [Ok(message(number))]);
        pair.lines[0].forget_peer(RECEIVER);
        pair.lines[0].introduce(pair.now, RECEIVER, pair.now, pair.lines[1].own());
    }
    assert_eq!(pair.lines[1].counts(SENDER).numbers, 3);
}

#[test]
fn a_receipt_rides_only_where_it_is_free_and_only_the_latest_counts() {
    let mut pair = Pair::new(1);
    let (set, receipt) = (pair.set(2, 1 << 17), Bytes::from(vec![RECEIPT; RIDER_BYTES - 2]));
    pair.rider = Some(receipt.clone());
    let run = Run::new([0, 1].map(|index| bare(&set, index)));
    assert_eq!(frames(pair.pack(USUAL_SIZE, &run, &[])), [[1, 1]]);
    let earlier = pair.one(message(1));
    (pair.now, pair.rider) = (pair.now + ms(1), Some(receipt.clone()));
    let later = pair.one(message(2));
    assert_eq!(pair.unpack(&later), [Ok(message(2)), Err(Counter::PacketMessage)]);
    assert_eq!(pair.unpack(&earlier), [Ok(message(1)), Err(Counter::PacketUnsolicited)]);
    let (time, at) = (later.head.time, pair.now);
    assert_eq!(
        pair.unpacker.notices(),
        [Notice::Receipt { from: SENDER, message: receipt, time, at }]
    );
}

#[test]
fn peers_that_are_sent_one_run_together_get_the_bytes_that_each_would_get_alone() {
    let listed =
        (0..7).map(|it| Validator::new(key(it).public(), 1, ([127, 0, 0, 1 + it], 9).into()));
    let cluster =
        Cluster::new(ValidatorFile::new(ClusterId([7; 32]), 0, listed.collect())).unwrap();
    let (auth, set) = (Authenticator::new(&cluster, key(0)), Pair::new(1).set(1, 200_000));
    let run = |indices: std::ops::Range<u8>| {
        let bare =
            indices.map(|it| Body::Bare(RelayMapId::FIRST_WAVE, BareShred::from(&set.shred(it))));
        Run::new([Body::Shred(Route::FIRST_WAVE, set.shred(0).into())].into_iter().chain(bare))
    };
    let (one, other) = (run(1..2), run(2..3));
    // The second peer gets a rider, the fifth another run, and the last has a narrow path.
    let peers = [&one, &one, &one, &one, &other, &other].into_iter().zip(1..);
    let sent = |peers_in_a_turn: usize| {
        let (mut packer, mut bytes) = (Packer::new(Lines::new(ProcessId(10))), Vec::new());
        for turn in Vec::from_iter(peers.clone()).chunks(peers_in_a_turn) {
            for &(run, to) in turn {
                let size = if to == 6 { LEAST_SIZE } else { USUAL_SIZE };
                packer.push(Parcel::of_run(&auth, ValidatorIndex(to), run, false, size));
            }
            let rider = |to: ValidatorIndex| (to.0 == 2).then(|| Bytes::from_static(&[RECEIPT, 1]));
            packer.flush(&cluster, Time(0), rider, |train| train.write_to(&mut bytes));
        }
        bytes
    };
    assert!(sent(6) == sent(1));
}

impl Pair {
    /// How many of these datagrams' frames are dropped unread.
    fn too_many(&mut self, datagrams: &[Datagram]) -> usize {
        let outcomes = datagrams.iter().flat_map(|it| self.unpack(it));
        outcomes.filter(|it| *it == Err(Counter::PacketTooMany)).count()
    }

    fn packed(&mut self, count: u64, body: impl Fn(u64) -> Body) -> Vec<Datagram> {
        self.datagrams(USUAL_SIZE, &Run::new([]), &Vec::from_iter((0..count).map(body)))
    }
}

// Bug 3151.
#[test]
fn every_kind_of_message_is_charged_to_its_sender_before_it_is_parsed() {
    let mut pair = Pair::new(1);
    let of_kind = |kind: u8, nth: u64| [&[kind][..], &nth.to_le_bytes()].concat();
    let flood = pair.packed(60_000, |nth| Body::Message(of_kind(1 + (nth % 29) as u8, nth).into()));
    assert_eq!(pair.too_many(&flood), 60_000 - 50_001);
    for kind in 0..halves::FRONT {
        let datagram = pair.one(Body::Message(of_kind(kind, 0).into()));
        assert_eq!(pair.unpack(&datagram), [Err(Counter::PacketTooMany)], "kind {kind}");
    }
    pair.now = pair.now + ms(100);
    let more = pair.packed(6000, message);
    assert_eq!(pair.too_many(&more), 1000);
}

// Bug 3151.
#[test]
fn recordings_spend_nothing_that_their_sender_needs() {
    let mut pair = Pair::new(1);
    let numbered = pair.packed(100, message);
    let unnumbered = [pair.auth[0].seal(RECEIVER, message(0))];
    assert!((0..1000).all(|_| pair.too_many(&numbered) == 0));
    assert!((0..60_000).any(|_| pair.too_many(&unnumbered) > 0));
    let new = pair.packed(40_000, message);
    assert_eq!(pair.too_many(&new), 0);

    // The sender restarts, and is still heard when it says so.
    pair.packer = Packer::new(Lines::new(ProcessId(11)));
    let answers =
        pair.packed(3, |nth| Message::Alive(Nonce(nth), 0, None, <_>::default()).encode());
    assert_eq!((answers.len(), pair.too_many(&answers)), (1, 2));
}

// Bug 3151.
#[test]
fn a_guests_flood_is_dropped_and_its_recordings_spend_nothing_that_it_needs() {
    let (mut budget, now) = (budget::GuestBudget::default(), Time::from_unix_ms(1000));
    let mut admitted = |now, time| (0..60_000).filter(|_| budget.admit(now, 1, time)).count();
    assert_eq!(admitted(now, u32::MAX), 50_001);
    let later = now + ms(2000);
    assert_eq!([u32::MAX, u32::MAX, 7, 8].map(|it| admitted(later, it)), [50_001, 0, 50_001, 0]);
}

// Bug 3150.
#[test]
fn only_votes_and_the_probes_of_paths_may_be_longer_than_2_kb() {
    let mut pair = Pair::new(1);
    let passes = |&kind: &u8| {
        let body = Body::Message(vec![kind; 2049].into());
        let datagram = pair.datagrams(GREATEST_SIZE, &Run::new([]), &[body]).remove(0);
        !Message::is_unknown(&[kind]) && pair.unpack(&datagram) != [Err(Counter::PacketMalformed)]
    };
    assert_eq!(Vec::from_iter((0..halves::FRONT).filter(passes)), [40, 41, 50]);
}

#[test]
fn a_thread_whose_time_is_old_does_not_make_a_repeat_seem_new() {
    let mut pair = Pair::new(1);
    let ([first, second, third], old) = ([1, 2, 3].map(|it| pair.one(message(it))), pair.now);
    pair.lines[1].introduce(old + ms(10), SENDER, old + ms(5), pair.lines[0].own());
    for (datagram, now) in [(&first, old + ms(20)), (&second, old)] {
        pair.now = now;
        assert!(pair.unpack(datagram)[0].is_ok());
    }
    assert_eq!(pair.unpack(&first), [Err(Counter::PacketReplayed)]);
    assert!(pair.unpack(&third)[0].is_ok());
}
