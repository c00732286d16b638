//! The core's part in collecting shreds into sets, and sets into blocks. [`Ingest`] decides which sets may enter where
//! the plane cannot, and keeps the packets that have come before their slot was opened.
//!
//! | module | what it holds |
//! | --- | --- |
//! | [`unopened`] | packets that wait for the client to open their slot |
//! | [`bans`] | whose bare shreds are refused |
//! | [`assembly`] | the table of each slot's sets, until they make a block. Their shreds are in the plane. |

pub mod assembly;
mod bans;
pub(crate) mod unopened;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{Header, PublicKey, SignedHeader, Slot};

use self::assembly::Assembly;
use self::bans::Bans;
use self::unopened::Unopened;
use crate::fetch::Trust;

/// Of the slots that the client has jumped far over, ten a second are taken unasked, and 256 in a burst. A listed
/// leader can make up a block for each slot of a gap, and each would leave a witness for ever.
const JUMPED_SLOT_COST: Duration = ms(100);
const JUMPED_SLOT_BURST: Duration = ms(25_600);

/// What the rest of the node knows of a set whose first shred has come.
pub(crate) struct Standing {
    /// Whether it keeps the coding rule, and the limit on its block's size.
    pub(crate) is_within_rule: bool,
    /// Whether the node knew the set's id beforehand, or is fetching its block.
    pub(crate) is_expected: bool,
    /// Whether the layer above may hold its signer's block of its slot.
    pub(crate) is_slot_stored: bool,
    /// Whether it conflicts with a set in memory, unless the proof of that was refused.
    pub(crate) has_rival: Result<bool, DropReason>,
}

#[derive(Default)]
pub struct Ingest {
    pub assembly: Assembly,
    pub(crate) unopened: Unopened,
    pub(crate) bans: Bans,
    jumped_slots: RateLimiter,
    /// What each leader has lately spent of that ration.
    jumped_by: BTreeMap<PublicKey, RateLimiter>,
}

impl Ingest {
    /// When this node first dropped a shred of its feed of `slot`, which had waited too long for the slot to be opened.
    pub fn feed_dropped_at(&self, slot: Slot) -> Option<Time> {
        self.unopened.feed_dropped_at(slot)
    }

    /// Those of `slots` with a set that their epoch or their opening rules out. Such a set would pass for the leader's
    /// in statuses and in repair, so the layer above must [forget](crate::Broadcast::forget_slots) these slots.
    pub fn usurped_slots(&self, env: &Env, slots: &RangeInclusive<Slot>) -> BTreeSet<Slot> {
        let counts =
            |it: &Header| Trust::Asked.admits(env, it) && Trust::Asked.is_within_rule(env, it);
        let is_usurped = |slot| self.assembly.sets(slot).any(|set| !counts(&set.header));
        self.assembly.slots().filter(|&slot| slots.contains(&slot) && is_usurped(slot)).collect()
    }

    /// Decides whether a new set may enter (I2). Unasked, a node takes only sets of live slots that
    /// fit with those it has, which bounds both its memory and its signature checks.
    pub(crate) fn check_new_set(
        &self,
        env: &Env,
        header: &SignedHeader,
        standing: Standing,
    ) -> Result<(), DropReason> {
        let slot = header.slot;
        let is_under_way = !standing.is_slot_stored || self.assembly.sets(slot).next().is_some();
        if !standing.is_within_rule {
            Err(DropReason::ShredOutsideRule)
        } else if standing.is_expected {
            Ok(())
        } else if standing.has_rival? {
            Err(DropReason::ShredOtherVersion)
        } else if env.now >= env.schedule().live(slot).end
            || !is_under_way
            || slot < env.first_known_slot
        {
            Err(DropReason::ShredLate)
        } else {
            Ok(())
        }
    }

    /// Decides whether a verified set that the client has not asked for may be the first of its slot (I2).
    pub(crate) fn ration_gaps(&mut self, env: &Env, slot: Slot) -> Result<(), DropReason> {
        if !env.schedule().is_jumped(slot) || self.assembly.sets(slot).next().is_some() {
            return Ok(());
        } else if !self.jumped_slots.admit(env.now, JUMPED_SLOT_COST, JUMPED_SLOT_BURST) {
            return Err(DropReason::OverBudget);
        }
        self.jumped_by.entry(env.signer(slot)?).or_default().charge(env.now, JUMPED_SLOT_COST);
        Ok(())
    }

    /// Whether `header` falls under that ration, and its own signer has spent half of it.
    pub(crate) fn is_in_flooded_gap(&self, env: &Env, header: &Header) -> bool {
        let spent = self.jumped_by.get(&header.signer).map(|it| it.backlog(env.now));
        spent > Some(JUMPED_SLOT_BURST / 2) && env.schedule().is_jumped(header.slot)
    }

    /// Whether any present member has ever been found to garble shreds.
    pub(crate) fn has_known_garblers(&self) -> bool {
        self.bans.has_convicted()
    }

    /// Whether any relay has lately been found to garble shreds.
    pub(crate) fn knows_garblers(&self) -> bool {
        !self.bans.banned.is_empty()
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.unopened.forget_peer(peer);
        self.bans.forget_peer(peer);
    }

    /// Drops the bans and the slots that have expired. See [`Assembly::sweep`] for the slots that stay.
    pub(crate) fn sweep(&mut self, env: &Env, pinned: &BTreeSet<Slot>) -> Vec<Slot> {
        self.bans.sweep(env.now);
        self.jumped_by.retain(|_, it| !it.backlog(env.now).is_zero());
        self.assembly.sweep(env, pinned)
    }
}
