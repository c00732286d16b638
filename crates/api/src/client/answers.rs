//! A node's responses and events, converted to the protocol's own types.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kestrel_protocol::{
    BlockInfo, FeatureReport, FeedStatus, FirstWaveSummary, HeldProof, NotCurrent, NotReady,
    PathReport, SizeReport, SlotClock, SlotTime, Time,
};
use kestrel_shred::{BlockRef, ClusterId, EquivocationProof, Lane, Lanes, PublicKey, SetId, Slot};
use tonic::Status;

use crate::convert::{lane, name, not_current, not_ready, optional, required};
use crate::proto::{self, event::Kind};

/// An event, and when it happened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimedEvent {
    /// When the event happened, by the node's wall clock. It is `Time(0)` for a replayed event
    /// whose time is no longer known.
    pub at: Time,
    /// Whether the event happened before the subscription began.
    pub replayed: bool,
    /// The lane that it happened in; `None` if it is about the whole node.
    pub lane: Option<Lane>,
    /// What happened.
    pub event: Event,
}

/// Something that a node reports.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is the .proto's kind of the same name")]
#[non_exhaustive]
pub enum Event {
    Verified(BlockInfo),
    Complete { info: BlockInfo, repaired: bool, later_wave: bool },
    Connected(BlockRef),
    Missing(Slot),
    Invalid(Slot),
    EvidenceUnsaved(Slot),
    Equivocation(EquivocationProof),
    UnconfirmedProof(EquivocationProof),
    Rooted(BlockRef),
    RootRefused(BlockRef),
    Pruned(BlockRef),
    FirstWave(FirstWaveSummary),
    Sent(BlockRef),
    PublishFailed(Slot, String),
    Ready,
    NotReady(NotReady),
    Current,
    NotCurrent(NotCurrent),
    Voided(BlockRef),
    ForgottenBefore(Slot),
    EpochAdded(Slot),
    DiskFault,
    DiskRecovered,
}

impl TryFrom<proto::Event> for Event {
    type Error = Status;

    fn try_from(event: proto::Event) -> Result<Self, Status> {
        Ok(match event.kind.ok_or_else(|| Status::invalid_argument("kind must be set"))? {
            Kind::Verified(info) => Self::Verified(info.try_into()?),
            Kind::Complete(proto::event::Complete { info, repaired, later_wave }) => {
                Self::Complete { info: required("info", info)?, repaired, later_wave }
            }
            Kind::Connected(block) => Self::Connected(block.try_into()?),
            Kind::Missing(slot) => Self::Missing(Slot(slot)),
            Kind::EvidenceUnsaved(slot) => Self::EvidenceUnsaved(Slot(slot)),
            Kind::Invalid(slot) => Self::Invalid(Slot(slot)),
            Kind::Equivocation(proof) => Self::Equivocation(HeldProof::try_from(proof)?.proof),
            Kind::UnconfirmedProof(it) => Self::UnconfirmedProof(HeldProof::try_from(it)?.proof),
            Kind::Rooted(block) => Self::Rooted(block.try_into()?),
            Kind::RootRefused(block) => Self::RootRefused(block.try_into()?),
            Kind::Pruned(block) => Self::Pruned(block.try_into()?),
            Kind::FirstWave(wave) => Self::FirstWave(wave.into()),
            Kind::Sent(block) => Self::Sent(block.try_into()?),
            Kind::PublishFailed(failed) => Self::PublishFailed(Slot(failed.slot), failed.reason),
            Kind::Ready(_) => Self::Ready,
            Kind::NotReady(why) => Self::NotReady(not_ready(why)),
            Kind::Current(_) => Self::Current,
            Kind::NotCurrent(why) => Self::NotCurrent(not_current(why)),
            Kind::Voided(block) => Self::Voided(block.try_into()?),
            Kind::ForgottenBefore(slot) => Self::ForgottenBefore(Slot(slot)),
            Kind::EpochAdded(slot) => Self::EpochAdded(Slot(slot)),
            Kind::DiskFault(_) => Self::DiskFault,
            Kind::DiskRecovered(_) => Self::DiskRecovered,
        })
    }
}

impl TryFrom<proto::Event> for TimedEvent {
    type Error = Status;

    fn try_from(event: proto::Event) -> Result<Self, Status> {
        Ok(Self {
            at: Time(event.unix_nanos),
            replayed: event.replayed,
            lane: event.lane.map(lane).transpose()?,
            event: event.try_into()?,
        })
    }
}

/// The verified bytes of one set.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the .proto's `VerifiedBytes`")]
pub struct Piece {
    pub at: Time,
    pub slot: Slot,
    pub lane: Lane,
    pub number: u32,
    pub set: SetId,
    pub previous: SetId,
    pub offset: u32,
    pub last: bool,
    pub data: Bytes,
}

