//! Keepers that may have forgotten (B4, B10, B11, B13), and bookings that are given back (B12).

use kestrel_broadcast::booking::BookingFault::Refused;
use kestrel_broadcast::booking::file::{Doubt, KeptLine, PageName};
use kestrel_broadcast::leader::errors::PublishError::NotBooked;
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::cluster::epoch::EpochSpec;
use kestrel_link::io::counters::Counter;
use kestrel_link::time::{Time, WallOffset};
use kestrel_link::wire::keeping::{Keeping, Roll};
use kestrel_link::wire::message::Message;
use kestrel_shred::Slot;

use super::{by_consensus, epoch, on_clock, started};
use crate::net::transports::{AMPLE, Net, key};

/// The ways in which a keeper loses its file, and knows it or is told.
const LOSSES: [fn(&mut Vec<KeptLine>); 3] = [
    Vec::clear,
    |file| *file = vec![KeptLine::Found(Doubt::Damaged)],
    |file| {
        file.retain(|it| !matches!(it, KeptLine::Booked(..)));
        file.push(KeptLine::Found(Doubt::Lost));
    },
];

trait Faults {
    fn cut_off(&mut self, nodes: &[usize]);
    fn restart_with(&mut self, node: usize, loss: fn(&mut Vec<KeptLine>));
    fn signs(&mut self, node: usize, slot: u64) -> bool;
    fn doubt(&self, node: usize) -> Option<Doubt>;
    fn stop_cleanly_and_start(&mut self);
    fn add_later_epoch(&mut self, node: usize, others: &[usize]);
}

impl Faults for Net {
    fn add_later_epoch(&mut self, node: usize, others: &[usize]) {
        self.nodes[node].core.add_epoch(self.now, epoch(50, 999, others)).unwrap();
    }

    fn cut_off(&mut self, nodes: &[usize]) {
        self.nodes.iter_mut().enumerate().for_each(|(at, it)| it.side = nodes.contains(&at).into());
    }

    fn restart_with(&mut self, node: usize, loss: fn(&mut Vec<KeptLine>)) {
        loss(&mut self.nodes[node].kept);
        self.restart(node, node);
    }

    /// Only the leader opens the slot, so nobody holds a block that would show it to be signed.
    fn signs(&mut self, node: usize, slot: u64) -> bool {
        _ = self.nodes[node].core.open_slot(self.now, Slot(slot), key(0).public());
        self.attempt(node, slot).is_ok()
    }

    fn doubt(&self, node: usize) -> Option<Doubt> {
        self.nodes[node].core.broadcast().keeper_doubt(self.nodes[node].core.link())
    }

    fn stop_cleanly_and_start(&mut self) {
        let unused = self.nodes[0].core.broadcast().unused_bookings(self.nodes[0].core.link());
        self.restart(0, 0);
        self.nodes[0].core.give_back(unused);
    }
}

// Bugs 3003 and 3480.
#[test]
fn a_keeper_that_has_lost_a_booking_never_gives_the_slot_to_another_process() {
    for (loss, leaders_loss) in
        LOSSES.iter().flat_map(|&it| [(it, Vec::clear as fn(&mut _)), (it, |_| {})])
    {
        let mut net = started(by_consensus([1; 4]));
        net.cut_off(&[3]);
        assert!(net.signs(0, 5));
        net.restart_with(0, leaders_loss);
        net.restart_with(1, loss);
        for away in [&[2][..], &[], &[2]] {
            net.cut_off(away);
            assert!((0..8).all(|_| !net.signs(0, 5)));
            net.run(5000);
        }
        assert!(net.signs(0, 6));
    }
}

#[test]
fn signing_goes_on_within_five_seconds_of_a_keepers_loss_even_if_it_cannot_do_without_that_keeper()
{
    for (count, down) in [(2, &[][..]), (3, &[]), (4, &[3])] {
        for loss in LOSSES {
            let mut net = started(by_consensus(vec![1; count]));
            net.cut_off(down);
            net.restart_with(1, loss);
            net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
            net.run(2000);
            assert!(net.doubt(1).is_some());
            net.run(2500);
            assert_eq!(net.doubt(1), None);
            assert!(net.signs(0, 5), "the slot that was asked for meanwhile is not lost");
        }
    }
}

