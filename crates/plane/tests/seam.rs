//! A shard whose core answers nothing within a turn, as one on another thread would.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_link::cluster::epoch::{Validator, ValidatorIndex};
use kestrel_link::cluster::{Cluster, ValidatorFile};
use kestrel_link::io::compute::Uncached;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::io::shard_port::LinkView;
use kestrel_link::paths::sizes::GREATEST_SIZE;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::class::Width;
use kestrel_link::wire::packet::{Body, MAX_DATAGRAM_BYTES, Packet, Route};
use kestrel_link::{Identity, Link};
use kestrel_plane::relay::maps::KnownMaps;
use kestrel_plane::{
    Backlog, Claim, Core, Delivery, Handover, Order, Referral, Remote, Report, SetKey, Shard, View,
};
use kestrel_shred::{ClusterId, CodedSet, PerLane, SecretKey, Shredder, Slot};

const GENESIS_MS: u64 = 1_700_000_000_000;

struct Queues {
    link: Link,
    reports: Vec<Report>,
    orders: VecDeque<Order>,
}

impl Core for Queues {
    fn env(&self) -> &Env {
        &self.link.env
    }

    fn port(&mut self) -> (&Env, &mut dyn Port) {
        (&self.link.env, &mut self.link.out)
    }

    fn hear(&mut self, report: Report) {
        self.reports.push(report);
    }

    fn is_inline(&self) -> bool {
        true
    }

    fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }
}

/// Node 0 leads, and the shard is node 1's. Slot 0 has just begun.
struct Rig {
    leader: Link,
    shard: Shard,
    core: Queues,
    view: View,
}

fn key(node: u8) -> SecretKey {
    SecretKey::from_seed([node + 1; 32])
}

impl Rig {
    fn new() -> Self {
        let validator =
            |n: u8| Validator::new(key(n).public(), 1, ([127, 0, 0, 1 + n], 1000).into());
        let file =
            ValidatorFile::new(ClusterId([7; 32]), GENESIS_MS, vec![validator(0), validator(1)]);
        let file = ValidatorFile { leaders: vec![key(0).public()], ..file };
        let cluster = Arc::new(Cluster::new(file).unwrap());
        let [leader, link] = [0, 1].map(|node| {
            let now = Time::from_unix_ms(GENESIS_MS + 10);
            Link::new(
                cluster.clone(),
                Identity::with_one_key(key(node), 1),
                Arc::new(Uncached),
                now,
            )
        });
        let view = View {
            maps: KnownMaps::new(Arc::new(Uncached)),
            seats: Default::default(),
            banned: Default::default(),
            fresh_from: Arc::new(PerLane::new(cluster.lanes(), |_| Slot(0))),
        };
        let core = Queues { link, reports: Vec::new(), orders: VecDeque::new() };
        Self { leader, shard: Shard::new(&cluster, view.clone()), core, view }
    }

    /// The first set of a block of slot 0, whose bytes are all `fill`.
    fn set(&self, fill: u8) -> CodedSet {
        let cluster = &self.leader.env.cluster;
        let rule = cluster.settings().coding;
        let mut shredder = Shredder::new(cluster.id(), key(0), rule, Slot(0), None);
        shredder.next_set(&vec![fill; rule.set_bytes()])
    }

    /// Gives the shard one turn, in which these shreds come in the first lap, and returns its reports.
    fn send(&mut self, set: &CodedSet, indices: std::ops::Range<u8>) -> Vec<Report> {
        self.send_by(Route::LATER_WAVE, set, indices)
    }

    fn send_by(
        &mut self,
        route: Route,
        set: &CodedSet,
        indices: std::ops::Range<u8>,
    ) -> Vec<Report> {
        let datagrams = Vec::from_iter(indices.map(|index| {
            let body = Body::Shred(route, set.shred(index).into());
            self.leader.authenticator().seal(ValidatorIndex(1), body).to_bytes()
        }));
        let datagrams = Vec::from_iter(datagrams.iter().map(Vec::as_slice));
        self.shard.run(&mut self.core, |turn| turn.receive_datagrams(&datagrams));
        std::mem::take(&mut self.core.reports)
    }
}

