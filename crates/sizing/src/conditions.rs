//! The question that is put to the model: the load and the faults that a cluster must bear.

use kestrel_scenario::scenario::within;
use serde::Serialize;

/// What a cluster must bear.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Conditions {
    /// The length of every block.
    pub block_bytes: usize,
    /// The chance that a link loses a packet.
    pub loss: f64,
    /// The share of the nodes that are down.
    pub down: f64,
    /// The share of the stake that answers probes but relays nothing, held by random validators.
    pub withholding: f64,
    /// The largest acceptable chance that a block is late.
    pub target: f64,
}

impl Conditions {
    pub(crate) fn check(&self, max_block_bytes: usize) -> Result<(), String> {
        within("block-size", self.block_bytes, 1..=max_block_bytes)?;
        within("loss", self.loss, 0.0..=0.9)?;
        within("down", self.down, 0.0..=0.9)?;
        within("withholding", self.withholding, 0.0..=0.9)?;
        within("target", self.target, 1e-12..=0.5)
    }
}
