//! A search through restored backups: of running and of stopped nodes, with lost files and objects, adopted
//! archives and interrupted recoveries. No peer is there to hide a loss.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use fastrand::Rng;
use kestrel_protocol::{Instructions, Recovered, Term, Write};
use kestrel_shred::{BlockRef, Slot};
use kestrel_store::{Access, Disk, Recovery};
use kestrel_testkit::{FrailArchive, FrailDisk, Image};

use super::{LIMIT, Rig};
use crate::blocks::{apply, leader};
use crate::folders::{DATA, Frail, PAGE};
use crate::recovery::without_caches;
use crate::script::Script;

/// A data folder, and the archive that its config names.
pub struct Site {
    pub image: Image,
    pub archive: FrailArchive,
    /// Whether the operator accepts the archive, whatever it holds.
    pub adopts: bool,
}

impl Clone for Site {
    fn clone(&self) -> Self {
        let archive = FrailArchive::default();
        archive.shelf().objects = self.archive.shelf().objects.clone();
        archive.shelf().bad_sectors = self.archive.shelf().bad_sectors.clone();
        Self { image: self.image.clone(), archive, adopts: self.adopts }
    }
}

impl Site {
    /// The site after a recovery and a power cut, and its disk at each step.
    pub fn recover(&self) -> (Self, Vec<Image>) {
        let (disk, archive) = (FrailDisk::new(self.image.clone()), Arc::new(self.archive.clone()));
        disk.machine().history = Some(Vec::new());
        let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
        match self.adopts {
            true => _ = recovery.adopt_archive(archive).unwrap(),
            false => recovery.set_archive(archive).unwrap(),
        }
        recovery.run(|_, _| ()).unwrap();
        let mut machine = disk.machine();
        let (image, archive) = (machine.image.after_power_cut(0), self.archive.clone());
        (Self { image, archive, adopts: false }, machine.history.take().unwrap())
    }

    /// Loses or damages one file or object, and says which.
    fn harm(&mut self, random: &mut Rng) -> String {
        let mut shelf = self.archive.shelf();
        let objects = shelf.objects.keys().filter(|it| it.contains('-') && !it.contains('.'));
        if let Some(name) =
            random.choice(Vec::from_iter(objects.cloned())).filter(|_| random.bool())
        {
            let at = random.usize(..=shelf.objects[&name].len()) / PAGE * PAGE;
            match random.u8(..4) {
                0 => shelf.objects.get_mut(&name).unwrap().truncate(at),
                1 => _ = shelf.bad_sectors.entry(name.clone()).or_insert(at as u64),
                _ => _ = shelf.objects.remove(&name),
            }
            return name;
        }
        let files = self.image.files().into_keys().filter(|it| !it.ends_with("identity"));
        let Some(file) = random.choice(Vec::from_iter(files)) else { return "nothing".into() };
        let at = random.usize(..=self.image.read(&file).len()) / PAGE * PAGE;
        match random.u8(..8) {
            0 => self.image.edit(&file, |bytes| bytes.truncate(at)),
            1 => self.image = without_caches(self.image.clone()),
            _ => self.image.lose(&file),
        }
        file.display().to_string()
    }

    /// What a node has that starts here, and moves what it must.
    fn holding(&self, script: &Script) -> Holding {
        let Self { image, archive, .. } = self.clone();
        let rig = Rig::on(Frail::open(image), &archive, LIMIT);
        rig.archiver.check().unwrap();
        rig.settle();
        let readable = script.blocks.iter().filter(|(_, block)| rig.read(block).is_ok());
        Holding {
            readable: readable.map(|(&block, _)| block).collect(),
            chain: rig.reader.walk_chain(Slot(0)).map(|it| it.unwrap().block).collect(),
            rest: Recovered { witnessed: Vec::new(), ..rig.frail.recovered.clone() },
        }
    }
}

#[derive(Debug, PartialEq)]
struct Holding {
    readable: BTreeSet<BlockRef>,
    chain: BTreeSet<BlockRef>,
    rest: Recovered,
}

impl Holding {
    /// A block that the node has dropped at some time need not be held.
    #[track_caller]
    fn assert_reads(&self, less: &Self, script: &Script) {
        let dropped = script.batches.iter().flatten().flat_map(|write| match write {
            Write::Drop(all) => &all[..],
            _ => &[],
        });
        let excused = self.readable.iter().copied().chain(dropped.filter_map(|it| it.block()));
        assert_includes("blocks", excused, less.readable.iter().copied());
    }

