//! What a client knows from events alone, if it always resumes from the last root that it saw.
//!
//! However often it is cut off, and however often its node restarts, it must end up knowing what
//! the node knows.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kestrel_node::{Error, Subscription, TimedEvent};
use kestrel_protocol::{Event, Time};
use kestrel_shred::{BlockRef, Slot};

use crate::model::events::check_info;
use crate::model::ledger::Ledger;
use crate::model::node::NodeModel;
use crate::story::{Checked, require};

#[derive(Default)]
pub struct Subscriber {
    pub root: Option<BlockRef>,
    first_root: Option<BlockRef>,
    /// The blocks that were reported complete, and were not reported dropped since.
    held: BTreeSet<BlockRef>,
    /// Those that were still held when their slots were reported forgotten, and were not reported dropped since.
    forgotten: BTreeSet<BlockRef>,
    judged: BTreeSet<Slot>,
    proofs: BTreeSet<Slot>,
}

/// The next event other than `Verified`, which is checked as it happens and changes nothing that a subscriber knows.
pub async fn next_event(events: &mut Subscription) -> Result<TimedEvent, Error> {
    loop {
        match events.next().await {
            Ok(TimedEvent { event: Event::Verified(_), .. }) => {}
            next => return next,
        }
    }
}

/// One subscription's place among the node's events.
pub struct Cursor {
    /// The indices that the next live event may have. At first there are several, because events
    /// happen while the subscription is being made.
    next: Vec<usize>,
    /// The node's start when the subscription was made, and the slots in which it had a block.
    start_slot: Slot,
    /// The node had then forgotten the slots before this one.
    kept_from: Slot,
    held: BTreeSet<Slot>,
}

impl Cursor {
    /// A cursor for a subscription that is about to be made.
    pub fn before(node: &NodeModel, ledger: &Ledger) -> Self {
        let blocks = node.stored.forks.iter().chain(ledger.chain.values());
        let held = blocks.filter(|&&block| node.must_hold(ledger, block));
        Self {
            next: vec![node.running.events.len()],
            start_slot: node.first_replayed_slot(ledger),
            kept_from: node.stored.kept_from,
            held: held.map(|block| block.slot).collect(),
        }
    }

    /// Notes that the subscription has been made.
    pub fn begin(&mut self, node: &NodeModel) {
        self.next = RangeInclusive::new(self.next[0], node.running.events.len()).collect();
    }

    /// Checks the first root of a subscriber that has seen none, and has not been told of a gap.
    pub fn check_first_root(&self, ledger: &Ledger, root: BlockRef) -> Checked {
        let is_whole = ledger.parent(root).is_none_or(|it| it.slot >= self.kept_from);
        require!(is_whole, "skips forgotten blocks in silence", "before {root}");
        Ok(())
    }

    /// Checks that a live event is the next one of the node's, and that a replayed event is true.
    pub fn check(
        &mut self,
        node: &NodeModel,
        ledger: &Ledger,
        now: Time,
        timed: &TimedEvent,
    ) -> Checked {
        let event = &timed.event;
        if !timed.replayed {
            self.next.retain(|&index| node.running.events.get(index) == Some(event));
            self.next.iter_mut().for_each(|index| *index += 1);
            require!(!self.next.is_empty(), "skips or reorders live events", "{event:?}");
            return Ok(());
        }
        match *event {
            Event::Complete { info, .. } => check_info(ledger, info)?,
            Event::Rooted(block) => {
                require!(ledger.is_final(block), "replays a root that is not final", "{block}");
            }
            Event::Pruned(block) => {
                require!(!ledger.is_final(block), "prunes a finalized block", "{block}");
            }
            Event::ForgottenBefore(slot) => node.check_forgotten_before(ledger, slot)?,
            Event::Equivocation(ref proof) => node.check_proof(ledger, proof, true)?,
            Event::UnconfirmedProof(ref proof) => node.check_proof(ledger, proof, false)?,
            Event::Missing(slot) if slot >= self.start_slot && slot < node.start_slot(ledger) => {
                let is_true = !self.held.contains(&slot) || node.running.events.contains(event);
                require!(is_true, "replays a held block as missing", "slot {slot}");
            }
            Event::Missing(slot) => {
                node.check_missing(ledger, now, slot)?;
                let is_true = !self.held.contains(&slot) || node.running.events.contains(event);
                require!(is_true, "replays a held block as missing", "slot {slot}");
            }
            _ => {}
        }
        Ok(())
    }
}

