//! The sets that are being gathered, with their shreds.
//!
//! Everything is keyed by set id, so versions of a slot are never combined (I3). A set's shreds are kept only until it is
//! rebuilt. The caller decides which sets may enter, and the core when they leave, which bounds the memory.

use std::collections::BTreeMap;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::wire::class::{Class, Width};
use kestrel_link::wire::packet::{Route, UnhashedBarePacket};
use kestrel_shred::{Header, Place, SetId, Shred, Slot, Unhashed, VerifiedHeader, VerifiedShred};

use crate::partial_set::{InsertOutcome, PartialSet};
use crate::router::Shared;
use crate::seam::{Arrivals, Progress, SetKey};
use crate::slabs::Slabs;

/// This many sets of a slot may search at full speed for garbled shreds, which is enough to find
/// the garblers. A leader that codes every set badly would otherwise cost each node several slots
/// of CPU time.
const MOST_QUICK_SEARCHES: usize = 8;

#[expect(clippy::large_enum_variant, reason = "a box would cost each shred one more cache miss")]
enum Stage {
    Partial(PartialSet),
    /// It is whole or invalid, and needs no shred.
    Closed,
}

struct Gathering {
    header: VerifiedHeader,
    stage: Stage,
    arrivals: Arrivals,
    /// Whether it takes only shreds that this node has asked for.
    only_asked: bool,
    /// Whether it has changed since its progress was reported. It is then in [`Changed`].
    has_changed: bool,
}

impl Gathering {
    /// Notes that a shred has come, whether or not the set has a use for it.
    fn note_arrival(&mut self, changed: &mut Changed, route: Route, index: u8) {
        let is_first_wave =
            matches!(route, Route::Tree(_) | Route::Head(_)) && !route.is_later_wave();
        if is_first_wave && self.arrivals.arrived.insert(index) {
            changed.note(self);
        }
    }

    /// Gives a shred to the set's [`PartialSet`] by `add`.
    fn insert(
        &mut self,
        env: &Env,
        changed: &mut Changed,
        (route, index): (Route, u8),
        add: impl FnOnce(&mut PartialSet, &VerifiedHeader) -> InsertOutcome,
    ) -> InsertOutcome {
        self.note_arrival(changed, route, index);
        if self.only_asked && !route.is_repair() {
            return InsertOutcome::Spare;
        }
        let outcome = self.advance(add);
        if outcome.is_useful() {
            self.arrivals.note_use(env, self.header.slot, route);
            changed.note(self);
        }
        outcome
    }

    /// Takes a `step` with the set's [`PartialSet`], and moves on to the next stage if it can.
    fn advance(
        &mut self,
        step: impl FnOnce(&mut PartialSet, &VerifiedHeader) -> InsertOutcome,
    ) -> InsertOutcome {
        let outcome = match &mut self.stage {
            Stage::Partial(partial) => step(partial, &self.header),
            Stage::Closed => return InsertOutcome::Spare,
        };
        match outcome {
            InsertOutcome::Rebuilt(ref coded, _) => {
                assert_eq!(coded.header().id(), self.header.id(), "I3: another set was rebuilt");
                self.stage = Stage::Closed;
            }
            InsertOutcome::Invalid(_) => self.stage = Stage::Closed,
            _ => {}
        }
        outcome
    }

    fn partial(&self) -> Option<&PartialSet> {
        if let Stage::Partial(partial) = &self.stage { Some(partial) } else { None }
    }
}

/// The sets whose progress the core has yet to hear.
#[derive(Default)]
struct Changed(Vec<SetKey>);

impl Changed {
    fn note(&mut self, set: &mut Gathering) {
        if !std::mem::replace(&mut set.has_changed, true) {
            self.0.push(SetKey::of(&set.header));
        }
    }
}

#[derive(Default)]
struct SlotSets {
    /// By set number, the versions of that set. There is one, unless the leader equivocated.
    places: Vec<Vec<Gathering>>,
    /// How many of its sets have begun to search for garbled shreds, in any shard; `None` until one has in this.
    searches: Option<Shared<usize>>,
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

