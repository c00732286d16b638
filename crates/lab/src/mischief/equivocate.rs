//! A leader that signs several versions of its slot.
//!
//! The honest node publishes the version that is finalized, so it paces the block, picks the heads
//! and serves repair. This puts the same place of other versions in each tree shred's stead.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_protocol::{Body, Route};
use kestrel_shred::{CodedSet, Shred, Slot};

use super::Outbox;
use crate::plan::{ANSWER_TIME, Cheat, LATE_VERSION, Plan, PlannedSlot};
use crate::scenario::How;
use crate::time::Micros;

/// A set's number and a shred's index.
type Place = (u16, u8);

pub(super) struct Equivocator {
    plan: Arc<Plan>,
    planned: PlannedSlot,
    how: How,
    victim: usize,
    /// By version and number. They are made when the first shred passes.
    sets: Vec<Vec<CodedSet>>,
    /// The places that the node has yet to send for the first time.
    unsent: BTreeSet<Place>,
    /// What the later versions owe under [`How::Late`], in order: at most one entry for each place.
    postponed: VecDeque<(Micros, usize, Route, Place)>,
    /// When the node can have no more to send.
    over_at: Micros,
}

impl Equivocator {
    pub fn new(plan: &Arc<Plan>, planned: &PlannedSlot) -> Option<Self> {
        let Some(Cheat::Equivocate { how, victim }) = planned.cheat else { return None };
        Some(Self {
            plan: plan.clone(),
            planned: planned.clone(),
            how,
            victim,
            sets: Vec::new(),
            unsent: BTreeSet::new(),
            postponed: VecDeque::new(),
            over_at: plan.span_of(planned.slot).until + 2 * ANSWER_TIME,
        })
    }

    pub fn slot(&self) -> Slot {
        self.planned.slot
    }

    /// Takes a tree shred of the slot, on its way from the node to its `head`.
    pub fn pass(
        &mut self,
        now: Micros,
        head: usize,
        route: Route,
        shred: &Shred,
        out: &mut Outbox,
    ) {
        if self.sets.is_empty() {
            self.shred_every_version();
        }
        let place @ (number, index) = (shred.signed_header().number, shred.index());
        let versions = self.sets.len();
        let version = match self.how {
            How::Split => usize::from(index) % versions,
            How::Interleave => usize::from(number) % versions,
            How::Tail | How::Victim | How::Late => 0,
        };
        out.seal(head, self.body(version, route, place));
        let is_first = self.unsent.remove(&place);
        match self.how {
            // Also when it is sent again, since the first heads may all have been dead.
            How::Tail => self.send_later_versions(head, route, place, out),
            _ if !is_first => {}
            How::Split | How::Interleave => {}
            How::Victim => self.send_later_versions(self.victim, route, place, out),
            How::Late => self.postponed.push_back((now + LATE_VERSION, head, route, place)),
        }
        if is_first {
            self.note_if_done(out);
        }
    }

    /// Sends what is due, and says whether there may be more to do.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) -> bool {
        while let Some((_, head, route, place)) = self.postponed.pop_front_if(|due| due.0 <= now) {
            self.send_later_versions(head, route, place, out);
            self.note_if_done(out);
        }
        now < self.next_deadline()
    }

    pub fn next_deadline(&self) -> Micros {
        self.postponed.front().map_or(self.over_at, |&(due, ..)| due)
    }

    fn shred_every_version(&mut self) {
        for version in 0..self.planned.versions.len() {
            let bytes = self.plan.contents(&self.planned, version);
            self.sets.push(self.plan.shredder(&self.planned).sets(&bytes).collect());
        }
        for header in self.sets[0].iter().map(CodedSet::header) {
            self.unsent.extend(header.shape.indices().map(|index| (header.number, index)));
        }
    }

    /// Sends one place of each version but the first, wherever it differs from the first.
    fn send_later_versions(&self, to: usize, route: Route, place: Place, out: &mut Outbox) {
        let id = |version: usize| self.sets[version][usize::from(place.0)].header().id();
        for version in (1..self.sets.len()).filter(|&version| id(version) != id(0)) {
            out.seal(to, self.body(version, route, place));
        }
    }

    fn body(&self, version: usize, route: Route, (number, index): Place) -> Body {
        Body::Shred(route, self.sets[version][usize::from(number)].shred(index).into())
    }

    fn note_if_done(&self, out: &mut Outbox) {
        if self.unsent.is_empty() && self.postponed.is_empty() {
            out.cheated.push_back(self.slot());
        }
    }
}
