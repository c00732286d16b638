//! Handing sets and blocks to the store, and handling the results. The client is told of nothing
//! until the store has confirmed it (I5).

use std::collections::BTreeSet;

use kestrel_broadcast::evidence::spread::SHOWN_TO;
use kestrel_ledger::chain::bulk_queue::BulkRule;
use kestrel_ledger::chain::forks::Trace;
use kestrel_ledger::io::action::Event;
use kestrel_ledger::io::storage::{Dropped, Write, WriteFailed};
use kestrel_ledger::sync::wants::Reason;
use kestrel_link::io::counters::Counter;
use kestrel_link::time::Time;
use kestrel_shred::{BlockInfo, BlockRef, Header, PerLane, Set, Slot};

use crate::protocol::Protocol;

impl Protocol {
    /// Stores a whole set, if there is room for it.
    pub(super) fn offer_set(&mut self, set: Set) {
        let (header, unrecorded) = (*set.header(), self.broadcast.unpermitted_bytes(&self.link));
        let is_taken = match self.is_bulk(&header) {
            true => self.write_queue.bulk.offer(&mut self.out, &self.forks, set),
            false => self.write_queue.offer(&self.link.env, &mut self.out, set, unrecorded),
        };
        if !is_taken {
            self.link.out.count(Counter::UnstoredSets);
            self.broadcast.ingest.assembly.decline_set(header.slot, header.number, header.id());
        }
    }

    /// Stores the whole blocks of `slot` that have had to wait.
    fn store_blocks(&mut self, slot: Slot) {
        for info in Vec::from_iter(self.broadcast.ingest.assembly.unclaimed(slot)) {
            self.store_block(info);
        }
    }

    /// Stores a whole block. One that is being voided must wait, or the voiding would remove its new copy. So must one
    /// whose sets the store may yet put off.
    pub(super) fn store_block(&mut self, info @ BlockInfo { block, .. }: BlockInfo) {
        let is_needed = (self.forks.lacks(block) && !self.finality.is_closing(block.slot))
            || self.wants.reason(block) >= Some(Reason::Fill);
        if is_needed
            && !self.records.is_voiding(block)
            && !self.write_queue.bulk.has(block.slot)
            && let Some(sets) = self.broadcast.claim(block)
        {
            if self.forks.lacks(block) && !self.link.env.rules_out(&info) {
                self.out.emit(Event::Verified(info));
            }
            self.out.write(Write::Block(info, sets));
        }
    }

    pub(super) fn bulk_rule(&self) -> BulkRule {
        let named =
            PerLane::new(self.link.env.lanes(), |lane| self.finality[lane].latest_waiting());
        BulkRule { named, is_stuck: self.write_queue.bulk.is_stuck }
    }

    /// Whether a set can wait for room (D8).
    fn is_bulk(&self, header: &Header) -> bool {
        let (slot, assembly) = (header.slot, &self.broadcast.ingest.assembly);
        assembly.find(slot, Some(header.number), header.id()).is_none_or(|it| it.repaired)
            && self
                .bulk_rule()
                .age(&self.link.env, assembly, &self.forks, &self.wants, slot)
                .is_some()
            && !self.write_queue.is_reserved_for(header.id())
    }

    /// Takes back the set of a [`Write::BulkSet`] for which the store has no room now, in place of that write's
    /// result. This is no fault, and the set is offered again. The store `is_stuck` if its archive fails.
    pub fn handle_no_room(&mut self, now: Time, set: Set, is_stuck: bool) {
        self.advance_to(now);
        self.write_queue.bulk.is_stuck = is_stuck;
        if self.is_bulk(set.header()) {
            self.write_queue.bulk.put_off(now, &self.forks, set);
        } else {
            self.write_queue.bulk.finish(&mut self.out, &set);
            let slot = set.header().slot;
            self.offer_set(set);
            self.store_blocks(slot);
        }
    }

