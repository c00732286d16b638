//! Bookings (B1 to B5). Node 0 leads and books.

mod booker;
mod copies;
mod keeper;
mod recovery;
mod takeovers;

use kestrel_link::cluster::ValidatorFile;
use kestrel_link::cluster::epoch::{EpochSpec, Validator};
use kestrel_link::schedule::ScheduleKind;
use kestrel_shred::Slot;

use crate::net::transports::{AMPLE, Net, file, validator};

fn on_clock(stakes: impl IntoIterator<Item = u64>) -> ValidatorFile {
    let mut file = file(stakes);
    file.validators[0].books_slots = true;
    file
}

/// The engine names the leaders.
fn by_consensus(stakes: impl IntoIterator<Item = u64>) -> ValidatorFile {
    ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..on_clock(stakes) }
}

/// A net whose keepers have run for long enough to book. On the clock, slot 10 is starting.
fn started(file: ValidatorFile) -> Net {
    let mut net = Net::new(file, AMPLE);
    net.run(6000);
    net
}

/// An epoch of node 0, which books, and these others.
fn epoch(first: u64, last: u64, others: &[usize]) -> EpochSpec {
    let booker = Validator { books_slots: true, ..validator(0, 1) };
    let validators = [booker].into_iter().chain(others.iter().map(|&node| validator(node, 1)));
    EpochSpec::new(Slot(first)..=Slot(last), validators.collect())
}
