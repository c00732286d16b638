//! What a keeper answers (B3 to B5). Node 0 has no floor, so only the tests ask in its name.

use kestrel_broadcast::booking::KEPT_SLOTS;
use kestrel_broadcast::booking::file::{KeeperTask, KeptLine};
use kestrel_link::cluster::{Cluster, ValidatorFile};
use kestrel_link::io::counters::Counter;
use kestrel_link::time::{WallOffset, ms};
use kestrel_link::wire::booking::{Book, Reference};
use kestrel_link::wire::message::Message;
use kestrel_shred::Slot;

use super::{by_consensus, epoch, on_clock};
use crate::net::transports::{AMPLE, Net, key};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Said {
    Booked,
    Refused,
    NotYet,
    Nothing,
}
use Said::*;

fn quiet(file: ValidatorFile) -> Net {
    let mut net = Net::new(file, AMPLE);
    net.nodes[0] = net.boot(0);
    net.run(6000);
    net
}

/// Asking node 1, which is a keeper.
trait Asking {
    fn send_book(
        &mut self,
        from: usize,
        term: u64,
        reference: u64,
        slots: impl IntoIterator<Item = u64>,
    );
    fn answer(&mut self) -> Said;
    fn ask(&mut self, reference: u64, slot: u64) -> Said;
    fn overfill(&mut self, from: usize, first: u64);
}

impl Asking for Net {
    fn send_book(
        &mut self,
        from: usize,
        term: u64,
        reference: u64,
        slots: impl IntoIterator<Item = u64>,
    ) {
        let book = Book {
            term,
            reference: Reference(reference),
            slots: slots.into_iter().map(Slot).collect(),
        };
        self.say(from, 1, |nonce| Message::Book(nonce, book));
    }

    /// What node 1 says of the first slot of the latest request, within 200 ms.
    fn answer(&mut self) -> Said {
        self.nodes[1].bookings.clear();
        self.run(200);
        match self.nodes[1].bookings.last() {
            Some(Message::Booked(_, it)) if it.booked & 1 == 1 => Booked,
            Some(Message::Booked(_, it)) if it.refused & 1 == 1 => Refused,
            Some(Message::Booked(..)) => NotYet,
            _ => Nothing,
        }
    }

    fn ask(&mut self, reference: u64, slot: u64) -> Said {
        self.send_book(0, 0, reference, [slot]);
        self.answer()
    }

    /// Has node 1 book one more slot from `first` on than it holds.
    fn overfill(&mut self, from: usize, first: u64) {
        for slots in Vec::from_iter(first..=first + KEPT_SLOTS as u64).chunks(50) {
            self.send_book(from, 0, 1, slots.to_vec());
            assert_eq!(self.answer(), Booked);
        }
    }
}

#[test]
fn a_slot_is_booked_for_the_first_reference_and_for_no_other() {
    for file in [on_clock([1; 2]), by_consensus([1; 2])] {
        let mut net = quiet(file);
        assert_eq!([1, 2, 1].map(|it| net.ask(it, 15)), [Booked, Refused, Booked]);
        assert_eq!(net.ask(2, 16), Booked);
    }
}

#[test]
fn a_dropped_slot_and_all_before_it_stay_barred_through_restarts() {
    let mut net = quiet(by_consensus([1; 2]));
    net.overfill(0, 100);
    // The first restart reads appended lines, and the second a file that has been replaced.
    for _ in 0..3 {
        assert_eq!([99, 100, 101, 228].map(|slot| net.ask(2, slot)), [Refused; 4]);
        assert_eq!(net.ask(1, 101), Booked);
        net.restart(1, 1);
    }
}

#[test]
fn on_the_clock_only_slots_within_three_seconds_are_booked() {
    let mut net = quiet(on_clock([1; 2]));
    assert_eq!([net.ask(1, 18), net.ask(1, 17)], [NotYet, Booked]);
    assert_eq!(net.ask(1, 18), Booked);
}

#[test]
fn on_the_clock_a_new_process_refuses_all_that_an_earlier_one_may_have_booked() {
    for step_back in [0, 1500] {
        let mut net = quiet(on_clock([1; 2]));
        assert_eq!(net.ask(1, 17), Booked);
        net.restart(1, 1);
        net.nodes[1].core.set_wall_offset(net.now, WallOffset(-step_back * 1_000_000));
        net.run(2000);
        assert_eq!([net.ask(2, 17), net.ask(2, 19)], [Refused, Booked]);
    }
}

