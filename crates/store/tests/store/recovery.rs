//! A folder whose parts disagree is refused, and a recovery rebuilds it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::{Instructions, Recovered, StoreReader, Write};
use kestrel_shred::Slot;
use kestrel_store::{Error, OsDisk, Recovery, RecoveryReport};
use kestrel_testkit::{FrailDisk, Image};

use crate::blocks::{Block, SET, apply, chain, epoch, note, prune, root, store_rooted, witness};
use crate::folders::{DATA, Decay, Frail, PAGE, try_open};
use crate::script::Script;

fn try_recover(
    disk: &FrailDisk,
    progress: impl FnMut(usize, usize),
) -> Result<RecoveryReport, Error> {
    Recovery::open(Arc::new(disk.clone()), DATA.as_ref())?.run(progress)
}

/// The store that opens after a recovery and a power cut.
#[track_caller]
pub fn recover(image: Image) -> (Frail, RecoveryReport) {
    let (image, report) = recovered_image(image);
    (Frail::open(image), report)
}

#[track_caller]
pub fn recovered_image(image: Image) -> (Image, RecoveryReport) {
    let disk = FrailDisk::new(image);
    let report = try_recover(&disk, |_, _| ()).unwrap();
    let image = disk.machine().image.after_power_cut(0);
    (image, report)
}

#[track_caller]
pub fn assert_is_refused_unchanged(image: &Image, file: &Path) {
    let disk = FrailDisk::new(image.clone());
    let error = try_open(&disk).unwrap_err();
    assert!(matches!(&error, Error::NeedsRecovery(named) if named == file), "{error}");
    assert!(error.to_string().contains("kestrel recover"));
    assert_eq!(disk.machine().steps, 0);
}

pub fn segments(image: &Image) -> Vec<PathBuf> {
    image.files().into_keys().filter(|file| file.starts_with("/data/segments")).collect()
}

pub fn caches(image: &Image) -> Vec<PathBuf> {
    let is_cache =
        |file: &PathBuf| !file.starts_with("/data/segments") && !file.ends_with("identity");
    image.files().into_keys().filter(is_cache).collect()
}

// Bugs 246, 262, 266 and 275.
#[test]
fn the_segments_alone_give_back_everything() {
    for script in (0..4).flat_map(|seed| [1, 3].map(|lanes| Script::with_lanes(seed, 40, lanes))) {
        let (frail, model) = script.run();
        let caches = caches(&frail.image());
        assert!(caches.len() > 2);
        for lost in caches.chunks(1).chain([&caches[..]]) {
            let mut image = frail.image();
            lost.iter().for_each(|file| image.lose(file));
            assert_is_refused_unchanged(&image, lost.get(1).unwrap_or(&lost[0]));
            let (recovered, report) = recover(image);
            script.check(&recovered, &model);
            assert!(report.incomplete.is_empty() && report.root == model.root());
            assert!(recovered.store.reader().verify(&|_| None).flaws.is_empty());
        }
    }
}

// Bug 705.
#[test]
fn recovering_a_sound_folder_drops_only_the_digest_of_the_validator_file() {
    let (mut frail, fill_from) = (Frail::new(), Some(Slot(1)));
    let given = Instructions {
        signing_floor: Some(Slot(9)),
        file_digest: Some(7),
        fill_from,
        ..<_>::default()
    };
    apply(&mut frail.store, &[Write::Instructions(given.clone()), Write::Lead(Slot(10))]);
    let (frail, report) = recover(recover(frail.image()).0.image());
    assert_eq!(frail.recovered.instructions, Instructions { file_digest: None, ..given });
    assert!(frail.recovered.led.contains(Slot(10)) && report.incomplete.is_empty());
}

#[test]
fn without_any_one_segment_a_folder_is_refused_and_then_lacks_only_what_that_one_had() {
    let (mut frail, blocks) = (Frail::new(), chain(0..30, None, SET));
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    for (segment, loses_caches) in
        segments(&frail.image()).iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut image = frail.image();
        image.lose(segment);
        assert_is_refused_unchanged(&image, segment);
        caches(&image).iter().filter(|_| loses_caches).for_each(|file| image.lose(file));
        let (mut recovered, report) = recover(image);
        assert!(report.incomplete.iter().all(|named| named == segment));
        assert!(loses_caches || report.incomplete.len() == 1);
        let reader = recovered.store.reader();
        let lacking =
            Vec::from_iter(blocks.iter().filter(|it| reader.read_block(it.info.block).is_err()));
        assert!(lacking.len() <= 4, "{} blocks went with {segment:?}", lacking.len());
        lacking.iter().for_each(|block| apply(&mut recovered.store, &block.writes()));
        apply(&mut recovered.store, &[root(&blocks)]);
        let report = Frail::open(recovered.image()).store.reader().verify(&|_| None);
        assert!(report.blocks == 30 && report.flaws.is_empty(), "{report:?}");
    }
}

