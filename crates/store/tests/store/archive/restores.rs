//! A search through the life of one folder, whose backups are restored in turn. Each leaves a line of objects in the archive.

use std::collections::BTreeSet;
use std::ops::Range;

use fastrand::Rng;
use kestrel_shred::{Lanes, Slot};
use kestrel_testkit::{FrailArchive, Image};

use super::backups::{Site, assert_includes};
use super::{LIMIT, Rig};
use crate::blocks::{Block, SET, apply, root};
use crate::folders::Frail;

struct Life {
    site: Site,
    /// The final blocks. A node gets those up to `tip` from its peers.
    blocks: Vec<Block>,
    tip: usize,
    /// The blocks that some line has moved whole, since the archive last lost an object.
    archived: BTreeSet<Slot>,
    backups: Vec<Image>,
    random: Rng,
}

impl Life {
    fn new(seed: u64) -> Self {
        // The disks draw the names of their files from this.
        fastrand::seed(seed);
        let (mut random, mut blocks) = (Rng::with_seed(seed), Vec::<Block>::new());
        let lanes = random.usize(1..=2);
        for slot in 0..80_usize {
            let parent = slot.checked_sub(lanes).map(|it| &blocks[it]);
            blocks.push(Block::new(slot as u64, parent, random.usize(1..5 * SET)));
        }
        let image = Frail::with_lanes(Lanes::new(lanes as _).unwrap()).image();
        let site = Site { image, archive: FrailArchive::new(1), adopts: false };
        Self { site, blocks, tip: 0, archived: BTreeSet::new(), backups: Vec::new(), random }
    }

    /// Starts a node, which fetches at most so many of the blocks that it lacks or cannot read.
    fn run(&mut self, most: usize) {
        let mut rig = Rig::on(Frail::open(self.site.image.clone()), &self.site.archive, LIMIT);
        let mends = self.random.bool();
        let cut = rig.reader.cut();
        let is_rooted =
            |it: &Block| Some(it.info.block) <= cut[it.info.block.slot.0 as usize % cut.len()];
        let is_wanted = |it: &&Block| !is_rooted(it) || mends && rig.read(it).is_err();
        let wanted = Vec::from_iter(self.blocks[..self.tip].iter().filter(is_wanted).take(most));
        println!("  fetches {:?}", Vec::from_iter(wanted.iter().map(|it| it.info.block.slot.0)));
        for batch in wanted.chunks(self.random.usize(1..4)) {
            let lacking = batch.iter().filter(|it| rig.read(it).is_err());
            let writes = Vec::from_iter(lacking.flat_map(|it| it.writes()));
            writes.chunks(self.random.usize(1..12)).for_each(|it| apply(&mut rig.frail.store, it));
            for &block in batch.iter().filter(|it| !is_rooted(it)) {
                apply(&mut rig.frail.store, &[root([block])]);
            }
            rig.settle();
        }
        self.site.image = rig.frail.image();
        let (files, reader) = (self.site.image.files(), rig.reader.with_archive());
        let has_moved = |it: &&Block| {
            it.info.block.slot < reader.archived_before()
                && rig.read(it).is_ok()
                && reader.locate(it.info.block).unwrap().iter().all(|at| !files.contains_key(&at.0))
        };
        self.archived.extend(self.blocks.iter().filter(has_moved).map(|it| it.info.block.slot));
    }

    fn lose_a_segment_or_an_object(&mut self) {
        let mut shelf = self.site.archive.shelf();
        let objects = shelf.objects.keys().filter(|it| it.contains('-') && !it.contains('.'));
        let files =
            self.site.image.files().into_keys().filter(|it| it.starts_with("/data/segments"));
        let object = self.random.choice(Vec::from_iter(objects.cloned()));
        if let Some(name) = object.filter(|_| self.random.u8(..3) == 0) {
            println!("  loses {name}");
            shelf.objects.remove(&name);
            self.archived.clear();
        } else if let Some(file) = self.random.choice(Vec::from_iter(files)) {
            println!("  loses {}", file.display());
            self.site.image.lose(&file);
        }
    }

    /// Returns the blocks that can be read afterwards.
    fn recover(&mut self) -> BTreeSet<Slot> {
        if self.random.u8(..4) == 0 {
            let steps = self.site.recover().1;
            let step = self.random.usize(..steps.len());
            println!("  interrupts a recovery at step {step} of {}", steps.len());
            self.site.image = steps[step].clone();
        }
        println!("  recovers");
        self.site = self.site.recover().0;
        println!("  recovers a copy again");
        let [once, twice] =
            [self.site.clone(), self.site.clone().recover().0].map(|it| self.readable(it));
        assert_includes("blocks after one recovery", &once, &twice);
        assert_includes("blocks after two recoveries", &twice, &once);
        once
    }

    fn readable(&self, site: Site) -> BTreeSet<Slot> {
        let rig = Rig::on(Frail::open(site.image), &site.archive, LIMIT);
        self.blocks.iter().filter(|it| rig.read(it).is_ok()).map(|it| it.info.block.slot).collect()
    }

    fn step(&mut self) {
        self.tip += self.random.usize(2..=10);
        self.run(usize::MAX);
        if self.backups.len() < 2 || self.random.u8(..6) == 0 {
            println!("  makes backup {}", self.backups.len());
            return self.backups.push(self.site.image.clone());
        }
        let mut held = BTreeSet::new();
        if self.random.u8(..3) == 0 {
            (0..self.random.u8(1..4)).for_each(|_| self.lose_a_segment_or_an_object());
        } else if self.random.u8(..8) == 0 {
            println!("  keeps only the identity");
            let files = self.site.image.files().into_keys().filter(|it| !it.ends_with("identity"));
            files.for_each(|it| self.site.image.lose(&it));
        } else {
            let backup = self.random.usize(..self.backups.len());
            println!("  restores backup {backup}");
            self.site.image = self.backups[backup].clone();
            if let most @ ..5 = self.random.usize(..10) {
                self.run(most);
            }
            held = self.readable(self.site.clone());
        }
        let readable = self.recover();
        assert_includes("blocks of the backup", &readable, &held);
        assert_includes("blocks of the archive", &readable, &self.archived);
    }
}

fn search(seeds: Range<u64>) {
    for seed in seeds {
        println!("seed {seed}");
        let mut life = Life::new(seed);
        (0..8).for_each(|_| life.step());
    }
}

// `RESTORE_SEEDS=100..900` searches further.
#[test]
fn a_second_recovery_reads_the_same_blocks_whichever_backups_were_restored() {
    let given = std::env::var("RESTORE_SEEDS").unwrap_or("0..12".into());
    let (first, end) = given.split_once("..").unwrap();
    search(first.parse().unwrap()..end.parse().unwrap());
}

// Bug 1505.
#[test]
fn a_restored_backup_does_not_go_on_into_another_line_where_no_tag_joins_them() {
    [7, 81, 100, 114, 230].into_iter().for_each(|seed| search(seed..seed + 1));
}
