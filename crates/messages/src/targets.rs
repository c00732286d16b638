//! What the socket knows of each connection that this node has dialled: what has left, and from where the replies come.
//!
//! Quinn drops a reply from another address than the dialled one. But a peer may be listed at a forwarder, and send by another
//! way. A reply in a handshake shows that *source*, since only the peer has been told the id to which it goes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quinn::ConnectionId;
use rustc_hash::FxHashMap;

use crate::addresses::{Addresses, Ranking, plain, remove_one};
use crate::header::{self, Id};
use crate::resets::Trail;

/// The most addresses for which one source may stand, since each costs a copy of its datagrams.
const TARGETS_PER_SOURCE: usize = 2;

struct Entry {
    /// The peer's id in the first datagram, and this node's once that has left.
    first_id: ConnectionId,
    own_id: Option<Id>,
    /// From where the replies come, unless that is the dialled address.
    source: Option<Ranking>,
    trail: Trail,
}

/// Each table has at most one value for each [`Target`]. Only the messenger's thread uses them.
#[derive(Default)]
struct Tables {
    by_address: FxHashMap<SocketAddr, Vec<Entry>>,
    by_own_id: FxHashMap<Id, SocketAddr>,
    by_source: FxHashMap<SocketAddr, Vec<SocketAddr>>,
}

#[derive(Clone, Default)]
pub struct Targets(Arc<Mutex<Tables>>);

/// One dialled connection, which is forgotten when this is dropped.
pub struct Target {
    targets: Targets,
    address: SocketAddr,
    first_id: ConnectionId,
}

impl Targets {
    pub fn add(&self, address: SocketAddr, first_id: ConnectionId) -> Target {
        let address = plain(address);
        let entry =
            Entry { first_id, own_id: None, source: None, trail: Trail::new(Instant::now()) };
        self.0.lock().by_address.entry(address).or_default().push(entry);
        Target { targets: self.clone(), address, first_id }
    }

    pub fn note_sent<'a>(&self, to: SocketAddr, datagrams: impl Iterator<Item = &'a [u8]> + Clone) {
        let Tables { by_address, by_own_id, .. } = &mut *self.0.lock();
        for entry in by_address.get_mut(&to).into_iter().flatten() {
            for datagram in datagrams.clone() {
                entry.trail.note_sent(datagram);
                if let Some((peers_id, own_id)) = header::long_ids(datagram)
                    && *peers_id == *entry.first_id
                {
                    entry.own_id = own_id.try_into().ok();
                    by_own_id.extend(entry.own_id.map(|id| (id, to)));
                }
            }
        }
    }

    pub fn note_reset(&self, from: SocketAddr, datagram: &[u8]) {
        let mut tables = self.0.lock();
        let entries = tables.by_address.get_mut(&from).into_iter().flatten();
        entries.for_each(|it| it.trail.note_reset(Instant::now(), datagram));
    }

    /// Gives `also_from` the dialled addresses, other than `from`, whose connections the datagram may be for.
    ///
    /// An id that was issued after the handshake does not say whose it is. So quinn gets the datagram as it came, and a
    /// copy for each of these. A dialled connection drops what has the wrong source, and an accepted one what it has had.
    pub fn trace(
        &self,
        addresses: &Addresses,
        (from, datagram): (SocketAddr, &[u8]),
        mut also_from: impl FnMut(SocketAddr),
    ) {
        let tables = &mut *self.0.lock();
        match header::long_ids(datagram) {
            Some((id, _)) => {
                tables.learn_source(addresses, from, id).into_iter().for_each(also_from)
            }
            None => {
                let all = tables.by_source.get(&from).map_or(&[][..], Vec::as_slice);
                distinct(all).for_each(&mut also_from);
            }
        }
    }
}

fn distinct(all: &[SocketAddr]) -> impl Iterator<Item = SocketAddr> {
    all.iter().enumerate().filter(|(place, it)| !all[..*place].contains(it)).map(|(_, &it)| it)
}

impl Tables {
    /// The address that was dialled, if a handshake's reply to `id` has come `from` another.
    fn learn_source(
        &mut self,
        addresses: &Addresses,
        from: SocketAddr,
        id: &[u8],
    ) -> Option<SocketAddr> {
        let id = Id::try_from(id).ok()?;
        let address = *self.by_own_id.get(&id).filter(|&&it| it != from)?;
        let entries = self.by_address.get_mut(&address)?;
        let entry = entries.iter_mut().find(|it| it.own_id == Some(id))?;
        if entry.source.is_none() {
            let known = self.by_source.entry(from).or_default();
            if known.contains(&address) || distinct(known).count() < TARGETS_PER_SOURCE {
                known.push(address);
                entry.source = Some(addresses.rank(from, addresses.look_up(address).0));
            }
        }
        Some(address)
    }
}

impl Target {
    pub fn trail<T>(&self, read: impl FnOnce(&Trail) -> T) -> T {
        read(&self.entry(&self.targets.0.lock()).trail)
    }

    fn entry<'a>(&self, tables: &'a Tables) -> &'a Entry {
        let mut entries = tables.by_address[&self.address].iter();
        entries.find(|it| it.first_id == self.first_id).expect("it stays until this is dropped")
    }
}

impl Drop for Target {
    fn drop(&mut self) {
        let mut tables = self.targets.0.lock();
        let entry = self.entry(&tables);
        let (own_id, source) = (entry.own_id, entry.source.as_ref().map(|it| it.address));
        own_id.map(|id| tables.by_own_id.remove(&id));
        if let Some(source) = source {
            remove_one(&mut tables.by_source, source, |&it| it == self.address);
        }
        remove_one(&mut tables.by_address, self.address, |it| it.first_id == self.first_id);
    }
}