#[test]
fn signing_begins_on_a_new_ledger_and_after_all_have_restarted_without_waiting_for_a_recovery() {
    for (count, down) in [(2, &[][..]), (4, &[]), (4, &[3])] {
        let mut net = Net::new(by_consensus(vec![1; count]), AMPLE);
        net.cut_off(down);
        assert!(net.signs(0, 5));
        (0..count).for_each(|node| net.restart(node, node));
        assert!(net.signs(0, 6));
    }
}

#[test]
fn a_keeper_stays_in_doubt_through_a_restart_until_it_is_told_or_the_operator_names_a_slot() {
    let mut net = started(by_consensus([1; 2]));
    assert!(net.signs(0, 5));
    net.restart_with(0, LOSSES[2]);
    net.restart_with(1, LOSSES[1]);
    net.run(1000);
    net.restart(1, 1);
    net.run(20_000);
    assert_eq!((net.signs(0, 5), net.doubt(1)), (false, Some(Doubt::Damaged)));
    net.restart_with(1, |file| *file = vec![KeptLine::Forgotten(Slot(6))]);
    assert_eq!([5, 6].map(|slot| net.signs(0, slot)), [false, true]);
}

// Bug 3483, for a node that is started before its volume is mounted.
#[test]
fn a_file_that_comes_back_after_another_has_taken_its_place_is_in_doubt() {
    let mut net = started(by_consensus([1; 4]));
    let first_file = net.nodes[1].kept.clone();
    net.restart_with(1, Vec::clear);
    net.run(5000);
    net.cut_off(&[3]);
    assert!(net.signs(0, 5));
    net.cut_off(&[2]);
    net.nodes[1].kept = first_file;
    net.restart(1, 1);
    net.run(200);
    net.restart(0, 0);
    assert!((0..8).all(|_| !net.signs(0, 5)));
}

// Bug 3660.
#[test]
fn a_keeper_with_most_of_the_stake_does_not_pass_for_new_on_its_own_word() {
    for (stakes, away) in [(&[5, 85, 5, 5][..], &[][..]), (&[30, 70], &[0])] {
        let mut net = started(by_consensus(stakes.to_vec()));
        assert!(net.signs(0, 5));
        net.cut_off(away);
        net.restart_with(1, Vec::clear);
        net.run(5000);
        net.cut_off(&[]);
        net.restart(0, 0);
        assert!((0..8).all(|_| !net.signs(0, 5)));
        assert!(net.signs(0, 6));
    }
}

// Bug 3666.
#[test]
fn a_keeper_without_its_file_recovers_from_a_small_leader() {
    for stakes in [[18, 55, 27], [3, 66, 31]] {
        let mut net = started(by_consensus(stakes));
        net.cut_off(&[2]);
        assert!(net.signs(0, 5));
        net.restart_with(1, Vec::clear);
        net.run(6000);
        assert!(net.signs(0, 6));
    }
}

// Bug 3662.
#[test]
fn a_keeper_gives_no_answer_before_its_peers_could_tell_of_a_later_file() {
    let mut net = started(by_consensus([1; 4]));
    let first_file = net.nodes[1].kept.clone();
    net.restart_with(1, Vec::clear);
    net.run(5000);
    net.cut_off(&[3]);
    assert!(net.signs(0, 5));
    net.cut_off(&[2, 3]);
    net.nodes[1].kept = first_file;
    net.restart_with(0, Vec::clear);
    net.restart(1, 1);
    net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
    net.run(200);
    net.cut_off(&[]);
    assert!((0..8).all(|_| !net.signs(0, 5)));
    assert!(net.signs(0, 6));
}

// Bug 3740.
#[test]
fn a_keeper_that_starts_on_an_older_file_books_nothing_until_the_leaders_keepers_have_answered() {
    // First it is alone, and then it reaches only the leader, which has forgotten too.
    for (stakes, away) in [([1; 4], &[1][..]), ([55, 15, 15, 15], &[0, 1])] {
        let mut net = started(by_consensus(stakes));
        let first_file = net.nodes[1].kept.clone();
        net.restart_with(1, Vec::clear);
        net.run(5000);
        net.cut_off(&[3]);
        assert!(net.signs(0, 5));
        net.cut_off(away);
        net.nodes[1].kept = first_file;
        net.restart_with(0, Vec::clear);
        net.restart(1, 1);
        net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
        net.run(2500);
        net.cut_off(&[]);
        assert!((0..8).all(|_| !net.signs(0, 5)));
        assert!(net.signs(0, 6));
    }
}

