//! The messages of the batched system calls, each of which may hold several datagrams.

use std::net::{IpAddr, SocketAddr};

/// The most messages that one system call sends or receives.
pub const BATCH: usize = 64;

/// One or more datagrams for one peer, laid end to end. To hold more than one, it
/// needs [`Socket::has_gso`](crate::net::Socket::has_gso).
#[derive(Clone, Copy, Debug)]
pub struct GsoBatch<'a> {
    /// The peer's address, as [`Socket::route`](crate::net::Socket::route) gives it.
    pub to: SocketAddr,
    /// The address of this machine from which they leave, if not the one that the route gives. Only Linux heeds it.
    pub from: Option<IpAddr>,
    /// The datagrams.
    pub bytes: &'a [u8],
    /// The length of each datagram. The last may be shorter.
    pub datagram_len: usize,
}

impl GsoBatch<'_> {
    /// The most datagrams in a GSO batch: as many full-sized ones as fit in 64 KiB.
    pub const MAX_DATAGRAMS: usize = 44;

    /// How many datagrams it holds.
    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.datagram_len.max(1)).max(1)
    }
}

/// The addresses between which a datagram travels.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Ends {
    pub peer: SocketAddr,
    /// Which of this machine's addresses, if that is known and the socket has several.
    pub own: Option<IpAddr>,
}

/// What the kernel put in one receive buffer: `len` bytes in all, as datagrams of `datagram_len`
/// bytes. The last datagram may be shorter.
pub struct RecvMeta {
    pub ends: Ends,
    pub len: usize,
    pub datagram_len: usize,
}

impl RecvMeta {
    pub fn datagrams(&self) -> usize {
        self.len.div_ceil(self.datagram_len.max(1)).max(1)
    }
}
