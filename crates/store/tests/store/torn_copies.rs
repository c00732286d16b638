//! A copy of a folder whose proofs are older than the rest.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::{Dropped, Ground, KEPT_EPOCHS, Recovered, Write};
use kestrel_shred::{BlockRef, PublicKey, Slot};
use kestrel_store::{Access, Disk, Store};
use kestrel_testkit::{FrailDisk, Image};

use crate::blocks::*;

fn open_on(disk: &FrailDisk) -> (Store, Recovered) {
    Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap()
}

fn accusation(slot: u64) -> (Slot, PublicKey) {
    (Slot(slot), leader().public())
}

fn void(slot: u64) -> Write {
    Write::Drop(vec![Dropped::ProofVoided(Slot(slot), leader().public())])
}

fn keep(slot: u64) -> Write {
    Write::Proof(proof(slot), Ground::File)
}

/// A copy of `disk` in which these parts are those of `older`.
fn with_parts_of(older: &Image, parts: &[&str], disk: &FrailDisk) -> FrailDisk {
    let is_part = |path: &PathBuf| parts.iter().any(|it| path.starts_with(format!("/data/{it}")));
    let paths = |image: &Image| Vec::from_iter(image.files().into_keys().filter(is_part));
    let mut image = disk.machine().image.after_power_cut(0);
    paths(&image).iter().for_each(|path| image.lose(path));
    let copy = FrailDisk::new(image);
    for path in paths(older) {
        copy.open(&path, Access::Write).unwrap();
        copy.machine().image.edit(&path, |bytes| *bytes = older.read(&path).to_vec());
    }
    copy
}

/// Drops so much that the log forgets whatever it had.
fn fill_the_log() -> Write {
    let later = (0..Dropped::KEPT as u64).map(|it| Dropped::Pruned(BlockRef::made_up(Slot(it), 0)));
    Write::Drop(later.collect())
}

// Bug 153.
#[test]
fn an_old_copy_of_a_proof_that_has_been_voided_or_doubted_is_in_doubt_after_its_epoch_is_forgotten()
{
    for (is_full, restarts) in [(false, false), (true, false), (true, true)] {
        let disk = FrailDisk::default();
        let mut store = open_on(&disk).0;
        apply(&mut store, &[1, 2, 3, 4].map(keep));
        let older = disk.machine().image.clone();
        apply(&mut store, &[Write::DoubtProofs(vec![accusation(2)]), void(4), keep(4)]);
        disk.machine().is_full = is_full;
        apply(&mut store, &[void(3)]);
        disk.machine().is_full = false;
        if restarts {
            drop(store);
            store = open_on(&disk).0;
        }
        apply(&mut store, &[fill_the_log(), Write::ForgetEpochs(Slot(100))]);
        let recovered = open_on(&with_parts_of(&older, &["proofs"], &disk)).1;
        assert_eq!(recovered.proofs, [1, 2, 3, 4].map(accusation));
        assert_eq!(recovered.doubted_proofs, [2, 3].map(accusation));
    }
}

/// A copy whose proofs and list of epochs are from before the proofs of slots 2 and 3 were voided. The second has been
/// written again since, and then came the `later` writes.
fn with_old_proofs_and_list(has_list: bool, later: &[Write]) -> FrailDisk {
    let disk = FrailDisk::default();
    let mut store = open_on(&disk).0;
    apply(&mut store, &[1, 2, 3].map(keep));
    apply(&mut store, &Vec::from_iter(has_list.then(|| Write::Epoch(epoch(1)))));
    let older = disk.machine().image.clone();
    apply(&mut store, &[void(2), void(3), keep(3), Write::ForgetEpochs(Slot(100))]);
    apply(&mut store, later);
    with_parts_of(&older, &["proofs", "epoch-list"], &disk)
}

