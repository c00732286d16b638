//! The relay maps of the live slots, and the trees that follow from them.
//!
//! A part of a map is taken from anyone, if the slot's leader signed it. The first part under each
//! number stands. A leader that signs two maps under one id spoils only its own slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_shred::Slot;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::io::signature_budget::SignatureBudget;
use crate::tree::{WaveTrees, default_map};
use crate::wire::relay_map::{RelayMap, RelayMapId, RelayMapPart};

/// Even a map that does not compress has room for this many members in each part.
const MEMBERS_PER_PART: usize = 1024;

#[derive(Default)]
struct KnownMap {
    /// By number. The list has the length that the first part to arrive gave.
    parts: Vec<Option<RelayMapPart>>,
    /// They are laid out when they are first needed. The inner `None` marks a malformed map.
    trees: Option<Option<Arc<WaveTrees>>>,
}

impl KnownMap {
    fn is_whole(&self) -> bool {
        self.parts.iter().all(Option::is_some)
    }
}

/// Holds at most [`RelayMapId::COUNT`] maps for each live slot.
#[derive(Default)]
pub(crate) struct RelayMaps {
    maps: BTreeMap<(Slot, RelayMapId), KnownMap>,
}

impl RelayMaps {
    /// Takes one part of a map (R4). Returns whether that has made the map whole.
    pub(crate) fn learn(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        signatures: &mut SignatureBudget,
        from: ValidatorIndex,
        part: RelayMapPart,
    ) -> Result<bool, DropReason> {
        let (live, name) = (env.schedule().live(part.slot), (part.slot, part.id));
        if env.now < live.start {
            return Err(DropReason::Early);
        }
        let (number, count) = (usize::from(part.number), usize::from(part.count));
        let most_parts = env.cluster.epoch(part.slot).members().len().div_ceil(MEMBERS_PER_PART);
        if env.now >= live.end || count > most_parts {
            return Err(DropReason::Unsolicited);
        }
        let is_settled = |map: &KnownMap| map.parts.len() != count || map.parts[number].is_some();
        if self.maps.get(&name).is_some_and(is_settled) {
            return Ok(false);
        }
        let leader = env.signer(part.slot)?;
        signatures.check(env, out, from, || part.verify(env.cluster.id(), &leader))?;
        let map = self.maps.entry(name).or_default();
        map.parts.resize(count, None);
        map.parts[number] = Some(part);
        Ok(map.is_whole())
    }

    /// Keeps a map that this node has signed as leader, for peers that miss the announcement.
    pub(crate) fn insert_own(&mut self, parts: &[RelayMapPart]) {
        let known = KnownMap { parts: parts.iter().cloned().map(Some).collect(), trees: None };
        self.maps.insert((parts[0].slot, parts[0].id), known);
    }

    /// The parts of a map that this node has.
    pub(crate) fn parts(&self, slot: Slot, id: RelayMapId) -> impl Iterator<Item = &RelayMapPart> {
        self.maps.get(&(slot, id)).into_iter().flat_map(|map| map.parts.iter().flatten())
    }

    /// The trees of a wave, if its slot is live and its map is whole and well formed.
    pub(crate) fn trees(
        &mut self,
        env: &Env,
        slot: Slot,
        id: RelayMapId,
    ) -> Option<&Arc<WaveTrees>> {
        let is_default = id == RelayMapId::DEFAULT;
        let is_live = || env.schedule().live(slot).contains(&env.now) && env.signer(slot).is_ok();
        let known = match is_default && !self.maps.contains_key(&(slot, id)) && is_live() {
            true => self.maps.entry((slot, id)).or_default(),
            false => self.maps.get_mut(&(slot, id)).filter(|map| map.is_whole())?,
        };
        let KnownMap { parts, trees } = known;
        let lay_out = || {
            let members = env.cluster.epoch(slot).members().len();
            let map = match is_default {
                true => default_map(&env.cluster, slot),
                false => RelayMap::from_parts(parts.iter().flatten(), members)?,
            };
            Some(env.compute.trees(&env.cluster, slot, id, &map))
        };
        trees.get_or_insert_with(lay_out).as_ref()
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.maps.retain(|&(slot, _), _| !doomed(slot));
    }
}
