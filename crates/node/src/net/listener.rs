//! Keeping the socket bound to the port that the epochs list for this validator.
//!
//! An epoch may move a validator to another port, and peers switch when it starts, each by its own
//! clock. So the new port is opened a little early, and the old one is read for a while longer.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kestrel_protocol::{Cluster, Link, Time, Width};
use kestrel_shred::PublicKey;
use tokio::sync::watch;

use crate::net::socket::Socket;

/// How long before an epoch starts its port is opened.
const OPEN_AHEAD: Duration = Duration::from_secs(2);
/// For how long the old port is still read after the new one has been opened.
const OVERLAP: Duration = Duration::from_secs(4);

/// How often a port that cannot be opened is tried again.
const RETRY_PERIOD: Duration = Duration::from_millis(500);

/// How a node's sockets are made.
#[derive(Clone, Copy)]
pub(crate) struct SocketOptions {
    pub(crate) buffer_bytes: usize,
    pub(crate) offloads: bool,
    /// How many shards read it.
    pub(crate) width: Width,
    /// Whether the address comes from the epochs, and not from the operator.
    pub(crate) follows_epochs: bool,
}

impl SocketOptions {
    fn bind(self, address: SocketAddr) -> io::Result<Socket> {
        Socket::bind_for_shards(address, self.buffer_bytes, self.offloads, self.width)
    }
}

pub(crate) struct Listener {
    pub(crate) socket: Arc<Socket>,
    /// The socket that `socket` replaced, and when to close it.
    former: Option<(Arc<Socket>, Instant)>,
    /// The listed address that `socket` is known to serve.
    serves: Option<SocketAddr>,
    /// When to try again, while the listed port cannot be opened.
    retry_at: Option<Instant>,
    options: SocketOptions,
    address: watch::Sender<SocketAddr>,
}

impl Listener {
    pub(crate) fn bind(address: SocketAddr, options: SocketOptions) -> io::Result<Self> {
        let socket = Arc::new(options.bind(address)?);
        let address = watch::Sender::new(socket.address());
        Ok(Self { socket, former: None, serves: None, retry_at: None, options, address })
    }

    /// Where the node listens, for other threads to look at.
    pub(crate) fn watch_address(&self) -> watch::Receiver<SocketAddr> {
        self.address.subscribe()
    }

    /// The socket that the node has just moved from.
    pub(crate) fn former(&self) -> Option<Arc<Socket>> {
        self.former.as_ref().map(|(socket, _)| socket.clone())
    }

    /// Whether the listed port is taken, so that another copy of the node may have it.
    pub(crate) fn may_be_a_copy(&self) -> bool {
        self.retry_at.is_some()
    }

    /// Moves to the node's listed port, if that has changed. Returns whether there is a new socket.
    pub(crate) fn follow(&mut self, protocol: &Link, now: Time) -> bool {
        self.former.take_if(|(_, close_at)| Instant::now() >= *close_at);
        let Some(me) = protocol.me().filter(|_| self.options.follows_epochs) else { return false };
        let cluster = protocol.cluster();
        let listed = Some(cluster.listed_address(me, now + OPEN_AHEAD));
        if listed == self.serves || self.retry_at.is_some_and(|at| Instant::now() < at) {
            return false;
        }
        let wanted =
            default_bind(cluster, cluster.key(me), now + OPEN_AHEAD).expect("it is listed");
        let bound = self.socket.address();
        let will_do = |it: SocketAddr| {
            it.port() == wanted.port() && (it.ip() == wanted.ip() || it.ip().is_unspecified())
        };
        if wanted.port() == 0 || will_do(bound) {
            (self.serves, self.retry_at) = (listed, None);
            return false;
        }
        // The socket that the node has just left still has its port.
        let former = self.former().filter(|it| will_do(it.address()));
        match former.map_or_else(|| self.options.bind(wanted).map(Arc::new), Ok) {
            Ok(socket) => {
                tracing::info!(from = %bound, to = %wanted, "an epoch has moved this node");
                self.move_to(socket);
                (self.serves, self.retry_at) = (listed, None);
                true
            }
            Err(error) => {
                if self.retry_at.replace(Instant::now() + RETRY_PERIOD).is_some() {
                    return false;
                }
                tracing::error!(%wanted, %error, "cannot listen at this node's listed address");
                // Whoever has that port may be waiting for this one, so any other must do meanwhile.
                self.serves = None;
                let anywhere = self.options.bind(SocketAddr::new(bound.ip(), 0));
                anywhere.map(|socket| self.move_to(socket.into())).is_ok()
            }
        }
    }

    fn move_to(&mut self, socket: Arc<Socket>) {
        self.address.send_replace(socket.address());
        let former = std::mem::replace(&mut self.socket, socket);
        self.former = Some((former, Instant::now() + OVERLAP));
    }
}

/// Whether an epoch that the node does not know may be running. If slots follow consensus, only its client can say.
pub(crate) fn may_lack_epoch(link: &Link, now: Time) -> bool {
    let is_untold = link.env.schedule().is_opened_by_client() && !link.cluster().is_fixed();
    is_untold || link.env.lacks_epoch_at(now)
}

/// The address on which the node with `key` listens unless it is configured otherwise; `None` if no
/// epoch lists the key.
///
/// It serves IPv6 as well as IPv4 wherever the machine has both, since any epoch may bring the first
/// IPv6 address, and the port could not be bound again without losing packets.
pub fn default_bind(cluster: &Cluster, key: &PublicKey, now: Time) -> Option<SocketAddr> {
    Some(bind_for(cluster.listed_address(cluster.index_of(key)?, now)))
}

/// The same for a node that its peers reach at `address`.
pub fn bind_for(address: SocketAddr) -> SocketAddr {
    let ip = if address.ip().is_loopback() { address.ip() } else { every_interface() };
    SocketAddr::new(ip, address.port())
}

/// Why a socket that is `bound` there may get nothing of what peers send to the address where it is `expected`, and the
/// fix. NAT may make up for the difference, so say this only of a node that hears nobody.
pub fn address_advice(expected: SocketAddr, bound: SocketAddr) -> Option<String> {
    let (ip, own) = (expected.ip().to_canonical(), bound.ip().to_canonical());
    let covers_ip = own == ip || (own.is_unspecified() && covers_version(bound, ip));
    let (cause, fix) = if !covers_ip || bound.port() != expected.port() {
        (format!("it listens on {bound}"), "correct `bind`")
    } else if UdpSocket::bind((ip, 0)).is_err_and(|it| it.kind() == io::ErrorKind::AddrNotAvailable)
    {
        ("this machine does not have that address".into(), "forward it")
    } else {
        return None;
    };
    Some(format!(
        "peers send this node's packets to {expected}, and {cause}; if that address is forwarded here, as to \
         a container, the forwarding host may hold stale flows to the node's former private address, so delete \
         them there (`conntrack -D -p udp`); if it is not, {fix}, or if the node has moved, set \
         `public_address` to where they reach it now"
    ))
}

/// Whether a socket that is `bound` there serves the IP version of `ip`.
pub(super) fn covers_version(bound: SocketAddr, ip: IpAddr) -> bool {
    bound.ip() == Ipv6Addr::UNSPECIFIED || bound.ip().to_canonical().is_ipv4() == ip.is_ipv4()
}

pub(crate) fn every_interface() -> IpAddr {
    let has_ipv6 = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
    if has_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() }
}
