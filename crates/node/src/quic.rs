//! Lends the node's UDP port to a QUIC stack, which the crate `kestrel-messages` has.
//!
//! The first byte of a datagram says whose it is: every QUIC packet has [`FIXED_BIT`] set, and no Kestrel packet does.
//! Whichever thread reads the socket offers such a datagram to the [`Stack`]. The stack sends on its own thread through the
//! [`Port`], where it also learns who the peers are and how busy the link is. A node with no stack counts them as junk.

use std::any::Any;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::time::Duration;

use kestrel_protocol::{Cluster, Counter, Neighbour, NodeKeys, ReceivedVote, Time, WIRE_VERSION};
use kestrel_shred::{PublicKey, SecretKey, Slot};
use tokio::sync::watch;

use crate::layers::Layers;
use crate::net::{Ends, GsoBatch, Socket};
use crate::transport::Transport;

/// The bit that QUIC sets in the first byte of each packet, unless both ends agree to grease it.
pub const FIXED_BIT: u8 = 0x40;

const _: () = assert!(WIRE_VERSION & FIXED_BIT == 0);

/// Whether a datagram that begins with this byte is of another release of Kestrel.
pub fn is_other_format(first_byte: u8) -> bool {
    first_byte != WIRE_VERSION && first_byte & FIXED_BIT == 0
}

/// The followers and upstreams are compared with the roster's at most this often.
const NEIGHBOURS_PERIOD: Duration = Duration::from_millis(20);

/// A roster is replaced at this age in any case, since a removed validator's grace ends with time alone.
const ROSTER_PERIOD: Duration = Duration::from_millis(400);

const UNPOISONED: &str = "no holder panics";

/// What the node calls. Only `stop` may block.
pub trait Stack: Any + Send + Sync {
    /// Offers a datagram that came `from` there to this machine's address `at`. One that is not taken counts as junk.
    fn receive(&self, from: SocketAddr, at: Option<IpAddr>, datagram: &[u8]) -> bool;
    /// Shows a vote that this node has received, or has sent to all.
    fn note_vote(&self, vote: &ReceivedVote);
    /// The node is stopping, and the port closes when this returns.
    fn stop(&self);
}

/// Who this node and its peers are, at one moment.
#[derive(Clone)]
pub struct Roster {
    /// That moment.
    pub now: Time,
    /// The keys under which the node runs.
    pub keys: NodeKeys,
    /// A spare's own key, by which its followers go on knowing it once it has taken over.
    pub spare_key: Option<SecretKey>,
    /// The validators, with the addresses and transport keys that are in force.
    pub cluster: Arc<Cluster>,
    /// Its followers and upstreams.
    pub neighbours: Arc<[Neighbour]>,
}

impl Roster {
    fn of(layers: &Layers, spare_key: Option<SecretKey>, now: Time) -> Self {
        let neighbours = layers.full().map(|it| it.neighbours()).unwrap_or_default().into();
        Self {
            now,
            keys: layers.keys().clone(),
            spare_key,
            cluster: layers.cluster().clone(),
            neighbours,
        }
    }

    /// It changes whenever a validator's address or transport key may have.
    pub fn edition(&self) -> (u64, Slot, PublicKey) {
        edition(&self.cluster, &self.keys, self.now)
    }
}

fn edition(cluster: &Cluster, keys: &NodeKeys, now: Time) -> (u64, Slot, PublicKey) {
    (cluster.revision(), cluster.epoch_at(now).spec().first_slot, keys.key)
}

/// What the stack may use of the node.
pub struct Port {
    socket: RwLock<Option<Arc<Socket>>>,
    /// It closes when the node has stopped.
    pub roster: watch::Receiver<Roster>,
    /// The bits a second that the node's link carries each way, as declared or measured.
    pub link_rate: AtomicU64,
    /// The bytes that the node itself has sent so far.
    pub sent_bytes: AtomicU64,
    /// The bytes that it has received, without the stack's.
    pub received_bytes: AtomicU64,
}

impl Port {
    /// Sends `bytes` as datagrams of `datagram_len`, of which the last may be shorter. Returns false if the socket is
    /// full and none has left. Any other failure is left to look like loss.
    pub fn send(
        &self,
        to: SocketAddr,
        from: Option<IpAddr>,
        bytes: &[u8],
        datagram_len: usize,
    ) -> bool {
        let Some(socket) = &*self.socket.read().expect(UNPOISONED) else { return true };
        let send =
            |bytes| socket.send(&[GsoBatch { to: socket.route(to), from, bytes, datagram_len }]);
        let is_batch = socket.has_gso() && bytes.len() >= 2 * datagram_len;
        let (first, rest) =
            bytes.split_at(if is_batch { bytes.len() } else { datagram_len.min(bytes.len()) });
        let singles = match send(first) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
            Err(_) if is_batch => bytes,
            _ => rest,
        };
        singles.chunks(datagram_len).for_each(|it| drop(send(it)));
        true
    }
}

