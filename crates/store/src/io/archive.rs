//! What the store needs from an archive. The crate `kestrel-archive` provides a folder and S3.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

/// A place that keeps named objects, and that several nodes may use at once.
///
/// The store checks everything that it reads from an archive. It relies on the archive only to keep
/// what it has stored. Calls may be slow, but should fail rather than wait for ever.
pub trait Archive: Debug + Send + Sync {
    /// Durably stores an object, and atomically replaces any other of that name. A name is a
    /// relative path.
    fn put(&self, name: &str, object: Bytes) -> io::Result<()>;

    /// Reads as much of `range` as a durably stored object has, which may be nothing. Returns `None`
    /// if the archive works and has no such object. The range is not empty.
    ///
    /// An error of the kind `InvalidData` says that the object is there, and that the medium cannot read
    /// it. The store takes that for damage if it lasts while the archive's identity can be read.
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>>;

    /// The whole names of the objects under the directory `prefix`, at any depth and in any order. Only
    /// `kestrel recover` calls this, and it refuses an archive that cannot.
    fn list(&self, _prefix: &str) -> io::Result<Vec<String>> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "it does not implement `Archive::list`"))
    }

    /// If the archive's location can come to lead elsewhere, as a mount point can, this returns a
    /// handle that stays with whatever is there now. The store makes a series of calls through the
    /// handle, so that the archive whose identity it checks is the one that took the blocks.
    fn pinned(&self) -> io::Result<Option<Arc<dyn Archive>>> {
        Ok(None)
    }

    /// Whether the archiver should move several segments at once, each in a thread of its own. Only a
    /// test that must be repeatable says no.
    fn wants_threads(&self) -> bool {
        true
    }
}
