//! What a subscriber missed, from some slot on.
//!
//! The packet thread notes its state at the instant that the subscription goes live, so nothing
//! falls between the two. The replay first works out, slot by slot from the store, the events that
//! the node no longer remembers. Then it gives those that it does, which all happened later.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use kestrel_protocol::{BlockInfo, Event, SlotClock, Time};
use kestrel_shred::{BlockRef, Slot};
use kestrel_store::Reader;

use crate::disk::Reads;
use crate::driver::Driver;
use crate::mailbox::Reply;
use crate::{Error, Forks, Notice};

/// The slots that are read from the store at a time.
const PAGE: u64 = 256;

/// A node's state at one instant, and which parts of it the remembered events account for.
pub(crate) struct Past {
    now: Time,
    clock: SlotClock,
    forks: Forks,
    remembered: HashSet<Fact>,
}

/// Something that an event tells.
#[derive(PartialEq, Eq, Hash)]
enum Fact {
    Complete(BlockRef),
    Connected(BlockRef),
    Rooted(BlockRef),
    Proof(Slot),
    /// The slot was completed, or reported missing or invalid.
    Verdict(Slot),
}

fn facts(event: &Event) -> Vec<Fact> {
    match *event {
        Event::Complete { info, .. } => {
            vec![Fact::Complete(info.block), Fact::Verdict(info.block.slot)]
        }
        Event::Connected(block) => vec![Fact::Connected(block)],
        Event::Rooted(block) => vec![Fact::Rooted(block)],
        Event::Equivocation(ref proof) => vec![Fact::Proof(proof.slot())],
        Event::Missing(slot) | Event::Invalid(slot) | Event::Pruned(BlockRef { slot, .. }) => {
            vec![Fact::Verdict(slot)]
        }
        _ => Vec::new(),
    }
}

/// The slot that an event is about, unless it is about the whole node.
fn slot_of(event: &Event) -> Option<Slot> {
    match *event {
        Event::Extended { slot, .. }
        | Event::Missing(slot)
        | Event::Invalid(slot)
        | Event::PublishFailed(slot, _) => Some(slot),
        Event::Complete { info: BlockInfo { block, .. }, .. }
        | Event::Connected(block)
        | Event::Rooted(block)
        | Event::RootRefused(block)
        | Event::Pruned(block)
        | Event::Voided(block)
        | Event::Sent(block) => Some(block.slot),
        Event::Equivocation(ref proof) => Some(proof.slot()),
        // A subscriber that resumes from its root must still hear of this for an older slot.
        Event::ProofVoided(_) => None,
        Event::Ready
        | Event::NotReady(_)
        | Event::EpochAdded(_)
        | Event::DiskFault
        | Event::DiskRecovered => None,
    }
}

impl Past {
    /// A slot later than any that the node had heard of.
    fn end(&self) -> Slot {
        let held = self.forks.blocks.iter().map(|fork| fork.info.block).chain(self.forks.root);
        let first_unheard = self.clock.next_after(self.now + self.lookahead());
        held.map(|block| block.slot.next()).fold(first_unheard, Slot::max)
    }

    /// How long before its start a slot's shreds are taken.
    fn lookahead(&self) -> std::time::Duration {
        self.clock.genesis - self.clock.live(Slot(0)).start
    }

    /// The events of `slots` that are not remembered.
    fn page(&self, reader: &Reader, slots: Range<Slot>) -> Result<VecDeque<Notice>, Error> {
        let root = self.forks.root.map(|root| root.slot);
        let mut chain = reader.chain(slots.clone(), PAGE as usize)?;
        chain.retain(|info| Some(info.block.slot) <= root);
        let proofs = reader.proof_slots()?;
        let mut events = Vec::new();
        for slot in (slots.start.0..slots.end.0).map(Slot) {
            let before = events.len();
            for &info in chain.iter().filter(|info| info.block.slot == slot) {
                events.extend([complete(info), Event::Connected(info.block)]);
                events.push(Event::Rooted(info.block));
            }
            for fork in self.forks.blocks.iter().filter(|fork| fork.info.block.slot == slot) {
                events.push(complete(fork.info));
                events.extend(fork.connected.then_some(Event::Connected(fork.info.block)));
            }
            if events.len() == before && self.clock.missing_at(slot) <= self.now {
                events.push(Event::Missing(slot));
            }
            if proofs.contains(&slot) {
                events.extend(reader.read_proof(slot).map(Event::Equivocation));
            }
        }
        events.retain(|event| !self.remembered.contains(&facts(event)[0]));
        Ok(events.into_iter().map(|event| Notice { at: Time(0), event, replayed: true }).collect())
    }
}

fn complete(info: BlockInfo) -> Event {
    Event::Complete { info, repaired: false, later_wave: false }
}

/// The events that a subscriber missed.
pub(crate) struct Replay {
    reads: Reads,
    past: Arc<Past>,
    /// The slots that are yet to be read from the store.
    unread: Range<Slot>,
    reading: Option<Reply<VecDeque<Notice>>>,
    page: VecDeque<Notice>,
    recent: VecDeque<Notice>,
}

impl Replay {
    /// Everything from the slot `from` on that `driver` has told so far.
    pub(crate) fn new(driver: &Driver, reads: Reads, from: Slot) -> Self {
        let wanted = |notice: &&Notice| slot_of(&notice.event).is_none_or(|slot| slot >= from);
        let recent: VecDeque<_> = driver.audience.recent.iter().filter(wanted).cloned().collect();
        let past = Past {
            now: driver.now,
            clock: *driver.protocol.cluster().clock(),
            forks: Forks::of(&driver.protocol),
            remembered: recent.iter().flat_map(|notice| facts(&notice.event)).collect(),
        };
        let (unread, page) = (from..past.end(), VecDeque::new());
        Self { reads, past: Arc::new(past), unread, reading: None, page, recent }
    }

    /// The next event, or `None` after the last. After an error, it tries the same read again.
    pub(crate) async fn next(&mut self) -> Result<Option<Notice>, Error> {
        while self.page.is_empty() && !self.unread.is_empty() {
            let start = self.unread.start;
            let end = Slot(start.0.saturating_add(PAGE)).min(self.unread.end);
            let past = self.past.clone();
            let read = || self.reads.start(move |reader| past.page(reader, start..end));
            let page = self.reading.get_or_insert_with(read).await;
            self.reading = None;
            (self.page, self.unread.start) = (page?, end);
        }
        Ok(self.page.pop_front().or_else(|| self.recent.pop_front()))
    }
}
