//! The way of a block under a relay map: its announcement, the probes that it rests on, and its trees.
//!
//! A head or relay that is left without a shred sends it on once it has rebuilt the set.

use std::time::Duration;

use kestrel_protocol::{
    Message, Nonce, Probe, Time, Tree, ValidatorIndex, WaveTrees, packets_owed,
};
use kestrel_shred::{CodedSet, Slot, VerifiedShred};

use super::Writer;
use crate::bench::rehearsal::{BEFORE_SLOT, Departure};
use crate::bench::stage::Stage;

/// How often each validator probes one of the landmarks.
const LANDMARK_PERIOD: Duration = Duration::from_millis(500);

/// One shred of the first wave, on its way to the node.
struct Journey {
    shred: VerifiedShred,
    parent: ValidatorIndex,
    /// When each copy leaves the node's parent. It is empty if the shred was lost before that.
    leaves_parent: Vec<Time>,
    /// When each copy that is not lost reaches the node, earliest first.
    arrivals: Vec<Time>,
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

    pub(super) fn down_trees(&mut self, trees: &WaveTrees, set: &CodedSet) {
        let (header, relays_rebuilt) = (set.header(), self.stage.cluster.settings().relay_rebuilt);
        let sent = self.timetable.of_set(header.number);
        let mut journeys =
            Vec::from_iter(sent.map(|(index, left)| self.follow(trees, set.shred(index), left)));
        let rebuildable = trees.first_wave_indices(header).count();
        let is_sent_if_rebuilt =
            |journey: &Journey| relays_rebuilt && usize::from(journey.shred.index()) < rebuildable;

        // The node's parents are near it, and so are taken to rebuild the set when the node could.
        let mut firsts =
            Vec::from_iter(journeys.iter().filter_map(|it| it.arrivals.first().copied()));
        firsts.sort_unstable();
        let rebuilt_at = firsts.get(header.shape.data() - 1).or(firsts.last()).copied();
        let rebuilt_at = rebuilt_at.unwrap_or(self.stage.cluster.schedule().end(self.slot));
        for journey in &mut journeys {
            if journey.leaves_parent.is_empty() && is_sent_if_rebuilt(journey) {
                let tree = trees.tree(header.number, journey.shred.index());
                let sent = vec![rebuilt_at; copies(trees, &tree, journey.parent, self.stage.node)];
                journey.arrivals = self.hop(&sent, journey.parent, self.stage.node);
            }
            if !journey.arrivals.is_empty() || is_sent_if_rebuilt(journey) {
                self.arrive(trees, journey);
            }
        }
    }

    /// Follows a shred from the leader down to the node.
    fn follow(&mut self, trees: &WaveTrees, shred: VerifiedShred, left: &Departure) -> Journey {
        let tree = trees.tree(shred.signed_header().number, shred.index());
        let parent_of = |child: &ValidatorIndex| tree.parent(*child);
        let mut path = Vec::from_iter(std::iter::successors(Some(self.stage.node), parent_of));
        path.reverse();
        let mut sent = self.times_of(left);
        for hops in path.windows(3) {
            let arrivals = self.hop(&sent, hops[0], hops[1]);
            let copies = copies(trees, &tree, hops[1], hops[2]);
            sent = arrivals.first().map_or(Vec::new(), |&first| vec![first; copies]);
        }
        let parent = path[path.len() - 2];
        let arrivals = self.hop(&sent, parent, self.stage.node);
        Journey { shred, parent, leaves_parent: sent, arrivals }
    }

    /// Adds the packets in which a shred reaches the node, and those that the node then owes.
    fn arrive(&mut self, trees: &WaveTrees, Journey { shred, parent, arrivals, .. }: &Journey) {
        let (settings, node, id) =
            (self.stage.cluster.settings(), self.stage.node, self.timetable.id);
        let sent_by = |sender| packets_owed(settings, trees, id, sender, shred);
        let (_, body) = sent_by(*parent).find(|(to, _)| *to == node).expect("it is the parent");
        let cause = self.deliver(shred.index(), *parent, &body, arrivals);
        self.owe(cause, sent_by(node));
    }
}

/// How many copies of its shred a head or relay sends to one of its children.
fn copies(trees: &WaveTrees, tree: &Tree, from: ValidatorIndex, to: ValidatorIndex) -> usize {
    1 + usize::from(trees.shape().twice_to_relays && tree.head() == from && tree.has_duty(to))
}
