//! Verifying a folder and its archive from outside.

use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::Write;
use kestrel_shred::Slot;
use kestrel_store::{Error, Flaw, Reader, Recovery};
use kestrel_testkit::{FrailDisk, flipped};

use super::{Rig, history};
use crate::blocks::{Block, SET, apply, epoch, prune};
use crate::folders::DATA;
use crate::recovery::without_caches;

impl Rig {
    /// A reader as another process has it.
    fn outsider(&self) -> Reader {
        let reader = Reader::open_on(Arc::new(self.frail.disk.clone()), DATA.as_ref()).unwrap();
        reader.set_archive(Arc::new(self.archive.clone()));
        reader
    }

    fn flaws(&self) -> Vec<Flaw> {
        self.outsider().with_archive().verify(&|_| None).flaws
    }
}

/// Its first objects hold no block.
fn after_pruned_forks() -> Rig {
    let mut rig = Rig::holding(&[]);
    for fork in (50..53).map(|slot| Block::new(slot, None, 3 * SET)) {
        apply(&mut rig.frail.store, &[fork.writes(), vec![prune([&fork])]].concat());
    }
    rig.root(&history()[..10]);
    rig.settle();
    rig
}

// Bugs 708 and 784.
#[test]
fn every_object_that_is_lost_or_cut_short_or_changed_is_named() {
    let rig = after_pruned_forks();
    assert!(rig.objects().len() > 5 && rig.flaws().is_empty());
    for name in rig.objects() {
        let sound = rig.archive.shelf().objects.remove(&name).unwrap();
        for harmed in [None, Some(sound.slice(..sound.len() - 1)), Some(flipped(&sound, 0))] {
            rig.archive.shelf().objects.extend(harmed.map(|it: Bytes| (name.clone(), it)));
            let flaws = rig.flaws();
            assert!(flaws.iter().any(|it| it.to_string().contains(&name)), "{name}: {flaws:?}");
        }
        rig.archive.shelf().objects.insert(name, sound);
    }
}

#[test]
fn an_adoption_accepts_lost_and_damaged_objects_for_good() {
    let rig = after_pruned_forks();
    let names = rig.objects();
    rig.archive.shelf().objects.remove(&names[0]);
    rig.archive.shelf().objects.entry(names[1].clone()).and_modify(|it| *it = flipped(it, 0));
    assert_eq!(rig.flaws().len(), 2);
    let mut image = rig.frail.image();
    for adopts in [true, false, false] {
        let (disk, archive) = (FrailDisk::new(image), Arc::new(rig.archive.clone()));
        let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
        match adopts {
            true => _ = recovery.adopt_archive(archive).unwrap(),
            false => recovery.set_archive(archive).unwrap(),
        }
        recovery.run(|_, _| ()).unwrap();
        image = disk.machine().image.clone();
        let flaws = rig.restart_on(image.clone()).flaws();
        assert!(flaws.is_empty(), "{flaws:?}");
        image = if adopts { image } else { without_caches(image) };
    }
}

// Bug 783.
#[test]
fn what_a_running_node_moves_or_prunes_or_merges_during_the_check_is_no_flaw() {
    let (blocks, fork) = (history(), Block::new(90, None, 3 * SET));
    let mut rig = Rig::having_moved(&blocks[..20]);
    apply(&mut rig.frail.store, &fork.writes());
    let outsider = rig.outsider();
    apply(&mut rig.frail.store, &[prune([&fork])]);
    for later in [&blocks[20..24], &blocks[24..]] {
        rig.root(later);
        rig.settle();
        for reader in [outsider.with_archive(), outsider.clone()] {
            let report = reader.verify(&|_| None);
            assert!(report.flaws.is_empty(), "{report:?}");
            assert_eq!(report.blocks + report.archived, 20);
        }
    }
}

#[test]
fn damage_is_found_although_the_node_goes_on_during_the_check() {
    let blocks = history();
    let mut rig = Rig::having_moved(&blocks[..20]);
    let (outsider, damaged) = (rig.outsider().with_archive(), blocks[19].info.block);
    let (file, bytes) = rig.reader.locate(damaged).unwrap().remove(0);
    rig.frail.disk.machine().image.edit(&file, |it| it[bytes.start as usize] ^= 1);
    rig.root(&blocks[20..24]);
    rig.settle();
    let flaws = outsider.verify(&|_| None).flaws;
    assert!(
        matches!(flaws[..], [Flaw::Unreadable(Error::Damaged(it))] if it == damaged),
        "{flaws:?}"
    );
}

// Bug 1054.
#[test]
fn an_epoch_that_is_forgotten_during_the_check_is_no_flaw_although_one_look_at_the_folder_fails() {
    let mut rig = Rig::holding(&[]);
    apply(&mut rig.frail.store, &[Write::Epoch(epoch(1))]);
    let outsider = rig.outsider();
    apply(&mut rig.frail.store, &[Write::ForgetEpochs(Slot(2))]);
    for nth in 0..60 {
        let failing = rig.frail.disk.machine().reads + nth;
        rig.frail.disk.machine().failing_reads = failing..failing + 4;
        let flaws = outsider.verify(&|_| None).flaws;
        assert!(!matches!(flaws[..], [Flaw::LostRecords(_)]), "{nth}: {flaws:?}");
    }
}

// Bug 1344.
#[test]
fn an_archive_that_the_node_would_refuse_is_a_flaw_although_every_object_is_sound() {
    let rig = after_pruned_forks();
    rig.archive.shelf().objects.remove("identity").unwrap();
    assert!(matches!(rig.flaws()[..], [Flaw::Unreadable(Error::WrongArchive(_))]));
}
