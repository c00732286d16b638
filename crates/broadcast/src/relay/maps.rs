//! The relay maps of the live slots, and the trees that follow from them.
//!
//! A part of a map is taken from anyone, if the transport key of the slot's leader signed it. The first
//! part under each number stands.
//!
//! A leader could sign each relay a first wave's map of its own, in which that relay has all the
//! duty, and so have them all flood one victim. So each node shows that map to a few peers, and a
//! node that sees two relays no more of the wave (R4). This also brings the map to most nodes that
//! missed it. Packets are lost, so a node goes on showing the map for as long as it relays under it.
//!
//! All other maps are [fixed](fixed_map), and a signed one under their ids is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::signature_budget::SignatureBudget;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::relay_map::{RelayMap, RelayMapId, RelayMapPart};
use kestrel_shred::Slot;

use crate::relay_record::RelayRecord;
use crate::stripes::Stripes;
use crate::tree::compute::TreeCompute;
use crate::tree::{WaveTrees, fixed_map};

/// Even a map that does not compress has room for this many members in each part.
const MEMBERS_PER_PART: usize = 512;
/// How many peers are shown each first wave's map.
const COMPARE_WITH: usize = 2;

#[derive(Default)]
struct KnownMap {
    /// By number. The list has the length that the first part to arrive gave.
    parts: Vec<Option<RelayMapPart>>,
    /// They are laid out when they are first needed. The inner `None` marks a malformed map.
    trees: Option<Option<Arc<WaveTrees>>>,
    contest: Option<Contest>,
}

/// The evidence that a leader has signed two maps under one id.
struct Contest {
    parts: [RelayMapPart; 2],
    /// The peers that have been sent both. Without this, two nodes would answer each other for ever.
    told: BTreeSet<ValidatorIndex>,
}

impl Contest {
    fn tell(&mut self, env: &Env, out: &mut Outputs, peer: ValidatorIndex) {
        if self.told.insert(peer) {
            for part in &self.parts {
                out.send_message(env, peer, &Message::RelayMap(part.clone()));
            }
        }
    }
}

impl KnownMap {
    /// A known part that cannot belong to the same map as `part`.
    fn rival_of(&self, part: &RelayMapPart) -> Option<&RelayMapPart> {
        let mut known = self.parts.iter().flatten();
        known.find(|it| it.count != part.count || (it.number == part.number && *it != part))
    }

    fn is_whole(&self) -> bool {
        self.parts.iter().all(Option::is_some)
    }
}

/// Holds at most [`RelayMapId::COUNT`] maps for each live slot.
pub struct RelayMaps {
    /// These take the place of the maps, if the cluster uses them.
    pub(crate) stripes: Stripes,
    pub(crate) compute: Arc<dyn TreeCompute>,
    pub(crate) record: RelayRecord,
    maps: BTreeMap<(Slot, RelayMapId), KnownMap>,
}

impl RelayMaps {
    pub(crate) fn new(compute: Arc<dyn TreeCompute>) -> Self {
        Self {
            stripes: Stripes::new(compute.clone()),
            compute,
            record: RelayRecord::default(),
            maps: BTreeMap::new(),
        }
    }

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
        let is_signed = part.id == RelayMapId::FIRST_WAVE && !env.cluster.uses_stripes();
        if env.now >= live.end || count > most_parts || !is_signed {
            return Err(DropReason::Unsolicited);
        }
        if let Some(contest) = self.maps.get_mut(&name).and_then(|map| map.contest.as_mut()) {
            contest.tell(env, out, from);
        }
        let known = self.maps.get(&name);
        let rival = known.and_then(|map| map.rival_of(&part)).cloned();
        let is_new =
            known.is_none_or(|map| map.parts.len() == count && map.parts[number].is_none());
        let is_conflict = rival.is_some() && known.is_some_and(|map| map.contest.is_none());
        if !is_new && !is_conflict {
            return Ok(false);
        }
        let leader = env.cluster.map_signer(part.slot).ok_or(DropReason::NoEpoch)?;
        signatures.check(env, out, from, || part.verify(env.cluster.id(), &leader))?;
        let map = self.maps.entry(name).or_default();
        if let Some(rival) = rival.filter(|_| is_conflict) {
            out.count(Counter::ConflictingRelayMaps);
            let contest = Contest { parts: [rival, part.clone()], told: BTreeSet::new() };
            map.contest.insert(contest).tell(env, out, from);
            show_to_peers(env, out, part);
            return Ok(false);
        }
        show_to_peers(env, out, part.clone());
        map.parts.resize(count, None);
        map.parts[number] = Some(part);
        Ok(map.is_whole())
    }

    /// Whether the leader of `slot` is known to have signed two maps under `id`.
    pub(crate) fn is_contested(&self, slot: Slot, id: RelayMapId) -> bool {
        self.maps.get(&(slot, id)).is_some_and(|map| map.contest.is_some())
    }

    /// Shows the first wave's map of `slot` to some more peers.
    pub(crate) fn show_again(&self, env: &Env, out: &mut Outputs, slot: Slot) {
        for part in self.parts(slot, RelayMapId::FIRST_WAVE) {
            show_to_peers(env, out, part.clone());
        }
    }

    /// Keeps a map that this node has signed as leader, for peers that miss the announcement.
    pub(crate) fn insert_own(&mut self, parts: &[RelayMapPart]) {
        let known =
            KnownMap { parts: parts.iter().cloned().map(Some).collect(), ..KnownMap::default() };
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
        let is_fixed = id != RelayMapId::FIRST_WAVE;
        let is_live = || env.schedule().live(slot).contains(&env.now) && env.signer(slot).is_ok();
        let known = match is_fixed && !self.maps.contains_key(&(slot, id)) && is_live() {
            true => self.maps.entry((slot, id)).or_default(),
            false => self.maps.get_mut(&(slot, id)).filter(|map| map.is_whole())?,
        };
        let KnownMap { parts, trees, .. } = known;
        let lay_out = || {
            let members = env.cluster.epoch(slot).members().len();
            let map = match fixed_map(&env.cluster, slot, id) {
                Some(map) => map,
                None => RelayMap::from_parts(parts.iter().flatten(), members)?,
            };
            Some(self.compute.trees(&env.cluster, slot, id, &map))
        };
        trees.get_or_insert_with(lay_out).as_ref()
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.maps.retain(|&(slot, _), _| !doomed(slot));
        self.stripes.forget(doomed);
    }
}

fn show_to_peers(env: &Env, out: &mut Outputs, part: RelayMapPart) {
    let body = Message::RelayMap(part).encode();
    for _ in 0..COMPARE_WITH {
        if let Some(peer) = out.any_peer(env) {
            out.send(env, peer, body.clone());
        }
    }
}
