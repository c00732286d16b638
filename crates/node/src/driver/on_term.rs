//! The packet thread's part in a [takeover](crate::takeover): it has the protocol follow what the tenure decides.

use std::time::Duration;

use kestrel_protocol::{PublishError, Term};
use kestrel_shred::Slot;

use super::core::{Core, Host};
use super::on_mail::answer;
use crate::client::waiters::Awaited;
use crate::error::Error;
use crate::takeover::{Claim, TakeoverError, TermCommand, Warrant};

/// A handover is refused if it would keep a validator that leads now from leading for longer than this.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

impl<H: Host> Core<H> {
    pub(super) fn handle_term_command(&mut self, command: TermCommand) {
        match command {
            TermCommand::Bid(reply) => answer(reply, self.bid()),
            TermCommand::Save(reply) => self.signing.tenure.save(reply),
            TermCommand::HandOver(bid, reply) => answer(reply, self.hand_over(bid)),
            TermCommand::Check(term, warrant, reply) => {
                answer(reply, self.signing.tenure.check(term, warrant).map_err(Error::from))
            }
            TermCommand::Enter { term, warrant, gives_floor, reply } => {
                match self.enter_term(term, warrant, gives_floor) {
                    Ok(()) => self.waiters.add(Awaited::InstructionsSaved, reply),
                    Err(refusal) => answer(reply, Err(refusal)),
                }
            }
        }
    }

    fn bid(&mut self) -> Result<Claim, Error> {
        let (wall_time, tenure) = (self.wall_time(), &mut self.signing.tenure);
        // No event tells of the blocks that an earlier process has stored.
        let validator = tenure.host.validator.key;
        if let Some(block) = self.protocol.full().and_then(|it| it.latest_block_of(validator)) {
            tenure.witness(self.protocol.cluster().lanes().slot_of(block.slot));
        }
        Ok(tenure.bid(wall_time)?)
    }

    fn enter_term(&mut self, term: Term, warrant: Warrant, gives_floor: bool) -> Result<(), Error> {
        let times = (self.now, self.wall_time());
        if self.signing.tenure.enter(times, term, warrant)? {
            self.follow_term(term, !matches!(warrant, Warrant::Signer | Warrant::Report));
        }
        // When a takeover is repeated, the signer's floor is above the block that this node is publishing.
        if gives_floor && self.protocol.broadcast().signing_floor().is_none() {
            self.protocol.allow_signing_from(term.floor);
        }
        Ok(())
    }

    fn hand_over(&mut self, bid: Claim) -> Result<Claim, Error> {
        let floor = self.successors_floor();
        let wall_time = self.wall_time();
        let made_at = self.now - (wall_time - bid.made_at);
        let tenure = &mut self.signing.tenure;
        let before = tenure.term();
        let outcome = tenure.hand_over(bid, made_at, wall_time, floor);
        if let Some(term) = tenure.term().filter(|&it| Some(it) != before) {
            self.follow_term(term, true);
        }
        outcome
    }

    fn successors_floor(&self) -> Result<Slot, Error> {
        let (broadcast, cluster) = (self.protocol.broadcast(), self.protocol.cluster());
        let floor =
            broadcast.first_unsigned_slot(&self.protocol).ok_or(PublishError::NoSigningFloor)?;
        let is_far = !cluster.schedule().is_opened_by_client()
            && Some(floor) > broadcast.signing_floor()
            && floor > cluster.clock().next_after(self.now + LONGEST_SILENCE);
        if is_far {
            Err(TakeoverError::SignedFarAhead(Slot(floor.0 - 1)).into())
        } else {
            Ok(floor)
        }
    }

    /// If the decision `needs_record`, a later process that does not find it there stands by.
    pub(super) fn follow_tenure(&mut self, term: Option<Term>, needs_record: bool) {
        let (protocol, tenure) = (self.protocol.ledger(), &self.signing.tenure);
        protocol.change_keys(self.now, tenure.keys());
        protocol.record_term(term, needs_record, Some(tenure.host.validator.key), tenure.notes());
        self.signing.stopped_by = None;
    }

    fn follow_term(&mut self, term: Term, needs_record: bool) {
        self.follow_tenure(Some(term), needs_record);
        let Term { number, holder, .. } = term;
        if self.signing.tenure.is_validator() {
            tracing::info!(number, "this node's term as the validator has begun");
        } else {
            tracing::warn!(number, %holder, "another host's term has begun, so this node stands by");
        }
    }
}
