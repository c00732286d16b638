//! The calls for publishing. The ledger adds to the broadcast's checks that the node is ready, that the disk has room,
//! and that the floor never falls across a restart (S3).

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::leader::errors::PublishError;
use kestrel_link::Link;
use kestrel_shred::{BlockRef, PublicKey, Slot};

use crate::io::storage::Term;
use crate::ledger::Ledger;

impl Ledger {
    /// Takes the client's word that this validator has never signed `lowest` or any later slot, and may have signed any
    /// earlier one.
    pub fn allow_signing_from(&mut self, link: &Link, broadcast: &mut Broadcast, lowest: Slot) {
        let stored = &mut self.records.instructions.signing_floor;
        if lowest > stored.unwrap_or_default() {
            *stored = Some(lowest);
        }
        broadcast.allow_signing_from(link, stored.unwrap_or_default());
        self.records.write_next(&mut self.out);
    }

    /// The latest takeover that the node knows of.
    pub fn term(&self) -> Option<Term> {
        self.records.instructions.term
    }

    /// Stores the latest term of `validator`.
    pub fn record_term(&mut self, term: Term, validator: PublicKey) {
        let stored = &mut self.records.instructions;
        (stored.term, stored.term_of) = (Some(term), Some(validator));
        self.records.write_next(&mut self.out);
    }

    /// Opens this node's block for `slot`, up to 1.5 s early.
    pub fn begin_block(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        broadcast.check_leader(link, slot)?;
        if !self.readiness.may_lead() {
            return Err(PublishError::NotReady);
        }
        broadcast.check_block(link, slot, parent)?;
        if !self.write_queue.has_room_to_lead(&link.env, broadcast.unpermitted_bytes(link)) {
            return Err(PublishError::Backlog);
        }
        broadcast.begin(link, slot, parent)
    }
}
