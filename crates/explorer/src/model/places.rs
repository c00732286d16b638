//! Turning the slots that a client is told into the places by which the model knows blocks.
//!
//! A wrong slot or lane gives a place that does not fit the block's id, which no check accepts.

use kestrel_node::{Error, TimedEvent};
use kestrel_protocol::{BlockInfo, Event, PublishError};
use kestrel_shred::{BlockRef, EquivocationProof, Lane, Lanes, Slot};

use crate::story::{Checked, require};

/// The lane that an answer is about.
#[derive(Clone, Copy)]
pub struct InLane(pub Lanes, pub Lane);

impl InLane {
    pub fn slot(self, slot: &mut Slot) {
        *slot = self.0.place(*slot, self.1);
    }

    pub fn info(self, info: &mut BlockInfo) {
        self.slot(&mut info.block.slot);
        info.parent.iter_mut().for_each(|parent| self.slot(&mut parent.slot));
    }

    pub fn error(self, mut error: Error) -> Error {
        match &mut error {
            Error::Damaged(block) | Error::LeftOut(block) => self.slot(&mut block.slot),
            Error::Publish(why) => self.refusal(why),
            _ => {}
        }
        error
    }

    fn refusal(self, why: &mut PublishError) {
        use PublishError::*;
        match why {
            NotLeader { slot, .. }
            | NoEpoch(slot)
            | TooEarly(slot)
            | TooLate(slot)
            | AlreadySigned(slot)
            | BeforeStart(slot)
            | Unopened(slot)
            | NotOpen(slot)
            | NotStored(slot)
            | Signer(slot, _) => self.slot(slot),
            BelowSigningFloor { slot, lowest } => {
                self.slot(slot);
                *lowest = self.0.first_place(*lowest);
            }
            _ => {}
        }
    }

    pub fn proof(self, proof: &mut EquivocationProof) -> Checked {
        let is_right = (proof.lanes(), proof.lane()) == (self.0, self.1);
        *proof = proof.clone().in_lanes(Lanes::ONE);
        require!(is_right, "names the wrong lane", "for the proof of slot {}", proof.slot());
        Ok(())
    }
}

/// Gives a subscriber's event its places back, and checks its lane.
pub fn place_event(lanes: Lanes, timed: &mut TimedEvent) -> Checked {
    if let Some(lane) = timed.lane.map(|lane| InLane(lanes, lane)) {
        match &mut timed.event {
            Event::Verified(info) | Event::Complete { info, .. } => lane.info(info),
            Event::Equivocation(proof) | Event::UnconfirmedProof(proof) => lane.proof(proof)?,
            Event::ProofMended(held) => lane.proof(&mut held.proof)?,
            Event::PublishFailed(slot, why) => {
                lane.slot(slot);
                lane.refusal(why);
            }
            other => slot_in(other).into_iter().for_each(|slot| lane.slot(slot)),
        }
    }
    require!(lane_of(lanes, &timed.event) == timed.lane, "names the wrong lane", "{timed:?}");
    Ok(())
}

/// The lane of an event that has places, unless it is about the whole node.
pub fn lane_of(lanes: Lanes, event: &Event) -> Option<Lane> {
    let place = match event {
        Event::Equivocation(proof) | Event::UnconfirmedProof(proof) => proof.slot(),
        Event::ProofMended(held) => held.slot(),
        other => *slot_in(&mut other.clone())?,
    };
    Some(lanes.lane_of(place))
}

fn slot_in(event: &mut Event) -> Option<&mut Slot> {
    use Event::*;
    match event {
        SetAvailable { slot, .. }
        | Missing(slot)
        | Invalid(slot)
        | EvidenceUnsaved(slot)
        | ForgottenBefore(slot)
        | PublishFailed(slot, _)
        | Connected(BlockRef { slot, .. })
        | Rooted(BlockRef { slot, .. })
        | RootRefused(BlockRef { slot, .. })
        | Pruned(BlockRef { slot, .. })
        | Voided(BlockRef { slot, .. })
        | Sent(BlockRef { slot, .. }) => Some(slot),
        Verified(info) | Complete { info, .. } => Some(&mut info.block.slot),
        FirstWave(wave) => Some(&mut wave.slot),
        _ => None,
    }
}