#[test]
fn a_keeper_whose_roll_nobody_has_answered_tells_no_other_keeper_that_it_is_sound() {
    let mut net = started(by_consensus([10, 1, 1, 1]));
    let first_file = net.nodes[1].kept.clone();
    net.cut_off(&[2]);
    net.restart_with(1, Vec::clear);
    net.run(5000);
    assert!(net.signs(0, 5));
    net.cut_off(&[0]);
    net.nodes[1].kept = first_file;
    net.restart(1, 1);
    net.restart_with(3, LOSSES[1]);
    net.run(6000);
    net.cut_off(&[1]);
    net.restart(0, 0);
    assert!((0..8).all(|_| !net.signs(0, 5)));
    assert!(net.signs(0, 6));
}

#[test]
fn a_keeper_that_was_cut_off_from_its_start_on_books_within_seconds_of_the_cuts_end() {
    for (count, down) in [(2, &[][..]), (4, &[3])] {
        for minutes in 1..4 {
            let mut net = started(by_consensus(vec![1; count]));
            net.cut_off(&[1]);
            net.restart(1, 1);
            net.run(minutes * 67_000);
            net.cut_off(down);
            assert!((5..7).any(|slot| net.signs(0, slot)), "{count} validators");
        }
    }
}

// Bug 3742.
#[test]
fn a_large_leader_that_has_forgotten_too_does_not_outvote_the_keeper_that_remembers() {
    for stakes in [[55, 15, 15, 15], [55, 28, 15, 2]] {
        let mut net = started(by_consensus(stakes));
        net.cut_off(&[3]);
        assert!(net.signs(0, 5));
        net.cut_off(&[0, 1]);
        [0, 1].into_iter().for_each(|node| net.restart_with(node, Vec::clear));
        for away in [&[0, 1][..], &[2], &[]] {
            net.cut_off(away);
            assert!((0..8).all(|_| !net.signs(0, 5)));
        }
        assert!(net.signs(0, 6));
    }
}

#[test]
fn one_small_keeper_that_knows_an_earlier_file_is_believed_beside_a_large_leader() {
    let mut net = Net::new(by_consensus([55, 15, 15, 15]), AMPLE);
    net.cut_off(&[3]);
    assert!(net.signs(0, 5));
    [0, 1].into_iter().for_each(|node| net.restart_with(node, Vec::clear));
    net.cut_off(&[]);
    assert!((0..8).all(|_| !net.signs(0, 5)));
    assert!(net.signs(0, 6));
}

// Bug 3663.
#[test]
fn a_keeper_that_is_given_an_epoch_after_its_recovery_learns_that_epochs_bookings_too() {
    let mut net = started(ValidatorFile { last_slot: Some(Slot(49)), ..by_consensus([1; 4]) });
    (0..4).for_each(|node| net.add_later_epoch(node, &[1, 2, 3]));
    net.cut_off(&[3]);
    assert!(net.signs(0, 100));
    net.cut_off(&[]);
    net.nodes[1].kept.clear();
    (0..4).for_each(|node| net.restart(node, node));
    net.run(1000);
    [0, 2, 3].into_iter().for_each(|node| net.add_later_epoch(node, &[1, 2, 3]));
    net.run(5000);
    net.add_later_epoch(1, &[1, 2, 3]);
    assert!((0..8).all(|_| !net.signs(0, 100)));
    assert!(net.signs(0, 101));
}

// Bug 3664.
#[test]
fn what_a_keeper_has_learnt_outlasts_a_restart_although_a_coming_epoch_keeps_it_in_doubt() {
    let mut net = started(ValidatorFile { last_slot: Some(Slot(49)), ..by_consensus([1; 2]) });
    net.add_later_epoch(0, &[1, 2, 3]);
    for node in [1, 0] {
        net.restart_with(node, LOSSES[2]);
        net.add_later_epoch(node, &[1, 2, 3]);
        net.run(8000);
    }
    assert!(net.signs(0, 5));
    for node in [1, 0] {
        net.restart(node, node);
        net.add_later_epoch(node, &[1, 2, 3]);
    }
    assert_eq!([5, 6].map(|slot| net.signs(0, slot)), [false, true]);
}

