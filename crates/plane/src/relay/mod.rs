//! Sending shreds on down their trees.
//!
//! A shred is relayed at most once in each wave, whichever version of the slot it is of, and only
//! when it comes from its parent in the tree or is rebuilt here (R1, R2). So nobody can make this
//! node send more than its duty, or send in a loop. `queue` decides when the packets leave,
//! and [`run`] which of them leave together.

pub mod forward;
pub mod maps;
mod queue;
mod recipients;
pub mod run;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::port::Port;
use kestrel_link::time::Time;
use kestrel_link::wire::class::Width;
use kestrel_link::wire::packet::Route;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{CodedSet, Slot, VerifiedShred};

use self::forward::children_owed;
use self::maps::Waves;
use self::queue::{Inflow, Origin, RelayQueue, Wave};
use self::recipients::RecipientBudgets;
use self::run::{MAX_WAITING, Pause};
use crate::router::{Notice, Position, Router, Shared, UnknownMap};
use crate::tree::WaveTrees;
use crate::tree::compute::TreeCompute;
use crate::view::View;

/// A node shows the first wave's map again whenever it has relayed this many more shreds under it. So the
/// more harm a map of its own could do, the sooner it finds out (R4).
const SHREDS_BETWEEN_COMPARISONS: usize = 256;

/// Some indices of each set of a slot, by set number. The coding rule bounds those numbers.
#[derive(Clone, Default)]
struct Indices(Vec<ShredBitmap>);

impl Indices {
    /// Returns whether the index is new.
    fn insert(&mut self, number: u16, index: u8) -> bool {
        let number = usize::from(number);
        self.0.resize(self.0.len().max(number + 1), ShredBitmap::default());
        self.0[number].insert(index)
    }

    fn add_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), ShredBitmap::default());
        self.0.iter_mut().zip(&other.0).for_each(|(own, theirs)| own.add_all(theirs));
    }

    fn contains(&self, number: u16, index: u8) -> bool {
        self.0.get(usize::from(number)).is_some_and(|indices| indices.contains(index))
    }
}

#[derive(Default)]
struct WaveRelay {
    /// The shreds that have been sent or queued.
    relayed: Indices,
    /// How many have come from a parent, and how many have been rebuilt here.
    passed_on: usize,
    rebuilt: usize,
    queue: RelayQueue,
}

/// The shreds that have been queued under the first lap's name, by the wave down whose trees they go. That is the lap
/// itself, or the first wave for those that were rebuilt from later waves (R3).
#[derive(Clone, Default)]
struct AsFirstLap(BTreeMap<RelayMapId, (Arc<WaveTrees>, Indices)>);

impl AsFirstLap {
    /// Notes one more, and returns the members to which another wave has taken it under that name (R2).
    fn note(
        &mut self,
        (id, trees): (RelayMapId, &Arc<WaveTrees>),
        me: ValidatorIndex,
        shred: &VerifiedShred,
    ) -> BTreeSet<ValidatorIndex> {
        let (number, index) = (shred.signed_header().number, shred.index());
        let earlier = self.0.values().filter(|(_, sent)| sent.contains(number, index));
        let served = earlier.flat_map(|(trees, _)| children_owed(trees, me, shred));
        let served = served.map(|child| child.validator).collect();
        let (_, sent) = self.0.entry(id).or_insert_with(|| (trees.clone(), Indices::default()));
        sent.insert(number, index);
        served
    }
}

#[derive(Default)]
struct SlotRelay {
    waves: BTreeMap<RelayMapId, WaveRelay>,
    as_first_lap: AsFirstLap,
}

/// What has one budget of bytes a second, across all its waves and versions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Slot(Slot),
    /// Consensus may open slots at any rate, so a leader's slots must share a budget (S6). Those that
    /// have ended share another, since their waves take the rate that the running ones leave spare.
    Leader {
        leader: ValidatorIndex,
        is_running: bool,
    },
}