pub fn without_caches(mut image: Image) -> Image {
    caches(&image).iter().for_each(|file| image.lose(file));
    image
}

// Bugs 381 and 383.
#[test]
fn what_a_recovery_has_kept_of_lost_segments_survives_the_loss_of_the_checkpoint() {
    for script in [(0, 1), (1, 1), (2, 3), (3, 3)].map(|(seed, n)| Script::with_lanes(seed, 40, n))
    {
        let whole = script.run().0.image();
        let all = segments(&whole);
        for lost in all.windows(3).chain([&all[..]]) {
            let mut image = whole.clone();
            lost.iter().for_each(|segment| image.lose(segment));
            let (first, reported) = recover(image);
            let (second, again) = recover(without_caches(first.image()));
            let [first, second] = [first, second].map(|frail| {
                let reader = frail.store.reader();
                let chain = Vec::from_iter(reader.walk_chain(Slot(0)).map(Result::unwrap));
                let sound = script.blocks.keys().filter(|&&it| reader.read_block(it).is_ok());
                let recovered = Recovered { witnessed: Vec::new(), ..frail.recovered };
                (recovered, chain, Vec::from_iter(sound))
            });
            assert_eq!(second, first, "without {lost:?}");
            assert_eq!(again.incomplete, reported.incomplete);
        }
    }
}

// Bug 383.
#[test]
fn a_second_recovery_does_not_take_the_first_root_after_a_loss_for_the_start() {
    let (mut frail, blocks) = (Frail::new(), chain(0..12, None, SET));
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let mut image = without_caches(frail.image());
    image.lose(&segments(&image)[0]);
    let (mut frail, _) = recover(image);
    store_rooted(&mut frail.store, &blocks);
    let (frail, _) = recover(without_caches(frail.image()));
    assert_eq!(frail.store.reader().walk_chain(Slot(0)).count(), blocks.len());
}

#[test]
fn a_recovery_that_is_cut_short_at_any_step_still_names_every_loss_and_keeps_the_rest() {
    let (mut frail, blocks) = (Frail::new(), chain(0..13, None, SET));
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let mut image = Frail::open(frail.image().after_power_cut(0)).image();
    let lost = [0, 12].map(|it| frail.store.reader().locate(blocks[it].info.block).unwrap());
    let lost = lost.map(|mut places| places.remove(0).0);
    image.lose(&lost[0]);
    image.edit(&lost[1], |bytes| bytes.truncate(3 * 4096));
    let disk = FrailDisk::new(image);
    disk.machine().history = Some(Vec::new());
    assert_eq!(try_recover(&disk, |_, _| ()).unwrap().incomplete, lost);
    let history = disk.machine().history.take().unwrap();
    for (seed, image) in (0..).zip(history) {
        for image in [image.after_power_cut(seed), image] {
            let (frail, report) = recover(image);
            assert_eq!(report.incomplete, lost, "step {seed}");
            assert_eq!(recover(without_caches(frail.image())).1.root, Some(blocks[11].info.block));
        }
    }
}

// Bug 441.
#[test]
fn a_recovery_seals_a_log_that_ends_at_an_unreadable_sector() {
    let mut frail = Frail::new();
    (0..2).for_each(|slot| apply(&mut frail.store, &[Write::Lead(Slot(slot))]));
    let mut image = frail.image();
    let segment = &segments(&image)[0];
    image.edit(segment, |bytes| bytes.truncate(5 * 4096));
    image.spoil(segment, 4 * 4096);
    let (frail, report) = recover(image);
    assert_eq!(frail.recovered.led.ranges(), [Slot(0)..=Slot(0)]);
    assert_eq!(report.incomplete, std::slice::from_ref(segment));
}

