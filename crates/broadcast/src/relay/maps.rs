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
//! All other maps are [fixed](crate::tree::fixed_map), and a signed one under their ids is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::signature_budget::SignatureBudget;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::relay_map::{RelayMapId, RelayMapPart};
use kestrel_plane::Notice;
use kestrel_plane::relay::maps::{KnownMaps, Waves};
use kestrel_plane::stripes::Seats;
use kestrel_shred::Slot;

use crate::relay_record::RelayRecord;
use crate::stripes::Stripes;
use crate::tree::WaveTrees;
use crate::tree::compute::TreeCompute;

/// Even a map that does not compress has room for this many members in each part.
const MEMBERS_PER_PART: usize = 512;
/// How many peers are shown each first wave's map.
const COMPARE_WITH: usize = 2;

#[derive(Default)]
struct KnownMap {
    /// By number. The list has the length that the first part to arrive gave.
    parts: Vec<Option<RelayMapPart>>,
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

/// Holds at most one signed map for each live slot.
pub struct RelayMaps {
    /// These take the place of the maps, if the cluster uses them.
    pub(crate) stripes: Stripes,
    pub(crate) compute: Arc<dyn TreeCompute>,
    pub(crate) record: RelayRecord,
    maps: BTreeMap<(Slot, RelayMapId), KnownMap>,
    waves: Waves,
    /// Whether the maps have changed since the plane was last given a view.
    has_changed: bool,
}

impl RelayMaps {
    pub(crate) fn new(compute: Arc<dyn TreeCompute>) -> Self {
        Self {
            stripes: Stripes::new(compute.clone()),
            waves: Waves::new(KnownMaps::new(compute.clone())),
            has_changed: false,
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
            self.change().set_contested(part.slot, true);
            show_to_peers(env, out, part);
            return Ok(false);
        }
        show_to_peers(env, out, part.clone());
        map.parts.resize(count, None);
        map.parts[number] = Some(part);
        let whole = map.is_whole().then(|| map.parts.iter().flatten().cloned().collect());
        Ok(whole.map(|parts| self.change().insert(name.0, parts)).is_some())
    }

    fn change(&mut self) -> &mut KnownMaps {
        self.has_changed = true;
        &mut self.waves.known
    }

    /// What the plane is to route by.
    pub(crate) fn routes(&mut self) -> (KnownMaps, Seats) {
        self.has_changed = false;
        (self.waves.known.clone(), self.stripes.seats())
    }

    /// Whether the latest [routes](Self::routes) are out of date.
    pub(crate) fn has_changed(&self) -> bool {
        self.has_changed || self.stripes.has_changed()
    }

    /// Acts on what the plane's router has to say.
    pub(crate) fn hear(&mut self, env: &Env, out: &mut Outputs, notice: Notice) {
        match notice {
            Notice::DefaultMapUsed(slot) => _ = self.waves.note_default_map(slot),
            Notice::ShowMap(slot) => {
                for part in self.parts(slot, RelayMapId::FIRST_WAVE) {
                    show_to_peers(env, out, part.clone());
                }
            }
            Notice::EchoWanted(slot) => self.stripes.join_near_panel(slot),
        }
    }

    /// Keeps a map that this node has signed as leader, for peers that miss the announcement.
    pub(crate) fn insert_own(&mut self, parts: &[RelayMapPart]) {
        let known =
            KnownMap { parts: parts.iter().cloned().map(Some).collect(), ..KnownMap::default() };
        self.maps.insert((parts[0].slot, parts[0].id), known);
        self.change().set_contested(parts[0].slot, false);
        self.change().insert(parts[0].slot, parts.to_vec());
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
        self.waves.trees(env, slot, id)
    }

    /// The trees of the first wave of `slot`, under its own map or the default one.
    pub(crate) fn first_wave(&mut self, env: &Env, slot: Slot) -> Option<&Arc<WaveTrees>> {
        let id = self.waves.first_wave_id(env, slot);
        self.waves.trees(env, slot, id)
    }

    /// Forgets the slots that `doomed` picks.
    pub(crate) fn forget(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.maps.retain(|&(slot, _), _| !doomed(slot));
        self.change().forget(&doomed);
        self.waves.forget(&doomed);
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
