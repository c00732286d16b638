//! The real store keeps the contract that the protocol relies on.

use kestrel_protocol::{Dropped, Recovered, StoreReader, Write};
use kestrel_shred::Slot;
use kestrel_store::{Reader, Store};
use kestrel_testkit::store_contract::{self, Subject};

use crate::folders::{Frail, open};

struct Reopening<F> {
    open: F,
    opened: Option<(Store, Reader)>,
}

impl<F: FnMut() -> (Store, Recovered)> Subject for Reopening<F> {
    fn write(&mut self, write: Write) -> bool {
        self.opened.as_mut().unwrap().0.apply(&[write])[0].is_ok()
    }

    fn reader(&mut self) -> &mut dyn StoreReader {
        &mut self.opened.as_mut().unwrap().1
    }

    fn reopen(&mut self) -> Recovered {
        // The old store must release the folder's lock first.
        self.opened = None;
        let (store, recovered) = (self.open)();
        let reader = store.reader();
        self.opened = Some((store, reader));
        recovered
    }

    fn dropped_since(&self, root: Slot) -> Vec<Dropped> {
        self.opened.as_ref().unwrap().1.dropped_since(root)
    }
}

#[test]
fn the_store_keeps_the_protocols_contract() {
    store_contract::check(|| {
        let folder = tempfile::tempdir().unwrap();
        Reopening { open: move || open(folder.path()), opened: None }
    });
}

#[test]
fn the_store_keeps_the_contract_if_each_restart_is_a_power_cut_and_each_commit_a_segment() {
    store_contract::check(|| {
        let mut last = Frail::new().disk;
        let open = move || {
            let image = last.machine().image.after_power_cut(0);
            let Frail { disk, mut store, recovered } = Frail::open(image);
            store.set_segment_bytes(0);
            last = disk;
            (store, recovered)
        };
        Reopening { open, opened: None }
    });
}
