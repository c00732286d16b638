//! What this node has lately seen of the relays, itself included.
//!
//! The record is kept only for the [operator](crate::peer_table): no decision reads it. It is written
//! once or twice a slot, from what the protocol has worked out anyway.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::{PublicKey, Slot};
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::time::Time;
use crate::tree::WaveTrees;

const MINUTE_NANOS: u64 = 60_000_000_000;

/// The counts of one minute.
#[derive(Default)]
pub(crate) struct Tally {
    minute: u64,
    /// The shreds that each validator owed this node, and those that arrived.
    pub(crate) shreds: FxHashMap<ValidatorIndex, (u32, u32)>,
    /// These three are as in [`RelayStanding`](crate::RelayStanding).
    pub(crate) waves: u32,
    pub(crate) with_duty: u32,
    pub(crate) passed_over: u32,
}

/// Whom the members' reports demoted when this node planned the first wave of `slot`.
pub(crate) struct Demotions {
    pub(crate) slot: Slot,
    pub(crate) at: Time,
    pub(crate) keys: BTreeSet<PublicKey>,
}

#[derive(Default)]
pub(crate) struct RelayRecord {
    /// The latest first wave that this node has sent, or has had shreds of.
    pub(crate) trees: Option<Arc<WaveTrees>>,
    pub(crate) demotions: Option<Demotions>,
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
    pub(crate) fn recent(&self, now: Time) -> impl Iterator<Item = &Tally> {
        self.tallies.iter().filter(move |tally| tally.minute + 1 >= now.0 / MINUTE_NANOS)
    }

    /// How far back the [recent](Self::recent) tallies go.
    pub(crate) fn reach(now: Time) -> Duration {
        Duration::from_nanos(MINUTE_NANOS + now.0 % MINUTE_NANOS)
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.tallies.iter_mut().for_each(|tally| _ = tally.shreds.remove(&peer));
        self.trees.take_if(|trees| trees.zone_of(peer).is_some());
    }
}
