//! What the leader tells the rest of the node, and asks of it.

use std::sync::Arc;

use kestrel_shred::{BlockRef, SignRequest, Slot};

use super::errors::PublishError;
use crate::tree::WaveTrees;

pub enum Notice {
    /// The signer is to sign this.
    Sign(SignRequest),
    /// The first wave of a block has gone down these trees. `Sent` follows at once.
    FirstWave(Arc<WaveTrees>),
    /// Every shred of the block has been sent once.
    Sent(BlockRef),
    /// The slot's block will not be finished.
    Failed(Slot, PublishError),
}
