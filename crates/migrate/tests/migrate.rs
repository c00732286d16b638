//! Folders that the old releases really wrote. `folders/make` says how.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use kestrel_migrate::{Error, Migration, Report};
use kestrel_protocol::{Dropped, StoreReader};
use kestrel_shred::{BlockId, BlockRef, Slot};
use kestrel_store::{Access, Disk, Recovery, Store};
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

const DATA: &str = "/data";
const LEADER: usize = 0;
const KEEPER: usize = 1;
const JOINER: usize = 2;

/// One node's folder, and what its own release said of it.
struct Old {
    node: usize,
    image: Image,
    archive: FrailArchive,
    inspected: String,
    heights: Vec<BlockRef>,
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    paths.flat_map(|path| [vec![path.clone()], files_under(&path)].concat()).collect()
}

fn block(id: &str) -> BlockRef {
    id.parse::<BlockId>().unwrap().into()
}

impl Old {
    fn unpack(name: &str, node: usize) -> Self {
        let (dir, disk, archive) =
            (tempfile::tempdir().unwrap(), FrailDisk::default(), FrailArchive::new(0));
        let packed = format!("tests/folders/{name}.tar.gz");
        assert!(
            Command::new("tar")
                .args(["xzf", &packed, "-C"])
                .arg(dir.path())
                .status()
                .unwrap()
                .success()
        );
        let (home, objects) = (dir.path().join(format!("node-{node}")), dir.path().join("archive"));
        disk.create_dir(DATA.as_ref()).and_then(|()| disk.sync_dir("/".as_ref())).unwrap();
        for path in files_under(&home.join("data")) {
            let copy = Path::new("/").join(path.strip_prefix(&home).unwrap());
            if path.is_dir() {
                disk.create_dir(&copy).unwrap();
            } else {
                disk.open(&copy, Access::Write).unwrap();
                disk.machine().image.edit(&copy, |bytes| *bytes = fs::read(&path).unwrap());
            }
            disk.sync_dir(copy.parent().unwrap()).unwrap();
        }
        for path in files_under(&objects).iter().filter(|path| path.is_file()) {
            let name = path.strip_prefix(&objects).unwrap().display().to_string();
            archive.shelf().objects.insert(name, fs::read(path).unwrap().into());
        }
        let heights = fs::read_to_string(dir.path().join("heights")).unwrap();
        let heights = heights.lines().map(|line| block(line.split_once('/').unwrap().1)).collect();
        let image = disk.machine().image.clone();
        Self {
            node,
            image,
            archive,
            inspected: fs::read_to_string(home.join("inspected")).unwrap(),
            heights,
        }
    }

    fn disk(&self) -> FrailDisk {
        FrailDisk::new(self.image.clone())
    }

    fn migrate(&self, disk: &FrailDisk) -> Result<Option<Report>, Error> {
        let mut migration = Migration::new(DATA);
        migration.disk = Arc::new(disk.clone());
        if self.node == LEADER {
            migration.archive = Some((Arc::new(self.archive.clone()), 1_000_000));
        }
        migration.run(|_, _| {})
    }

    fn open(
        &self,
        disk: &FrailDisk,
    ) -> Result<(Store, kestrel_protocol::Recovered), kestrel_store::Error> {
        let cluster = self.inspected.split_whitespace().nth(1).unwrap().parse().unwrap();
        Store::open_on(Arc::new(disk.clone()), DATA.as_ref(), cluster)
    }

    /// The words of each row of the listing whose title starts so.
    fn listed(&self, title: &str) -> Vec<Vec<&str>> {
        let listing = self.inspected.split("\n\n").find(|part| part.starts_with(title)).unwrap();
        listing.lines().skip(1).map(|row| row.split_whitespace().collect()).collect()
    }

    fn file_of(&self, block: BlockRef) -> PathBuf {
        let is_its = |path: &PathBuf| {
            path.starts_with("/data/blocks") && path.ends_with(block.slot.to_string())
        };
        self.image.files().into_keys().find(is_its).unwrap()
    }

    fn assert_unchanged(&self, disk: &FrailDisk) {
        assert!(matches!(self.open(disk), Err(kestrel_store::Error::OldFormat(_))));
        let now = &disk.machine().image;
        assert!(self.image.files().keys().all(|path| now.read(path) == self.image.read(path)));
    }

