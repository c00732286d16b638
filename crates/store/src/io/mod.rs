//! Files, pages and checksummed records. Nothing here knows what a block is.

pub(crate) mod archive;
pub(crate) mod disk;
pub(crate) mod files;
pub(crate) mod page;
pub(crate) mod pinned;