// Bug 2201.
#[test]
fn what_was_booked_under_a_fast_clock_stays_booked_and_bars_no_slot_that_it_has_skipped() {
    let mut net = quiet(on_clock([1; 2]));
    let set_ahead = |net: &mut Net, seconds: i64| {
        net.nodes[1].core.set_wall_offset(net.now, WallOffset(seconds * 1_000_000_000));
        net.nodes[1].core.link().cluster().clock().next_after(net.now).0
    };
    // It books one more slot than it holds, each as that comes, and gives the first.
    let overfill = |net: &mut Net| {
        let first = net.nodes[1].core.link().cluster().clock().next_after(net.now).0 + 1;
        for slot in first..=first + KEPT_SLOTS as u64 {
            assert_eq!(net.ask(1, slot), Booked);
            net.run(200);
        }
        first
    };
    net.run(200_000);
    set_ahead(&mut net, 3600);
    let fast = overfill(&mut net);
    net.run(30_000);
    let faster = overfill(&mut net);
    let right = set_ahead(&mut net, 0);
    assert_eq!([2, 3, 2].map(|it| net.ask(it, right)), [Booked, Refused, Booked]);
    let later = overfill(&mut net);
    assert_eq!(net.ask(2, later + 129), Booked);

    set_ahead(&mut net, 3600);
    for first in [later, fast, faster] {
        assert_eq!([0, 1, 64, 128].map(|it| net.ask(4, first + it)), [Refused; 4]);
    }
}

#[test]
fn under_consensus_no_answer_leaves_before_the_file_has_the_booking() {
    let mut net = quiet(by_consensus([1; 2]));
    net.nodes[1].has_disk = false;
    assert_eq!([net.ask(1, 5), net.ask(1, 5)], [Nothing; 2]);
    net.nodes[1].has_disk = true;
    assert_eq!(net.answer(), Booked);

    // What a process has read may have been only in a cache.
    net.restart(1, 1);
    net.nodes[1].has_disk = false;
    assert_eq!(net.ask(2, 5), Nothing);
    let read = net.nodes[1].core.poll_keeper_task().unwrap();
    let lines = read.run_on(&mut net.nodes[1].kept);
    net.nodes[1].core.end_keeper_task(net.now, lines);
    assert_eq!(net.ask(1, 5), Nothing);
    net.nodes[1].has_disk = true;
    assert_eq!([net.answer(), net.ask(2, 5)], [Booked, Refused]);
}

#[test]
fn after_a_failed_write_the_whole_file_is_written_before_any_answer() {
    let mut net = quiet(by_consensus([1; 2]));
    net.nodes[1].has_disk = false;
    assert_eq!(net.ask(1, 5), Nothing);
    assert!(matches!(net.nodes[1].core.poll_keeper_task(), Some(KeeperTask::Append(_))));
    net.nodes[1].core.end_keeper_task(net.now, Err("the disk is full".into()));
    net.nodes[1].has_disk = true;
    assert_eq!(net.ask(1, 5), Nothing);
    net.run(500);
    assert_eq!((net.ask(1, 5), net.count(1, Counter::KeeperFileFailures)), (Booked, 1));
    net.restart(1, 1);
    assert_eq!(net.ask(2, 5), Refused);
}

#[test]
fn a_cluster_without_bookings_has_no_file() {
    let mut file = by_consensus([1; 2]);
    file.validators[0].books_slots = false;
    let mut net = quiet(file);
    assert_eq!(net.ask(1, 5), Nothing);
    assert_eq!(net.nodes[1].kept, []);
}

#[test]
fn nothing_is_booked_in_an_epoch_that_is_not_held() {
    let mut net = quiet(ValidatorFile { last_slot: Some(Slot(9)), ..by_consensus([1; 2]) });
    net.send_book(0, 0, 1, [9, 10]);
    // Bug 3356: the leader may have an extension that the keeper lacks.
    assert_eq!(net.answer(), Booked);
    let of_both = net.nodes[1].bookings.last().cloned();
    assert!(matches!(of_both, Some(Message::Booked(_, it)) if (it.booked, it.refused) == (1, 0)));
    assert_eq!(net.ask(1, 10), Nothing);
    net.nodes[1].core.add_epoch(net.now, epoch(10, 19, &[1])).unwrap();
    assert_eq!(net.ask(2, 10), Booked);
}

