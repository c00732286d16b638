//! What the store needs from an archive. The crate `kestrel-archive` provides a folder and S3.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

/// The most bytes that [`Archive::get_into`] asks for at once. That is more than a usual segment.
const GET_BYTES: usize = 10 << 20;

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

    /// Like [`put`](Self::put), for the `len` bytes that `object` gives. Nothing is stored if reading it to
    /// its end fails. Implement this if the archive need not have a whole object in memory.
    fn put_from(&self, name: &str, len: u64, object: &mut dyn io::BufRead) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(len as usize);
        object.read_to_end(&mut bytes)?;
        self.put(name, bytes.into())
    }

    /// Like [`get`](Self::get), but writes what the object has of its first `len` bytes to `sink`. An absent
    /// object has none. Implement this if the archive need not have them all in memory.
    ///
    /// The store removes a segment only once this call has given it back. So if this one makes sure that the
    /// object is durable, `get` need not.
    fn get_into(&self, name: &str, len: u64, sink: &mut dyn io::Write) -> io::Result<()> {
        for start in (0..len).step_by(GET_BYTES) {
            let Some(part) = self.get(name, start..len.min(start + GET_BYTES as u64))? else {
                break;
            };
            sink.write_all(&part)?;
            if part.len() < GET_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// The whole names of the objects under the directory `prefix`, at any depth and in any order. Only
    /// `kestrel recover` calls this, and it refuses an archive that cannot.
    fn list(&self, _prefix: &str) -> io::Result<Vec<String>> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "it does not implement `Archive::list`"))
    }

    /// Fails if the directories on the way to `name` would keep this user from storing it. It makes none of them, since
    /// they would belong to whoever runs `kestrel doctor`, which alone calls this.
    fn check_access(&self, _name: &str) -> io::Result<()> {
        Ok(())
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