impl TryFrom<proto::VerifiedBytes> for Piece {
    type Error = Status;

    fn try_from(piece: proto::VerifiedBytes) -> Result<Self, Status> {
        Ok(Self {
            at: Time(piece.unix_nanos),
            slot: Slot(piece.slot),
            lane: lane(piece.lane)?,
            number: piece.number,
            set: SetId(name("set_id", &piece.set_id)?),
            previous: SetId(name("previous", &piece.previous)?),
            offset: piece.offset,
            last: piece.last,
            data: piece.data,
        })
    }
}

/// The tree of competing blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forks {
    /// The root; `None` for genesis.
    pub root: Option<BlockRef>,
    /// The blocks above it by rising slot, each with whether it is connected.
    pub blocks: Vec<(BlockInfo, bool)>,
}

impl TryFrom<proto::ListForksResponse> for Forks {
    type Error = Status;

    fn try_from(forks: proto::ListForksResponse) -> Result<Self, Status> {
        let blocks = (forks.blocks.into_iter())
            .map(|entry| Ok((required("info", entry.info)?, entry.connected)));
        Ok(Self { root: optional(forks.root)?, blocks: blocks.collect::<Result<_, Status>>()? })
    }
}

/// A node's state at one instant.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the .proto's `NodeStatus`")]
#[non_exhaustive]
pub struct NodeStatus {
    pub key: PublicKey,
    pub address: String,
    pub cluster: ClusterId,
    pub version: String,
    pub now: Time,
    pub without_ledger: bool,
    pub slots_follow_consensus: bool,
    pub clock: SlotClock,
    pub max_block_bytes: usize,
    pub capacity_bytes_per_second: u64,
    pub capacity_measured: bool,
    pub overloaded: bool,
    /// Which of its own parts cannot keep up, if any: `link`, `processor` or `disk`.
    pub bottleneck: Option<String>,
    pub slot: Option<Slot>,
    pub ready: bool,
    pub not_ready: Option<NotReady>,
    pub current: bool,
    pub not_current: Option<NotCurrent>,
    pub root_age: Option<Duration>,
    pub max_root_age: Duration,
    pub disk_fault: bool,
    pub signer_fault: Option<String>,
    pub signer_down: bool,
    pub unserved_slot: Option<Slot>,
    pub warnings: Vec<String>,
    /// The floor below which it signs nothing; `None` while it waits for one, and so does not lead.
    pub signing_floor: Option<Slot>,
    /// Whether it signs only booked slots, how many coming ones are booked, and why its latest block was not.
    pub books_slots: bool,
    pub booked_slots: u32,
    pub booking_fault: Option<String>,
    /// Whether another host is the validator `key`.
    pub stands_by: bool,
    /// The latest takeover that the node knows of.
    pub term: Option<kestrel_protocol::Term>,
    pub disk_free_bytes: u64,
    pub disk_filling: bool,
    pub archive: Option<proto::ArchiveStatus>,
    pub root: Option<BlockRef>,
    pub start: Option<BlockRef>,
    pub tip: Option<BlockRef>,
    pub stake: u64,
    pub validators: usize,
    pub epochs: Vec<Slot>,
    pub epochs_last_slot: Option<Slot>,
    pub epochs_ending: bool,
    pub lost_epochs: Vec<Slot>,
    pub next_leader_slots: Vec<Slot>,
    pub next_leader_lanes: Vec<Lane>,
    pub lanes: Vec<LaneStatus>,
    pub first_wave: Option<FirstWaveSummary>,
    pub feed: FeedStatus,
    pub paths: PathReport,
    pub sizes: SizeReport,
    pub features: FeatureReport,
    pub counters: BTreeMap<String, u64>,
}

impl NodeStatus {
    /// How many lanes the cluster has.
    pub fn lane_count(&self) -> Lanes {
        Lanes::new(self.lanes.len() as u64).unwrap_or_default()
    }
}

/// The ends of one lane's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are those of the .proto's `LaneStatus`")]
pub struct LaneStatus {
    pub root: Option<BlockRef>,
    pub tip: Option<BlockRef>,
    pub start: Option<BlockRef>,
}

impl TryFrom<proto::LaneStatus> for LaneStatus {
    type Error = Status;

    fn try_from(lane: proto::LaneStatus) -> Result<Self, Status> {
        Ok(Self {
            root: optional(lane.root)?,
            tip: optional(lane.tip)?,
            start: optional(lane.start)?,
        })
    }
}

impl TryFrom<proto::NodeStatus> for NodeStatus {
    type Error = Status;

