//! The names of a follower's upstreams, and resolving them.
//!
//! A lookup may block for seconds, so each has a thread of its own, which nobody waits for. A name is
//! looked up again for as long as its upstream is silent, since the upstream may have moved. Each lookup also
//! finds the address from which this node would reach the upstream, since this node may have moved too (F1).

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::str::FromStr;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fmt, io};

use kestrel_protocol::{Protocol, Time};
use kestrel_shred::PublicKey;

use crate::net::socket::Socket;

/// The least time between two lookups of one name.
pub(super) const LOOKUP_PERIOD: Duration = Duration::from_secs(3);

/// A node through which a follower follows. As text it is `host:port`, or `key@host:port`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Upstream {
    /// If this is given, only a node with this transport key is accepted. Otherwise whoever answers at the address is.
    pub key: Option<PublicKey>,
    /// A host name or an IP address, with a port.
    pub address: String,
}

/// Text that does not name an upstream.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the upstream `{0}` is not HOST:PORT or KEY@HOST:PORT, with a key of 64 hexadecimal digits"
)]
pub struct BadUpstream(String);

impl FromStr for Upstream {
    type Err = BadUpstream;

    fn from_str(text: &str) -> Result<Self, BadUpstream> {
        let (key, address) = text.split_once('@').unzip();
        let (key, address) = (key.map(str::parse).transpose(), address.unwrap_or(text));
        let is_host_and_port = address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0)
        });
        match key {
            Ok(key) if is_host_and_port => Ok(Self { key, address: address.into() }),
            _ => Err(BadUpstream(text.into())),
        }
    }
}

impl TryFrom<String> for Upstream {
    type Error = BadUpstream;

    fn try_from(text: String) -> Result<Self, BadUpstream> {
        text.parse()
    }
}

impl From<SocketAddr> for Upstream {
    fn from(address: SocketAddr) -> Self {
        Self { key: None, address: address.to_string() }
    }
}

impl fmt::Display for Upstream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.iter().try_for_each(|key| write!(f, "{key}@"))?;
        f.write_str(&self.address)
    }
}

/// An upstream whose roots and epochs a node takes. As text it is `key@host:port`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct TrustedUpstream {
    /// Its transport key.
    pub key: PublicKey,
    /// A host name or an IP address, with a port.
    pub address: String,
}

/// Text that does not name an upstream with its key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the trusted upstream `{0}` is not KEY@HOST:PORT, with the 64 hexadecimal digits of its transport key"
)]
pub struct BadTrustedUpstream(String);

impl FromStr for TrustedUpstream {
    type Err = BadTrustedUpstream;

    fn from_str(text: &str) -> Result<Self, BadTrustedUpstream> {
        match text.parse() {
            Ok(Upstream { key: Some(key), address }) => Ok(Self { key, address }),
            _ => Err(BadTrustedUpstream(text.into())),
        }
    }
}

impl TryFrom<String> for TrustedUpstream {
    type Error = BadTrustedUpstream;

    fn try_from(text: String) -> Result<Self, BadTrustedUpstream> {
        text.parse()
    }
}

struct Name {
    /// The upstream's number at the protocol.
    number: usize,
    upstream: Upstream,
    is_trusted: bool,
    lookup: Option<JoinHandle<io::Result<Found>>>,
    /// This node's addresses, as of the latest lookup that succeeded.
    own: Vec<SocketAddr>,
    due_at: Time,
    /// Whether the latest lookup failed. Only the first failure of a run is logged.
    has_failed: bool,
}

impl Name {
    fn add(upstream: Upstream, is_trusted: bool, protocol: &mut Protocol, now: Time) -> Self {
        let number = match upstream.key {
            Some(key) if is_trusted => protocol.add_trusted_upstream(now, key),
            pinned => protocol.add_upstream(now, pinned),
        };
        let (lookup, own) = (None, Vec::new());
        Self { number, upstream, is_trusted, lookup, own, due_at: now, has_failed: false }
    }
}

struct Found {
    upstream: Vec<SocketAddr>,
    own: Vec<SocketAddr>,
}

#[derive(Default)]
pub(crate) struct Resolver {
    names: Vec<Name>,
    public_ip: Option<IpAddr>,
}

impl Resolver {
    /// Gives the protocol its upstreams.
    pub(crate) fn new(
        upstreams: Vec<Upstream>,
        trusted: Vec<TrustedUpstream>,
        public_ip: Option<IpAddr>,
        protocol: &mut Protocol,
        now: Time,
    ) -> Self {
        let mut this = Self { names: Vec::new(), public_ip };
        this.set_upstreams(upstreams, trusted, protocol, now);
        this
    }

    /// Replaces the protocol's upstreams, and leaves those alone that are named just as before.
    pub(crate) fn set_upstreams(
        &mut self,
        mut upstreams: Vec<Upstream>,
        trusted: Vec<TrustedUpstream>,
        protocol: &mut Protocol,
        now: Time,
    ) {
        // An upstream that is in both lists takes only one place at that upstream.
        upstreams.retain(|it| !trusted.iter().any(|other| other.address == it.address));
        let trusted =
            trusted.into_iter().map(|it| Upstream { key: Some(it.key), address: it.address });
        let wanted =
            upstreams.into_iter().map(|it| (it, false)).chain(trusted.map(|it| (it, true)));
        let mut former = std::mem::take(&mut self.names);
        for (upstream, is_trusted) in wanted {
            let kept =
                former.iter().position(|it| it.upstream == upstream && it.is_trusted == is_trusted);
            self.names.push(match kept {
                Some(place) => former.swap_remove(place),
                None => Name::add(upstream, is_trusted, protocol, now),
            });
        }
        former.iter().for_each(|name| protocol.remove_upstream(now, name.number));
        protocol.locate_self(self.own_addresses());
    }

