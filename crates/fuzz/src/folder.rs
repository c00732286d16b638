//! A data folder in memory, so that the real store runs thousands of times a second.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kestrel_protocol::Recovered;
use kestrel_store::{Error, Store};
use kestrel_testkit::{FillingDisk, FrailDisk, Image};

use crate::cast;

#[derive(Clone, Default)]
pub struct Folder {
    pub disk: FrailDisk,
    is_full: Arc<AtomicBool>,
}

impl Folder {
    pub fn new(image: Image) -> Self {
        Self { disk: FrailDisk::new(image), ..Self::default() }
    }

    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    pub fn open_store(&self) -> Result<(Store, Recovered), Error> {
        let is_full = self.is_full.clone();
        let disk = FillingDisk::new(self.disk.clone(), move || is_full.load(Relaxed));
        Store::open_on(Arc::new(disk), Path::new("/data"), cast::ID)
    }
}
