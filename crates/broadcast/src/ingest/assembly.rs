//! The core's table of sets, and the blocks that they make. It has headers and bitmaps, and no set's bytes.
//!
//! It follows the plane's [reports](kestrel_plane::Report), and decides when sets leave memory, by [orders](Order) that the
//! caller takes to the plane. Everything is keyed by set id, so versions of a slot are never combined (I3). One shred of each
//! set stays here, to make a proof with if a conflicting version appears.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{MAX_DATAGRAM_BYTES, Route};
use kestrel_plane::{Arrivals, Holding, Order, Progress, SetKey};
use kestrel_shred::{
    BlockInfo, BlockRef, CodedSet, Header, PAYLOAD_BYTES, PublicKey, SetId, Shred, SignedHeader,
    Slot, VerifiedHeader, VerifiedShred,
};

use crate::policy::PROMISED_WITHIN;

/// How long an unfinished block that is being repaired is kept without a new shred.
const UNFINISHED_BLOCK_TIMEOUT: Duration = ms(10_000);

/// How long a slot whose sets all belong to stored blocks is kept after its last useful shred.
const FINISHED_SLOT_TIMEOUT: Duration = ms(1000);

/// An overloaded node gets a part of every set. Once the waves are over, it keeps such parts until
/// they add up to the shreds of the largest block, or to this many if that is more.
const FEWEST_LEFTOVER_SHREDS: usize = 8192;

/// How far a set has got.
#[derive(Clone, Copy)]
pub enum Stage {
    /// It is short of shreds, and the plane holds these.
    Partial(Holding),
    /// It has had enough shreds, and has yet to pass its check.
    Rebuilding,
    /// Its bytes have been given to the layer above. The number tells this time from any other at which it became whole.
    Whole(u64),
    Invalid,
}

/// What the core knows of a set. It reads as the set's [`Arrivals`] too.
pub struct SetState {
    pub header: VerifiedHeader,
    pub stage: Stage,
    pub witness: VerifiedShred,
    arrivals: Arrivals,
    /// Whether the layer above has taken a block that includes it.
    claimed: bool,
    /// Whether the layer above has ever handed it back, to be gathered [only when asked for](Regather::WhenAsked).
    only_asked: bool,
}

impl Deref for SetState {
    type Target = Arrivals;

    fn deref(&self) -> &Arrivals {
        &self.arrivals
    }
}

impl SetState {
    pub(crate) fn is_whole(&self) -> bool {
        matches!(self.stage, Stage::Whole(_))
    }

    /// Whether the waves have done their part: it is whole, or it was and takes no more from them.
    pub(crate) fn is_delivered(&self) -> bool {
        self.only_asked || self.is_whole()
    }

    fn holding(&self) -> Option<Holding> {
        if let Stage::Partial(holding) = self.stage { Some(holding) } else { None }
    }
}

/// From which shreds a set is gathered again, after the layer above has dropped it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Regather {
    /// From any. Partners are told that it is lacking.
    AtOnce,
    /// Only from those that repair asks for. The rest of its wave would be too few to rebuild it, and would wait in
    /// memory until the slot is forgotten.
    WhenAsked,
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
}

impl SlotState {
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

    fn sets(&self) -> impl DoubleEndedIterator<Item = &SetState> {
        self.places.iter().flatten()
    }

