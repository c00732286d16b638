//! The node's UDP socket. It never blocks, and any number of threads may send on it at once.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use kestrel_protocol::{Batching, Unresolved, Width};
use socket2::{Domain, SockRef, Type};

use crate::net::message::{BATCH, Ends, GsoBatch, RecvMeta};
use crate::net::os;
use crate::net::overflows::{Buffer, Overflows};
use crate::net::sending::Sending;

/// The size of one receive buffer. GRO can fill 64 KiB. The extra bytes keep the buffers from all
/// starting at addresses that map to the same CPU cache sets.
const RECV_BUFFER_BYTES: usize = (64 << 10) + 1472;

/// The buffers that datagrams are received into. Only the pages that get used take memory.
pub struct Inbox {
    buffers: Vec<u8>,
    metas: Vec<RecvMeta>,
    /// The share of the socket's room that the latest [`Socket::receive`] found taken; 0 on systems that do not say.
    pub(crate) share_found: f64,
}

impl Default for Inbox {
    fn default() -> Self {
        let buffers = vec![0; BATCH * RECV_BUFFER_BYTES];
        Self { buffers, metas: Vec::with_capacity(BATCH), share_found: 0.0 }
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

    pub(crate) fn len(&self) -> usize {
        self.metas.iter().map(RecvMeta::datagrams).sum()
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
    /// On the same port, by shard. They only receive.
    shards: Vec<Arc<Self>>,
    offloads: bool,
}

/// Linux caps a size that is too large, but other systems refuse it, so smaller ones are tried.
fn size_buffers(socket: &socket2::Socket, bytes: usize) {
    let sizes = || (0..8).map(|halvings| bytes.min(1 << 30) >> halvings);
    sizes().find(|&size| socket.set_recv_buffer_size(size).is_ok());
    sizes().find(|&size| socket.set_send_buffer_size(size).is_ok());
}

impl Socket {
    /// Binds `address`, with buffers as near to `buffer_bytes` as the system allows. An IPv6 socket
    /// also handles IPv4. If `offloads` is set, the socket uses GSO and GRO where the kernel has
    /// them.
    pub fn bind(address: SocketAddr, buffer_bytes: usize, offloads: bool) -> io::Result<Self> {
        Self::bind_for_shards(address, buffer_bytes, offloads, Width::ONE)
    }

    /// The same, with a further socket for each of several shards if the kernel can steer datagrams to those.
    pub(crate) fn bind_for_shards(
        address: SocketAddr,
        buffer_bytes: usize,
        offloads: bool,
        width: Width,
    ) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        size_buffers(&socket, buffer_bytes);
        socket.bind(&address.into())?;
        let udp = UdpSocket::from(socket);
        let steered = (width > Width::ONE).then(|| os::open_for_shards(&udp, width));
        let shards = steered.into_iter().flat_map(Result::unwrap_or_default);
        let shards = shards.map(|udp| {
            size_buffers(&SockRef::from(&udp), buffer_bytes);
            Self::around(udp, offloads, false).map(Arc::new)
        });
        let shards = shards.collect::<io::Result<Vec<_>>>()?;
        let may_have_twins = !shards.is_empty() || os::claim_arrivals(&udp).is_ok();
        Ok(Self { shards, ..Self::around(udp, offloads, may_have_twins)? })
    }

    fn around(udp: UdpSocket, offloads: bool, may_have_twins: bool) -> io::Result<Self> {
        let (address, udp) = (udp.local_addr()?, Arc::new(udp));
        os::forbid_fragments(&udp);
        if address.ip().is_unspecified() {
            os::report_destinations(&udp)?;
        }
        Ok(Self {
            address,
            sending: Sending::new(udp.clone(), may_have_twins),
            gso: AtomicBool::new(offloads && os::has_gso(&udp)),
            spoils_batches: false.into(),
            gro: offloads && os::enable_gro(&udp),
            overflows: Mutex::default(),
            shards: Vec::new(),
            offloads,
            udp,
        })
    }

    /// Says whether the shards' own sockets are to get their datagrams. Returns whether they do.
    pub(crate) fn steer(&self, to_shards: bool) -> bool {
        let shards = if to_shards { self.shards.len() } else { 0 };
        !self.shards.is_empty() && os::steer(&self.udp, shards).is_ok() && to_shards
    }

    /// Tells the operator what the system refuses a node that needs several shards.
    pub(crate) fn warn_if_slow(&self) {
        if self.shards.is_empty() {
            tracing::warn!(
                "the system cannot steer datagrams to the node's shards, so they share one socket, which is slower"
            );
        }
        if self.offloads && !(self.has_gso() && self.has_gro()) {
            tracing::warn!("the system refuses GSO or GRO, so the node carries less than it could");
        }
    }

    /// The socket that gets the datagrams of this shard, if there are several and the kernel steers.
    pub(crate) fn of_shard(&self, nth: usize) -> Option<&Arc<Self>> {
        self.shards.get(nth)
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
        let Buffer { used_bytes, bytes, .. } = self.look_at_drops().1;
        inbox.share_found = f64::from(used_bytes) / f64::from(bytes.max(1));
        let buffers = inbox.buffers.chunks_mut(RECV_BUFFER_BYTES);
        // An error only says that nothing is waiting, or that an earlier datagram bounced.
        let _ = os::receive(&self.udp, buffers, &mut inbox.metas);
        if !inbox.metas.is_empty() {
            let mut overflows = self.overflows.lock().expect("no holder panics");
            overflows.weigh(inbox.len(), inbox.metas.len());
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
        let own = self.look_at_drops().0.datagrams();
        own + self.shards.iter().map(|it| it.overflows()).sum::<u64>()
    }

    /// How many datagrams the kernel has dropped although there was room, as it does for a wrong checksum.
    pub fn discards(&self) -> u64 {
        let own = self.look_at_drops().0.discards;
        own + self.shards.iter().map(|it| it.discards()).sum::<u64>()
    }

    /// The kernel is asked under the lock, so that several readers see its count only rise.
    fn look_at_drops(&self) -> (MutexGuard<'_, Overflows>, Buffer) {
        let mut overflows = self.overflows.lock().expect("no holder panics");
        let buffer = os::receive_buffer(&self.udp);
        overflows.look(buffer);
        (overflows, buffer)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use kestrel_protocol::WIRE_VERSION;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;

    fn next_at(socket: &Socket) -> (SocketAddr, Vec<u8>) {
        // The limit is there only so that a lost datagram fails the test.
        _ = poll(
            &mut [PollFd::new(socket, PollFlags::IN)],
            Some(&Timespec { tv_sec: 30, tv_nsec: 0 }),
        );
        let mut inbox = Inbox::default();
        socket.receive(&mut inbox);
        let (&from, bytes) = inbox.with_sources().next().expect("a datagram has come");
        (from, bytes.into())
    }

    #[test]
    fn each_class_reaches_its_shard_and_all_else_the_first_socket_whatever_twins_come_and_go() {
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        for ip in [crate::net::listener::every_interface(), [127, 0, 0, 1].into()] {
            let width = Width::new(4).unwrap();
            let socket = Socket::bind_for_shards((ip, 0).into(), 1 << 16, true, width).unwrap();
            let to = SocketAddr::from(([127, 0, 0, 1], socket.address().port()));
            peer.send_to(&[WIRE_VERSION, 1], to).unwrap();
            assert_eq!(next_at(&socket).1, [WIRE_VERSION, 1]);
            assert!(socket.steer(true));
            let classes = (0..16).map(|it| (vec![WIRE_VERSION, it], Some(usize::from(it % 4))));
            let others =
                [&[WIRE_VERSION, 0x20][..], &[WIRE_VERSION, 16], &[0x47, 1], &[WIRE_VERSION]];
            for (datagram, shard) in classes.chain(others.map(|it| (it.to_vec(), None))) {
                let _twin = os::open_twin(&socket.udp).unwrap();
                peer.send_to(&datagram, to).unwrap();
                let taker = shard.map_or(&socket, |nth| socket.of_shard(nth).unwrap());
                assert_eq!(next_at(taker).1, datagram);
            }
            assert!(!socket.steer(false));
            peer.send_to(&[WIRE_VERSION, 2], to).unwrap();
            assert_eq!(next_at(&socket).1, [WIRE_VERSION, 2]);
            let second = Socket::bind_for_shards(socket.address(), 1 << 16, true, width);
            assert_eq!(second.unwrap_err().kind(), io::ErrorKind::AddrInUse);
        }
    }
}
