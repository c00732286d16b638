//! The one mapping from a node's events to the record, which both runners use.

/// Turns a reference to a node's event into an
/// `Option<`[`RecordEvent`](crate::record::RecordEvent)`>`.
///
/// This is a macro because the runners see two types with the same variants: the simulator gets the
/// protocol's `Event`, and the launcher gets the gRPC client's. The first argument names the type.
///
/// The result is `None` for events that the checker does not judge, and for `PublishFailed` and
/// `EpochAdded`, which a runner records together with the call that they answer. A runner must also
/// keep the bytes of an equivocation proof, with
/// [`Recorder::equivocation`](crate::record::Recorder::equivocation).
#[macro_export]
macro_rules! to_record_event {
    ($Event:ident, $event:expr) => {{
        use $crate::digest::Digest;
        use $crate::record::RecordEvent;
        match *$event {
            $Event::Complete { info, repaired, later_wave } => {
                let (block, parent, len) = (info.block, info.parent, info.len.into());
                Some(RecordEvent::Complete {
                    block,
                    parent,
                    len,
                    signer: info.signer,
                    repaired,
                    later_wave,
                    stages: None,
                })
            }
            $Event::Equivocation(ref proof) => {
                let (slot, proof) = (proof.slot(), Digest::of(&proof.to_bytes()));
                Some(RecordEvent::Equivocation { slot, proof })
            }
            $Event::Connected(block) => Some(RecordEvent::Connected { block }),
            $Event::Missing(slot) => Some(RecordEvent::Missing { slot }),
            $Event::Invalid(slot) => Some(RecordEvent::Invalid { slot }),
            $Event::Rooted(root) => Some(RecordEvent::Rooted { root }),
            $Event::RootRefused(root) => Some(RecordEvent::RootRefused { root, error: None }),
            $Event::Pruned(block) => Some(RecordEvent::Pruned { block }),
            $Event::Voided(block) => Some(RecordEvent::Voided { block }),
            $Event::UnconfirmedProof(ref it) => {
                Some(RecordEvent::UnconfirmedProof { slot: it.slot() })
            }
            $Event::FirstWave(ref wave) => Some(RecordEvent::FirstWave {
                slot: wave.slot,
                shreds_per_set: wave.shreds_per_set,
                zone_sizes: wave.zone_sizes.clone(),
            }),
            $Event::Sent(block) => Some(RecordEvent::Sent { slot: block.slot }),
            $Event::Ready => Some(RecordEvent::Ready),
            $Event::DiskFault => Some(RecordEvent::DiskFault),
            _ => None,
        }
    }};
}