/// Two validators, of which these lose their files in turn while they hold an epoch with two more that are not up.
fn after_losses_before_a_larger_epoch(losers: &[usize]) -> Net {
    let mut net = started(ValidatorFile { last_slot: Some(Slot(49)), ..by_consensus([1; 2]) });
    (0..2).for_each(|node| net.add_later_epoch(node, &[1, 2, 3]));
    for &node in losers {
        net.restart_with(node, Vec::clear);
        net.add_later_epoch(node, &[1, 2, 3]);
        net.run(5000);
    }
    net
}

fn start_newcomer(net: &mut Net) {
    let node = net.boot(2);
    net.nodes.push(node);
    net.add_later_epoch(2, &[1, 2, 3]);
}

// Bug 3743.
#[test]
fn keepers_that_lose_their_files_in_turn_sign_in_a_coming_epoch_once_three_of_its_four_are_up() {
    for losers in [&[0, 1][..], &[1, 0], &[0, 1, 0], &[1, 0, 1]] {
        let mut net = after_losses_before_a_larger_epoch(losers);
        assert_eq!(net.doubt(1), None, "{losers:?}: it has learnt all that it can");
        for node in 0..2 {
            net.restart(node, node);
            net.add_later_epoch(node, &[1, 2, 3]);
        }
        start_newcomer(&mut net);
        assert!((50..56).any(|slot| net.signs(0, slot)), "{losers:?}");
    }
}

#[test]
fn keepers_that_a_coming_epoch_holds_in_doubt_have_nothing_to_learn_of_the_epochs_after_it() {
    let mut net = after_losses_before_a_larger_epoch(&[0, 1]);
    for node in 0..2 {
        net.restart(node, node);
        net.add_later_epoch(node, &[1, 2, 3]);
    }
    start_newcomer(&mut net);
    for node in 0..3 {
        net.nodes[node].core.add_epoch(net.now, epoch(1000, 1999, &[1, 2, 3])).unwrap();
    }
    assert!((1000..1006).any(|slot| net.signs(0, slot)));
}

// Bug 3801.
#[test]
fn an_absent_leader_holds_no_keeper_in_doubt_about_the_others_slots_in_later_epochs() {
    let mut file = ValidatorFile { last_slot: Some(Slot(49)), ..by_consensus([70, 10, 10, 10]) };
    file.validators.iter_mut().for_each(|it| it.books_slots = true);
    let later = EpochSpec::new(Slot(50)..=Slot(999), file.validators.clone());
    let mut net = started(file);
    net.cut_off(&[3]);
    for node in 0..2 {
        net.restart_with(node, LOSSES[2]);
        net.run(8000);
    }
    (0..3).for_each(|node| net.nodes[node].core.add_epoch(net.now, later.clone()).unwrap());
    assert!((50..56).any(|slot| net.signs(0, slot)));
}

#[test]
fn what_a_keeper_has_learnt_of_one_leader_ends_no_doubt_about_anothers_later_epochs() {
    let mut file = ValidatorFile { last_slot: Some(Slot(49)), ..by_consensus([1; 4]) };
    file.validators[3].books_slots = true;
    let mut net = started(file);
    (0..3).for_each(|node| net.add_later_epoch(node, &[1, 2, 3]));
    assert!(net.signs(0, 100));
    net.cut_off(&[2]);
    (0..2).for_each(|node| net.restart_with(node, Vec::clear));
    net.run(8000);
    [0, 1, 3].into_iter().for_each(|node| net.add_later_epoch(node, &[1, 2, 3]));
    assert!((0..8).all(|_| !net.signs(0, 100)));
}

/// Node 0 signs slot 100, of the second epoch, which node 3 misses. Then node 2 is down, and node 1 has lost its file.
fn after_a_loss_in_the_second_epoch(stakes: &[u64], bookers: usize) -> (Net, EpochSpec) {
    let mut file = ValidatorFile { last_slot: Some(Slot(49)), ..by_consensus(stakes.to_vec()) };
    file.validators.iter_mut().take(bookers).for_each(|it| it.books_slots = true);
    let later = EpochSpec::new(Slot(50)..=Slot(999), file.validators.clone());
    let mut net = started(file);
    for node in (0..stakes.len()).filter(|&it| it != 3) {
        net.nodes[node].core.add_epoch(net.now, later.clone()).unwrap();
    }
    net.cut_off(&[3]);
    assert!(net.signs(0, 100));
    net.cut_off(&[2]);
    net.restart_with(1, LOSSES[2]);
    (net, later)
}

