//! The ledger's timers. Each is listed once, with when it is due and what it does.

use std::time::Duration;

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::leader::errors::PublishError;
use kestrel_link::Link;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Slot};
use strum::VariantArray;

use crate::io::action::Event;
use crate::ledger::Ledger;
use crate::sync::plan::{Planner, Room};

/// How long a publisher waits for the disk, beyond the time by which its block must be sent.
const STORE_PATIENCE: Duration = ms(10_000);

/// The timers, in the order in which one tick runs them.
#[derive(Clone, Copy, VariantArray)]
enum Timer {
    Deadlines,
    StatusPoll,
    Readiness,
    /// It plans the round that the broadcast's fetcher then runs.
    Repair,
    Pruning,
    BulkWrites,
}

impl Ledger {
    /// Does whatever has become due, just before the broadcast's tick.
    pub fn tick(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        let now = link.env.now;
        for &timer in Timer::VARIANTS {
            if now >= self.due_at(broadcast, timer) {
                self.run(link, broadcast, timer);
            }
        }
        if now >= broadcast.sweep_at() {
            self.pin_slots(link, broadcast);
        }
        broadcast.note_bytes_above(self.write_queue.queued_bytes());
    }

    /// When [`tick`](Self::tick) is next needed.
    pub fn next_deadline(&self, broadcast: &Broadcast) -> Time {
        Timer::VARIANTS
            .iter()
            .map(|&timer| self.due_at(broadcast, timer))
            .fold(Time::NEVER, Time::min)
    }

    fn due_at(&self, broadcast: &Broadcast, timer: Timer) -> Time {
        match timer {
            Timer::Deadlines => self.deadlines.wake_at(),
            Timer::StatusPoll => self.status_poller.wake_at(),
            Timer::Readiness => self.readiness.wake_at(),
            Timer::Repair => broadcast.fetcher.wake_at(),
            Timer::Pruning => self.finality.wake_at(),
            Timer::BulkWrites => self.write_queue.bulk.wake_at(),
        }
    }

    fn run(&mut self, link: &mut Link, broadcast: &mut Broadcast, timer: Timer) {
        let (env, packets, out) = (&link.env, &mut link.out, &mut self.out);
        match timer {
            Timer::Deadlines => self.deadlines.tick(env, out, &self.forks),
            Timer::StatusPoll => {
                self.status_poller.tick(env, packets, &self.equivocations);
                self.update_readiness(link);
            }
            Timer::Readiness => self.update_readiness(link),
            Timer::Repair => self.plan_round(link, broadcast),
            Timer::Pruning => self.finality.tick(env, out),
            Timer::BulkWrites => self.write_queue.bulk.tick(out),
        }
    }

    /// Keeps a slot in memory while it is fetched again, and while the store has yet to take one of its sets or blocks.
    /// The sweep that follows keeps the live slots in any case.
    fn pin_slots(&self, link: &Link, broadcast: &mut Broadcast) {
        let (env, assembly) = (&link.env, &broadcast.ingest.assembly);
        let is_needed = |&slot: &Slot| {
            let mut written = assembly.blocks_being_written(slot..=slot, |it| self.forks.lacks(it));
            self.wants.is_refetching(slot)
                || self.write_queue.bulk.has(slot)
                || written.next().is_some()
        };
        let over = assembly.slots().filter(|&it| !env.schedule().live(it).contains(&env.now));
        broadcast.pin(over.filter(is_needed).collect());
    }

    /// Tells the publisher if a block that this node sent is neither on its disk nor on the way there. Only
    /// repair brings back a set that failed to be written, and there may be no peer to ask. The wait
    /// for a disk that hangs counts from `since`, or from the end of a pause.
    pub(super) fn fail_unless_stored(
        &mut self,
        link: &Link,
        broadcast: &Broadcast,
        block: BlockRef,
        since: Time,
    ) {
        // A host that has handed over runs under a key that is no member's, and has not signed the block.
        let is_void = link.env.me.is_some() && link.env.is_usurper(block.slot, link.env.public_key);
        let is_lacking = self.forks.lacks(block) && !is_void;
        let mut writing = broadcast
            .ingest
            .assembly
            .blocks_being_written(block.slot..=block.slot, |it| it == block);
        let awaits_disk = self.finality.is_closing(block.slot) || writing.next().is_some();
        let is_overdue = link.env.now - since.max(link.env.awake_since) >= STORE_PATIENCE;
        if is_lacking && awaits_disk && !is_overdue {
            self.unstored.push((block, since));
        } else if is_lacking {
            self.out.emit(Event::PublishFailed(block.slot, PublishError::NotStored(block.slot)));
        }
    }

