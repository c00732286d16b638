//! What this node has lately seen of the relays, itself included.
//!
//! The record is kept only for the [operator](kestrel_link::peer_table): no decision reads it. It is written
//! once or twice a slot, from what the protocol has worked out anyway.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::{PublicKey, Slot};
use rustc_hash::FxHashMap;

use crate::tree::WaveTrees;
use crate::tree::summary::FirstWaveSummary;

const MINUTE_NANOS: u64 = 60_000_000_000;

/// The counts of one minute.
#[derive(Default)]
pub struct Tally {
    minute: u64,
    /// The shreds that each validator owed this node, and those that arrived.
    pub shreds: FxHashMap<ValidatorIndex, (u32, u32)>,
    /// These three are as in [`RelayStanding`](kestrel_link::peer_table::RelayStanding).
    pub waves: u32,
    pub with_duty: u32,
    pub passed_over: u32,
}

/// Whom the members' reports demoted when this node planned the first wave of `slot`.
pub struct Demotions {
    pub slot: Slot,
    pub at: Time,
    pub keys: BTreeSet<PublicKey>,
}

#[derive(Default)]
pub struct RelayRecord {
    /// The latest first wave that this node has sent, or has had shreds of.
    pub trees: Option<Arc<WaveTrees>>,
    latest_first_wave: Option<FirstWaveSummary>,
    pub demotions: Option<Demotions>,
    /// The latest even minute, and the latest odd one. Together they outlast a suspicion, during which a
    /// relay owes nothing, and so they still show its cause.
    tallies: [Tally; 2],
}

impl RelayRecord {
    /// The tally of the running minute.
    pub(crate) fn tally(&mut self, now: Time) -> &mut Tally {
        let minute = now.0 / MINUTE_NANOS;
        let tally = &mut self.tallies[(minute % 2) as usize];
        if tally.minute != minute {
            *tally = Tally { minute, ..Tally::default() };
        }
        tally
    }

    /// The tallies of the running minute and of the one before.
    pub fn recent(&self, now: Time) -> impl Iterator<Item = &Tally> {
        self.tallies.iter().filter(move |tally| tally.minute + 1 >= now.0 / MINUTE_NANOS)
    }

    /// How far back the [recent](Self::recent) tallies go.
    pub fn reach(now: Time) -> Duration {
        Duration::from_nanos(MINUTE_NANOS + now.0 % MINUTE_NANOS)
    }

    /// Notes a first wave that this node has sent, or has had shreds of.
    pub fn note_first_wave(&mut self, env: &Env, trees: &Arc<WaveTrees>) {
        // A slot that is not live may be from the future of a wrong clock.
        let stays = |latest: &FirstWaveSummary| {
            latest.slot >= trees.slot() && env.schedule().live(latest.slot).contains(&env.now)
        };
        if !self.latest_first_wave.as_ref().is_some_and(stays) {
            self.latest_first_wave = Some(FirstWaveSummary::new(&env.cluster, trees, env.me));
            self.trees = Some(trees.clone());
        }
    }

    /// Notes a first wave that this node has sent by stripes. Only its leader knows its rate.
    pub(crate) fn note_own_first_wave(&mut self, summary: FirstWaveSummary) {
        self.latest_first_wave = Some(summary);
    }

    /// Notes, by rank, whom this node has demoted for the first wave of `slot`.
    pub(crate) fn note_demotions(&mut self, env: &Env, slot: Slot, demoted: &[bool]) {
        let members = env.cluster.epoch(slot).members().iter().zip(demoted);
        let keys = members.filter(|(_, it)| **it).map(|(it, _)| *env.cluster.key(it.index));
        self.demotions = Some(Demotions { slot, at: env.now, keys: keys.collect() });
    }

    pub fn latest_first_wave(&self) -> Option<&FirstWaveSummary> {
        self.latest_first_wave.as_ref()
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.tallies.iter_mut().for_each(|tally| _ = tally.shreds.remove(&peer));
        self.trees.take_if(|trees| trees.zone_of(peer).is_some());
    }
}
