//! What is one node's own to choose. What all nodes must agree on is in the validator file.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::Cluster;
use kestrel_shred::SecretKey;
use kestrel_store::Disk;

use crate::clock::ClockOffset;
use crate::hook::Hook;

/// How to run a node. Make one with [`Config::new`], then change the fields that you need to.
#[non_exhaustive]
pub struct Config {
    /// The cluster, as its validator file defines it. Later epochs come from the data folder.
    pub cluster: Cluster,
    /// This validator's key.
    pub key: SecretKey,
    /// Where blocks are kept. It is created if need be, and only one node can have it open.
    pub data_dir: PathBuf,
    /// Where to listen. By default that is the validator's listed port: on every interface, unless
    /// the listed address is a loopback one. The node then moves when an epoch lists another port.
    pub bind: Option<SocketAddr>,
    /// The size to ask for the socket's buffers. [`Stats`](crate::Stats) says what was granted.
    pub socket_buffer_bytes: usize,
    /// Whether to use GSO and GRO, where the kernel has them.
    pub offloads: bool,
    /// How long a busy node lets packets gather before it handles them; each hop waits up to that
    /// long. A longer turn wakes it less often, which matters only where many nodes share a core.
    pub turn: Duration,
    /// The most threads that may be started to help the packet thread with sending.
    pub max_send_threads: usize,
    /// The threads that empty the socket during a flood of junk. A hook does not see what they drop.
    pub flood_filter_threads: usize,
    /// How fast stored blocks are read again in the background, to find damage; 0 for never.
    pub scrub_bytes_per_second: u64,
    /// The memory for what was stored in the last second, which spares the disk a read of each
    /// block. It should be one and a half of the usual block.
    pub cache_bytes: usize,
    /// For test rigs: something to stand between the node and the network.
    pub hook: Option<Box<dyn Hook>>,
    /// For test rigs: something to set the node's wall clock apart from the system's.
    pub clock_offset: Option<ClockOffset>,
    /// For test rigs: something to stand between the store and the file system.
    pub disk: Option<Arc<dyn Disk>>,
}

impl Config {
    /// A node with the default for everything else.
    pub fn new(cluster: Cluster, key: SecretKey, data_dir: impl Into<PathBuf>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            cluster,
            key,
            data_dir: data_dir.into(),
            bind: None,
            socket_buffer_bytes: 32 << 20,
            offloads: true,
            turn: Duration::from_millis(1),
            max_send_threads: cores.min(8),
            flood_filter_threads: (cores / 2).min(2),
            scrub_bytes_per_second: 2_000_000,
            cache_bytes: 12_000_000,
            hook: None,
            clock_offset: None,
            disk: None,
        }
    }
}
