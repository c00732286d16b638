//! What the node would receive in one slot of a real cluster, and what it owes in return.
//!
//! Each shred leaves its leader when the leader's [`Timetable`] says, and is followed hop by hop down
//! its tree to the node. Every hop takes the time between its two cities, adds jitter, and may lose
//! the packet. A head or relay that is left without the shred sends it on once it has rebuilt the set.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use kestrel_protocol::{
    Body, Message, Nonce, Probe, Request, Route, ShredBitmap, Time, Tree, ValidatorIndex,
    WaveTrees, packets_owed,
};
use kestrel_scenario::rng;
use kestrel_shred::{CodedSet, SetId, Slot, VerifiedShred};

use super::rehearsal::{BEFORE_SLOT, Timetable};
use super::stage::Stage;

/// The most jitter on one hop, in microseconds, as in the scenarios.
const JITTER_US: u64 = 5000;

/// If the first wave leaves the node short of a set, a later wave brings the rest this much later.
const LATER_WAVE_DELAY: Duration = Duration::from_millis(150);

/// How often each validator probes one of the landmarks.
const LANDMARK_PERIOD: Duration = Duration::from_millis(500);

/// The repair requests in each slot of a trial that has them, and the shreds that each asks for.
const REQUESTS: u32 = 50;
const REQUESTED_SHREDS: u8 = 32;

/// Names a whole or a bare shred by all its bytes.
pub(super) fn fingerprint(body: &Body) -> u64 {
    let bytes = match body {
        Body::Shred(_, shred) => &shred.digest()[..],
        Body::Bare(_, shred) => shred.digest(),
        Body::Message(bytes) => bytes,
    };
    siphasher::sip::SipHasher13::new().hash(bytes)
}

/// A packet that the node must send.
pub(super) struct Owed {
    pub shred: u64,
    pub to: ValidatorIndex,
    pub len: usize,
}

/// A shred that the node must relay.
pub(super) struct Duty {
    /// A child that is owed two copies is listed twice.
    pub packets: Vec<Owed>,
    /// When it was sent to the node; `None` if it was lost, and must be rebuilt.
    pub sent: Option<Time>,
}

/// One datagram of a slot's script.
pub(super) struct Cue {
    pub due: Time,
    from: ValidatorIndex,
    pub bytes: Vec<u8>,
    /// For the first copy of a shred: the number of its set, and its place among the duties if it is
    /// one.
    pub shred: Option<(usize, Option<usize>)>,
}

impl Cue {
    /// Whether the two would have left their sender in one batch.
    pub fn joins(&self, other: &Self) -> bool {
        (self.due, self.from, self.bytes.len()) == (other.due, other.from, other.bytes.len())
    }
}

/// One slot's traffic.
pub(super) struct Script {
    /// What the node is sent, in order.
    pub cues: Vec<Cue>,
    pub duties: Vec<Duty>,
}

/// One shred of the first wave, on its way to the node.
struct Journey {
    shred: VerifiedShred,
    parent: ValidatorIndex,
    /// When each copy leaves the node's parent. It is empty if the shred was lost before that.
    leaves_parent: Vec<Time>,
    /// When each copy that is not lost reaches the node, earliest first.
    arrivals: Vec<Time>,
}

struct Writer<'a> {
    stage: &'a Stage<'a>,
    slot: Slot,
    timetable: &'a Timetable,
    trees: WaveTrees,
    rng: fastrand::Rng,
    script: Script,
}

impl Script {
    /// The script of the slot whose block is `sets`. Peers ask the node for the `wanted` sets.
    pub fn new(stage: &Stage, slot: Slot, sets: &[CodedSet], wanted: &[(Slot, SetId)]) -> Self {
        let timetable = stage.timetable(slot);
        let mut writer = Writer {
            trees: WaveTrees::new(&stage.cluster, slot, timetable.id, &timetable.map),
            rng: rng::stream(0, "bench links", slot.0),
            script: Self { cues: Vec::new(), duties: Vec::new() },
            stage,
            slot,
            timetable,
        };
        writer.announcements();
        writer.leaders_probes();
        writer.landmark_probes();
        writer.requests(wanted);
        sets.iter().for_each(|set| writer.set(set));
        writer.script.cues.sort_by_key(|cue| cue.due);
        writer.script
    }
}

