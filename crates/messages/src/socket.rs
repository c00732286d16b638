//! The node's port, as quinn's socket.
//!
//! The node's threads only put datagrams into the [`Lines`]. Datagrams leave from the messenger's thread, when the [`Budget`] lets them.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use kestrel_node::quic::Port;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, ConnectionId, ConnectionIdGenerator, UdpPoller};
use quinn_proto::HashedConnectionIdGenerator;
use tokio::time::{Sleep, sleep_until};

use crate::addresses::{Addresses, mapped, plain};
use crate::budget::{Budget, Reading};
use crate::header;
use crate::limits::{Class, DATAGRAM_BYTES};
use crate::lines::{Datagram, Lines};
use crate::peers::OWN_ADDRESS;
use crate::resets::Resetter;
use crate::targets::Targets;

/// What IPv6 and UDP add to each datagram.
const IP_UDP_BYTES: usize = 48;

/// How long to wait for room in a full socket.
const FULL_SOCKET_PAUSE: Duration = Duration::from_millis(1);

/// The lines in which the readers of one class wait for the link, each in turn. Only the first of the `long` bodies stands
/// among `all`, so a short one waits for one part of one long body at most.
#[derive(Default)]
struct Readers {
    long: tokio::sync::Mutex<()>,
    all: tokio::sync::Mutex<()>,
}

pub struct Socket {
    port: Arc<Port>,
    ids: HashedConnectionIdGenerator,
    resetter: Arc<Resetter>,
    pub addresses: Addresses,
    pub targets: Targets,
    /// The [copies](Targets::trace) of the datagram that was read last.
    copies: Mutex<VecDeque<Datagram>>,
    lines: Lines,
    /// The datagrams that have found their line full.
    pub overflows: AtomicU64,
    sending: Mutex<Budget>,
    receiving: Mutex<Budget>,
    /// By [`Class`].
    readers: [Readers; 2],
    /// When to try the transmit again that was just refused. Quinn asks its poller next, on the same thread.
    retry_at: Mutex<Option<Instant>>,
}

impl fmt::Debug for Socket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Socket")
    }
}

fn reading(port: &Port, node_bytes: &AtomicU64) -> Reading {
    let (bits_per_second, node_bytes) = (port.link_rate.load(Relaxed), node_bytes.load(Relaxed));
    Reading { at: Instant::now(), bits_per_second, node_bytes }
}

impl Socket {
    /// `ids` must be like the generator that the endpoint uses, and `resetter` must be its own.
    pub fn new(port: Arc<Port>, ids: HashedConnectionIdGenerator, resetter: Arc<Resetter>) -> Self {
        Self {
            ids,
            resetter,
            addresses: Addresses::default(),
            targets: Targets::default(),
            copies: Mutex::default(),
            lines: Lines::new(),
            overflows: 0.into(),
            sending: Budget::new(reading(&port, &port.sent_bytes)).into(),
            receiving: Budget::new(reading(&port, &port.received_bytes)).into(),
            readers: Default::default(),
            retry_at: None.into(),
            port,
        }
    }

    /// Queues a datagram, unless it is plainly none of this endpoint's, or its line is full. It never waits.
    pub fn offer(&self, from: SocketAddr, at: Option<IpAddr>, bytes: &[u8]) -> bool {
        let (class, _) = self.addresses.look_up(from);
        let has_id = header::short_id(bytes).is_some_and(|id| self.has_issued(id));
        let is_plausible = match bytes {
            _ if bytes.len() > DATAGRAM_BYTES.into() => false,
            [0xc0..=0xff, version @ ..] => version.starts_with(&[0, 0, 0, 1]),
            // A peer that has restarted says so in a datagram with a random id.
            _ => has_id || class != Class::Stranger,
        };
        let is_queued = is_plausible && self.lines.push((class, has_id), plain(from), at, bytes);
        if is_plausible && !is_queued {
            self.overflows.fetch_add(1, Relaxed);
        }
        is_queued
    }

    fn has_issued(&self, id: header::Id) -> bool {
        self.ids.validate(&ConnectionId::new(&id)).is_ok()
    }

