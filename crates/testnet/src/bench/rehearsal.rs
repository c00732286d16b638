//! Finding out what a leader would send, by running the protocol's own leader in virtual time.
//!
//! The benchmark must not have its own idea of zones, rates, second copies or probes. So before a
//! trial each leader is rehearsed once: a real [`Protocol`] probes the played validators, plans its
//! first wave from their answers, and sends one block. What it sent, and when, is its [`Timetable`],
//! which the trial follows in each of that leader's slots.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayVec;
use kestrel_protocol::{
    Action, Authenticator, Body, Cluster, Compute, Datagram, Identity, Message, NodeKeys, PairKey,
    Probe, Protocol, Recovered, RelayMap, RelayMapId, RelayMapPart, Route, Time, Transmit,
    TreeCompute, ValidatorFile, ValidatorIndex, WATCH_BEFORE_SLOT, default_map,
};
use kestrel_scenario::rng;
use kestrel_shred::Slot;

use super::cast::Cast;
use super::load::Load;

/// A rehearsal begins this long before its slot, which leaves a leader the time to probe every member.
pub(super) const BEFORE_SLOT: Duration =
    WATCH_BEFORE_SLOT.saturating_add(Duration::from_millis(500));

/// It goes on for this long after its slot, which is until after the leader's last probe.
const AFTER_SLOT: Duration = Duration::from_secs(1);

/// What one leader does around its slot. Times count from [`BEFORE_SLOT`] before the slot starts.
pub(super) struct Timetable {
    pub id: RelayMapId,
    pub map: RelayMap,
    /// When each copy of the map's announcement to the node leaves.
    pub announcements: Vec<Duration>,
    /// The probes that go to the node.
    pub probes: Vec<(Duration, Probe)>,
    /// By set number and index.
    pub departures: BTreeMap<(u16, u8), Departure>,
}

/// How one shred leaves its leader.
pub(super) struct Departure {
    /// The head that the leader chose. Under a relay map each slot has other heads.
    pub head: ValidatorIndex,
    pub route: Route,
    /// When each copy leaves.
    pub times: Copies<Duration>,
}

/// One value for each copy of a shred on one hop.
pub(super) type Copies<T> = ArrayVec<T, 2>;

impl Timetable {
    /// The shreds that are sent of one set, by index. The last set of a shorter block goes as the rehearsed block's did.
    pub fn of_set(&self, number: u16, is_last: bool) -> impl Iterator<Item = (u8, &Departure)> {
        let last = self.departures.keys().next_back().filter(|_| is_last);
        let number = last.map_or(number, |it| it.0);
        let sent = self.departures.range((number, 0)..=(number, u8::MAX));
        sent.map(|(&(_, index), departure)| (index, departure))
    }
}

/// Gives every pair of validators the same key, since agreeing on real ones would take most of a
/// rehearsal's time.
struct OnePairKey;

impl TreeCompute for OnePairKey {}

impl Compute for OnePairKey {
    fn pair_keys(&self, _: &Cluster, _: &NodeKeys, peers: &[ValidatorIndex]) -> Arc<[PairKey]> {
        vec![PairKey::from([0; 16]); peers.len()].into()
    }
}

enum Input {
    Packet(Datagram),
    /// The client gives the leader this many more bytes of its block.
    Bytes(usize),
    Begin,
    Finish,
}

struct Rehearsal<'a> {
    cast: &'a Cast,
    cluster: Arc<Cluster>,
    load: Load,
    node: ValidatorIndex,
    slot: Slot,
    leader: Protocol,
    began: Time,
    now: Time,
    /// What is on its way to the leader, by time and then by a serial number.
    inputs: BTreeMap<(Time, usize), Input>,
    serial: usize,
    rng: fastrand::Rng,
    map_parts: BTreeMap<u8, RelayMapPart>,
    timetable: Timetable,
}

/// Rehearses the leader that is at `turn` in the list of leaders of `file`.
pub(super) fn rehearse(
    cast: &Cast,
    file: &ValidatorFile,
    load: Load,
    node: ValidatorIndex,
    turn: usize,
) -> io::Result<Timetable> {
    let mut file = file.clone();
    file.leaders.rotate_left(turn);
    if file.lanes.is_one() {
        // The leader has a single slot within reach, and the one that really follows it has all others.
        let next = *file.leaders.get(1).unwrap_or(&cast.validators[node.get()].key);
        let others = 3 * BEFORE_SLOT.as_millis() as usize / file.slot_ms as usize;
        file.leaders.splice(1.., vec![next; others]);
    }
    // Its slot is the first, since later it would take the cluster for idle and stop probing.
    file.genesis_unix_ms = 2 * BEFORE_SLOT.as_millis() as u64;
    // Nobody acknowledges here, and the later waves that this would cause would hold up the first.
    file.protocol.later_waves = false;

    let cluster = Arc::new(Cluster::new(file).map_err(io::Error::other)?);
    let slot = Slot(0);
    let (key, now) =
        (&cast.keys[cluster.leader(slot).get()], cluster.clock().start(slot) - BEFORE_SLOT);
    let identity = Identity::with_one_key(key.clone(), turn as u64);
    let leader =
        Protocol::new(cluster.clone(), identity, Recovered::default(), Arc::new(OnePairKey), now);
    let mut leader = leader.map_err(io::Error::other)?;
    leader.set_last_cut(now, &vec![None; load.lanes.count()]).map_err(io::Error::other)?;
    let rehearsal = Rehearsal {
        timetable: Timetable {
            id: RelayMapId::DEFAULT,
            map: default_map(&cluster, slot),
            announcements: Vec::new(),
            probes: Vec::new(),
            departures: BTreeMap::new(),
        },
        leader,
        cast,
        cluster,
        load,
        node,
        slot,
        began: now,
        now,
        inputs: BTreeMap::new(),
        serial: 0,
        rng: rng::stream(0, "bench rehearsal", turn as u64),
        map_parts: BTreeMap::new(),
    };
    rehearsal.run()
}

