//! The protocol's types to and from the .proto's messages, for the service and the client alike.
//!
//! A message that does not convert gives `INVALID_ARGUMENT`, and names the field at fault.

use bytes::Bytes;
use kestrel_node::Vote;
use kestrel_protocol::{
    BlockInfo, EpochSpec, FeatureReport, FeedStatus, FirstWaveSummary, HeldProof, NotCurrent,
    NotReady, PathReport, SizeReport, SlotClock, SlotTime, Validator,
};
use kestrel_shred::{
    BlockId, BlockRef, ClusterId, EquivocationProof, Header, Lane, Lanes, PublicKey, SignRequest,
    Slot,
};
use tonic::Status;

use crate::proto;

/// Converts a key or an id to a message's field.
pub(crate) fn name_bytes(name: [u8; 32]) -> Bytes {
    Bytes::copy_from_slice(&name)
}

/// Reads a key or an id from a message's field, which must be 32 bytes long.
pub(crate) fn name(field: &str, bytes: &[u8]) -> Result<[u8; 32], Status> {
    bytes.try_into().map_err(|_| {
        Status::invalid_argument(format!("{field} must be 32 bytes, and is {}", bytes.len()))
    })
}

/// Converts a field that may be unset.
pub(crate) fn optional<M, T>(message: Option<M>) -> Result<Option<T>, Status>
where
    T: TryFrom<M, Error = Status>,
{
    message.map(T::try_from).transpose()
}

/// Converts a field that must be set.
pub(crate) fn required<M, T>(field: &str, message: Option<M>) -> Result<T, Status>
where
    T: TryFrom<M, Error = Status>,
{
    optional(message)?.ok_or_else(|| Status::invalid_argument(format!("{field} must be set")))
}

pub(crate) fn keys(field: &str, keys: &[Bytes]) -> Result<Vec<PublicKey>, Status> {
    keys.iter().map(|key| name(field, key).map(PublicKey)).collect()
}

impl From<BlockRef> for proto::BlockRef {
    fn from(block: BlockRef) -> Self {
        Self { slot: Some(block.slot.0), id: name_bytes(block.id.0) }
    }
}

/// A block as a client names it. One that was made from an id alone has a place for its slot, which is left out.
pub(crate) fn given(block: BlockRef) -> proto::BlockRef {
    let slot = (!block.is_consistent()).then_some(block.slot.0);
    proto::BlockRef { slot, id: name_bytes(block.id.0) }
}

impl TryFrom<proto::BlockRef> for BlockRef {
    type Error = Status;

    fn try_from(block: proto::BlockRef) -> Result<Self, Status> {
        let id = BlockId(name("a block's id", &block.id)?);
        // Only the node knows the lanes, and so whether the slot fits the id.
        Ok(block.slot.map_or(id.into(), |slot| Self { slot: Slot(slot), id }))
    }
}

pub(crate) fn lane(number: u32) -> Result<Lane, Status> {
    let too_high = |_| Status::invalid_argument(format!("no cluster has a lane {number}"));
    number.try_into().map(Lane).map_err(too_high)
}

impl From<&[Option<BlockId>]> for proto::Cut {
    fn from(cut: &[Option<BlockId>]) -> Self {
        Self {
            tips: cut.iter().map(|id| id.map(|id| name_bytes(id.0)).unwrap_or_default()).collect(),
        }
    }
}

impl proto::Cut {
    pub(crate) fn ids(&self) -> Result<Vec<Option<BlockId>>, Status> {
        let id =
            |tip: &Bytes| (!tip.is_empty()).then(|| name("a tip", tip).map(BlockId)).transpose();
        self.tips.iter().map(id).collect()
    }
}

impl From<Vote> for proto::Vote {
    fn from(Vote { from, bytes, missed }: Vote) -> Self {
        Self { sender: name_bytes(from.0), data: bytes, missed, via: None }
    }
}

impl TryFrom<proto::Vote> for Vote {
    type Error = Status;

    fn try_from(proto::Vote { sender, data, missed, .. }: proto::Vote) -> Result<Self, Status> {
        Ok(Self { from: PublicKey(name("sender", &sender)?), bytes: data, missed })
    }
}

impl From<FirstWaveSummary> for proto::FirstWave {
    fn from(wave: FirstWaveSummary) -> Self {
        Self {
            slot: wave.slot.0,
            shreds_per_set: wave.shreds_per_set as u32,
            data_shreds_per_set: wave.data_shreds_per_set as u32,
            zone_sizes: wave.zone_sizes.into_iter().map(|size| size as u32).collect(),
            own_zone: wave.own_zone.map(|zone| zone as u32),
            has_duty: wave.has_duty,
        }
    }
}

