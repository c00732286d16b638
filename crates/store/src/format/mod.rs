//! The bytes of a data folder, which `docs/storage.md` specifies.

pub mod checkpoint;
pub mod codec;
pub mod entry;
pub mod epoch;
pub mod fold;
pub mod folder;
pub mod forgotten;
pub mod frame;
pub mod head;
pub mod identity;
pub mod page;
pub mod record;
pub mod run;
pub mod segment;
