//! Replaying the events that a subscriber missed, from some slot on.
//!
//! The packet thread takes a snapshot at the instant that the subscription goes live, so no event
//! falls between the replay and the live events. The replay first reconstructs from the store, slot
//! by slot, the events that the node no longer remembers. Then it gives the remembered events, all
//! of which happened later.
//!
//! A subscriber resumes from the last root that it saw. Two things about earlier slots can have
//! happened since: a proof can come at any time, and a slot that had not ended when that root was
//! set is reported missing only later. The replay includes both.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use kestrel_protocol::{BlockInfo, Event, Protocol, Time};
use kestrel_shred::{BlockRef, Slot};
use kestrel_store::Reader;

use crate::client::subscribers::TimedEvent;
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;
use crate::status::{Fork, Forks};

/// The slots, or the older proofs, that are read from the store at a time.
const PAGE: u64 = 256;

/// Events that were read from the store, and the first slot that is still unread.
type Page = (VecDeque<TimedEvent>, Slot);

/// The node's state at the instant that a subscription began.
pub(crate) struct Snapshot {
    /// The slot that the subscriber asked for.
    from: Slot,
    forks: Forks,
    /// The slots that had begun or were about to, and whose verdicts were still to come. Those
    /// reach the subscriber as live events.
    undecided: BTreeSet<Slot>,
    /// What the remembered events report. The replay does not reconstruct these from the store as
    /// well.
    remembered: HashSet<Fact>,
}

/// Something that an event reports, without the event's details.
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
        Event::Missing(slot) | Event::Invalid(slot) => {
            vec![Fact::Verdict(slot)]
        }
        _ => Vec::new(),
    }
}

/// The slot that an event is about, unless every subscriber is to hear of it.
fn slot_of(event: &Event) -> Option<Slot> {
    match *event {
        Event::SetAvailable { slot, .. }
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
        Event::FirstWave(ref wave) => Some(wave.slot),
        Event::Equivocation(_) | Event::ProofVoided(_) => None,
        // The rest are about the node, not about a slot.
        _ => None,
    }
}

impl Snapshot {
    /// Reconstructs the events of `slots` from the store, leaving out those that are remembered.
    fn page(&self, reader: &Reader, slots: Range<Slot>) -> Result<VecDeque<TimedEvent>, Error> {
        let root = self.forks.root.map(|root| root.slot);
        let mut chain = reader.chain(slots.clone(), PAGE as usize)?;
        chain.retain(|info| Some(info.block.slot) <= root);
        let proofs = reader.proof_slots()?;
        let mut events = Vec::new();
        // The slot that was asked for comes first. The few before it come next, so that a
        // subscriber has had them before it sees a later root.
        let mut slots = Vec::from_iter((slots.start.0..slots.end.0).map(Slot));
        slots.sort_by_key(|&slot| (slot != self.from, slot));
        for slot in slots {
            let before = events.len();
            for &info in chain.iter().filter(|info| info.block.slot == slot) {
                events.extend([complete(info), Event::Connected(info.block)]);
                events.push(Event::Rooted(info.block));
            }
            let forks = self.forks.blocks.iter().filter(|fork| fork.info.block.slot == slot);
            events.extend(forks.flat_map(fork_events));
            if events.len() == before && !self.undecided.contains(&slot) {
                events.push(Event::Missing(slot));
            }
            if proofs.contains(&slot) {
                events.extend(reader.read_proof(slot).map(Event::Equivocation));
            }
        }
        events.retain(|event| {
            matches!(event, Event::Missing(_)) || slot_of(event).is_none_or(|it| it >= self.from)
        });
        Ok(self.unremembered(events))
    }

    /// A page of the proofs for `slots` that are not remembered, and the slot to go on from.
    fn proof_page(&self, reader: &Reader, slots: Range<Slot>) -> Result<Page, Error> {
        let mut proven = reader.proof_slots()?.into_iter().filter(|slot| slots.contains(slot));
        let proofs = proven.by_ref().take(PAGE as usize).filter_map(|slot| reader.read_proof(slot));
        let events = self.unremembered(proofs.map(Event::Equivocation).collect());
        Ok((events, proven.next().unwrap_or(slots.end)))
    }

