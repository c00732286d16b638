//! The protocol's timers. Each is listed once, with when it is due and what it does.

use std::time::Duration;

use kestrel_broadcast::leader::errors::PublishError;
use kestrel_ledger::io::action::Event;
use kestrel_ledger::sync::plan::{Planner, Room};
use kestrel_link::time::{Time, ms};
use kestrel_shred::BlockRef;
use strum::VariantArray;

use crate::protocol::Protocol;

/// How long a publisher waits for the disk, beyond the time by which its block must be sent.
const STORE_PATIENCE: Duration = ms(10_000);

/// The timers, in the order in which one tick runs them.
#[derive(Clone, Copy, VariantArray)]
enum Timer {
    Deadlines,
    Upstreams,
    Trust,
    Reception,
    StatusPoll,
    Readiness,
    /// It plans the round that the broadcast's fetcher then runs.
    Repair,
    Broadcast,
    Feeds,
    Pruning,
    BulkWrites,
}

impl Protocol {
    /// Does whatever has become due. Calling it early is harmless.
    pub fn tick(&mut self, now: Time) {
        self.advance_to(now);
        self.link.note_awake();
        for &timer in Timer::VARIANTS {
            if now >= self.due_at(timer) {
                self.run(timer);
            }
        }
        self.take_outputs();
    }

    /// When [`tick`](Self::tick) is next needed.
    pub fn next_deadline(&self) -> Time {
        Timer::VARIANTS.iter().map(|&timer| self.due_at(timer)).fold(Time::NEVER, Time::min)
    }

    fn due_at(&self, timer: Timer) -> Time {
        match timer {
            Timer::Deadlines => self.deadlines.wake_at(),
            Timer::Upstreams => self.following.upstreams.wake_at(),
            Timer::Trust => self.following.trust.wake_at(),
            Timer::Reception => self.following.upstreams.reception.wake_at(),
            Timer::Feeds => self.following.leases.wake_at(),
            Timer::StatusPoll => self.status_poller.wake_at(),
            Timer::Readiness => self.readiness.wake_at(),
            Timer::Broadcast => self.broadcast.next_deadline(&self.link),
            Timer::Repair => self.broadcast.fetcher.wake_at(),
            Timer::Pruning => self.finality.wake_at(),
            Timer::BulkWrites => self.write_queue.bulk.wake_at(),
        }
    }

    fn run(&mut self, timer: Timer) {
        let (env, packets, out) = (&self.link.env, &mut self.link.out, &mut self.out);
        match timer {
            Timer::Deadlines => self.deadlines.tick(env, out, &self.forks),
            Timer::Upstreams => self.following.ask_upstreams(env, packets),
            Timer::Trust => {
                self.following.trust.ask(env, packets, self.following.upstreams.trusted(env.now))
            }
            Timer::Reception => {
                self.following.upstreams.reception.tick(env.now);
                self.broadcast.fetcher.schedule_round(env.now);
            }
            Timer::Feeds => self.following.leases.send(env, packets),
            Timer::StatusPoll => {
                self.status_poller.tick(env, packets, &self.equivocations, &self.forks);
                self.update_readiness();
            }
            Timer::Readiness => self.update_readiness(),
            Timer::Broadcast => self.tick_broadcast(),
            Timer::Repair => self.repair_round(),
            Timer::Pruning => self.finality.tick(env, out),
            Timer::BulkWrites => self.write_queue.bulk.tick(out),
        }
    }

    fn tick_broadcast(&mut self) {
        let is_sweep = self.link.env.now >= self.broadcast.sweep_at();
        if is_sweep {
            self.pin_slots();
        }
        self.broadcast.note_bytes_above(self.write_queue.queued_bytes());
        self.broadcast.tick(&mut self.link);
        self.take_outputs();
        if is_sweep {
            self.sweep();
        }
    }

    /// Keeps a slot in memory while it is fetched again, and while the store has yet to take one of its sets or blocks.
    fn pin_slots(&mut self) {
        let assembly = &self.broadcast.ingest.assembly;
        let fetched = assembly
            .slots()
            .filter(|&it| self.wants.is_refetching(it) || self.write_queue.bulk.has(it));
        let written = assembly.blocks_being_written(|block| self.forks.lacks(block));
        self.broadcast.pin(fetched.chain(written.map(|info| info.block.slot)).collect());
    }

