//! The real store keeps the contract that the protocol relies on.

use kestrel_protocol::{Dropped, Recovered, StoreReader, Write};
use kestrel_shred::Slot;
use kestrel_store::{Reader, Store};
use kestrel_testkit::store_contract::{self, CLUSTER, Subject};
use tempfile::TempDir;

struct OnDisk {
    open: Option<(Store, Reader)>,
    folder: TempDir,
}

impl Subject for OnDisk {
    fn write(&mut self, write: Write) -> bool {
        self.open.as_mut().unwrap().0.apply(&[write])[0].is_ok()
    }

    fn reader(&mut self) -> &mut dyn StoreReader {
        &mut self.open.as_mut().unwrap().1
    }

    fn reopen(&mut self) -> Recovered {
        // The old store must release the folder's lock first.
        self.open = None;
        let (store, recovered) = Store::open(self.folder.path(), CLUSTER).unwrap();
        let reader = store.reader();
        self.open = Some((store, reader));
        recovered
    }

    fn dropped_since(&self, root: Slot) -> Vec<Dropped> {
        self.open.as_ref().unwrap().1.dropped_since(root)
    }
}

#[test]
fn the_store_keeps_the_protocols_contract() {
    store_contract::check(|| OnDisk { open: None, folder: tempfile::tempdir().unwrap() });
}