    /// Notes that the sets that are short are to lose their shreds, and returns whether there are any.
    fn empty_partial_sets(&mut self) -> bool {
        let partial = self.places.iter_mut().flatten().filter(|set| set.holding().is_some());
        partial.map(|set| set.stage = Stage::Partial(Holding::default())).count() > 0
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
                stage: Stage::Partial(Holding::default()),
                witness: shred.clone(),
                arrivals: Arrivals::default(),
                claimed: false,
                only_asked: false,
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
        let chain = Vec::from_iter(self.chain(last).take_while(|set| set.is_whole()));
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
    /// How many times a set has become whole.
    completions: u64,
    /// These and all other orders of the core. The inline shard's next turn drains them, and each sweep has one.
    orders: VecDeque<Order>,
}

impl Assembly {
    /// The checked header of the set that `shred` claims to be of, if that set is known.
    pub fn header_of(&self, shred: &Shred) -> Option<&VerifiedHeader> {
        let header = shred.signed_header();
        Some(&self.slots.get(&header.slot)?.get(header.number, header.id())?.header)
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

    /// The blocks of `slots` that the layer above has claimed, and that the node still `lacks`.
    pub fn blocks_being_written(
        &self,
        slots: impl std::ops::RangeBounds<Slot>,
        lacks: impl Fn(BlockRef) -> bool + Copy,
    ) -> impl Iterator<Item = BlockInfo> {
        self.slots.range(slots).flat_map(move |(_, state)| {
            let ends =
                state.sets().filter(move |it| it.claimed && it.header.block().is_some_and(lacks));
            ends.filter_map(|last| Some(state.block(last)?.0))
        })
    }

    /// How many sets with this number are known in `slot`.
    pub fn versions(&self, slot: Slot, number: u16) -> usize {
        self.place(slot, number).len()
    }

    /// The known versions of a set.
    pub(crate) fn place(&self, slot: Slot, number: u16) -> &[SetState] {
        let place = self.slots.get(&slot).and_then(|state| state.places.get(usize::from(number)));
        place.map_or(&[], Vec::as_slice)
    }

    /// The set that `set` follows in its block, if it is known.
    pub(crate) fn before(&self, set: &SetState) -> Option<&SetState> {
        self.slots.get(&set.header.slot)?.before(set)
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

    pub(crate) fn order(&mut self, order: Order) {
        self.orders.push_back(order);
    }

    pub(crate) fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    /// The next thing for the plane.
    pub(crate) fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    /// Adds a set that has just been let in. Its shard may take a moment to report how that came about.
    pub(crate) fn note_seen(&mut self, env: &Env, route: Route, shred: &VerifiedShred) {
        let (set, mut arrivals) = (SetKey::of(shred.signed_header()), Arrivals::default());
        arrivals.note_whole(env.now, route);
        arrivals.note_use(env, set.slot, route);
        self.slots.entry(set.slot).or_default().entry(shred);
        self.note_progress(Progress { set, arrivals, holding: Some(Holding::default()) });
    }

    pub(crate) fn note_progress(&mut self, Progress { set, arrivals, holding }: Progress) {
        let Some(state) = self.slots.get_mut(&set.slot) else { return };
        let Some(set) = state.get_mut(set.number, set.id) else { return };
        set.arrivals = arrivals;
        if matches!(set.stage, Stage::Partial(_) | Stage::Rebuilding) {
            set.stage = holding.map_or(Stage::Rebuilding, Stage::Partial);
        }
        if set.header.last {
            state.last_set_seen = state.last_set_seen.into_iter().chain([arrivals.seen]).min();
        }
        state.touched = state.touched.max(arrivals.touched);
        state.fed_by_tree = state.fed_by_tree.max(arrivals.fed_by_tree);
    }

    /// Notes that the plane has rebuilt a set. Returns whether the table still has the set, and did not have it whole.
    pub(crate) fn note_rebuilt(&mut self, header: &SignedHeader) -> bool {
        self.completions += 1;
        self.close(header, Stage::Whole(self.completions)).is_some()
    }

    /// The same for a set that is badly coded.
    pub(crate) fn note_invalid(&mut self, header: &SignedHeader) -> bool {
        self.close(header, Stage::Invalid).is_some()
    }

    fn close(&mut self, header: &SignedHeader, stage: Stage) -> Option<()> {
        let state = self.slots.get_mut(&header.slot)?;
        // A report that has crossed an order to forget or reopen the set may be followed by a second.
        state.get_mut(header.number, header.id()).filter(|set| !set.is_whole())?.stage = stage;
        state.note_whole();
        Some(())
    }

    /// Takes in a set that this node made as leader.
    pub(crate) fn adopt(&mut self, now: Time, coded: &CodedSet) {
        let witness = coded.shred(0);
        self.slots.entry(coded.header().slot).or_default().entry(&witness);
        self.note_rebuilt(coded.header());
        self.note_sent(now, coded.header().slot);
        self.orders.push_back(Order::Adopt(witness.header()));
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

    /// Starts a set afresh, whatever its stage, since the layer above does not have it after all.
    pub(crate) fn reopen(&mut self, key @ SetKey { slot, number, id }: SetKey, how: Regather) {
        let Some(state) = self.slots.get_mut(&slot) else { return };
        let Some(set) = state.get_mut(number, id) else { return };
        let only_asked = set.only_asked || how == Regather::WhenAsked;
        (set.stage, set.claimed) = (Stage::Partial(Holding::default()), false);
        set.only_asked = only_asked;
        state.whole_below = state.whole_below.min(number.into());
        state.delivered_below = state.delivered_below.min(number.into());
        state.note_whole();
        self.orders.push_back(Order::Reopen { set: key, only_asked });
    }

    /// The slots in which other leaders' unfinished blocks take any memory.
    pub(crate) fn unfinished(&self, env: &Env) -> Vec<Unfinished> {
        let bytes = |set: &SetState| match &set.stage {
            Stage::Partial(holding) => holding.shreds * MAX_DATAGRAM_BYTES,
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
        for set in Vec::from_iter(sets.map(|it| SetKey::of(&it.header))) {
            self.reopen(set, Regather::AtOnce);
        }
    }

    /// Forgets the slots that `doomed` picks. Returns those with a set that no block claimed.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) -> Vec<Slot> {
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
        unfinished
    }

    fn abandon(&mut self, doomed: impl FnMut(&Slot, &mut SlotState) -> bool) -> Vec<Slot> {
        let gone = self.slots.extract_if(.., doomed);
        let gone = gone.inspect(|&(slot, _)| self.orders.push_back(Order::Forget(slot)));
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
    pub(crate) fn shrink_to(&mut self, room: usize) {
        self.keep_shreds((room / MAX_DATAGRAM_BYTES).max(1), |_| true);
    }

    /// Among the slots that are `counted`, empties all but the latest to have had shreds, which hold `room` of them.
    fn keep_shreds(&mut self, mut room: usize, counted: impl Fn(Slot) -> bool) {
        let mut slots = Vec::from_iter(self.slots.iter_mut().filter(|(slot, _)| counted(**slot)));
        slots.sort_by_key(|(_, state)| Reverse(state.touched));
        for (&slot, state) in slots {
            if room == 0 && state.empty_partial_sets() {
                self.orders.push_back(Order::Empty(slot));
            }
            let held = state.sets().filter_map(SetState::holding);
            room = room.saturating_sub(held.map(|it| it.shreds).sum());
        }
    }
}
