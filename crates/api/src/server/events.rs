//! Converts a node's events to the .proto's messages.

use bytes::Bytes;
use kestrel_node::{Delivery, HeldProof, LaneStatus, Piece, TimedEvent};
use kestrel_protocol::Event;

use crate::convert::name_bytes;
use crate::proto::event::{Complete, Kind, PublishFailed};
use crate::proto::{self, Nothing};

/// Converts an event. Returns `None` for the event about a single set, which `StreamBytes` carries
/// instead.
#[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be mapped")]
pub(super) fn message(timed: TimedEvent) -> Option<proto::Event> {
    let kind = match timed.event {
        Event::SetAvailable { .. } | Event::ProofMended(_) => return None,
        Event::Verified(info) => Kind::Verified(info.into()),
        Event::Complete { info, repaired, later_wave } => {
            Kind::Complete(Complete { info: Some(info.into()), repaired, later_wave })
        }
        Event::Connected(block) => Kind::Connected(block.into()),
        Event::Missing(slot) => Kind::Missing(slot.0),
        Event::EvidenceUnsaved(slot) => Kind::EvidenceUnsaved(slot.0),
        Event::Invalid(slot) => Kind::Invalid(slot.0),
        Event::Equivocation(proof) => {
            Kind::Equivocation(HeldProof { proof, leader_confirmed: true }.into())
        }
        Event::UnconfirmedProof(proof) => {
            Kind::UnconfirmedProof(HeldProof { proof, leader_confirmed: false }.into())
        }
        Event::Rooted(block) => Kind::Rooted(block.into()),
        Event::RootRefused(block) => Kind::RootRefused(block.into()),
        Event::Pruned(block) => Kind::Pruned(block.into()),
        Event::FirstWave(wave) => Kind::FirstWave(wave.into()),
        Event::Sent(block) => Kind::Sent(block.into()),
        Event::PublishFailed(slot, why) => {
            Kind::PublishFailed(PublishFailed { slot: slot.0, reason: why.to_string() })
        }
        Event::Ready => Kind::Ready(Nothing {}),
        Event::NotReady(why) => Kind::NotReady(proto::NotReady::from(why).into()),
        Event::Current => Kind::Current(Nothing {}),
        Event::NotCurrent(why) => Kind::NotCurrent(proto::NotCurrent::from(why).into()),
        Event::Voided(block) => Kind::Voided(block.into()),
        Event::ForgottenBefore(slot) => Kind::ForgottenBefore(slot.0),
        Event::EpochAdded(slot) => Kind::EpochAdded(slot.0),
        Event::DiskFault => Kind::DiskFault(Nothing {}),
        Event::DiskRecovered => Kind::DiskRecovered(Nothing {}),
        _ => return None,
    };
    let lane = timed.lane.map(|lane| lane.0.into());
    Some(proto::Event { unix_nanos: timed.at.0, lane, replayed: timed.replayed, kind: Some(kind) })
}

pub(super) fn verified_bytes(piece: Piece) -> proto::VerifiedBytes {
    proto::VerifiedBytes {
        slot: piece.slot.0,
        lane: piece.lane.0.into(),
        number: piece.number.into(),
        set_id: name_bytes(piece.set.0),
        previous: name_bytes(piece.previous.0),
        last: piece.last,
        data: piece.data,
        offset: piece.offset,
        unix_nanos: piece.at.0,
    }
}

pub(super) fn lane_status(lane: &LaneStatus) -> proto::LaneStatus {
    let [root, tip, start] = [lane.root, lane.tip, lane.start].map(|it| it.map(Into::into));
    proto::LaneStatus { root, tip, start }
}

pub(super) fn block_parts(delivery: Delivery) -> Vec<proto::BlockPart> {
    let last = proto::BlockPart { last: true, ..Default::default() };
    let block = match delivery {
        Delivery::Block(block) => block,
        Delivery::Missed { info, lane } => {
            return vec![proto::BlockPart {
                info: Some(info.into()),
                lane: lane.0.into(),
                missed: true,
                ..last
            }];
        }
    };
    let part = |data: &Bytes| proto::BlockPart { data: data.clone(), ..Default::default() };
    let mut parts = Vec::from_iter(block.chunks().map(part));
    (parts[0].info, parts[0].headers) = (Some(block.info().into()), block.headers().into());
    parts[0].lane = block.lane().0.into();
    parts.last_mut().expect("a block has a set").last = true;
    parts
}