    fn assert_holds_all(&self, disk: &FrailDisk) {
        let (mut store, found) = self.open(disk).unwrap();
        let _archiver = store.archive_to(Arc::new(self.archive.clone()), u64::MAX);
        let mut reader = store.reader().with_archive();
        let chain = Vec::from_iter(reader.walk_chain(Slot(0)).map(|it| it.unwrap().block));
        let forks = Vec::from_iter(found.blocks.iter().map(|it| it.block));
        for (title, blocks) in [("rooted chain", &chain), ("blocks off", &forks)] {
            assert_eq!(Vec::from_iter(self.listed(title).iter().map(|row| block(row[1]))), *blocks);
            for (row, block) in self.listed(title).iter().zip(blocks) {
                let height = self.heights.iter().position(|it| it == block);
                let line =
                    format!("block {}\n", height.map_or("fork".into(), |it| (it + 1).to_string()));
                let bytes = Vec::from_iter(line.bytes().cycle().take(row[2].parse().unwrap()));
                assert!(reader.read_block(*block).unwrap() == bytes, "{block}");
            }
        }
        assert_eq!(chain, self.heights[if self.node == JOINER { 9 } else { 0 }..87]);
        let proofs =
            Vec::from_iter(self.listed("proofs").iter().map(|row| row[0].parse::<u64>().unwrap()));
        assert_eq!(Vec::from_iter(found.proofs.iter().map(|it| it.0.0)), proofs);
        let epochs =
            Vec::from_iter(found.epochs.iter().map(|it| (it.first_slot.0, it.last_slot.0)));
        assert_eq!(epochs, [(1_000_000, 1_999_999), (2_000_000, 2_000_000)], "the last had no end");
        if self.node == JOINER {
            assert_eq!(found.instructions.starts, [self.heights[79]]);
            assert_eq!(found.instructions.fill_from, Some(self.heights[9].slot));
        } else {
            let (slot, signer) = found.proofs[0];
            assert!(reader.proof_against(slot, signer).is_some());
            let had_witnesses = self
                .image
                .files()
                .keys()
                .any(|it| it.ends_with("witnesses") || it.ends_with("head"));
            assert_eq!(!reader.witnesses(slot).is_empty(), had_witnesses, "format 4 kept none");
            assert!(matches!(found.dropped[0], Dropped::Pruned(block) if block.slot == slot));
        }
        assert!(self.heights.iter().all(|it| found.led.contains(it.slot) == (self.node == LEADER)));
    }

    fn assert_whole(&self, disk: &FrailDisk) {
        let disk = FrailDisk::new(disk.machine().image.after_power_cut(0));
        self.assert_holds_all(&disk);
        let (old, now) = (self.image.files(), disk.machine().image.files());
        assert_eq!(
            Vec::from_iter(now.keys().filter(|it| old.contains_key(*it))),
            [Path::new("/data/identity")]
        );
    }
}

#[test]
fn every_old_format_comes_over_whole_with_its_archive_ids_proofs_and_signed_slots() {
    for (format, node) in
        (4..=6).flat_map(|format| [LEADER, KEEPER, JOINER].map(|node| (format, node)))
    {
        let old = Old::unpack(&format!("format-{format}"), node);
        let disk = old.disk();
        assert!(old.open(&disk).unwrap_err().to_string().contains("`kestrel migrate`"));
        let report = old.migrate(&disk).unwrap().unwrap();
        assert_eq!((report.format, report.damaged_forks), (format, vec![]));
        assert_eq!(old.migrate(&disk).unwrap(), None);
        old.assert_whole(&disk);
    }
}

#[test]
fn a_folder_of_the_last_release_needs_no_migration_and_is_whole_before_and_after_a_recovery() {
    for old in [LEADER, KEEPER, JOINER].map(|node| Old::unpack("format-7", node)) {
        assert_eq!(old.migrate(&old.disk()).unwrap(), None);
        old.assert_holds_all(&old.disk());
        let disk = old.disk();
        disk.machine().image.lose("/data/checkpoint".as_ref());
        let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
        recovery.set_archive(Arc::new(old.archive.clone())).unwrap();
        assert!(recovery.run(|_, _| ()).unwrap().incomplete.is_empty());
        old.assert_holds_all(&disk);
    }
}

#[test]
fn a_kill_or_a_power_cut_at_any_step_leaves_the_old_folder_or_the_new_and_the_next_try_finishes() {
    let old = Old::unpack("format-6", LEADER);
    let disk = old.disk();
    disk.machine().history = Some(Vec::new());
    old.migrate(&disk).unwrap();
    let history = disk.machine().history.take().unwrap();
    for (image, step) in history.into_iter().zip(1..) {
        for (image, seed) in [image.after_power_cut(0), image.after_power_cut(step), image]
            .into_iter()
            .zip(3 * step..)
        {
            let disk = FrailDisk::new(image);
            disk.machine().random.seed(seed);
            if old.open(&disk).is_err() {
                old.assert_unchanged(&disk);
            }
            old.migrate(&disk).unwrap_or_else(|error| panic!("step {step}: {error}"));
            old.assert_whole(&disk);
        }
    }
}