    /// Slows a search that a set has just begun by this `outcome`, if the slot has had too many.
    fn limit_searches(
        &mut self,
        SetKey { slot, number, id }: SetKey,
        outcome: &InsertOutcome,
        searches: &Shared<BTreeMap<Slot, Shared<usize>>>,
    ) {
        if !matches!(outcome, InsertOutcome::Garbled) {
            return;
        }
        let searches =
            self.searches.get_or_insert_with(|| searches.lock().entry(slot).or_default().clone());
        *searches.lock() += 1;
        let is_beyond = *searches.lock() > MOST_QUICK_SEARCHES;
        if is_beyond
            && let Some(Stage::Partial(partial)) = self.get_mut(number, id).map(|it| &mut it.stage)
        {
            partial.search_slowly();
        }
    }
}

/// The sets of the slots that are live, and of those that are being repaired.
#[derive(Default)]
pub(crate) struct Sets {
    slots: BTreeMap<Slot, SlotSets>,
    slabs: Slabs,
    changed: Changed,
    /// Where the node's shards find each slot's count of searches, for as long as one of them has it.
    searches: Shared<BTreeMap<Slot, Shared<usize>>>,
}

impl Sets {
    /// Divides the sets among `width` shards. Their progress must have been taken.
    pub(crate) fn split(&mut self, cluster: &Cluster, width: Width) -> Vec<Self> {
        let mut parts = Vec::from_iter(
            (0..width.get()).map(|_| Self { searches: self.searches.clone(), ..Self::default() }),
        );
        for (slot, sets) in std::mem::take(&mut self.slots) {
            for (number, versions) in
                sets.places.into_iter().enumerate().filter(|it| !it.1.is_empty())
            {
                let part = &mut parts[Class::of_set(cluster, slot, number as u16).shard(width)];
                let SlotSets { places, searches } = part.slots.entry(slot).or_default();
                searches.clone_from(&sets.searches);
                places.resize_with(number, Vec::new);
                places.push(versions);
            }
        }
        parts
    }

    /// Takes the sets of one of the parts that [`split`](Self::split) made. Their progress must have been taken.
    pub(crate) fn merge(&mut self, part: Self) {
        for (slot, theirs) in part.slots {
            let own = self.slots.entry(slot).or_default();
            own.searches = own.searches.take().or(theirs.searches);
            own.places.resize_with(own.places.len().max(theirs.places.len()), Vec::new);
            own.places.iter_mut().zip(theirs.places).for_each(|(own, theirs)| own.extend(theirs));
        }
    }

    /// The progress of a set, if it has changed since it was last taken.
    pub(crate) fn take_progress(&mut self, key: SetKey) -> Option<Progress> {
        let set = self.slots.get_mut(&key.slot)?.get_mut(key.number, key.id)?;
        std::mem::take(&mut set.has_changed).then(|| Progress {
            set: key,
            arrivals: set.arrivals,
            holding: set.partial().map(PartialSet::holding),
        })
    }

    /// The same for any such set.
    pub(crate) fn next_progress(&mut self) -> Option<Progress> {
        loop {
            let key = self.changed.0.pop()?;
            if let Some(progress) = self.take_progress(key) {
                return Some(progress);
            }
        }
    }

    pub(crate) fn has_progress(&self) -> bool {
        !self.changed.0.is_empty()
    }

    /// Lets a set in, and returns whether it is new.
    pub(crate) fn enter(&mut self, header: VerifiedHeader) -> bool {
        self.slots.entry(header.slot).or_default().entry(header).1
    }

    /// Lets in a set that needs no shred.
    pub(crate) fn adopt(&mut self, header: VerifiedHeader) {
        self.slots.entry(header.slot).or_default().entry(header).0.stage = Stage::Closed;
    }

    /// Starts a set afresh, whatever its stage.
    pub(crate) fn reopen(&mut self, SetKey { slot, number, id }: SetKey, only_asked: bool) {
        if let Some(set) = self.slots.get_mut(&slot).and_then(|it| it.get_mut(number, id)) {
            (set.stage, set.only_asked) = (Stage::Partial(PartialSet::default()), only_asked);
            self.changed.note(set);
        }
    }

