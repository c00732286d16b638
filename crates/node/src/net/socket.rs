//! The node's UDP socket. It never blocks, and any number of threads may send on it at once.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kestrel_protocol::{Batching, Unresolved};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, SockRef, Type};

use crate::net::message::{BATCH, Ends, GsoBatch, RecvMeta};
use crate::net::os;
use crate::net::overflows::Overflows;
use crate::net::sending::Sending;

/// The size of one receive buffer. GRO can fill 64 KiB. The extra bytes keep the buffers from all
/// starting at addresses that map to the same CPU cache sets.
const RECV_BUFFER_BYTES: usize = (64 << 10) + 1472;

/// The buffers that datagrams are received into. Only the pages that get used take memory.
pub struct Inbox {
    buffers: Vec<u8>,
    metas: Vec<RecvMeta>,
}

impl Default for Inbox {
    fn default() -> Self {
        Self { buffers: vec![0; BATCH * RECV_BUFFER_BYTES], metas: Vec::with_capacity(BATCH) }
    }
}

impl Inbox {
    /// The datagrams of the latest [`Socket::receive`].
    pub fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.with_ends().map(|(_, datagram)| datagram)
    }

    /// The same, each with its source address.
    pub fn with_sources(&self) -> impl Iterator<Item = (&SocketAddr, &[u8])> {
        self.with_ends().map(|(ends, datagram)| (&ends.peer, datagram))
    }

    pub(crate) fn with_ends(&self) -> impl Iterator<Item = (&Ends, &[u8])> {
        let filled = self.buffers.chunks(RECV_BUFFER_BYTES).zip(&self.metas);
        filled.flat_map(|(buffer, &RecvMeta { ref ends, len, datagram_len })| {
            let datagrams = buffer[..len].chunks(datagram_len.max(1));
            datagrams.chain((len == 0).then_some(&[][..])).map(move |datagram| (ends, datagram))
        })
    }

    /// Whether every buffer was used, in which case more datagrams may be waiting in the socket.
    pub fn is_full(&self) -> bool {
        self.metas.len() == BATCH
    }
}

/// A UDP socket that sends and receives in batches.
#[derive(Debug)]
pub struct Socket {
    udp: Arc<UdpSocket>,
    sending: Sending,
    address: SocketAddr,
    gso: AtomicBool,
    spoils_batches: AtomicBool,
    gro: bool,
    overflows: Mutex<Overflows>,
}