// Bug 210.
#[test]
fn a_voided_proof_does_not_count_although_the_list_of_epochs_is_as_old_as_its_copy_or_lost() {
    for has_list in [true, false] {
        let copy = with_old_proofs_and_list(has_list, &[]);
        let (mut store, recovered) = open_on(&copy);
        assert_eq!(recovered.proofs, [1, 3].map(accusation));
        assert_eq!(recovered.doubted_proofs, []);
        assert_eq!(recovered.dropped, [Dropped::ProofVoided(Slot(2), leader().public())]);
        // Once the log has forgotten it, the proof is in doubt until it is written.
        apply(&mut store, &[fill_the_log()]);
        drop(store);
        let (mut store, recovered) = open_on(&copy);
        assert_eq!(recovered.doubted_proofs, [accusation(2)]);
        apply(&mut store, &[keep(2)]);
        drop(store);
        assert_eq!(open_on(&copy).1.doubted_proofs, []);
    }
}

// Bug 210.
#[test]
#[should_panic(expected = "the false proof counts")]
fn a_voided_proof_does_not_count_although_the_log_has_forgotten_it_too() {
    let recovered = open_on(&with_old_proofs_and_list(true, &[fill_the_log()])).1;
    let is_held = recovered.proofs.contains(&accusation(2));
    assert!(
        !is_held || recovered.doubted_proofs.contains(&accusation(2)),
        "the false proof counts"
    );
}

// Bug 210.
#[test]
fn a_proof_that_an_earlier_build_has_voided_and_written_again_still_counts() {
    let disk = FrailDisk::default();
    let mut store = open_on(&disk).0;
    apply(&mut store, &[keep(1), void(1)]);
    let voided = disk.machine().image.clone();
    apply(&mut store, &[keep(1)]);
    let copy = with_parts_of(&voided, &["dropped"], &disk);
    // That build left its entry in the log, as one of kind 3.
    let identity = disk.machine().image.read(Path::new("/data/identity")).to_vec();
    let json = identity.split(|&byte| byte == 0).next().unwrap();
    let salt = serde_json::from_slice::<serde_json::Value>(json).unwrap()["salt"].as_u64().unwrap();
    copy.machine().image.edit(Path::new("/data/dropped"), |cell| {
        cell[0] = 3;
        let salted = [&salt.to_le_bytes(), &cell[..60]].concat();
        let sum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &salted) as u32;
        cell[60..64].copy_from_slice(&sum.to_le_bytes());
    });
    let recovered = open_on(&copy).1;
    assert_eq!((recovered.proofs, recovered.doubted_proofs), (vec![accusation(1)], vec![]));
    assert_eq!(recovered.dropped, []);
    // The entry is sound, and is replayed if the proof is not held.
    let recovered = open_on(&with_parts_of(&voided, &["proofs"], &copy)).1;
    assert_eq!(recovered.dropped, [Dropped::ProofVoided(Slot(1), leader().public())]);
}

// Bug 149.
#[test]
fn no_power_cut_leaves_a_proof_without_the_mark_of_what_let_it_in() {
    let disk = FrailDisk::default();
    let mut store = open_on(&disk).0;
    disk.machine().history = Some(Vec::new());
    apply(&mut store, &[Write::Proof(proof(1), Ground::Other)]);
    let history = disk.machine().history.take().unwrap();
    for (image, seed) in history.iter().flat_map(|image| (0..8).map(move |seed| (image, seed))) {
        let recovered = open_on(&FrailDisk::new(image.after_power_cut(seed))).1;
        assert!(recovered.proofs.iter().eq(&recovered.proofs_beyond_file));
    }
}

#[test]
fn a_start_marks_the_proofs_that_an_earlier_build_has_kept_in_a_later_epoch() {
    let disk = FrailDisk::default();
    apply(&mut open_on(&disk).0, &[keep(1), keep(7), Write::Epoch(epoch(5))]);
    assert_eq!(open_on(&disk).1.proofs_beyond_file, [accusation(7)].into());
    // The mark outlasts the epoch.
    let mut image = disk.machine().image.clone();
    ["/data/epochs/5", "/data/epoch-list"].iter().for_each(|path| image.lose(Path::new(path)));
    assert_eq!(open_on(&FrailDisk::new(image)).1.proofs_beyond_file, [accusation(7)].into());
}