impl Account {
    fn of(env: &Env, wave: Wave) -> Self {
        let (slot, leader) = (wave.charged_slot(env), wave.trees.leader());
        match env.schedule().has_fixed_rate() {
            true => Self::Slot(slot),
            false => Self::Leader { leader, is_running: env.now < env.schedule().end(slot) },
        }
    }
}

impl SlotRelay {
    fn without_queues(&self) -> Self {
        let copy =
            |wave: &WaveRelay| WaveRelay { relayed: wave.relayed.clone(), ..WaveRelay::default() };
        let waves = self.waves.iter().map(|(&id, wave)| (id, copy(wave))).collect();
        Self { waves, as_first_lap: self.as_first_lap.clone() }
    }

    fn has_relayed(&self, id: RelayMapId, number: u16, index: u8) -> bool {
        self.waves.get(&id).is_some_and(|wave| wave.relayed.contains(number, index))
    }

    /// Queues a shred that this node owes, and returns how many of its wave have now come from parents.
    fn pass_on(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        (id, trees): (RelayMapId, &Arc<WaveTrees>),
        me: ValidatorIndex,
        shred: &VerifiedShred,
    ) -> usize {
        let wave = self.waves.entry(id).or_default();
        let is_first = wave.relayed.insert(shred.signed_header().number, shred.index());
        assert!(is_first, "R2: a shred is relayed once in each wave");
        out.count(Counter::RelayedShreds);
        wave.passed_on += 1;
        let served = match id == RelayMapId::later_wave(0) {
            true => self.as_first_lap.note((id, trees), me, shred),
            false => BTreeSet::new(),
        };
        let of = Wave { slot: shred.signed_header().slot, id, trees, me };
        wave.queue.push(env, out, of, shred.clone(), Origin::Parent, served);
        wave.passed_on
    }

    fn waiting(&self) -> usize {
        self.waves.values().map(|wave| wave.queue.waiting()).sum()
    }
}

#[derive(Default)]
struct Budgets {
    /// At most one entry for each live slot, or two for each validator.
    inflows: BTreeMap<Account, Inflow>,
    recipients: RecipientBudgets,
}

/// One wave's way to the budgets. They are locked only for a moment at a time.
struct Purse<'a> {
    budgets: &'a Shared<Budgets>,
    account: Account,
    compute: &'a dyn TreeCompute,
}

impl Purse<'_> {
    fn with_inflow<T>(&self, draw: impl FnOnce(&mut Inflow) -> T) -> T {
        draw(self.budgets.lock().inflows.entry(self.account).or_default())
    }
}

/// What has been relayed in the live slots, and what is waiting to be.
pub(crate) struct TreeRouter {
    maps: Waves,
    compute: Arc<dyn TreeCompute>,
    slots: BTreeMap<Slot, SlotRelay>,
    /// Those of them that may have anything queued. Short slots are live in their hundreds.
    busy: BTreeSet<Slot>,
    budgets: Shared<Budgets>,
    /// This shard's part of [`SHREDS_BETWEEN_COMPARISONS`].
    between_comparisons: usize,
    pause: Pause,
    wake_at: Time,
}

impl TreeRouter {
    pub(crate) fn new(view: &View) -> Self {
        Self {
            maps: Waves::new(view.maps.clone()),
            compute: view.maps.compute.clone(),
            slots: BTreeMap::new(),
            busy: BTreeSet::new(),
            budgets: Shared::default(),
            between_comparisons: SHREDS_BETWEEN_COMPARISONS,
            pause: Pause::default(),
            wake_at: Time::NEVER,
        }
    }

    /// Has what was just queued leave at the end of the pause, and keeps the queues within their bound.
    /// The slot with the most shreds waiting gives way, so that a leader crowds out only its own.
    fn note_queued(&mut self, env: &Env, out: &mut dyn Port, slot: Slot) {
        self.wake_at = self.wake_at.min(self.pause.end(env.now));
        self.busy.insert(slot);
        while self.busy.iter().map(|it| self.slots[it].waiting()).sum::<usize>() > MAX_WAITING {
            let fullest = self.slots.values_mut().max_by_key(|state| state.waiting());
            let waves = &mut fullest.expect("shreds are waiting").waves;
            let latest = waves.values_mut().rfind(|wave| wave.queue.waiting() > 0);
            latest.expect("the slot has the most").queue.drop_newest(out);
        }
    }
}

