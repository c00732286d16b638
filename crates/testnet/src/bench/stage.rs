//! The cluster that the measured node believes it is in. The benchmark plays all its other members.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use kestrel_node::net::usual_width;
use kestrel_protocol::{
    Authenticator, Body, Class, Cluster, Datagram, Enveloped, Features, Head, Introduction,
    Message, Nonce, Probe, ProcessId, RawDatagram, RelayMapPart, Request, Settings, Shown, Time,
    ValidatorFile, ValidatorIndex, Width, class_of,
};
use kestrel_shred::Slot;
use rayon::prelude::*;

use super::cast::{CLUSTER, Cast};
use super::load::Load;
use super::rehearsal::{BEFORE_SLOT, Timetable, rehearse};
use super::script::Stripes;

/// How long the node has to start before the first slot begins.
const LEAD_IN: Duration = Duration::from_millis(1500);

/// The process that each played validator says it is.
const PROCESS: ProcessId = ProcessId(1);

/// Reads the wall clock, which the node and the kernel's packet timestamps also use.
pub(super) fn now() -> Time {
    Time(0) + UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// One played validator's end of its link to the node.
pub(super) struct Link {
    /// A cluster of just the node and this validator, so that only one pair key has to be computed.
    pair: Cluster,
    authenticator: Authenticator,
    /// The number of its next datagram of each class. That of messages is the last.
    numbers: [AtomicU64; Width::MAX.get() + 1],
}

impl Link {
    fn new(cast: &Cast, node: usize, peer: usize) -> Option<Self> {
        let both = vec![cast.validators[node].clone(), cast.validators[peer].clone()];
        let pair = Cluster::new(ValidatorFile::new(CLUSTER, 0, both)).ok()?;
        let authenticator = Authenticator::new(&pair, cast.keys[peer].clone());
        Some(Self { authenticator, pair, numbers: Default::default() })
    }

    pub fn seal(&self, body: Body) -> Datagram {
        self.authenticator.seal(ValidatorIndex(0), body)
    }

    pub fn seal_as(&self, class: Class, body: Body) -> Datagram {
        self.authenticator.seal_as(class, ValidatorIndex(0), body)
    }

    pub fn is_from_node(&self, packet: &Datagram) -> bool {
        self.authenticator.open(&self.pair, Time(0), packet).is_some()
    }
}

/// What distinguishes the stages of one benchmark.
#[derive(Clone, Copy)]
pub(super) struct Scene {
    pub node: ValidatorIndex,
    pub load: Load,
    /// Whether a run of datagrams arrives joined, at the node and at the played validators.
    pub gro: bool,
    /// Whether the node leads lane 0 of every slot, and nobody else leads. Otherwise it never does.
    pub is_leading: bool,
    /// The node's shards, unless it is to have as many as it would take with its cores.
    pub shards: Option<Width>,
    pub cores: usize,
}

/// The cluster and the node of one trial. The first slot starts shortly after this value is made.
pub(super) struct Stage<'a> {
    pub cast: &'a Cast,
    pub node: ValidatorIndex,
    pub load: Load,
    pub gro: bool,
    pub width: Width,
    /// Whether the node has that many shards from the start, and not only under load.
    pub is_width_fixed: bool,
    pub address: SocketAddr,
    pub file: ValidatorFile,
    pub cluster: Cluster,
    /// The node's place in the stripes, if the cluster uses them.
    pub stripes: Option<Stripes>,
    /// Each validator's link, by validator index. The node's own entry is `None`.
    links: Vec<Option<Link>>,
    /// What each played leader does, in the order in which they lead.
    timetables: Vec<Timetable>,
    /// The short id of the node's process, once a datagram has shown it.
    pub node_process: AtomicU32,
}

