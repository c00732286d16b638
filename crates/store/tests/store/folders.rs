//! Folders to store blocks in.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use kestrel_protocol::Recovered;
use kestrel_shred::Lanes;
use kestrel_store::{Error, Flaw, OsDisk, Scrubber, Store};
use kestrel_testkit::{FrailDisk, Image};
use tempfile::TempDir;

use crate::blocks::{Block, CLUSTER, apply, prove, store_rooted};

pub const DATA: &str = "/data";
pub const PAGE: usize = 4096;

/// Opens a real folder, which is formatted first if it is new.
pub fn open(folder: &Path) -> (Store, Recovered) {
    let formatted = Store::format(Arc::new(OsDisk), folder, CLUSTER);
    assert!(matches!(formatted, Ok(()) | Err(Error::Formatted(_))), "{formatted:?}");
    Store::open(folder, CLUSTER).unwrap()
}

/// A real folder with these rooted blocks, and a proof.
pub fn folder_with(blocks: &[Block]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, _) = open(folder.path());
    store_rooted(&mut store, blocks);
    apply(&mut store, &[prove(2)]);
    folder
}

/// The space that a real folder's segments take.
pub fn space(folder: &Path) -> usize {
    let segments = fs::read_dir(folder.join("segments")).unwrap();
    segments.map(|file| file.unwrap().metadata().unwrap().blocks() as usize * 512).sum()
}

pub fn flip(file: &Path, offset: u64) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset as usize] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// Opens a store whose segments are so small that a short test has many.
pub fn try_open(disk: &FrailDisk) -> Result<(Store, Recovered), Error> {
    let (mut store, recovered) = Store::open_on(Arc::new(disk.clone()), DATA.as_ref(), CLUSTER)?;
    store.set_segment_bytes(150_000);
    Ok((store, recovered))
}

/// A store on a disk that fails on demand.
pub struct Frail {
    pub disk: FrailDisk,
    pub store: Store,
    pub recovered: Recovered,
}

impl Frail {
    pub fn new() -> Self {
        Self::with_lanes(Lanes::ONE)
    }

    pub fn with_lanes(lanes: Lanes) -> Self {
        let disk = FrailDisk::default();
        Store::format_with_lanes(Arc::new(disk.clone()), DATA.as_ref(), CLUSTER, lanes).unwrap();
        let image = disk.machine().image.clone();
        Self::open(image)
    }

    /// This fails if the folder needs to be recovered.
    #[track_caller]
    pub fn open(image: Image) -> Self {
        let disk = FrailDisk::new(image);
        let (store, recovered) = try_open(&disk).unwrap();
        Self { disk, store, recovered }
    }

    /// What a kill would leave.
    pub fn image(&self) -> Image {
        self.disk.machine().image.clone()
    }

    /// Runs one round of the scrub.
    pub fn scrub(&self) -> Vec<Flaw> {
        let mut scrubber = Scrubber::new(self.store.reader());
        scrubber.step();
        while !scrubber.is_between_rounds() {
            scrubber.step();
        }
        scrubber.take_flaws()
    }
}

/// What becomes of a bad sector.
#[derive(Clone, Copy, Debug)]
pub enum Decay {
    Unreadable,
    Flipped,
    Zeroed,
}

impl Decay {
    pub const ALL: [Self; 3] = [Self::Unreadable, Self::Flipped, Self::Zeroed];

    pub fn strike(self, image: &mut Image, file: &Path, sector: usize) {
        match self {
            Self::Unreadable => image.spoil(file, sector),
            Self::Flipped => image.edit(file, |bytes| bytes[sector + 20] ^= 1),
            Self::Zeroed => image.edit(file, |bytes| bytes[sector..][..512].fill(0)),
        }
    }
}