impl From<proto::FirstWave> for FirstWaveSummary {
    fn from(wave: proto::FirstWave) -> Self {
        Self {
            slot: Slot(wave.slot),
            shreds_per_set: wave.shreds_per_set as usize,
            data_shreds_per_set: wave.data_shreds_per_set as usize,
            zone_sizes: wave.zone_sizes.into_iter().map(|size| size as usize).collect(),
            own_zone: wave.own_zone.map(|zone| zone as usize),
            has_duty: wave.has_duty,
        }
    }
}

impl From<FeedStatus> for proto::FeedStatus {
    fn from(feed: FeedStatus) -> Self {
        let (key, address) = feed.fed_by.unzip();
        Self {
            depth: feed.depth.map(u32::from),
            upstream_key: key.map(|key| name_bytes(key.0)).unwrap_or_default(),
            upstream_address: address.map(|address| address.to_string()).unwrap_or_default(),
            upstreams_answering: feed.upstreams_answering as u32,
            feeding: feed.feeding.iter().map(|key| name_bytes(key.0)).collect(),
            followers: feed.followers as u32,
            refusal: feed.refusal.unwrap_or_default(),
        }
    }
}

impl TryFrom<proto::FeedStatus> for FeedStatus {
    type Error = Status;

    fn try_from(feed: proto::FeedStatus) -> Result<Self, Status> {
        let key = name("upstream_key", &feed.upstream_key).map(PublicKey);
        Ok(Self {
            depth: feed.depth.map(|depth| depth as u8),
            fed_by: key.ok().zip(feed.upstream_address.parse().ok()),
            upstreams_answering: feed.upstreams_answering as usize,
            feeding: keys("feeding", &feed.feeding)?,
            followers: feed.followers as usize,
            refusal: Some(feed.refusal).filter(|why| !why.is_empty()),
        })
    }
}

impl From<&PathReport> for proto::PathReport {
    fn from(paths: &PathReport) -> Self {
        let narrow = paths.narrow.iter().map(ToString::to_string).collect();
        Self {
            wide: paths.wide as u32,
            narrow,
            own_link: paths.is_own_link,
            spoils_batches: paths.spoils_batches,
        }
    }
}

impl TryFrom<proto::PathReport> for PathReport {
    type Error = Status;

    fn try_from(paths: proto::PathReport) -> Result<Self, Status> {
        let narrow = paths.narrow.iter().map(|address| address.parse()).collect::<Result<_, _>>();
        let narrow = narrow.map_err(|_| Status::invalid_argument("narrow must hold addresses"))?;
        Ok(Self {
            wide: paths.wide as usize,
            narrow,
            is_own_link: paths.own_link,
            spoils_batches: paths.spoils_batches,
        })
    }
}

impl From<&SizeReport> for proto::SizeReport {
    fn from(sizes: &SizeReport) -> Self {
        let paths = sizes.paths.iter().map(|(&size, &count)| (size as u32, count as u32));
        Self { largest: sizes.largest as u32, paths: paths.collect() }
    }
}

impl From<proto::SizeReport> for SizeReport {
    fn from(sizes: proto::SizeReport) -> Self {
        let paths = sizes.paths.into_iter().map(|(size, count)| (size as usize, count as usize));
        Self { largest: sizes.largest as usize, paths: paths.collect() }
    }
}

impl From<&FeatureReport> for proto::FeatureReport {
    fn from(features: &FeatureReport) -> Self {
        Self {
            own: features.own.into(),
            in_force: features.in_force.into(),
            stake_with: features.stake_with.clone().into_iter().collect(),
            stake_unheard: features.stake_unheard,
        }
    }
}

impl TryFrom<proto::FeatureReport> for FeatureReport {
    type Error = Status;

    fn try_from(features: proto::FeatureReport) -> Result<Self, Status> {
        Ok(Self {
            own: features.own.try_into().map_err(Status::invalid_argument)?,
            in_force: features.in_force.try_into().map_err(Status::invalid_argument)?,
            stake_with: features.stake_with.into_iter().collect(),
            stake_unheard: features.stake_unheard,
        })
    }
}

impl From<&SlotTime> for proto::SlotTime {
    fn from(time: &SlotTime) -> Self {
        Self {
            first_slot: time.first_slot.0,
            start_unix_nanos: time.start.0,
            slot_nanos: time.slot_len.as_nanos() as u64,
        }
    }
}

impl From<&proto::SlotTime> for SlotTime {
    fn from(time: &proto::SlotTime) -> Self {
        let (first_slot, start) =
            (Slot(time.first_slot), kestrel_protocol::Time(time.start_unix_nanos));
        Self { first_slot, start, slot_len: std::time::Duration::from_nanos(time.slot_nanos) }
    }
}

