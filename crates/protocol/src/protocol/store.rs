//! The calls by which the driver hands back the store's results.

use kestrel_ledger::io::query::Answer;
use kestrel_ledger::io::storage::{Write, WriteFailed};
use kestrel_link::time::Time;
use kestrel_shred::{BlockRef, PublicKey, Set, Slot};

use crate::protocol::Protocol;

impl Protocol {
    /// Handles the answer to an [`Action::Query`](crate::Action::Query).
    pub fn handle_answer(&mut self, now: Time, answer: Answer) {
        self.advance_to(now);
        self.ledger.handle_answer(&mut self.link, &mut self.broadcast, answer);
        self.take_outputs();
    }

    /// Adopts a proof again, from a peer or from the versions that are held, since the store
    /// has found it damaged. [`Event::ProofMended`](crate::Event::ProofMended) follows.
    pub fn handle_damaged_proof(&mut self, now: Time, slot: Slot, signer: PublicKey) {
        self.advance_to(now);
        self.ledger.handle_damaged_proof(&self.broadcast, slot, signer);
    }

    /// Asks to write the proofs and witnesses that still wait for their turn. Call this before closing the store.
    pub fn save_evidence(&mut self) {
        self.ledger.save_evidence(&mut self.link, &self.broadcast);
    }

    /// Takes back the set of a [`Write::BulkSet`] for which the store has no room now, in place of that write's
    /// result. This is no fault, and the set is offered again. The store `is_stuck` if its archive fails.
    pub fn handle_no_room(&mut self, now: Time, set: Set, is_stuck: bool) {
        self.advance_to(now);
        self.ledger.handle_no_room(&mut self.link, &mut self.broadcast, set, is_stuck);
        self.take_outputs();
    }

    /// Says how many bytes the store has for blocks that do not connect, while it cannot make room. Beyond those, such a
    /// block is stored only if the client asks for it (D8). `None` lifts the bound.
    pub fn limit_orphans(&mut self, now: Time, bytes: Option<u64>) {
        self.advance_to(now);
        self.ledger.limit_orphans(&self.link, &mut self.broadcast, bytes);
    }

    /// Says how many bytes the store has for the blocks that are fetched at once on the way to a root, which come in any order.
    pub fn limit_fetching_ahead(&mut self, bytes: u64) {
        self.ledger.limit_fetching_ahead(bytes);
    }

    /// Handles the result of an [`Action::Write`](crate::Action::Write).
    pub fn handle_write_result(
        &mut self,
        now: Time,
        write: Write,
        result: Result<(), WriteFailed>,
    ) {
        self.advance_to(now);
        let new_block = match &write {
            Write::Block(info, ..) if !self.ledger.holds(info.block) => Some(info.block),
            _ => None,
        };
        self.ledger.handle_write_result(&mut self.link, &mut self.broadcast, write, result);
        if let Some(block) = new_block.filter(|&block| self.ledger.holds(block)) {
            self.follow.note_block(&mut self.link, block.slot);
        }
        self.take_outputs();
    }

    /// Fetches a held block again, since the store has found it damaged (D3). The client is not
    /// told of the block a second time.
    pub fn handle_damage(&mut self, now: Time, block: BlockRef) {
        self.advance_to(now);
        self.ledger.handle_damage(&self.link, &mut self.broadcast, block);
        self.take_outputs();
    }

    /// Stops fetching a block that was [found damaged](Self::handle_damage), since the store has read all of it after all.
    pub fn handle_sound(&mut self, now: Time, block: BlockRef) {
        self.advance_to(now);
        self.ledger.handle_sound(&self.link, &mut self.broadcast, block);
        self.take_outputs();
    }

    /// Whether `block` has been [found damaged](Self::handle_damage), and is not stored again yet.
    pub fn is_mending(&self, block: BlockRef) -> bool {
        self.ledger.is_mending(block)
    }
}
