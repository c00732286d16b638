//! The file operations that the store needs.

pub use kestrel_store::{Access, Disk, DiskFile, OsDisk};
