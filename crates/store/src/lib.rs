//! Blocks, roots, evidence, validator sets and the signing record on disk, in one log.
//!
//! One [`Store`] applies the protocol's [`Write`](kestrel_protocol::Write)s, while any number of
//! [`Reader`]s read. A write that has been acknowledged as durable survives a power cut at any
//! instant, a failed sync, a full disk and one bad sector. Damaged bytes are never returned: the block is
//! [reported](Reader::take_damaged), so that it can be fetched and written again.
//!
//! The log is a row of *segments*. A *commit* appends *frames* to the last one, and syncs it once. A
//! frame has the bytes of sets once, and *records* twice. The *checkpoint* and the *index* only repeat
//! what the records say, so that a start and a lookup are quick. `docs/storage.md` specifies the format.
//!
//! A set is *loose* until a completed block *claims* it. In the source, each module imports only those
//! before it: `io`, `format`, `state`, `read`, `check`, `write` with `forget`, and `recovery`.
//!
//! ```
//! use kestrel_protocol::{BlockInfo, Write};
//! use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};
//! use kestrel_store::{OsDisk, Store};
//!
//! let (cluster, leader) = (ClusterId([1; 32]), SecretKey::from_seed([2; 32]));
//! let mut shredder = Shredder::new(cluster, leader, CodingRule::default(), Slot(7), None);
//! let set = shredder.next_set(b"a block").set();
//! let block = set.header().block().expect("a short set is the last");
//! let signer = set.header().signer;
//! let claim = Write::Block(BlockInfo { block, parent: None, len: 7, signer }, vec![set.header().id()], None);
//!
//! let folder = tempfile::tempdir()?;
//! Store::format(std::sync::Arc::new(OsDisk), folder.path(), cluster)?;
//! let (mut store, _) = Store::open(folder.path(), cluster)?;
//! for result in store.apply(&[Write::Set(set), claim, Write::Root(vec![block])]) {
//!     result?;
//! }
//! drop(store);
//!
//! let (store, recovered) = Store::open(folder.path(), cluster)?;
//! assert_eq!(recovered.root(), Some(block));
//! assert_eq!(store.reader().read_block(block)?, b"a block");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod archive;
mod check;
mod error;
mod forget;
mod format;
mod io;
mod read;
mod recovery;
mod state;
mod write;

pub use archive::archiver::Archiver;
pub use archive::identity::{ArchiveId, WrongArchive};
pub use archive::init::{archive_id, init_archive};
pub use archive::link::ArchiveCounts;
pub use archive::serving::{Download, Plan, Presence};
pub use check::copies::Flaw;
pub use check::recheck::Rechecker;
pub use check::scrub::Scrubber;
pub use check::verify::VerifyReport;
pub use error::{Error, FORMAT};
pub use io::archive::Archive;
pub use io::disk::{Access, Disk, DiskFile, Space};
pub use io::os_disk::OsDisk;
pub use read::blocks::BlockSets;
pub use read::reader::Reader;
pub use recovery::{Recovery, RecoveryReport};
pub use write::keeper::Keeper;
pub use write::limit::{DiskSpace, Limit};
pub use write::store::Store;