// Bug 3840.
#[test]
fn a_keeper_heeds_the_later_epoch_of_a_small_member_on_whose_answer_it_has_recovered() {
    // First the leader's record stands in. Then the leader has forgotten, and a small keeper completes the third.
    for (stakes, has_forgotten) in [(&[1, 10, 10, 10][..], false), (&[1, 34, 30, 32, 4], true)] {
        for (bookers, restarts) in [(1, false), (4, false), (1, true), (4, true)] {
            let (mut net, later) = after_a_loss_in_the_second_epoch(stakes, bookers);
            if has_forgotten {
                net.restart_with(0, LOSSES[2]);
            }
            net.run(8000);
            if restarts {
                net.cut_off(&[0, 2]);
                net.restart(1, 1);
                net.run(8000);
                net.cut_off(&[2]);
            }
            net.restart(0, 0);
            for node in [0, 1, 3] {
                net.nodes[node].core.add_epoch(net.now, later.clone()).unwrap();
            }
            assert!((0..8).all(|_| !net.signs(0, 100)), "{stakes:?}, {bookers}, {restarts}");
            assert!(net.signs(0, 101), "{stakes:?}, {bookers}, {restarts}");
        }
    }
}

#[test]
fn a_small_member_that_names_an_epoch_which_never_comes_keeps_no_keeper_in_doubt() {
    for down in [&[][..], &[3]] {
        let stakes = [700, 100, 100, 90, 1];
        let file = ValidatorFile { last_slot: Some(Slot(49)), ..by_consensus(stakes) };
        let mut net = started(file.clone());
        let never = EpochSpec::new(Slot(50)..=Slot(1 << 40), file.validators);
        net.nodes[4].core.add_epoch(net.now, never).unwrap();
        net.cut_off(down);
        for node in [1, 2] {
            net.restart_with(node, LOSSES[2]);
            net.run(8000);
            let is_sound = |it: &_| matches!(it, KeptLine::Heading(it) if it.doubt.is_none());
            assert!(net.nodes[node].kept.iter().any(is_sound), "{down:?}, {node}");
        }
        assert!(net.signs(0, 5));
    }
}

#[test]
fn the_word_that_a_leader_and_a_keeper_keep_of_each_other_has_the_slots_that_were_signed() {
    for losers in [[0, 1], [1, 0]] {
        let mut net = started(by_consensus([1; 4]));
        net.cut_off(&[3]);
        assert!(net.signs(0, 5));
        net.cut_off(&[2, 3]);
        for node in losers {
            net.restart_with(node, LOSSES[2]);
            net.run(5000);
        }
        net.cut_off(&[2]);
        assert!((0..8).all(|_| !net.signs(0, 5)), "{losers:?}");
        assert!(net.signs(0, 6), "{losers:?}");
    }
}

// Bug 3741.
#[test]
fn on_the_clock_a_large_leader_that_has_gone_back_with_a_keeper_does_not_tell_it_the_time() {
    for stakes in [[55, 15, 15, 15], [55, 28, 15, 2]] {
        let mut net = started(on_clock(stakes));
        net.cut_off(&[3]);
        net.run_to_slot(19);
        let right = net.cluster.clone();
        net.cluster = (*right).clone().with_wall_offset(WallOffset::from_ms(-4000)).into();
        net.cut_off(&[0, 1]);
        [0, 1].into_iter().for_each(|node| net.restart(node, node));
        net.cluster = right;
        net.run(3500);
        net.cut_off(&[2]);
        let again = net.nodes[0].core.link().cluster().clock().start(Slot(20));
        net.run((again - net.now).as_millis() as u64);
        let outcome = net.attempt(0, 20);
        assert!(matches!(outcome, Err(NotBooked(..))), "{stakes:?}: {outcome:?}");
    }
}

// Bug 3668.
#[test]
fn on_the_clock_a_keeper_that_has_started_books_only_once_two_thirds_have_told_the_time() {
    let mut net = started(on_clock([1; 4]));
    net.cut_off(&[2, 3]);
    net.restart(1, 1);
    net.run(5000);
    assert_eq!(net.count(1, Counter::BookingsKept), 0);
    net.cut_off(&[3]);
    net.run_to_slot(24);
    assert!(net.signs(0, 24));
}