impl Router for TreeRouter {
    fn sibling(&self, view: &View, width: Width) -> Box<dyn Router> {
        let between_comparisons = SHREDS_BETWEEN_COMPARISONS / width.get();
        let slots =
            self.slots.iter().map(|(&slot, state)| (slot, state.without_queues())).collect();
        let (budgets, maps) = (self.budgets.clone(), self.maps.clone());
        Box::new(Self { budgets, between_comparisons, slots, maps, ..Self::new(view) })
    }

    fn learn_from(&mut self, sibling: &dyn Any) {
        let sibling: &Self = sibling.downcast_ref().expect("siblings are of one kind");
        for (&slot, theirs) in &sibling.slots {
            let SlotRelay { waves, as_first_lap } = self.slots.entry(slot).or_default();
            for (&id, wave) in &theirs.waves {
                waves.entry(id).or_default().relayed.add_all(&wave.relayed);
            }
            for (&id, (trees, sent)) in &theirs.as_first_lap.0 {
                as_first_lap
                    .0
                    .entry(id)
                    .or_insert_with(|| (trees.clone(), Indices::default()))
                    .1
                    .add_all(sent);
            }
        }
    }

    fn follow(&mut self, view: &View) {
        self.maps.known = view.maps.clone();
    }

    fn may_owe(&mut self, env: &Env, route: Route, (slot, number, index): Position) -> bool {
        let Some((_, id)) = route.wave(slot) else { return false };
        let (Some(me), Some(trees)) = (env.me, self.maps.trees(env, slot, id)) else { return true };
        let has_relayed = |state: &SlotRelay| state.has_relayed(id, number, index);
        trees.tree(number, index).has_duty(me) && !self.slots.get(&slot).is_some_and(has_relayed)
    }

    fn relay(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        (from, route): (ValidatorIndex, Route),
        shred: &VerifiedShred,
    ) -> Result<Option<Notice>, UnknownMap> {
        let (header, index) = (shred.signed_header(), shred.index());
        let (Some(me), Some((slot, id))) = (env.me, route.wave(header.slot)) else {
            return Ok(None);
        };
        if !env.schedule().live(slot).contains(&env.now) || self.maps.is_contested(slot, id) {
            return Ok(None);
        }
        // The entry shows that a wave has come, even if its shreds have become spare by the time that its map does.
        let (state, mut notice) = (self.slots.entry(slot).or_default(), None);
        let trees = self.maps.trees(env, slot, id).ok_or(UnknownMap(id))?;
        // Finding the parent takes a search, so it is left out for a shred that this node only keeps.
        let tree = trees.tree(header.number, index);
        let is_from_parent = || tree.parent(me) == Some(from);
        let is_by_default = id == RelayMapId::DEFAULT && is_from_parent();
        if tree.has_duty(me) && !state.has_relayed(id, header.number, index) && is_from_parent() {
            let passed_on = state.pass_on(env, out, (id, trees), me, shred);
            self.note_queued(env, out, slot);
            if id == RelayMapId::FIRST_WAVE && passed_on.is_multiple_of(self.between_comparisons) {
                notice = Some(Notice::ShowMap(slot));
            }
        }
        if is_by_default && self.maps.note_default_map(slot) {
            notice = Some(Notice::DefaultMapUsed(slot));
        }
        Ok(notice)
    }