    /// Tells the publisher if a block that this node sent is neither on its disk nor on the way there. Only
    /// repair brings back a set that failed to be written, and there may be no peer to ask. The wait
    /// for a disk that hangs counts from `since`, or from the end of a pause.
    pub(super) fn fail_unless_stored(&mut self, block: BlockRef, since: Time) {
        let is_lacking = self.forks.lacks(block)
            && !self.link.env.is_usurper(block.slot, self.link.env.public_key);
        let mut writing = self.broadcast.ingest.assembly.blocks_being_written(|it| it == block);
        let awaits_disk = self.finality.is_closing(block.slot) || writing.next().is_some();
        let is_overdue = self.link.env.now - since.max(self.link.env.awake_since) >= STORE_PATIENCE;
        if is_lacking && awaits_disk && !is_overdue {
            self.unstored.push((block, since));
        } else if is_lacking {
            self.out.emit(Event::PublishFailed(block.slot, PublishError::NotStored(block.slot)));
        }
    }

    fn repair_round(&mut self) {
        self.plan_round();
        let reception = &self.following.upstreams.reception;
        self.broadcast.fetcher.set_feed(
            reception.progress(&self.link.env, self.broadcast.fetcher.places(&self.link.env)),
        );
        self.broadcast.fetcher.set_guests(self.following.greeter.all());
    }

    /// Tells the fetcher what the chain lacks, and acts on what tracing the named roots has shown.
    fn plan_round(&mut self) {
        let (env, assembly) = (&self.link.env, &self.broadcast.ingest.assembly);
        let (now, settings) = (env.now, env.cluster.settings());
        let may_use_reserve = self.write_queue.may_use_reserve(now)
            && self.finality.waits_only_for_blocks(&self.forks);
        let room = match settings.repair && self.write_queue.has_room(now) {
            true => Room::Live {
                bulk: self.write_queue.bulk.has_room().map(|it| it || may_use_reserve),
            },
            false if may_use_reserve => Room::Reserve,
            false => Room::Nothing,
        };
        self.wants.sweep(env, &self.forks);
        let bulk_rule = self.bulk_rule();
        let planner = Planner {
            env,
            assembly,
            fetcher: &self.broadcast.fetcher,
            forks: &self.forks,
            wants: &self.wants,
            deadlines: &self.deadlines,
            equivocations: &self.equivocations,
            long_over: self.status_poller.reached_by(now - ms(settings.repair_delay_ms.into())),
            room,
            bulk_rule: &bulk_rule,
        };
        let plan = planner.plan(&mut self.finality, &mut self.mending, &mut self.link.out.rng);
        self.broadcast.fetcher.replace(plan);
        if let Some(next) = self.finality.next_block().filter(|_| may_use_reserve) {
            self.write_queue.reserve_for(self.broadcast.fetcher.sets_of(assembly, next));
        }
        if self.finality.refuse_traced_as_lost(&mut self.out) {
            self.follow_roots();
            self.update_readiness();
        }
        self.replace_false_start();
        self.finality.write_next(&mut self.out, &self.forks);
    }

    /// Drops the state that has expired, and retries the writes that failed.
    fn sweep(&mut self) {
        let now = self.link.env.now;
        let is_over = |slot| !self.link.env.schedule().live(slot).contains(&now);
        self.following.upstreams.reception.forget(now, is_over);
        self.deadlines.sweep(&self.link.env);
        self.forget_old_epochs();
        self.follow_roots();
        self.write_queue.end_fault_if_over(&self.link.env, &mut self.out);
        for (block, since) in std::mem::take(&mut self.unstored) {
            self.fail_unless_stored(block, since);
        }
        self.equivocations.sweep(&self.link.env, &mut self.out);
        self.write_queue.retry_note(&self.link.env, &mut self.out);
        self.sweep_versions();
        self.pass_up_proof();
        for guest in self.following.sweep(
            &self.link.env,
            &mut self.link.out,
            self.broadcast.fetcher.search().sought(now),
        ) {
            self.broadcast.forget_guest(&mut self.link, guest);
        }
        self.fill_next();
        self.write_queue.try_disk_if_idle(&self.link.env, &mut self.out);
        // The last write of a root or of a record may have failed.
        self.finality.write_next(&mut self.out, &self.forks);
        self.records.write_next(&mut self.out);
    }
}
