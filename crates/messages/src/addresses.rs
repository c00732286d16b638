//! Who is at each address. That only ranks datagrams, and proves nothing.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use kestrel_node::quic::Roster;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::limits::Class;
use crate::peers::OWN_ADDRESS;

#[derive(Default)]
struct Tables {
    /// The roster's, each with the address of this machine from which to send there.
    listed: FxHashMap<SocketAddr, (Class, Option<IpAddr>)>,
    /// One entry for each open connection that is heard from any other, as when a validator is behind NAT.
    others: FxHashMap<SocketAddr, Vec<Class>>,
}

#[derive(Clone, Default)]
pub struct Addresses(Arc<RwLock<Tables>>);

/// Ranks an address until it is dropped.
pub struct Ranking {
    addresses: Addresses,
    pub address: SocketAddr,
    class: Class,
}

/// An IPv4 address as such, even if it came in the form of an IPv6 one.
pub fn plain(address: SocketAddr) -> SocketAddr {
    match address.ip().to_canonical() {
        ip @ IpAddr::V4(_) => (ip, address.port()).into(),
        IpAddr::V6(_) => address,
    }
}

/// The reverse, since quinn is told that the socket is one for IPv6.
pub fn mapped(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V4(it) => (it.ip().to_ipv6_mapped(), it.port()).into(),
        SocketAddr::V6(_) => address,
    }
}

impl Addresses {
    pub fn list(&self, Roster { cluster, now, neighbours, .. }: &Roster) {
        let guests = neighbours.iter().map(|it| (it.address, (Class::Guest, it.asked_at)));
        let members = cluster.known().filter(|&it| cluster.hears(it, *now));
        let members = members.map(|it| cluster.address(it, *now)).chain([OWN_ADDRESS]);
        let all = guests.chain(members.map(|address| (address, (Class::Member, None))));
        let mut listed = all.map(|(address, who)| (plain(address), who)).collect();
        std::mem::swap(&mut self.0.write().listed, &mut listed);
    }

    pub fn rank(&self, address: SocketAddr, class: Class) -> Ranking {
        let address = plain(address);
        self.0.write().others.entry(address).or_default().push(class);
        Ranking { addresses: self.clone(), address, class }
    }

    /// Who is at `address`, and from which address of this machine it must be sent to.
    pub fn look_up(&self, address: SocketAddr) -> (Class, Option<IpAddr>) {
        let (tables, address) = (self.0.read(), plain(address));
        tables.listed.get(&address).copied().unwrap_or_else(|| {
            let best = tables.others.get(&address).and_then(|it| it.iter().min());
            (best.copied().unwrap_or(Class::Stranger), None)
        })
    }
}

impl Drop for Ranking {
    fn drop(&mut self) {
        remove_one(&mut self.addresses.0.write().others, self.address, |&it| it == self.class);
    }
}

/// Removes one of the values that `address` has, and its entry with the last.
pub fn remove_one<T>(
    table: &mut FxHashMap<SocketAddr, Vec<T>>,
    address: SocketAddr,
    is_it: impl Fn(&T) -> bool,
) {
    let values = table.entry(address).or_default();
    values.iter().position(is_it).map(|place| values.remove(place));
    if values.is_empty() {
        table.remove(&address);
    }
}
