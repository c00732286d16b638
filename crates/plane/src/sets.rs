//! The sets that are being gathered, with their shreds.
//!
//! Everything is keyed by set id, so versions of a slot are never combined (I3). A set's shreds are kept only until it is
//! rebuilt. The caller decides which sets may enter, and the core when they leave, which bounds the memory.

use std::collections::{BTreeMap, VecDeque};

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::wire::packet::{Route, UnhashedBarePacket};
use kestrel_shred::{Place, SetId, Shred, Slot, Unhashed, VerifiedHeader, VerifiedShred};

use crate::partial_set::{InsertOutcome, PartialSet, Rebuilt};
use crate::seam::{Arrivals, Order, Progress, Report, SetKey};
use crate::slabs::Slabs;

/// This many sets of a slot may search at full speed for garbled shreds, which is enough to find
/// the garblers. A leader that codes every set badly would otherwise cost each node several slots
/// of CPU time.
const MOST_QUICK_SEARCHES: usize = 8;

#[expect(clippy::large_enum_variant, reason = "a box would cost each shred one more cache miss")]
enum Stage {
    Partial(PartialSet),
    /// It has had enough shreds, and they have gone with a [`Rebuild`](crate::Rebuild).
    Rebuilding,
    /// It is whole or invalid, and needs no shred.
    Closed,
}

struct Gathering {
    header: VerifiedHeader,
    stage: Stage,
    arrivals: Arrivals,
    /// Whether it takes only shreds that this node has asked for.
    only_asked: bool,
    /// Whether it has changed since its progress was reported. It is then in [`Outbox::changed`].
    has_changed: bool,
}

impl Gathering {
    /// Notes that a shred has come, whether or not the set has a use for it.
    fn note_arrival(&mut self, outbox: &mut Outbox, route: Route, index: u8) {
        let is_first_wave =
            matches!(route, Route::Tree(_) | Route::Head(_)) && !route.is_later_wave();
        if is_first_wave && self.arrivals.arrived.insert(index) {
            outbox.note_change(self);
        }
    }

    /// Gives a shred to the set's [`PartialSet`] by `add`.
    fn insert(
        &mut self,
        env: &Env,
        outbox: &mut Outbox,
        (route, index): (Route, u8),
        add: impl FnOnce(&mut PartialSet, &VerifiedHeader) -> InsertOutcome,
    ) -> InsertOutcome {
        self.note_arrival(outbox, route, index);
        if self.only_asked && !route.is_repair() {
            return InsertOutcome::Spare;
        }
        let outcome = self.advance(add);
        if outcome.is_useful() {
            self.note_use(env, route);
            outbox.report(self, &outcome);
        }
        outcome
    }

    fn note_use(&mut self, env: &Env, route: Route) {
        let arrivals = &mut self.arrivals;
        arrivals.later_wave |= route.is_later_wave();
        if route.is_repair() {
            (arrivals.repaired, arrivals.touched) = (true, env.now);
        } else {
            // Shreds that nobody asked for keep a slot in memory only while it is live. Otherwise a
            // trickle of them would keep it here for hours.
            let live_until = env.schedule().live(self.header.slot).end;
            arrivals.touched = env.now.min(live_until).max(arrivals.touched);
            arrivals.fed_by_tree = env.now;
        }
    }

    /// Takes a `step` with the set's [`PartialSet`], and moves on to the next stage if it can.
    fn advance(
        &mut self,
        step: impl FnOnce(&mut PartialSet, &VerifiedHeader) -> InsertOutcome,
    ) -> InsertOutcome {
        let outcome = match &mut self.stage {
            Stage::Partial(partial) => step(partial, &self.header),
            Stage::Rebuilding => return InsertOutcome::Rebuilding,
            Stage::Closed => return InsertOutcome::Spare,
        };
        match outcome {
            InsertOutcome::Enough(_) => self.stage = Stage::Rebuilding,
            InsertOutcome::Rebuilt(ref coded, _) => {
                assert_eq!(coded.header().id(), self.header.id(), "I3: another set was rebuilt");
                self.stage = Stage::Closed;
            }
            InsertOutcome::Invalid => self.stage = Stage::Closed,
            _ => {}
        }
        outcome
    }

    fn partial(&self) -> Option<&PartialSet> {
        if let Stage::Partial(partial) = &self.stage { Some(partial) } else { None }
    }
}

