//! The archive, which takes whole segments so that the folder stays within a limit.
//!
//! An object's name has a digest of its bytes, so no folder or copy of one can overwrite another's. The
//! index has each moved segment's name, and the `Archived` record says which archive has them.

pub mod archiver;
mod downloads;
pub mod identity;
pub mod init;
pub mod link;
pub mod object;
mod packing;
pub mod reading;
pub mod serving;
pub(crate) mod tally;
mod upload;
