//! The client's calls in a cluster whose slots follow consensus: opening a slot, and giving the
//! lowest slot that this node may sign (S1 to S3).

use kestrel_shred::{PublicKey, Slot};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::counters::Counter;
use crate::io::errors::{OpenError, PublishError};
use crate::protocol::Protocol;
use crate::time::Time;
use crate::wire::packet::{Body, Packet, Route};

impl Protocol {
    /// Starts `slot` at this node, and names its leader. If a later slot is open already, this only
    /// names the leader. Repeating a call changes nothing.
    pub fn open_slot(&mut self, now: Time, slot: Slot, leader: PublicKey) -> Result<(), OpenError> {
        self.env.now = now;
        let cluster = self.env.succession.coming_cluster().unwrap_or(&self.env.cluster);
        let named = self.env.schedule().named_leader(slot);
        if self.env.schedule().follows_wall_clock() {
            return Err(OpenError::FixedClock);
        } else if slot == Slot::UNKNOWN || !cluster.governs(slot) {
            return Err(OpenError::NoEpoch(slot));
        } else if cluster.staked_index(slot, &leader).is_none() {
            return Err(OpenError::NotValidator { slot, leader });
        } else if let Some(&known) = cluster.listed_leader(slot).or(named)
            && known != leader
        {
            return Err(OpenError::OtherLeader { slot, leader: known });
        }
        if !self.env.cluster.knows_leader(slot) {
            // Any trees that were laid out for the slot had to guess its leader.
            self.forget_waves(|it| it == slot);
        }
        self.advance_to(slot);
        self.env.change_openings(|openings| openings.name_leader(slot, leader));
        self.leader.follow_opening(&self.env, slot);
        self.handle_unopened();
        Ok(())
    }

    /// Makes `slot` the running slot, if slots follow consensus and it is later than all before.
    pub(super) fn advance_to(&mut self, slot: Slot) {
        let now = self.env.now;
        if self.env.change_openings(|openings| openings.advance_to(now, slot)) == Some(true) {
            self.env.expect_blocks();
            self.repair.schedule_round(now);
        }
    }

    /// Times the running slot from now, if its block has only now begun.
    pub(super) fn note_block_begun(&mut self, slot: Slot, is_own: bool) {
        let now = self.env.now;
        if self.env.change_openings(|it| it.note_block_begun(now, slot, is_own)) == Some(true) {
            self.repair.schedule_round(now);
        }
    }

    /// Keeps an authentic packet if it cannot be checked until the client opens `slot`. Returns
    /// whether it did.
    pub(super) fn keep_if_unopened(
        &mut self,
        from: ValidatorIndex,
        slot: Slot,
        packet: &Packet,
    ) -> bool {
        let must_wait = self.env.awaits_opening(slot) && !self.is_of_named_set(packet);
        if must_wait && self.unopened.keep(&self.env, from, slot, packet.clone()) {
            self.out.count(Counter::UnopenedPacketsDropped);
        }
        must_wait
    }

    /// Handles the packets that no longer have to wait for their slots to be opened.
    pub(super) fn handle_unopened(&mut self) {
        let packets = self.unopened.release(|slot, _| !self.env.awaits_opening(slot));
        self.handle_released(packets);
    }

    /// Whether `packet` is a whole shred that can be checked by its set's id, with no leader (S4).
    fn is_of_named_set(&self, packet: &Packet) -> bool {
        let Body::Shred(route, shred) = &packet.body else { return false };
        let is_named = self.repair.is_named(shred.signed_header().id());
        *route != Route::Evidence && (is_named || self.assembly.header_of(shred).is_some())
    }

    /// Handles the waiting shreds of the sets whose ids repair has just traced from an id that the
    /// client gave. An engine may finalize a block without ever naming its leader.
    pub(super) fn handle_named_sets(&mut self) {
        let running = self.env.schedule().running(self.env.now);
        let packets = self.unopened.release(|slot, packet| match &packet.body {
            _ if Some(slot) > running => false,
            Body::Shred(_, shred) => self.repair.is_named(shred.signed_header().id()),
            Body::Bare(_, shred) => self.repair.is_named(shred.place().set),
            Body::Message(_) => false,
        });
        self.handle_released(packets);
    }

    fn handle_released(&mut self, packets: Vec<Packet>) {
        for packet in packets {
            self.to_handle_again.push_back(packet);
            self.handle_packets_again();
        }
    }

    /// Takes the client's word that this validator has never signed `lowest` or any later slot. A
    /// lower value than an earlier call gave changes nothing.
    pub fn allow_signing_from(&mut self, lowest: Slot) {
        self.signing_floor = self.signing_floor.max(Some(lowest));
    }

    /// Without a clock to rule out that an earlier process signed `slot`, a node signs only rising
    /// slots, above both its disk's record and its client's word. It needs one of the two (S3).
    pub(super) fn check_signing_floor(&self, slot: Slot) -> Result<(), PublishError> {
        let after_led = self.led.ranges().last().map(|led| led.end().next());
        match after_led.max(self.signing_floor) {
            _ if self.env.schedule().follows_wall_clock() => Ok(()),
            None => Err(PublishError::NoSigningFloor),
            Some(lowest) if slot < lowest => Err(PublishError::BelowSigningFloor { slot, lowest }),
            Some(_) => Ok(()),
        }
    }
}
