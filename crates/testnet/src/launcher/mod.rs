//! Runs a scenario on real node processes, with real sockets and disks. Linux only.
//!
//! The *launcher* runs one host's share of a [`Script`](kestrel_scenario::script::Script). On a
//! single machine, that share is the whole script.
//!
//! - `launch` checks the machine (`preflight`), makes the run's folder, and gives each node a
//!   `supervisor`, which starts, kills and pauses its process (`node_process`) when the script
//!   says.
//! - That process (`child`) is the ordinary node, with the scenario's links, adversary and disk
//!   faults wrapped around it.
//! - `consensus` publishes blocks, sets roots, follows events and reads blocks back, all through
//!   the public API.
//! - `record_writer` writes the record, which the checker judges afterwards. `machine` adds what the processors did.
//!
//! Launchers on different hosts send each other no commands, because everything follows from the
//! seed and the time of genesis. They exchange only the probes of `clock`. However a launcher ends,
//! its nodes end with it.

mod addresses;
mod child;
mod clock;
mod consensus;
mod devnet;
mod disk_rate;
mod disks;
mod launch;
mod machine;
mod node_process;
mod preflight;
mod progress;
mod record_writer;
mod run;
mod steps;
mod supervisor;

use std::io;
use std::path::PathBuf;

use kestrel_scenario::record::RecordError;

pub use self::child::run as run_node;
pub use self::launch::{Cluster, launch};
pub use self::node_process::NODE_COMMAND;
pub use self::preflight::Shortage;
pub use crate::scratch::{JANITOR_COMMAND, janitor};

/// How to run a script.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `kestrel` program.
    pub program: PathBuf,
    /// The folder in which the run's own folder is made.
    pub data: PathBuf,
    /// The file to write the record to.
    pub events: Option<PathBuf>,
    /// Set if this machine is one of several.
    pub share: Option<Share>,
    /// Whether the nodes will be [kept](Cluster::keep) as a devnet. Its folder has a fixed name.
    pub devnet: bool,
}

/// One host's part in a run across several hosts. Every field except `index` must be the same on
/// all of them.
#[derive(Clone, Debug)]
pub struct Share {
    /// Every host's name or address, with its base port unless that is 9000.
    pub hosts: Vec<String>,
    /// This host's position in `hosts`.
    pub index: usize,
    /// When slot 0 starts. A launcher that is started after this time joins the run in progress,
    /// and takes over the data and the record that this host's previous launcher left.
    pub genesis_unix_ms: u64,
}

/// Why a run could not be carried out.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// The machine is too small.
    #[error(transparent)]
    Shortage(#[from] Shortage),
    /// The launcher cannot give its nodes epochs.
    #[error("the scenario has an `[[epoch]]`, which only `kestrel sim` can run")]
    Epochs,
    /// The scenario has the clients open the slots.
    #[error("the scenario has a `[consensus]` table, which only `kestrel sim` can run")]
    ConsensusSlots,
    /// The launcher cannot shape the links of followers.
    #[error("the scenario has a `[followers]` table, which only `kestrel sim` can run")]
    Followers,
    /// The launchers of a run share nothing but the script.
    #[error(
        "the scenario has a `blocks.client` that reacts to its node, which only `kestrel sim` can run"
    )]
    ReactingClient,
    /// A real node's client sends no votes, and its disk is the machine's.
    #[error("the scenario has `{0}`, which only `kestrel sim` can run")]
    OnlySimulated(&'static str),
    /// The record could not be written.
    #[error(transparent)]
    Record(#[from] RecordError),
    /// Something else failed, such as a node's start.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A signal asked the launcher to stop. It has cleaned up.
    #[error("interrupted")]
    Interrupted,
}
