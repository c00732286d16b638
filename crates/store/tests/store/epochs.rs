//! An epoch's pages are as safe as a record while it is kept, and go back to the disk afterwards.

use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::{EpochSpec, Write};
use kestrel_shred::Slot;
use kestrel_store::{Flaw, Reader};
use kestrel_testkit::Image;

use crate::blocks::{apply, epoch};
use crate::folders::{DATA, Decay, Frail, PAGE, open, space};
use crate::recovery::{assert_is_refused_unchanged, recover};

const SEGMENT: &str = "/data/segments/0000000000";

fn crowd(slot: u64, members: usize) -> EpochSpec {
    let validators = vec![epoch(slot).validators.remove(0); members];
    EpochSpec { validators, ..epoch(slot) }
}

fn flaws(frail: &Frail) -> Vec<Flaw> {
    frail.store.reader().verify(&|_| None).flaws
}

fn without_checkpoint(mut image: Image) -> Image {
    image.lose("/data/checkpoint".as_ref());
    image
}

// Bug 350.
#[test]
fn what_a_replaced_or_forgotten_epoch_leaves_on_the_disk_does_not_depend_on_its_size() {
    for members in [1, 150, 2000] {
        let mut frail = Frail::new();
        frail.store.set_segment_bytes(u64::MAX);
        let [early, late] = [0..3, 3..9].map(|slots| {
            for slot in slots {
                let add = Write::Epoch(crowd(slot, members));
                for write in [add.clone(), add, Write::ForgetEpochs(Slot(slot))] {
                    apply(&mut frail.store, &[write]);
                }
            }
            frail.image().bytes_under(DATA.as_ref())
        });
        assert!(late <= early + 6 * 3 * PAGE, "a commit leaves more than a page");
    }
}

#[test]
fn the_reserve_for_many_epochs_is_given_back_once_they_are_forgotten() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = open(dir.path());
    (0..20).for_each(|slot| apply(&mut store, &[Write::Epoch(crowd(slot, 2000))]));
    apply(&mut store, &[Write::ForgetEpochs(Slot(20))]);
    store.keeper().step().unwrap();
    assert!(space(dir.path()) < 1_000_000, "{} bytes", space(dir.path()));
}

#[test]
fn a_real_disk_gets_back_the_pages_of_an_epoch_that_was_forgotten_just_before_a_kill() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = open(dir.path());
    store.set_segment_bytes(0);
    apply(&mut store, &[Write::Epoch(crowd(1, 2000))]);
    drop(store.keeper());
    apply(&mut store, &[Write::ForgetEpochs(Slot(2))]);
    drop(store);
    let before = space(dir.path());
    open(dir.path()).0.close();
    assert!(space(dir.path()) + 400_000 < before);
}

#[test]
fn a_power_cut_at_any_step_leaves_both_copies_of_the_confirmed_epochs_or_of_the_next_ones() {
    let [a, b, c, d] = [(1, 70), (1, 600), (2, 40), (2, 90)].map(|(slot, n)| crowd(slot, n));
    let (add, forget) =
        (|it: &EpochSpec| Write::Epoch(it.clone()), |it| Write::ForgetEpochs(Slot(it)));
    let mut frail = Frail::new();
    // Each batch, with what may be found from before it until after it.
    for (batch, states) in [
        (vec![add(&a)], vec![vec![], vec![&a]]),
        (vec![add(&b)], vec![vec![&a], vec![&b]]),
        (vec![add(&c), forget(2), add(&d)], vec![vec![&b], vec![&c], vec![&d]]),
        (vec![add(&c), forget(3)], vec![vec![&d], vec![&c], vec![]]),
    ] {
        frail.disk.machine().history = Some(Vec::new());
        apply(&mut frail.store, &batch);
        let history = frail.disk.machine().history.take().unwrap();
        let during = history.into_iter().map(|image| (image, &states[..]));
        for (image, states) in during.chain([(frail.image(), &states[states.len() - 1..])]) {
            for cut in (0..12).map(|seed| image.after_power_cut(seed)) {
                for found in [Frail::open(cut.clone()), recover(without_checkpoint(cut)).0] {
                    assert!(states.contains(&Vec::from_iter(&found.recovered.epochs)));
                    assert!(flaws(&found).is_empty(), "{:?}", flaws(&found));
                    let again = Frail::open(found.image().after_power_cut(0));
                    assert!(again.recovered.epochs == found.recovered.epochs);
                }
            }
        }
    }
}

#[test]
fn an_epoch_survives_one_bad_sector_and_the_scrub_restores_the_copy() {
    let (mut frail, kept) = (Frail::new(), [crowd(1, 50)]);
    apply(&mut frail.store, &kept.clone().map(Write::Epoch));
    for (page, decay) in (3..7).flat_map(|it| Decay::ALL.map(|decay| (it, decay))) {
        let mut image = frail.image();
        decay.strike(&mut image, SEGMENT.as_ref(), page * PAGE);
        assert_eq!(Frail::open(image.after_power_cut(0)).recovered.epochs, kept);
        assert_eq!(recover(image.clone()).0.recovered.epochs, kept);
        let damaged = Frail::open(image);
        assert_eq!(damaged.recovered.epochs, kept);
        assert!(matches!(damaged.scrub()[..], [Flaw::OneCopy(_)]));
        assert!(flaws(&damaged).is_empty());
    }
}

#[test]
fn a_kept_epoch_that_has_lost_both_copies_does_not_pass_for_a_freed_one() {
    let (mut frail, segment) = (Frail::new(), Path::new(SEGMENT));
    apply(&mut frail.store, &[Write::Epoch(epoch(1)), Write::Epoch(epoch(2))]);
    let mut image = frail.image();
    image.edit(segment, |bytes| bytes[3 * PAGE..5 * PAGE].fill(0));
    assert_is_refused_unchanged(&image, segment);
    let (found, report) = recover(image);
    assert_eq!((found.recovered.epochs, report.incomplete), (vec![epoch(2)], vec![segment.into()]));
}

#[test]
fn a_freed_epoch_is_no_damage_even_to_a_reader_that_was_opened_while_it_was_kept() {
    let mut frail = Frail::new();
    apply(&mut frail.store, &[1, 2].map(|slot| Write::Epoch(crowd(slot, 600))));
    let earlier = Reader::open_on(Arc::new(frail.disk.clone()), DATA.as_ref()).unwrap();
    apply(&mut frail.store, &[Write::Epoch(epoch(2)), Write::ForgetEpochs(Slot(2))]);
    assert!(earlier.verify(&|_| None).flaws.is_empty() && frail.scrub().is_empty());
    let (found, report) = recover(without_checkpoint(frail.image()));
    assert!(report.incomplete.is_empty() && flaws(&found).is_empty());
    assert_eq!(found.recovered.epochs, [epoch(2)]);
}
