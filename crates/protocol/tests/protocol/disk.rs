//! The disk in memory that these tests use behaves as a real store must.

use kestrel_protocol::{Recovered, StoreReader, Write};

use crate::net::Disk;
use crate::store_contract::{self, Subject};

impl Subject for Disk {
    fn write(&mut self, write: Write) -> bool {
        self.apply(write).is_ok()
    }

    fn reader(&mut self) -> &mut dyn StoreReader {
        self
    }

    fn reopen(&mut self) -> Recovered {
        self.recovered()
    }
}

#[test]
fn the_disk_of_these_tests_keeps_the_stores_contract() {
    store_contract::check(Disk::default);
}
