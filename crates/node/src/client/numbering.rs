//! Between a client's slots and lanes, and the places by which the rest of the node knows blocks.
//!
//! Whatever a client gives passes through its handle's [`View`], and whatever it is given passes through
//! [`InSlots`] once. With one lane neither changes anything.

use kestrel_protocol::{
    BlockInfo, Event, FirstWaveSummary, HeldProof, OpenError, PeerTable, PublishError, RootError,
};
use kestrel_shred::{BlockId, BlockRef, Lane, Lanes, Slot};

use crate::error::Error;
use crate::stats::Stats;

/// The lanes that one handle is about.
#[derive(Clone, Copy)]
pub(crate) struct View {
    pub(crate) lanes: Lanes,
    /// `None` stands for all of several.
    pub(crate) only: Option<Lane>,
}

impl View {
    pub(crate) fn of_all(lanes: Lanes) -> Self {
        Self { lanes, only: lanes.is_one().then_some(Lane(0)) }
    }

    pub(crate) fn of_lane(self, lane: Lane) -> Result<Self, Error> {
        let lanes = self.lanes;
        lanes
            .has(lane)
            .then_some(Self { lanes, only: Some(lane) })
            .ok_or(Error::NoSuchLane { lane, lanes })
    }

    pub(crate) fn shows(self, lane: Lane) -> bool {
        self.only.is_none_or(|only| only == lane)
    }

    pub(crate) fn shown(self) -> impl Iterator<Item = Lane> + Clone {
        self.lanes.iter().filter(move |&lane| self.shows(lane))
    }

    /// The lane of a call that needs one.
    pub(crate) fn lane(self) -> Result<Lane, Error> {
        self.only.ok_or(Error::NoLane(self.lanes))
    }

    pub(crate) fn place(self, slot: Slot) -> Result<Slot, Error> {
        let last = self.lanes.last_slot();
        self.lanes.checked_place(slot, self.lane()?).ok_or(Error::NoSuchSlot { slot, last })
    }

    /// The place of `slot` in each lane that is shown.
    pub(crate) fn places(self, slot: Slot) -> Vec<Slot> {
        let slot = slot.min(self.lanes.last_slot());
        self.shown().map(|lane| self.lanes.place(slot, lane)).collect()
    }

    /// The block with this id, which must be in a lane that is shown.
    pub(crate) fn by_id(self, id: BlockId) -> Result<BlockRef, Error> {
        let (block, lane) = (self.lanes.block(id), self.lanes.lane_of_block(id));
        if self.shows(lane) { Ok(id.into()) } else { Err(Error::WrongLane { block, lane }) }
    }

    /// The block that a client names. A name whose slot does not fit its id stays inconsistent.
    pub(crate) fn placed(self, block: BlockRef) -> BlockRef {
        if block == self.lanes.block(block.id) { block.id.into() } else { block }
    }

    /// The same, for a name that must fit its id.
    pub(crate) fn checked(self, block: BlockRef) -> Result<BlockRef, Error> {
        if self.placed(block).is_consistent() {
            self.by_id(block.id)
        } else {
            Err(Error::WrongSlot(block))
        }
    }
}

pub(crate) fn blocks_of(cut: &[Option<BlockId>]) -> Vec<Option<BlockRef>> {
    cut.iter().map(|id| id.map(BlockRef::from)).collect()
}

/// The place that an event is about, unless it is about the whole node.
pub(crate) fn place_of(event: &Event) -> Option<Slot> {
    match *event {
        Event::SetAvailable { slot, .. }
        | Event::Missing(slot)
        | Event::Invalid(slot)
        | Event::EvidenceUnsaved(slot)
        | Event::ForgottenBefore(slot)
        | Event::PublishFailed(slot, _) => Some(slot),
        Event::Complete { info: BlockInfo { block, .. }, .. }
        | Event::Verified(BlockInfo { block, .. })
        | Event::Connected(block)
        | Event::Rooted(block)
        | Event::RootRefused(block)
        | Event::Pruned(block)
        | Event::Voided(block)
        | Event::Sent(block) => Some(block.slot),
        Event::FirstWave(ref wave) => Some(wave.slot),
        Event::Equivocation(ref proof) | Event::UnconfirmedProof(ref proof) => Some(proof.slot()),
        Event::ProofMended(ref proof) => Some(proof.slot()),
        _ => None,
    }
}

/// Something that has places in it, which a client must be told as slots.
pub(crate) trait InSlots: Sized {
    fn renumber(&mut self, lanes: Lanes);

    fn in_slots(mut self, lanes: Lanes) -> Self {
        self.renumber(lanes);
        self
    }
}

impl InSlots for Slot {
    fn renumber(&mut self, lanes: Lanes) {
        *self = lanes.slot_of(*self);
    }
}

impl InSlots for BlockRef {
    fn renumber(&mut self, lanes: Lanes) {
        // Any other name is a client's own, which is being refused.
        if self.is_consistent() {
            self.slot.renumber(lanes);
        }
    }
}

impl<T: InSlots> InSlots for Option<T> {
    fn renumber(&mut self, lanes: Lanes) {
        self.iter_mut().for_each(|it| it.renumber(lanes));
    }
}

impl<T: InSlots> InSlots for Result<T, Error> {
    fn renumber(&mut self, lanes: Lanes) {
        match self {
            Ok(value) => value.renumber(lanes),
            Err(error) => error.renumber(lanes),
        }
    }
}