#[test]
fn a_slot_of_a_forgotten_epoch_stays_barred_if_the_epoch_is_given_again() {
    let mut net = quiet(ValidatorFile { last_slot: Some(Slot(9)), ..by_consensus([1; 2]) });
    assert_eq!(net.ask(1, 5), Booked);
    for slot in 10..100 {
        for node in &mut net.nodes {
            node.core.add_epoch(net.now, epoch(slot, slot, &[1])).unwrap();
        }
        net.open(slot);
        net.run(100);
    }
    net.run(1000);
    assert!(net.nodes[1].core.link().cluster().kept_from() > Slot(10));
    // A failure has the file replaced.
    net.nodes[1].has_disk = false;
    assert_eq!(net.ask(1, 99), Nothing);
    net.nodes[1].core.poll_keeper_task().unwrap();
    net.nodes[1].core.end_keeper_task(net.now, Err("a fault".into()));
    net.nodes[1].has_disk = true;
    net.run(1000);
    let is_of_a_page = |it: &&_| matches!(it, KeptLine::Barred(..) | KeptLine::Booked(..));
    let lines = net.nodes[1].kept.iter().filter(is_of_a_page);
    assert_eq!(lines.count(), 2, "the old page has been dropped");
    net.restart(1, 1);
    assert_eq!(net.ask(2, 5), Refused);
}

#[test]
fn a_transport_key_books_nothing_in_the_epoch_that_replaces_it() {
    let mut net = quiet(ValidatorFile { last_slot: Some(Slot(9)), ..by_consensus([1; 2]) });
    let mut next = epoch(10, 19, &[1]);
    next.validators[0].transport_key = Some(key(100).public());
    net.nodes[1].core.add_epoch(net.now, next).unwrap();
    assert_eq!([net.ask(1, 9), net.ask(1, 10)], [Booked, Nothing]);
}

#[test]
fn what_a_thief_has_barred_in_a_fixed_set_ends_with_that_set() {
    let mut net = quiet(by_consensus([1; 2]));
    net.overfill(0, 1 << 60);
    let ended = ValidatorFile { last_slot: Some(Slot(9)), ..by_consensus([1; 2]) };
    net.cluster = Cluster::new(ended).unwrap().with_epoch(epoch(10, 19, &[1])).unwrap().into();
    net.restart(1, 1);
    assert_eq!([net.ask(2, 9), net.ask(2, 10)], [Refused, Booked]);
}

#[test]
fn an_earlier_term_is_ignored_for_two_seconds_after_a_later_one() {
    let mut net = quiet(by_consensus([1; 2]));
    net.send_book(0, 7, 1, [5]);
    assert_eq!([net.answer(), net.ask(2, 6)], [Booked, Nothing]);
    net.run(1800);
    assert_eq!(net.ask(2, 6), Booked);
}

#[test]
fn a_member_that_floods_a_keeper_gets_its_budget_and_harms_no_other() {
    let mut file = by_consensus([1; 3]);
    file.validators[2].books_slots = true;
    let mut net = quiet(file);
    net.overfill(2, 1000);
    net.nodes[1].has_disk = false;
    let (began, mut tasks) = (net.now, 0);
    for request in 1..=10_000 {
        net.send_book(2, u64::MAX, request, (0..64).map(|it| 2000 + 64 * request + it));
        net.run(1);
        if let Some(task) = net.nodes[1].core.poll_keeper_task() {
            let result = task.run_on(&mut net.nodes[1].kept);
            net.nodes[1].core.end_keeper_task(net.now, result);
            tasks += 1;
        }
        assert!(net.nodes[1].kept.len() < 4500);
    }
    assert_eq!(net.now - began, ms(10_000));
    assert!((9000..12_000).contains(&net.count(1, Counter::BookingsKept)));
    assert!(tasks < 200, "{tasks}");
    net.nodes[1].has_disk = true;
    net.run(200);
    assert_eq!(net.ask(1, 5), Booked);
}

#[test]
fn bookings_that_come_together_share_their_syncs() {
    let mut net = quiet(by_consensus([1; 2]));
    assert_eq!(net.ask(1, 0), Booked);
    net.nodes[1].has_disk = false;
    let mut syncs = 0;
    for slot in 1..=500 {
        net.send_book(0, 0, 1, [slot]);
        net.run(1);
        if net.nodes[1].core.poll_keeper_task().is_some() {
            net.nodes[1].core.end_keeper_task(net.now, Ok(Vec::new()));
            syncs += 1;
        }
    }
    assert!((50..=100).contains(&syncs), "{syncs}");
}
