//! Looking for damage before anybody needs what it has hit.

pub mod copies;
pub mod recheck;
pub mod scrub;
pub mod verify;