// `MIGRATION_SEEDS=100..900` searches further.
#[test]
fn any_series_of_kills_power_cuts_and_failures_leaves_a_folder_that_comes_over_whole() {
    let given = std::env::var("MIGRATION_SEEDS").unwrap_or("0..36".into());
    let (first, end) = given.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut random = fastrand::Rng::with_seed(seed);
        let old = Old::unpack(&format!("format-{}", 4 + seed % 3), seed as usize / 3 % 3);
        println!("seed {seed}");
        let mut disk = old.disk();
        for _ in 0..4 {
            disk = FrailDisk::new(interrupt(&old, &disk, &mut random));
            if old.open(&FrailDisk::new(disk.machine().image.clone())).is_err() {
                old.assert_unchanged(&disk);
            }
        }
        disk.machine().random = random;
        old.migrate(&disk).unwrap();
        old.assert_whole(&disk);
    }
}

/// What a migration leaves that meets failing writes or reads, or a kill, and then perhaps a power cut.
fn interrupt(old: &Old, disk: &FrailDisk, random: &mut fastrand::Rng) -> Image {
    let rehearsal = FrailDisk::new(disk.machine().image.clone());
    rehearsal.machine().history = Some(vec![disk.machine().image.clone()]);
    [disk, &rehearsal].iter().for_each(|it| it.machine().random = random.fork());
    old.migrate(&rehearsal).unwrap();
    let mut rehearsal = rehearsal.machine();
    let (step, read) = (random.usize(..=rehearsal.steps), random.usize(..=rehearsal.reads));
    let image = match (random.u8(..3), random.choice([1, 2, 5, 1 << 30]).unwrap()) {
        (0, _) => random.choice(rehearsal.history.take().unwrap()).unwrap(),
        (kind, count) => {
            match kind {
                1 => disk.machine().failing = step..step + count,
                _ => disk.machine().failing_reads = read..read + count,
            }
            _ = old.migrate(disk);
            disk.machine().image.clone()
        }
    };
    if random.bool() { image.after_power_cut(random.u64(..)) } else { image }
}

#[test]
fn a_disk_that_fills_leaves_the_old_folder_until_there_is_room() {
    let old = Old::unpack("format-6", KEEPER);
    let disk = old.disk();
    disk.machine().capacity = Some(old.image.bytes_under(DATA.as_ref()) + 1_500_000);
    assert!(matches!(old.migrate(&disk), Err(Error::NoRoom)));
    assert_eq!(disk.machine().image.files(), old.image.files());
    old.assert_unchanged(&disk);
    disk.machine().capacity = None;
    old.migrate(&disk).unwrap();
    old.assert_whole(&disk);
}

#[test]
fn damage_that_would_lose_something_is_refused_and_changes_nothing() {
    let sound = Old::unpack("format-6", KEEPER);
    let proof =
        sound.image.files().into_keys().find(|path| path.starts_with("/data/proofs")).unwrap();
    for path in [
        sound.file_of(sound.heights[40]),
        proof,
        "/data/chain".into(),
        "/data/state-a".into(),
        "/data/epochs/1000000".into(),
    ] {
        let mut old = Old::unpack("format-6", KEEPER);
        old.image.edit(&path, |bytes| bytes.fill(0));
        let disk = old.disk();
        assert!(
            old.migrate(&disk).unwrap_err().to_string().contains("is missing or damaged"),
            "{path:?}"
        );
        // Bug 838.
        assert_eq!(disk.machine().image.files(), old.image.files());
        old.assert_unchanged(&disk);
    }
}

#[test]
fn a_damaged_fork_is_named_and_left_out() {
    let mut old = Old::unpack("format-6", KEEPER);
    let (fork, path) = (old.heights[89], old.file_of(old.heights[89]));
    old.image.edit(&path, |bytes| bytes[0] ^= 1);
    let disk = old.disk();
    assert_eq!(old.migrate(&disk).unwrap().unwrap().damaged_forks, [fork]);
    assert_eq!(old.open(&disk).unwrap().1.blocks.len(), 3);
}

#[test]
fn a_folder_whose_blocks_have_moved_needs_its_archive() {
    let old = Old { node: KEEPER, ..Old::unpack("format-6", LEADER) };
    let disk = old.disk();
    assert!(old.migrate(&disk).unwrap_err().to_string().contains("name that in the config"));
    old.assert_unchanged(&disk);
}

