//! Making a folder, telling what it is, and what happens when it goes away.

use std::fs;
use std::sync::Arc;

use kestrel_protocol::Write;
use kestrel_shred::Slot;
use kestrel_store::{Disk, Error, OsDisk, Reader, Recovery, Store};
use kestrel_testkit::FrailDisk;
use tempfile::tempdir;

use crate::blocks::{CLUSTER, SET, apply, chain, root, store_rooted};
use crate::folders::{DATA, Frail, folder_with, open, try_open};

#[test]
fn opening_makes_no_folder_and_formatting_overwrites_none() {
    let dir = tempdir().unwrap();
    for path in [dir.path().into(), dir.path().join("absent")] {
        assert!(matches!(Store::open(&path, CLUSTER), Err(Error::Unformatted(_))));
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    assert!(open(dir.path()).0.is_new() && !open(dir.path()).0.is_new());
    fs::remove_file(dir.path().join("identity")).unwrap();
    assert!(matches!(Store::open(dir.path(), CLUSTER), Err(Error::LostIdentity(_))));
    assert!(matches!(
        Store::format(Arc::new(OsDisk), dir.path(), CLUSTER),
        Err(Error::Formatted(_))
    ));
}

#[test]
fn formatting_that_fails_or_is_cut_short_at_any_step_can_be_repeated() {
    let format = |disk: &FrailDisk| Store::format(Arc::new(disk.clone()), DATA.as_ref(), CLUSTER);
    let whole = FrailDisk::default();
    whole.machine().history = Some(Vec::new());
    format(&whole).unwrap();
    let history = whole.machine().history.take().unwrap();
    for (step, image) in history.into_iter().enumerate() {
        let failed = FrailDisk::default();
        failed.machine().failing = step..step + 1;
        assert!(format(&failed).is_err());
        let cut = (0..8).map(|seed| image.after_power_cut(seed));
        for disk in cut.chain([image.clone()]).map(FrailDisk::new).chain([failed]) {
            assert!(matches!(format(&disk), Ok(()) | Err(Error::Formatted(_))));
            let blocks = chain(0..1, None, 10);
            store_rooted(&mut try_open(&disk).unwrap().0, &blocks);
            let image = disk.machine().image.after_power_cut(0);
            assert_eq!(Frail::open(image).recovered.root(), Some(blocks[0].info.block));
        }
    }
}

#[test]
fn a_folder_of_another_format_is_refused_and_an_old_one_names_the_migration() {
    for (format, advice) in
        [(3, "only format 7"), (4, "migrate"), (6, "migrate"), (8, "only format 7")]
    {
        let json = format!(r#"{{"format":{format}}}"#).into_bytes();
        let len = (json.len() as u32).to_le_bytes();
        let sum = |bytes: &[u8]| crc_fast::crc32_iscsi(&[&[0; 8], bytes].concat()).to_le_bytes();
        let page = [&json[..], &vec![0; 4084 - json.len()], &len, &sum(&json), &sum(&len)].concat();
        let dir = tempdir().unwrap();
        fs::write(dir.path().join("identity"), page.repeat(2)).unwrap();
        let error = Store::open(dir.path(), CLUSTER).unwrap_err().to_string();
        assert!(error.contains(advice), "{error}");
        assert_eq!(OsDisk.list(dir.path()).unwrap(), ["identity"]);
    }
}

/// Renaming the folder, and leaving an empty one in its place, is what a lazy unmount looks like.
#[test]
fn nothing_is_acknowledged_that_was_written_under_the_mount_point_of_the_data_folder() {
    let dir = tempdir().unwrap();
    let [path, away] = ["data", "away"].map(|name| dir.path().join(name));
    let blocks = chain(0..4, None, 5000);
    let (mut store, _) = open(&path);
    store_rooted(&mut store, &blocks[..2]);
    apply(&mut store, &[Write::Lead(Slot(1))]);

    fs::rename(&path, &away).and_then(|()| fs::create_dir(&path)).unwrap();
    let is_led = store.apply(&[Write::Lead(Slot(2))])[0].is_ok();
    let writes = [blocks[2].writes(), blocks[3].writes(), vec![root(&blocks)]].concat();
    let is_rooted = store.apply(&writes).iter().all(Result::is_ok);
    drop(store);
    fs::remove_dir_all(&path).and_then(|()| fs::rename(&away, &path)).unwrap();

    let (_, recovered) = open(&path);
    let has_forgotten = !recovered.led.ranges().is_empty() && !recovered.led.contains(Slot(2));
    let has_lost = recovered.root() != Some(blocks[3].info.block);
    assert!(
        !(is_led && has_forgotten || is_rooted && has_lost),
        "slot 2 was recorded and slot 3 rooted, but the store has {:?} and the root {:?}",
        recovered.led,
        recovered.root(),
    );
}

#[test]
fn a_store_whose_folder_is_swapped_reads_its_own_changes_neither_and_goes_on_when_it_is_back() {
    let blocks = chain(0..40, None, 10);
    let (other, dir) = (folder_with(&blocks), tempdir().unwrap());
    let [path, away] = ["data", "away"].map(|name| dir.path().join(name));
    let (mut store, _) = open(&path);
    store_rooted(&mut store, &blocks[..2]);

    fs::rename(&path, &away).and_then(|()| fs::rename(other.path(), &path)).unwrap();
    let writes = [blocks[2].writes(), vec![root(&blocks[..3]), Write::Lead(Slot(3))]].concat();
    assert!(store.apply(&writes).iter().all(|it| matches!(it, Err(Error::Displaced(_)))));
    assert!(store.reader().verify(&|_| None).flaws.is_empty());
    let found = Reader::open(&path).unwrap();
    assert_eq!(found.root(), Some(blocks[39].info.block));
    assert!(found.verify(&|_| None).flaws.is_empty());

    fs::rename(&path, other.path()).and_then(|()| fs::rename(&away, &path)).unwrap();
    apply(&mut store, &writes);
    drop(store);
    assert_eq!(open(&path).1.root(), Some(blocks[2].info.block));
}

#[test]
fn nothing_is_acknowledged_in_a_folder_that_has_lost_its_identity() {
    let dir = tempdir().unwrap();
    let (mut store, _) = open(dir.path());
    fs::remove_file(dir.path().join("identity")).unwrap();
    assert!(matches!(store.apply(&[Write::Lead(Slot(1))])[..], [Err(Error::Displaced(_))]));
}

#[test]
fn nothing_is_acknowledged_in_a_segment_that_has_been_removed() {
    let dir = tempdir().unwrap();
    let (mut store, _) = open(dir.path());
    apply(&mut store, &[Write::Lead(Slot(1))]);
    fs::remove_file(dir.path().join("segments/0000000000")).unwrap();
    assert!(store.apply(&[Write::Lead(Slot(2))])[0].is_err());
}

// Bug 824.
#[test]
fn only_its_owner_can_read_the_secret_of_a_new_folder() {
    use std::os::unix::fs::MetadataExt;
    let folder = crate::folders::folder_with(&[]);
    assert_eq!(folder.path().join("identity").metadata().unwrap().mode() & 0o777, 0o600);
}

// Bug 3645.
#[test]
fn a_folder_whose_log_is_a_symbolic_link_is_not_opened() {
    let (folder, other) = (folder_with(&chain(0..3, None, SET)), tempfile::tempdir().unwrap());
    let (segment, moved) = (folder.path().join("segments/0000000000"), other.path().join("moved"));
    fs::rename(&segment, &moved).unwrap();
    std::os::unix::fs::symlink(&moved, &segment).unwrap();
    let refusal = Store::open(folder.path(), CLUSTER).map(drop).unwrap_err();
    assert!(refusal.to_string().contains("symbolic"), "{refusal}");
}

// Bug 3561.
#[test]
fn a_folder_that_shares_its_files_by_hard_links_is_neither_opened_nor_recovered() {
    let (folder, links) = (folder_with(&chain(0..3, None, SET)), tempfile::tempdir().unwrap());
    let link = links.path().join("link");
    for file in ["head", "segments/0000000000"] {
        fs::hard_link(folder.path().join(file), &link).unwrap();
        let opened = Store::open(folder.path(), CLUSTER).map(drop);
        let recovered = Recovery::open(Arc::new(OsDisk), folder.path()).map(drop);
        for refusal in [opened, recovered].map(Result::unwrap_err) {
            assert!(refusal.to_string().contains("hard link"), "{refusal}");
        }
        fs::remove_file(&link).unwrap();
    }
    Store::open(folder.path(), CLUSTER).unwrap();
}