    /// Handles the result of an [`Action::Write`](crate::Action::Write).
    pub fn handle_write_result(
        &mut self,
        now: Time,
        write: Write,
        result: Result<(), WriteFailed>,
    ) {
        self.advance_to(now);
        let (env, out) = (&self.link.env, &mut self.out);
        let had_bulk_room = self.write_queue.bulk.has_room();
        // Pruning a block can remove sets that an unfinished version shares with it. Such versions
        // share a parent, so the unfinished one has lost too, and a failure to store it is no disk
        // fault.
        let is_lost = |info: &BlockInfo| {
            self.forks.lacks(info.block) && self.forks[info.block.slot].is_dead_end(info.parent)
        };
        if !matches!(&write, Write::Block(info, _) if is_lost(info)) {
            self.write_queue.handle_write_result(env, out, &write, result);
        }
        self.witnesses.handle_write_result(out, &write, result);
        match (write, result) {
            (Write::Set(set) | Write::FinalSet(set), Ok(())) => self.set_stored(set.header()),
            (Write::BulkSet(set), Ok(())) => {
                self.set_stored(set.header());
                self.store_blocks(set.header().slot);
                if had_bulk_room != self.write_queue.bulk.has_room() {
                    self.broadcast.fetcher.schedule_round(now);
                }
            }
            (Write::Set(set) | Write::BulkSet(set) | Write::FinalSet(set), Err(_)) => {
                let header = set.header();
                self.link.out.count(Counter::UnstoredSets);
                self.broadcast.ingest.assembly.reset_set(header.slot, header.number, header.id());
            }
            (Write::Block(info, _), Ok(())) => self.completed(info),
            (Write::Block(info, sets), Err(_)) => {
                (0..).zip(sets).for_each(|(n, id)| {
                    self.broadcast.ingest.assembly.reset_set(info.block.slot, n, id)
                });
                self.wants.chain(&self.forks, info.block, Reason::Ancestor);
            }
            (Write::Root(path), Ok(())) => self.rooted(&path),
            (Write::Start(start), Ok(())) => self.started(&start),
            (Write::Root(_) | Write::Start(_), Err(_)) => self.finality.root_failed(),
            (Write::Drop(dropped), _) if matches!(dropped[..], [Dropped::Pruned(_), ..]) => {
                let losers = Vec::from_iter(dropped.iter().filter_map(Dropped::block));
                self.finality.handle_prune_result(env, out, &losers, result);
                for block in losers.into_iter().filter(|_| result.is_ok()) {
                    self.wants.remove(block);
                    self.out.emit(Event::Pruned(block));
                    self.compare_witnessed(block.slot, SHOWN_TO);
                }
            }
            (Write::Witness(_) | Write::Sync, _) => {}
            // The store keeps trying to save a note whose write failed.
            (Write::NoteLeader(slot, _), _) => self.equivocations.leader_noted(out, slot),
            (Write::Proof(proof), _) => {
                self.equivocations.handle_write_result(out, proof, result);
                self.broadcast.fetcher.schedule_round(now);
            }
            (Write::Lead(slot), _) => self.broadcast.permit(&self.link, slot, result.is_ok()),
            (Write::Extend(parent), _) => {
                self.is_extending = false;
                if let Some(info) = self.forks.held_before_start(parent).filter(|_| result.is_ok())
                {
                    self.filled(info);
                }
            }
            (Write::Drop(dropped), Ok(())) => self.voiding_done(dropped),
            (
                record @ (Write::Drop(_)
                | Write::Instructions(_)
                | Write::Epoch(_)
                | Write::ForgetEpochs(_)),
                _,
            ) => {
                self.records.handle_write_result(out, record, result);
            }
            // Whatever a failed discard leaves behind is removed when the store is next opened.
            (Write::Discard(_), _) => {}
            (Write::Trial(_), _) => {}
        }
        self.take_outputs();
    }

    fn set_stored(&mut self, header: &Header) {
        if !self.wants.is_refetching(header.slot) {
            for (number, set) in self.broadcast.ingest.assembly.stored(header, header.id()) {
                self.out.emit(Event::SetAvailable { slot: header.slot, number, set });
            }
        }
    }

