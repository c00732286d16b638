//! What the tests of several crates share: a network in virtual time; stand-ins for a store, a disk and an
//! archive, which are kept in memory and fail on demand; and the contract that every store must keep.

mod filling_disk;
mod folders;
mod frail_archive;
mod frail_disk;
mod model_limit;
mod model_store;
pub mod net;
mod page_cache;
mod slow_disk;
pub mod store_contract;

pub use filling_disk::FillingDisk;
pub use folders::open_store;
pub use frail_archive::{ArchiveFault, FrailArchive, Shelf, flipped};
pub use frail_disk::{FrailDisk, Image, Machine};
pub use model_limit::ModelLimit;
pub use model_store::ModelStore;
pub use page_cache::stays_unsynced;
pub use slow_disk::SlowDisk;