impl Writer<'_> {
    /// When a time in the timetable of `slot` is.
    fn time_in(&self, slot: Slot, elapsed: Duration) -> Time {
        self.stage.cluster.clock().start(slot) + elapsed - BEFORE_SLOT
    }

    fn cue(&mut self, due: Time, from: ValidatorIndex, body: Body) -> &mut Cue {
        let bytes = self.stage.link(from).seal(body).to_bytes();
        self.script.cues.push(Cue { due, from, bytes, shred: None });
        self.script.cues.last_mut().expect("one was just added")
    }

    fn is_lost(&mut self) -> bool {
        self.rng.f64() < self.stage.cast.loss
    }

    /// Anyone but the node.
    fn any_peer(&mut self) -> ValidatorIndex {
        let count = self.stage.cast.keys.len() as u32;
        ValidatorIndex((self.stage.node.0 + self.rng.u32(1..count)) % count)
    }

    fn announcements(&mut self) {
        let (leader, parts) = (self.trees.leader(), self.stage.map_parts(self.slot));
        let one_way = self.stage.cast.one_way(leader, self.stage.node);
        for &sent in &self.timetable.announcements {
            for part in &parts {
                if !self.is_lost() {
                    let message = Message::RelayMap(part.clone());
                    self.cue(self.time_in(self.slot, sent) + one_way, leader, message.encode());
                }
            }
        }
    }

    /// The probes that arrive during this slot, from the leaders of the slots around it.
    fn leaders_probes(&mut self) {
        let (stage, clock) = (self.stage, self.stage.cluster.clock());
        let reach = BEFORE_SLOT.div_duration_f64(clock.slot_len).ceil() as u64;
        for led in (self.slot.0.saturating_sub(reach)..=self.slot.0 + reach).map(Slot) {
            let leader = stage.cluster.leader(led);
            for &(sent, probe) in &stage.timetable(led).probes {
                let due = self.time_in(led, sent) + stage.cast.one_way(leader, stage.node);
                if clock.slot_at(due) == Some(self.slot) {
                    self.cue(due, leader, Message::Probe(Nonce::at(due), probe).encode());
                }
            }
        }
    }

    /// If the node is a landmark, all other validators time their round trips to it.
    fn landmark_probes(&mut self) {
        let Stage { cluster, cast, node, .. } = self.stage;
        let (landmarks, clock) = (cluster.epoch(self.slot).landmarks(), cluster.clock());
        if landmarks.contains(node) && cluster.settings().uses_zones() {
            let rounds = clock.slot_len.div_duration_f64(LANDMARK_PERIOD);
            for _ in 0..(rounds * cast.keys.len() as f64) as usize / landmarks.len() {
                let due = clock.start(self.slot) + clock.slot_len.mul_f64(self.rng.f64());
                let from = self.any_peer();
                self.cue(due, from, Message::Probe(Nonce::at(due), Probe::default()).encode());
            }
        }
    }

    fn requests(&mut self, wanted: &[(Slot, SetId)]) {
        let clock = self.stage.cluster.clock();
        for (nth, &(slot, set)) in (0..REQUESTS).zip(wanted) {
            let (due, from) =
                (clock.start(self.slot) + clock.slot_len * nth / REQUESTS, self.any_peer());
            let (held, count) = (ShredBitmap::default(), REQUESTED_SHREDS);
            let request = Request::Shreds { slot, set, held, count };
            self.cue(due, from, Message::Request(Nonce::at(due), request).encode());
        }
    }

    fn set(&mut self, set: &CodedSet) {
        let (header, relays_rebuilt) = (set.header(), self.stage.cluster.settings().relay_rebuilt);
        let sent = self.timetable.departures.range((header.number, 0)..=(header.number, u8::MAX));
        let mut journeys =
            Vec::from_iter(sent.map(|(&(_, index), left)| self.follow(set.shred(index), left)));
        let rebuildable = self.trees.first_wave_indices(header).count();
        let is_sent_if_rebuilt =
            |journey: &Journey| relays_rebuilt && usize::from(journey.shred.index()) < rebuildable;

        // The node's parents are near it, and so are taken to rebuild the set when the node could.
        let mut firsts =
            Vec::from_iter(journeys.iter().filter_map(|it| it.arrivals.first().copied()));
        firsts.sort();
        let rebuilt_at = firsts.get(header.shape.data() - 1).or(firsts.last()).copied();
        let rebuilt_at = rebuilt_at.unwrap_or(self.stage.cluster.clock().end(self.slot));
        for journey in &mut journeys {
            if journey.leaves_parent.is_empty() && is_sent_if_rebuilt(journey) {
                let tree = self.trees.tree(header.number, journey.shred.index());
                let sent = vec![rebuilt_at; self.copies(tree, journey.parent, self.stage.node)];
                journey.arrivals = self.hop(&journey.shred, &sent, journey.parent, self.stage.node);
            }
        }

        let arrived = Vec::from_iter(journeys.iter().filter(|it| !it.arrivals.is_empty()));
        if arrived.len() < header.shape.data() {
            let last = arrived.iter().map(|it| it.arrivals[0]).max().unwrap_or(rebuilt_at);
            let held = Vec::from_iter(arrived.iter().map(|it| it.shred.index()));
            self.push_the_rest(set, &held, last + LATER_WAVE_DELAY);
        }
        for journey in &journeys {
            if !journey.arrivals.is_empty() || is_sent_if_rebuilt(journey) {
                self.deliver(journey);
            }
        }
    }

    /// Follows a shred from the leader, which sent it at the times in `left`, down to the node.
    fn follow(&mut self, shred: VerifiedShred, left: &[Duration]) -> Journey {
        let (number, index) = (shred.signed_header().number, shred.index());
        let parent_of = |child: &ValidatorIndex| self.trees.tree(number, index).parent(*child);
        let mut path = Vec::from_iter(std::iter::successors(Some(self.stage.node), parent_of));
        path.reverse();
        let mut sent = Vec::from_iter(left.iter().map(|&elapsed| self.time_in(self.slot, elapsed)));
        for hops in path.windows(3) {
            let arrivals = self.hop(&shred, &sent, hops[0], hops[1]);
            let copies = self.copies(self.trees.tree(number, index), hops[1], hops[2]);
            sent = arrivals.first().map_or(Vec::new(), |&first| vec![first; copies]);
        }
        let parent = path[path.len() - 2];
        let arrivals = self.hop(&shred, &sent, parent, self.stage.node);
        Journey { shred, parent, leaves_parent: sent, arrivals }
    }

    /// How many copies of its shred a head or relay sends to one of its children.
    fn copies(&self, tree: Tree, from: ValidatorIndex, to: ValidatorIndex) -> usize {
        let is_twice =
            self.trees.shape().twice_to_relays && tree.head() == from && tree.has_duty(to);
        1 + usize::from(is_twice)
    }

    /// When the copies that are `sent` over one hop arrive, earliest first.
    fn hop(
        &mut self,
        shred: &VerifiedShred,
        sent: &[Time],
        from: ValidatorIndex,
        to: ValidatorIndex,
    ) -> Vec<Time> {
        // Sets that share their trees travel together, and so meet the same jitter.
        let group = shred.signed_header().number / self.stage.cluster.settings().sets_per_tree;
        let hop = (self.slot, group, shred.index(), to);
        let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one(hop);
        let mut jitter = fastrand::Rng::with_seed(seed);
        let one_way = self.stage.cast.one_way(from, to);
        let due =
            sent.iter().map(|&at| at + one_way + Duration::from_micros(jitter.u64(..=JITTER_US)));
        let mut arrivals = Vec::from_iter(due.filter(|_| !self.is_lost()));
        arrivals.sort();
        arrivals
    }

    /// Adds the packets in which a shred reaches the node, and those that the node then owes.
    fn deliver(&mut self, Journey { shred, parent, arrivals, .. }: &Journey) {
        let (settings, node) = (self.stage.cluster.settings(), self.stage.node);
        let sent_by =
            |sender| packets_owed(settings, &self.trees, self.timetable.id, sender, shred);
        let owed = |(to, body)| Owed { shred: fingerprint(&body), to, len: body.wire_len() };
        let packets = Vec::from_iter(sent_by(node).map(owed));
        let (_, body) = sent_by(*parent).find(|(to, _)| *to == node).expect("it is the parent");

        let duty = (!packets.is_empty()).then_some(self.script.duties.len());
        self.script.duties.extend(duty.map(|_| Duty { packets, sent: None }));
        for (copy, &due) in arrivals.iter().enumerate() {
            let first = (copy == 0).then_some((shred.signed_header().number.into(), duty));
            self.cue(due, *parent, body.clone()).shred = first;
        }
    }

    /// Stands in for a later wave, which at the rate that leaders choose is hardly ever needed.
    fn push_the_rest(&mut self, set: &CodedSet, held: &[u8], due: Time) {
        let head = self.any_peer();
        for shred in set.shreds().filter(|shred| !held.contains(&shred.index())) {
            let body = Body::Shred(Route::LATER_WAVE, shred.into());
            self.cue(due, head, body).shred = Some((set.header().number.into(), None));
        }
    }
}
