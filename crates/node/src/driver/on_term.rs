//! The packet thread's part in a [takeover](crate::takeover).

use kestrel_protocol::{PublishError, Term};

use super::core::{Core, Host};
use crate::error::Error;
use crate::takeover::{TakeoverError, is_news};

impl<H: Host> Core<H> {
    /// Whether another host is the validator.
    pub(super) fn stands_by(&self) -> bool {
        self.protocol.keys().key != self.signing.host.validator.key
    }

    /// Goes by `term` from now on, and has it stored.
    pub(super) fn enter_term(&mut self, term: Term) -> Result<(), Error> {
        let protocol = self.protocol.ledger();
        let is_news = is_news(term, protocol.term())?;
        protocol.change_keys(self.now, self.signing.host.in_term(Some(term)));
        if is_news {
            protocol.record_term(term);
            self.signing.stopped_by = None;
            let (number, holder) = (term.number, term.holder);
            match self.stands_by() {
                true => {
                    tracing::warn!(number, %holder, "another host's term has begun, so this node stands by")
                }
                false => tracing::info!(number, "this node's term as the validator has begun"),
            }
        }
        Ok(())
    }

    /// Begins a term for the spare that has made `bid`, unless it has one. Returns the term, and whether it is new.
    pub(super) fn hand_over(&mut self, bid: Term) -> Result<(Term, bool), Error> {
        let known = self.protocol.ledger().term();
        if self.stands_by() {
            let given = known.filter(|it| it.holder == bid.holder);
            return Ok((given.ok_or(TakeoverError::StandsBy)?, false));
        }
        let floor = self.protocol.broadcast().first_unsigned_slot(&self.protocol);
        let floor = floor.ok_or(PublishError::NoSigningFloor)?;
        let number = bid.number.max(known.map_or(1, |it| it.number.saturating_add(1)));
        let term = Term { number, floor, ..bid };
        self.enter_term(term).map(|()| (term, true))
    }
}
