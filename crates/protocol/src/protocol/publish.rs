//! The calls for publishing.

use bytes::Bytes;
use kestrel_broadcast::booking::file::{KeeperResult, KeeperTask};
use kestrel_broadcast::leader::errors::{PublishError, SignerFault};
use kestrel_link::time::Time;
use kestrel_shred::{BlockRef, PublicKey, SignRequest, Slot, VerifiedHeader};

use crate::protocol::Protocol;

impl Protocol {
    /// Takes the client's word that this validator has never signed `lowest` or any later slot, and
    /// may have signed any earlier one. Each process needs this before it signs. The floor never falls
    /// below one that was given before. A block of an earlier slot that is not fully signed yet ends in
    /// [`Event::PublishFailed`](crate::Event::PublishFailed).
    pub fn allow_signing_from(&mut self, lowest: Slot) {
        self.ledger.allow_signing_from(&self.link, &mut self.broadcast, lowest);
        self.take_outputs();
    }

    /// The highest floor that the node has been given; `None` until this process has been given one.
    pub fn signing_floor(&self) -> Option<Slot> {
        self.broadcast.signing_floor()
    }

    /// See [`Broadcast::expect_slot`](crate::Broadcast::expect_slot).
    pub fn expect_slot(&mut self, now: Time, slot: Slot) -> Result<(), PublishError> {
        self.advance_to(now);
        self.broadcast.expect_slot(&self.link, slot)
    }

    /// See [`Broadcast::draw_references_from`](crate::Broadcast::draw_references_from).
    pub fn draw_references_from(&mut self, source: fn() -> u64) {
        self.broadcast.draw_references_from(source);
    }

    /// See [`Broadcast::give_back`](crate::Broadcast::give_back).
    pub fn give_back(&mut self, unused: Vec<(Slot, crate::Reference)>) {
        self.broadcast.give_back(unused);
    }

    /// See [`Broadcast::poll_keeper_task`](crate::Broadcast::poll_keeper_task).
    pub fn poll_keeper_task(&mut self) -> Option<KeeperTask> {
        self.broadcast.poll_keeper_task()
    }

    /// Takes the result of that task.
    pub fn end_keeper_task(&mut self, now: Time, result: KeeperResult) {
        self.advance_to(now);
        self.broadcast.end_keeper_task(&mut self.link, result);
    }

    /// Opens this node's block for `slot`, up to 1.5 s early. Nothing is signed until the slot
    /// starts (L1). Unless the block is aborted, it ends in [`Event::Sent`](crate::Event::Sent) or
    /// [`Event::PublishFailed`](crate::Event::PublishFailed).
    pub fn begin_block(
        &mut self,
        now: Time,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        self.advance_to(now);
        let result = self.ledger.begin_block(&mut self.link, &mut self.broadcast, slot, parent);
        self.take_outputs();
        result
    }

    /// Gives the size that an open block will have, so that one which is too large is refused before any of it is signed.
    pub fn state_size(&mut self, now: Time, slot: Slot, len: usize) -> Result<(), PublishError> {
        self.advance_to(now);
        self.broadcast.state_size(&self.link, slot, len)
    }

    /// Adds bytes to an open block. Going over the limit on its size aborts it.
    pub fn append_block(
        &mut self,
        now: Time,
        slot: Slot,
        bytes: Bytes,
    ) -> Result<(), PublishError> {
        self.advance_to(now);
        self.broadcast.append(&self.link, slot, bytes).map(|()| self.tick(now))
    }

    /// Names the members that are sent an open block directly, after the next leader.
    pub fn serve_first(
        &mut self,
        now: Time,
        slot: Slot,
        keys: &[PublicKey],
    ) -> Result<(), PublishError> {
        self.advance_to(now);
        self.broadcast.serve_first(&self.link, slot, keys)
    }

    /// Ends an open block.
    pub fn finish_block(&mut self, now: Time, slot: Slot) -> Result<(), PublishError> {
        self.advance_to(now);
        self.broadcast.finish(&self.link, slot).map(|()| self.tick(now))
    }

    /// Handles the answer to an [`Action::Sign`](crate::Action::Sign). A failure ends the block in
    /// [`Event::PublishFailed`](crate::Event::PublishFailed). The slot cannot be begun again, since a
    /// signer that seems to have failed may have signed.
    pub fn handle_signature(
        &mut self,
        now: Time,
        request: &SignRequest,
        answer: Result<VerifiedHeader, SignerFault>,
    ) {
        self.advance_to(now);
        let is_signed = self.broadcast.signed(&mut self.link, request, answer);
        self.take_outputs();
        if is_signed {
            self.tick(now);
        }
    }

    /// Gives up an open block. If no signature has been asked for yet, the slot may be begun again.
    pub fn abort_block(&mut self, slot: Slot) {
        self.broadcast.abort(slot);
    }
}
