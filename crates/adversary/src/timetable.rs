//! The cheats in which a leader sends packets by a fixed timetable, whatever the others do.
//!
//! The honest node takes no part in them. If it did, it would hold a whole block, and serve that to
//! whoever asked.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_protocol::{Body, Cluster};
use kestrel_scenario::script::{Cheat, Script, ScriptedSlot};
use kestrel_scenario::time::{Micros, NEVER};

use crate::outbox::{Outbox, is_map_of};
use crate::plot::Plot;
use crate::plot::Sends;
use crate::{broken, decoys};

pub(crate) struct Timetable {
    plot: Plot,
    /// When the packets are made. None is sent before this.
    start: Micros,
    make: fn(&Plot, Micros) -> Sends,
    /// The packets that are still to be sent, in order. This is `None` until `start`.
    unsent: Option<VecDeque<(Micros, usize, Body)>>,
}

impl Timetable {
    pub fn new(
        script: &Arc<Script>,
        cluster: &Arc<Cluster>,
        scripted: &ScriptedSlot,
    ) -> Option<Self> {
        let (early, make): (_, fn(&Plot, Micros) -> Sends) = match scripted.cheat? {
            Cheat::BadCode { one_by_one: false } => (0, broken::bad_code),
            Cheat::BadCode { one_by_one: true } => (0, broken::bad_sets_one_by_one),
            Cheat::Truncate => (0, broken::truncated),
            Cheat::EmptyTrees => (0, decoys::empty_trees),
            Cheat::Trickle => (decoys::TRICKLE_LEAD, decoys::trickle),
            Cheat::Mislabel => (script.time_of(1.0) + decoys::MISLABEL_LEAD, decoys::mislabel),
            Cheat::Equivocate { .. } | Cheat::Hoard { .. } | Cheat::Jam(_) => return None,
        };
        let plot =
            Plot { script: script.clone(), cluster: cluster.clone(), scripted: scripted.clone() };
        Some(Self { plot, start: script.publish_at(scripted) - early, make, unsent: None })
    }

    /// Whether `body` is the honest node's relay map for a broken block's slot. Leaves that had it
    /// would refuse the shreds that come down the cheat's trees.
    pub fn hides(&self, body: &Body) -> bool {
        self.plot.scripted.is_broken() && is_map_of(body, self.plot.scripted.slot)
    }

    /// Sends what is due, and returns whether there is more to send.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) -> bool {
        if now < self.next_deadline() {
            return true;
        }
        let unsent = self.unsent.get_or_insert_with(|| {
            let mut sends = (self.make)(&self.plot, self.start);
            sends.sort_by_key(|&(at, ..)| at);
            sends.into()
        });
        while let Some((_, to, body)) = unsent.pop_front_if(|next| next.0 <= now) {
            out.seal(to, body);
        }
        out.cheated.extend(unsent.is_empty().then_some(self.plot.scripted.slot));
        !unsent.is_empty()
    }

    pub fn next_deadline(&self) -> Micros {
        match &self.unsent {
            Some(unsent) => unsent.front().map_or(NEVER, |&(at, ..)| at),
            None => self.start,
        }
    }
}
