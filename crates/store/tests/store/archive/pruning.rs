//! A fork that is pruned while its segment moves.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::Write;
use kestrel_store::{Archive, Store};
use kestrel_testkit::FrailArchive;

use crate::blocks::{Block, SET, apply, chain, prune, store_rooted};
use crate::folders::Frail;

thread_local! {
    static PRUNE: RefCell<Option<(Store, Write)>> = const { RefCell::new(None) };
    /// How many files the archiver may open before the prune.
    static OPENS_LEFT: Cell<i32> = const { Cell::new(0) };
    /// Before a step's first call to the archive, and after its receipt, it may hold the locks that a prune needs.
    static IS_PACKING: Cell<bool> = const { Cell::new(false) };
}

#[derive(Debug)]
struct OnOneThread(FrailArchive);

impl Archive for OnOneThread {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        IS_PACKING.set(!name.ends_with(".receipt"));
        self.0.put(name, object)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        IS_PACKING.set(!self.0.shelf().objects.keys().any(|it| it.ends_with(".receipt")));
        self.0.get(name, range)
    }

    fn wants_threads(&self) -> bool {
        false
    }
}

// Bug 1361.
#[test]
fn a_fork_that_is_pruned_at_any_moment_of_a_move_is_not_called_damaged() {
    for opens in 0.. {
        let (Frail { disk, mut store, .. }, fork) =
            (Frail::new(), Block::new(9, None, 3 * SET / 2));
        let archiver = store.archive_to(Arc::new(OnOneThread(FrailArchive::new(1))), 0);
        apply(&mut store, &fork.writes());
        store_rooted(&mut store, &chain(0..1, None, 3 * SET));
        let reader = store.reader();
        PRUNE.set(Some((store, prune([&fork]))));
        OPENS_LEFT.set(opens);
        disk.machine().before_call = Some(|_| {
            if IS_PACKING.get() && OPENS_LEFT.replace(OPENS_LEFT.get() - 1) == 0 {
                PRUNE.with_borrow_mut(|it| {
                    let (store, write) = it.as_mut().unwrap();
                    apply(store, std::slice::from_ref(write));
                });
            }
        });
        assert!(archiver.step().unwrap());
        assert_eq!(reader.take_damaged(), [], "after {opens} opens");
        PRUNE.take();
        if OPENS_LEFT.get() >= 0 {
            return assert!(opens > 3);
        }
    }
}
