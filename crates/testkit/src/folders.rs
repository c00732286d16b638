//! Data folders for tests.

use std::path::Path;
use std::sync::Arc;

use kestrel_shred::ClusterId;
use kestrel_store::{Disk, Error, Store};

/// Opens a data folder, which is formatted first unless it has been.
#[track_caller]
pub fn open_store(disk: Arc<dyn Disk>, folder: &Path, cluster: ClusterId) -> Store {
    let formatted = Store::format(disk.clone(), folder, cluster);
    assert!(matches!(formatted, Ok(()) | Err(Error::Formatted(_))), "{formatted:?}");
    Store::open_on(disk, folder, cluster).unwrap().0
}
