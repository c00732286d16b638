//! A copy of a folder whose proofs are older than the rest.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::{Dropped, Recovered, Write};
use kestrel_shred::{BlockId, BlockRef, PublicKey, Slot};
use kestrel_store::{Access, Disk, Store};
use kestrel_testkit::{FrailDisk, Image};

use crate::blocks::*;

fn open_on(disk: &FrailDisk) -> (Store, Recovered) {
    Store::open_on(Arc::new(disk.clone()), Path::new("/data"), CLUSTER).unwrap()
}

fn accusation(slot: u64) -> (Slot, PublicKey) {
    (Slot(slot), leader().public())
}

fn keep(slot: u64) -> Write {
    Write::Proof(proof(slot))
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

// Bugs 153 and 210.
#[test]
fn a_proof_counts_whatever_marks_an_earlier_build_has_left_of_it() {
    // Those builds recorded a proof that was voided or set aside as a cell of one of these kinds.
    for kind in [3, 5, 6] {
        let disk = FrailDisk::default();
        let mut store = open_on(&disk).0;
        apply(&mut store, &[keep(1)]);
        let older = disk.machine().image.clone();
        let as_cell = BlockRef { slot: Slot(1), id: BlockId(leader().public().0) };
        apply(
            &mut store,
            &[Write::Drop(vec![Dropped::Pruned(as_cell)]), Write::ForgetEpochs(Slot(100))],
        );
        let copy = with_parts_of(&older, &["proofs", "epoch-list"], &disk);
        let identity = disk.machine().image.read(Path::new("/data/identity")).to_vec();
        let json = identity.split(|&byte| byte == 0).next().unwrap();
        let salt =
            serde_json::from_slice::<serde_json::Value>(json).unwrap()["salt"].as_u64().unwrap();
        copy.machine().image.edit(Path::new("/data/dropped"), |cell| {
            cell[0] = kind;
            let salted = [&salt.to_le_bytes(), &cell[..60]].concat();
            let sum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &salted) as u32;
            cell[60..64].copy_from_slice(&sum.to_le_bytes());
        });
        for mark in ["doubted", "later"] {
            let path = format!("/data/proofs/{mark}-1-{}", leader().public());
            copy.open(Path::new(&path), Access::Write).unwrap();
        }
        let (store, recovered) = open_on(&copy);
        assert_eq!((recovered.proofs, recovered.dropped), (vec![accusation(1)], vec![]));
        assert_eq!(store.reader().read_proof(Slot(1), leader().public()).unwrap(), Some(proof(1)));
    }
}