    fn unremembered(&self, mut events: Vec<Event>) -> VecDeque<TimedEvent> {
        events.retain(|event| !self.remembered.contains(&facts(event)[0]));
        events.into_iter().map(|event| TimedEvent { at: Time(0), event, replayed: true }).collect()
    }
}

fn complete(info: BlockInfo) -> Event {
    Event::Complete { info, repaired: false, later_wave: false }
}

fn fork_events(fork: &Fork) -> impl Iterator<Item = Event> + use<> {
    let connected = fork.connected.then_some(Event::Connected(fork.info.block));
    [complete(fork.info)].into_iter().chain(connected)
}

/// The events that a subscriber missed.
pub(crate) struct Replay {
    reads: Reads,
    snapshot: Arc<Snapshot>,
    /// Of the slots before this one, only the proofs are replayed.
    first: Slot,
    /// Of the slots from this one on, too. Their blocks are at the front of `recent`.
    end: Slot,
    /// The slots that are yet to be read from the store.
    unread: Range<Slot>,
    reading: Option<Reply<Page>>,
    page: VecDeque<TimedEvent>,
    recent: VecDeque<TimedEvent>,
}

impl Replay {
    /// A replay from the slot `from` on. `recent` holds the remembered events, and `protocol` must
    /// have no event left to report.
    pub(crate) fn new(
        protocol: &Protocol,
        now: Time,
        recent: &VecDeque<TimedEvent>,
        reads: Reads,
        from: Slot,
    ) -> Self {
        // A node that joined late knows nothing of the slots before its start.
        let lacking = protocol.start().and_then(|start| start.parent);
        let known = lacking.map_or(Slot(0), |block| block.slot.next());
        let from = from.max(known);
        let wanted = |timed: &&TimedEvent| slot_of(&timed.event).is_none_or(|slot| slot >= from);
        let recent: VecDeque<_> = recent.iter().filter(wanted).cloned().collect();
        let schedule = protocol.reporting_schedule();
        let forks = Forks::of(protocol);
        // A wrong clock can put years between the running slot and the root, or the latest block.
        // So the slots are walked only as far as the root, or as the node takes shreds.
        let after_root = forks.root.map_or(Slot(0), |root| root.slot.next());
        let end = schedule.latest_live(now).map_or(Slot(0), Slot::next).max(after_root);
        // An overdue slot counts as decided, even if its report is still on its way.
        let undue = (schedule.first_undue(now).max(after_root).0..end.0).map(Slot);
        let snapshot = Snapshot {
            from,
            forks,
            undecided: undue.filter(|&slot| protocol.owes_verdict(slot)).collect(),
            remembered: recent.iter().flat_map(|timed| facts(&timed.event)).collect(),
        };
        let beyond =
            (snapshot.forks.blocks.iter()).filter(|it| it.info.block.slot >= end.max(from));
        let mut last_events = snapshot.unremembered(beyond.flat_map(fork_events).collect());
        last_events.extend(recent);
        Self {
            reads,
            snapshot: Arc::new(snapshot),
            first: schedule.earliest_overlapping(from).max(known),
            end,
            unread: Slot(0)..Slot(u64::MAX),
            reading: None,
            page: VecDeque::new(),
            recent: last_events,
        }
    }

    /// The next event, or `None` after the last. After an error, the next call tries the same read
    /// again.
    pub(crate) async fn next(&mut self) -> Result<Option<TimedEvent>, Error> {
        while self.page.is_empty() && !self.unread.is_empty() {
            let (snapshot, unread) = (self.snapshot.clone(), self.unread.clone());
            let (start, first, end) = (unread.start, self.first, self.end);
            let read = move |reader: &Reader| {
                if start < first {
                    return snapshot.proof_page(reader, start..first);
                } else if start >= end {
                    return snapshot.proof_page(reader, unread);
                }
                let end = Slot(start.0.saturating_add(PAGE)).min(end);
                Ok((snapshot.page(reader, start..end)?, end))
            };
            let page = self.reading.get_or_insert_with(|| self.reads.start(read)).await;
            self.reading = None;
            (self.page, self.unread.start) = page?;
        }
        Ok(self.page.pop_front().or_else(|| self.recent.pop_front()))
    }
}
