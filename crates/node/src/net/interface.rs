//! How long a datagram this machine's interface carries.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::{Link, Time, USUAL_SIZE, size_at_mtu};

/// The routes are looked up again this often, since an interface may change.
const PERIOD: Duration = Duration::from_secs(5);
const ROUTES_TRIED: usize = 8;

/// Keeps a node's datagrams within what its interface carries, and what its operator allows.
pub(crate) struct InterfaceWatch {
    max_datagram_bytes: usize,
    due_at: Time,
}

impl InterfaceWatch {
    pub(crate) fn new(max_datagram_bytes: usize) -> Self {
        Self { max_datagram_bytes, due_at: Time(0) }
    }

    pub(crate) fn poll(&mut self, link: &mut Link, now: Time) {
        if now >= self.due_at {
            self.due_at = now + PERIOD;
            let size = interface_size(&link.peer_addresses());
            link.limit_datagrams(size.min(self.max_datagram_bytes));
        }
    }
}

/// The size that the routes to a sample of these `peers` carry: the greatest, unless most are under the usual size.
/// Where the system does not say, it is the usual one.
pub fn interface_size(peers: &[SocketAddr]) -> usize {
    let sample = peers.iter().step_by(peers.len().div_ceil(ROUTES_TRIED).max(1));
    let size = |&peer: &SocketAddr| Some(size_at_mtu(route_mtu(peer).ok()?, peer.is_ipv4()));
    let mut sizes = Vec::from_iter(sample.filter_map(size));
    sizes.sort_unstable();
    let narrow = sizes.get(sizes.len() / 2).filter(|&&middle| middle < USUAL_SIZE);
    narrow.or(sizes.last()).copied().unwrap_or(USUAL_SIZE)
}

/// The MTU of the route to `peer`. Connecting a UDP socket sends nothing: it only looks up the route.
#[cfg(target_os = "linux")]
pub fn route_mtu(peer: SocketAddr) -> io::Result<usize> {
    use rustix::net::sockopt::{ip_mtu, ipv6_mtu};
    let socket = std::net::UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(peer)?;
    Ok(if peer.is_ipv4() { ip_mtu(&socket) } else { ipv6_mtu(&socket) }? as usize)
}

/// Other systems do not tell the MTU of a route.
#[cfg(not(target_os = "linux"))]
pub fn route_mtu(_: SocketAddr) -> io::Result<usize> {
    Err(io::ErrorKind::Unsupported.into())
}