    /// Tells the client what the store has voided, and stores what had to wait for that.
    fn voiding_done(&mut self, dropped: Vec<Dropped>) {
        self.records.handle_write_result(&mut self.out, Write::Drop(dropped.clone()), Ok(()));
        let blocks = dropped.iter().filter_map(Dropped::block);
        for slot in BTreeSet::from_iter(blocks.map(|block| block.slot)) {
            self.deadlines.note_voided(&self.link.env, &mut self.out, &self.forks, slot);
            self.compare_witnessed(slot, 0);
            self.store_blocks(slot);
        }
    }

    /// Adds a block that the store has made durable to the forks, and tells the client.
    pub(super) fn completed(&mut self, info: BlockInfo) {
        if self.records.is_voiding(info.block) {
            // The voiding follows this write, and removes the block again.
            return;
        }
        let reason = self.wants.remove(info.block);
        if self.forks[info.block.slot].parent_of_start() == Some(info.block) {
            return self.filled(info);
        }
        let (block, env, out) = (info.block, &self.link.env, &mut self.out);
        // A block can be written more than once, and may have been rooted between the writes (D2,
        // I6).
        if reason >= Some(Reason::Fill) || self.forks.keeps(block) {
            return;
        }
        if !self.forks.lacks(block) {
            // The block lost to the root while a damaged copy of it was being fetched again.
            return self.finality.prune(env, out, &self.forks, vec![block]);
        }
        if env.rules_out(&info) && !self.finality[block.slot].trail.contains(block) {
            // The root that covered the block was given up. Its sets must be forgotten too, or it could
            // never be fetched again.
            self.records.add_voided([Dropped::Voided(block)]);
            return self.void_usurpers(block.slot..=block.slot);
        }
        self.deadlines.settle(block.slot);
        if !self.broadcast.ingest.assembly.was_repaired(block)
            && Some(env.cluster.leader(block.slot)) != env.me
        {
            self.deadlines.note_broadcast(env, out, &self.forks, block.slot);
        }
        let repaired = self.broadcast.ingest.assembly.was_repaired(block);
        let later_wave = self.broadcast.ingest.assembly.needed_later_wave(block);
        out.emit(Event::Complete { info, repaired, later_wave });
        self.following.upstreams.note_block(env, &mut self.link.out, block.slot);
        self.broadcast.have(&self.link, info);
        self.forks.insert(info).into_iter().for_each(|block| out.emit(Event::Connected(block)));
        self.compare_completed(block);

        let inherited = reason.filter(|&it| it == Reason::Asked).unwrap_or(Reason::Ancestor);
        match self.wants.chain(&self.forks, block, inherited) {
            // The way to a root is fetched forwards.
            Trace::Connected if self.finality[block.slot].latest_waiting().is_none() => {}
            Trace::Connected | Trace::Lacks(_) => {
                self.broadcast.fetcher.schedule_round(self.link.env.now)
            }
            Trace::Lost => {
                self.finality[block.slot].refuse_lost(&mut self.out, &self.forks[block.slot])
            }
        }
        self.finality.write_next(&mut self.out, &self.forks);
        self.update_readiness();
    }

    /// Fetches a held block again, since the store has found it damaged (D3). The client is not
    /// told of the block a second time.
    pub fn handle_damage(&mut self, now: Time, block: BlockRef) {
        self.advance_to(now);
        if self.forks.keeps(block) && self.wants.add(block, Reason::Damaged) {
            self.broadcast.forget_slots(|slot| slot == block.slot);
            self.broadcast.fetcher.schedule_round(now);
            self.take_outputs();
        }
    }

    /// Whether `block` has been [found damaged](Self::handle_damage), and is not stored again yet.
    pub fn is_mending(&self, block: BlockRef) -> bool {
        self.wants.reason(block) == Some(Reason::Damaged)
    }
}
