//! The version of the disk format.

/// The version of the disk format that this program reads and writes.
pub const FORMAT: u32 = 4;
