//! Turns verified shreds into sets, and sets into blocks.
//!
//! Everything is keyed by set id, so versions of a slot are never combined (I3). A set's shreds are
//! kept only until the set is rebuilt. After that its bytes live in the store, and one shred stays
//! here, to make a proof with if a conflicting version appears.
//! The caller decides which sets may enter, and so bounds the memory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{MAX_DATAGRAM_BYTES, Route, UnhashedBarePacket};
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{
    BlockInfo, BlockRef, CodedSet, Header, PAYLOAD_BYTES, Place, PublicKey, SetId, Shred, Slot,
    Unhashed, VerifiedHeader, VerifiedShred,
};

use crate::ingest::partial_set::{InsertOutcome, PartialSet, Rebuilt};
use crate::ingest::slabs::Slabs;
use crate::policy::PROMISED_WITHIN;

/// How long an unfinished block that is being repaired is kept without a new shred.
const UNFINISHED_BLOCK_TIMEOUT: Duration = ms(10_000);

/// How long a slot whose sets all belong to stored blocks is kept after its last useful shred.
const FINISHED_SLOT_TIMEOUT: Duration = ms(1000);

/// An overloaded node gets a part of every set. Once the waves are over, it keeps such parts until
/// they add up to the shreds of the largest block, or to this many if that is more.
const FEWEST_LEFTOVER_SHREDS: usize = 8192;

/// This many sets of a slot may search at full speed for garbled shreds, which is enough to find
/// the garblers. A leader that codes every set badly would otherwise cost each node several slots
/// of CPU time.
const MOST_QUICK_SEARCHES: usize = 8;

/// How far a set has got.
#[expect(clippy::large_enum_variant, reason = "a box would cost each shred one more cache miss")]
pub enum Stage {
    PartialSet(PartialSet),
    /// It has had enough shreds, and they have gone with a [`Rebuild`](super::partial_set::Rebuild).
    Rebuilding,
    /// Rebuilt, and handed to the store.
    Writing,
    Stored,
    /// Stored along with all the sets before it, and the client has been told.
    Available,
    Invalid,
}

impl Stage {
    fn empty() -> Self {
        Self::PartialSet(PartialSet::default())
    }

    fn is_whole(&self) -> bool {
        matches!(self, Self::Writing | Self::Stored | Self::Available)
    }
}

pub struct SetState {
    pub header: VerifiedHeader,
    pub stage: Stage,
    pub witness: VerifiedShred,
    /// The indices that have come in the first wave, whether or not the set had a use for them.
    pub arrived: ShredBitmap,
    /// When a wave first brought a shred of it; [`Time::NEVER`] if none has.
    pub(crate) begun: Time,
    /// Whether its leader has sent it here directly. There may then be no relayed wave of it at all.
    pub(crate) is_direct: bool,
    /// Whether it has used a shred of a later wave, and of an answer to a request.
    later_wave: bool,
    pub repaired: bool,
    /// Whether a block that has been handed to the store includes it.
    claimed: bool,
    /// Whether the disk had no room for it. It then takes only shreds that this node asks for.
    declined: bool,
}

impl SetState {
    /// Whether a whole shred at `index` may bring the set any nearer to being rebuilt.
    pub fn has_use_for(&self, index: u8) -> bool {
        match &self.stage {
            Stage::PartialSet(partial) => !partial.has_verified(index),
            stage => matches!(stage, Stage::Rebuilding),
        }
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.stage.is_whole()
    }

    /// Whether the waves have done their part: it is whole, or it was until it was declined.
    pub(crate) fn is_delivered(&self) -> bool {
        self.declined || self.is_whole()
    }

    /// Notes that a shred has come, whether or not the set has a use for it.
    pub fn note_arrival(&mut self, route: Route, index: u8) {
        if matches!(route, Route::Tree(_) | Route::Head(_)) && !route.is_later_wave() {
            self.arrived.insert(index);
        }
    }

    /// Gives a shred to the set's [`PartialSet`] by `add`.
    fn insert(
        &mut self,
        route: Route,
        index: u8,
        add: impl FnOnce(&mut PartialSet, &VerifiedHeader) -> InsertOutcome,
    ) -> InsertOutcome {
        self.note_arrival(route, index);
        if self.declined && !route.is_repair() {
            return InsertOutcome::Spare;
        }
        let outcome = self.advance(add);
        if outcome.is_useful() {
            self.later_wave |= route.is_later_wave();
            self.repaired |= route.is_repair();
        }
        outcome
    }