#[test]
fn an_upgrade_without_the_list_of_epochs_marks_its_proofs_although_its_first_start_cannot() {
    let disk = FrailDisk::default();
    let epochs = (10..=10 + KEPT_EPOCHS as u64).map(|first| Write::Epoch(epoch(first)));
    apply(&mut open_on(&disk).0, &Vec::from_iter(epochs.chain([keep(7)])));
    let mut image = disk.machine().image.clone();
    image.edit(Path::new("/data/identity"), |bytes| {
        *bytes = crate::damage::identity_page_of_format(bytes, 5).repeat(2);
    });
    image.lose(Path::new("/data/epoch-list"));
    let copy = FrailDisk::new(image);
    copy.machine().history = Some(Vec::new());
    drop(open_on(&copy));
    for image in copy.machine().history.take().unwrap() {
        let marked = open_on(&FrailDisk::new(image.after_power_cut(0))).1.proofs_beyond_file;
        assert!(marked.contains(&accusation(7)), "the proof is taken for the file's");
    }
}

#[test]
fn the_marks_that_an_upgrade_could_not_make_come_before_its_next_epoch() {
    let disk = FrailDisk::default();
    let epochs = (10..=10 + KEPT_EPOCHS as u64).map(|first| Write::Epoch(epoch(first)));
    apply(&mut open_on(&disk).0, &Vec::from_iter(epochs.chain([keep(7)])));
    let mut image = disk.machine().image.clone();
    image.edit(Path::new("/data/identity"), |bytes| {
        *bytes = crate::damage::identity_page_of_format(bytes, 5).repeat(2);
    });
    image.lose(Path::new("/data/epoch-list"));
    for next in [Write::Epoch(epoch(1_000)), Write::ForgetEpochs(Slot(11))] {
        let copy = FrailDisk::new(image.clone());
        copy.machine().is_full = true;
        let mut store = open_on(&copy).0;
        copy.machine().is_full = false;
        apply(&mut store, &[next]);
        let after = FrailDisk::new(copy.machine().image.after_power_cut(0));
        assert!(
            after
                .machine()
                .image
                .files()
                .keys()
                .any(|it| it.to_string_lossy().contains("later-7-"))
        );
        assert!(open_on(&after).1.proofs_beyond_file.contains(&accusation(7)));
    }
}

#[test]
fn an_upgrade_without_the_list_of_epochs_takes_no_proof_of_a_forgotten_epoch_for_the_files() {
    for (epochs, is_list_lost) in [(KEPT_EPOCHS + 1, true), (KEPT_EPOCHS + 1, false), (1, true)] {
        let disk = FrailDisk::default();
        let epochs_from_10 = (10..10 + epochs as u64).map(|first| Write::Epoch(epoch(first)));
        apply(&mut open_on(&disk).0, &Vec::from_iter(epochs_from_10.chain([keep(7)])));
        let mut image = disk.machine().image.clone();
        image.edit(Path::new("/data/identity"), |bytes| {
            *bytes = crate::damage::identity_page_of_format(bytes, 5).repeat(2);
        });
        if is_list_lost {
            image.lose(Path::new("/data/epoch-list"));
        }
        // Only a folder with that many epochs can have forgotten one, and only its list says that it has not.
        let (copy, may_have_forgotten) = (FrailDisk::new(image), is_list_lost && epochs > 1);
        for _ in 0..2 {
            let marked = open_on(&copy).1.proofs_beyond_file;
            assert_eq!(marked.contains(&accusation(7)), may_have_forgotten);
        }
    }
}
