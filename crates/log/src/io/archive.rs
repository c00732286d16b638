//! What the store needs from an archive.

pub use kestrel_store::Archive;
