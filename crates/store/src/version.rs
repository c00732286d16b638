//! The version of the disk format.

/// The version of the disk format that this program reads and writes.
pub const FORMAT: u32 = 6;

/// The oldest format that it takes over. A folder of that or a later one is one of [`FORMAT`] too, but not the
/// other way round.
pub(crate) const OLDEST_FORMAT: u32 = 4;
