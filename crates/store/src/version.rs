//! The version of the disk format.

/// The version of the disk format that this program reads and writes.
pub const FORMAT: u32 = 5;

/// The format before it. A folder of that is one of [`FORMAT`] too, but not the other way round.
pub(crate) const FORMER_FORMAT: u32 = 4;
