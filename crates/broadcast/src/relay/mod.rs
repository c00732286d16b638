//! The core's part in relaying by maps. The plane sends the shreds on.

pub(crate) mod maps;

pub use kestrel_plane::relay::{forward, run};