impl<'a> Stage<'a> {
    pub fn new(cast: &'a Cast, settings: &Settings, scene: Scene) -> io::Result<Self> {
        let Scene { node, load, gro, is_leading, shards, cores } = scene;
        let peers = (0..cast.keys.len()).into_par_iter();
        let links = peers.map(|peer| Link::new(cast, node.get(), peer)).collect();
        let mut file = cast.file(node, settings, load);
        let turns = (0..file.leaders.len()).into_par_iter().filter(|_| !is_leading);
        let timetables = turns.map(|turn| rehearse(cast, &file, load, node, turn));
        let timetables = timetables.collect::<io::Result<_>>()?;
        let address = UdpSocket::bind((cast.validators[0].address.ip(), 0))?.local_addr()?;
        file.validators[node.get()].address = address;
        file.genesis_unix_ms = (now() + LEAD_IN).0 / 1_000_000;
        if is_leading {
            file.leaders = vec![cast.validators[node.get()].key];
            file.genesis_unix_ms += BEFORE_SLOT.as_millis() as u64;
        }
        let cluster = Cluster::new(file.clone()).map_err(io::Error::other)?;
        let stripes = cluster.uses_stripes().then(|| Stripes::new(cast, &cluster, node));
        let width = shards.unwrap_or(usual_width(cores));
        Ok(Self {
            cast,
            node,
            load,
            gro,
            width,
            is_width_fixed: shards.is_some(),
            address,
            file,
            cluster,
            stripes,
            links,
            timetables,
            node_process: 0.into(),
        })
    }

    /// What `peer` sends in answer to the node's message.
    pub fn answers(&self, peer: ValidatorIndex, message: &Message) -> Vec<Message> {
        match message {
            Message::Request(_, Request::RelayMap(slot, _)) if !self.timetables.is_empty() => {
                self.map_parts(*slot).into_iter().map(Message::RelayMap).collect()
            }
            _ => {
                let mut answer = self.cast.answer(&self.cluster, self.node, peer, message);
                if let Some(Message::Alive(.., own)) = &mut answer {
                    *own = Introduction {
                        process: PROCESS,
                        features: Features::OWN.0,
                        width: self.width,
                    };
                }
                Vec::from_iter(answer)
            }
        }
    }

    /// What `peer` sends unasked, because the node has sent it this unasked. A receiver gets as many statuses, fingerprints and
    /// probes as it sends, and from peers that fare as it does. A leader's trial plays its own.
    pub fn like_message(&self, peer: ValidatorIndex, message: &Message) -> Option<Message> {
        let is_sent = !self.timetables.is_empty() && self.cast.is_up(peer, self.node);
        match message {
            _ if !is_sent || fastrand::f64() < self.cast.loss => None,
            // A status that has nothing spare is an echo for a leader.
            Message::Status(status) if status.spare_mbit > 0 => Some(message.clone()),
            Message::Shown(Shown::Fingerprints(_)) => Some(message.clone()),
            Message::Probe(..) => Some(Message::Probe(Nonce::at(now()), Probe::default())),
            _ => None,
        }
    }

    /// How long the next answer of `peer` takes, unless it is lost. A leader plans its waves by that. Any other node is
    /// answered by all, since it would rightly owe nothing to a silent peer.
    pub fn answer_delay(&self, peer: ValidatorIndex) -> Option<Duration> {
        let arrives = fastrand::f64() < (1.0 - self.cast.loss).powi(2);
        let is_answered =
            !self.timetables.is_empty() || arrives && self.cast.is_up(peer, self.node);
        is_answered.then(|| self.cast.round_trip(self.node, peer))
    }

    /// The class of the datagram in which a peer sends `body`, once it knows the node's width.
    pub fn class_of(&self, body: &Body) -> Class {
        class_of(&self.cluster, body).map_or(Class::MESSAGES, |it| it.modulo(self.width))
    }

    /// Numbers and times the datagrams of `len` bytes that `peer` sends now, with the gaps that the loss would leave.
    pub fn stamp(&self, peer: ValidatorIndex, datagrams: &mut [u8], len: usize) {
        let (link, to, time) =
            (self.link(peer), self.node_process.load(Relaxed), Head::time_of(now()));
        for datagram in datagrams.chunks_mut(len) {
            let lost = std::iter::repeat_with(fastrand::f64).take_while(|&it| it < self.cast.loss);
            let lost = lost.count() as u64;
            let head = *RawDatagram::parse(datagram).expect("it was sealed here").head();
            let next = &link.numbers[Width::MAX.get().min(head.class.get().into())];
            let number = next.fetch_add(lost + 1, Relaxed) + lost;
            let head = Head { from: PROCESS.short(), to, number, time, ..head };
            link.authenticator.reseal_bytes(ValidatorIndex(0), head, datagram);
        }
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
        let file = cast.file(node, &Settings::default(), Load::BRIEF);
        rehearse(&cast, &file, Load::BRIEF, node, 0).unwrap()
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
        assert_eq!([&lossy, &clean].map(|it| it.departures[&(0, 0)].times.len()), [2, 1]);
    }
}