    /// Tells the fetcher what the chain lacks, and acts on what tracing the named roots has shown.
    fn plan_round(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        self.want_blocks_to_fill(link, broadcast);
        let (env, assembly) = (&link.env, &broadcast.ingest.assembly);
        let (now, settings) = (env.now, env.cluster.settings());
        self.write_queue.bulk.breadth = broadcast.fetcher.breadth(now);
        let may_use_reserve = self.write_queue.may_use_reserve(env)
            && self.finality.waits_only_for_blocks(&self.forks);
        let room = match settings.repair && self.write_queue.has_room(env) {
            true => Room::Live {
                bulk: self.write_queue.bulk.has_room().map(|it| it || may_use_reserve),
            },
            false if may_use_reserve => Room::Reserve,
            false => Room::Nothing,
        };
        self.wants.sweep(env, &self.forks);
        let bulk_rule = self.bulk_rule(link);
        let planner = Planner {
            env,
            assembly,
            fetcher: &broadcast.fetcher,
            forks: &self.forks,
            wants: &self.wants,
            deadlines: &self.deadlines,
            equivocations: &self.equivocations,
            long_over: self.status_poller.reached_by(now - ms(settings.repair_delay_ms.into())),
            first_to_fill: self.first_to_fill(link),
            awaits_start: self.awaits_start(),
            room,
            room_ahead: self.orphans.room_ahead,
            bulk_rule: &bulk_rule,
        };
        let plan = planner.plan(
            &mut self.finality,
            &mut self.mending,
            &mut self.orphans,
            &mut link.out.rng,
        );
        broadcast.fetcher.replace(plan);
        let builders = self.wants.iter().filter_map(|(block, _)| {
            let child = self.forks[block.slot].first_child(block)?;
            Some((block.slot, env.cluster.index_of(&child.signer)?))
        });
        broadcast.fetcher.set_builders(builders.collect());
        if let Some(next) = self.finality.next_block().filter(|_| may_use_reserve) {
            self.write_queue.reserve_for(broadcast.fetcher.sets_of(assembly, next));
        }
        if self.finality.refuse_traced_as_lost(&mut self.out) {
            self.follow_roots(link, broadcast);
            self.update_readiness(link);
        }
        self.replace_false_start(link, broadcast);
        self.finality.write_next(&mut self.out, &self.forks);
    }

    /// Drops the state that has expired, and retries the writes that failed. It follows the broadcast's sweep.
    pub fn sweep(&mut self, link: &mut Link, broadcast: &mut Broadcast) {
        self.deadlines.sweep(&link.env);
        self.stored_sets.sweep(&broadcast.ingest.assembly);
        self.forget_old_epochs(link, broadcast);
        self.follow_roots(link, broadcast);
        self.write_queue.end_fault_if_over(&link.env, &mut self.out);
        self.write_queue.look_for_hang(&link.env, &mut self.out);
        if self.write_queue.is_behind(&link.env) {
            link.out.law.note_slow_disk(link.env.now);
        }
        for (block, since) in std::mem::take(&mut self.unstored) {
            self.fail_unless_stored(link, broadcast, block, since);
        }
        self.equivocations.sweep(&link.env, &mut self.out);
        self.write_queue.retry_note(&link.env, &mut self.out);
        self.sweep_unchecked(link, broadcast);
        self.sweep_versions(link, broadcast);
        self.pass_up_proof(link, broadcast);
        self.fill_next(link, broadcast);
        self.write_queue.try_disk_if_idle(&link.env, &mut self.out);
        // The last write of a root or of a record may have failed.
        self.finality.write_next(&mut self.out, &self.forks);
        self.records.write_next(&mut self.out);
    }
}