/// The place for a node's one stack.
pub(crate) struct Dock {
    port: Arc<Port>,
    stack: OnceLock<Arc<dyn Stack>>,
    starting: Mutex<()>,
}

impl Dock {
    /// Whether the datagram is QUIC's, and the stack has taken it.
    pub(crate) fn takes(&self, ends: &Ends, datagram: &[u8]) -> bool {
        datagram.first().is_some_and(|first| first & FIXED_BIT != 0)
            && self.stack.get().is_some_and(|it| it.receive(ends.peer, ends.own, datagram))
    }
}

impl Transport {
    /// The node's QUIC stack. If it has none yet, `start` makes it.
    #[doc(hidden)]
    pub fn quic_stack<S: Stack>(
        &self,
        start: impl FnOnce(Arc<Port>) -> io::Result<Arc<S>>,
    ) -> io::Result<Arc<S>> {
        let dock = self.quic.as_ref().ok_or(ErrorKind::Unsupported)?;
        let _starting = dock.starting.lock().expect(UNPOISONED);
        let stack: Arc<dyn Any + Send + Sync> = match dock.stack.get() {
            Some(stack) => stack.clone(),
            None => start(dock.port.clone()).inspect(|it| drop(dock.stack.set(it.clone())))?,
        };
        stack.downcast().map_err(|_| ErrorKind::AddrInUse.into())
    }
}

/// The packet thread's end, which keeps the [`Port`] up to date.
pub(crate) struct Lender {
    pub(crate) dock: Arc<Dock>,
    roster: watch::Sender<Roster>,
    edition: (u64, Slot, PublicKey),
    compared_at: Time,
}

impl Lender {
    pub(crate) fn new(
        socket: Arc<Socket>,
        layers: &Layers,
        spare_key: Option<SecretKey>,
        now: Time,
    ) -> Self {
        let first = Roster::of(layers, spare_key, now);
        let (edition, roster) = (first.edition(), watch::Sender::new(first));
        let port = Port {
            socket: Some(socket).into(),
            roster: roster.subscribe(),
            link_rate: layers.env.link_rate.0.into(),
            sent_bytes: 0.into(),
            received_bytes: 0.into(),
        };
        let dock = Dock { port: port.into(), stack: OnceLock::new(), starting: Mutex::new(()) };
        Self { dock: dock.into(), roster, edition, compared_at: now }
    }

    pub(crate) fn move_to(&self, socket: Arc<Socket>) {
        *self.dock.port.socket.write().expect(UNPOISONED) = Some(socket);
    }

    pub(crate) fn note_vote(&self, vote: &ReceivedVote) {
        self.dock.stack.get().inspect(|it| it.note_vote(vote));
    }

    /// Call this in every turn.
    pub(crate) fn follow(&mut self, layers: &Layers, now: Time, received_bytes: u64) {
        let port = &self.dock.port;
        port.link_rate.store(layers.out.link_rate(&layers.env).0, Relaxed);
        port.sent_bytes.store(layers.counters()[Counter::SentBytes], Relaxed);
        port.received_bytes.store(received_bytes, Relaxed);
        self.follow_peers(layers, now);
    }

    /// Replaces the roster if that is due.
    pub(crate) fn follow_peers(&mut self, layers: &Layers, now: Time) {
        let edition = edition(layers.cluster(), layers.keys(), now);
        let has_changed = std::mem::replace(&mut self.edition, edition) != edition;
        if has_changed || now >= self.compared_at + NEIGHBOURS_PERIOD {
            self.compared_at = now;
            let old = self.roster.borrow().clone();
            let new = Roster::of(layers, old.spare_key, now);
            if has_changed || new.neighbours != old.neighbours || now >= old.now + ROSTER_PERIOD {
                self.roster.send_replace(new);
            }
        }
    }
}

impl Drop for Lender {
    fn drop(&mut self) {
        self.dock.stack.get().inspect(|it| it.stop());
        *self.dock.port.socket.write().expect(UNPOISONED) = None;
    }
}
