//! The one verdict on each slot's first wave, from which everything that a node learns follows.
//!
//! Trees are deterministic, so shortly after a slot a node can work out who owed it each shred: the
//! tree's head, and its relay if this node was a leaf. A shred that was refused because its relay garbles
//! counts as not delivered.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::{MAX_SHREDS, Slot};

use crate::ingest::assembly::{Assembly, SetState};
use crate::policy::{JUDGE_AFTER, UNKNOWN_ROUND_TRIP};
use crate::relay::maps::RelayMaps;
use crate::stripes::Stripes;
use crate::tree::WaveTrees;

/// Judging costs a search of the tree for each shred, so a large block's sets are sampled.
const MOST_SETS_JUDGED: usize = 24;

/// Slots fall due nearly in order, so only this many of the hundreds that may wait with lanes are looked at.
const OLDEST_LOOKED_AT: usize = 16;

/// One shred that this node should have been sent.
pub(crate) struct Owed {
    /// Those who had to pass it on, leaving out the leader and this node.
    pub(crate) head: Option<ValidatorIndex>,
    pub(crate) relay: Option<ValidatorIndex>,
    pub(crate) has_arrived: bool,
}

/// How one slot's first wave served this node.
pub struct SlotOutcome {
    pub(crate) slot: Slot,
    /// A sample of the first wave's shreds. It is empty if the wave had no announced map, or if a later slot
    /// was judged first.
    pub(crate) owed: Vec<Owed>,
}

impl SlotOutcome {
    /// A slot says nothing of the network if it is judged on fewer shreds than this.
    const FEWEST_SHREDS: usize = 100;

    /// The share of the first wave that arrived, if it was large enough to tell.
    pub(crate) fn delivery(&self) -> Option<f32> {
        let arrived = self.owed.iter().filter(|shred| shred.has_arrived).count();
        (self.owed.len() >= Self::FEWEST_SHREDS).then(|| arrived as f32 / self.owed.len() as f32)
    }
}

/// The live slots of which a wave has brought shreds.
#[derive(Default)]
pub struct Judge {
    waiting: BTreeMap<Slot, Waiting>,
    /// When the next of those is due, and which it is.
    next: Option<(Time, Slot)>,
    judged: BTreeSet<Slot>,
}

struct Waiting {
    /// When its wave should have ended, and when its latest set was seen.
    end: Time,
    latest_set: Time,
}

impl Judge {
    /// Notes that a wave has brought a set of `slot`.
    pub fn set_seen(&mut self, env: &Env, slot: Slot) {
        if env.schedule().live(slot).contains(&env.now)
            && env.schedule().end(slot) < Time::NEVER
            && !self.judged.contains(&slot)
        {
            // A wave that seems to have begun late, perhaps because this node's clock is ahead, is given as long as any other.
            let end_by_wave = env.now + env.cluster.clock().slot_len - UNKNOWN_ROUND_TRIP / 2;
            let (end, latest_set) = (env.schedule().end(slot).max(end_by_wave), env.now);
            self.waiting.entry(slot).or_insert(Waiting { end, latest_set }).latest_set = env.now;
            self.find_next();
        }
    }

    pub fn wake_at(&self) -> Time {
        self.next.map_or(Time::NEVER, |(due, _)| due)
    }

    /// A wave that has been slowed down lasts until its last set.
    fn find_next(&mut self) {
        let due = |(&slot, it): (_, &Waiting)| (it.end.max(it.latest_set) + JUDGE_AFTER, slot);
        self.next = self.waiting.iter().take(OLDEST_LOOKED_AT).map(due).min();
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.waiting.retain(|&slot, _| !doomed(slot));
        self.judged.retain(|&slot| !doomed(slot));
        self.find_next();
    }

    /// Judges the slot that is due, unless its leader has made that meaningless.
    pub(crate) fn judge_next(
        &mut self,
        env: &Env,
        assembly: &Assembly,
        maps: &mut RelayMaps,
    ) -> Option<SlotOutcome> {
        let (_, slot) = self.next?;
        self.waiting.remove(&slot)?;
        self.find_next();
        // Hostile leaders could hold scattered slots back, and have them count against a relay as if in a row.
        let is_in_turn = self.judged.last().is_none_or(|&latest| latest < slot);
        self.judged.insert(slot);
        let sets = Vec::from_iter(assembly.sets(slot));
        // Relays send each index for one version only, so a leader that signs two would frame them.
        if sets.is_empty()
            || sets.windows(2).any(|pair| pair[0].header.number == pair[1].header.number)
        {
            return None;
        }
        let trees =
            maps.trees(env, slot, RelayMapId::FIRST_WAVE).zip(env.me).filter(|_| is_in_turn);
        Some(SlotOutcome {
            slot,
            owed: match trees {
                Some((trees, me)) => shreds_owed(trees, me, &sets),
                None if is_in_turn && env.cluster.uses_stripes() => {
                    stripes_owed(env, &maps.stripes, &sets)
                }
                None => Vec::new(),
            },
        })
    }
}

/// The sets by which relays are judged. One that came directly may have been given to none of them.
fn sample<'a>(sets: &[&'a SetState]) -> impl Iterator<Item = &'a SetState> {
    sets.iter().copied().step_by(sets.len().div_ceil(MOST_SETS_JUDGED)).filter(|it| !it.is_direct)
}

/// Nothing says how many shreds a leader sent by stripes, but it sent all those before the last that came.
fn stripes_owed(env: &Env, stripes: &Stripes, sets: &[&SetState]) -> Vec<Owed> {
    let owed = sample(sets).flat_map(|set| {
        let last = (0..=u8::MAX).rfind(|&it| set.arrived.contains(it)).unwrap_or(0);
        (0..last).map(move |index| Owed {
            head: None,
            relay: stripes.debtor(env, (set.header.slot, set.header.number, index)),
            has_arrived: set.arrived.contains(index),
        })
    });
    owed.collect()
}

fn shreds_owed(trees: &WaveTrees, me: ValidatorIndex, sets: &[&SetState]) -> Vec<Owed> {
    // Finding those who owed a shred takes two searches, and many sampled shreds share a tree.
    let (mut owed, mut found) = (Vec::new(), [None; MAX_SHREDS]);
    for set in sample(sets) {
        for index in trees.first_wave_indices(&set.header) {
            let key @ (_, band) = trees.tree_key(set.header.number, index);
            let found = &mut found[usize::from(band)];
            found.take_if(|(of, _)| *of != key);
            let (_, debtors) = found.get_or_insert_with(|| {
                let tree = trees.tree(set.header.number, index);
                let parent = tree.parent(me).filter(|&parent| parent != trees.leader());
                (key, parent.map(|parent| (tree.head(), parent)))
            });
            owed.extend(debtors.map(|(head, parent)| Owed {
                head: Some(head).filter(|&head| head != trees.leader()),
                relay: Some(parent).filter(|&parent| parent != head),
                has_arrived: set.arrived.contains(index),
            }));
        }
    }
    owed
}
