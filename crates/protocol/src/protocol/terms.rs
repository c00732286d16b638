//! The calls by which a spare becomes the validator, and the validator a spare.

use kestrel_ledger::io::storage::Term;
use kestrel_link::cluster::auth::NodeKeys;
use kestrel_link::time::Time;
use kestrel_shred::PublicKey;

use crate::protocol::Protocol;

impl Protocol {
    /// The latest takeover that the node knows of.
    pub fn term(&self) -> Option<Term> {
        self.ledger.term().filter(|it| it.number == self.link.env.term)
    }

    /// Leaves the stored term where it is, and goes by none, since that is another validator's.
    pub fn ignore_stored_term(&mut self) {
        self.link.env.term = 0;
    }

    /// Stores the latest term of `validator`, and goes by it.
    pub fn record_term(&mut self, term: Term, validator: PublicKey) {
        self.link.env.term = term.number;
        self.ledger.record_term(term, validator);
        self.take_outputs();
    }

    /// Makes the node a spare of the validator with these keys. Followers may then know it by that transport key too,
    /// and it is not ready while the validator is listed with another. Call this before the feed policy is set.
    pub fn be_spare_of(&mut self, validator: NodeKeys) {
        self.link.env.spare_of = Some((validator.key, validator.transport_key.public()));
        self.follow.answer_also_as(validator.transport_key);
    }

    /// Goes on under other keys among the members, and gives up the blocks that are not fully signed. Upstreams and
    /// followers go on knowing the node by its first key, so their feeds are not interrupted.
    pub fn change_keys(&mut self, now: Time, keys: NodeKeys) {
        if keys.key != self.link.keys().key {
            self.advance_to(now);
            self.broadcast.change_keys(&mut self.link, keys);
            self.take_outputs();
        }
    }
}
