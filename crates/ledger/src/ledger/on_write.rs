//! Handing sets and blocks to the store, and handling the results. The client is told of nothing
//! until the store has confirmed it (I5).

use std::collections::BTreeSet;

use kestrel_broadcast::evidence::spread::SHOWN_TO;
use kestrel_broadcast::{Broadcast, Regather};
use kestrel_link::Link;
use kestrel_link::io::counters::Counter;
use kestrel_shred::{BlockInfo, BlockRef, Header, PerLane, Set, SignedHeader, Slot};

use crate::chain::bulk_queue::BulkRule;
use crate::chain::forks::Trace;
use crate::io::action::Event;
use crate::io::storage::{Dropped, Write, WriteFailed};
use crate::ledger::Ledger;
use crate::sync::wants::Reason;

impl Ledger {
    /// Stores a whole set, if there is room for it.
    pub(super) fn offer_set(&mut self, link: &mut Link, broadcast: &mut Broadcast, set: Set) {
        let (header, unrecorded) = (*set.header(), broadcast.unpermitted_bytes(link));
        let is_taken = match self.is_bulk(link, broadcast, &header) {
            _ if self.has_no_room_as_orphan(link, broadcast, &header) => {
                self.orphans.declined.insert(header.slot);
                false
            }
            true => self.write_queue.bulk.offer(&mut self.out, &self.forks, set),
            false => {
                let has_room = self.write_queue.offer(&link.env, &mut self.out, set, unrecorded);
                if !has_room {
                    link.out.law.note_slow_disk(link.env.now);
                }
                has_room
            }
        };
        if !is_taken {
            link.out.count(Counter::UnstoredSets);
            broadcast.hand_back((header.slot, header.number, header.id()), Regather::WhenAsked);
        }
    }

    /// A later set names only its parent's slot, so it waits until a first set has named a parent that connects.
    fn has_no_room_as_orphan(&self, link: &Link, broadcast: &Broadcast, header: &Header) -> bool {
        let named = self.finality[header.slot].latest_waiting();
        let bars = |header: &Header| self.orphans.bars(&link.env, &self.forks, named, header);
        let known = broadcast.ingest.assembly.sets(header.slot);
        let mut firsts = known.take_while(|it| it.header.number == 0);
        self.orphans.must_connect(&link.env, &self.forks, header)
            && (bars(header) || header.number > 0 && firsts.all(|it| bars(&it.header)))
    }

    /// Bounds what the blocks that do not connect may take on the disk, or lifts that bound (D8).
    pub fn limit_orphans(&mut self, link: &Link, broadcast: &mut Broadcast, bytes: Option<u64>) {
        self.orphans.most_bytes = bytes;
        broadcast.fetcher.schedule_round(link.env.now);
    }

    /// Bounds what the blocks that are fetched at once on the way to a root may take on the disk (D8).
    pub fn limit_fetching_ahead(&mut self, bytes: u64) {
        self.orphans.room_ahead = Some(bytes);
    }

    /// Stores the whole blocks of `slot` that have had to wait.
    fn store_blocks(&mut self, link: &Link, broadcast: &mut Broadcast, slot: Slot) {
        for info in Vec::from_iter(broadcast.ingest.assembly.unclaimed(slot)) {
            self.store_block(link, broadcast, info);
        }
    }

    /// Stores a whole block. One that is being voided must wait, or the voiding would remove its new copy. So must one
    /// whose sets the store may yet put off.
    pub(super) fn store_block(
        &mut self,
        link: &Link,
        broadcast: &mut Broadcast,
        info @ BlockInfo { block, .. }: BlockInfo,
    ) {
        let is_needed = (self.forks.lacks(block) && !self.finality.is_closing(block.slot))
            || self.wants.reason(block) >= Some(Reason::Fill);
        if is_needed
            && !self.records.is_voiding(block)
            && !self.write_queue.bulk.has(block.slot)
            && let Some(sets) = broadcast.claim(block)
        {
            if self.forks.lacks(block) && !link.env.rules_out(&info) {
                self.out.emit(Event::Verified(info));
            }
            self.out.write(Write::Block(info, sets, self.witness_of_end(broadcast, info)));
        }
    }

    pub(super) fn bulk_rule(&self, link: &Link) -> BulkRule {
        let named = PerLane::new(link.env.lanes(), |lane| self.finality[lane].latest_waiting());
        BulkRule { named, is_stuck: self.write_queue.bulk.is_stuck }
    }

    /// Whether a set can wait for room (D8).
    pub(super) fn is_bulk(&self, link: &Link, broadcast: &Broadcast, header: &Header) -> bool {
        let (slot, assembly) = (header.slot, &broadcast.ingest.assembly);
        assembly.find(slot, Some(header.number), header.id()).is_none_or(|it| it.repaired)
            && self
                .bulk_rule(link)
                .age(&link.env, assembly, &self.forks, &self.wants, slot)
                .is_some()
            && !self.write_queue.is_reserved_for(header.id())
    }