    fn own_addresses(&self) -> Vec<SocketAddr> {
        let found = BTreeSet::from_iter(self.names.iter().flat_map(|name| name.own.clone()));
        // A NAT chooses the port.
        self.public_ip.map(|ip| SocketAddr::new(ip, 0)).into_iter().chain(found).collect()
    }

    /// Passes on the lookups that have finished, and starts those that are due. Call this in every turn.
    pub(crate) fn poll(&mut self, protocol: &mut Protocol, now: Time, socket: &Socket) {
        let mut has_found = false;
        for name in &mut self.names {
            match name.lookup.take_if(|lookup| lookup.is_finished()).and_then(|it| it.join().ok()) {
                Some(Ok(Found { upstream, own })) => {
                    (name.has_failed, name.own, has_found) = (false, own, true);
                    protocol.locate_upstream(now, name.number, upstream);
                }
                // The addresses that the name had before are still tried.
                Some(Err(error)) if !std::mem::replace(&mut name.has_failed, true) => {
                    tracing::warn!(upstream = name.upstream.address, %error, "cannot resolve an upstream's name");
                }
                _ => {}
            }
            if now >= name.due_at
                && name.lookup.is_none()
                && protocol.misses_upstream(now, name.number)
            {
                let (address, bound) = (name.upstream.address.clone(), socket.address());
                let look_up = move || look_up(address, bound);
                name.lookup =
                    thread::Builder::new().name("kestrel-resolve".into()).spawn(look_up).ok();
                name.due_at = now + LOOKUP_PERIOD;
            }
        }
        if has_found {
            protocol.locate_self(self.own_addresses());
        }
    }
}

/// Resolves `name` for a node whose socket is `bound` to that address.
fn look_up(name: impl ToSocketAddrs, bound: SocketAddr) -> io::Result<Found> {
    let mut upstream = Vec::from_iter(name.to_socket_addrs()?);
    // Only the first few are greeted, so those that this socket cannot reach go last.
    upstream.sort_by_cached_key(|&to| source_ip(bound.ip(), to).is_err());
    let sources = upstream.iter().filter_map(|&to| source_ip(bound.ip(), to).ok());
    let own = sources.filter(|&ip| !is_private(ip)).map(|ip| (ip, bound.port()).into()).collect();
    Ok(Found { upstream, own })
}

/// The source that the system gives a datagram for `to`. Connecting a UDP socket sends nothing.
fn source_ip(bound: IpAddr, to: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((bound, 0))?;
    socket.connect(to)?;
    Ok(socket.local_addr()?.ip().to_canonical())
}

/// The same for a socket that listens on every interface.
pub(super) fn own_ip_towards(to: SocketAddr) -> io::Result<IpAddr> {
    match to {
        SocketAddr::V4(_) => source_ip(Ipv4Addr::UNSPECIFIED.into(), to),
        SocketAddr::V6(_) => source_ip(Ipv6Addr::UNSPECIFIED.into(), to),
    }
}

/// Such an address is likely to be behind a NAT, and may be another host's in the upstream's network.
fn is_private(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => {
            let is_of_carrier = matches!(ip.octets(), [100, 64..128, ..]);
            ip.is_private() || ip.is_link_local() || is_of_carrier
        }
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 102.
    #[test]
    fn a_node_on_every_interface_finds_the_address_from_which_it_reaches_an_upstream() {
        let found = look_up("127.0.0.1:9000", (crate::net::listener::every_interface(), 7).into());
        assert_eq!(found.unwrap().own, [SocketAddr::from(([127, 0, 0, 1], 7))]);
    }

    #[test]
    fn addresses_that_the_socket_cannot_reach_do_not_crowd_out_one_that_it_can() {
        let reachable = SocketAddr::from(([127, 0, 0, 1], 9000));
        let others = (9000..9004).map(|port| (std::net::Ipv6Addr::LOCALHOST, port).into());
        let name = Vec::from_iter(others.chain([reachable]));
        let found = look_up(&name[..], ([127, 0, 0, 1], 7).into()).unwrap();
        assert_eq!((found.upstream[0], found.upstream.len()), (reachable, 5));
    }

    #[test]
    fn an_address_that_needs_a_nat_is_not_taken_for_the_nodes_own() {
        let is_private = |text: &str| is_private(text.parse().unwrap());
        assert!(["10.0.0.1", "192.168.1.5", "100.127.0.1", "fd00::1"].into_iter().all(is_private));
        assert!(!["203.0.113.7", "100.128.0.1", "2001:db8::1"].into_iter().any(is_private));
    }

    #[test]
    fn an_upstream_is_a_host_and_a_port_with_or_without_a_key() {
        let pinned = format!("{}@rpc.example.org:9000", PublicKey([7; 32]));
        for text in ["localhost:1", "10.0.0.1:9000", "[::1]:9000", &pinned] {
            assert_eq!(text.parse::<Upstream>().unwrap().to_string(), text);
        }
        for text in ["", "host", ":9000", "host:0", "host:port", "07@host:9000"] {
            assert_eq!(text.parse::<Upstream>(), Err(BadUpstream(text.into())));
        }
    }
}
