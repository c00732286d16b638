//! The log lines for events.

use std::time::Duration;

use kestrel_protocol::{Event, NotReady, PathReport, Time};
use kestrel_shred::{Lanes, Slot};

use crate::client::numbering::{InSlots, place_of};
use crate::status::UNSERVED_ADVICE;

/// A root that comes a moment before its block ends readiness for that moment, which may happen in
/// every slot. So falling behind is logged at most this often.
const BEHIND_LOG_PERIOD: Duration = Duration::from_secs(10);

/// How often it is logged that no peer sends a block, that no client has named the root, that a path is narrow, or
/// that the disk is behind.
const WAITING_LOG_PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct EventLog {
    next_behind: Time,
    next_unserved: Time,
    next_narrow: Time,
    spoils_batches: bool,
    next_unconfirmed: Option<Time>,
    /// How many sets had been dropped for the disk's sake when that was last logged, and when it may be again.
    unstored: (u64, Time),
    /// Whether the latest loss of readiness was left out, so that its end is left out too.
    is_muted: bool,
}

impl EventLog {
    pub(super) fn note_unserved(&mut self, now: Time, lanes: Lanes, slot: Option<Slot>) {
        if let Some(slot) = slot.filter(|_| now >= self.next_unserved) {
            self.next_unserved = now + WAITING_LOG_PERIOD;
            let slot = lanes.show(slot);
            tracing::warn!("no peer sends the block of slot {slot}; {UNSERVED_ADVICE}");
        }
    }

    pub(super) fn note_paths(&mut self, now: Time, paths: &PathReport) {
        if std::mem::replace(&mut self.spoils_batches, paths.spoils_batches) != paths.spoils_batches
        {
            match paths.batch_fault() {
                Some((cause, fix)) => tracing::warn!("{cause}; {fix}"),
                None => tracing::info!("GSO batches pass again, so the node sends them"),
            }
        }
        if now >= self.next_narrow
            && let Some((cause, fix)) = paths.fault()
        {
            self.next_narrow = now + WAITING_LOG_PERIOD;
            tracing::warn!("{cause}; {fix}");
        }
    }

    /// Takes the count of all the sets that have been dropped for the disk's sake.
    pub(super) fn note_unstored(&mut self, now: Time, count: u64) {
        if count > self.unstored.0 && now >= self.unstored.1 {
            let sets = count - self.unstored.0;
            self.unstored = (count, now + WAITING_LOG_PERIOD);
            tracing::warn!(
                sets,
                "the disk is too slow or too full, so sets are dropped and fetched later"
            );
        }
    }

    /// Every node starts unconfirmed, so no event says so. It is logged once the client has had time to connect.
    pub(super) fn note_readiness(&mut self, now: Time, readiness: Result<(), NotReady>) {
        if let Err(why @ NotReady::Unconfirmed) = readiness
            && now >= *self.next_unconfirmed.get_or_insert(now + BEHIND_LOG_PERIOD)
        {
            self.next_unconfirmed = Some(now + WAITING_LOG_PERIOD);
            tracing::warn!("not ready: {why}");
        }
    }

    pub(super) fn note(&mut self, now: Time, lanes: Lanes, event: &Event) {
        let is_muted = match event {
            Event::NotReady(NotReady::Behind) if now < self.next_behind => {
                self.is_muted = true;
                true
            }
            Event::NotReady(_) => {
                (self.next_behind, self.is_muted) = (now + BEHIND_LOG_PERIOD, false);
                false
            }
            Event::Ready => self.is_muted,
            _ => false,
        };
        if is_muted { tracing::debug!(?event) } else { log(lanes, event) }
    }
}

/// Logs an event. Only rare events are logged above `debug`, because an embedder's logger may
/// block, and that would hold up the packet thread.
fn log(lanes: Lanes, event: &Event) {
    let lane = place_of(event).filter(|_| !lanes.is_one()).map(|place| lanes.lane_of(place).0);
    let event = &event.clone().in_slots(lanes);
    match event {
        Event::SetAvailable { .. } => {}
        Event::Equivocation(proof) => {
            tracing::warn!(lane, slot = proof.slot().0, conflict = %proof.conflict(), "equivocation");
        }
        Event::EvidenceUnsaved(slot) => tracing::warn!(
            lane,
            slot = slot.0,
            "the disk has not taken the evidence of a slot; give it room"
        ),
        Event::Invalid(slot) => tracing::warn!(lane, slot = slot.0, "a badly coded block"),
        Event::PublishFailed(slot, error) => {
            tracing::warn!(lane, slot = slot.0, %error, "publishing failed");
        }
        Event::Ready => tracing::info!("ready: it holds the named root"),
        Event::Current => tracing::info!("current: its root is recent"),
        Event::NotCurrent(why) => tracing::warn!("not current: {why}"),
        Event::NotReady(why) => tracing::warn!("not ready: {why}"),
        Event::Voided(block) => {
            tracing::warn!(lane, %block, "a block is void: its slot has another leader")
        }
        Event::UnconfirmedProof(proof) => {
            let (slot, signer) = (proof.slot().0, proof.signer());
            tracing::warn!(lane, slot, %signer, "a key that is not known to have led a slot signed it twice");
        }
        Event::EpochAdded(slot) => tracing::info!(first_slot = slot.0, "epoch added"),
        Event::DiskFault => tracing::error!("writes to the disk are failing, or hang"),
        Event::DiskRecovered => tracing::info!("the disk works again"),
        _ => tracing::debug!(lane, ?event),
    }
}