    /// Queues the first wave's shreds of a rebuilt set that this node owed and never got (R3). This
    /// is what stops loss from compounding with depth.
    fn relay_rebuilt(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        coded: &CodedSet,
        first_wave_sufficed: bool,
    ) -> Option<Notice> {
        let origin = if first_wave_sufficed {
            Origin::RebuiltFromFirstWave
        } else {
            Origin::RebuiltFromLaterWaves
        };
        let (header, slot) = (coded.header(), coded.header().slot);
        let id = self.maps.first_wave_id(env, slot);
        let (me, state) = (env.me?, self.slots.get_mut(&slot)?);
        if self.maps.is_contested(slot, id) {
            return None;
        }
        let trees = self.maps.trees(env, slot, id)?;
        let wave = state.waves.entry(id).or_default();
        let before = wave.rebuilt;
        for index in trees.first_wave_indices(header) {
            if trees.tree(header.number, index).has_duty(me)
                && wave.relayed.insert(header.number, index)
            {
                out.count(Counter::RelayedRebuiltShreds);
                wave.rebuilt += 1;
                let shred = coded.shred(index);
                let served = match first_wave_sufficed {
                    true => BTreeSet::new(),
                    false => state.as_first_lap.note((id, trees), me, &shred),
                };
                wave.queue.push(env, out, Wave { slot, id, trees, me }, shred, origin, served);
            }
        }
        let is_time_to_compare =
            wave.rebuilt / self.between_comparisons > before / self.between_comparisons;
        if wave.rebuilt > before {
            self.note_queued(env, out, slot);
        }
        (id == RelayMapId::FIRST_WAVE && is_time_to_compare).then_some(Notice::ShowMap(slot))
    }

    fn expects(
        &mut self,
        env: &Env,
        (from, id): (ValidatorIndex, RelayMapId),
        (slot, number, index): Position,
    ) -> Result<bool, UnknownMap> {
        // Under two maps a garbler would be the parent for twice as many indices.
        let is_superseded = id == RelayMapId::DEFAULT
            && self.maps.trees(env, slot, RelayMapId::FIRST_WAVE).is_some();
        let trees = self.maps.trees(env, slot, id).ok_or(UnknownMap(id))?;
        Ok(env.me.and_then(|me| trees.tree(number, index).parent(me)) == Some(from)
            && !is_superseded)
    }

    fn wake_at(&self) -> Time {
        self.wake_at
    }

    /// Sends what waits: first waves before later ones, and old slots before new.
    fn send(&mut self, env: &Env, out: &mut dyn Port) {
        self.wake_at = Time::NEVER;
        let Some(me) = env.me else { return };
        let mut waiting = Vec::new();
        self.busy.retain(|&slot| {
            let waves = self.slots[&slot].waves.iter().filter(|(_, wave)| !wave.queue.is_empty());
            let before = waiting.len();
            waiting.extend(waves.map(|(&id, _)| (id.is_later_wave(), slot, id)));
            waiting.len() > before
        });
        waiting.sort_unstable();
        for (_, slot, id) in waiting {
            let wave = self.slots.get_mut(&slot).and_then(|it| it.waves.get_mut(&id));
            let queue = &mut wave.expect("it was just found").queue;
            if self.maps.is_contested(slot, id) {
                *queue = RelayQueue::default();
            } else if let Some(trees) = self.maps.trees(env, slot, id) {
                let wave = Wave { slot, id, trees, me };
                let (budgets, account) = (&self.budgets, Account::of(env, wave));
                let purse = Purse { budgets, account, compute: &*self.compute };
                let due = queue.send_due(env, out, wave, &purse, &mut self.pause);
                self.wake_at = self.wake_at.min(due);
            }
        }
    }

    fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.budgets
            .lock()
            .inflows
            .retain(|it, _| !matches!(*it, Account::Leader { leader, .. } if leader == peer));
    }

    fn forget(&mut self, doomed: &dyn Fn(Slot) -> bool) {
        self.maps.forget(doomed);
        self.slots.retain(|&slot, _| !doomed(slot));
        self.busy.retain(|&slot| !doomed(slot));
        self.budgets
            .lock()
            .inflows
            .retain(|account, _| !matches!(*account, Account::Slot(slot) if doomed(slot)));
    }
}
