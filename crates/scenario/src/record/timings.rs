//! What a launcher measures to show where the time goes. No verdict rests on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::time::Micros;

/// The last two stages of a block's way to a node's client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stages {
    /// From when the node had the whole block in memory until it was on disk.
    pub storing: Micros,
    /// From then until the client had the event.
    pub telling: Micros,
}

/// What one machine did while the slots ran. Every figure is a share of all its cores' time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineTime {
    /// The cores' time by state, such as `user` or `idle`. These add up to 1.
    pub states: BTreeMap<String, f64>,
    /// The threads of the nodes that ran throughout, by name, and all of the launcher's as `launcher`.
    pub threads: BTreeMap<String, ThreadTime>,
}

impl MachineTime {
    /// The share of the time in which the cores were not free for more work.
    pub fn busy(&self) -> f64 {
        1.0 - ["idle", "iowait"].iter().filter_map(|&it| self.states.get(it)).sum::<f64>()
    }
}

/// The time of a machine's threads of one name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadTime {
    /// On a core.
    pub running: f64,
    /// Ready to run, and waiting for a core. Many threads can wait at once, so this can pass 1.
    pub queued: f64,
}