impl Rehearsal<'_> {
    fn run(mut self) -> io::Result<Timetable> {
        self.schedule_block();
        let end = self.cluster.clock().end(self.slot) + AFTER_SLOT;
        while self.now < end {
            let next_input = self.inputs.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at);
            self.now = next_input.min(self.leader.next_deadline()).max(self.now);
            if next_input <= self.now
                && let Some((_, input)) = self.inputs.pop_first()
            {
                self.give(input).map_err(io::Error::other)?;
            }
            self.leader.tick(self.now);
            self.take_outputs();
        }
        if let Some(map) = RelayMap::from_parts(self.map_parts.values(), self.cast.keys.len()) {
            (self.timetable.id, self.timetable.map) = (RelayMapId::FIRST_WAVE, map);
        }
        Ok(self.timetable)
    }

    fn schedule(&mut self, at: Time, input: Input) {
        self.serial += 1;
        self.inputs.insert((at, self.serial), input);
    }

    fn schedule_block(&mut self) {
        let mut at = self.cluster.clock().start(self.slot);
        self.schedule(at, Input::Begin);
        for (elapsed, piece) in self.load.pieces(self.cluster.settings()) {
            at = self.cluster.clock().start(self.slot) + elapsed;
            self.schedule(at, Input::Bytes(piece.len()));
        }
        self.schedule(at, Input::Finish);
    }

    fn give(&mut self, input: Input) -> Result<(), kestrel_protocol::PublishError> {
        let (leader, now, slot) = (&mut self.leader, self.now, self.slot);
        match input {
            Input::Packet(packet) => leader.receive(now, packet),
            Input::Begin => {
                leader.allow_signing_from(slot);
                leader.begin_block(now, slot, None)?
            }
            Input::Bytes(len) => leader.append_block(now, slot, vec![0; len].into())?,
            Input::Finish => leader.finish_block(now, slot)?,
        }
        Ok(())
    }

    fn take_outputs(&mut self) {
        while let Some(action) = self.leader.poll_action() {
            match action {
                Action::Write(write) => self.leader.handle_write_result(self.now, write, Ok(())),
                Action::Sign(request) => {
                    let key = &self.cast.keys[self.cluster.leader(self.slot).get()];
                    self.leader.handle_signature(self.now, &request, Ok(request.sign(key)));
                }
                Action::Event(_) | Action::Query(_) => {}
            }
        }
        while let Some(Transmit { to, body, .. }) = self.leader.poll_transmit() {
            match body {
                Body::Shred(route @ (Route::Tree(_) | Route::Head(_)), shred) => {
                    let place = (shred.signed_header().number, shred.index());
                    let first = Departure { head: to, route, times: Copies::new() };
                    let departure = self.timetable.departures.entry(place).or_insert(first);
                    if departure.head == to && !departure.times.is_full() {
                        departure.times.push(self.now - self.began);
                    }
                }
                Body::Message(bytes) => {
                    self.take_message(to, Message::parse(&bytes).expect("the leader is honest"));
                }
                Body::Shred(..) | Body::Bare(..) => {}
            }
        }
    }

    fn take_message(&mut self, to: ValidatorIndex, message: Message) {
        let (is_for_node, elapsed) = (to == self.node, self.now - self.began);
        if let Some(answer) = self.cast.answer(&self.cluster, self.node, to, &message) {
            self.answer(to, &answer);
        }
        match message {
            // The probes by which any node finds its own position ask for no report.
            Message::Probe(_, probe) if is_for_node && probe.report_for.is_some() => {
                self.timetable.probes.push((elapsed, probe));
            }
            Message::RelayMap(part) if is_for_node && part.id == RelayMapId::FIRST_WAVE => {
                self.timetable.announcements.extend((part.number == 0).then_some(elapsed));
                self.map_parts.insert(part.number, part);
            }
            _ => {}
        }
    }

    /// Has `from` answer, unless it is down or either packet is lost. The node's answers are never
    /// lost, because a leader would then give it no duty to measure.
    fn answer(&mut self, from: ValidatorIndex, message: &Message) {
        let arrives = from == self.node || self.rng.f64() < (1.0 - self.cast.loss).powi(2);
        if arrives && self.cast.is_up(from, self.node) {
            let round_trip = self.cast.round_trip(self.cluster.leader(self.slot), from);
            self.send(self.now + round_trip, from, message);
        }
    }

    fn send(&mut self, at: Time, from: ValidatorIndex, message: &Message) {
        let keys = Arc::new([PairKey::from([0; 16])]);
        let sender = Authenticator::with_keys(self.cluster.key(from), keys);
        self.schedule(at, Input::Packet(sender.seal(ValidatorIndex(0), message.encode())));
    }
}
