//! Shreds.

mod ids;

pub use ids::{BadHex, BlockId, BlockRef, ClusterId, PublicKey, SetId, Slot};
