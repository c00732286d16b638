//! What the store needs from an archive. The crate `kestrel-archive` provides a folder and S3.

use std::fmt::Debug;
use std::io;

use bytes::Bytes;

/// A place that keeps named objects, and that several nodes may use at once.
///
/// The store checks everything that it reads from an archive. It relies on the archive only to keep
/// what it has stored. Calls may be slow, but should fail rather than wait for ever.
pub trait Archive: Debug + Send + Sync {
    /// Durably stores an object, and atomically replaces any other of that name. A name is a
    /// relative path.
    fn put(&self, name: &str, object: Bytes) -> io::Result<()>;

    /// Reads an object that is durably stored. Returns `None` if the archive works and has no such
    /// object, or if the object is longer than `max_bytes`.
    fn get(&self, name: &str, max_bytes: u64) -> io::Result<Option<Bytes>>;

    /// Whether the archiver should move several blocks at once, each in a thread of its own. Only a
    /// test that must be repeatable says no.
    fn wants_threads(&self) -> bool {
        true
    }
}