impl Subscriber {
    /// Goes on from a start after its root, which it returns. The stream does not repeat what it has told, such as that start's completion.
    pub fn skip_roots(&mut self) -> Option<BlockRef> {
        self.first_root = None;
        self.root.take()
    }

    /// Gives up on all before a start that is after its root, but for the proofs.
    pub fn skip_to(&mut self, start: BlockRef) {
        self.held.retain(|block| block.slot >= start.slot);
        self.forgotten.retain(|block| block.slot >= start.slot);
        self.skip_roots();
    }

    /// Takes a root that comes alone for one whose block is forgotten.
    pub fn accept_forgotten_root(&mut self, root: BlockRef) {
        self.held.insert(root);
    }

    /// Takes in an event, which it may have had before.
    pub fn learn(&mut self, ledger: &Ledger, event: &Event) -> Checked {
        match *event {
            Event::Complete { info, .. } => {
                self.held.insert(info.block);
                self.judged.insert(info.block.slot);
            }
            Event::Missing(slot) | Event::Invalid(slot) => _ = self.judged.insert(slot),
            Event::Pruned(block) | Event::Voided(block) => {
                self.held.remove(&block);
                self.forgotten.remove(&block);
                self.judged.insert(block.slot);
            }
            Event::ForgottenBefore(slot) => {
                self.forgotten.extend(self.held.extract_if(.., |it| it.slot < slot))
            }
            Event::Equivocation(ref proof) | Event::UnconfirmedProof(ref proof) => {
                _ = self.proofs.insert(proof.slot())
            }
            Event::Rooted(block) if Some(block) > self.root => {
                let previous = self.root.replace(block);
                self.first_root.get_or_insert(block);
                let follows = previous.is_none() || previous == ledger.parent(block);
                require!(follows, "a subscriber misses a root", "before {block}");
                require!(self.held.contains(&block), "a subscriber misses a completion", "{block}");
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks that the subscriber knows what its node knows, once both have come to rest.
    pub fn check_agrees(&self, node: &NodeModel, ledger: &Ledger) -> Checked {
        let stored = &node.stored;
        require!(self.root == stored.root, "a subscriber misses a root", "{:?}", stored.root);
        let Some((first, root)) = self.first_root.zip(self.root) else { return Ok(()) };
        let mut forks = stored.forks.iter().filter(|fork| fork.slot >= first.slot);
        let untold = forks.find(|fork| !self.held.contains(fork));
        require!(untold.is_none(), "a subscriber misses a completion", "{}", untold.unwrap());
        let untold =
            stored.proofs.difference(&self.proofs).find(|it| !stored.damaged_proofs.contains(it));
        require!(untold.is_none(), "a subscriber misses a proof", "slot {}", untold.unwrap());

        // No verdict is owed for a slot before a late start, or before the last block that is forgotten.
        let gone = stored.first.and_then(|it| ledger.parent(it));
        let gone = gone.filter(|it| node.may_have_forgotten(it.slot));
        let from =
            first.slot.max(stored.highest_start).max(gone.map_or(Slot(0), |it| it.slot.next()));
        let by_clock = (from.0..root.slot.0).map(Slot).take_while(|_| ledger.plan.is_clock());
        let by_clock = by_clock.filter(|&slot| ledger.covers(slot));
        let mut judged = node.running.judged.range(from..).copied().chain(by_clock);
        let untold = judged.find(|slot| *slot <= root.slot && !self.judged.contains(slot));
        require!(untold.is_none(), "a subscriber misses a verdict", "slot {}", untold.unwrap());
        if stored.is_log_ruined {
            return Ok(());
        }
        let is_gone = |block: &&BlockRef| {
            !ledger.is_final(**block)
                && !stored.forks.contains(block)
                && !stored.damaged_slots.contains(&block.slot)
        };
        // A block that the node knew to have lost must be told as such, even if its slot is forgotten too.
        let has_lost = |block: &&BlockRef| {
            stored.pruned.contains(block)
                || ledger.parent(first).is_none_or(|parent| block.slot > parent.slot)
        };
        let untold = self.held.iter().chain(self.forgotten.iter().filter(has_lost)).find(is_gone);
        require!(untold.is_none(), "a subscriber misses a dropped block", "{}", untold.unwrap());
        let untold =
            self.proofs.difference(&stored.proofs).find(|it| !stored.damaged_proofs.contains(it));
        require!(untold.is_none(), "a proof that was told is gone", "slot {}", untold.unwrap());
        Ok(())
    }
}
