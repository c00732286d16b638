//! Archives that are not a folder's own: unmounted, swapped, emptied, or old copies.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use kestrel_shred::Slot;
use kestrel_store::{Archive, ArchiveId, Error, WrongArchive, archive_id, init_archive};
use kestrel_testkit::{FrailArchive, Image};

use crate::archive::{archived, assert_readable, is_local, open_frail, read, serve, settle};
use crate::blocks::{apply, chain, open, root, store_rooted};
use crate::joining::start;

type Objects = BTreeMap<String, Bytes>;

fn holding(objects: Objects) -> FrailArchive {
    let archive = FrailArchive::default();
    archive.shelf().objects = objects;
    archive
}

fn copy_of(archive: &FrailArchive) -> FrailArchive {
    holding(archive.shelf().objects.clone())
}

fn refusal<T>(result: Result<T, Error>) -> Option<WrongArchive> {
    if let Err(Error::WrongArchive(why)) = result { Some(why) } else { None }
}

#[test]
fn an_archive_is_given_one_identity_and_only_by_its_operator() {
    let ((_, mut store), archive) = (open_frail(Image::default()), FrailArchive::default());
    store_rooted(&mut store, &chain(0..3, None, 100));
    let archiver = serve(&archive, &mut store, 0);
    assert_eq!(refusal(archiver.step()), Some(WrongArchive::NoIdentity));
    assert!(archive.shelf().objects.is_empty());

    let id = init_archive(&archive).unwrap();
    assert_eq!([init_archive(&archive).unwrap(), archive_id(&archive).unwrap()], [id; 2]);
    assert_ne!(init_archive(&FrailArchive::default()).unwrap(), id);
    settle(&archiver);
    assert_eq!(archiver.counts().moved_blocks, 2);

    let data_folder = holding([("identity".into(), "something else".into())].into());
    assert!(init_archive(&data_folder).is_err());
    assert_eq!(data_folder.shelf().objects["identity"], "something else");
}

#[test]
fn no_block_moves_to_an_archive_that_has_none_of_the_blocks_that_moved_before() {
    let (folder, blocks) = (tempfile::tempdir().unwrap(), chain(0..10, None, 5000));
    let right = FrailArchive::new(1);
    let (mut store, _) = open(folder.path());
    let archiver = serve(&right, &mut store, 0);
    store_rooted(&mut store, &blocks[..3]);
    settle(&archiver);
    let old_copy = copy_of(&right);
    store_rooted(&mut store, &blocks[3..5]);
    settle(&archiver);
    store_rooted(&mut store, &blocks[5..]);
    drop(store);

    let other = WrongArchive::OtherIdentity { found: ArchiveId(2), expected: ArchiveId(1) };
    let incomplete = WrongArchive::Incomplete(blocks[3].info.block);
    let (unmounted, emptied) = (FrailArchive::default(), FrailArchive::new(1));
    for (wrong, why) in [
        (unmounted, WrongArchive::NoIdentity),
        (FrailArchive::new(2), other),
        (emptied, incomplete),
        (old_copy, incomplete),
    ] {
        let (mut store, _) = open(folder.path());
        let (archiver, objects) = (serve(&wrong, &mut store, 0), wrong.shelf().objects.clone());
        let reader = store.reader();
        assert_eq!([refusal(archiver.check()), refusal(archiver.step())], [Some(why); 2]);
        assert_eq!(refusal(read(&reader, &blocks[2])), Some(why));
        assert_eq!(reader.take_damaged(), []);
        assert!(blocks[4..].iter().all(|block| is_local(&reader, block)));
        assert!(wrong.shelf().objects == objects);
    }

    let (mut store, _) = open(folder.path());
    settle(&serve(&copy_of(&right), &mut store, 0));
    assert_eq!(store.reader().archived_before(), Slot(9), "a full copy is as good");
    assert_readable(&store, &blocks);
}