/// How many shreds the only report, which is of progress, says that the shard holds.
fn held(reports: &[Report]) -> usize {
    let [Report::Progress(progress)] = reports else { panic!("{} reports", reports.len()) };
    progress.holding.unwrap().shreds
}

#[test]
fn the_core_hears_of_a_set_and_not_of_its_shreds() {
    let mut rig = Rig::new();
    let set = rig.set(1);
    let reports = rig.send(&set, 0..50);
    assert!(matches!(reports[..2], [Report::Unknown(..), Report::Seen(..)]));
    assert_eq!(held(&reports[2..]), 50);
    assert_eq!(held(&rig.send(&set, 50..100)), 100);

    let reports = rig.send(&set, 100..128);
    let [Report::Progress(_), Report::Rebuilt { coded, .. }] = &reports[..] else { panic!() };
    assert_eq!(coded.set().data(), set.set().data());
}

#[test]
fn a_second_version_enters_only_when_the_core_lets_it() {
    let mut rig = Rig::new();
    let (first, second) = (rig.set(1), rig.set(2));
    rig.send(&first, 0..10);
    let Ok([Report::Referred(Referral::Other, came)]) = <[_; 1]>::try_from(rig.send(&second, 0..1))
    else {
        panic!("the shard has settled a conflict by itself")
    };

    rig.core.orders.push_back(Order::Take(came, Route::LATER_WAVE, second.shred(0)));
    let reports = rig.send(&second, 1..5);
    assert_eq!(held(&reports), 5);
    assert_eq!(held(&rig.send(&first, 10..11)), 11);
}

#[test]
fn only_the_core_lets_in_the_first_set_of_a_place_that_may_be_stored() {
    let mut rig = Rig::new();
    let fresh_from = Arc::new(PerLane::new(rig.leader.env.lanes(), |_| Slot(1)));
    rig.core.orders.push_back(Order::View(View { fresh_from, ..rig.view.clone() }));
    assert!(matches!(rig.send(&rig.set(1), 0..1)[..], [Report::Referred(Referral::Other, _)]));
}

#[test]
fn an_order_that_changes_a_set_is_followed_by_its_progress() {
    let mut rig = Rig::new();
    let set = rig.set(1);
    rig.send(&set, 0..50);
    rig.core.orders.push_back(Order::Empty(Slot(0)));
    assert_eq!(held(&rig.send(&set, 0..0)), 0);

    rig.send(&set, 0..128);
    let key = SetKey::of(set.header());
    rig.core.orders.push_back(Order::Reopen { set: key, only_asked: true });
    assert_eq!(held(&rig.send(&set, 0..128)), 0);
    rig.core.orders.push_back(Order::Reopen { set: key, only_asked: false });
    assert_eq!(held(&rig.send(&set, 0..7)), 7);
}

#[test]
fn only_expected_answers_are_used_without_the_core_which_hears_their_sum() {
    let mut rig = Rig::new();
    let set = rig.set(1);
    let mut answer = |claim: Option<Claim>, indices| {
        let expect = |claim| Order::Expect(SetKey::of(set.header()), claim);
        rig.core.orders.extend(claim.map(expect));
        let reports = rig.send_by(Route::Repair, &set, indices);
        let useful =
            |it: &Report| if let Report::Received(it) = it { Some(it.useful) } else { None };
        let referred = reports.iter().filter(|it| matches!(it, Report::Referred(..))).count();
        (referred, Vec::from_iter(reports.iter().filter_map(useful)))
    };
    assert_eq!(answer(None, 0..5), (5, vec![]));
    assert_eq!(answer(Some(Claim::Unnamed), 0..5), (5, vec![]));
    assert_eq!(answer(Some(Claim::Named), 0..60), (0, vec![60]));
    assert_eq!(answer(None, 60..128), (0, vec![68]));
    // Late answers do not bring back a set that has been stored and forgotten.
    rig.core.orders.push_back(Order::Forget(set.header().slot));
    assert!(matches!(rig.send_by(Route::Repair, &set, 128..129)[..], [Report::Referred(..)]));
}

