//! The log lines for events.

use kestrel_protocol::Event;

/// Logs an event. Only rare events are logged above `debug`, because an embedder's logger may
/// block, and that would hold up the packet thread.
pub(super) fn event(event: &Event) {
    match event {
        Event::SetAvailable { .. } => {}
        Event::Equivocation(proof) => {
            tracing::warn!(slot = proof.slot().0, conflict = %proof.conflict(), "equivocation");
        }
        Event::Invalid(slot) => tracing::warn!(slot = slot.0, "a badly coded block"),
        Event::PublishFailed(slot, error) => {
            tracing::warn!(slot = slot.0, %error, "publishing failed");
        }
        Event::Ready => tracing::info!("ready: caught up with the peers"),
        Event::NotReady(why) => tracing::warn!("not ready: {why}"),
        Event::Voided(block) => tracing::warn!(%block, "a late epoch voids a block"),
        Event::ProofVoided(slot) => tracing::warn!(slot = slot.0, "a late epoch voids a proof"),
        Event::EpochAdded(slot) => tracing::info!(first_slot = slot.0, "epoch added"),
        Event::DiskRecovered => tracing::info!("the disk works again"),
        _ => tracing::debug!(?event),
    }
}
