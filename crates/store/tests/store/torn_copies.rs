//! A copy of a folder whose proofs are older than the rest.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::{Dropped, Ground, Recovered, Write};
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

/// What a start finds on `disk`, once its proofs have been replaced by those of `older`.
fn with_proofs_of(older: &Image, disk: &FrailDisk) -> Recovered {
    let proofs = |image: &Image| -> Vec<PathBuf> {
        image.files().into_keys().filter(|path| path.starts_with("/data/proofs")).collect()
    };
    let mut image = disk.machine().image.after_power_cut(0);
    proofs(&image).iter().for_each(|path| image.lose(path));
    let copy = FrailDisk::new(image);
    for path in proofs(older) {
        copy.open(&path, Access::Write).unwrap();
        copy.machine().image.edit(&path, |bytes| *bytes = older.read(&path).to_vec());
    }
    open_on(&copy).1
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
        let later =
            (0..Dropped::KEPT as u64).map(|it| Dropped::Pruned(BlockRef::made_up(Slot(it), 0)));
        apply(&mut store, &[Write::Drop(later.collect()), Write::ForgetEpochs(Slot(100))]);
        let recovered = with_proofs_of(&older, &disk);
        assert_eq!(recovered.proofs, [1, 2, 3, 4].map(accusation));
        assert_eq!(recovered.doubted_proofs, [2, 3].map(accusation));
    }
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