// Bug 2644.
#[test]
fn a_burst_of_old_sets_holds_up_a_shard_until_the_core_hears_and_a_flood_of_them_does_not() {
    let Rig { leader, shard, mut core, .. } = Rig::new();
    let (cluster, now) = (&leader.env.cluster, leader.env.now + ms(3_600_000));
    let mut remote = Remote::new(shard, &mut core.link, false);
    let mut sent_until_held_up = |slots: std::ops::Range<u64>| {
        let count = slots.into_iter().position(|slot| {
            let rule = cluster.settings().coding;
            let set = Shredder::new(cluster.id(), key(0), rule, Slot(slot), None).sets(b"").next();
            let body = Body::Shred(Route::LATER_WAVE, set.unwrap().shred(0).into());
            let datagram = leader.authenticator().seal(ValidatorIndex(1), body).to_bytes();
            remote.receive_datagrams(now, &[&datagram]);
            remote.is_held_up()
        });
        let heard = remote.report_all(now).unwrap().open(&mut core.link).len();
        assert!(!remote.is_held_up());
        (count.map(|it| it + 1), heard)
    };
    for round in 0..8 {
        assert_eq!(sent_until_held_up(round * 1000..9000), (Some(768), 768));
    }
    assert_eq!(sent_until_held_up(0..2000), (None, 513));
}

fn handover(rig: &Rig, is_counted: bool) -> Handover {
    let body = Body::Shred(Route::LATER_WAVE, rig.set(1).shred(0).into());
    let datagram = rig.leader.authenticator().seal(ValidatorIndex(1), body);
    let packet: Packet = datagram.into_packets().next().unwrap();
    Handover { from: ValidatorIndex(0), packet, is_counted }
}

// Bug 3409.
#[test]
fn every_kind_of_packet_that_waits_for_a_shard_takes_of_one_room_by_its_length() {
    let rig = Rig::new();
    let (came, shred) = (handover(&rig, true), rig.set(1).shred(0));
    let kept = |delivery: &dyn Fn() -> Delivery| {
        let mut backlog = Backlog::new(Width::MAX);
        (0..20_000).for_each(|_| backlog.push(delivery()));
        assert!(!backlog.is_full());
        (backlog.take().len(), backlog.take_dropped())
    };
    assert_eq!(kept(&|| Delivery::Order(Order::Handle(came.clone()))), (8192, 20_000 - 8192));
    let take = || Delivery::Order(Order::Take(came.clone(), Route::Push, shred.clone()));
    assert_eq!(kept(&take).0, 8192);
    let jumbos = kept(&|| Delivery::Datagram(vec![0; GREATEST_SIZE])).0;
    assert!((1000..=8192 * MAX_DATAGRAM_BYTES / GREATEST_SIZE).contains(&jumbos), "{jumbos}");
    let set_free = handover(&rig, false);
    // Bug 3602. All that can wait for an opening may be of one shard.
    let mut backlog = Backlog::new(Width::MAX);
    (0..140_000).for_each(|_| backlog.push(Delivery::Order(Order::Handle(set_free.clone()))));
    assert!(!backlog.is_full());
    assert_eq!((backlog.take().len(), backlog.take_dropped()), (131_072, 0));
}

// Bug 3482.
#[test]
fn only_the_latest_views_wait_for_a_shard_and_no_order_is_dropped() {
    let (mut rig, mut backlog, mut slots) = (Rig::new(), Backlog::new(Width::MAX), 0);
    while !backlog.is_full() {
        slots += 1;
        rig.core.link.env.now = rig.core.link.env.now + ms(1);
        backlog.push(Delivery::Order(Order::Forget(Slot(slots))));
        backlog.push(Delivery::Link(LinkView::of(&rig.core.link).into()));
        backlog.push(Delivery::Order(Order::View(rig.view.clone())));
    }
    let all = backlog.take();
    let [Delivery::Link(link), Delivery::Order(Order::View(_)), orders @ ..] = &all[..] else {
        panic!("the views do not come first")
    };
    assert_eq!((link.made_at(), orders.len() as u64), (rig.core.link.env.now, slots));
    assert!(backlog.is_empty() && !backlog.is_full());
}
