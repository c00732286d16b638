//! Which openings a cluster takes, if its slots follow consensus (S1).

use kestrel_shred::{Lane, PublicKey, Slot};

use crate::cluster::Cluster;
/// Why a slot is not opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum OpenError {
    #[error(
        "this cluster's slots follow the clock; its validator file does not say `schedule = \"consensus\"`"
    )]
    FixedClock,
    #[error(
        "no known epoch governs slot {0}; give the node that epoch, or its last one with a later `last_slot` (`kestrel add-epoch`)"
    )]
    NoEpoch(Slot),
    #[error("{leader} has no stake in the epoch of slot {slot}")]
    NotValidator { slot: Slot, leader: PublicKey },
    #[error("slot {slot} already has another leader, {leader}")]
    OtherLeader { slot: Slot, leader: PublicKey },
    #[error("the rooted block of slot {slot} was signed by another key, {signer}")]
    OtherSigner { slot: Slot, signer: PublicKey },
    #[error("{leader} already leads lane {lane} of this slot, and a validator may lead only one")]
    TwoLanes { leader: PublicKey, lane: Lane },
    #[error(
        "this lane lags so far that the node has forgotten the slot's epoch; go on from slot {kept_from} or later"
    )]
    Forgotten { kept_from: Slot },
}

impl Cluster {
    /// Fails unless `slot` may be opened under `leader`, or its epoch has been forgotten since its lane reached it.
    pub fn check_opening(&self, slot: Slot, leader: PublicKey) -> Result<(), OpenError> {
        let known = self.signer(slot).copied();
        if !self.schedule().is_opened_by_client() {
            return Err(OpenError::FixedClock);
        } else if self.has_forgotten(slot) {
            let lanes = self.schedule().lanes();
            let is_repeat =
                Some(lanes.slot_of(slot)) <= self.schedule().latest_in(lanes.lane_of(slot));
            return is_repeat
                .then_some(())
                .ok_or(OpenError::Forgotten { kept_from: self.kept_from() });
        } else if slot == Slot(u64::MAX) || !self.governs(slot) {
            return Err(OpenError::NoEpoch(slot));
        } else if self.staked_index(slot, &leader).is_none() {
            return Err(OpenError::NotValidator { slot, leader });
        } else if let Some(leader) = known.filter(|&known| known != leader) {
            return Err(OpenError::OtherLeader { slot, leader });
        } else if let Some(lane) = self.other_lane_of(slot, &leader) {
            return Err(OpenError::TwoLanes { leader, lane });
        }
        Ok(())
    }
}
