//! The single writer: applying writes durably, cleaning up after a crash, and moving old blocks to
//! an archive.

pub(crate) mod archiver;
pub(crate) mod drop_writer;
pub(crate) mod note_writer;
pub(crate) mod recovery;
pub(crate) mod removal;
pub(crate) mod reserve;
pub(crate) mod slot_writer;
pub(crate) mod store;
pub(crate) mod tally;
pub(crate) mod witness_writer;