    #[track_caller]
    fn assert_includes(&self, less: &Self, script: &Script) {
        self.assert_includes_beside_index(less, script);
        assert_includes("rooted blocks", &self.chain, &less.chain);
        assert_includes("proofs", &self.rest.proofs, &less.rest.proofs);
    }

    #[track_caller]
    fn assert_includes_beside_index(&self, less: &Self, script: &Script) {
        self.assert_reads(less, script);
        let (more, less) = (&self.rest, &less.rest);
        assert_includes("signed slots", signed(more), signed(less));
        let needed = less.epochs.iter().filter(|it| it.first_slot >= more.epochs_kept_from);
        needed.for_each(|it| assert!(more.epochs.contains(it), "lacks epoch {}", it.first_slot));
        let [more, less] = [more, less].map(|it| &it.instructions);
        assert!(more.signing_floor >= less.signing_floor, "the floor falls");
        assert!(more.term.map(|it| it.number) >= less.term.map(|it| it.number), "the term falls");
    }
}

fn signed(recovered: &Recovered) -> impl Iterator<Item = u64> {
    recovered.led.ranges().iter().flat_map(|it| it.start().0..=it.end().0)
}

#[track_caller]
pub fn assert_includes<T: Ord + Debug>(
    what: &str,
    more: impl IntoIterator<Item = T>,
    less: impl IntoIterator<Item = T>,
) {
    let more = BTreeSet::from_iter(more);
    let lacking = Vec::from_iter(less.into_iter().filter(|it| !more.contains(it)));
    assert!(lacking.is_empty(), "lacks {what}: {lacking:?}");
}

/// Runs a node through a script, in which it may lose its archive and adopt another. Returns its disk after each
/// step, its last archive, and the first of those steps that knows that archive.
fn live(script: &Script, random: &mut Rng) -> (Vec<Image>, FrailArchive, usize) {
    let mut rig = Rig::on(script.begin().0, &FrailArchive::new(1), LIMIT);
    let (mut images, mut adopted, loss) = (Vec::new(), 0, random.usize(..3 * script.batches.len()));
    for (step, batch) in script.batches.iter().enumerate() {
        if step == loss {
            let site =
                Site { image: rig.frail.image(), archive: FrailArchive::new(2), adopts: true };
            let frail = Frail::open(site.recover().0.image);
            frail.disk.machine().random = random.fork();
            (rig, adopted) = (Rig::on(frail, &site.archive, LIMIT), images.len());
            // A restart forgets the sets that no block has claimed.
            let sets = script.repeated(batch).into_iter().filter(|it| matches!(it, Write::Set(_)));
            apply(&mut rig.frail.store, &Vec::from_iter(sets));
        }
        apply(&mut rig.frail.store, &Vec::from_iter(batch.iter().map(with_term)));
        images.push(rig.frail.image());
        rig.settle();
        images.push(rig.frail.image());
    }
    (images, rig.archive, adopted)
}

fn with_term(write: &Write) -> Write {
    let Write::Instructions(given) = write else { return write.clone() };
    let term = |floor: Slot| Term { number: floor.0, holder: leader().public(), floor };
    Write::Instructions(Instructions { term: given.signing_floor.map(term), ..given.clone() })
}

/// A copy that has each file as it was at a moment of its own.
pub fn copy_of(moments: &[Image], mut moment_of: impl FnMut(&PathBuf) -> usize) -> Image {
    let disk = FrailDisk::default();
    let dirs = ["/", DATA, "/data/segments", "/data/index"];
    dirs[1..].iter().for_each(|dir| disk.create_dir(dir.as_ref()).unwrap());
    for file in BTreeSet::from_iter(moments.iter().flat_map(|it| it.files().into_keys())) {
        let image = &moments[moment_of(&file)];
        if image.files().contains_key(&file) {
            let copy = disk.open(&file, Access::Write).unwrap();
            copy.sync().unwrap();
            disk.machine().image.edit(&file, |bytes| *bytes = image.read(&file).to_vec());
        }
    }
    dirs.iter().for_each(|dir| disk.sync_dir(dir.as_ref()).unwrap());
    disk.machine().image.clone()
}

