//! Collecting shreds into sets, and sets into blocks. [`Ingest`] decides which shreds may enter,
//! and keeps those that have come too early.
//!
//! | module | what it holds |
//! | --- | --- |
//! | [`unopened`] | packets that wait for the client to open their slot |
//! | [`parked`], [`unvetted`] | packets that wait for their relay map, or for their set |
//! | [`header_checks`] | the signatures that other threads are checking |
//! | [`vetting`] | when a bare shred's sender is checked, and whose bare shreds are refused |
//! | [`assembly`] | the table of each slot's sets, until they make a block. Their shreds are in the plane. |
//! | [`plane_seam`] | what keeps that table and the plane in step |

pub mod assembly;
pub(crate) mod header_checks;
pub(crate) mod parked;
pub(crate) mod plane_seam;
pub(crate) mod unopened;
mod unvetted;
mod vetting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Packet, UnhashedBarePacket};
use kestrel_plane::router::Router;
use kestrel_plane::{BareOutcome, InsertOutcome, SetKey, Sets};
use kestrel_shred::{Header, PublicKey, SetId, SignedHeader, Slot};

use self::assembly::Assembly;
use self::header_checks::HeaderChecks;
use self::parked::{Awaited, Parked, Waiting};
use self::unopened::Unopened;
use self::vetting::{Verdict, Vetting};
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
    pub(crate) sets: Sets,
    pub(crate) unopened: Unopened,
    pub(crate) header_checks: HeaderChecks,
    parked: Parked,
    vetting: Vetting,
    jumped_slots: RateLimiter,
    /// What each leader has lately spent of that ration.
    jumped_by: BTreeMap<PublicKey, RateLimiter>,
    /// Packets that were parked or must be vetted. It is empty between two received packets.
    to_handle_again: VecDeque<Waiting>,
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

    /// Deals with a bare shred without authenticating it, if that can do no harm (I7).
    pub(crate) fn insert_unvetted(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        bare: &UnhashedBarePacket,
    ) -> BareOutcome {
        if self.vetting.has_bans() {
            return BareOutcome::MustBeVetted;
        }
        let may_defer = self.vetting.may_defer(env.now);
        match self.sets.insert_unvetted(env, out, bare, may_defer) {
            BareOutcome::MustBeVetted if may_defer && self.parked.park_unvetted(bare) => {
                BareOutcome::Parked
            }
            outcome => outcome,
        }
    }

    /// Vets an authentic bare shred, and adds it to its set. Returns `None` if the shred has been
    /// parked, because its header, or the relay map that it must be vetted by, is not known yet.
    pub(crate) fn insert_authentic(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        router: &mut dyn Router,
        from: ValidatorIndex,
        bare: &UnhashedBarePacket,
        packet: &Packet,
    ) -> Result<Option<InsertOutcome>, DropReason> {
        let place = bare.shred.place;
        let live = env.schedule().live(place.slot);
        let is_rebuilding = self.sets.is_rebuilding(SetKey {
            slot: place.slot,
            number: place.number,
            id: place.set,
        });
        let awaited = if self.vetting.is_banned(from) {
            return Err(DropReason::ShredFromGarbler);
        } else if env.now < live.start {
            return Err(DropReason::Early);
        } else if env.now >= live.end {
            return Err(DropReason::ShredLate);
        } else if is_rebuilding == Some(true) {
            Awaited::Set(place.set)
        } else if is_rebuilding.is_some() {
            match vetting::vet(env, router, from, bare)? {
                // Asking for the map may take long, and most sets turn out to need no vetting.
                Verdict::UnknownMap => match self.sets.insert_unvetted(env, out, bare, true) {
                    BareOutcome::Inserted(outcome) => return Ok(Some(outcome)),
                    _ => Awaited::RelayMap(place.slot, bare.map),
                },
                Verdict::FromParent => {
                    return Ok(Some(self.sets.insert_vetted(env, out, from, bare)));
                }
            }
        } else if self.sets.has_number(place.slot, place.number) {
            // A bare shred proves nothing against its leader. Its relay has the whole one.
            return Err(DropReason::ShredOtherVersion);
        } else {
            Awaited::Set(place.set)
        };
        if self.park(env, awaited, from, packet) { Ok(None) } else { Err(DropReason::OverBudget) }
    }

    /// Whether any present member has ever been found to garble shreds.
    pub(crate) fn has_known_garblers(&self) -> bool {
        self.vetting.has_convicted()
    }

    /// Whether any relay has lately been found to garble shreds.
    pub(crate) fn knows_garblers(&self) -> bool {
        self.vetting.has_bans()
    }

    /// Has the packets vetted that were taken out of a set which failed its check.
    pub(crate) fn recheck(&mut self, now: Time, unvetted: Vec<Packet>) {
        self.vetting.set_failed(now);
        self.to_handle_again.extend(unvetted.into_iter().map(Waiting::Packet));
    }

    /// Refuses the bare shreds of these relays for a while, and drops those that they have sent.
    /// Returns the sets that may be sound without them.
    pub(crate) fn ban(&mut self, now: Time, garblers: Vec<ValidatorIndex>) -> Vec<SetKey> {
        if garblers.is_empty() {
            return Vec::new();
        }
        let purged = self.sets.purge(&garblers);
        self.vetting.ban(now, garblers);
        purged
    }

    /// Keeps `packet` until `awaited` comes, and returns whether there was room for it.
    pub(crate) fn park(
        &mut self,
        env: &Env,
        awaited: Awaited,
        from: ValidatorIndex,
        packet: &Packet,
    ) -> bool {
        self.parked.park(env, awaited, from, packet.clone())
    }

    /// Parks a whole shred if a job is checking the signature of its `set`, and returns whether it did.
    pub(crate) fn park_for_header_check(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        set: SetId,
        packet: &Packet,
    ) -> bool {
        self.header_checks.is_under_way(set)
            && !from.is_guest()
            && self.park(env, Awaited::Set(set), from, packet)
    }

    /// Lets the bare shreds of `set` wait unvetted, while a job has it.
    pub(crate) fn await_job(&mut self, now: Time, set: SetId) {
        self.parked.begin_wait(now, set);
    }

    /// Drops the shreds that have waited in case `set` failed its check. Any that have yet to be
    /// verified, and so may be owed to others, stay for the check of their header.
    pub(crate) fn drop_waiting(&mut self, set: SetId) {
        if !self.header_checks.is_under_way(set) {
            drop(self.parked.release(Awaited::Set(set)));
        }
    }

    /// Sets free the packets that have waited for `awaited`.
    pub(crate) fn release(&mut self, awaited: Awaited) {
        self.to_handle_again.extend(self.parked.release(awaited));
    }

    /// The next packet that has been set free, or that must be vetted.
    pub(crate) fn next_to_handle_again(&mut self) -> Option<Waiting> {
        self.to_handle_again.pop_front()
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.parked.wake_at()
    }

    /// Asks for the relay maps that packets wait for.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        self.parked.tick(env, out);
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        // Strangers decide how many guests are dropped, and no guest's bare shred is ever kept as vetted.
        if !peer.is_guest() {
            self.sets.purge(&[peer]);
            self.settle();
        }
        self.unopened.forget_peer(peer);
        self.parked.forget_peer(peer);
        self.vetting.forget_peer(peer);
    }

    /// Drops the packets, the bans and the slots that have expired. See [`Assembly::sweep`] for the
    /// slots that stay.
    pub(crate) fn sweep(&mut self, env: &Env, pinned: &BTreeSet<Slot>) -> Vec<Slot> {
        self.parked.sweep(env.now);
        self.vetting.sweep(env.now);
        self.jumped_by.retain(|_, it| !it.backlog(env.now).is_zero());
        self.sets.sweep();
        self.change(|assembly| assembly.sweep(env, pinned))
    }
}
