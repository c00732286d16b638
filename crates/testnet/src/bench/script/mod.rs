//! What the node would receive for one block in a real cluster, and what it owes in return.
//!
//! Each shred leaves its leader when the leader's [`Timetable`] says, and is followed hop by hop to the node, down
//! its tree or by its stripe. Every hop takes the time between its two cities, adds jitter, and may lose the packet.

mod stripes;
mod trees;

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kestrel_node::net::GsoBatch;
use kestrel_protocol::{
    Body, Class, Message, Nonce, Request, Route, ShredBitmap, Time, ValidatorIndex, WaveTrees,
};
use kestrel_scenario::rng;
use kestrel_shred::{BlockId, CodedSet, SetId, Slot};
use rustc_hash::{FxBuildHasher, FxHashMap};

pub(super) use self::stripes::Stripes;
use super::accounts::{self, Account, Children, Duty, fingerprint};
use super::rehearsal::{BEFORE_SLOT, Copies, Departure, Timetable};
use super::stage::Stage;

/// The most jitter on one hop, in microseconds, as in the scenarios.
const JITTER_US: u64 = 5000;

/// A relay sends a peer all that it has got in one such turn together. A real one gathers for a little longer when it
/// is busy, which a trial shows by having longer runs out than in.
const TURN_NS: u64 = 1_000_000;

/// If the first wave leaves the node short of a set, a later wave brings the rest this much later.
const LATER_WAVE_DELAY: Duration = Duration::from_millis(150);

/// The most repair requests for each block of a trial that has them, and the shreds that each asks for.
const REQUESTS: u32 = 50;
const REQUESTED_SHREDS: u8 = 32;

/// Datagrams of one length that leave one played validator together.
#[derive(Clone)]
pub(super) struct Send {
    pub due: Time,
    pub from: ValidatorIndex,
    /// Where they are in the script's bytes.
    pub bytes: Range<usize>,
    pub datagram_len: usize,
    class: Class,
}

impl Send {
    /// Sends of different blocks leave as one if they agree in this. A script is in its order.
    pub fn run(&self) -> (Time, ValidatorIndex, usize, Class) {
        (self.due, self.from, self.datagram_len, self.class)
    }
}

/// One block's traffic.
pub(super) struct Script {
    pub account: Account,
    pub bytes: Vec<u8>,
    /// What the node is sent, in order.
    pub sends: Vec<Send>,
}

/// One datagram.
struct Cue {
    due: Time,
    from: ValidatorIndex,
    body: Body,
}

struct Writer<'a> {
    stage: &'a Stage<'a>,
    slot: Slot,
    leader: ValidatorIndex,
    timetable: &'a Timetable,
    rng: fastrand::Rng,
    cues: Vec<Cue>,
    /// Their causes are cues, until the script is finished.
    duties: FxHashMap<u64, Duty>,
    owed_packets: usize,
    /// By index, for the set that is being written: when that shred first arrives, and in which cue.
    firsts: Vec<Option<(Time, usize)>>,
    last_needed: (Time, usize),
}

