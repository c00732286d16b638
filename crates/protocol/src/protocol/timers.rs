//! The protocol's timers. Each is listed once, with when it is due and what it does.

use std::time::Duration;

use kestrel_broadcast::leader::Led;
use kestrel_broadcast::leader::errors::PublishError;
use kestrel_broadcast::leader::notice::Notice;
use kestrel_broadcast::partners::Partners;
use kestrel_broadcast::tree::summary::FirstWaveSummary;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::MAX_DATAGRAM_BYTES;
use kestrel_shred::{BlockRef, PAYLOAD_BYTES, Slot};
use strum::VariantArray;

use crate::protocol::Protocol;
use kestrel_ledger::io::action::Event;
use kestrel_ledger::sync::plan::{Planner, Room};

/// How often old state is dropped, and failed writes are tried again.
const SWEEP_PERIOD: Duration = ms(500);
/// How long a publisher waits for the disk, beyond the time by which its block must be sent.
const STORE_PATIENCE: Duration = ms(10_000);
/// A node that is run late makes up for at most this much of its link's time at once.
const MOST_LATENESS: Duration = ms(25);
/// A node that is run later than that keeps this many bytes of blocks in flight, or six largest blocks if that is more.
const STARVED_BYTES: usize = 48_000_000;

/// The timers, in the order in which one tick runs them.
#[derive(Clone, Copy, VariantArray)]
enum Timer {
    Votes,
    Probing,
    Leader,
    Relay,
    Circle,
    Statuses,
    Pushes,
    Ingest,
    Judge,
    Deadlines,
    Upstreams,
    Trust,
    Reception,
    StatusPoll,
    Readiness,
    Repair,
    AnswersToGuests,
    Feeds,
    Paths,
    Pruning,
    BulkWrites,
    Sweep,
    /// It is last, since what the others send can make it due.
    Gauge,
}

impl Protocol {
    /// Does whatever has become due. Calling it early is harmless.
    pub fn tick(&mut self, now: Time) {
        self.advance_to(now);
        if now - self.env.ticked_at > SWEEP_PERIOD * 3 / 2 {
            self.env.awake_since = now;
        }
        if now - self.next_deadline() > MOST_LATENESS {
            self.limit_memory();
        }
        self.env.lateness = (now
            - self.leader.wake_at().min(self.relay.wake_at()).min(self.partners.pushes.wake_at()))
        .min(MOST_LATENESS);
        for &timer in Timer::VARIANTS {
            if now >= self.due_at(timer) {
                self.run(timer);
            }
        }
        self.env.lateness = Duration::ZERO;
        self.env.ticked_at = now;
    }

    /// A node that is short of processor time is slow to send its own blocks, to collect the others and to write
    /// both, all at once. Each has a bound, but those add up to too much. So it lets go of what repair can make up
    /// for: the shreds of unfinished sets, and then the later waves of its own blocks (O1).
    fn limit_memory(&mut self) {
        let largest = self.env.cluster.largest_block_bytes();
        let room = STARVED_BYTES.max(6 * largest).saturating_sub(self.write_queue.queued_bytes());
        self.leader.shrink_to(room);
        self.partners.pushes.shrink_to(largest);
        // The last slot that is kept may have nearly all its shreds.
        let taken = self.leader.held_bytes() + largest / PAYLOAD_BYTES * MAX_DATAGRAM_BYTES;
        self.ingest.assembly.shrink_to(room.saturating_sub(taken));
    }

    /// When [`tick`](Self::tick) is next needed.
    pub fn next_deadline(&self) -> Time {
        Timer::VARIANTS.iter().map(|&timer| self.due_at(timer)).fold(Time::NEVER, Time::min)
    }

    fn due_at(&self, timer: Timer) -> Time {
        match timer {
            Timer::Votes => self.votes.wake_at(),
            Timer::Leader => self.leader.wake_at(),
            Timer::Relay => self.relay.wake_at(),
            Timer::Circle => self.partners.circle.wake_at(),
            Timer::Statuses => self.partners.statuses.wake_at(&self.env),
            Timer::Pushes => self.partners.pushes.wake_at(),
            Timer::Ingest => self.ingest.wake_at(),
            Timer::Probing => self.feedback.probing.wake_at(),
            Timer::Gauge => self.out.gauge.wake_at().max(self.env.now),
            Timer::Judge => self.feedback.judge.wake_at(&self.env),
            Timer::Deadlines => self.deadlines.wake_at(),
            Timer::Upstreams => self.following.upstreams.wake_at(),
            Timer::Trust => self.following.trust.wake_at(),
            Timer::Reception => self.following.upstreams.reception.wake_at(),
            Timer::AnswersToGuests => self.out.guests_wake_at(&self.env),
            Timer::Feeds => self.following.leases.wake_at(),
            Timer::StatusPoll => self.status_poller.wake_at(),
            Timer::Readiness => self.readiness.wake_at(),
            Timer::Repair => self.fetcher.wake_at(),
            Timer::Paths => self.paths.wake_at(),
            Timer::Pruning => self.finality.wake_at(),
            Timer::BulkWrites => self.write_queue.bulk.wake_at(),
            Timer::Sweep => self.sweep_at,
        }
    }

