//! What the packet thread does only if there is no ledger: it delivers, fetches and serves blocks from memory.

use kestrel_protocol::{Event, StandaloneEvent};
use kestrel_shred::{BlockRef, Set};

use super::core::{Core, Host};
use super::on_mail::answer;
use crate::block::Block;
use crate::reply::Replier;

impl<H: Host> Core<H> {
    /// Acts on the transport's next event, and returns whether there was one.
    pub(super) fn step_without_ledger(&mut self) -> bool {
        let Some(event) = self.protocol.alone().poll() else { return false };
        match event {
            StandaloneEvent::SetAvailable(_) => {}
            StandaloneEvent::Complete { info, sets, repaired, later_wave } => {
                // The metrics count the block as complete. Clients are not told so, since that means on disk.
                self.count(&Event::Complete { info, repaired, later_wave });
                let block = self.block_of(sets);
                let waiting = self.fetches.remove(&info.block).into_iter().flatten();
                waiting.for_each(|reply| answer(reply, Ok(block.clone())));
                self.handle_verified(info, Some(block));
            }
            StandaloneEvent::Invalid(slot) => self.handle_event(Event::Invalid(slot)),
            StandaloneEvent::Equivocation(proof) => self.handle_event(Event::Equivocation(proof)),
            StandaloneEvent::UnconfirmedProof(proof) => {
                self.handle_event(Event::UnconfirmedProof(proof))
            }
            StandaloneEvent::Sign(request) => self.sign(request),
            StandaloneEvent::FirstWave(wave) => self.handle_event(Event::FirstWave(wave)),
            StandaloneEvent::Sent(block) => self.protocol.alone().seek_holder(self.now, block),
            // A client may end the process as soon as it is told, and no disk has the block.
            StandaloneEvent::Reached(block) => {
                self.waiters.end_block(block.slot, Ok(block));
                self.handle_event(Event::Sent(block));
            }
            StandaloneEvent::Failed(slot, why) => {
                self.handle_event(Event::PublishFailed(slot, why))
            }
            StandaloneEvent::Asked(asked, excerpt) => self.host.serving().answer(asked, excerpt),
        }
        true
    }

    /// Makes memory ready for a transport's next block, unless something is due soon.
    pub(super) fn use_idle_time(&self) {
        const IDLE: std::time::Duration = std::time::Duration::from_millis(2);
        if self.protocol.full().is_none() && self.protocol.next_deadline() - self.now > IDLE {
            kestrel_shred::stock_buffer();
        }
    }

    /// Ends the fetches that nobody waits for, and tells of a change in readiness.
    pub(super) fn settle_without_ledger(&mut self) {
        let is_abandoned = |_: &BlockRef, waiting: &mut Vec<Replier<Block>>| {
            waiting.retain(|reply| !reply.is_closed());
            waiting.is_empty()
        };
        for (block, _) in self.fetches.extract_if(.., is_abandoned) {
            self.protocol.alone().cancel(block);
        }
        let readiness = self.protocol.readiness(self.now);
        if std::mem::replace(&mut self.told_readiness, readiness) != readiness {
            self.handle_event(readiness.map_or_else(Event::NotReady, |()| Event::Ready));
        }
    }

    pub(super) fn recall_block(&mut self, block: BlockRef) -> Option<Block> {
        let (_, sets) = self.protocol.alone().block(block)?;
        Some(self.block_of(sets))
    }

    pub(super) fn fetch_block(&mut self, block: BlockRef, reply: Replier<Block>) {
        if let Some(block) = self.recall_block(block) {
            return answer(reply, Ok(block));
        }
        match self.protocol.alone().fetch(self.now, block) {
            Ok(()) => self.fetches.entry(block).or_default().push(reply),
            Err(refusal) => answer(reply, Err(refusal.into())),
        }
    }

    pub(super) fn block_of(&self, sets: Vec<Set>) -> Block {
        Block { lanes: self.protocol.cluster().lanes(), sets: sets.into() }
    }
}