/// When slot 0 would have started, had all slots been as long as `slot` is. It is 0 if that is before 1970.
pub(crate) fn seeming_genesis_ms(clock: &SlotClock, slot: Option<Slot>) -> u64 {
    let SlotTime { first_slot, start, slot_len } = *clock.time_of(slot.unwrap_or_default());
    (start.0 / 1_000_000).saturating_sub(first_slot.0.saturating_mul(slot_len.as_millis() as u64))
}

impl From<BlockInfo> for proto::BlockInfo {
    fn from(BlockInfo { block, parent, len, signer }: BlockInfo) -> Self {
        Self {
            block: Some(block.into()),
            parent: parent.map(Into::into),
            length: len,
            signer: name_bytes(signer.0),
        }
    }
}

impl TryFrom<proto::BlockInfo> for BlockInfo {
    type Error = Status;

    fn try_from(info: proto::BlockInfo) -> Result<Self, Status> {
        let block = required("block", info.block)?;
        let signer = PublicKey(name("signer", &info.signer)?);
        Ok(Self { block, parent: optional(info.parent)?, len: info.length, signer })
    }
}

impl From<HeldProof> for proto::EquivocationProof {
    fn from(HeldProof { proof, leader_confirmed }: HeldProof) -> Self {
        Self {
            slot: proof.slot().0,
            lane: proof.lane().0.into(),
            lanes: proof.lanes().count() as u32,
            encoded: proof.to_bytes().into(),
            conflict: proof.conflict().to_string(),
            signer: name_bytes(proof.signer().0),
            leader_unknown: !leader_confirmed,
            leader_confirmed,
        }
    }
}

impl TryFrom<proto::EquivocationProof> for HeldProof {
    type Error = Status;

    fn try_from(proof: proto::EquivocationProof) -> Result<Self, Status> {
        let lanes = Lanes::new(proof.lanes.into()).unwrap_or_default();
        EquivocationProof::from_bytes(&proof.encoded)
            .map(|it| Self { proof: it.in_lanes(lanes), leader_confirmed: proof.leader_confirmed })
            .map_err(|why| Status::invalid_argument(why.to_string()))
    }
}

impl From<Validator> for proto::Validator {
    fn from(validator: Validator) -> Self {
        let Validator { key, transport_key, stake, address, link_mbit, books_slots } = validator;
        let key_if = |is_used: bool| if is_used { name_bytes(key.0) } else { Default::default() };
        let transport_key = transport_key.map(|key| name_bytes(key.0)).unwrap_or_default();
        Self {
            key: key_if(!books_slots),
            booking_key: key_if(books_slots),
            transport_key,
            stake,
            address: address.to_string(),
            link_mbit,
        }
    }
}

impl TryFrom<proto::Validator> for Validator {
    type Error = Status;

    fn try_from(validator: proto::Validator) -> Result<Self, Status> {
        let proto::Validator { key, transport_key, stake, address, link_mbit, booking_key } =
            validator;
        let books_slots = !booking_key.is_empty();
        if books_slots && !key.is_empty() {
            return Err(Status::invalid_argument(
                "a validator has both `key` and `booking_key`; leave `key` empty if it books its slots",
            ));
        }
        let key = if books_slots { booking_key } else { key };
        let address = address.parse().map_err(|_| {
            Status::invalid_argument(format!("the address {address:.64} is not IP:PORT"))
        })?;
        let key = PublicKey(name("a validator's key", &key)?);
        let transport_key = match &transport_key[..] {
            [] => None,
            given => Some(PublicKey(name("a validator's transport key", given)?)),
        };
        Ok(Self { key, transport_key, stake, address, link_mbit, books_slots })
    }
}

impl From<EpochSpec> for proto::Epoch {
    fn from(spec: EpochSpec) -> Self {
        Self {
            first_slot: spec.first_slot.0,
            last_slot: Some(spec.last_slot.0),
            validators: spec.validators.into_iter().map(Into::into).collect(),
            leaders: spec.leaders.iter().map(|key| name_bytes(key.0)).collect(),
            max_block_bytes: spec.max_block_bytes.map(|it| it.try_into().unwrap_or(u32::MAX)),
            features: spec.features.into(),
            slot_ms: spec.slot_ms,
            start_unix_ms: spec.start_unix_ms,
        }
    }
}

impl TryFrom<proto::Epoch> for EpochSpec {
    type Error = Status;

    fn try_from(epoch: proto::Epoch) -> Result<Self, Status> {
        let validators = epoch.validators.into_iter().map(Validator::try_from);
        Ok(Self {
            first_slot: Slot(epoch.first_slot),
            last_slot: epoch.last_slot.map_or(Self::NO_END, Slot),
            validators: validators.collect::<Result<_, _>>()?,
            leaders: keys("a leader's key", &epoch.leaders)?,
            max_block_bytes: epoch.max_block_bytes.map(|bytes| bytes as usize),
            features: epoch.features.try_into().map_err(Status::invalid_argument)?,
            slot_ms: epoch.slot_ms,
            start_unix_ms: epoch.start_unix_ms,
        })
    }
}