    fn run(&mut self, timer: Timer) {
        let (env, out) = (&self.env, &mut self.out);
        match timer {
            Timer::Votes => self.votes.tick(env, out),
            Timer::Leader => self.lead(),
            Timer::Relay => self.relay.tick(env, out, &mut self.relay_maps),
            Timer::Circle => self.partners.circle.tick(env, out),
            Timer::Statuses => {
                let Partners { statuses, circle, .. } = &mut self.partners;
                statuses.tick(
                    env,
                    out,
                    circle,
                    &self.ingest.assembly,
                    (&self.relay, &mut self.relay_maps),
                );
            }
            Timer::Pushes => self.partners.pushes.tick(env, out, &self.partners.circle),
            Timer::Ingest => self.ingest.tick(env, out),
            Timer::Probing => {
                self.feedback.probing.tick(env, out);
                if !self.feedback.probing.own_slots().is_empty() {
                    self.leader.wake(env.now);
                }
            }
            Timer::Gauge => self.tick_gauge(),
            Timer::Judge => {
                self.feedback.judge_due(env, out, &self.ingest.assembly, &mut self.relay_maps)
            }
            Timer::Deadlines => self.deadlines.tick(env, out, &self.forks),
            Timer::Upstreams => self.following.ask_upstreams(env, out),
            Timer::Trust => {
                self.following.trust.ask(env, out, self.following.upstreams.trusted(env.now))
            }
            Timer::Reception => {
                self.following.upstreams.reception.tick(env.now);
                self.fetcher.schedule_round(env.now);
            }
            Timer::AnswersToGuests => out.send_to_guests(env),
            Timer::Feeds => self.following.leases.send(env, out),
            Timer::StatusPoll => {
                self.status_poller.tick(env, out, &self.equivocations, &self.forks);
                self.update_readiness();
            }
            Timer::Readiness => self.update_readiness(),
            Timer::Repair => self.repair_round(),
            Timer::Paths => self.paths.tick(env, out),
            Timer::Pruning => self.finality.tick(env, out),
            Timer::BulkWrites => self.write_queue.bulk.tick(out),
            Timer::Sweep => self.sweep(),
        }
    }

    /// Lets the leader code and send, and stores the sets that have been signed.
    fn lead(&mut self) {
        let own_slots = self.feedback.probing.own_slots();
        let Led { requested, signed, outcomes, forgotten } =
            self.leader.tick(&self.env, &mut self.out, &mut self.relay_maps, own_slots);
        self.pass_on_notices();
        outcomes.iter().for_each(|outcome| self.feedback.service.note(&self.env, outcome));
        for slot in requested {
            self.led.insert(slot, self.root().map(|root| root.slot));
        }
        for coded in signed {
            if let Some(block) = coded.header().block() {
                self.finality[block.slot].note_signed(self.env.now, block);
            }
            self.keep_witness(&coded.shred(0));
            self.ingest.assembly.adopt(self.env.now, &coded);
            self.feed(&coded);
            self.store_set(&coded);
        }
        self.leader.sending().for_each(|slot| self.ingest.assembly.note_sent(self.env.now, slot));
        self.leader.sending().for_each(|_| self.feedback.probing.note_sending(self.env.now));
        forgotten.into_iter().for_each(|block| self.fail_unless_stored(block, self.env.now));
    }

    /// Turns what the leader has said into actions.
    pub(super) fn pass_on_notices(&mut self) {
        let (env, out) = (&self.env, &mut self.out);
        for notice in self.leader.notices.drain(..) {
            match notice {
                Notice::Sign(request) => out.request_signature(request),
                Notice::FirstWave(trees) => {
                    self.relay_maps.record.note_first_wave(env, &trees);
                    out.emit(Event::FirstWave(FirstWaveSummary::new(&env.cluster, &trees, env.me)));
                }
                Notice::Sent(block) => out.emit(Event::Sent(block)),
                Notice::Failed(slot, why) => out.emit(Event::PublishFailed(slot, why)),
            }
        }
    }

