//! How much of what clients offered was signed, and how much of that came in time.

use std::fmt::{Display, Formatter, Result};

use serde::Serialize;

use super::Percentiles;
use super::summary::percent;

/// The fate of the bytes of some offered blocks. Each rate is for all lanes together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Delivery {
    /// What the clients had to send, before they heeded any advice.
    pub offered_bytes_per_second: f64,
    /// What the leaders signed.
    pub signed_bytes_per_second: f64,
    /// What a node had within 1 s of the block's last signature, in the mean over the nodes.
    pub on_time_bytes_per_second: f64,
    /// The share of the signed bytes that came so.
    pub signed_within_1s_share: Option<f64>,
    /// Blocks of which nothing was signed.
    pub refused_blocks: usize,
    /// Blocks that their clients cut to the node's advice.
    pub shortened_blocks: usize,
}

/// The figures of one of the scenario's windows.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct WindowReport {
    /// The window's name.
    pub name: String,
    /// The fate of its bytes.
    #[serde(flatten)]
    pub delivery: Delivery,
    /// The wait after the last byte, over the pairs of the blocks that were signed.
    pub after_last_byte_ms: Percentiles,
    /// For each of those blocks, the time from its last byte until its leader sent the last shred.
    pub sending_ms: Percentiles,
    /// The time from its start until no more of its blocks is refused, or takes over 1 s from its last
    /// byte to reach 99% of the nodes. It is `None` if a block of its last slot still does.
    pub on_time_after_ms: Option<f64>,
    /// For the votes that were sent in it and came: how much longer they took than their paths.
    pub vote_beyond_path_ms: Percentiles,
    /// The mean of the control packets that a live node sent, for all lanes.
    pub control_packets_per_second: f64,
}

impl Display for Delivery {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let rates = [
            self.offered_bytes_per_second,
            self.signed_bytes_per_second,
            self.on_time_bytes_per_second,
        ];
        let [offered, signed, on_time] = rates.map(|bytes| bytes / 1e6);
        let share = self.signed_within_1s_share.map_or("none".into(), percent);
        write!(
            f,
            "{offered:.2} MB/s offered, {signed:.2} signed, {on_time:.2} within 1 s of that ({share}); {} blocks refused",
            self.refused_blocks
        )
    }
}