impl InSlots for BlockInfo {
    fn renumber(&mut self, lanes: Lanes) {
        self.block.renumber(lanes);
        self.parent.renumber(lanes);
    }
}

impl InSlots for HeldProof {
    fn renumber(&mut self, lanes: Lanes) {
        self.proof = self.proof.clone().in_lanes(lanes);
    }
}

impl InSlots for FirstWaveSummary {
    fn renumber(&mut self, lanes: Lanes) {
        self.slot.renumber(lanes);
    }
}

impl InSlots for PeerTable {
    fn renumber(&mut self, lanes: Lanes) {
        self.zones_slot.renumber(lanes);
        self.demotions_as_of.iter_mut().for_each(|(slot, _)| slot.renumber(lanes));
    }
}

impl InSlots for Stats {
    fn renumber(&mut self, lanes: Lanes) {
        self.first_wave.renumber(lanes);
        self.history.archived_before.renumber(lanes);
    }
}

#[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be listed")]
impl InSlots for Event {
    fn renumber(&mut self, lanes: Lanes) {
        match self {
            Self::SetAvailable { slot, .. }
            | Self::Missing(slot)
            | Self::Invalid(slot)
            | Self::EvidenceUnsaved(slot)
            | Self::ForgottenBefore(slot) => slot.renumber(lanes),
            Self::Connected(block)
            | Self::Rooted(block)
            | Self::RootRefused(block)
            | Self::Pruned(block)
            | Self::Voided(block)
            | Self::Sent(block) => block.renumber(lanes),
            Self::Verified(info) | Self::Complete { info, .. } => info.renumber(lanes),
            Self::FirstWave(wave) => wave.renumber(lanes),
            Self::PublishFailed(slot, why) => {
                slot.renumber(lanes);
                why.renumber(lanes);
            }
            Self::Equivocation(proof) | Self::UnconfirmedProof(proof) => {
                *proof = proof.clone().in_lanes(lanes)
            }
            Self::ProofMended(proof) => proof.renumber(lanes),
            Self::Ready
            | Self::NotReady(_)
            | Self::Current
            | Self::NotCurrent(_)
            | Self::EpochAdded(_)
            | Self::DiskFault
            | Self::DiskRecovered => {}
            _ => {}
        }
    }
}

#[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be listed")]
impl InSlots for PublishError {
    fn renumber(&mut self, lanes: Lanes) {
        match self {
            Self::NotLeader { slot, .. }
            | Self::NoEpoch(slot)
            | Self::TooEarly(slot)
            | Self::TooLate(slot)
            | Self::AlreadySigned(slot)
            | Self::BeforeStart(slot)
            | Self::Unopened(slot)
            | Self::NotOpen(slot)
            | Self::NotStored(slot)
            | Self::NotSent(slot)
            | Self::NotBooked(slot, _)
            | Self::SpareWithoutBooking(slot)
            | Self::Signer(slot, _) => slot.renumber(lanes),
            Self::BelowSigningFloor { slot, lowest } => {
                slot.renumber(lanes);
                lowest.renumber(lanes);
            }
            Self::NotReady
            | Self::NoSigningFloor
            | Self::StandsBy
            | Self::BadParent
            | Self::Backlog
            | Self::OverCapacity(_)
            | Self::TooLarge(_)
            | Self::WrongSize { .. }
            | Self::NotMember(_)
            | Self::TooManyServedFirst(_)
            | Self::TooManyExpected
            | Self::DiskFault => {}
            _ => {}
        }
    }
}

#[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be listed")]
impl InSlots for RootError {
    fn renumber(&mut self, lanes: Lanes) {
        match self {
            Self::Backwards { root: held, asked }
            | Self::BeforeAwaitedStart { start: held, asked } => {
                held.renumber(lanes);
                asked.renumber(lanes);
            }
            Self::OffChain(tip) | Self::TipInWrongLane { tip, .. } => tip.renumber(lanes),
            Self::Future(slot) => slot.renumber(lanes),
            Self::WrongSlot(_) | Self::CutLength { .. } => {}
            _ => {}
        }
    }
}

#[warn(clippy::wildcard_enum_match_arm, reason = "each variant that exists must be listed")]
impl InSlots for OpenError {
    fn renumber(&mut self, lanes: Lanes) {
        match self {
            Self::NoEpoch(slot)
            | Self::NotValidator { slot, .. }
            | Self::OtherLeader { slot, .. }
            | Self::OtherSigner { slot, .. } => slot.renumber(lanes),
            Self::FixedClock | Self::TwoLanes { .. } | Self::Forgotten { .. } => {}
            _ => {}
        }
    }
}

impl InSlots for Error {
    fn renumber(&mut self, lanes: Lanes) {
        match self {
            Self::Publish(why) => why.renumber(lanes),
            Self::Root(why) => why.renumber(lanes),
            Self::Open(why) => why.renumber(lanes),
            Self::RootRefused(block) | Self::Damaged(block) | Self::LeftOut(block) => {
                block.renumber(lanes)
            }
            Self::NotFound(slot)
            | Self::NotYetKnown(slot)
            | Self::Forgotten(slot)
            | Self::Ambiguous(slot, _)
            | Self::DamagedProof(slot) => slot.renumber(lanes),
            Self::BeforeStart { slot, start } => {
                slot.renumber(lanes);
                start.renumber(lanes);
            }
            _ => {}
        }
    }
}
