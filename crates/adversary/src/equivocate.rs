//! A leader that signs several versions of its slot.
//!
//! The honest node publishes the version that is finalized, so it paces the block, picks the heads
//! and serves repair. This module replaces some of that node's shreds with the shred at the same
//! position in another version.
//!
//! Nobody can prove an equivocation if one version went only to *mute* nodes, which a fault keeps
//! from passing it on. So if the other heads did not get two versions between them, the slot's
//! victim is sent the last sets of the versions that they lack.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kestrel_protocol::{Body, Route};
use kestrel_scenario::scenario::{EquivocationStyle, FaultKind};
use kestrel_scenario::script::{ANSWER_TIME, Cheat, LATE_VERSION, ON_TIME, Script, ScriptedSlot};
use kestrel_scenario::time::{Micros, Span};
use kestrel_shred::{CodedSet, SetId, Slot};

use crate::outbox::Outbox;

/// A shred's position in a block: its set's number, and its index in that set.
type Place = (u16, u8);

/// The sets of one version, in order.
struct Version {
    ids: Vec<SetId>,
    /// The coded sets. This is empty if the node's own shreds can be used, because this memory is
    /// counted as the node's.
    sets: Vec<CodedSet>,
    /// Whether any of this version went to a node that is not mute, or can be fetched from the
    /// leader.
    is_out: bool,
}

pub(crate) struct Equivocator {
    script: Arc<Script>,
    scripted: ScriptedSlot,
    how: EquivocationStyle,
    victim: usize,
    /// The versions, which are shredded when the node sends its first shred.
    versions: Vec<Version>,
    /// The places that the first wave has sent.
    sent: BTreeSet<Place>,
    /// The places of the last set that it has yet to send, and that it sends whichever way the set goes.
    unsent: BTreeSet<Place>,
    /// The shreds that [`EquivocationStyle::Late`] has still to send of the later versions, in
    /// order. There is at most one entry for each position.
    postponed: VecDeque<(Micros, usize, Route, Place)>,
    /// The time after which the node can have no more shreds of this slot to send.
    over_at: Micros,
}

impl Equivocator {
    pub fn new(script: &Arc<Script>, scripted: &ScriptedSlot) -> Option<Self> {
        let Some(Cheat::Equivocate { how, victim }) = scripted.cheat else { return None };
        Some(Self {
            script: script.clone(),
            scripted: scripted.clone(),
            how,
            victim,
            versions: Vec::new(),
            sent: BTreeSet::new(),
            unsent: BTreeSet::new(),
            postponed: VecDeque::new(),
            over_at: script.span_of(scripted.slot).until + 2 * ANSWER_TIME,
        })
    }

    pub fn slot(&self) -> Slot {
        self.scripted.slot
    }

    /// Takes one of the slot's shreds on its way from the node to `head`, and sends the versions
    /// that the style calls for.
    pub fn pass(
        &mut self,
        now: Micros,
        head: usize,
        route: Route,
        (set, place @ (number, index), body): (SetId, Place, &Body),
        out: &mut Outbox,
    ) {
        if self.versions.is_empty() {
            self.shred_every_version();
        }
        // A node that lacks the slot's epoch may relay a former leader's block for its own slot.
        if !self.versions.iter().any(|version| version.ids.contains(&set)) {
            return out.seal(head, body.clone());
        }
        let versions = self.versions.len();
        let version = match self.how {
            // Each member then gets one whole version, and no shred of another.
            EquivocationStyle::Split if route == Route::DIRECT => head % versions,
            EquivocationStyle::Split => usize::from(index) % versions,
            EquivocationStyle::Interleave => usize::from(number) % versions,
            EquivocationStyle::Tail | EquivocationStyle::Victim | EquivocationStyle::Late => 0,
        };
        self.send(now, head, version, (route, place), Some(body), out);
        let is_first = !route.is_later_wave() && self.sent.insert(place);
        match self.how {
            // This applies to a shred that is sent again too, because its first head may have been
            // dead.
            EquivocationStyle::Tail => {
                self.send_later_versions(now, head, (route, place), Some(body), out)
            }
            _ if !is_first => {}
            EquivocationStyle::Split | EquivocationStyle::Interleave => {}
            EquivocationStyle::Victim => self.send_later_versions(
                now,
                self.victim,
                (for_victim(route), place),
                Some(body),
                out,
            ),
            EquivocationStyle::Late => {
                self.postponed.push_back((now + LATE_VERSION, head, route, place))
            }
        }
        self.note_sent(now, route, place, out);
    }