impl Script {
    /// The script of the block that has this id and hash, and these `sets`. Peers ask the node for the `wanted` sets.
    /// The datagrams replace what is in `bytes`.
    pub fn new(
        stage: &Stage,
        (id, hash): (BlockId, blake3::Hash),
        sets: &[Arc<CodedSet>],
        wanted: &[SetId],
        mut bytes: Vec<u8>,
    ) -> Self {
        let (slot, timetable) = (id.slot(), stage.timetable(id.slot()));
        let (cues, duties, owed_packets, firsts, last_needed) = Default::default();
        let rng = rng::stream(0, "bench links", slot.0);
        let leader = stage.cluster.leader(slot);
        let mut writer = Writer {
            stage,
            slot,
            leader,
            timetable,
            rng,
            cues,
            duties,
            owed_packets,
            firsts,
            last_needed,
        };
        writer.requests(wanted);
        if let Some(stripes) = &stage.stripes {
            writer.sets(sets, |writer, set| {
                let sent = timetable.of_set(set.header().number, set.header().last);
                sent.for_each(|(index, left)| {
                    writer.by_stripes(stripes, &set.shared_shred(index), left)
                });
            });
        } else {
            let trees = WaveTrees::new(&stage.cluster, slot, timetable.id, &timetable.map);
            writer.announcements();
            writer.leaders_probes();
            writer.landmark_probes();
            let seats = &mut trees::Seats::default();
            writer.sets(sets, |writer, set| writer.down_trees(&trees, seats, set));
        }

        let (sends, send_of) = lay_out(stage, &writer.cues, &mut bytes);
        for duty in writer.duties.values_mut() {
            duty.cause = duty.cause.map(|cue| send_of[cue]);
        }
        let account = Account {
            id,
            hash,
            sets: sets.len() as u16,
            duties: writer.duties,
            is_settled: (0..writer.owed_packets).map(|_| false.into()).collect(),
            sent_at: vec![OnceLock::new(); sends.len()],
            last_needed: send_of[writer.last_needed.1],
            completed_at: OnceLock::new(),
            is_confirmed: false.into(),
        };
        Self { account, bytes, sends }
    }
}

/// Seals the cues, and joins those that leave their sender together. Also returns the send that has each cue.
fn lay_out(stage: &Stage, cues: &[Cue], bytes: &mut Vec<u8>) -> (Vec<Send>, Vec<usize>) {
    let key = |(number, cue): (usize, &Cue)| {
        ((cue.due, cue.from, cue.body.wire_len(), stage.class_of(&cue.body)), number)
    };
    let mut order = Vec::from_iter(cues.iter().enumerate().map(key));
    order.sort_unstable();
    bytes.clear();
    bytes.reserve(order.iter().map(|((_, _, len, _), _)| len).sum());
    let (mut sends, mut send_of) = (Vec::new(), vec![0; cues.len()]);
    let longest_run = if stage.gro { GsoBatch::MAX_DATAGRAMS } else { 1 };
    for run in order.chunk_by(|a, b| a.0 == b.0).flat_map(|run| run.chunks(longest_run)) {
        let ((due, from, datagram_len, class), start) = (run[0].0, bytes.len());
        for &(_, cue) in run {
            stage.link(from).seal_as(class, cues[cue].body.clone()).write_to(bytes);
            send_of[cue] = sends.len();
        }
        sends.push(Send { due, from, bytes: start..bytes.len(), datagram_len, class });
    }
    (sends, send_of)
}