    /// The next datagram for quinn: a copy of the last, or else one from the lines.
    fn next(&self, context: Option<&mut Context>) -> Option<Datagram> {
        let mut copies = self.copies.lock();
        let next = copies.pop_front().or_else(|| {
            self.lines.pop(context).inspect(|Datagram { from, at, bytes }| {
                let copy =
                    |from| copies.push_back(Datagram { from, at: *at, bytes: bytes.clone() });
                self.targets.trace(&self.addresses, (*from, bytes), copy);
            })
        })?;
        if header::short_id(&next.bytes).is_some_and(|id| !self.has_issued(id)) {
            self.targets.note_reset(next.from, &next.bytes);
        }
        Some(next)
    }

    /// Waits until `bytes` more may be read from a stream. Flow control then holds the senders to what the link has left.
    pub async fn pace_reading(&self, class: Class, bytes: usize, is_long: bool) {
        let Readers { long, all } = &self.readers[class as usize];
        let _first_of_long = if is_long { Some(long.lock().await) } else { None };
        let _first = all.lock().await;
        let link = || reading(&self.port, &self.port.received_bytes);
        let take = || self.receiving.lock().take(link(), class, bytes);
        while let Err(due) = take() {
            sleep_until(due.into()).await;
        }
    }

    /// Sends, or else says when to try again.
    fn send(&self, transmit: &Transmit) -> Result<(), Instant> {
        let reset = self.resetter.stamp(transmit.contents);
        let (to, bytes) =
            (plain(transmit.destination), reset.as_deref().unwrap_or(transmit.contents));
        let datagram_len = transmit.segment_size.unwrap_or(bytes.len()).max(1);
        if to == OWN_ADDRESS {
            bytes.chunks(datagram_len).for_each(|it| _ = self.offer(to, None, it));
            return Ok(());
        }
        let (class, asked_at) = self.addresses.look_up(to);
        let on_wire = bytes.len() + bytes.len().div_ceil(datagram_len) * IP_UDP_BYTES;
        self.sending.lock().take(reading(&self.port, &self.port.sent_bytes), class, on_wire)?;
        let has_left = self.port.send(to, asked_at.or(transmit.src_ip), bytes, datagram_len);
        let note = || self.targets.note_sent(to, bytes.chunks(datagram_len));
        has_left.then(note).ok_or_else(|| Instant::now() + FULL_SOCKET_PAUSE)
    }
}

impl AsyncUdpSocket for Socket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(Poller { socket: self, pause: None })
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let sent = self.send(transmit);
        *self.retry_at.lock() = sent.err();
        sent.map_err(|_| ErrorKind::WouldBlock.into())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metas: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut count = 0;
        for (buffer, meta) in buffers.iter_mut().zip(&mut *metas) {
            let next = self.next((count == 0).then_some(&mut *context));
            let Some(Datagram { from, at, bytes }) = next else { break };
            let len = bytes.len();
            buffer[..len].copy_from_slice(&bytes);
            *meta = RecvMeta { addr: mapped(from), len, stride: len, ecn: None, dst_ip: at };
            count += 1;
        }
        let batch = buffers.iter().zip(&metas[..count]);
        self.resetter.note_batch(batch.map(|(buffer, meta)| &buffer[..meta.len]));
        if count == 0 { Poll::Pending } else { Poll::Ready(Ok(count)) }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok((Ipv6Addr::UNSPECIFIED, 0).into())
    }

    fn max_transmit_segments(&self) -> usize {
        kestrel_node::net::GsoBatch::MAX_DATAGRAMS
    }
}

/// Holds one connection back after the socket has refused its transmit.
#[derive(Debug)]
struct Poller {
    socket: Arc<Socket>,
    pause: Option<Pin<Box<Sleep>>>,
}

impl UdpPoller for Poller {
    fn poll_writable(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let refused = self.socket.retry_at.lock().take();
        self.pause = refused.map(|due| Box::pin(sleep_until(due.into())));
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
        }
        Poll::Ready(Ok(()))
    }
}