    /// Drops the shreds of the sets of `slot` that are short.
    pub(crate) fn empty(&mut self, slot: Slot) {
        let sets = self.slots.get_mut(&slot).into_iter().flat_map(|it| &mut it.places);
        for set in sets.flatten().filter(|set| set.partial().is_some()) {
            set.stage = Stage::Partial(PartialSet::default());
            self.changed.note(set);
        }
    }

    pub(crate) fn remove(&mut self, SetKey { slot, number, id }: SetKey) {
        let Some(sets) = self.slots.get_mut(&slot) else { return };
        if let Some(versions) = sets.places.get_mut(usize::from(number)) {
            versions.retain(|set| set.header.id() != id);
        }
        if sets.places.iter().all(Vec::is_empty) {
            self.forget(slot);
        }
    }

    pub(crate) fn forget(&mut self, slot: Slot) {
        self.slots.remove(&slot);
    }

    /// Lets the bound on slabs follow the traffic. It is due once in each of the link's sweeps.
    pub(crate) fn sweep(&mut self) {
        self.slabs.sweep();
        self.searches.lock().retain(|_, it| it.has_other_holder());
    }

    fn versions(&self, slot: Slot, number: u16) -> &[Gathering] {
        self.slots.get(&slot).map_or(&[], |it| it.versions(number))
    }

    fn get(&self, SetKey { slot, number, id }: SetKey) -> Option<&Gathering> {
        self.versions(slot, number).iter().find(|set| set.header.id() == id)
    }

    /// The checked header of the set that `shred` claims to be of, if that set is known.
    pub(crate) fn header_of(&self, shred: &Shred) -> Option<&VerifiedHeader> {
        Some(&self.get(SetKey::of(shred.signed_header()))?.header)
    }

    /// Whether any set of `slot` is known.
    pub(crate) fn has_slot(&self, slot: Slot) -> bool {
        self.slots.contains_key(&slot)
    }

    /// Whether a known set conflicts with `header`.
    pub(crate) fn has_rival(&self, header: &Header) -> bool {
        let sets = self.slots.get(&header.slot).into_iter().flat_map(|it| &it.places);
        sets.flatten().any(|set| set.header.conflict(header).is_some())
    }

    /// Whether any version of this set is known.
    pub(crate) fn has_number(&self, slot: Slot, number: u16) -> bool {
        !self.versions(slot, number).is_empty()
    }

    /// Whether this very set is known.
    pub(crate) fn has(&self, set: SetKey) -> bool {
        self.get(set).is_some()
    }

    /// The checked shreds of a set that is known and not yet rebuilt.
    pub(crate) fn verified_shreds(&self, set: SetKey) -> Option<&[VerifiedShred]> {
        self.get(set)?.partial().map(PartialSet::verified)
    }

    /// If a whole shred claims a known set that has no use for it, notes its arrival. It then returns the set's header,
    /// and whether the set has come directly.
    pub(crate) fn note_if_useless(
        &mut self,
        route: Route,
        shred: &Unhashed,
    ) -> Option<(&VerifiedHeader, bool)> {
        let (slot, number, index) = shred.place();
        let versions = self.slots.get_mut(&slot)?.places.get_mut(usize::from(number))?;
        let set = versions.iter_mut().find(|set| shred.claims(&set.header))?;
        let is_useless = match &set.stage {
            Stage::Partial(partial) => partial.has_verified(index),
            Stage::Closed => true,
        };
        is_useless.then(|| set.note_arrival(&mut self.changed, route, index))?;
        Some((&set.header, set.arrivals.is_direct))
    }

    /// Begins to fetch the memory that a bare shred for this place would be written to.
    pub(crate) fn prefetch(&mut self, Place { slot, number, set: id, index }: Place) {
        if let Some(set) = self.slots.get_mut(&slot).and_then(|it| it.get_mut(number, id))
            && let Stage::Partial(partial) = &mut set.stage
            && usize::from(index) < set.header.shape.total()
        {
            partial.prefetch(index);
        }
    }

    /// Notes that a shred of this set has come directly from its leader.
    pub(crate) fn note_direct(&mut self, SetKey { slot, number, id }: SetKey) {
        if let Some(set) = self.slots.get_mut(&slot).and_then(|it| it.get_mut(number, id)) {
            set.arrivals.is_direct = true;
            self.changed.note(set);
        }
    }

