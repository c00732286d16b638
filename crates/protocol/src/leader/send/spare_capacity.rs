//! What the later waves and the ancestor wave have in common: they go through heads that are drawn
//! from the whole world, and they use only the capacity that first waves leave spare.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_shred::{SecretKey, Slot};
use rustc_hash::FxHashMap;

use super::announcement::Announcement;
use super::batch::{Destination, Pacing, SendBatch};
use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::{IP_UDP_BYTES, Outputs};
use crate::leader::liveness::probes::Probes;
use crate::rate_limiter::RateLimiter;
use crate::relay::maps::RelayMaps;
use crate::relay::queue::SPARE_CAPACITY_BACKLOG;
use crate::time::Time;
use crate::tree::pace;
use crate::wire::feedback::Ack;
use crate::wire::packet::MAX_DATAGRAM_BYTES;
use crate::wire::relay_map::{RelayMap, RelayMapId};

/// What a whole shred takes on a link.
pub(super) const PACKET_BYTES: usize = MAX_DATAGRAM_BYTES + IP_UDP_BYTES;

/// The latest acknowledgement of one slot from each validator that has sent one.
#[derive(Default)]
pub(in crate::leader) struct Acks(FxHashMap<ValidatorIndex, Ack>);

impl Acks {
    pub(in crate::leader) fn insert(&mut self, from: ValidatorIndex, ack: Ack) {
        let latest = self.0.entry(from).or_default();
        if ack.count() >= latest.count() {
            *latest = ack;
        }
    }

    pub(super) fn get(&self, validator: ValidatorIndex) -> Option<&Ack> {
        self.0.get(&validator)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Ack> {
        self.0.values()
    }

    pub(super) fn lacks(&self, validator: ValidatorIndex, set: usize) -> bool {
        self.get(validator).is_none_or(|ack| !ack.has(set))
    }
}

/// What planning a wave draws on.
pub(in crate::leader) struct Planning<'a> {
    pub key: &'a SecretKey,
    pub probes: &'a Probes,
    pub maps: &'a mut RelayMaps,
    pub acks: &'a Acks,
    /// By rank: the relays that were voted out of the first wave.
    pub demoted: &'a [bool],
}

/// One wave's announcement and shreds, as they wait for the link.
#[derive(Default)]
pub(in crate::leader) struct SpareCapacityQueue {
    announcement: Option<Announcement>,
    pub(super) batches: VecDeque<SendBatch>,
}

impl SpareCapacityQueue {
    /// Signs a wave's map and queues it for the heads, who are the only ones that need it.
    pub(super) fn announce(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        planning: &mut Planning,
        (slot, id): (Slot, RelayMapId),
        map: &RelayMap,
    ) -> Destination {
        let trees = env.compute.trees(&env.cluster, slot, id, map);
        let members = env.cluster.epoch(slot).members().iter().zip(&trees.duty().head_chance);
        let heads = members.filter(|(_, chance)| **chance > 0).map(|(member, _)| member.index);
        let parts = map.sign(env.cluster.id(), planning.key, slot, id);
        planning.maps.insert_own(&parts);
        self.announcement = Some(Announcement::new(out, parts, heads.collect()));
        Destination::Trees(id, trees)
    }

    /// Sends what the link and the pace allow. Returns when to go on, if anything is left.
    pub(in crate::leader) fn send(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        limiter: &mut RateLimiter,
    ) -> Option<Time> {
        if let Some(go_on) = self.announcement.as_mut().and_then(|it| it.send(env, out)) {
            return Some(go_on);
        }
        let (time_per_shred, backlog) = (time_per_shred(env, slot), SPARE_CAPACITY_BACKLOG);
        Pacing { limiter, time_per_shred, backlog }.send(env, out, &mut self.batches)
    }
}

/// The pace at which a recipient may be sent whole shreds of a slot that has ended.
pub(super) fn time_per_shred(env: &Env, slot: Slot) -> Duration {
    pace::spare_rate(&env.cluster, slot).time_for(PACKET_BYTES)
}