#[test]
fn an_old_copy_that_lacks_only_blocks_that_were_filled_in_is_refused() {
    let blocks = chain(0..12, None, 100);
    for later in [0, 1] {
        let ((disk, mut store), right) = (open_frail(Image::default()), FrailArchive::new(1));
        let archiver = serve(&right, &mut store, 0);
        apply(&mut store, &start(&blocks[6]));
        store_rooted(&mut store, &blocks[7..11]);
        settle(&archiver);
        let old_copy = copy_of(&right);
        blocks[..6].iter().rev().for_each(|block| apply(&mut store, &block.writes()));
        apply(&mut store, &[root(&blocks[10..11])]);
        settle(&archiver);
        if later == 1 {
            store_rooted(&mut store, &blocks[11..]);
            settle(&archiver);
        }

        let (_, mut store) = open_frail(disk.machine().image.after_power_cut(0));
        store.reader().check_archive(Arc::new(right)).unwrap();
        let why = refusal(serve(&old_copy, &mut store, 0).check());
        assert!(matches!(why, Some(WrongArchive::Incomplete(_))));
        assert_eq!(refusal(read(&store.reader(), &blocks[2])), why);
        store.adopt_archive(&old_copy).unwrap();
        store.reader().check_archive(Arc::new(old_copy)).unwrap();
    }
}

// Bug 314.
#[test]
#[should_panic(expected = "the right archive is refused")]
fn the_loss_of_the_two_blocks_that_were_filled_in_last_is_damage_and_needs_no_operator() {
    let blocks = chain(0..11, None, 100);
    let ((_, mut store), archive) = (open_frail(Image::default()), FrailArchive::new(1));
    let archiver = serve(&archive, &mut store, 0);
    apply(&mut store, &start(&blocks[6]));
    store_rooted(&mut store, &blocks[7..]);
    settle(&archiver);
    for block in blocks[..6].iter().rev() {
        apply(&mut store, &[block.writes(), vec![root(&blocks[10..])]].concat());
        settle(&archiver);
    }
    for block in &blocks[..2] {
        let name = crate::archive::name_of(&archive, block);
        archive.shelf().objects.remove(&name);
    }
    assert_eq!(refusal(archiver.check()), None, "the right archive is refused");
    assert!(matches!(read(&store.reader(), &blocks[0]), Err(Error::Damaged(_))));
    assert_eq!(store.reader().take_damaged(), [blocks[0].info.block]);
}

#[test]
fn blocks_that_move_again_let_no_old_copy_pass_and_one_of_them_may_be_lost_again() {
    let blocks = chain(0..8, None, 100);
    let (mut store, archiver, archive) = archived(&blocks[..4]);
    let old_copy = Arc::new(copy_of(&archive));
    store_rooted(&mut store, &blocks[4..]);
    settle(&archiver);
    for block in [0, 0, 1, 1, 0].map(|it| &blocks[it]) {
        let name = crate::archive::name_of(&archive, block);
        archive.shelf().objects.remove(&name);
        archiver.check().unwrap();
        apply(&mut store, &[block.writes(), vec![root(&blocks[7..])]].concat());
        settle(&archiver);
        assert!(archive.shelf().objects.contains_key(&name));
        assert!(refusal(store.reader().check_archive(old_copy.clone())).is_some());
    }
}

/// An archive whose objects are replaced by others just before each write.
#[derive(Debug)]
struct SwappedOnWrite(FrailArchive, Objects);

impl Archive for SwappedOnWrite {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.0.shelf().objects = self.1.clone();
        self.0.put(name, object)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.0.get(name, range)
    }
}

#[test]
fn a_block_stays_local_if_the_archive_is_swapped_or_emptied_while_the_block_moves() {
    let blocks = chain(0..4, None, 5000);
    let (unmounted, emptied) = (FrailArchive::default(), FrailArchive::new(1));
    for (moved, wrong) in [(0, unmounted), (0, FrailArchive::new(2)), (2, emptied)] {
        let (folder, right) = (tempfile::tempdir().unwrap(), FrailArchive::new(1));
        let (mut store, _) = open(folder.path());
        store_rooted(&mut store, &blocks[..=moved]);
        settle(&serve(&right, &mut store, 0));
        drop(store);

        let (mut store, _) = open(folder.path());
        store_rooted(&mut store, &blocks[moved + 1..=moved + 1]);
        let swapped = SwappedOnWrite(right, wrong.shelf().objects.clone());
        assert!(refusal(store.archive_to(Arc::new(swapped), 0).step()).is_some());
        assert!(is_local(&store.reader(), &blocks[moved]));
    }
}