/// What the core has yet to hear.
#[derive(Default)]
struct Outbox {
    /// The caller drains this after each packet, which bounds it.
    reports: VecDeque<Report>,
    /// At most one entry for each set, and for each report since the last flush.
    changed: Vec<SetKey>,
}

impl Outbox {
    fn note_change(&mut self, set: &mut Gathering) {
        if !std::mem::replace(&mut set.has_changed, true) {
            self.changed.push(SetKey::of(&set.header));
        }
    }

    fn report_progress(&mut self, set: &mut Gathering) {
        set.has_changed = false;
        let (arrivals, holding) = (set.arrivals, set.partial().map(PartialSet::holding));
        let set = SetKey::of(&set.header);
        self.reports.push_back(Report::Progress(Progress { set, arrivals, holding }));
    }

    /// Reports at once that a set is closed. Any other `outcome` waits for the next flush.
    fn report(&mut self, set: &mut Gathering, outcome: &InsertOutcome) {
        let report = match outcome {
            InsertOutcome::Rebuilt(coded, garblers) => {
                Report::Rebuilt { coded: coded.clone(), garblers: garblers.clone() }
            }
            InsertOutcome::Invalid => Report::Invalid(Box::new(*set.header)),
            _ => return self.note_change(set),
        };
        self.report_progress(set);
        self.reports.push_back(report);
    }
}

/// What became of a bare shred that has not been vetted.
pub enum BareOutcome {
    Inserted(InsertOutcome),
    /// It waits as it is, until its set can take it.
    Parked,
    /// Its set is unknown, or is being rebuilt, or takes only vetted shreds.
    MustBeVetted,
}

#[derive(Default)]
struct SlotSets {
    /// By set number, the versions of that set. There is one, unless the leader equivocated.
    places: Vec<Vec<Gathering>>,
    /// How many of its sets have begun to search for garbled shreds.
    searches: usize,
}

impl SlotSets {
    fn versions(&self, number: u16) -> &[Gathering] {
        self.places.get(usize::from(number)).map_or(&[], Vec::as_slice)
    }

    fn get_mut(&mut self, number: u16, id: SetId) -> Option<&mut Gathering> {
        self.places.get_mut(usize::from(number))?.iter_mut().find(|set| set.header.id() == id)
    }

    /// The set of `header`, and whether it is new.
    fn entry(&mut self, header: VerifiedHeader) -> (&mut Gathering, bool) {
        let number = usize::from(header.number);
        if self.places.len() <= number {
            self.places.resize_with(number + 1, Vec::new);
        }
        let versions = &mut self.places[number];
        if let Some(at) = versions.iter().position(|set| set.header.id() == header.id()) {
            return (&mut versions[at], false);
        }
        let (stage, arrivals) = (Stage::Partial(PartialSet::default()), Arrivals::default());
        versions.reserve_exact(1);
        versions.push(Gathering { header, stage, arrivals, only_asked: false, has_changed: false });
        (versions.last_mut().expect("it was just added"), true)
    }

    /// The set of `shred`. A new one is reported.
    fn enter(&mut self, outbox: &mut Outbox, shred: &VerifiedShred) -> &mut Gathering {
        let (set, is_new) = self.entry(shred.header());
        outbox.reports.extend(is_new.then(|| Report::Seen(shred.clone())));
        set
    }

    /// Slows a search that a set has just begun by this `outcome`, if the slot has had too many.
    fn limit_searches(&mut self, SetKey { number, id, .. }: SetKey, outcome: &InsertOutcome) {
        if !matches!(outcome, InsertOutcome::Garbled) {
            return;
        }
        self.searches += 1;
        if self.searches > MOST_QUICK_SEARCHES
            && let Some(Stage::Partial(partial)) = self.get_mut(number, id).map(|it| &mut it.stage)
        {
            partial.search_slowly();
        }
    }
}

/// The sets of the slots that are live, and of those that are being repaired.
#[derive(Default)]
pub struct Sets {
    slots: BTreeMap<Slot, SlotSets>,
    slabs: Slabs,
    outbox: Outbox,
}

impl Sets {
    /// The next thing for the core.
    pub fn poll(&mut self) -> Option<Report> {
        self.outbox.reports.pop_front()
    }

