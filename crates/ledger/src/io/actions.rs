//! The ledger's queue of events, writes and queries.

use std::collections::VecDeque;

use kestrel_broadcast::serve::Ticket;
use kestrel_shred::SignRequest;

use crate::io::action::{Action, Event};
use crate::io::query::{Lookup, Query};
use crate::io::storage::Write;

#[derive(Default)]
pub struct Actions {
    /// The driver drains this after each batch of inputs, which bounds it.
    actions: VecDeque<Action>,
    /// How many writes have been asked for.
    writes: u64,
}

impl Actions {
    /// Tells the client of an event.
    pub fn emit(&mut self, event: Event) {
        self.actions.push_back(Action::Event(event));
    }

    /// Has the store apply a write, after all earlier writes.
    pub fn write(&mut self, write: Write) {
        self.writes += 1;
        self.actions.push_back(Action::Write(write));
    }

    /// How many writes have ever been asked for.
    pub fn writes(&self) -> u64 {
        self.writes
    }

    /// Has the store answer a query.
    pub fn query(&mut self, query: Query) {
        self.actions.push_back(Action::Query(query));
    }

    /// Has the store look something up for a peer, if that has been allowed.
    pub fn look_up(&mut self, ticket: Option<Ticket>, lookup: Lookup) {
        if let Some(ticket) = ticket {
            self.query(Query::for_peer(ticket, lookup));
        }
    }

    /// Has the signer sign a header.
    pub fn request_signature(&mut self, request: SignRequest) {
        self.actions.push_back(Action::Sign(request));
    }

    pub fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
