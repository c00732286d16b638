//! The calls by which a spare becomes the validator, and the validator a spare.

use kestrel_ledger::io::storage::Term;
use kestrel_link::cluster::auth::NodeKeys;
use kestrel_link::time::Time;

use crate::protocol::Protocol;

impl Protocol {
    /// The latest takeover that the node knows of.
    pub fn term(&self) -> Option<Term> {
        self.ledger.term()
    }

    /// Stores a term, and raises the floor to the term's. A process that has no floor still needs one.
    pub fn record_term(&mut self, term: Term) {
        self.link.env.term = term.number;
        self.ledger.record_term(&self.link, &mut self.broadcast, term);
        self.take_outputs();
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
