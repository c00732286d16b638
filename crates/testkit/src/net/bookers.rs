//! Running copies of a validator that books its slots among nodes without a ledger.

use kestrel_broadcast::leader::errors::PublishError;
use kestrel_broadcast::standalone::Event;
use kestrel_link::io::counters::Counter;
use kestrel_link::wire::booking::Book;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::Slot;

use crate::net::transports::{Net, key};

impl Net {
    /// Starts another process of a node's key, with a floor of 0, and returns its number.
    pub fn add_copy(&mut self, node: usize) -> usize {
        let mut copy = self.boot(node);
        copy.core.allow_signing_from(Slot(0));
        self.nodes.push(copy);
        self.nodes.len() - 1
    }

    /// Restarts a `node`, which has the key of node `of`, with a floor of 0. Only its file as a keeper stays.
    pub fn restart(&mut self, node: usize, of: usize) {
        self.add_copy(of);
        let old = self.nodes.swap_remove(node);
        (self.nodes[node].kept, self.nodes[node].side) = (old.kept, old.side);
    }

    pub fn open(&mut self, slot: u64) {
        let leader = key(0).public();
        self.nodes
            .iter_mut()
            .for_each(|it| it.core.open_slot(self.now, Slot(slot), leader).unwrap());
    }

    /// Gives `node` a block, and waits for what comes of it.
    pub fn attempt(&mut self, node: usize, slot: u64) -> Result<(), PublishError> {
        self.nodes[node].events.clear();
        self.give(node, slot, b"a block")?;
        let outcome = (0..3000).find_map(|_| {
            self.run(1);
            self.nodes[node].events.iter().find_map(|event| match event {
                Event::Sent(block) if block.slot == Slot(slot) => Some(Ok(())),
                Event::Failed(failed, why) if *failed == Slot(slot) => Some(Err(why.clone())),
                _ => None,
            })
        });
        outcome.expect("the block has had no outcome")
    }

    pub fn count(&self, node: usize, counter: Counter) -> u64 {
        self.nodes[node].core.link().counters()[counter]
    }

    /// Has `from` send a message that its own state machines know nothing of.
    pub fn say(&mut self, from: usize, to: usize, message: impl FnOnce(Nonce) -> Message) {
        self.nodes[from].core.tick(self.now);
        let link = self.nodes[from].core.link_mut();
        let to = link.cluster().index_of(&key(to).public()).unwrap();
        let message = message(link.out.nonce(&link.env));
        link.out.send_message(&link.env, to, &message);
    }

    /// The requests that `node` has sent, once for each receiver.
    pub fn requests(&self, node: usize) -> Vec<&Book> {
        let sent = self.nodes[node].bookings.iter();
        sent.filter_map(|it| if let Message::Book(_, book) = it { Some(book) } else { None })
            .collect()
    }
}
