//! What the leader tells the rest of the node, and asks of it.

use std::sync::Arc;

use kestrel_shred::{BlockRef, CodedSet, SignRequest, Slot};

use super::errors::PublishError;
use crate::tree::WaveTrees;

pub(crate) enum Notice {
    /// The signer is to sign this.
    Sign(SignRequest),
    /// The first wave of a block has gone down these trees. `Sent` follows at once.
    FirstWave(Arc<WaveTrees>),
    /// The first wave of this slot has gone by stripes or directly, with this many shreds of each full set.
    Unmapped(Slot, usize),
    /// Every shred of the block has been sent once.
    Sent(BlockRef),
    /// The slot of a block that has been sent is now forgotten.
    Retired(BlockRef),
    /// The slot's block will not be finished.
    Failed(Slot, PublishError),
}

/// What one tick of the leader has produced for the rest of the node.
#[derive(Default)]
pub(crate) struct Led {
    /// The slots for which it has asked the signer.
    pub(crate) requested: Vec<Slot>,
    /// The sets that have been signed.
    pub(crate) signed: Vec<Arc<CodedSet>>,
}