    /// Tells the publisher if a block that this node sent is neither on its disk nor on the way there. Only
    /// repair brings back a set that failed to be written, and there may be no peer to ask. The wait
    /// for a disk that hangs counts from `since`, or from the end of a pause.
    fn fail_unless_stored(&mut self, block: BlockRef, since: Time) {
        let is_lacking =
            self.forks.lacks(block) && !self.env.is_usurper(block.slot, self.env.public_key);
        let mut writing = self.ingest.assembly.blocks_being_written(|it| it == block);
        let awaits_disk = self.finality.is_closing(block.slot) || writing.next().is_some();
        let is_overdue = self.env.now - since.max(self.env.awake_since) >= STORE_PATIENCE;
        if is_lacking && awaits_disk && !is_overdue {
            self.unstored.push((block, since));
        } else if is_lacking {
            self.out.emit(Event::PublishFailed(block.slot, PublishError::NotStored(block.slot)));
        }
    }

    fn repair_round(&mut self) {
        self.plan_round();
        let reception = &self.following.upstreams.reception;
        self.fetcher.set_feed(reception.progress(&self.env, self.fetcher.places(&self.env)));
        self.fetcher.set_guests(self.following.greeter.all());
        self.fetcher.tick(&self.env, &mut self.out, &self.ingest.assembly);
        self.use_covered_sets();
    }

    /// Tells the fetcher what the chain lacks, and acts on what tracing the named roots has shown.
    fn plan_round(&mut self) {
        let (env, assembly) = (&self.env, &self.ingest.assembly);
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
            fetcher: &self.fetcher,
            forks: &self.forks,
            wants: &self.wants,
            deadlines: &self.deadlines,
            equivocations: &self.equivocations,
            long_over: self.status_poller.reached_by(now - ms(settings.repair_delay_ms.into())),
            room,
            bulk_rule: &bulk_rule,
        };
        let plan = planner.plan(&mut self.finality, &mut self.mending, &mut self.out.rng);
        self.fetcher.replace(plan);
        if let Some(next) = self.finality.next_block().filter(|_| may_use_reserve) {
            self.write_queue.reserve_for(self.fetcher.sets_of(assembly, next));
        }
        if self.finality.refuse_traced_as_lost(&mut self.out) {
            self.follow_roots();
            self.update_readiness();
        }
        self.replace_false_start();
        self.finality.write_next(&mut self.out, &self.forks);
    }

    /// Forgets how the slots that `doomed` picks were broadcast.
    pub(super) fn forget_waves(&mut self, doomed: impl Fn(Slot) -> bool) {
        self.relay_maps.forget(&doomed);
        self.relay.forget(&doomed);
        self.feedback.forget(&doomed);
        self.following.upstreams.reception.forget(self.env.now, &doomed);
    }

    /// Drops the state that has expired, and retries the writes that failed.
    fn sweep(&mut self) {
        let now = self.env.now;
        self.sweep_at = now + SWEEP_PERIOD;
        self.env.update_link_rate();
        self.out.gauge.sweep(now, self.env.link_rate);
        let schedule = self.env.schedule().clone();
        self.forget_waves(move |slot| !schedule.live(slot).contains(&now));
        let root = self.root().map_or(Slot(0), |root| root.slot);
        self.release_unopened(Slot(0)..=*self.env.schedule().nearby(root).end());
        self.deadlines.sweep(&self.env);
        self.forget_old_epochs();
        self.free_released_indices();
        self.follow_roots();
        self.write_queue.end_fault_if_over(&self.env, &mut self.out);
        for (block, since) in std::mem::take(&mut self.unstored) {
            self.fail_unless_stored(block, since);
        }
        let unfinished = self.ingest.sweep(
            &self.env,
            |slot| self.wants.is_refetching(slot) || self.write_queue.bulk.has(slot),
            |block| self.forks.lacks(block),
        );
        self.out.discard(unfinished);
        self.equivocations.sweep(&self.env, &mut self.out);
        self.write_queue.retry_note(&self.env, &mut self.out);
        self.sweep_versions();
        self.pass_up_proof();
        self.server.sweep(&self.env);
        self.freshness.sweep(now);
        self.out.clocks.sweep(now);
        for guest in
            self.following.sweep(&self.env, &mut self.out, self.fetcher.search().sought(now))
        {
            self.forget_peer(guest);
        }
        self.fill_next();
        self.write_queue.try_disk_if_idle(&self.env, &mut self.out);
        // The last write of a root or of a record may have failed.
        self.finality.write_next(&mut self.out, &self.forks);
        self.records.write_next(&mut self.out);
    }
}