    /// Notes that the node has sent the shred at `place`. A bare shred is only noted, and goes out as it
    /// is. The node sends those when it is the head of a tree itself.
    pub fn note_sent(&mut self, now: Micros, route: Route, place: Place, out: &mut Outbox) {
        if self.unsent.remove(&place) {
            self.finish_if_done(now, route, out);
        }
    }

    /// Sends what is due, and returns whether there may be more to send.
    pub fn tick(&mut self, now: Micros, out: &mut Outbox) -> bool {
        while let Some((_, head, route, place)) = self.postponed.pop_front_if(|due| due.0 <= now) {
            self.send_later_versions(now, head, (route, place), None, out);
            self.finish_if_done(now, route, out);
        }
        now < self.next_deadline()
    }

    pub fn next_deadline(&self) -> Micros {
        self.postponed.front().map_or(self.over_at, |&(due, ..)| due)
    }

    fn shred_every_version(&mut self) {
        for version in 0..self.scripted.versions.len() {
            let bytes = self.script.contents(&self.scripted, version);
            let is_passed = version == self.scripted.finalized
                && (self.how != EquivocationStyle::Late || version == 0);
            let (mut ids, mut sets) = (Vec::new(), Vec::new());
            for set in self.script.shredder(&self.scripted).sets(&bytes) {
                let header = set.header();
                let indices =
                    header.shape.indices().take(header.shape.data()).filter(|_| header.last);
                self.unsent.extend(indices.map(|index| (header.number, index)));
                ids.push(header.id());
                sets.extend((!is_passed).then_some(set));
            }
            self.versions.push(Version { ids, sets, is_out: is_passed });
        }
    }

    /// Sends the shred at one position from every version but the first, if its set differs from
    /// the first version's.
    fn send_later_versions(
        &mut self,
        now: Micros,
        to: usize,
        (route, place): (Route, Place),
        own: Option<&Body>,
        out: &mut Outbox,
    ) {
        let number = usize::from(place.0);
        for version in 1..self.versions.len() {
            if self.versions[version].ids[number] != self.versions[0].ids[number] {
                self.send(now, to, version, (route, place), own, out);
            }
        }
    }

    fn send(
        &mut self,
        now: Micros,
        to: usize,
        version: usize,
        (route, (number, index)): (Route, Place),
        own: Option<&Body>,
        out: &mut Outbox,
    ) {
        let version = &mut self.versions[version];
        version.is_out = version.is_out || !is_mute(&self.script, to, now);
        let kept = version.sets.get(usize::from(number));
        let body = match (kept, own) {
            (Some(set), _) => Body::Shred(route, set.shred(index).into()),
            (None, Some(Body::Shred(_, shred))) => Body::Shred(route, shred.clone()),
            (None, bare) => bare.expect("a version is kept unless it is passing").clone(),
        };
        out.seal(to, body);
    }

    fn finish_if_done(&self, now: Micros, route: Route, out: &mut Outbox) {
        if !self.unsent.is_empty() || !self.postponed.is_empty() {
            return;
        }
        if !is_mute(&self.script, self.victim, now) {
            let hidden = self.versions.iter().filter(|version| !version.is_out);
            let lacking = 2usize.saturating_sub(self.versions.len() - hidden.clone().count());
            // Send the last two sets, because the last one alone may be so short that one burst of
            // loss takes all of it.
            let ends = hidden.take(lacking).flat_map(|version| version.sets.iter().rev().take(2));
            for shred in ends.flat_map(CodedSet::shreds) {
                out.seal(self.victim, Body::Shred(for_victim(route), shred.into()));
            }
        }
        out.cheated.push_back(self.slot());
    }
}

/// The victim is not to be made the head of what only it is shown.
fn for_victim(route: Route) -> Route {
    if matches!(route, Route::Head(_)) { Route::FIRST_WAVE } else { route }
}

/// Whether a fault may keep `node` from passing on what it is sent `now`.
fn is_mute(script: &Script, node: usize, now: Micros) -> bool {
    use FaultKind::{Absent, Crash, Cut, Garble, LateEpoch, Partition, Pause, Withhold};
    let soon = Span::new(now, now + ON_TIME);
    script.faults_of(node).any(|(_, fault)| match fault.kind {
        // The node still receives what it is sent, so it can pass that on if the fault ends soon.
        Pause {} | Partition { one_way: true } => fault.reach().contains(soon.until),
        Crash { .. } | Cut {} | Partition { .. } | Withhold { .. } | Garble { .. } => {
            fault.reach().overlaps(soon)
        }
        LateEpoch {} | Absent {} => fault.reach().overlaps(soon),
        _ => false,
    })
}
