//! Blocks, the root, proofs and validator sets on disk.
//!
//! One [`Store`] applies the protocol's [`Write`](kestrel_protocol::Write)s, while any number of
//! [`Reader`]s read. A write that has been acknowledged as durable survives a power cut at any
//! instant. Checksums detect damaged data, which is never returned; the block is
//! [reported](Reader::take_damaged) so that it can be fetched and written again. The root and its
//! ancestors are never dropped, but an [`Archiver`] can move the ancestors to an [`Archive`].
//!
//! Each slot has one file, which holds the data of its sets and then a *manifest* that lists them.
//! The file is named after the slot, so there is no separate index to update: a block costs one
//! sync, and pruning a fork usually just removes a file. `docs/storage.md` specifies the format.
//!
//! A set is *loose* until a completed block *claims* it. A *commit* is a group of writes that are
//! synced together. In the source, each module imports only those before it: `io`, `format`, `read`
//! and `write`.
//!
//! ```
//! use kestrel_protocol::{BlockInfo, Write};
//! use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};
//! use kestrel_store::Store;
//!
//! let (cluster, leader) = (ClusterId([1; 32]), SecretKey::from_seed([2; 32]));
//! let mut shredder = Shredder::new(cluster, leader, CodingRule::default(), Slot(7), None);
//! let set = shredder.next_set(b"a block").set();
//! let block = set.header().block().expect("a short set is the last");
//! let signer = set.header().signer;
//! let claim = Write::Block(BlockInfo { block, parent: None, len: 7, signer }, vec![set.header().id()]);
//!
//! let folder = tempfile::tempdir()?;
//! let (mut store, _) = Store::open(folder.path(), cluster)?;
//! for result in store.apply(&[Write::Set(set), claim, Write::Root(vec![block])]) {
//!     result?;
//! }
//! drop(store);
//!
//! let (store, recovered) = Store::open(folder.path(), cluster)?;
//! assert_eq!(recovered.root, Some(block));
//! assert_eq!(store.reader().read_block(block)?, b"a block");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod archive_id;
mod error;
mod format;
mod io;
mod read;
mod version;
mod write;

pub use archive_id::{ArchiveId, WrongArchive};
pub use error::Error;
pub use format::archive_identity::{archive_id, init_archive};
pub use format::folder::is_vacant;
pub use io::archive::Archive;
pub use io::disk::{Access, Disk, DiskFile, OsDisk};
pub use read::ahead::Download;
pub use read::reader::{BlockSets, Reader};
pub use read::scrub::Scrubber;
pub use read::verify::{Flaw, VerifyReport};
pub use version::FORMAT;
pub use write::archiver::{ArchiveCounts, Archiver};
pub use write::store::Store;
