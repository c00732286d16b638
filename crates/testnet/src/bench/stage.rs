//! The cluster that the measured node believes it is in. The benchmark plays all its other members.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, UNIX_EPOCH};

use kestrel_protocol::{
    Authenticator, Body, Cluster, Packet, RelayMapPart, Settings, Time, ValidatorFile,
    ValidatorIndex,
};
use kestrel_shred::Slot;
use rayon::prelude::*;

use super::cast::{CLUSTER, Cast};
use super::rehearsal::{Timetable, rehearse};

/// How long the node has to start before the first slot begins.
const LEAD_IN: Duration = Duration::from_millis(1500);

/// Reads the wall clock, which the node and the kernel's packet timestamps also use.
pub(super) fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// One played validator's end of its link to the node.
pub(super) struct Link {
    /// A cluster of just the node and this validator, so that only one pair key has to be computed.
    pair: Cluster,
    authenticator: Authenticator,
}

impl Link {
    fn new(cast: &Cast, node: usize, peer: usize) -> Option<Self> {
        let both = vec![cast.validators[node].clone(), cast.validators[peer].clone()];
        let pair = Cluster::new(ValidatorFile::new(CLUSTER, 0, both)).ok()?;
        Some(Self { authenticator: Authenticator::new(&pair, cast.keys[peer].clone()), pair })
    }

    pub fn seal(&self, body: Body) -> Packet {
        self.authenticator.seal(ValidatorIndex(0), body)
    }

    pub fn is_from_node(&self, packet: &Packet) -> bool {
        self.authenticator.open(&self.pair, Time(0), packet).is_some()
    }
}

/// The cluster and the node of one trial. The first slot starts `LEAD_IN` after this value is made.
pub(super) struct Stage<'a> {
    pub cast: &'a Cast,
    pub node: ValidatorIndex,
    pub address: SocketAddr,
    pub file: ValidatorFile,
    pub cluster: Cluster,
    /// Each validator's link, by validator index. The node's own entry is `None`.
    links: Vec<Option<Link>>,
    /// What each leader does, in the order in which they lead.
    timetables: Vec<Timetable>,
}

impl<'a> Stage<'a> {
    pub fn new(
        cast: &'a Cast,
        node: ValidatorIndex,
        settings: &Settings,
        slot_ms: u32,
    ) -> io::Result<Self> {
        let peers = (0..cast.keys.len()).into_par_iter();
        let links = peers.map(|peer| Link::new(cast, node.get(), peer)).collect();
        let address = UdpSocket::bind((cast.validators[0].address.ip(), 0))?.local_addr()?;
        let mut file = cast.file(node, settings);
        file.validators[node.get()].address = address;
        file.slot_ms = slot_ms;
        let turns = (0..file.leaders.len()).into_par_iter();
        let timetables = turns.map(|turn| rehearse(cast, &file, node, turn));
        let timetables = timetables.collect::<io::Result<_>>()?;
        file.genesis_unix_ms = (now() + LEAD_IN).0 / 1_000_000;
        let cluster = Cluster::new(file.clone()).map_err(io::Error::other)?;
        Ok(Self { cast, node, address, file, cluster, links, timetables })
    }

    /// What the leader of `slot` does.
    pub fn timetable(&self, slot: Slot) -> &Timetable {
        &self.timetables[slot.0 as usize % self.timetables.len()]
    }

    /// The signed relay map of the first wave of `slot`.
    pub fn map_parts(&self, slot: Slot) -> Vec<RelayMapPart> {
        let (timetable, key) =
            (self.timetable(slot), &self.cast.keys[self.cluster.leader(slot).get()]);
        timetable.map.sign(self.cluster.id(), key, slot, timetable.id)
    }

    /// The link of `peer`, who must not be the node.
    pub fn link(&self, peer: ValidatorIndex) -> &Link {
        self.links[peer.get()].as_ref().expect("the node sends nothing to itself")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::Ipv4Addr;

    use super::*;

    fn rehearsed(loss: f64) -> Timetable {
        let addresses = (0..400).map(|i| SocketAddr::from((Ipv4Addr::from_bits(i), 1)));
        let (cast, node) =
            (Cast::new(&Vec::from_iter(addresses), loss).unwrap(), ValidatorIndex(200));
        rehearse(&cast, &cast.file(node, &Settings::default()), node, 0).unwrap()
    }

    #[test]
    fn a_played_leader_probes_the_node_and_announces_zones_in_which_the_dead_have_no_duty() {
        let Timetable { map, announcements, probes, .. } = rehearsed(0.15);
        assert!(BTreeSet::from_iter(map.members.iter().filter_map(|it| it.zone())).len() > 2);
        assert!(!map.members[99].may_relay() && !map.members[99].may_be_head());
        assert!(map.members[200].may_relay());
        assert!(!announcements.is_empty());
        assert!(probes.iter().any(|(_, probe)| probe.report_for.is_some()));
    }

    #[test]
    fn a_played_leader_sends_more_shreds_and_second_copies_when_more_is_lost() {
        let (lossy, clean) = (rehearsed(0.15), rehearsed(0.01));
        assert!(lossy.departures.len() > clean.departures.len());
        assert_eq!([&lossy, &clean].map(|it| it.departures[&(0, 0)].len()), [2, 1]);
    }
}