#[test]
fn epochs_that_ran_on_end_where_they_began_and_a_block_that_one_set_aside_is_not_dropped_unasked() {
    let old = Old::unpack("voided", LEADER);
    let (disk, [root, fork, voided]) = (old.disk(), [0, 1, 2].map(|it| old.heights[it]));
    // Bug 707.
    let Err(Error::SetAside { block, file }) = old.migrate(&disk) else { panic!("it was dropped") };
    assert_eq!((block, disk.machine().image.files()), (voided, old.image.files()));
    disk.remove(&file).unwrap();
    old.migrate(&disk).unwrap();
    let (_, found) = old.open(&disk).unwrap();
    let forks = Vec::from_iter(found.blocks.iter().map(|it| it.block));
    assert_eq!(
        (found.root(), forks, found.dropped),
        (Some(root), vec![fork], vec![Dropped::Voided(voided)])
    );
    let firsts = [voided.slot, Slot(voided.slot.0 + 5)];
    assert_eq!(Vec::from_iter(found.epochs.iter().map(|it| it.slots())), firsts.map(|it| it..=it));
}

// Bug 707.
#[test]
fn an_epoch_whose_file_is_lost_is_asked_for() {
    let mut old = Old::unpack("format-6", KEEPER);
    old.image.lose("/data/epochs/1000000".as_ref());
    assert!(matches!(old.migrate(&old.disk()), Err(Error::LostEpoch(Slot(1_000_000)))));
}

// Bug 785.
#[test]
fn the_leader_of_a_confirmed_proof_is_noted_and_that_of_a_doubted_one_is_not() {
    for (format, is_doubted) in [(4, false), (5, false), (6, false), (6, true)] {
        let old = Old::unpack(&format!("format-{format}"), KEEPER);
        let (disk, proofs) = (old.disk(), Path::new("/data/proofs"));
        if is_doubted {
            let name = format!("doubted-{}", disk.list(proofs).unwrap()[0]);
            disk.open(&proofs.join(name), Access::Write).unwrap();
        }
        old.migrate(&disk).unwrap();
        let (store, found) = old.open(&disk).unwrap();
        let (slot, signer) = found.proofs[0];
        assert_eq!(store.reader().noted_leader(slot), Some(signer).filter(|_| !is_doubted));
    }
}

// Bug 954.
#[test]
fn a_proof_that_the_root_has_passed_stays_confirmed_without_a_later_epoch() {
    let mut old = Old::unpack("format-6", KEEPER);
    let is_of_epochs = |it: &PathBuf| it.starts_with("/data/epochs") || it.ends_with("epoch-list");
    old.image.files().into_keys().filter(is_of_epochs).for_each(|file| old.image.lose(&file));
    let disk = old.disk();
    old.migrate(&disk).unwrap();
    let (store, found) = old.open(&disk).unwrap();
    let (slot, signer) = found.proofs[0];
    assert_eq!(store.reader().noted_leader(slot), Some(signer));
}

// Bug 764.
#[test]
fn an_old_identity_that_is_put_back_costs_the_log_nothing() {
    let (old, identity) = (Old::unpack("format-6", KEEPER), Path::new("/data/identity"));
    let disk = old.disk();
    old.migrate(&disk).unwrap();
    let new = disk.machine().image.read(identity).to_vec();
    disk.machine().image.edit(identity, |bytes| *bytes = old.image.read(identity).to_vec());
    assert!(matches!(old.migrate(&disk), Err(Error::MixedFormats(_))));
    disk.machine().image.edit(identity, |bytes| *bytes = new);
    old.assert_whole(&disk);
}

// Bug 764.
#[test]
fn an_old_identity_alone_is_not_taken_for_an_empty_folder() {
    let mut old = Old::unpack("format-6", KEEPER);
    let others = old.image.files().into_keys().filter(|it| !it.ends_with("identity"));
    others.for_each(|file| old.image.lose(&file));
    assert!(matches!(old.migrate(&old.disk()), Err(Error::DamagedFile(_))));
}

// Bug 764.
#[test]
fn an_operators_own_files_stay_whatever_their_names() {
    let old = Old::unpack("format-6", KEEPER);
    let disk = old.disk();
    for own in ["/data/proofs/README", "/data/chain"].map(Path::new) {
        disk.open(own, Access::Write).unwrap();
        old.migrate(&disk).unwrap();
        assert!(disk.machine().image.files().contains_key(own), "{own:?}");
    }
}

// Bug 763.
#[test]
fn what_the_old_release_stores_after_an_interruption_comes_over() {
    let old = Old::unpack("format-6", KEEPER);
    let (disk, late) = (old.disk(), old.file_of(old.heights[89]));
    disk.remove(&late).unwrap();
    disk.machine().history = Some(Vec::new());
    old.migrate(&disk).unwrap();
    let history = disk.machine().history.take().unwrap();
    let is_moving = |it: &Image| it.files().contains_key(Path::new("/data/head"));
    let disk = FrailDisk::new(history.into_iter().find(is_moving).unwrap());
    disk.open(&late, Access::Write).unwrap();
    disk.machine().image.edit(&late, |bytes| *bytes = old.image.read(&late).to_vec());
    old.migrate(&disk).unwrap();
    old.assert_whole(&disk);
}
