//! The trees of the live slots' waves, as far as their maps are known.
//!
//! Laying trees out takes time in proportion to the members. So it waits until they are needed, and is done once for the core and all its shards.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use kestrel_link::io::env::Env;
use kestrel_link::wire::relay_map::{RelayMap, RelayMapId, RelayMapPart};
use kestrel_shred::Slot;

use crate::tree::compute::TreeCompute;
use crate::tree::{WaveTrees, fixed_map};

type FixedTrees = BTreeMap<(Slot, RelayMapId), Arc<WaveTrees>>;

/// A first wave's map, of which every part has come.
struct SignedMap {
    parts: Vec<RelayMapPart>,
    /// The inner `None` marks a malformed map.
    trees: OnceLock<Option<Arc<WaveTrees>>>,
}

/// The maps in a [`View`](crate::View). A clone answers as it did when it was made, whatever happens to the original.
#[derive(Clone)]
pub struct KnownMaps {
    pub compute: Arc<dyn TreeCompute>,
    signed: Arc<BTreeMap<Slot, Arc<SignedMap>>>,
    /// The slots whose leaders are known to have signed two maps.
    contested: Arc<BTreeSet<Slot>>,
    /// The trees of the [fixed](fixed_map) maps that anyone has needed. Each holder locks it once for a wave.
    fixed: Arc<Mutex<FixedTrees>>,
}

impl KnownMaps {
    pub fn new(compute: Arc<dyn TreeCompute>) -> Self {
        let (signed, contested, fixed) = Default::default();
        Self { compute, signed, contested, fixed }
    }

    /// Takes all the parts of the first wave's map of `slot`.
    pub fn insert(&mut self, slot: Slot, parts: Vec<RelayMapPart>) {
        let map = SignedMap { parts, trees: OnceLock::new() };
        Arc::make_mut(&mut self.signed).insert(slot, Arc::new(map));
    }

    pub fn set_contested(&mut self, slot: Slot, is_contested: bool) {
        match is_contested {
            true => Arc::make_mut(&mut self.contested).insert(slot),
            false => Arc::make_mut(&mut self.contested).remove(&slot),
        };
    }

    /// Forgets the slots that `doomed` picks.
    pub fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        Arc::make_mut(&mut self.signed).retain(|&slot, _| !doomed(slot));
        Arc::make_mut(&mut self.contested).retain(|&slot| !doomed(slot));
        // A shard that still has the old view may add trees by an old epoch, so it is left the old table.
        let mut fixed = self.lock_fixed().clone();
        fixed.retain(|&(slot, _), _| !doomed(slot));
        self.fixed = Arc::new(Mutex::new(fixed));
    }

    fn lock_fixed(&self) -> MutexGuard<'_, FixedTrees> {
        self.fixed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lay_out_fixed(&self, env: &Env, slot: Slot, id: RelayMapId) -> Option<Arc<WaveTrees>> {
        if !env.schedule().live(slot).contains(&env.now) || env.signer(slot).is_err() {
            return None;
        }
        Some(match self.lock_fixed().entry((slot, id)) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let map = fixed_map(&env.cluster, slot, id)?;
                new.insert(self.compute.trees(&env.cluster, slot, id, &map)).clone()
            }
        })
    }
}

/// One thread's way to the trees. It holds at most [`RelayMapId::COUNT`] for each live slot.
#[derive(Clone)]
pub struct Waves {
    pub known: KnownMaps,
    fixed: FixedTrees,
    /// The slots in which a parent has sent this node a shred under the default map.
    default_map_used: BTreeSet<Slot>,
}

impl Waves {
    pub fn new(known: KnownMaps) -> Self {
        Self { known, fixed: BTreeMap::new(), default_map_used: BTreeSet::new() }
    }

    /// The trees of a wave, if its slot is live and its map is whole and well formed.
    pub fn trees(&mut self, env: &Env, slot: Slot, id: RelayMapId) -> Option<&Arc<WaveTrees>> {
        if id != RelayMapId::FIRST_WAVE {
            return Some(match self.fixed.entry((slot, id)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self.known.lay_out_fixed(env, slot, id)?),
            });
        }
        let SignedMap { parts, trees } = &**self.known.signed.get(&slot)?;
        let lay_out = || {
            let map = RelayMap::from_parts(parts.iter(), env.cluster.epoch(slot).members().len())?;
            Some(self.known.compute.trees(&env.cluster, slot, id, &map))
        };
        trees.get_or_init(lay_out).as_ref()
    }

    /// Whether the leader of `slot` is known to have signed two maps under `id`.
    pub(crate) fn is_contested(&self, slot: Slot, id: RelayMapId) -> bool {
        id == RelayMapId::FIRST_WAVE && self.known.contested.contains(&slot)
    }

    /// Notes that a parent has sent a shred of `slot` under the default map. Returns whether that is news.
    pub fn note_default_map(&mut self, slot: Slot) -> bool {
        self.default_map_used.insert(slot)
    }

    /// The map under which the first wave of `slot` is being sent, as far as this node can tell.
    /// Anyone can label a shred with the default map, so that counts only if no other is known.
    pub fn first_wave_id(&mut self, env: &Env, slot: Slot) -> RelayMapId {
        let is_default_used = self.default_map_used.contains(&slot);
        match self.trees(env, slot, RelayMapId::FIRST_WAVE) {
            None if is_default_used => RelayMapId::DEFAULT,
            _ => RelayMapId::FIRST_WAVE,
        }
    }

    /// Forgets what this holder has kept of the slots that `doomed` picks.
    pub fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.fixed.retain(|&(slot, _), _| !doomed(slot));
        self.default_map_used.retain(|&slot| !doomed(slot));
    }
}