    /// Takes back the set of a [`Write::BulkSet`] for which the store has no room now, in place of that write's result.
    pub fn handle_no_room(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        set: Set,
        is_stuck: bool,
    ) {
        let now = link.env.now;
        self.write_queue.note_result(&mut self.out);
        self.write_queue.bulk.is_stuck = is_stuck;
        if self.is_bulk(link, broadcast, set.header()) {
            self.write_queue.bulk.put_off(now, &self.forks, set);
        } else {
            self.write_queue.bulk.finish(&mut self.out, &set);
            let slot = set.header().slot;
            self.offer_set(link, broadcast, set);
            self.store_blocks(link, broadcast, slot);
        }
    }

    /// Handles the result of an `Action::Write`.
    pub fn handle_write_result(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        write: Write,
        result: Result<(), WriteFailed>,
    ) {
        let now = link.env.now;
        let (env, out) = (&link.env, &mut self.out);
        // A partner's push makes up for one failure. On a disk that goes on failing it would be dropped again.
        let regather =
            if self.write_queue.has_fault() { Regather::WhenAsked } else { Regather::AtOnce };
        let had_bulk_room = self.write_queue.bulk.has_room();
        // Pruning a block can remove sets that an unfinished version shares with it. Such versions
        // share a parent, so the unfinished one has lost too, and a failure to store it is no disk
        // fault.
        let is_lost = |info: &BlockInfo| {
            self.forks.lacks(info.block) && self.forks[info.block.slot].is_dead_end(info.parent)
        };
        if !matches!(&write, Write::Block(info, ..) if is_lost(info)) {
            self.write_queue.handle_write_result(env, out, &write, result);
        }
        self.write_queue.note_result(out);
        self.witnesses.handle_write_result(out, &write, result);
        self.witnesses.write_untaken(out, &self.equivocations);
        match (write, result) {
            (Write::Set(set) | Write::FinalSet(set), Ok(())) => {
                self.set_stored(broadcast, set.header())
            }
            (Write::BulkSet(set), Ok(())) => {
                broadcast.fetcher.note_stored(now);
                self.set_stored(broadcast, set.header());
                self.store_blocks(link, broadcast, set.header().slot);
                if had_bulk_room != self.write_queue.bulk.has_room() {
                    broadcast.fetcher.schedule_round(now);
                }
            }
            (Write::Set(set) | Write::BulkSet(set) | Write::FinalSet(set), Err(_)) => {
                let header = set.header();
                link.out.count(Counter::UnstoredSets);
                broadcast.hand_back((header.slot, header.number, header.id()), regather);
            }
            (Write::Block(info, ..), Ok(())) => self.completed(link, broadcast, info),
            (Write::Block(info, sets, _), Err(_)) => {
                (0..)
                    .zip(sets)
                    .for_each(|(n, id)| broadcast.hand_back((info.block.slot, n, id), regather));
                self.wants.chain(&self.forks, info.block, Reason::Ancestor);
            }
            (Write::Root(path), Ok(())) => self.rooted(link, broadcast, &path),
            (Write::Start(start), Ok(())) => self.started(link, broadcast, &start),
            (Write::Root(_) | Write::Start(_), Err(why)) => self.finality.root_failed(why),
            (Write::Drop(dropped), _) if matches!(dropped[..], [Dropped::Pruned(_), ..]) => {
                let losers = Vec::from_iter(dropped.iter().filter_map(Dropped::block));
                self.finality.handle_prune_result(env, out, &losers, result);
                for block in losers.into_iter().filter(|_| result.is_ok()) {
                    self.wants.remove(block);
                    self.out.emit(Event::Pruned(block));
                    self.compare_witnessed(broadcast, block.slot, SHOWN_TO);
                }
            }
            (Write::Witness(_) | Write::BulkWitness(_) | Write::Sync, _) => {}
            // The store keeps trying to save a note whose write failed.
            (Write::NoteLeader(slot, _), _) => {
                self.equivocations.leader_noted(out, slot);
                self.note_older_leaders();
            }
            (Write::Proof(proof), _) => {
                self.equivocations.handle_write_result(out, proof, result);
                broadcast.fetcher.schedule_round(now);
            }
            (Write::Lead(slot), _) => broadcast.permit(link, slot, result.is_ok()),
            (Write::Extend(parent), _) => {
                self.extensions[parent.slot] -= 1;
                if let Some(info) = self.forks.held_before_start(parent).filter(|_| result.is_ok())
                    && self.forks[parent.slot].parent_of_start() == Some(parent)
                {
                    self.filled(link, broadcast, info);
                }
            }
            (Write::Drop(dropped), Ok(())) => self.voiding_done(link, broadcast, dropped),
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
            (Write::Forget(before), Ok(())) => self.forgot(broadcast, before),
            (Write::Forget(_), Err(_)) => self.forgetting.conclude(out, false),
        }
    }

