//! Looking for damage before anybody needs what it has hit.

mod chunks;
pub mod copies;
pub mod recheck;
pub mod scrub;
pub mod verify;
