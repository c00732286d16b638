//! The packet thread's part in a [takeover](crate::takeover): it has the protocol follow what the tenure decides.

use kestrel_protocol::Term;
use kestrel_shred::Slot;

use super::core::{Core, Host};
use super::on_mail::answer;
use crate::client::waiters::Awaited;
use crate::error::Error;
use crate::takeover::{TakeoverError, Tenure, TermCommand};

impl<H: Host> Core<H> {
    pub(super) fn handle_term_command(&mut self, command: TermCommand) {
        match command {
            TermCommand::Bid(reply) => answer(reply, self.bid()),
            TermCommand::Leave(term, reply) => answer(reply, self.enter_term(term)),
            TermCommand::Enter(term, reply) => match self.enter_term(term) {
                Ok(()) => {
                    self.protocol.allow_signing_from(term.floor);
                    // A host that stands by hears of no term, so another may have taken over since an old bid.
                    let awaited = match Tenure::is_held_up(term, self.wall_time()) {
                        true => Awaited::Uncontested(term.number),
                        false => Awaited::InstructionsSaved,
                    };
                    self.waiters.add(awaited, reply);
                }
                refusal => answer(reply, refusal),
            },
        }
    }

    fn bid(&self) -> Result<Term, Error> {
        if self.is_spare_without_bookings() {
            return Err(TakeoverError::DoesNotBook.into());
        }
        // The floor is a second defence, beside the bookings.
        let tenure = &self.signing.tenure;
        let seen =
            self.protocol.full().and_then(|it| it.latest_block_of(tenure.host.validator.key));
        let lanes = self.protocol.cluster().lanes();
        Ok(tenure.bid(self.wall_time(), seen.map_or(Slot(0), |it| lanes.slot_of(it.slot).next())))
    }

    /// Goes by `term`, whichever host it names.
    pub(super) fn enter_term(&mut self, term: Term) -> Result<(), Error> {
        let tenure = &mut self.signing.tenure;
        let (was_validator, before) = (tenure.is_validator(), tenure.term());
        tenure.enter(term)?;
        if let Some(before) = before.filter(|_| !tenure.is_validator()) {
            self.waiters
                .fail(Awaited::Uncontested(before.number), TakeoverError::Overtaken(term).into());
        }
        let protocol = self.protocol.ledger();
        protocol.record_term(term, tenure.host.validator.key);
        protocol.change_keys(self.now, tenure.keys());
        if tenure.is_validator() {
            tracing::info!(term.number, "this node's term as the validator has begun");
        } else {
            tracing::warn!(term.number, "another host's term has begun, so this node stands by");
        }
        if tenure.is_validator() != was_validator {
            self.signing.stopped_by = None;
            self.signing.forget_twin();
        }
        Ok(())
    }

    /// Whether the validator books the running slot.
    pub(super) fn books_slots(&self) -> bool {
        self.protocol.cluster().books_at(self.now, &self.signing.tenure.host.validator.key)
    }

    fn is_spare_without_bookings(&self) -> bool {
        self.signing.tenure.host.spare_key().is_some() && !self.books_slots()
    }

    /// What to tell the operator of a host that cannot sign as it is set up, or that has a twin.
    pub(super) fn tenure_warning(&self) -> Option<String> {
        let tenure = &self.signing.tenure;
        if self.is_spare_without_bookings() {
            Some(TakeoverError::DoesNotBook.to_string())
        } else if tenure.is_validator() {
            let twin = self.protocol.twin().filter(|it| it.term == self.protocol.env.term)?;
            self.books_slots().then(|| {
                format!(
                    "another node answers with this validator's key at {}; bookings keep the two from signing \
                     the same slot, but slots are lost until you stop one, or make it a spare",
                    twin.address
                )
            })
        } else {
            tenure.host.spare_key().is_none().then(|| {
                "this host stands by, since it has seen a takeover; to fail back, restart it with a \
                 `spare_key_file`, and run `kestrel take-over`; or, if every other host is a spare or off for \
                 good, run `kestrel take-over --force --floor SLOT`"
                    .into()
            })
        }
    }
}
