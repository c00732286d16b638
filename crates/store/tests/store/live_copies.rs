//! Copies that are made file by file, while the node goes on and forgets.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_protocol::Write;
use kestrel_shred::{Lane, Slot};
use kestrel_store::{Access, Disk, Recovery};
use kestrel_testkit::{FrailDisk, Image};

use crate::blocks::{Block, SET, apply, chain, root, store_rooted};
use crate::folders::{DATA, Frail};
use crate::recovery::without_caches;

/// How many blocks the node keeps. It makes fewer than that during a copy.
const KEPT: usize = 80;

struct Running<'a> {
    frail: Frail,
    blocks: &'a [Block],
    made: usize,
    forgets: bool,
}

impl Running<'_> {
    fn grow(&mut self, count: usize) {
        for _ in 0..count {
            store_rooted(&mut self.frail.store, &self.blocks[self.made..][..1]);
            self.made += 1;
            let before = Slot(self.made.saturating_sub(KEPT) as u64);
            apply(&mut self.frail.store, self.forgets.then_some(Write::Forget(before)).as_slice());
        }
    }

    /// Lists each directory when it comes to it, and leaves out the files that are gone by their turn.
    fn copy(&mut self, random: &mut fastrand::Rng) -> Image {
        let copy = FrailDisk::default();
        let dirs = ["/data", "/data/segments", "/data/index"];
        dirs.iter().for_each(|dir| copy.create_dir(dir.as_ref()).unwrap());
        let mut parts = ["identity", "head", "checkpoint", "segments", "index"];
        random.shuffle(&mut parts);
        for part in parts.map(|it| Path::new(DATA).join(it)) {
            let files = self.frail.image().files().into_keys();
            let mut files = Vec::<PathBuf>::from_iter(files.filter(|it| it.starts_with(&part)));
            random.shuffle(&mut files);
            for file in files {
                self.grow(random.usize(..4));
                let image = self.frail.image();
                if image.files().contains_key(&file) {
                    copy.open(&file, Access::Write).unwrap();
                    copy.machine().image.edit(&file, |bytes| bytes.extend(image.read(&file)));
                }
            }
        }
        ["/"].iter().chain(&dirs).for_each(|dir| copy.sync_dir(dir.as_ref()).unwrap());
        copy.machine().image.clone()
    }
}

fn recover(image: Image) -> Frail {
    let disk = FrailDisk::new(image);
    let mut recovery = Recovery::open(Arc::new(disk.clone()), DATA.as_ref()).unwrap();
    recovery.expect_forgetting();
    recovery.run(|_, _| ()).unwrap();
    Frail::open(disk.machine().image.after_power_cut(0))
}

// Bug 3303.
#[test]
fn a_live_copy_of_a_folder_that_forgets_is_recovered_to_a_root_no_older_than_the_copy() {
    let blocks = chain(0..3 * KEPT as u64, None, SET);
    for seed in 0..40 {
        // In some the node first forgets during the copy, which may so have no record of that.
        let mut node =
            Running { frail: Frail::new(), blocks: &blocks, made: 0, forgets: seed % 4 != 0 };
        node.grow(KEPT + 20);
        let (began, made) = (node.frail.store.reader().root(), node.made);
        node.forgets = true;
        let copy = node.copy(&mut fastrand::Rng::with_seed(seed));
        assert!(node.made < made + KEPT, "the copy has taken too long");

        let once = recover(copy);
        for mut frail in [recover(without_caches(once.image())), once] {
            let (reader, found) = (frail.store.reader(), frail.recovered.root());
            assert!(found >= began, "seed {seed}: the root has fallen from {began:?} to {found:?}");
            // No held block is given up: the node is to fetch what parts it from the chain.
            let start = reader.start(Lane(0)).map(|it| it.block);
            let earliest = reader.forks().first().map(|it| it.block).filter(|&it| Some(it) < start);
            let fill_from = frail.recovered.instructions.fill_from;
            assert!(earliest.is_none_or(|it| fill_from.is_some_and(|from| from <= it.slot)));

            let later = &blocks[found.unwrap().slot.0 as usize + 1..];
            later.iter().for_each(|block| apply(&mut frail.store, &block.writes()));
            let kept = &later[later.len() - 5..];
            apply(&mut frail.store, &[root(later), Write::Forget(kept[0].info.block.slot)]);
            let report = reader.verify(&|_| None);
            assert!(report.flaws.is_empty() && report.blocks == 5, "seed {seed}: {report:?}");
        }
    }
}
