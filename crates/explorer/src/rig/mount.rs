//! The place where a node looks for its archive. Something else may be mounted there.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use kestrel_store::Archive;
use kestrel_testkit::FrailArchive;
use parking_lot::Mutex;

#[derive(Debug)]
pub struct Mount {
    /// The node's own archive.
    pub home: FrailArchive,
    /// What is there in its place, if anything is.
    pub impostor: Mutex<Option<FrailArchive>>,
}

impl Mount {
    fn mounted(&self) -> FrailArchive {
        self.impostor.lock().as_ref().unwrap_or(&self.home).clone()
    }
}

impl Archive for Mount {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.mounted().put(name, object)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.mounted().get(name, range)
    }

    fn wants_threads(&self) -> bool {
        false
    }
}
