//! The broadcast of one slot's block: its first wave, its later waves, and at last any ancestor that
//! many validators turn out to lack.

use std::sync::Arc;

use kestrel_shred::{BlockRef, CodedSet, SecretKey, Slot};

use super::liveness::probes::Probes;
use super::publication::{Feed, Publication};
use super::routing::{self, FirstWavePlan};
use super::send::ancestor_wave;
use super::send::announcement::Announcement;
use super::send::first_wave::FirstWave;
use super::send::later_waves::LaterWaves;
use super::send::spare_capacity::{Acks, Planning, SpareCapacityQueue};
use crate::chain::forks::Forks;
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::io::query::{Lookup, Query};
use crate::rate_limiter::RateLimiter;
use crate::relay::maps::RelayMaps;
use crate::time::Time;
use crate::wire::relay_map::RelayMapId;

/// What all of a leader's broadcasts share.
pub(super) struct Shared<'a> {
    pub key: &'a SecretKey,
    pub probes: &'a Probes,
    pub maps: &'a mut RelayMaps,
    pub forks: &'a Forks,
    pub first_wave_pace: &'a mut RateLimiter,
    pub spare_capacity_pace: &'a mut RateLimiter,
    /// The size of the largest recent block, if this node has completed any since it started.
    pub recent_block_bytes: Option<usize>,
}

enum Stage {
    FirstWave(FirstWave),
    LaterWaves(BlockRef, LaterWaves),
    /// The store has been asked for an ancestor. These are its sets, once it has answered.
    ReadingAncestor(Option<Vec<Arc<CodedSet>>>),
    AncestorWave(SpareCapacityQueue),
    Finished,
}

pub(super) struct Broadcast {
    slot: Slot,
    stage: Stage,
    /// By rank: the relays that were voted out of the first wave.
    demoted: Vec<bool>,
    pub(super) acks: Acks,
}

impl Broadcast {
    /// Plans the first wave of `slot`, and queues the announcement of its relay map.
    /// `block_bytes` is the length that the block is expected to have, if it has been begun.
    pub(super) fn new(
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        block_bytes: Option<usize>,
        shared: &mut Shared,
    ) -> Self {
        // Validators keep the first map that they get under an id. A process that started this late
        // may have had a predecessor that announced one, so it uses the default map.
        let is_too_young =
            env.started + Announcement::lead_time(env, slot) >= env.schedule().start(slot);
        // Without notice of the slot, the announcement holds up the block. It must then cost the link
        // less than the block does, and rest on fresh measurements (S6).
        let is_worthwhile = env.schedule().follows_wall_clock()
            || (shared.probes.loss(env.now).is_some()
                && block_bytes >= Some(Announcement::expected_bytes(env, slot)));
        let (plan, id, announcement) =
            if is_too_young || !is_worthwhile || !env.cluster.settings().relay_maps {
                (FirstWavePlan::without_measurements(env, slot), RelayMapId::DEFAULT, None)
            } else {
                let plan =
                    routing::plan_first_wave(env, slot, shared.probes, shared.recent_block_bytes);
                plan.count(out);
                let parts =
                    plan.map.sign(env.cluster.id(), shared.key, slot, RelayMapId::FIRST_WAVE);
                shared.maps.insert_own(&parts);
                let members = env.cluster.epoch(slot).members().iter().zip(&plan.map.members);
                let recipients =
                    members.filter(|(it, role)| role.zone().is_some() && Some(it.index) != env.me);
                let announcement =
                    Announcement::new(out, parts, recipients.map(|(it, _)| it.index).collect());
                (plan, RelayMapId::FIRST_WAVE, Some(announcement))
            };
        let stage = Stage::FirstWave(FirstWave::new(env, slot, id, &plan, announcement));
        Self { slot, stage, demoted: plan.demoted, acks: Acks::default() }
    }

    /// Whether the first wave is over.
    pub(super) fn has_sent_block(&self) -> bool {
        !matches!(self.stage, Stage::FirstWave(_))
    }

    /// Takes the sets of the ancestor that the store was asked for, the last set first.
    pub(super) fn ancestor_read(&mut self, sets: Vec<Arc<CodedSet>>) {
        if let Stage::ReadingAncestor(awaited) = &mut self.stage {
            *awaited = Some(sets);
        }
    }

    /// Sends what is due, and adds the sets that it has had signed to `signed`. `publication` is the
    /// block, if it may be signed by now. Returns when to go on.
    pub(super) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        shared: &mut Shared,
        mut publication: Option<&mut Publication>,
        signed: &mut Vec<Arc<CodedSet>>,
    ) -> Option<Time> {
        let Self { slot, demoted, acks, .. } = self;
        let mut planning =
            Planning { key: shared.key, probes: shared.probes, maps: shared.maps, acks, demoted };
        loop {
            self.stage = match &mut self.stage {
                Stage::FirstWave(wave) => {
                    let go_on = wave.send(env, out, shared.first_wave_pace);
                    let Some(publication) = publication.as_mut().filter(|_| go_on.is_none()) else {
                        return go_on;
                    };
                    if let Feed::Signed(block) = publication.feed {
                        publication.feed = Feed::Over;
                        wave.report(env, out);
                        out.emit(Event::Sent(block));
                        Stage::LaterWaves(block, LaterWaves::new(env, *slot, wave.take_sets()))
                    } else {
                        let sets = publication.sign_next(env, out);
                        sets.first()?;
                        wave.push(env, out, &sets, publication.waiting_sets(env));
                        signed.extend(sets);
                        continue;
                    }
                }
                Stage::LaterWaves(block, waves) => {
                    match waves.tick(env, out, shared.spare_capacity_pace, &mut planning) {
                        Some(go_on) => return Some(go_on),
                        None => read_lacked_ancestor(env, out, shared.forks, *block, acks),
                    }
                }
                Stage::ReadingAncestor(sets) => Stage::AncestorWave(ancestor_wave::plan(
                    env,
                    out,
                    *slot,
                    &mut planning,
                    sets.as_ref()?,
                )),
                Stage::AncestorWave(wave) => {
                    match wave.send(env, out, *slot, shared.spare_capacity_pace) {
                        Some(go_on) => return Some(go_on),
                        None => Stage::Finished,
                    }
                }
                Stage::Finished => return None,
            };
        }
    }
}

/// Asks the store for the ancestor of `block` that many validators lack, if there is one.
fn read_lacked_ancestor(
    env: &Env,
    out: &mut Outputs,
    forks: &Forks,
    block: BlockRef,
    acks: &Acks,
) -> Stage {
    let lacked = ancestor_wave::widely_lacked(env, block.slot, acks);
    let (Some(me), Some(ancestor)) =
        (env.me, lacked.and_then(|slot| forks.ancestor_in(block, slot)))
    else {
        return Stage::Finished;
    };
    out.query(Query { peer: me, lookup: Lookup::Ancestor { of: block.slot, ancestor } });
    Stage::ReadingAncestor(None)
}