#[test]
fn an_older_copy_of_the_last_segment_is_refused_and_never_passes_for_the_signing_record() {
    let mut frail = Frail::new();
    let segment = &segments(&frail.image())[0];
    apply(&mut frail.store, &[Write::Lead(Slot(1))]);
    let older = frail.image().read(segment).to_vec();
    apply(&mut frail.store, &[Write::Lead(Slot(2))]);
    let mut image = frail.image();
    image.edit(segment, |bytes| *bytes = older);
    assert_is_refused_unchanged(&image, segment);
    assert_eq!(recover(image).1.incomplete, std::slice::from_ref(segment));
}

#[test]
fn both_copies_of_a_record_that_later_commits_follow_are_missed_although_the_head_lags() {
    let mut frail = Frail::new();
    (0..3).for_each(|slot| apply(&mut frail.store, &[Write::Lead(Slot(2 * slot))]));
    let mut image = frail.image().after_power_cut(0);
    let segment = &segments(&image)[0];
    image.edit(segment, |bytes| bytes[4 * 4096..6 * 4096].fill(0));
    assert_is_refused_unchanged(&image, segment);
    assert_eq!(recover(image).0.recovered.led.ranges(), [Slot(0)..=Slot(0), Slot(4)..=Slot(4)]);
}

#[test]
fn a_recovery_that_is_cut_short_at_any_step_goes_on_where_it_was() {
    let script = Script::new(1, 20);
    let (frail, model) = script.run();
    let disk = FrailDisk::new(frail.image());
    disk.machine().image.lose("/data/checkpoint".as_ref());
    disk.machine().history = Some(Vec::new());
    try_recover(&disk, |_, _| ()).unwrap();
    let (history, mut work) = (disk.machine().history.take().unwrap(), Vec::new());
    for (seed, image) in (0..).zip(history) {
        for disk in [image.after_power_cut(seed), image].map(FrailDisk::new) {
            match try_open(&disk) {
                Ok((store, recovered)) => {
                    script.check(&Frail { disk: disk.clone(), store, recovered }, &model)
                }
                Err(error) => assert!(matches!(error, Error::NeedsRecovery(_)), "{error}"),
            }
            try_recover(&disk, |done, all| work.extend((done == all).then_some(all))).unwrap();
            let image = disk.machine().image.after_power_cut(0);
            script.check(&Frail::open(image), &model);
        }
    }
    work.dedup();
    assert!((0..segments(&frail.image()).len()).all(|left| work.contains(&left)), "{work:?}");
}

// Bug 282.
#[test]
fn a_pruned_rival_that_a_live_copy_brings_back_leaves_the_disk_again() {
    let [winner, rival] = [100, 40 * SET].map(|len| Block::new(1, None, len));
    let mut frail = Frail::new();
    frail.store.set_segment_bytes(u64::MAX);
    let _idle = frail.store.keeper();
    apply(
        &mut frail.store,
        &[rival.writes(), winner.writes(), vec![root([&winner]), prune([&rival])]].concat(),
    );
    let mut copy = Frail::open(frail.image());
    let before = copy.image().bytes_under(DATA.as_ref());
    copy.store.keeper().step().unwrap();
    // The keeper has also made the next segment, which has two pages.
    assert_eq!(copy.image().bytes_under(DATA.as_ref()), before - 40 * SET + 8192);
}

// Bug 860.
#[test]
fn a_recovery_refuses_another_folders_identity_and_changes_nothing() {
    let (mut image, other) = (Script::new(0, 10).run().0.image(), tempfile::tempdir().unwrap());
    drop(crate::folders::open(other.path()));
    let identity = std::fs::read(other.path().join("identity")).unwrap();
    image.edit("/data/identity".as_ref(), |bytes| *bytes = identity);
    let disk = FrailDisk::new(image);
    assert!(matches!(try_recover(&disk, |_, _| ()), Err(Error::OtherIdentity(_))));
    assert_eq!(disk.machine().steps, 0);
}

// Bug 704.
#[test]
fn a_recovery_keeps_a_block_of_the_last_commit_that_has_a_zeroed_sector() {
    let (mut frail, block) = (Frail::new(), Block::new(1, None, 9000));
    apply(&mut frail.store, &block.writes());
    let (segment, bytes) = frail.store.reader().locate(block.info.block).unwrap().remove(0);
    let mut image = frail.image().after_power_cut(0);
    Decay::Zeroed.strike(&mut image, &segment, bytes.start as usize);
    assert_eq!(recover(image).0.recovered.blocks, [block.info]);
}