impl From<NotReady> for proto::NotReady {
    #[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be mapped")]
    fn from(why: NotReady) -> Self {
        match why {
            NotReady::NoEpoch => Self::NoEpoch,
            NotReady::Unconfirmed => Self::Unconfirmed,
            NotReady::NoUpstreamRoot => Self::NoUpstreamRoot,
            NotReady::WrongTransportKey => Self::WrongTransportKey,
            NotReady::Behind => Self::Behind,
            NotReady::OtherSettings => Self::OtherSettings,
            NotReady::OtherEpoch => Self::OtherEpoch,
            NotReady::Unknown | _ => Self::Unspecified,
        }
    }
}

impl From<NotCurrent> for proto::NotCurrent {
    #[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be mapped")]
    fn from(why: NotCurrent) -> Self {
        match why {
            NotCurrent::NotReady => Self::NotReady,
            NotCurrent::NoNewRoot => Self::NoNewRoot,
            NotCurrent::OldRoot => Self::OldRoot,
            NotCurrent::SlowClock => Self::SlowClock,
            NotCurrent::NoLedger => Self::NoLedger,
            NotCurrent::Unknown | _ => Self::Unspecified,
        }
    }
}

/// Reads a value of the .proto's `NotCurrent`, to which a later release may add.
pub(crate) fn not_current(number: i32) -> NotCurrent {
    match proto::NotCurrent::try_from(number) {
        Ok(proto::NotCurrent::NotReady) => NotCurrent::NotReady,
        Ok(proto::NotCurrent::NoNewRoot) => NotCurrent::NoNewRoot,
        Ok(proto::NotCurrent::OldRoot) => NotCurrent::OldRoot,
        Ok(proto::NotCurrent::SlowClock) => NotCurrent::SlowClock,
        Ok(proto::NotCurrent::NoLedger) => NotCurrent::NoLedger,
        Ok(proto::NotCurrent::Unspecified) | Err(_) => NotCurrent::Unknown,
    }
}

/// Reads a value of the .proto's `NotReady`, to which a later release may add.
pub(crate) fn not_ready(number: i32) -> NotReady {
    match proto::NotReady::try_from(number) {
        Ok(proto::NotReady::NoEpoch) => NotReady::NoEpoch,
        Ok(proto::NotReady::Unconfirmed) => NotReady::Unconfirmed,
        Ok(proto::NotReady::NoUpstreamRoot) => NotReady::NoUpstreamRoot,
        Ok(proto::NotReady::WrongTransportKey) => NotReady::WrongTransportKey,
        Ok(proto::NotReady::Behind) => NotReady::Behind,
        Ok(proto::NotReady::OtherSettings) => NotReady::OtherSettings,
        Ok(proto::NotReady::OtherEpoch) => NotReady::OtherEpoch,
        Ok(proto::NotReady::Unspecified) | Err(_) => NotReady::Unknown,
    }
}

impl From<kestrel_protocol::Term> for proto::Term {
    fn from(term: kestrel_protocol::Term) -> Self {
        Self { number: term.number, holder: name_bytes(term.holder.0), floor: term.floor.0 }
    }
}

impl TryFrom<proto::Term> for kestrel_protocol::Term {
    type Error = Status;

    fn try_from(proto::Term { number, holder, floor }: proto::Term) -> Result<Self, Status> {
        Ok(Self { number, holder: PublicKey(name("holder", &holder)?), floor: Slot(floor) })
    }
}

impl proto::SignRequest {
    /// The request as a signer is shown it, in a cluster that has so many lanes.
    pub fn new(request: SignRequest, lanes: Lanes) -> Self {
        let SignRequest { cluster, header } = request;
        Self {
            cluster: name_bytes(cluster.0),
            header: header.to_bytes().to_vec().into(),
            slot: lanes.slot_of(header.slot).0,
            lane: lanes.lane_of(header.slot).0.into(),
            number: header.number.into(),
            set_id: name_bytes(header.id().0),
            message: request.message().to_vec().into(),
        }
    }
}

/// Only the cluster and the header are read, so a node cannot show one thing and have another signed.
impl TryFrom<proto::SignRequest> for SignRequest {
    type Error = Status;

    fn try_from(request: proto::SignRequest) -> Result<Self, Status> {
        let header = request.header[..].try_into().ok().and_then(|it| Header::from_bytes(it).ok());
        Ok(Self {
            cluster: ClusterId(name("cluster", &request.cluster)?),
            header: header.ok_or_else(|| Status::invalid_argument("`header` is malformed"))?,
        })
    }
}