    fn try_from(status: proto::NodeStatus) -> Result<Self, Status> {
        let slot_len = Duration::from_millis(status.slot_ms.max(1).into());
        let steady = SlotTime {
            first_slot: Slot(0),
            start: Time::from_unix_ms(status.genesis_unix_ms),
            slot_len,
        };
        let times = match &status.slot_times[..] {
            [] => [steady].into(),
            times => times.iter().map(SlotTime::from).collect(),
        };
        let clock = SlotClock::new(times, slot_len).ok_or_else(|| {
            Status::invalid_argument("slot_times must begin with slot 0, and rise")
        })?;
        Ok(Self {
            key: PublicKey(name("key", &status.key)?),
            without_ledger: status.without_ledger,
            address: status.address,
            cluster: ClusterId(name("cluster", &status.cluster)?),
            version: status.version,
            now: Time(status.unix_nanos),
            slots_follow_consensus: status.slots_follow_consensus,
            clock,
            max_block_bytes: status.max_block_bytes as usize,
            capacity_bytes_per_second: status.capacity_bytes_per_second,
            capacity_measured: status.capacity_measured,
            overloaded: status.overloaded,
            bottleneck: Some(status.bottleneck).filter(|it| !it.is_empty()),
            slot: status.slot.map(Slot),
            ready: status.ready,
            not_ready: status.not_ready.map(not_ready),
            current: status.current,
            not_current: status.not_current.map(not_current),
            root_age: status.root_age_ms.map(Duration::from_millis),
            max_root_age: Duration::from_millis(status.max_root_age_ms),
            disk_fault: status.disk_fault,
            signer_fault: Some(status.signer_fault).filter(|why| !why.is_empty()),
            signer_down: status.signer_down,
            signing_floor: status.signing_floor.map(Slot),
            books_slots: status.books_slots,
            booked_slots: status.booked_slots,
            booking_fault: Some(status.booking_fault).filter(|why| !why.is_empty()),
            stands_by: status.stands_by,
            term: status.term.map(TryInto::try_into).transpose()?,
            unserved_slot: status.unserved_slot.map(Slot),
            warnings: status.warnings.clone(),
            disk_free_bytes: status.disk_free_bytes,
            disk_filling: status.disk_filling,
            archive: status.archive,
            root: optional(status.root)?,
            start: optional(status.start)?,
            tip: optional(status.tip)?,
            stake: status.stake,
            validators: status.validators as usize,
            epochs: status.epochs.into_iter().map(Slot).collect(),
            epochs_last_slot: status.epochs_last_slot.map(Slot),
            epochs_ending: status.epochs_ending,
            lost_epochs: status.lost_epochs.into_iter().map(Slot).collect(),
            next_leader_slots: status.next_leader_slots.into_iter().map(Slot).collect(),
            next_leader_lanes: status
                .next_leader_lanes
                .into_iter()
                .map(lane)
                .collect::<Result<_, _>>()?,
            lanes: status.lanes.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?,
            first_wave: status.first_wave.map(Into::into),
            feed: optional(status.feed)?.unwrap_or_default(),
            paths: optional(status.paths)?.unwrap_or_default(),
            sizes: status.sizes.unwrap_or_default().into(),
            features: optional(status.features)?.unwrap_or_default(),
            counters: status.counters,
        })
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{CodingRule, SecretKey, Shredder};

    use super::*;

    #[test]
    fn a_proof_names_its_signer_and_says_whether_that_is_known_to_have_led() {
        let key = SecretKey::from_seed([1; 32]);
        let [one, other] = [b"a", b"b"].map(|data| {
            let (cluster, rule) = (ClusterId([2; 32]), CodingRule::default());
            Shredder::new(cluster, key.clone(), rule, Slot(3), None).next_set(data).shred(0).into()
        });
        let proof = EquivocationProof::new(one, other).unwrap();
        for is_unknown in [false, true] {
            let proof = HeldProof { proof: proof.clone(), leader_confirmed: !is_unknown };
            let sent = proto::EquivocationProof::from(proof.clone());
            assert_eq!((&sent.signer[..], sent.leader_unknown), (&key.public().0[..], is_unknown));
            assert_eq!(HeldProof::try_from(sent).unwrap(), proof);
        }
    }

    #[test]
    fn a_newer_nodes_reason_for_not_being_ready_fails_neither_its_status_nor_its_events() {
        let name = Bytes::from_static(&[1; 32]);
        let (key, cluster, not_ready) = (name.clone(), name, Some(1000));
        let status = proto::NodeStatus { key, cluster, not_ready, ..Default::default() };
        assert_eq!(NodeStatus::try_from(status).unwrap().not_ready, Some(NotReady::Unknown));
        let event = proto::Event { kind: Some(Kind::NotReady(1000)), ..Default::default() };
        assert_eq!(Event::try_from(event).unwrap(), Event::NotReady(NotReady::Unknown));
    }
}
