//! Bookings (B1 to B5). Node 0 leads and books.

mod booker;
mod copies;
mod keeper;

use kestrel_broadcast::leader::errors::PublishError;
use kestrel_broadcast::standalone::Event;
use kestrel_link::cluster::ValidatorFile;
use kestrel_link::cluster::epoch::{EpochSpec, Validator};
use kestrel_link::io::counters::Counter;
use kestrel_link::schedule::ScheduleKind;
use kestrel_link::wire::booking::Book;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::Slot;

use crate::net::{AMPLE, Net, file, key, validator};

fn on_clock(stakes: impl IntoIterator<Item = u64>) -> ValidatorFile {
    let mut file = file(stakes);
    file.validators[0].books_slots = true;
    file
}

/// The engine names the leaders.
fn by_consensus(stakes: impl IntoIterator<Item = u64>) -> ValidatorFile {
    ValidatorFile { schedule: ScheduleKind::Consensus, leaders: Vec::new(), ..on_clock(stakes) }
}

/// A net whose keepers have run for long enough to book. On the clock, slot 10 is starting.
fn started(file: ValidatorFile) -> Net {
    let mut net = Net::new(file, AMPLE);
    net.run(6000);
    net
}

/// An epoch of node 0, which books, and these others.
fn epoch(first: u64, last: u64, others: &[usize]) -> EpochSpec {
    let booker = Validator { books_slots: true, ..validator(0, 1) };
    let validators = [booker].into_iter().chain(others.iter().map(|&node| validator(node, 1)));
    EpochSpec::new(Slot(first)..=Slot(last), validators.collect())
}

impl Net {
    /// Starts another process of a node's key, with a floor of 0, and returns its number.
    fn add_copy(&mut self, node: usize) -> usize {
        let mut copy = self.boot(node);
        copy.core.allow_signing_from(Slot(0));
        self.nodes.push(copy);
        self.nodes.len() - 1
    }

    /// Restarts a `node`, which has the key of node `of`, with a floor of 0. Only its file as a keeper stays.
    fn restart(&mut self, node: usize, of: usize) {
        self.add_copy(of);
        let old = self.nodes.swap_remove(node);
        (self.nodes[node].kept, self.nodes[node].side) = (old.kept, old.side);
    }

    fn open(&mut self, slot: u64) {
        let leader = key(0).public();
        self.nodes
            .iter_mut()
            .for_each(|it| it.core.open_slot(self.now, Slot(slot), leader).unwrap());
    }

    /// Gives `node` a block, and waits for what comes of it.
    fn attempt(&mut self, node: usize, slot: u64) -> Result<(), PublishError> {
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

    fn count(&self, node: usize, counter: Counter) -> u64 {
        self.nodes[node].core.link().counters()[counter]
    }

    /// Has `from` send a message that its own state machines know nothing of.
    fn say(&mut self, from: usize, to: usize, message: impl FnOnce(Nonce) -> Message) {
        self.nodes[from].core.tick(self.now);
        let link = self.nodes[from].core.link_mut();
        let to = link.cluster().index_of(&key(to).public()).unwrap();
        let message = message(link.out.nonce(&link.env));
        link.out.send_message(&link.env, to, &message);
    }

    /// The requests that `node` has sent, once for each receiver.
    fn requests(&self, node: usize) -> Vec<&Book> {
        let sent = self.nodes[node].bookings.iter();
        sent.filter_map(|it| if let Message::Book(_, book) = it { Some(book) } else { None })
            .collect()
    }
}
