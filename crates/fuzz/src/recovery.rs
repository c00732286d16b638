//! Fuzzes opening a damaged data folder. The store may refuse the folder until it has been recovered, or
//! lose the damaged data. It must never give a wrong answer, and it must accept whatever it lost when that is written
//! again.

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use kestrel_protocol::{BlockInfo, Write};
use kestrel_shred::{BlockRef, EquivocationProof, Slot};
use kestrel_store::{Disk, Error, Store};
use kestrel_testkit::Image;

use crate::folder::Folder;
use crate::{cast, pick, script};

const PAGE: usize = 4096;

/// The number of rooted blocks, which is enough to fill one page of the index.
const ROOTED: usize = 35;

struct Block {
    info: BlockInfo,
    bytes: Vec<u8>,
    writes: Vec<Write>,
}

impl Block {
    fn new(slot: u64, parent: Option<BlockRef>, len: usize) -> Self {
        let bytes = vec![slot as u8; len];
        let sets = cast::shred(cast::leader(Slot(slot)), Slot(slot), parent, &bytes);
        let block = sets.last().unwrap().header().block().unwrap();
        let info = BlockInfo { block, parent, len: len as u32, signer: sets[0].header().signer };
        let claim = Write::Block(info, sets.iter().map(|set| set.header().id()).collect(), None);
        let writes = sets.iter().map(|set| Write::Set(set.set())).chain([claim]).collect();
        Self { info, bytes, writes }
    }
}

/// The blocks in the folder: the rooted chain, then a fork below the root, and then two versions of
/// a slot above the root.
static BLOCKS: LazyLock<Vec<Block>> = LazyLock::new(|| {
    let mut blocks: Vec<Block> = Vec::new();
    for slot in 0..ROOTED as u64 {
        let len = if slot % 16 == 1 { 5000 } else { 10 * slot as usize };
        blocks.push(Block::new(slot, blocks.last().map(|parent| parent.info.block), len));
    }
    let root = Some(blocks[ROOTED - 1].info.block);
    let forks = [(33, None, 7), (9000, root, 2100), (9000, root, 2200)];
    blocks.extend(forks.map(|(slot, parent, len)| Block::new(slot, parent, len)));
    blocks
});

static PROOF: LazyLock<EquivocationProof> = LazyLock::new(|| {
    let half = |bytes| cast::shred(cast::leader(Slot(2)), Slot(2), None, bytes)[0].shred(0).into();
    EquivocationProof::new(half(b"one"), half(b"two")).unwrap()
});

static FOLDER: LazyLock<Image> = LazyLock::new(|| {
    let folder = Folder::default();
    let (mut store, _) = folder.open_store().unwrap();
    store.set_segment_bytes(8 * PAGE as u64);
    let epoch = Write::Epoch(cast::epoch(cast::Path::Trees, Slot(500)..=Slot(599), cast::STAKES));
    let blocks = BLOCKS.iter().flat_map(|block| block.writes.clone());
    let others = [root(), Write::Lead(Slot(4)), Write::Proof(PROOF.clone()), epoch];
    assert!(store.apply(&Vec::from_iter(blocks.chain(others))).iter().all(Result::is_ok));
    folder.disk.machine().image.clone()
});

fn root() -> Write {
    Write::Root(BLOCKS[..ROOTED].iter().map(|block| block.info.block).collect())
}

#[derive(Arbitrary, Debug)]
pub enum Harm {
    Overwrite {
        at: u16,
        bytes: [u8; 4],
    },
    ZeroPage(u8),
    Resize(u16),
    Remove,
    /// A write that went to the wrong place.
    CopyPage {
        from_file: u8,
        from_page: u8,
        to_page: u8,
    },
    /// Opens the folder between two harms, with or without the disk space that the store needs to
    /// repair itself.
    Open {
        full: bool,
    },
}

impl Harm {
    pub fn apply(self, folder: &Folder, file: u8) {
        let files = Vec::from_iter(folder.disk.machine().image.files().into_keys());
        let Some(path) = pick(&files, file) else { return };
        let page_at = |page: u8| usize::from(page % 8) * PAGE;
        let write = |at: usize, bytes: &[u8]| {
            folder.disk.machine().image.edit(path, |file| {
                file.resize(file.len().max(at + bytes.len()), 0);
                file[at..][..bytes.len()].copy_from_slice(bytes);
            });
        };
        match self {
            Self::Overwrite { at, bytes } => write(at.into(), &bytes),
            Self::ZeroPage(page) => write(page_at(page), &[0; PAGE]),
            Self::Resize(len) => {
                folder.disk.machine().image.edit(path, |file| file.resize(len.into(), 0));
            }
            Self::Remove => folder.disk.remove(path).unwrap(),
            Self::CopyPage { from_file, from_page, to_page } => {
                let source = pick(&files, from_file).unwrap();
                let source = folder.disk.machine().image.read(source).to_vec();
                if let Some(page) = source.get(page_at(from_page)..page_at(from_page) + PAGE) {
                    write(page_at(to_page), page);
                }
            }
            Self::Open { full } => {
                folder.set_full(full);
                _ = folder.open_store();
                folder.set_full(false);
            }
        }
    }
}

/// Damages a good folder as `input` says, opens it, reads everything, and writes the lost blocks
/// again.
pub fn store(input: &[u8]) {
    let folder = Folder::new(FOLDER.clone());
    for (file, harm) in script::<(u8, Harm)>(input, 32) {
        harm.apply(&folder, file);
    }
    let (mut store, recovered) = match folder.open_store() {
        Ok(opened) => opened,
        Err(Error::NeedsRecovery(_)) => match folder.recover() {
            // With no segment left there is nothing to recover, and the operator formats a new folder.
            Err(Error::NoSegments(_)) if !has_segments(&folder) => return,
            recovered => recovered.and_then(|()| folder.open_store()).unwrap(),
        },
        Err(Error::LostIdentity(_)) => return,
        Err(error) => panic!("{error}"),
    };
    let is_rooted = |root| BLOCKS[..ROOTED].iter().any(|block| block.info.block == root);
    assert!(recovered.root().is_none_or(is_rooted));
    assert!(recovered.blocks.iter().all(|info| BLOCKS.iter().any(|block| block.info == *info)));
    assert!(recovered.led.ranges().iter().all(|range| *range == (Slot(4)..=Slot(4))));
    assert!(
        store
            .reader()
            .read_proof(Slot(2), PROOF.signer())
            .unwrap()
            .is_none_or(|proof| proof == *PROOF)
    );

    let mending = BLOCKS.iter().filter(|block| is_lost(&store, block));
    let writes = Vec::from_iter(mending.flat_map(|block| block.writes.clone()).chain([root()]));
    store.apply(&writes).into_iter().for_each(Result::unwrap);
    drop(store);
    let (store, _) = folder.open_store().unwrap();
    let chain = store.reader().chain(.., usize::MAX).unwrap();
    assert!(chain.iter().eq(BLOCKS[..ROOTED].iter().map(|block| &block.info)));
    assert!(!BLOCKS[..ROOTED].iter().any(|block| is_lost(&store, block)));
}

fn has_segments(folder: &Folder) -> bool {
    let files = folder.disk.machine().image.files();
    files.keys().any(|path| path.parent() == Some("/data/segments".as_ref()))
}

fn is_lost(store: &Store, block: &Block) -> bool {
    let read = store.reader().read_block(block.info.block);
    read.inspect(|bytes| assert!(*bytes == block.bytes, "wrong bytes")).is_err()
}