    fn set_stored(&mut self, broadcast: &Broadcast, header: &SignedHeader) {
        if !self.wants.is_refetching(header.slot) {
            for (number, set) in self.stored_sets.take(&broadcast.ingest.assembly, header) {
                self.out.emit(Event::SetAvailable { slot: header.slot, number, set });
            }
        }
    }

    /// Tells the client what the store has voided, and stores what had to wait for that.
    fn voiding_done(&mut self, link: &Link, broadcast: &mut Broadcast, dropped: Vec<Dropped>) {
        self.records.handle_write_result(&mut self.out, Write::Drop(dropped.clone()), Ok(()));
        let blocks = dropped.iter().filter_map(Dropped::block);
        for slot in BTreeSet::from_iter(blocks.map(|block| block.slot)) {
            self.deadlines.note_voided(&link.env, &mut self.out, &self.forks, slot);
            self.compare_witnessed(broadcast, slot, 0);
            self.store_blocks(link, broadcast, slot);
        }
    }

    /// Adds a block that the store has made durable to the forks, and tells the client.
    pub(super) fn completed(
        &mut self,
        link: &mut Link,
        broadcast: &mut Broadcast,
        info: BlockInfo,
    ) {
        if self.records.is_voiding(info.block) {
            // The voiding follows this write, and removes the block again.
            return;
        }
        let reason = self.wants.remove(info.block);
        if self.has_forgotten(info.block.slot) {
            // The store has passed it over.
            return;
        } else if self.forks[info.block.slot].parent_of_start() == Some(info.block) {
            return self.filled(link, broadcast, info);
        } else if reason == Some(Reason::Fill) {
            return self.forks[info.block.slot].hold_before_start(info);
        }
        let (block, env, out) = (info.block, &link.env, &mut self.out);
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
            return self.void_usurpers(link, broadcast, block.slot..=block.slot);
        }
        self.deadlines.settle(block.slot);
        if !broadcast.ingest.assembly.was_repaired(block)
            && Some(env.cluster.leader(block.slot)) != env.me
        {
            self.deadlines.note_broadcast(env, out, &self.forks, block.slot);
        }
        let repaired = broadcast.ingest.assembly.was_repaired(block);
        let later_wave = broadcast.ingest.assembly.needed_later_wave(block);
        out.emit(Event::Complete { info, repaired, later_wave });
        broadcast.have(link, info);
        self.forks.insert(info).into_iter().for_each(|block| out.emit(Event::Connected(block)));
        self.compare_completed(link, broadcast, block);

        let inherited = reason.filter(|&it| it == Reason::Asked).unwrap_or(Reason::Ancestor);
        match self.wants.chain(&self.forks, block, inherited) {
            // Such a block brings no root nearer, and a node that is behind has too many roots to look through each time.
            Trace::Lacks(_) if self.forks[block.slot].awaited_start().is_none() => {
                return broadcast.fetcher.schedule_round(link.env.now);
            }
            // The way to a root is fetched forwards, and so is any gap while orphans have no room.
            Trace::Connected
                if self.finality[block.slot].latest_waiting().is_none()
                    && !self.orphans.are_full(&self.forks) => {}
            Trace::Connected | Trace::Lacks(_) => broadcast.fetcher.schedule_round(link.env.now),
            Trace::Lost => {
                self.finality[block.slot].refuse_lost(&mut self.out, &self.forks[block.slot])
            }
        }
        self.finality.write_next(&mut self.out, &self.forks);
        self.update_readiness(link);
    }

    /// Fetches a held block again, since the store has found it damaged (D3).
    pub fn handle_damage(&mut self, link: &Link, broadcast: &mut Broadcast, block: BlockRef) {
        let now = link.env.now;
        if self.forks.keeps(block) && self.wants.add(block, Reason::Damaged) {
            broadcast.forget_slots(|slot| slot == block.slot);
            broadcast.fetcher.schedule_round(now);
        }
    }

    /// Stops fetching a damaged block, since the store has read all of it after all.
    pub fn handle_sound(&mut self, link: &Link, broadcast: &mut Broadcast, block: BlockRef) {
        if self.is_mending(block) {
            self.wants.remove(block);
            broadcast.forget_slots(|slot| slot == block.slot);
            broadcast.fetcher.schedule_round(link.env.now);
        }
    }

    /// Whether `block` has been found damaged, and is not stored again yet.
    pub fn is_mending(&self, block: BlockRef) -> bool {
        self.wants.reason(block) == Some(Reason::Damaged)
    }
}