#[test]
fn a_keeper_is_in_doubt_in_a_new_term_since_another_host_may_have_kept_meanwhile() {
    let mut net = started(by_consensus([1; 4]));
    net.restart(1, 1);
    net.nodes[1].core.link_mut().env.term = 7;
    net.run(1000);
    assert_eq!(net.doubt(1), Some(Doubt::Lost));
    net.run(3000);
    assert_eq!(net.doubt(1), None);
}

#[test]
fn an_answer_from_before_a_keepers_loss_completes_no_booking_after_its_recovery() {
    let mut net = started(by_consensus([1; 4]));
    let copy = net.add_copy(0);
    net.cut_off(&[0, 1]);
    net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
    net.run(500);
    net.cut_off(&[0]);
    net.restart_with(1, LOSSES[1]);
    net.run(5000);
    net.cut_off(&[0, 2]);
    assert!(net.signs(copy, 5));
    assert!((0..8).all(|_| !net.signs(0, 5)));
}

// Bug 3002.
#[test]
fn on_the_clock_a_step_back_of_a_keeper_that_restarts_and_of_the_leader_frees_no_slot() {
    for (step_ms, is_before_restart) in
        [(15_000, false), (8000, false), (2000, true), (4000, true), (15_000, true)]
    {
        let mut net = started(on_clock([1; 4]));
        net.cut_off(&[2]);
        net.run_to_slot(19);
        // It could sign the slot. A block would only come back to the next process, and stop that.
        assert!(
            net.nodes[0].core.broadcast().booking_status(net.nodes[0].core.link()).booked_ahead > 0
        );
        net.cut_off(&[3]);
        let step_back = |net: &mut Net, node: usize| {
            net.nodes[node].core.set_wall_offset(net.now, WallOffset::from_ms(-step_ms));
        };
        let right = net.cluster.clone();
        let behind = (*right).clone().with_wall_offset(WallOffset::from_ms(-step_ms));
        if is_before_restart {
            net.cluster = behind.into();
        }
        [0, 1].into_iter().for_each(|node| net.restart(node, node));
        net.cluster = right;
        net.run(if is_before_restart { 0 } else { 1000 });
        [0, 1].into_iter().for_each(|node| step_back(&mut net, node));
        let again: Time = net.nodes[0].core.link().cluster().clock().start(Slot(20));
        net.run((again - net.now).as_millis() as u64);
        let outcome = net.attempt(0, 20);
        assert!(
            matches!(outcome, Err(NotBooked(..))),
            "{step_ms} ms, {is_before_restart}: {outcome:?}"
        );
    }
}

#[test]
fn a_member_that_tells_a_false_time_delays_a_keeper_by_seconds_at_most() {
    let mut net = started(on_clock([1; 2]));
    net.nodes[0].linked = false;
    net.restart(1, 1);
    let link = net.nodes[1].core.link();
    let echo = link.out.rng.get_seed() ^ net.now.0.rotate_left(32);
    net.run(1);
    net.nodes[0].linked = true;
    let roll = Roll { echo, time: Time(u64::MAX), ..Roll::default() };
    net.say(0, 1, |_| Message::Keeping(0, Keeping::Roll(roll)));
    net.run_to_slot(25);
    assert!(!net.signs(0, 25), "the false time was not heard");
    net.run_to_slot(36);
    assert!(net.signs(0, 36));
}

// Bug 3362.
#[test]
fn the_next_process_signs_what_a_clean_stop_has_left_unused_and_nothing_that_was_signed() {
    let mut net = started(by_consensus([1; 4]));
    (5..9).for_each(|slot| net.nodes[0].core.expect_slot(net.now, Slot(slot)).unwrap());
    assert!(net.signs(0, 5));
    net.stop_cleanly_and_start();
    (1..4).for_each(|node| net.restart(node, node));
    assert_eq!([5, 6].map(|slot| net.signs(0, slot)), [false, true]);

    // One keeper has missed a whole process, and the others restart after they have freed the slot.
    net.cut_off(&[3]);
    net.nodes[0].core.expect_slot(net.now, Slot(7)).unwrap();
    net.run(500);
    net.stop_cleanly_and_start();
    (1..4).for_each(|node| net.restart(node, node));
    net.cut_off(&[2]);
    assert!(net.signs(0, 7));
}