    /// Reports the progress of every set that has changed since it was last reported.
    pub fn flush(&mut self) {
        while let Some(SetKey { slot, number, id }) = self.outbox.changed.pop() {
            let set = self.slots.get_mut(&slot).and_then(|it| it.get_mut(number, id));
            if let Some(set) = set.filter(|it| it.has_changed) {
                self.outbox.report_progress(set);
            }
        }
    }

    /// Whether the core has been told everything.
    pub fn is_reported(&self) -> bool {
        self.outbox.reports.is_empty() && self.outbox.changed.is_empty()
    }

    /// Carries out an order of the core.
    pub fn obey(&mut self, order: Order) {
        match order {
            Order::Adopt(header) => {
                self.slots.entry(header.slot).or_default().entry(header).0.stage = Stage::Closed;
            }
            Order::Reopen { set: SetKey { slot, number, id }, only_asked } => {
                if let Some(set) = self.slots.get_mut(&slot).and_then(|it| it.get_mut(number, id)) {
                    set.stage = Stage::Partial(PartialSet::default());
                    set.only_asked = only_asked;
                    self.outbox.note_change(set);
                }
            }
            Order::Empty(slot) => {
                let sets = self.slots.get_mut(&slot).into_iter().flat_map(|it| &mut it.places);
                for set in sets.flatten().filter(|set| set.partial().is_some()) {
                    set.stage = Stage::Partial(PartialSet::default());
                    self.outbox.note_change(set);
                }
            }
            Order::Forget(slot) => _ = self.slots.remove(&slot),
        }
    }

    /// Lets the bound on slabs follow the traffic. It is due once in each of the link's sweeps.
    pub fn sweep(&mut self) {
        self.slabs.sweep();
    }

    fn versions(&self, slot: Slot, number: u16) -> &[Gathering] {
        self.slots.get(&slot).map_or(&[], |it| it.versions(number))
    }

    fn get(&self, SetKey { slot, number, id }: SetKey) -> Option<&Gathering> {
        self.versions(slot, number).iter().find(|set| set.header.id() == id)
    }

    /// The checked header of the set that `shred` claims to be of, if that set is known.
    pub fn header_of(&self, shred: &Shred) -> Option<&VerifiedHeader> {
        Some(&self.get(SetKey::of(shred.signed_header()))?.header)
    }

    /// Whether any version of this set is known.
    pub fn has_number(&self, slot: Slot, number: u16) -> bool {
        !self.versions(slot, number).is_empty()
    }

    /// Whether a set is being rebuilt; `None` if it is not known.
    pub fn is_rebuilding(&self, set: SetKey) -> Option<bool> {
        self.get(set).map(|it| matches!(it.stage, Stage::Rebuilding))
    }

    /// The checked shreds of a set that is known and not yet rebuilt.
    pub fn verified_shreds(&self, set: SetKey) -> Option<&[VerifiedShred]> {
        self.get(set)?.partial().map(PartialSet::verified)
    }

    /// If a whole shred claims a known set that has no use for it, notes its arrival. It then returns the set's header,
    /// and whether the set has come directly.
    pub fn note_if_useless(
        &mut self,
        route: Route,
        shred: &Unhashed,
    ) -> Option<(&VerifiedHeader, bool)> {
        let (slot, number, index) = shred.place();
        let versions = self.slots.get_mut(&slot)?.places.get_mut(usize::from(number))?;
        let set = versions.iter_mut().find(|set| shred.claims(&set.header))?;
        let is_useless = match &set.stage {
            Stage::Partial(partial) => partial.has_verified(index),
            stage => matches!(stage, Stage::Closed),
        };
        is_useless.then(|| set.note_arrival(&mut self.outbox, route, index))?;
        Some((&set.header, set.arrivals.is_direct))
    }

    /// Notes that `shred` has come directly from its leader.
    pub fn note_direct(&mut self, shred: &VerifiedShred) {
        let sets = self.slots.entry(shred.signed_header().slot).or_default();
        let set = sets.enter(&mut self.outbox, shred);
        set.arrivals.is_direct = true;
        self.outbox.note_change(set);
    }

