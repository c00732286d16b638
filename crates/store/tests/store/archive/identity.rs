//! Only the folder's own archive takes segments, or shows that one is lost.

use std::sync::Arc;

use kestrel_store::{Error, WrongArchive, archive_id, init_archive};
use kestrel_testkit::FrailArchive;

use super::{Hooked, LIMIT, Rig, history};
use crate::blocks::apply;
use crate::folders::Frail;

#[test]
fn an_archive_is_given_one_identity_and_only_by_its_operator() {
    let mut rig = Rig::on(Frail::new(), &FrailArchive::default(), LIMIT);
    rig.root(&history());
    assert!(matches!(rig.archiver.step(), Err(Error::WrongArchive(WrongArchive::NoIdentity))));
    assert!(rig.archive.shelf().objects.is_empty());
    let id = init_archive(&rig.archive).unwrap();
    assert_eq!([init_archive(&rig.archive).unwrap(), archive_id(&rig.archive).unwrap()], [id; 2]);
    assert!(rig.archiver.step().unwrap());
}

#[test]
fn another_archive_an_emptied_one_and_a_copy_from_before_the_last_move_are_refused() {
    let blocks = history();
    let mut rig = Rig::having_moved(&blocks[..20]);
    let stale = rig.archive.shelf().objects.clone();
    rig.root(&blocks[20..22]);
    rig.settle();
    rig.root(&blocks[22..]);
    let [other, emptied] = [2, 1].map(|id| FrailArchive::new(id).shelf().objects.clone());
    let (right, last) = (rig.archive.shelf().objects.clone(), rig.reader.archived_before().0 - 1);
    for wrong in [other, emptied, stale] {
        rig.archive.shelf().objects = wrong.clone();
        for error in [rig.archiver.step().map(drop), rig.read(&blocks[last as usize])] {
            assert!(error.unwrap_err().to_string().contains("kestrel archive adopt"));
        }
        assert!(rig.archive.shelf().objects == wrong && rig.reader.take_damaged().is_empty());
    }
    rig.archive.shelf().objects = right;
    rig.settle();
    rig.assert_reads(&blocks);
}

#[test]
fn a_block_stays_local_if_the_archive_is_swapped_or_emptied_while_the_block_moves() {
    for id in [1, 2] {
        let blocks = history();
        let mut rig = Rig::having_moved(&blocks[..20]);
        rig.root(&blocks[20..]);
        let (archive, once) = (rig.archive.clone(), std::sync::Once::new());
        let swap = move |_: &str, is_put| {
            if is_put {
                once.call_once(|| {
                    archive.shelf().objects = FrailArchive::new(id).shelf().objects.clone()
                });
            }
        };
        let mut frail = Frail::open(rig.frail.image());
        let archiver = frail.store.archive_to(Arc::new(Hooked(rig.archive.clone(), swap)), LIMIT);
        assert!(matches!(archiver.step(), Err(Error::WrongArchive(_))));
        assert_eq!(archiver.local_bytes().unwrap(), rig.local_bytes());
    }
}

// Bug 314.
#[test]
fn the_loss_of_the_objects_that_moved_last_is_damage_and_needs_no_operator() {
    let blocks = history();
    let mut rig = Rig::having_moved(&blocks);
    rig.objects()
        .iter()
        .rev()
        .take(4)
        .for_each(|name| _ = rig.archive.shelf().objects.remove(name));
    let is_lost = |block: &&_| matches!(rig.read(block), Err(Error::Damaged(_)));
    let lost = Vec::from_iter(blocks.iter().filter(is_lost));
    assert!(lost.len() >= 2);
    lost.iter().for_each(|block| apply(&mut rig.frail.store, &block.writes()));
    rig.settle();
    rig.restart().assert_reads(&blocks);
}

#[test]
fn after_an_operator_adopts_a_new_archive_the_old_blocks_are_fetched_again_and_move_there() {
    let blocks = history();
    let image = Rig::having_moved(&blocks).frail.image();
    let mut rig = Rig::on(Frail::open(image), &FrailArchive::new(2), LIMIT);
    rig.frail.store.adopt_archive(&rig.archive).unwrap();
    for block in &blocks {
        if let Err(error) = rig.read(block) {
            assert_eq!(rig.reader.take_damaged(), [block.info.block], "{error}");
            apply(&mut rig.frail.store, &block.writes());
            rig.settle();
        }
    }
    assert!(!rig.is_local(&blocks[0]) && rig.local_bytes() <= LIMIT);
    rig.restart().assert_reads(&blocks);
}

#[test]
fn an_object_that_is_read_just_as_its_archive_comes_back_is_not_taken_for_lost() {
    let blocks = history();
    let rig = Rig::having_moved(&blocks);
    let (archive, objects) =
        (rig.archive.clone(), std::mem::take(&mut rig.archive.shelf().objects));
    let come_back = move |name: &str, _| {
        if name == "identity" {
            archive.shelf().objects = objects.clone();
        }
    };
    let reader = Frail::open(rig.frail.image()).store.reader();
    reader.set_archive(Arc::new(Hooked(rig.archive.clone(), come_back)));
    assert_eq!(reader.read_archived(blocks[0].info.block).unwrap(), blocks[0].sets);
    assert!(reader.take_damaged().is_empty());
}