// Bug 3670.
#[test]
fn a_keeper_that_missed_a_release_and_then_recovers_can_still_free_the_slot() {
    let mut net = started(by_consensus([1; 4]));
    net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
    net.run(500);
    net.cut_off(&[1]);
    net.stop_cleanly_and_start();
    net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
    net.run(500);
    net.cut_off(&[]);
    net.restart_with(1, |file| file.push(KeptLine::Found(Doubt::Lost)));
    net.run(5000);
    net.cut_off(&[3]);
    net.stop_cleanly_and_start();
    assert!(net.signs(0, 5));
}

// Bug 3670.
#[test]
fn a_slot_on_which_an_old_copy_and_the_leader_differ_is_free_once_both_have_been_given_back() {
    for (count, down) in [(2, &[][..]), (4, &[3])] {
        for is_signed in [false, true] {
            let mut net = started(by_consensus(vec![1; count]));
            net.cut_off(down);
            net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
            net.run(500);
            let copy = net.nodes[1].kept.clone();
            net.stop_cleanly_and_start();
            net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
            net.run(1500);
            net.nodes[1].kept = copy;
            net.restart_with(1, |file| file.push(KeptLine::Found(Doubt::Lost)));
            net.run(5000);
            net.restart(1, 1);
            let mut unused =
                net.nodes[0].core.broadcast().unused_bookings(net.nodes[0].core.link());
            // If the second process signs, only the first one's booking can be given back.
            if is_signed {
                assert!(net.signs(0, 5));
                unused.remove(0);
            }
            net.restart(0, 0);
            net.nodes[0].core.give_back(unused);
            net.run(1000);
            assert_eq!(net.signs(0, 5), !is_signed, "{count} validators");
        }
    }
}

#[test]
fn a_request_that_has_waited_for_the_roll_is_not_booked_after_its_release() {
    let mut net = started(by_consensus([1; 4]));
    net.cut_off(&[0, 1]);
    net.restart(1, 1);
    net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
    net.run(500);
    let unused = net.nodes[0].core.broadcast().unused_bookings(net.nodes[0].core.link());
    net.restart(0, 0);
    net.run(500);
    net.say(0, 1, |_| Message::Keeping(7, Keeping::Release(unused)));
    net.run(100);
    net.cut_off(&[3]);
    net.run(2000);
    assert!(net.signs(0, 5));
}

#[test]
fn a_release_that_comes_again_frees_no_slot_that_has_been_booked_since() {
    let mut net = started(by_consensus([1; 2]));
    net.nodes[0].core.expect_slot(net.now, Slot(5)).unwrap();
    net.run(500);
    let unused = net.nodes[0].core.broadcast().unused_bookings(net.nodes[0].core.link());
    net.stop_cleanly_and_start();
    assert!(net.signs(0, 5));
    net.restart(0, 0);
    net.nodes[0].core.give_back(unused);
    net.nodes[0].core.open_slot(net.now, Slot(5), key(0).public()).unwrap();
    assert_eq!(net.attempt(0, 5), Err(NotBooked(Slot(5), Refused)));
}

#[test]
fn among_many_with_loss_a_keeper_recovers_and_takes_no_liars_bar() {
    let mut file = by_consensus([1; 100]);
    file.validators.iter_mut().take(5).for_each(|it| it.books_slots = true);
    let mut net = started(file);
    assert!(net.signs(0, 5));
    let page = PageName { key: key(0).public(), is_of_first_epoch: true };
    for liar in (2..90).step_by(8) {
        net.nodes[liar].kept.push(KeptLine::Barred(page, Slot(1 << 60)));
        net.restart(liar, liar);
    }
    net.loss = 0.15;
    net.cut_off(&Vec::from_iter(90..100));
    net.restart_with(1, Vec::clear);
    net.run(10_000);
    assert_eq!(net.doubt(1), None);
    let kept = &net.nodes[1].kept;
    assert!(kept.contains(&KeptLine::Barred(page, Slot(0))));
    assert!(
        kept.iter().any(|it| matches!(it, KeptLine::Booked(name, Slot(5), _) if *name == page))
    );
}
