//! The way of a block under a relay map: its announcement, the probes that it rests on, and its trees.
//!
//! A head or relay that is left without a shred sends it on once it has rebuilt the set.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::{
    Body, Message, Nonce, Probe, RelayMapId, Route, Time, ValidatorIndex, WaveTrees, packets_owed,
};
use kestrel_shred::{BareShred, CodedSet, Shape, Slot, VerifiedShred};

use super::Writer;
use crate::bench::accounts::{Children, children};
use crate::bench::rehearsal::{BEFORE_SLOT, Copies, Departure};
use crate::bench::stage::Stage;

/// How often each validator probes one of the landmarks.
const LANDMARK_PERIOD: Duration = Duration::from_millis(500);

/// The node's place in one tree. Sets that share their trees share this too.
struct Seat {
    /// From the leader down to the node, each with the copies that it is sent. The leader decides that for the head.
    path: Vec<(ValidatorIndex, usize)>,
    is_sent_bare: bool,
    /// Those to whom the node owes the shred whole, and those to whom it owes it bare.
    children: [Children; 2],
}

impl Seat {
    fn new(stage: &Stage, trees: &WaveTrees, id: RelayMapId, shred: &VerifiedShred) -> Self {
        let tree = trees.tree(shred.signed_header().number, shred.index());
        let sent_by = |sender| {
            let packets = packets_owed(stage.cluster.settings(), trees, id, sender, shred);
            packets.map(|(to, body)| (to, matches!(body, Body::Bare(..))))
        };
        let sent_to = |member| {
            tree.parent(member).into_iter().flat_map(sent_by).filter(move |it| it.0 == member)
        };
        let members = std::iter::successors(Some(stage.node), |&it| tree.parent(it));
        let mut path = Vec::from_iter(members.map(|it| (it, sent_to(it).count())));
        path.reverse();
        let owed =
            |is_bare| children(sent_by(stage.node).filter(|it| it.1 == is_bare).map(|it| it.0));
        Self {
            path,
            is_sent_bare: sent_to(stage.node).any(|it| it.1),
            children: [false, true].map(owed),
        }
    }

    /// The node's parent, and how many copies that sends it.
    fn last_hop(&self) -> (ValidatorIndex, usize) {
        let [(parent, _), (_, copies)] = *self.path.last_chunk().expect("the node is no leader");
        (parent, copies)
    }
}

/// The node's seats in the trees of the latest sets.
#[derive(Default)]
pub(super) struct Seats {
    /// Which group of sets those are, and their shape.
    of: Option<(u16, Shape)>,
    by_index: Vec<OnceCell<Seat>>,
}

/// One shred of the first wave, on its way to the node.
struct Journey<'a> {
    index: u8,
    seat: &'a Seat,
    has_reached_parent: bool,
    /// When each copy that is not lost reaches the node, earliest first.
    arrivals: Copies<Time>,
}