fn search(seeds: Range<u64>) {
    for seed in seeds {
        // The disks draw the names of their files from this.
        fastrand::seed(seed);
        let mut random = Rng::with_seed(seed);
        let script = Script::with_lanes(seed, 70, random.choice([1, 1, 3]).unwrap());
        let (images, archive, adopted) = live(&script, &mut random);
        let first = random.usize(..images.len());
        let last = (images.len() - 1).min(first + random.choice([0, 2, 10, 40]).unwrap());
        println!("seed {seed}: copied from step {first} to {last}, adopted at {adopted}");
        // A segment that the copier misses is safe only if its archive is.
        let is_early = |file: &PathBuf| first < adopted && file.starts_with("/data/segments");
        let moment =
            |file: &PathBuf| if is_early(file) { 0 } else { random.usize(..=last - first) };
        let image = copy_of(&images[first..=last], moment);
        let mut site = Site { image, archive: archive.clone(), adopts: first < adopted };

        let mut confirmed = Frail::open(images[first].clone());
        confirmed.store.adopt_archive(&archive).unwrap();
        let confirmed = Site { image: confirmed.image(), archive, adopts: false }.holding(&script);
        let mut more = check_recovery(&site, &script, &mut random);
        // Of an archive that is lost, only the index knows the chain and the proofs, and the copier may have missed that.
        let copied = site.image.files();
        let is_missed = |it: PathBuf| it.starts_with("/data/index") && !copied.contains_key(&it);
        match site.adopts && images[first].files().into_keys().any(is_missed) {
            true => more.assert_includes_beside_index(&confirmed, &script),
            false => more.assert_includes(&confirmed, &script),
        }
        for round in 0..4 {
            match round {
                0..3 => (0..=round).for_each(|_| println!("  harms {}", site.harm(&mut random))),
                _ => {
                    site.image = copy_of(&[Image::default(), site.image], |it| {
                        it.ends_with("identity").into()
                    })
                }
            }
            let less = check_recovery(&site, &script, &mut random);
            more.assert_includes(&less, &script);
            more = less;
        }
    }
}

/// What a recovery gives. It must give the same if it is interrupted, and the log must then say all of that.
fn check_recovery(site: &Site, script: &Script, random: &mut Rng) -> Holding {
    let (recovered, steps) = site.recover();
    let holding = recovered.holding(script);
    let step = random.usize(..steps.len());
    println!("  interrupts at step {step} of {}", steps.len());
    let image = match random.bool() {
        true => steps[step].after_power_cut(random.u64(..)),
        false => steps[step].clone(),
    };
    let resumed = Site { image, ..site.clone() }.recover().0;
    let again =
        Site { image: without_caches(resumed.image.clone()), ..resumed.clone() }.recover().0;
    let [resumed, again] = [resumed, again].map(|it| it.holding(script));
    resumed.assert_includes(&holding, script);
    holding.assert_includes(&resumed, script);
    again.assert_includes(&holding, script);
    holding
}

// Bugs 760, 761, 762, 705 and 804. `BACKUP_SEEDS=100..900` searches further.
#[test]
fn a_backup_gives_back_all_that_was_confirmed_and_more_input_never_recovers_less() {
    let given = std::env::var("BACKUP_SEEDS").unwrap_or("0..24".into());
    let (first, end) = given.split_once("..").unwrap();
    search(first.parse().unwrap()..end.parse().unwrap());
}

// Bug 1130.
#[test]
fn a_chain_takes_in_its_ancestors_whichever_record_comes_first() {
    search(137..138);
}

// Bug 1131.
#[test]
fn a_resumed_recovery_remembers_the_roots_behind_a_gap() {
    search(532..533);
    search(624..625);
}

// Bug 1132.
#[test]
fn a_recovery_that_finds_a_loss_looks_for_earlier_copies_at_once() {
    search(338..339);
}

// Bug 1134.
#[test]
fn a_damaged_fork_does_not_pass_for_a_pruned_one() {
    search(330..331);
}

// Bug 1135.
#[test]
fn a_resumed_recovery_knows_that_a_segment_which_it_has_sealed_is_incomplete() {
    search(619..620);
}

// Bug 1136.
#[test]
fn the_log_is_told_what_only_a_later_index_knew() {
    search(1022..1023);
    search(1071..1072);
}

// Bug 1137.
#[test]
fn a_recovery_makes_up_for_a_damaged_object_that_the_checkpoint_covers() {
    search(1194..1195);
}

// Bug 1390.
#[test]
fn a_bad_sector_in_an_object_costs_no_block_in_the_rest_of_its_page() {
    search(1862..1863);
}

// Bug 1391.
#[test]
fn a_late_joiner_keeps_its_chain_if_only_the_checkpoint_knows_its_first_block() {
    search(1003..1004);
}

// Bug 1500.
#[test]
fn a_recovery_takes_an_earlier_copy_from_the_folder_itself() {
    search(2192..2193);
}

// At these seeds two disks draw the same numbers.
#[test]
fn a_new_file_of_the_index_replaces_none_that_is_in_use() {
    search(106..107);
    search(702..703);
}

// Bug 1565.
#[test]
fn a_recovery_roots_the_held_parent_of_a_chains_first_block() {
    search(2333..2334);
}
