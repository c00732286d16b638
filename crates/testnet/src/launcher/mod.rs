//! Runs a scenario on real node processes, with real sockets and disks. Linux only.
//!
//! The *launcher* runs one host's share of a [`Script`], which on one machine is all of it:
//!
//! - `launcher` checks the machine (`preflight`), makes the run's folder (`scratch`), and gives
//!   each node a `supervisor`, which starts, kills and freezes its process (`process`) on cue;
//! - that process (`member`) is the ordinary node, with links, adversary and disk wrapped around it;
//! - `consensus` publishes, sets roots, listens and reads back, all through the public API;
//! - the `record_sender` keeps the record, and the checker judges it afterwards.
//!
//! Launchers give each other no orders: all follows from the seed and the time of genesis. They
//! exchange only `clock` probes. However a launcher ends, its nodes end with it.

mod addresses;
mod child;
mod clock;
mod consensus;
mod devnet;
mod disks;
mod launch;
mod node_process;
mod preflight;
mod progress;
mod record_writer;
mod run;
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
    /// Where the run's own folder is made.
    pub data: PathBuf,
    /// Where to keep the record.
    pub events: Option<PathBuf>,
    /// Set if this machine is one of several.
    pub share: Option<Share>,
}

/// One host's part in a run across several. All hosts must agree on all but `index`.
#[derive(Clone, Debug)]
pub struct Share {
    /// Every host's name or address, with its base port unless that is 9000.
    pub hosts: Vec<String>,
    /// Which of them this is.
    pub index: usize,
    /// When slot 0 starts. A launcher that is started later joins the run where it stands, and
    /// takes over the data and the record of the one before it.
    pub genesis_unix_ms: u64,
}

/// Why a run could not be made.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// The machine is too small.
    #[error(transparent)]
    Shortage(#[from] Shortage),
    /// The launcher cannot give its nodes epochs.
    #[error("the scenario has an `[[epoch]]`, which only `kestrel sim` can run")]
    Epochs,
    /// The record could not be kept.
    #[error(transparent)]
    Record(#[from] RecordError),
    /// Something else failed, such as a node's start.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A signal asked the launcher to stop. It has cleaned up.
    #[error("interrupted")]
    Interrupted,
}