    /// Adds a whole shred to its set, unless that has been forgotten.
    pub(crate) fn insert_whole(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        route: Route,
        shred: VerifiedShred,
    ) -> InsertOutcome {
        let (key, index) = (SetKey::of(shred.signed_header()), shred.index());
        let Some(sets) = self.slots.get_mut(&key.slot) else { return InsertOutcome::Spare };
        let Some(set) = sets.get_mut(key.number, key.id) else { return InsertOutcome::Spare };
        set.arrivals.note_whole(env.now, route);
        self.changed.note(set);
        let outcome = set.insert(env, &mut self.changed, (route, index), |partial, header| {
            partial.insert_verified(env, out, header, shred)
        });
        sets.limit_searches(key, &outcome, &self.searches);
        outcome
    }

    /// Adds the payload of an answer that has not been verified, if it claims a known set that `is_allowed` such, and has a free
    /// row for it (I7).
    pub(crate) fn insert_row(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        shred: &Unhashed,
        is_allowed: impl FnOnce(SetId) -> bool,
    ) -> Option<(SetKey, InsertOutcome)> {
        let (slot, number, index) = shred.place();
        let versions = self.slots.get_mut(&slot)?.places.get_mut(usize::from(number))?;
        let set = versions.iter_mut().find(|set| shred.claims(&set.header))?;
        let key = SetKey::of(&set.header);
        let Stage::Partial(partial) = &mut set.stage else { return None };
        (is_allowed(key.id) && partial.put_row(&self.slabs, &set.header, shred)).then(|| {
            let rebuild = |it: &mut PartialSet, header: &_| it.rebuild_if_enough(env, out, header);
            (key, set.insert(env, &mut self.changed, (Route::Repair, index), rebuild))
        })
    }

    /// Adds a bare shred whose MAC has not been checked, if its set is known and will take it so (I7). Otherwise
    /// it returns `None`, and the shred must be vetted.
    pub(crate) fn insert_unvetted(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        bare: &UnhashedBarePacket,
        may_defer: bool,
    ) -> Option<InsertOutcome> {
        let accepts = |partial: &PartialSet| may_defer && partial.can_defer(bare);
        self.insert_bare(env, out, bare, None, accepts)
    }

    /// Adds a bare shred that came from its parent in the tree.
    pub(crate) fn insert_vetted(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        parent: ValidatorIndex,
        bare: &UnhashedBarePacket,
    ) -> InsertOutcome {
        self.insert_bare(env, out, bare, Some(parent), |_| true).unwrap_or(InsertOutcome::Spare)
    }

    fn insert_bare(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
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
        let outcome = set.insert(env, &mut self.changed, (route, index), |partial, header| {
            partial.insert_bare(env, out, &self.slabs, header, bare, vetted_from)
        });
        sets.limit_searches(SetKey { slot, number, id }, &outcome, &self.searches);
        Some(outcome)
    }

    /// Takes the vetted shreds of these senders out of every set, since they have been found to garble.
    /// Returns the sets that are worth [another try](Self::try_again).
    pub(crate) fn purge(&mut self, garblers: &[ValidatorIndex]) -> Vec<SetKey> {
        let sets = self.slots.values_mut().flat_map(|it| it.places.iter_mut().flatten());
        let purged = sets.filter_map(|set| {
            let Stage::Partial(partial) = &mut set.stage else { return None };
            let is_enough = partial.purge(garblers, set.header.shape.data());
            self.changed.note(set);
            is_enough.then(|| SetKey::of(&set.header))
        });
        purged.collect()
    }

    /// Tries to rebuild a set from what a purge has left of it, since no further shred may come.
    pub(crate) fn try_again(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        key: SetKey,
    ) -> InsertOutcome {
        let set = self.slots.get_mut(&key.slot).and_then(|it| it.get_mut(key.number, key.id));
        let Some(set) = set else { return InsertOutcome::Spare };
        let outcome = set.advance(|partial, header| partial.rebuild_if_enough(env, out, header));
        self.changed.note(set);
        outcome
    }

    /// Lets the bound on slabs follow the block bytes that have been rebuilt.
    pub(crate) fn note_rebuilt(&mut self, bytes: usize) {
        self.slabs.note_rebuilt(bytes);
    }
}