#[test]
fn the_loss_of_the_one_object_that_moved_last_is_damage_and_needs_no_operator() {
    let blocks = chain(0..4, None, 5000);
    let (mut store, archiver, archive) = archived(&blocks);
    let name = crate::archive::name_of(&archive, &blocks[2]);
    archive.shelf().objects.remove(&name);
    assert!(matches!(read(&store.reader(), &blocks[2]), Err(Error::Damaged(_))));
    apply(&mut store, &blocks[2].writes());
    settle(&archiver);
    assert!(archive.shelf().objects.contains_key(&name));
}

#[test]
fn after_an_operator_adopts_a_new_archive_the_old_blocks_are_fetched_again_and_move_there() {
    let (folder, blocks) = (tempfile::tempdir().unwrap(), chain(0..6, None, 5000));
    let (lost, fresh) = (FrailArchive::new(1), FrailArchive::new(2));
    let (mut store, _) = open(folder.path());
    store_rooted(&mut store, &blocks[..3]);
    settle(&serve(&lost, &mut store, 0));
    assert!(refusal(store.adopt_archive(&FrailArchive::default())).is_some());
    assert_eq!(store.adopt_archive(&fresh).unwrap(), ArchiveId(2));
    drop(store);

    let (mut store, _) = open(folder.path());
    assert!(refusal(store.reader().check_archive(Arc::new(lost))).is_some());
    let archiver = serve(&fresh, &mut store, 0);
    store_rooted(&mut store, &blocks[3..]);
    for block in &blocks[..2] {
        assert!(matches!(read(&store.reader(), block), Err(Error::Damaged(_))));
        apply(&mut store, &block.writes());
    }
    settle(&archiver);
    assert_eq!(archiver.counts().moved_blocks, 5);
    assert_readable(&store, &blocks);
}

#[test]
fn an_emptied_archive_is_refused_even_if_only_a_block_that_was_owed_has_moved_to_it() {
    let (folder, blocks) = (tempfile::tempdir().unwrap(), chain(0..3, None, 5000));
    store_rooted(&mut open(folder.path()).0, &blocks[..2]);
    std::fs::remove_file(folder.path().join("blocks/0")).unwrap();
    let (mut store, _) = open(folder.path());
    let archiver = serve(&FrailArchive::new(1), &mut store, 0);
    assert!(matches!(archiver.step(), Err(Error::Damaged(_))));
    // The writer closes a mended file when the root is next set.
    apply(&mut store, &[blocks[0].writes(), vec![root(&blocks[..2])]].concat());
    settle(&archiver);
    assert!(!is_local(&store.reader(), &blocks[0]));
    drop((store, archiver));

    let (mut store, _) = open(folder.path());
    store_rooted(&mut store, &blocks[2..]);
    let archiver = serve(&FrailArchive::new(1), &mut store, 0);
    assert_eq!(refusal(archiver.step()), Some(WrongArchive::Incomplete(blocks[0].info.block)));
    assert!(is_local(&store.reader(), &blocks[1]));
}

/// An archive that seems empty for one read, like a bucket whose outage is just ending.
#[derive(Debug)]
struct ComingBack(FrailArchive, AtomicBool);

impl Archive for ComingBack {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.0.put(name, object)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        if self.1.swap(true, Ordering::Relaxed) { self.0.get(name, range) } else { Ok(None) }
    }
}

#[test]
fn an_object_that_is_read_just_as_its_archive_comes_back_is_not_taken_for_lost() {
    let (folder, archive) = (tempfile::tempdir().unwrap(), FrailArchive::new(1));
    let blocks = chain(0..4, None, 5000);
    let (mut store, _) = open(folder.path());
    store_rooted(&mut store, &blocks);
    settle(&serve(&archive, &mut store, 0));
    drop(store);

    let (mut store, _) = open(folder.path());
    let archiver = store.archive_to(Arc::new(ComingBack(archive, false.into())), 0);
    assert_readable(&store, &blocks[..1]);
    assert_eq!(archiver.counts().damaged, 0);
}