    /// Adds a whole shred to its set.
    pub fn insert_whole(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        route: Route,
        shred: VerifiedShred,
    ) -> InsertOutcome {
        let (key, index) = (SetKey::of(shred.signed_header()), shred.index());
        let sets = self.slots.entry(key.slot).or_default();
        let set = sets.enter(&mut self.outbox, &shred);
        set.arrivals.seen = set.arrivals.seen.min(env.now);
        if !route.is_repair() {
            set.arrivals.begun = set.arrivals.begun.min(env.now);
        }
        self.outbox.note_change(set);
        let outcome = set.insert(env, &mut self.outbox, (route, index), |partial, header| {
            partial.insert_verified(env, out, header, shred)
        });
        sets.limit_searches(key, &outcome);
        outcome
    }

    /// Adds a bare shred whose MAC has not been checked, if its set is known and will take it so (I7).
    pub fn insert_unvetted(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        bare: &UnhashedBarePacket,
        may_defer: bool,
    ) -> BareOutcome {
        let accepts = |partial: &PartialSet| may_defer && partial.can_defer(bare);
        self.insert_bare(env, out, bare, None, accepts)
            .map_or(BareOutcome::MustBeVetted, BareOutcome::Inserted)
    }

    /// Adds a bare shred that came from its parent in the tree.
    pub fn insert_vetted(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        parent: ValidatorIndex,
        bare: &UnhashedBarePacket,
    ) -> InsertOutcome {
        self.insert_bare(env, out, bare, Some(parent), |_| true).unwrap_or(InsertOutcome::Spare)
    }

    fn insert_bare(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        bare: &UnhashedBarePacket,
        vetted_from: Option<ValidatorIndex>,
        accepts: impl FnOnce(&PartialSet) -> bool,
    ) -> Option<InsertOutcome> {
        let (Place { slot, number, set: id, index }, route) =
            (bare.shred.place, Route::Tree(bare.map));
        let sets = self.slots.get_mut(&slot)?;
        let set = sets.get_mut(number, id)?;
        if usize::from(index) >= set.header.shape.total() || !set.partial().is_none_or(accepts) {
            return None;
        }
        let outcome = set.insert(env, &mut self.outbox, (route, index), |partial, header| {
            partial.insert_bare(env, out, &self.slabs, header, bare, vetted_from)
        });
        sets.limit_searches(SetKey { slot, number, id }, &outcome);
        Some(outcome).filter(|it| !matches!(it, InsertOutcome::Rebuilding))
    }

    /// Takes the vetted shreds of these senders out of every set, since they have been found to garble.
    /// Returns the sets that are worth [another try](Self::try_again).
    pub fn purge(&mut self, garblers: &[ValidatorIndex]) -> Vec<SetKey> {
        let sets = self.slots.values_mut().flat_map(|it| it.places.iter_mut().flatten());
        let purged = sets.filter_map(|set| {
            let Stage::Partial(partial) = &mut set.stage else { return None };
            let is_enough = partial.purge(garblers, set.header.shape.data());
            self.outbox.note_change(set);
            is_enough.then(|| SetKey::of(&set.header))
        });
        purged.collect()
    }

    /// Tries to rebuild a set from what a purge has left of it, since no further shred may come.
    pub fn try_again(&mut self, env: &Env, out: &mut Outputs, key: SetKey) -> InsertOutcome {
        let set = self.slots.get_mut(&key.slot).and_then(|it| it.get_mut(key.number, key.id));
        let Some(set) = set else { return InsertOutcome::Spare };
        let outcome = set.advance(|partial, header| partial.rebuild_if_enough(env, out, header));
        self.outbox.report(set, &outcome);
        outcome
    }

    /// Takes the result of rebuilding a set, unless the set has been dropped or begun afresh since.
    pub fn finish_rebuild(&mut self, out: &mut Outputs, rebuilt: Rebuilt) -> InsertOutcome {
        let key = rebuilt.set();
        let Some(sets) = self.slots.get_mut(&key.slot) else { return InsertOutcome::Spare };
        let set = sets.get_mut(key.number, key.id);
        let Some(set) = set.filter(|set| matches!(set.stage, Stage::Rebuilding)) else {
            return InsertOutcome::Spare;
        };
        set.stage = Stage::Partial(PartialSet::default());
        let outcome = set.advance(|partial, _| partial.take_back(out, rebuilt));
        if matches!(outcome, InsertOutcome::Rebuilt(..)) {
            self.slabs.note_rebuilt(set.header.len as usize);
        }
        self.outbox.report(set, &outcome);
        sets.limit_searches(key, &outcome);
        outcome
    }
}
