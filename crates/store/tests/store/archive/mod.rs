//! A store with an archive and a limit.

mod backups;
mod evidence;
mod full_disk;
mod identity;
mod lines;
mod moving;
mod pruning;
mod reading;
mod recovery;
mod restores;
mod room;
mod verify;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_store::{Archive, Archiver, Error, Reader};
use kestrel_testkit::{FrailArchive, Image};

use crate::blocks::{Block, SET, chain, store_rooted};
use crate::folders::Frail;

const LIMIT: u64 = 1 << 20;

/// Four times the limit.
fn history() -> Vec<Block> {
    chain(0..40, None, 3 * SET + 5)
}

struct Rig {
    frail: Frail,
    archiver: Archiver,
    archive: FrailArchive,
    reader: Reader,
}

impl Rig {
    fn on(mut frail: Frail, archive: &FrailArchive, limit: u64) -> Self {
        frail.disk.machine().now = Some(Instant::now());
        let archiver = frail.store.archive_to(Arc::new(archive.clone()), limit);
        Self { reader: frail.store.reader(), frail, archiver, archive: archive.clone() }
    }

    /// Nothing has moved yet.
    fn holding(blocks: &[Block]) -> Self {
        let mut rig = Self::on(Frail::new(), &FrailArchive::new(1), LIMIT);
        rig.root(blocks);
        rig
    }

    fn having_moved(blocks: &[Block]) -> Self {
        let rig = Self::holding(blocks);
        rig.settle();
        rig
    }

    fn root(&mut self, blocks: &[Block]) {
        blocks.chunks(1).for_each(|block| store_rooted(&mut self.frail.store, block));
    }

    fn restart_on(&self, image: Image) -> Self {
        Self::on(Frail::open(image), &self.archive, LIMIT)
    }

    fn restart(&self) -> Self {
        self.restart_on(self.frail.image().after_power_cut(0))
    }

    #[track_caller]
    fn settle(&self) {
        assert!((0..1000).any(|_| !self.archiver.step().unwrap()), "the moves never end");
    }

    fn wait(&self, seconds: u64) {
        let mut machine = self.frail.disk.machine();
        machine.now = machine.now.map(|now| now + Duration::from_secs(seconds));
    }

    fn local_bytes(&self) -> u64 {
        self.archiver.local_bytes().unwrap()
    }

    fn read(&self, block: &Block) -> Result<(), Error> {
        let bytes = self.reader.with_archive().read_block(block.info.block)?;
        assert!(bytes == block.bytes, "wrong bytes were returned");
        Ok(())
    }

    #[track_caller]
    fn assert_reads(&self, blocks: &[Block]) {
        blocks.iter().try_for_each(|block| self.read(block)).unwrap();
    }

    fn is_local(&self, block: &Block) -> bool {
        self.reader.read_block(block.info.block).is_ok()
    }

    /// The names of the segments' objects, oldest first.
    fn objects(&self) -> Vec<String> {
        let is_segment = |name: &&String| name.contains('-') && !name.ends_with(".receipt");
        self.archive.shelf().objects.keys().filter(is_segment).cloned().collect()
    }
}

/// An archive that calls a function before each call, with the object's name and whether it is written.
struct Hooked<F>(FrailArchive, F);

impl<F: Fn(&str, bool) + Send + Sync> Archive for Hooked<F> {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.1(name, true);
        self.0.put(name, object)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.1(name, false);
        self.0.get(name, range)
    }
}

impl<F> std::fmt::Debug for Hooked<F> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Hooked")
    }
}
