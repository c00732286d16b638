//! The queue of actions, beside the link's queue of packets.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

use kestrel_broadcast::serve::Ticket;
use kestrel_link::io::outputs::Outputs as Packets;
use kestrel_shred::{SignRequest, Slot};

use crate::io::action::{Action, Event};
use crate::io::query::{Lookup, Query};
use crate::io::storage::Write;

pub struct Outputs {
    packets: Packets,
    /// The driver drains this after each batch of inputs, which bounds it.
    actions: VecDeque<Action>,
}

impl Outputs {
    pub fn new(packets: Packets) -> Self {
        Self { packets, actions: VecDeque::new() }
    }

    /// Tells the client of an event.
    pub fn emit(&mut self, event: Event) {
        self.actions.push_back(Action::Event(event));
    }

    /// Has the store apply a write, after all earlier writes.
    pub fn write(&mut self, write: Write) {
        self.actions.push_back(Action::Write(write));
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

    /// Has the store drop the sets of these slots that no block has claimed.
    pub fn discard(&mut self, slots: Vec<Slot>) {
        slots.into_iter().for_each(|slot| self.write(Write::Discard(slot)));
    }

    /// Has the signer sign a header.
    pub fn request_signature(&mut self, request: SignRequest) {
        self.actions.push_back(Action::Sign(request));
    }

    pub fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}

impl Deref for Outputs {
    type Target = Packets;

    fn deref(&self) -> &Packets {
        &self.packets
    }
}

impl DerefMut for Outputs {
    fn deref_mut(&mut self) -> &mut Packets {
        &mut self.packets
    }
}
