//! What the tests of several crates share: stand-ins for a disk and an archive, which are kept in
//! memory and fail on demand.

mod frail_archive;
mod frail_disk;

pub use frail_archive::{ArchiveFault, FrailArchive, Shelf, flipped};
pub use frail_disk::{FrailDisk, Image, Machine};