    /// Takes a `step` with the set's [`PartialSet`], and moves on to the next stage if it can.
    fn advance(
        &mut self,
        step: impl FnOnce(&mut PartialSet, &VerifiedHeader) -> InsertOutcome,
    ) -> InsertOutcome {
        let partial = match &mut self.stage {
            Stage::PartialSet(partial) => partial,
            Stage::Rebuilding => return InsertOutcome::Rebuilding,
            _ => return InsertOutcome::Spare,
        };
        debug_assert!(!self.claimed, "a block claims a set that is not whole");
        let outcome = step(partial, &self.header);
        match outcome {
            InsertOutcome::Enough(_) => self.stage = Stage::Rebuilding,
            InsertOutcome::Rebuilt(ref coded, _) => {
                assert_eq!(coded.header().id(), self.header.id(), "I3: another set was rebuilt");
                self.stage = Stage::Writing;
            }
            InsertOutcome::Invalid(_) => self.stage = Stage::Invalid,
            _ => {}
        }
        outcome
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
struct SlotState {
    /// By set number, the versions of that set. There is one, unless the leader equivocated.
    places: Vec<Vec<SetState>>,
    /// Every number below this one has a whole set, in some version, and this one has none.
    whole_below: usize,
    /// The same for sets that have been [delivered](SetState::is_delivered).
    delivered_below: usize,
    /// Whether the highest set ends a block. Every status asks that of every slot, and the sets are seldom in a cache.
    is_ended: bool,
    /// When the last useful shred came.
    touched: Time,
    /// When the last useful shred came down a tree, or this node last sent a set down the trees.
    fed_by_tree: Time,
    /// When the first shred came of a set that ends a block.
    last_set_seen: Option<Time>,
    /// By when the whole block had reached some peers.
    reached_peers: Option<Time>,
    /// How many of its sets have begun to search for garbled shreds.
    searches: usize,
}

impl SlotState {
    fn note_use(&mut self, env: &Env, place: Place, route: Route, outcome: &InsertOutcome) {
        if !outcome.is_useful() {
            return;
        }
        self.note_outcome(place.number, place.set, outcome);
        if route.is_repair() {
            self.touched = env.now;
        } else {
            // Shreds that nobody asked for keep a slot in memory only while it is live. Otherwise a
            // trickle of them would keep it here for hours.
            self.touched = env.now.min(env.schedule().live(place.slot).end).max(self.touched);
            self.fed_by_tree = env.now;
        }
    }

    fn note_outcome(&mut self, number: u16, id: SetId, outcome: &InsertOutcome) {
        match outcome {
            InsertOutcome::Rebuilt(..) => self.note_whole(),
            InsertOutcome::Garbled => self.limit_searches(number, id),
            _ => {}
        }
    }

    fn note_whole(&mut self) {
        let reach = |from: usize, counts: fn(&SetState) -> bool| {
            from + self.places.iter().skip(from).take_while(|sets| sets.iter().any(counts)).count()
        };
        self.whole_below = reach(self.whole_below, SetState::is_whole);
        self.delivered_below = reach(self.delivered_below, SetState::is_delivered);
    }

    fn has_every_set(&self) -> bool {
        self.is_ended && self.whole_below == self.places.len()
    }

    /// Empties a set, whatever its stage. Once it has been `declined`, it stays so.
    fn reset(&mut self, number: u16, id: SetId, declined: bool) {
        let Some(set) = self.get_mut(number, id) else { return };
        (set.stage, set.claimed, set.declined) = (Stage::empty(), false, set.declined || declined);
        self.whole_below = self.whole_below.min(number.into());
        self.delivered_below = self.delivered_below.min(number.into());
        self.note_whole();
    }

    /// Slows the search that a set has just begun, if the slot has had too many.
    fn limit_searches(&mut self, number: u16, id: SetId) {
        self.searches += 1;
        if self.searches > MOST_QUICK_SEARCHES
            && let Some(Stage::PartialSet(partial)) =
                self.get_mut(number, id).map(|it| &mut it.stage)
        {
            partial.search_slowly();
        }
    }

    fn sets(&self) -> impl DoubleEndedIterator<Item = &SetState> {
        self.places.iter().flatten()
    }

    fn partial_sets(&mut self) -> impl Iterator<Item = &mut PartialSet> {
        self.places.iter_mut().flatten().filter_map(|set| match &mut set.stage {
            Stage::PartialSet(partial) => Some(partial),
            _ => None,
        })
    }

    fn get(&self, number: u16, id: SetId) -> Option<&SetState> {
        self.places.get(usize::from(number))?.iter().find(|set| set.header.id() == id)
    }

    fn get_mut(&mut self, number: u16, id: SetId) -> Option<&mut SetState> {
        self.places.get_mut(usize::from(number))?.iter_mut().find(|set| set.header.id() == id)
    }

    fn entry(&mut self, shred: &VerifiedShred) -> &mut SetState {
        let (number, id) = (usize::from(shred.signed_header().number), shred.signed_header().id());
        if self.places.len() <= number {
            self.places.resize_with(number + 1, Vec::new);
        }
        let is_highest = number + 1 == self.places.len();
        let versions = &mut self.places[number];
        let at = versions.iter().position(|set| set.header.id() == id).unwrap_or_else(|| {
            if is_highest {
                self.is_ended = shred.signed_header().last;
            }
            versions.reserve_exact(1);
            versions.push(SetState {
                header: shred.header(),
                stage: Stage::empty(),
                witness: shred.clone(),
                arrived: ShredBitmap::default(),
                begun: Time::NEVER,
                is_direct: false,
                later_wave: false,
                repaired: false,
                claimed: false,
                declined: false,
            });
            versions.len() - 1
        });
        &mut versions[at]
    }

    /// The set that `set` follows in its block, if it is known and may be followed by it.
    fn before(&self, set: &SetState) -> Option<&SetState> {
        let earlier = self.get(set.header.number.checked_sub(1)?, set.header.previous)?;
        let sound = !earlier.header.last
            && earlier.header.parent_slot == set.header.parent_slot
            && earlier.header.signer == set.header.signer;
        sound.then_some(earlier)
    }

    /// `last` and the sets before it, backwards, as far as they are known.
    fn chain<'a>(&'a self, last: &'a SetState) -> impl Iterator<Item = &'a SetState> {
        std::iter::successors(Some(last), |set| self.before(set))
    }

    /// The block that ends in `last`, if all its sets are whole.
    fn block(&self, last: &SetState) -> Option<(BlockInfo, Vec<SetId>)> {
        let chain = Vec::from_iter(self.chain(last).take_while(|set| set.stage.is_whole()));
        let first = chain.last().filter(|set| set.header.number == 0)?;
        assert_eq!(chain.len(), usize::from(last.header.number) + 1, "I5: a set is missing");
        let len = chain.iter().map(|set| set.header.len).sum();
        let (parent, signer) = (first.header.parent(), first.header.signer);
        let info = BlockInfo { block: last.header.block()?, parent, len, signer };
        Some((info, chain.iter().rev().map(|set| set.header.id()).collect()))
    }
}

/// What is held of a slot, but for its whole blocks.
pub(crate) struct Unfinished {
    pub slot: Slot,
    pub signer: PublicKey,
    /// Those of its shreds, and of its rebuilt sets.
    pub bytes: usize,
    pub has_waves: bool,
    pub is_being_repaired: bool,
}

/// Whether the waves of `slot` may still be running.
fn has_waves(env: &Env, slot: Slot) -> bool {
    let schedule = env.schedule();
    schedule.live(slot).contains(&env.now) && env.now < schedule.end(slot) + PROMISED_WITHIN
}

/// The slots that are live, and those that are being repaired.
#[derive(Default)]
pub struct Assembly {
    slots: BTreeMap<Slot, SlotState>,
    slabs: Slabs,
}

impl Assembly {
    /// The checked header of the set that `shred` claims to be of, if that set is known.
    pub fn header_of(&self, shred: &Shred) -> Option<&VerifiedHeader> {
        let header = shred.signed_header();
        Some(&self.slots.get(&header.slot)?.get(header.number, header.id())?.header)
    }

    /// The known set that `shred` claims to be of.
    pub fn claimed_by(&mut self, shred: &Unhashed) -> Option<&mut SetState> {
        let (slot, number, _) = shred.place();
        let versions = self.slots.get_mut(&slot)?.places.get_mut(usize::from(number))?;
        versions.iter_mut().find(|set| shred.claims(&set.header))
    }

    /// A known shred that conflicts with `header`.
    pub fn conflict(&self, header: &Header) -> Option<&VerifiedShred> {
        let mut sets = self.sets(header.slot);
        sets.find(|set| set.header.conflict(header).is_some()).map(|set| &set.witness)
    }

    /// The known sets of `slot`, in order.
    pub fn sets(&self, slot: Slot) -> impl DoubleEndedIterator<Item = &SetState> {
        self.slots.get(&slot).into_iter().flat_map(SlotState::sets)
    }

    /// A known set. Giving its number makes the search quick.
    pub fn find(&self, slot: Slot, number: Option<u16>, id: SetId) -> Option<&SetState> {
        match number {
            Some(number) => self.slots.get(&slot)?.get(number, id),
            None => self.sets(slot).rfind(|set| set.header.id() == id),
        }
    }

    /// The blocks that have been handed to the store, and that the node still `lacks`.
    pub fn blocks_being_written(
        &self,
        lacks: impl Fn(BlockRef) -> bool + Copy,
    ) -> impl Iterator<Item = BlockInfo> {
        self.slots.values().flat_map(move |state| {
            let ends =
                state.sets().filter(move |it| it.claimed && it.header.block().is_some_and(lacks));
            ends.filter_map(|last| Some(state.block(last)?.0))
        })
    }

    /// The checked shreds of a set that is known and not yet rebuilt.
    pub fn verified_shreds(&self, slot: Slot, id: SetId) -> Option<&[VerifiedShred]> {
        match &self.find(slot, None, id)?.stage {
            Stage::PartialSet(partial_set) => Some(partial_set.verified()),
            _ => None,
        }
    }

    /// How many sets with this number are known in `slot`.
    pub fn versions(&self, slot: Slot, number: u16) -> usize {
        self.place(slot, number).len()
    }

    fn place(&self, slot: Slot, number: u16) -> &[SetState] {
        let place = self.slots.get(&slot).and_then(|state| state.places.get(usize::from(number)));
        place.map_or(&[], Vec::as_slice)
    }

    /// When a tree last brought a useful shred of `slot`.
    pub fn fed_by_tree(&self, slot: Slot) -> Time {
        self.slots.get(&slot).map_or(Time(0), |state| state.fed_by_tree)
    }

    /// Whether a useful shred of `slot` has come after `time`.
    pub fn is_touched_after(&self, slot: Slot, time: Time) -> bool {
        self.slots.get(&slot).is_some_and(|state| state.touched > time)
    }

    /// When a last set of `slot` was first seen; [`Time::NEVER`] if none has been.
    pub fn last_set_seen(&self, slot: Slot) -> Time {
        self.slots.get(&slot).and_then(|state| state.last_set_seen).unwrap_or(Time::NEVER)
    }

    /// By when the block of `slot` had reached some peers; [`Time::NEVER`] if they have not shown that.
    pub fn reached_peers(&self, slot: Slot) -> Time {
        self.slots.get(&slot).and_then(|state| state.reached_peers).unwrap_or(Time::NEVER)
    }

    pub fn note_reached_peers(&mut self, by: Time, slot: Slot) {
        self.slots.entry(slot).and_modify(|state| _ = state.reached_peers.get_or_insert(by));
    }

    /// The slots of which any set is known, the oldest first.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.keys().copied()
    }

    /// Those of them that are in this range.
    pub fn slots_in(&self, range: std::ops::RangeInclusive<Slot>) -> impl Iterator<Item = Slot> {
        self.slots.range(range).map(|(&slot, _)| slot)
    }

    /// Takes the vetted shreds of these senders out of every set, since they have been found to garble.
    /// Returns the sets that are worth [another try](Self::try_again).
    pub(crate) fn purge(&mut self, garblers: &[ValidatorIndex]) -> Vec<Header> {
        let sets = self.slots.values_mut().flat_map(|state| state.places.iter_mut().flatten());
        let purged = sets.filter_map(|set| {
            let Stage::PartialSet(partial) = &mut set.stage else { return None };
            partial.purge(garblers, set.header.shape.data()).then_some(**set.header)
        });
        purged.collect()
    }

    /// Tries to rebuild a set from what a purge has left of it, since no further shred may come.
    pub fn try_again(&mut self, env: &Env, out: &mut Outputs, of: &Header) -> InsertOutcome {
        let Some(state) = self.slots.get_mut(&of.slot) else { return InsertOutcome::Spare };
        let outcome = state.get_mut(of.number, of.id()).map_or(InsertOutcome::Spare, |set| {
            set.advance(|partial, header| partial.rebuild_if_enough(env, out, header))
        });
        state.note_whole();
        outcome
    }

    /// Takes the result of rebuilding a set, unless the set has been dropped or begun afresh since.
    pub(crate) fn finish_rebuild(&mut self, out: &mut Outputs, rebuilt: Rebuilt) -> InsertOutcome {
        let (Header { slot, number, .. }, id) = (**rebuilt.header, rebuilt.header.id());
        let Some(state) = self.slots.get_mut(&slot) else { return InsertOutcome::Spare };
        let set = state.get_mut(number, id).filter(|set| matches!(set.stage, Stage::Rebuilding));
        let Some(set) = set else { return InsertOutcome::Spare };
        set.stage = Stage::empty();
        let outcome = set.advance(|partial, _| partial.take_back(out, rebuilt));
        if matches!(outcome, InsertOutcome::Rebuilt(..)) {
            self.slabs.note_rebuilt(set.header.len as usize);
        }
        state.note_outcome(number, id, &outcome);
        outcome
    }

    /// The lowest number of `slot` of which the waves have [delivered](SetState::is_delivered) no set.
    pub(crate) fn first_undelivered(&self, slot: Slot) -> usize {
        self.slots.get(&slot).map_or(0, |state| state.delivered_below)
    }

    /// Whether a last set of `slot` is known, and a set has been rebuilt for every number up to it.
    pub(crate) fn has_every_set(&self, slot: Slot) -> bool {
        self.slots.get(&slot).is_some_and(SlotState::has_every_set)
    }

    /// Each of the [`slots`](Self::slots), and whether the waves have delivered every set up to a last one.
    pub(crate) fn deliveries(&self) -> impl Iterator<Item = (Slot, bool)> {
        let is_delivered = |it: &SlotState| it.is_ended && it.delivered_below == it.places.len();
        self.slots.iter().map(move |(&slot, state)| (slot, is_delivered(state)))
    }

    /// The slots that a tree has [fed](Self::fed_by_tree) within `time` before `now`.
    pub(crate) fn lately_fed(&self, now: Time, time: Duration) -> impl Iterator<Item = Slot> {
        self.slots.iter().filter(move |(_, it)| now < it.fed_by_tree + time).map(|(&slot, _)| slot)
    }

    /// Adds a whole shred to its set.
    pub fn insert_whole(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        route: Route,
        shred: VerifiedShred,
    ) -> InsertOutcome {
        let state = self.slots.entry(shred.signed_header().slot).or_default();
        if shred.signed_header().last {
            state.last_set_seen.get_or_insert(env.now);
        }
        let (set, index) = (state.entry(&shred), shred.index());
        if !route.is_repair() {
            set.begun = set.begun.min(env.now);
        }
        let Header { slot, number, .. } = **set.header;
        let place = Place { slot, number, set: set.header.id(), index };
        let outcome = set.insert(route, index, |partial, header| {
            partial.insert_verified(env, out, header, shred)
        });
        state.note_use(env, place, route, &outcome);
        outcome
    }

    /// Adds a bare shred whose MAC has not been checked, if its set is known and will take it so (I7).
    pub(crate) fn insert_unvetted(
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
    pub(crate) fn insert_vetted(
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
        let (Place { slot, number, set, index }, route) = (bare.shred.place, Route::Tree(bare.map));
        let state = self.slots.get_mut(&slot)?;
        let set = state
            .get_mut(number, set)
            .filter(|set| usize::from(index) < set.header.shape.total())?;
        if matches!(&set.stage, Stage::PartialSet(partial) if !accepts(partial)) {
            return None;
        }
        let outcome = set.insert(route, index, |partial, header| {
            partial.insert_bare(env, out, &self.slabs, header, bare, vetted_from)
        });
        state.note_use(env, bare.shred.place, route, &outcome);
        Some(outcome).filter(|it| !matches!(it, InsertOutcome::Rebuilding))
    }

    /// Notes that `shred` has come directly from its leader.
    pub(crate) fn note_direct(&mut self, shred: &VerifiedShred) {
        self.slots.entry(shred.signed_header().slot).or_default().entry(shred).is_direct = true;
    }

    /// Takes in a set that this node made as leader.
    pub fn adopt(&mut self, now: Time, coded: &CodedSet) {
        let state = self.slots.entry(coded.header().slot).or_default();
        state.fed_by_tree = now;
        state.entry(&coded.shred(0)).stage = Stage::Writing;
        state.note_whole();
    }

    /// Notes that this node's own sets of `slot` are still leaving, which takes seconds on a slow link.
    pub fn note_sent(&mut self, now: Time, slot: Slot) {
        self.slots.entry(slot).and_modify(|state| state.fed_by_tree = now);
    }

    /// The blocks of `slot` that are whole, and have not been claimed.
    pub fn unclaimed(&self, slot: Slot) -> impl Iterator<Item = BlockInfo> {
        let ends = self.sets(slot).filter(|set| set.header.last && !set.claimed);
        ends.filter_map(move |last| Some(self.slots[&slot].block(last)?.0))
    }

    /// Claims such a block, and returns its sets in order.
    pub(crate) fn claim(&mut self, block: BlockRef) -> Option<Vec<SetId>> {
        let last = self.find(block.slot, None, block.id.into()).filter(|set| !set.claimed)?;
        let (_, sets) = self.slots[&block.slot].block(last)?;
        let state = self.slots.get_mut(&block.slot)?;
        for (number, &id) in (0..).zip(&sets) {
            state.get_mut(number, id).expect("the block was made of these").claimed = true;
        }
        Some(sets)
    }

    /// Whether every set of `block` has been rebuilt.
    pub fn has_all_sets(&self, block: BlockRef) -> bool {
        let last = self.find(block.slot, None, block.id.into());
        last.is_some_and(|last| self.slots[&block.slot].block(last).is_some())
    }

    /// Whether any shred that a block was built from had been asked for.
    pub fn was_repaired(&self, block: BlockRef) -> bool {
        let last = self.find(block.slot, None, block.id.into());
        last.is_none_or(|last| self.slots[&block.slot].chain(last).any(|set| set.repaired))
    }

    /// Whether any shred that a block was built from came in a later wave.
    pub fn needed_later_wave(&self, block: BlockRef) -> bool {
        let last = self.find(block.slot, None, block.id.into());
        last.is_some_and(|last| self.slots[&block.slot].chain(last).any(|set| set.later_wave))
    }

    /// Notes that the store has a set, and returns the sets by which its version now reaches further.
    pub fn stored(&mut self, header: &Header, id: SetId) -> Vec<(u16, SetId)> {
        let mut available = Vec::new();
        let Some(state) = self.slots.get_mut(&header.slot) else { return available };
        if let Some(set) = state.get_mut(header.number, id).filter(|set| set.stage.is_whole()) {
            set.stage = Stage::Stored;
        }
        for number in header.number..state.places.len() as u16 {
            let follows_on = |set: &&SetState| {
                let reached = |earlier: &SetState| matches!(earlier.stage, Stage::Available);
                matches!(set.stage, Stage::Stored)
                    && (number == 0 || state.before(set).is_some_and(reached))
            };
            let versions = state.places[usize::from(number)].iter();
            let ids = Vec::from_iter(versions.filter(follows_on).map(|set| set.header.id()));
            if ids.is_empty() {
                break;
            }
            for set in ids {
                state.get_mut(number, set).expect("it was just found").stage = Stage::Available;
                available.push((number, set));
            }
        }
        available
    }

    /// Starts a set afresh, since the store does not have it after all.
    pub fn reset_set(&mut self, slot: Slot, number: u16, id: SetId) {
        self.slots.entry(slot).and_modify(|state| state.reset(number, id, false));
    }

    /// The slots in which other leaders' unfinished blocks take any memory.
    pub(crate) fn unfinished(&self, env: &Env) -> Vec<Unfinished> {
        let bytes = |set: &SetState| match &set.stage {
            Stage::PartialSet(partial) => partial.len() * MAX_DATAGRAM_BYTES,
            Stage::Invalid => 0,
            _ => set.header.len as usize,
        };
        let slots = self.slots.iter().filter_map(|(&slot, state)| {
            let mut sets = state.sets().filter(|set| !set.claimed).peekable();
            let is_arriving = env.now < state.touched + PROMISED_WITHIN;
            Some(Unfinished {
                slot,
                signer: sets.peek()?.header.signer,
                bytes: sets.map(bytes).sum(),
                has_waves: has_waves(env, slot) || is_arriving,
                is_being_repaired: is_arriving && state.touched > state.fed_by_tree,
            })
        });
        slots.filter(|it| it.bytes > 0 && it.signer != env.public_key).collect()
    }

    /// Empties the sets of `slot` that no block has claimed.
    pub(crate) fn begin_afresh(&mut self, slot: Slot) {
        let sets = self.sets(slot).filter(|it| !it.claimed && !matches!(it.stage, Stage::Invalid));
        for (number, id) in Vec::from_iter(sets.map(|it| (it.header.number, it.header.id()))) {
            self.reset_set(slot, number, id);
        }
    }

    /// Starts a set afresh, since the disk has no room for it. The rest of its wave is not kept:
    /// those shreds are too few to rebuild it, and would wait in memory until the slot is forgotten.
    pub fn decline_set(&mut self, slot: Slot, number: u16, id: SetId) {
        self.slots.entry(slot).and_modify(|state| state.reset(number, id, true));
    }

    /// Forgets the slots that `doomed` picks. Returns those with a set that no block claimed.
    pub fn forget(&mut self, doomed: impl Fn(Slot) -> bool) -> Vec<Slot> {
        self.abandon(|&slot, _| doomed(slot))
    }

    /// Forgets the slots that are over, unless they are unfinished and repair is bringing more.
    /// A slot also stays while it is `pinned`. Returns the forgotten slots with a set that no block claimed.
    pub(crate) fn sweep(&mut self, env: &Env, pinned: &BTreeSet<Slot>) -> Vec<Slot> {
        let (now, schedule) = (env.now, env.schedule());
        let over = |&slot: &Slot, state: &mut SlotState| {
            let finished = || {
                state.sets().all(|set| set.claimed) && now > state.touched + FINISHED_SLOT_TIMEOUT
            };
            let is_over = !schedule.live(slot).contains(&now) && !pinned.contains(&slot);
            is_over && (now > state.touched + UNFINISHED_BLOCK_TIMEOUT || finished())
        };
        let unfinished = self.abandon(over);
        self.limit_leftovers(env);
        self.slabs.sweep();
        unfinished
    }

    fn abandon(&mut self, doomed: impl FnMut(&Slot, &mut SlotState) -> bool) -> Vec<Slot> {
        let gone = self.slots.extract_if(.., doomed);
        let unfinished = gone.filter(|(_, state)| state.sets().any(|set| !set.claimed));
        unfinished.map(|(slot, _)| slot).collect()
    }

    /// Empties the partial sets of the slots that have been idle longest, so that the rest hold under
    /// two blocks. Slots whose waves may still be running are neither counted nor touched.
    fn limit_leftovers(&mut self, env: &Env) {
        let block_shreds = env.cluster.largest_block_bytes().div_ceil(PAYLOAD_BYTES);
        self.keep_shreds(block_shreds.max(FEWEST_LEFTOVER_SHREDS), |slot| !has_waves(env, slot));
    }

    /// The same for all slots, so that the rest take about `room` bytes. The latest to have had a shred is kept.
    pub fn shrink_to(&mut self, room: usize) {
        self.keep_shreds((room / MAX_DATAGRAM_BYTES).max(1), |_| true);
    }

    /// Among the slots that are `counted`, empties all but the latest to have had shreds, which hold `room` of them.
    fn keep_shreds(&mut self, mut room: usize, counted: impl Fn(Slot) -> bool) {
        let mut slots = Vec::from_iter(self.slots.iter_mut().filter(|(slot, _)| counted(**slot)));
        slots.sort_by_key(|(_, state)| Reverse(state.touched));
        for (_, state) in slots {
            if room == 0 {
                state.partial_sets().for_each(|partial| *partial = PartialSet::default());
            }
            room = room.saturating_sub(state.partial_sets().map(|partial| partial.len()).sum());
        }
    }
}
