//! Where the nodes and the launchers of a run listen.
//!
//! Each host has a base port. Its launcher answers clock probes there, and its nodes take the ports
//! that follow, so every host can work out every address. A run on one machine uses a loopback
//! address that belongs to its launcher alone. Two runs therefore never meet, and nothing else
//! takes the port of a crashed node.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};

use kestrel_scenario::world::World;

/// The base port of a host that is given without a port.
const BASE_PORT: u16 = 9000;

/// Each host's address and base port.
#[derive(Clone, Debug)]
pub(super) struct Addresses(pub Vec<SocketAddr>);

impl Addresses {
    /// The addresses for a run on this machine alone.
    pub fn local() -> Self {
        // All of 127.0.0.0/8 is loopback, and a process id has at most 22 bits.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        Self(vec![([127, 64 + high, middle, low], BASE_PORT).into()])
    }

    /// The addresses for a run across `hosts`. Each host is a name or an address, with or without a
    /// base port.
    pub fn resolve(hosts: &[String]) -> io::Result<Self> {
        hosts.iter().map(|host| resolve(host)).collect::<Result<_, _>>().map(Self)
    }

    /// Checks that each host has enough ports above its base port for its nodes.
    pub fn check(&self, world: &World) -> io::Result<()> {
        let nodes = world.nodes_on(0).count();
        match self.0.iter().find(|host| nodes > usize::from(u16::MAX - host.port())) {
            Some(host) => Err(io::Error::other(format!("{nodes} ports do not fit above {host}"))),
            None => Ok(()),
        }
    }

    /// The UDP address of `node`.
    pub fn of(&self, world: &World, node: usize) -> SocketAddr {
        let host = self.0[world.host_of(node)];
        SocketAddr::new(host.ip(), host.port() + 1 + (node / world.hosts) as u16)
    }
}

/// The address to bind in order to be reached at `address`, which may belong to a NAT in front of
/// the host.
pub(super) fn binding(address: SocketAddr) -> SocketAddr {
    let ip = match address.ip() {
        ip if ip.is_loopback() => ip,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, address.port())
}

fn resolve(host: &str) -> io::Result<SocketAddr> {
    let found = host.to_socket_addrs().or_else(|_| (host, BASE_PORT).to_socket_addrs());
    let found = found.map_err(|error| io::Error::other(format!("host `{host}`: {error}")))?;
    // Every host must resolve a name to the same address. Many hosts also map their own name to
    // loopback, so loopback ranks last.
    let best = found.min_by_key(|address| (address.ip().is_loopback(), *address));
    best.ok_or_else(|| io::Error::other(format!("host `{host}` has no address")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_scenario::scenario::Scenario;

    #[test]
    fn a_hosts_nodes_take_the_ports_after_its_base() {
        let world = World::new(&Scenario::default(), 2).unwrap();
        let addresses = Addresses::resolve(&["192.0.2.1".into(), "[::1]:7000".into()]).unwrap();
        let udp = [0, 1, 2, 3].map(|node| addresses.of(&world, node).to_string());
        assert_eq!(udp, ["192.0.2.1:9001", "[::1]:7001", "192.0.2.1:9002", "[::1]:7002"]);
        assert!(Addresses::resolve(&["192.0.2.1:65530".into()]).unwrap().check(&world).is_err());
    }
}
