//! The messages of the batched system calls, each of which may hold several datagrams.

use std::net::SocketAddr;

/// The most metas or gso_batches that one system call moves.
pub const BATCH: usize = 64;

/// One or more datagrams for one peer, end to end. More than one needs [`Socket::has_gso`](crate::net::Socket::has_gso).
#[derive(Clone, Copy, Debug)]
pub struct GsoBatch<'a> {
    /// The peer, as [`Socket::route`](crate::net::Socket::route) gives it.
    pub to: SocketAddr,
    /// The datagrams.
    pub bytes: &'a [u8],
    /// The length of each.
    pub datagram_len: usize,
}

impl GsoBatch<'_> {
    /// The most datagrams in a gso_batch: as many full ones as fit in 64 KiB.
    pub const MAX_DATAGRAMS: usize = 44;

    /// How many datagrams it holds.
    pub fn datagrams(&self) -> usize {
        if self.bytes.len() > self.datagram_len { self.bytes.len() / self.datagram_len } else { 1 }
    }
}

/// What the kernel put in one buffer: datagrams of one length, the last perhaps shorter.
pub struct RecvMeta {
    pub len: usize,
    pub datagram_len: usize,
}