impl Writer<'_> {
    /// When a time in the timetable of `slot` is.
    fn time_in(&self, slot: Slot, elapsed: Duration) -> Time {
        self.stage.cluster.schedule().start(slot) + elapsed - BEFORE_SLOT
    }

    fn times_of(&self, left: &Departure) -> Copies<Time> {
        left.times.iter().map(|&elapsed| self.time_in(self.slot, elapsed)).collect()
    }

    fn cue(&mut self, due: Time, from: ValidatorIndex, body: Body) {
        self.cues.push(Cue { due, from, body });
    }

    fn is_lost(&mut self) -> bool {
        self.rng.f64() < self.stage.cast.loss
    }

    /// Anyone but the node.
    fn any_peer(&mut self) -> ValidatorIndex {
        let count = self.stage.cast.keys.len() as u32;
        ValidatorIndex((self.stage.node.0 + self.rng.u32(1..count)) % count)
    }

    fn requests(&mut self, wanted: &[SetId]) {
        let (start, slot_len) =
            (self.time_in(self.slot, BEFORE_SLOT), self.stage.cluster.clock().slot_len);
        for (nth, &set) in (0..REQUESTS).zip(wanted) {
            let (due, from) = (start + slot_len * nth / REQUESTS, self.any_peer());
            let (held, count) = (ShredBitmap::default(), REQUESTED_SHREDS);
            let request = Request::Shreds { slot: set.slot(), set, held, count };
            self.cue(due, from, Message::Request(Nonce::at(due), request).encode());
        }
    }

    /// Writes the `first_wave` of each set, and a later one if that falls short.
    fn sets(
        &mut self,
        sets: &[Arc<CodedSet>],
        mut first_wave: impl FnMut(&mut Self, &Arc<CodedSet>),
    ) {
        for set in sets {
            let shape = set.header().shape;
            self.firsts = vec![None; shape.total()];
            first_wave(self, set);
            self.make_up(set);
            let mut firsts = Vec::from_iter(self.firsts.iter().flatten().copied());
            self.last_needed =
                self.last_needed.max(*firsts.select_nth_unstable(shape.data() - 1).1);
        }
    }

    /// Stands in for the partners, which push about twice what a node lacks.
    fn make_up(&mut self, set: &Arc<CodedSet>) {
        let (shape, arrived) = (set.header().shape, self.firsts.iter().flatten().map(|it| it.0));
        let lacking = shape.data().saturating_sub(arrived.clone().count());
        let last = arrived.max().unwrap_or(self.stage.cluster.schedule().end(self.slot));
        let unseen = shape.indices().filter(|&index| self.firsts[usize::from(index)].is_none());
        let (pushed, from) = (Vec::from_iter(unseen.take(2 * lacking)), self.any_peer());
        for index in pushed {
            let body = Body::Shred(Route::LATER_WAVE, set.shared_shred(index).into());
            self.deliver(index, from, &body, &[last + LATER_WAVE_DELAY]);
        }
    }

    /// When the copies that are `sent` over one hop arrive, earliest first.
    fn hop(&mut self, sent: &[Time], from: ValidatorIndex, to: ValidatorIndex) -> Copies<Time> {
        // Packets that leave together meet the same jitter, so a leader's run stays one. Each is lost by itself.
        let draw = |at: Time| {
            fastrand::Rng::with_seed(FxBuildHasher.hash_one((at.0, from, to))).u64(..=JITTER_US)
        };
        let jitter = |at| Duration::from_micros(draw(at));
        let one_way = self.stage.cast.one_way(from, to);
        let turn = if from == self.leader { 1 } else { TURN_NS };
        let kept =
            sent.iter().map(|at| Time(at.0.next_multiple_of(turn))).filter(|_| !self.is_lost());
        let mut arrivals = Copies::from_iter(kept.map(|at| at + one_way + jitter(at)));
        arrivals.sort_unstable();
        arrivals
    }

    /// Has the shred at `index` of the present set reach the node at each of these times. Returns its first cue.
    fn deliver(
        &mut self,
        index: u8,
        from: ValidatorIndex,
        body: &Body,
        arrivals: &[Time],
    ) -> Option<usize> {
        let (new, first) =
            ((*arrivals.first()?, self.cues.len()), &mut self.firsts[usize::from(index)]);
        *first = Some(first.map_or(new, |old| old.min(new)));
        arrivals.iter().for_each(|&due| self.cue(due, from, body.clone()));
        Some(new.1)
    }

    /// Notes that the node owes `children` a shred, which it gets in the cue `cause` or else rebuilds.
    fn owe(&mut self, cause: Option<usize>, body: &Body, children: &Children) {
        if children.is_empty() {
            return;
        }
        // A head that also carries the stripe may owe its carriers and its leaves the same bytes.
        let children = match self.duties.remove(&fingerprint(body)) {
            Some(earlier) => {
                self.owed_packets = earlier.first;
                accounts::children(earlier.children.iter().chain(children.iter()).copied())
            }
            None => children.clone(),
        };
        let duty = Duty { cause, len: body.wire_len(), children, first: self.owed_packets };
        self.owed_packets += duty.children.len();
        self.duties.insert(fingerprint(body), duty);
    }
}