// Bug 765.
#[test]
fn a_segment_that_is_cut_short_after_a_quoted_seal_does_not_pass_for_whole() {
    let (backup, blocks) = (Frail::new().image(), chain(1..12, None, SET));
    let segment = segments(&backup).remove(0);
    let [mut other, mut restored] = [backup.clone(), backup].map(Frail::open);
    blocks.chunks(1).for_each(|block| store_rooted(&mut other.store, block));
    let seal = other.image().read(&segment).rchunks(PAGE).next().unwrap().to_vec();
    apply(&mut restored.store, &Block::of(99, None, seal).writes());
    blocks.chunks(1).for_each(|block| store_rooted(&mut restored.store, block));
    let mut image = restored.image();
    image.edit(&segment, |bytes| bytes.truncate(4 * PAGE));
    assert_eq!(recover(image).1.incomplete, [segment]);
}

// Bug 956.
#[test]
fn the_sets_that_an_absent_segment_claims_are_still_there_when_it_comes_back() {
    let (mut frail, blocks) = (Frail::new(), chain(0..6, None, 7 * SET));
    blocks.chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let segment = frail.store.reader().locate(blocks[2].info.block).unwrap().pop().unwrap().0;
    let mut image = without_caches(frail.image());
    image.lose(&segment);
    let mut started = recover(image).0;
    started.store.keeper().step().unwrap();
    let mut image = started.image();
    image.edit(&segment, |bytes| *bytes = frail.image().read(&segment).to_vec());
    let report = recover(image).0.store.reader().verify(&|_| None);
    assert!(report.blocks == 6 && report.flaws.is_empty(), "{report:?}");
}

fn without_index(mut image: Image) -> Image {
    let index = caches(&image).into_iter().filter(|file| file.starts_with("/data/index"));
    index.for_each(|file| image.lose(&file));
    image
}

// Bug 957.
#[test]
fn the_notes_and_witnesses_that_only_the_checkpoint_has_are_kept() {
    let (mut frail, later) = (Frail::new(), Block::new(99, None, 10));
    apply(&mut frail.store, &[witness(&later.sets[0]), note(99)]);
    chain(0..12, None, SET).chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    let mut image = without_index(frail.image());
    image.lose(&segments(&image)[0]);
    let mut reader = recover(without_caches(recover(image).0.image())).0.store.reader();
    assert!(reader.noted_leader(Slot(99)).is_some() && reader.witnesses(Slot(99)).len() == 1);
}

// Bug 958.
#[test]
fn an_epoch_that_was_extended_after_the_checkpoint_is_no_loss() {
    let (mut frail, mut longer) = (Frail::new(), epoch(50));
    longer.last_slot = Slot(60);
    apply(&mut frail.store, &[Write::Epoch(epoch(50))]);
    chain(0..12, None, SET).chunks(1).for_each(|block| store_rooted(&mut frail.store, block));
    frail.store.set_segment_bytes(u64::MAX);
    apply(&mut frail.store, &[Write::Epoch(longer.clone())]);
    let (frail, report) = recover(without_index(frail.image()));
    assert_eq!((frail.recovered.epochs, report.incomplete), (vec![longer], vec![]));
}

// Bug 955.
#[test]
fn a_folder_without_its_directories_has_room_for_a_recovery() {
    let folder = crate::folders::folder_with(&[]);
    std::fs::remove_dir_all(folder.path().join("segments")).unwrap();
    assert!(Recovery::open(Arc::new(OsDisk), folder.path()).unwrap().has_room().unwrap());
}

// Bug 902.
#[test]
fn a_checkpoint_does_not_grow_with_a_run_of_lost_segments() {
    let mut frail = Frail::new();
    frail.store.set_segment_bytes(1);
    (0..40).for_each(|_| apply(&mut frail.store, &[Write::Lead(Slot(1))]));
    let [few, many] = [3, 30].map(|count| {
        let (mut image, all) = (frail.image(), segments(&frail.image()));
        let lost = [&all[1..2], &all[3..3 + count], &all[35..37]].concat();
        lost.iter().for_each(|segment| image.lose(segment));
        let (image, report) = recovered_image(recovered_image(image).0);
        assert_eq!(report.incomplete, lost);
        // A page has the length of its payload after its MAC.
        image.read("/data/checkpoint".as_ref())[16..18].to_vec()
    });
    assert_eq!(few, many);
}
