//! Finding and reading what is stored, from any thread, through an index that the writer shares.

pub(crate) mod ahead;
pub(crate) mod archive_link;
pub(crate) mod archived;
pub(crate) mod chain_lookup;
pub(crate) mod index;
pub(crate) mod reader;
pub(crate) mod recent_sets;
pub(crate) mod scan;
pub(crate) mod scrub;
pub(crate) mod verify;
pub(crate) mod verify_files;