impl Writer<'_> {
    pub(super) fn announcements(&mut self) {
        let (leader, parts) =
            (self.stage.cluster.leader(self.slot), self.stage.map_parts(self.slot));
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
    pub(super) fn leaders_probes(&mut self) {
        let (stage, clock) = (self.stage, self.stage.cluster.clock());
        let slots = BEFORE_SLOT.div_duration_f64(clock.slot_len).ceil() as u64;
        let (lanes, schedule) = (stage.load.lanes, stage.cluster.schedule());
        let first =
            lanes.earlier(self.slot, slots).unwrap_or(Slot(lanes.lane_of(self.slot).0.into()));
        for led in (first.0..=lanes.later(self.slot, slots).0).step_by(lanes.count()).map(Slot) {
            let leader = stage.cluster.leader(led);
            for &(sent, probe) in &stage.timetable(led).probes {
                let due = self.time_in(led, sent) + stage.cast.one_way(leader, stage.node);
                if (schedule.start(self.slot)..schedule.end(self.slot)).contains(&due) {
                    self.cue(due, leader, Message::Probe(Nonce::at(due), probe).encode());
                }
            }
        }
    }

    /// If the node is a landmark, all other validators time their round trips to it.
    pub(super) fn landmark_probes(&mut self) {
        let Stage { cluster, cast, node, .. } = self.stage;
        let (landmarks, clock) = (cluster.epoch(self.slot).landmarks(), cluster.clock());
        if landmarks.contains(node) && cluster.settings().uses_zones() {
            let rounds =
                clock.slot_len.div_duration_f64(LANDMARK_PERIOD) / cluster.lanes().count() as f64;
            for _ in 0..(rounds * cast.keys.len() as f64 / landmarks.len() as f64 + self.rng.f64())
                as usize
            {
                let due =
                    cluster.schedule().start(self.slot) + clock.slot_len.mul_f64(self.rng.f64());
                let from = self.any_peer();
                self.cue(due, from, Message::Probe(Nonce::at(due), Probe::default()).encode());
            }
        }
    }

    pub(super) fn down_trees(&mut self, trees: &WaveTrees, seats: &mut Seats, set: &Arc<CodedSet>) {
        let (header, settings) = (set.header(), self.stage.cluster.settings());
        let of = Some((header.number / settings.sets_per_tree, header.shape));
        if seats.of != of {
            *seats =
                Seats { of, by_index: header.shape.indices().map(|_| OnceCell::new()).collect() };
        }
        let mut journeys = Vec::from_iter(self.timetable.of_set(header.number, header.last).map(
            |(index, left)| {
                let new =
                    || Seat::new(self.stage, trees, self.timetable.id, &set.shared_shred(index));
                self.follow(index, seats.by_index[usize::from(index)].get_or_init(new), left)
            },
        ));
        let rebuildable = trees.first_wave_indices(header).count();
        let is_sent_if_rebuilt =
            |journey: &Journey| settings.relay_rebuilt && usize::from(journey.index) < rebuildable;

        // The node's parents are near it, and so are taken to rebuild the set when the node could.
        let mut firsts =
            Vec::from_iter(journeys.iter().filter_map(|it| it.arrivals.first().copied()));
        firsts.sort_unstable();
        let rebuilt_at = firsts.get(header.shape.data() - 1).or(firsts.last()).copied();
        let rebuilt_at = rebuilt_at.unwrap_or(self.stage.cluster.schedule().end(self.slot));
        for journey in &mut journeys {
            if !journey.has_reached_parent && is_sent_if_rebuilt(journey) {
                let (parent, copies) = journey.seat.last_hop();
                journey.arrivals = self.hop(&[rebuilt_at; 2][..copies], parent, self.stage.node);
            }
            let has_duty = journey.seat.children.iter().any(|it| !it.is_empty());
            if !journey.arrivals.is_empty() || (has_duty && is_sent_if_rebuilt(journey)) {
                self.arrive(set.shared_shred(journey.index), journey);
            }
        }
    }

    /// Follows a shred from the leader down to the node.
    fn follow<'a>(&mut self, index: u8, seat: &'a Seat, left: &Departure) -> Journey<'a> {
        let mut arrivals = self.hop(&self.times_of(left), seat.path[0].0, seat.path[1].0);
        let mut has_reached_parent = true;
        for &[(from, _), (to, copies)] in seat.path[1..].array_windows() {
            let first = arrivals.first().copied();
            has_reached_parent = first.is_some();
            arrivals = first.map(|at| self.hop(&[at; 2][..copies], from, to)).unwrap_or_default();
        }
        Journey { index, seat, has_reached_parent, arrivals }
    }

    /// Adds the packets in which a shred reaches the node, and those that the node then owes.
    fn arrive(&mut self, shred: VerifiedShred, Journey { index, seat, arrivals, .. }: &Journey) {
        let bare = Body::Bare(self.timetable.id, BareShred::from(&shred));
        let forms = [Body::Shred(Route::Tree(self.timetable.id), shred.into()), bare];
        let cause = self.deliver(
            *index,
            seat.last_hop().0,
            &forms[usize::from(seat.is_sent_bare)],
            arrivals,
        );
        forms
            .iter()
            .zip(&seat.children)
            .for_each(|(body, children)| self.owe(cause, body, children));
    }
}
