//! A data folder in memory, so that the real store runs thousands of times a second.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kestrel_protocol::Recovered;
use kestrel_store::{Error, Recovery, Store};
use kestrel_testkit::{FillingDisk, FrailDisk, Image};

use crate::cast;

#[derive(Clone)]
pub struct Folder {
    pub disk: FrailDisk,
    is_full: Arc<AtomicBool>,
}

impl Default for Folder {
    fn default() -> Self {
        let folder = Self::new(Image::default());
        Store::format(Arc::new(folder.disk.clone()), Path::new("/data"), cast::ID).unwrap();
        folder
    }
}

impl Folder {
    pub fn new(image: Image) -> Self {
        Self { disk: FrailDisk::new(image), is_full: Arc::default() }
    }

    pub fn set_full(&self, is_full: bool) {
        self.is_full.store(is_full, Relaxed);
    }

    pub fn recover(&self) -> Result<(), Error> {
        Recovery::open(Arc::new(self.disk.clone()), Path::new("/data"))?.run(|_, _| ()).map(drop)
    }

    pub fn open_store(&self) -> Result<(Store, Recovered), Error> {
        let is_full = self.is_full.clone();
        let disk = FillingDisk::new(self.disk.clone(), move || is_full.load(Relaxed));
        Store::open_on(Arc::new(disk), Path::new("/data"), cast::ID)
    }
}