impl Socket {
    /// Binds `address`, with buffers as near to `buffer_bytes` as the system allows. An IPv6 socket
    /// also handles IPv4. If `offloads` is set, the socket uses GSO and GRO where the kernel has
    /// them.
    pub fn bind(address: SocketAddr, buffer_bytes: usize, offloads: bool) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        // Linux caps a size that is too large, but other systems refuse it, so smaller ones are
        // tried.
        let sizes = || (0..8).map(|halvings| buffer_bytes.min(1 << 30) >> halvings);
        sizes().find(|&size| socket.set_recv_buffer_size(size).is_ok());
        sizes().find(|&size| socket.set_send_buffer_size(size).is_ok());
        socket.bind(&address.into())?;
        let udp = Arc::new(UdpSocket::from(socket));
        if address.ip().is_unspecified() {
            os::report_destinations(&udp)?;
        }
        let gso = AtomicBool::new(offloads && os::has_gso(&udp));
        let gro = offloads && os::enable_gro(&udp);
        let (sending, overflows) = (Sending::new(udp.clone()), Mutex::default());
        Ok(Self {
            address: udp.local_addr()?,
            sending,
            udp,
            gso,
            spoils_batches: false.into(),
            gro,
            overflows,
        })
    }

    /// The address to which the socket is bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A peer's address in the form that this socket needs. An IPv6 socket reaches an IPv4 peer
    /// through a mapped address.
    pub fn route(&self, peer: SocketAddr) -> SocketAddr {
        match (self.address, peer) {
            // The system refuses port 0, so nothing leaves the machine.
            _ if Unresolved::is_placeholder(peer) => (peer.ip(), 0).into(),
            (SocketAddr::V6(_), SocketAddr::V4(v4)) => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
            _ => peer,
        }
    }

    /// Replaces the contents of `inbox` with the waiting datagrams, up to [`BATCH`] buffers of
    /// them. There may be none.
    pub fn receive(&self, inbox: &mut Inbox) {
        inbox.metas.clear();
        drop(self.look_at_drops());
        let buffers = inbox.buffers.chunks_mut(RECV_BUFFER_BYTES);
        // An error only says that nothing is waiting, or that an earlier datagram bounced.
        let _ = os::receive(&self.udp, buffers, &mut inbox.metas);
        if !inbox.metas.is_empty() {
            let datagrams = inbox.metas.iter().map(RecvMeta::datagrams).sum();
            let mut overflows = self.overflows.lock().expect("no holder panics");
            overflows.weigh(datagrams, inbox.metas.len());
        }
    }

    /// Sends as many of `gso_batches` as the kernel takes, in order, and returns how many.
    ///
    /// # Errors
    /// If the first could not be sent; [`WouldBlock`](io::ErrorKind) if the buffer is full. On Linux
    /// that means that the link is full, since a buffer that dead or slow peers have filled is replaced.
    pub fn send(&self, gso_batches: &[GsoBatch]) -> io::Result<usize> {
        self.sending.send(gso_batches)
    }

    /// The memory of the sent datagrams that have not yet left the machine.
    pub(crate) fn queued_bytes(&self) -> usize {
        self.sending.queued_bytes()
    }

    /// Waits until it is worth trying to send again: a millisecond, or less if the buffer has room sooner.
    pub(crate) fn wait_for_room(&self) {
        let timeout = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
        _ = poll(&mut [PollFd::new(&self.sending.current(), PollFlags::OUT)], Some(&timeout));
    }

    /// Waits until a datagram can be received, or `timeout` has passed.
    pub(crate) fn wait_for_datagram(&self, timeout: Duration) {
        _ = poll(&mut [PollFd::new(self, PollFlags::IN)], timeout.try_into().ok().as_ref());
    }

    /// Whether a [`GsoBatch`] may hold several datagrams.
    pub fn has_gso(&self) -> bool {
        self.joins(Batching::IfSound)
    }

    /// Whether datagrams of this kind are sent in batches.
    pub(super) fn joins(&self, batching: Batching) -> bool {
        self.gso.load(Relaxed)
            && match batching {
                Batching::IfSound => !self.spoils_batches.load(Relaxed),
                Batching::OnTrial => true,
                Batching::Never => false,
            }
    }

    /// Turns GSO off for as long as this machine spoils batches.
    pub(crate) fn note_batches(&self, are_spoilt: bool) {
        self.spoils_batches.store(are_spoilt, Relaxed);
    }

    /// Turns GSO off for good, and returns whether it was on.
    pub(super) fn end_gso(&self) -> bool {
        self.gso.swap(false, Relaxed)
    }

    /// Whether the kernel may join a peer's datagrams on the way in.
    pub fn has_gro(&self) -> bool {
        self.gro
    }

    /// The size of the receive buffer that the system granted, its own overhead included.
    pub fn receive_buffer_bytes(&self) -> usize {
        SockRef::from(&self.udp).recv_buffer_size().unwrap_or(0)
    }

    /// How many datagrams the kernel has dropped because the receive buffer was full. With GRO it is estimated from
    /// the batches that were received. It is 0 on systems that do not report drops.
    pub fn overflows(&self) -> u64 {
        self.look_at_drops().datagrams()
    }

    /// How many datagrams the kernel has dropped although there was room, as it does for a wrong checksum.
    pub fn discards(&self) -> u64 {
        self.look_at_drops().discards
    }

    /// The kernel is asked under the lock, so that several readers see its count only rise.
    fn look_at_drops(&self) -> MutexGuard<'_, Overflows> {
        let mut overflows = self.overflows.lock().expect("no holder panics");
        overflows.look(os::receive_buffer(&self.udp));
        overflows
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}
