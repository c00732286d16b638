//! Reports a slot as missing if it is not *settled* (complete or invalid) by its deadline (T1).
//! Reports go by the schedule alone, so they also cover a node that hears nothing. On the clock every
//! slot has a deadline. If slots follow consensus, only those that the client has opened have one.
//!
//! A report cannot be taken back, so it never goes by a guess: a slot whose epoch is unknown waits for that epoch, for
//! a later one, or for the root to pass it.
//!
//! For the same reason, a step of the wall clock is not believed at once. A clock is
//! *confirmed* by a broadcast block that arrives when that clock says it should. The new clock is
//! adopted as soon as the latest block confirms it, or else when it has not stepped again for some
//! time. Until then, reports go by the old clock if recent blocks confirmed that clock, and otherwise
//! they wait.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kestrel_link::cluster::MIN_SLOT_MS;
use kestrel_link::io::env::Env;
use kestrel_link::schedule::Schedule;
use kestrel_link::time::{CLOCK_TOLERANCE, SlotClock, Time, ms};
use kestrel_shred::{BlockInfo, BlockRef, Lane, PerLane, Slot};

use crate::chain::forks::Forks;
use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::storage::Recovered;

/// After a long pause, the overdue slots are reported this many at a time.
const REPORTS_PER_TICK: usize = 1024;

/// The reports that have waited for an epoch may be more than a subscriber's queue holds. So after the first tick's
/// they are made this many at a time, with this rest between. That is at least twice as fast as slots can end.
const BACKLOG_BATCH: usize = 256;
const BACKLOG_REST: Duration = ms(100);
const FEWEST_BACKLOG_SLOTS: usize = 2 * BACKLOG_REST.as_millis() as usize / MIN_SLOT_MS as usize;

/// The most opened slots whose reports wait for a start. Beyond this the earliest is dropped.
const MAX_WITHHELD: usize = 1 << 16;

/// A block confirms a clock if it completes no later than this after its slot's end.
const BLOCK_DELAY: Duration = ms(1000);

/// How long a confirmed clock is preferred to a newer clock that no block has confirmed.
const CONFIRMATION_LIFETIME: Duration = ms(60_000);

/// How long a new clock must go without another step to be adopted, if the old clock is not
/// confirmed either.
const SETTLING_TIME: Duration = ms(2500);

/// A forward step skips slots. They are still reported if they fell due within this time, which is
/// longer if a block has confirmed the new clock.
const CONFIRMED_LOOKBACK: Duration = ms(60_000);
const UNCONFIRMED_LOOKBACK: Duration = SETTLING_TIME;

/// How far the reports of one lane have got on the clock, in true slots.
struct Progress {
    /// The first slot that has yet to be judged; the last of all slots if they follow consensus.
    next: Slot,
    /// The slots that forward steps jumped over without a report. The clock may have been wrong, so
    /// they are reported only when the root shows that they have passed.
    jumped: Range<Slot>,
}

impl Progress {
    /// Goes back to `latest` if it is beyond that, and then jumps to `earliest` if it is before that.
    fn resume(&mut self, latest: Slot, earliest: Slot) {
        if latest < self.next {
            (self.next, self.jumped.end) = (latest, self.jumped.end.min(latest));
        }
        if earliest > self.next {
            let first = if self.jumped.is_empty() { self.next } else { self.jumped.start };
            (self.jumped, self.next) = (first..earliest, earliest);
        }
    }
}

pub struct Deadlines {
    /// The clock that the reports go by: the [latest](Schedule::latest) that the known epochs allow.
    clock: SlotClock,
    /// The slot of the last block that confirmed `clock`, and when it came.
    confirmed_by: Option<(Slot, Time)>,
    /// The same for the latest broadcast block, which may confirm only a clock that is still to come.
    latest_broadcast: Option<(Slot, Time)>,
    /// While the wall clock disagrees with `clock`: from when they were last seen to agree, to when
    /// the latest step was noticed. A paused node notices a step long after it happened.
    stepped: Option<Range<Time>>,
    /// When the latest step was noticed, if it has left the wall clock ahead of `clock`. Whatever was due
    /// by then is due by both.
    ahead_at: Option<Time>,
    /// Every slot that falls due from this time on is reported. It is the start of the process, or the last long step forward.
    owed_from: Time,
    /// When the next batch is due, while reports that have waited for an epoch are left.
    backlog_at: Option<Time>,
    lanes: PerLane<Progress>,
    /// The earliest `next` of any lane.
    next: Slot,
    /// The slots that the client has opened and whose deadlines have not passed, with those deadlines, the earliest first.
    opened: VecDeque<(Time, Slot)>,
    /// The opened slots that fell due before an awaited start. That may yet be replaced by an earlier one.
    withheld: BTreeSet<Slot>,
    /// The slots that are complete or invalid, among the live ones and those above the root that
    /// were jumped over.
    settled: BTreeSet<Slot>,
}

impl Deadlines {
    /// Starts with the first slot whose deadline is still to come.
    pub fn new(env: &Env, recovered: &Recovered) -> Self {
        let forks = recovered.blocks.iter().map(|info| info.block.slot);
        let rooted = recovered.recently_rooted.iter().map(|info| info.block.slot);
        let settled = forks.chain(rooted).collect();
        let (clock, schedule, lanes) = (env.schedule().latest(), env.schedule(), env.lanes());
        let is_clock = schedule.kind().is_clock();
        let progress = PerLane::new(lanes, |lane| {
            let is_own = |block: BlockRef| lanes.lane_of(block.slot) == lane;
            let after = |block: BlockRef| lanes.slot_of(block.slot).next();
            // A root from the future shows that the clock is slow or an epoch is lacking, and that its slots have been judged.
            let root = recovered.roots.iter().copied().find(|&root| is_own(root));
            let future_root =
                root.filter(|root| Some(root.slot) > schedule.latest_certain(env.now));
            let next = future_root.map_or(clock.first_undue(env.now), after);
            // Damage may have kept the store from reading the chain as far back as those deadlines.
            let earliest = recovered.recently_rooted.iter().find(|info| is_own(info.block));
            let next = earliest.and_then(|it| it.parent).map_or(next, |it| next.max(after(it)));
            let next = if is_clock { next } else { Slot(u64::MAX) };
            Progress { next, jumped: next..next }
        });
        Self {
            clock,
            confirmed_by: None,
            latest_broadcast: None,
            stepped: None,
            ahead_at: None,
            owed_from: env.started,
            backlog_at: None,
            next: earliest(&progress),
            lanes: progress,
            opened: VecDeque::new(),
            withheld: BTreeSet::new(),
            settled,
        }
    }

    /// Marks `slot` as complete or invalid. Returns whether it was unsettled until now.
    pub fn settle(&mut self, slot: Slot) -> bool {
        self.settled.insert(slot)
    }

    /// Takes back the verdict on `slot`, whose block has been voided.
    pub fn unsettle(&mut self, slot: Slot) {
        self.settled.remove(&slot);
    }

    /// Reports `slot` missing if its deadline has passed, now that its only block has been voided.
    pub fn note_voided(&self, env: &Env, out: &mut Actions, forks: &Forks, slot: Slot) {
        let is_overdue = if env.schedule().is_opened_by_client() {
            let is_waiting = self.unjudged_openings().any(|opened| opened == slot);
            // If an epoch has removed the leader that was named, the slot is still to be opened.
            let is_open =
                env.schedule().named_leader(slot).is_some() && env.cluster.knows_leader(slot);
            is_open && !is_waiting
        } else {
            !awaits_clock(&self.lanes, slot)
        };
        if is_overdue && forks.versions(slot) == 0 && !forks.is_final(slot) {
            self.report(out, forks, slot);
        }
    }

    /// Sets the deadline of a slot that the client has just opened. If the root has already passed the
    /// slot, the rooted chain gives the verdict.
    pub fn note_opened(
        &mut self,
        env: &Env,
        out: &mut Actions,
        forks: &Forks,
        slot: Slot,
        stored: Option<BlockInfo>,
    ) {
        // The store may have forgotten the slot's own block just now, so only a parent before the slot shows a gap.
        let skips_it =
            |it: BlockInfo| it.block.slot > slot && it.parent.map(|it| it.slot) < Some(slot);
        if !forks.is_final(slot) {
            self.opened.retain(|&(_, opened)| opened != slot);
            self.withheld.remove(&slot);
            let due = env.schedule().missing_at(slot);
            self.opened.insert(self.opened.partition_point(|it| it.0 <= due), (due, slot));
            self.settled.extend((forks.versions(slot) > 0).then_some(slot));
        } else if forks.first_rooted_from(slot).or(stored).is_some_and(skips_it) {
            self.report(out, forks, slot);
        }
    }

    /// Reports `slot` missing, unless it is settled, or is before the start of a node that joins late.
    fn report(&self, out: &mut Actions, forks: &Forks, slot: Slot) {
        if !self.is_settled(slot) && slot >= forks[slot].start_slot() {
            out.emit(Event::Missing(slot));
        }
    }

    /// Reports the unsettled slots below a lane's new `root` at once, since none of them can complete any
    /// more. A leader may have signed the root early; slots that have not ended still wait.
    pub fn pass_root(&mut self, env: &Env, out: &mut Actions, forks: &Forks, root: Slot) {
        // A step back cannot wait to be confirmed any longer, or the root would pass the slots
        // since the step while the reports are still far ahead of them.
        if self.is_in_doubt() && env.cluster.clock().wall < self.clock.wall {
            self.adopt_wall_clock(env, out, forks, UNCONFIRMED_LOOKBACK);
        }
        let lanes = env.lanes();
        let (lane, root_slot) = (lanes.lane_of(root), lanes.slot_of(root));
        let end = env.schedule().soonest().slot_at(env.now).unwrap_or_default().min(root_slot);
        self.report_jumped(out, forks, lane, root_slot);
        for slot in Vec::from_iter(self.withheld.extract_if(.., |&it| lanes.lane_of(it) == lane)) {
            self.report(out, forks, slot);
        }
        let is_reached = |slot| slot <= root && lanes.lane_of(slot) == lane;
        let passed = self.opened.iter().filter(|&&(_, slot)| is_reached(slot) && slot != root);
        passed.for_each(|&(_, slot)| self.report(out, forks, slot));
        self.opened.retain(|&(_, slot)| !is_reached(slot));
        // Slots that wait for their epoch, or behind others that did, can be as many as the shortest slots that fit the time.
        let waited = if self.stepped.is_some() { Duration::ZERO } else { env.now - self.owed_from };
        let owed = waited.as_millis() as u64 / u64::from(MIN_SLOT_MS);
        self.report_latest(out, forks, lane, self.lanes[lane].next..end, owed);
        self.lanes[lane].next = self.lanes[lane].next.max(end);
        self.next = earliest(&self.lanes);
    }

    /// Reports the slots before `root` that a step jumped over.
    fn report_jumped(&mut self, out: &mut Actions, forks: &Forks, lane: Lane, root: Slot) {
        let Range { start, end } = self.lanes[lane].jumped;
        self.report_latest(out, forks, lane, start..end.min(root), 0);
        self.lanes[lane].jumped.start = start.max(root);
    }

    /// Reports these true slots of a lane; the latest, if a step or the start has made them far more than can be `owed`.
    fn report_latest(
        &self,
        out: &mut Actions,
        forks: &Forks,
        lane: Lane,
        slots: Range<Slot>,
        owed: u64,
    ) {
        let first = slots.start.0.max(slots.end.0.saturating_sub(owed + REPORTS_PER_TICK as u64));
        for slot in first..slots.end.0 {
            self.report(out, forks, forks.lanes().place(Slot(slot), lane));
        }
    }

    /// The places up to the true slot `last` that may yet be reported missing, apart from any that are overdue at `now`.
    pub fn pending(&self, now: Time, last: Slot) -> impl Iterator<Item = Slot> {
        let lanes = self.lanes.lanes();
        let [first, end] = [self.clock.first_undue(now).max(self.next), last.next()]
            .map(|it| lanes.first_place(it));
        let on_the_clock =
            (first.0..end.0).map(Slot).filter(move |&it| lanes.slot_of(it) >= self.lanes[it].next);
        on_the_clock.chain(self.unjudged_openings()).filter(|&slot| !self.is_settled(slot))
    }

    fn unjudged_openings(&self) -> impl Iterator<Item = Slot> {
        self.opened.iter().map(|&(_, slot)| slot).chain(self.withheld.iter().copied())
    }

    pub fn is_settled(&self, slot: Slot) -> bool {
        self.settled.contains(&slot)
    }

    pub fn schedule(&self, env: &Env) -> Schedule {
        env.schedule().with_clock(env.cluster.clock().with_wall_offset(self.clock.wall))
    }

    /// Takes the slot times of a new epoch. If that has come late, the reports that have waited for it are made. Those
    /// that the start or a step has skipped wait for the root.
    pub fn follow_slot_times(&mut self, env: &Env, out: &mut Actions, forks: &Forks) {
        let clock = self.schedule(env).latest();
        let before = std::mem::replace(&mut self.clock, clock).first_undue(env.now);
        if self.clock.first_undue(env.now) == before || env.schedule().is_opened_by_client() {
            return;
        }
        let resume_at = self.clock.first_undue(self.owed_from);
        self.settled.extend(forks.iter().map(|(info, _)| info.block.slot));
        for lane in env.lanes().iter() {
            self.lanes[lane].resume(Slot(u64::MAX), resume_at);
        }
        self.next = earliest(&self.lanes);
        self.tick(env, out, forks);
        self.backlog_at = (env.now >= self.report_at()).then_some(env.now + BACKLOG_REST);
    }

    /// Notes that the wall clock has stepped since the node `last_ran`. A small step, or one that
    /// undoes the last, is adopted at once.
    pub fn follow_clock(&mut self, env: &Env, out: &mut Actions, forks: &Forks, last_ran: Time) {
        if env.cluster.clock().wall.distance(self.clock.wall) <= CLOCK_TOLERANCE {
            (self.clock, self.stepped) = (env.schedule().latest(), None);
            return;
        }
        self.stepped = Some(self.stepped.take().map_or(last_ran, |it| it.start)..env.now);
        self.ahead_at = (env.cluster.clock().wall > self.clock.wall).then_some(env.now);
        // A block that is on time by both clocks is no reason to keep the old one.
        let mut blocks = self.latest_broadcast.into_iter().chain(self.confirmed_by);
        if let Some(block) = blocks.find(|&(slot, at)| is_on_time(env, slot, at)) {
            self.adopt_wall_clock(env, out, forks, CONFIRMED_LOOKBACK);
            self.confirmed_by = Some(block);
        }
    }

    /// Notes that another leader's block of `slot` has just been completed without repair, which
    /// may confirm the wall clock.
    pub fn note_broadcast(&mut self, env: &Env, out: &mut Actions, forks: &Forks, slot: Slot) {
        self.latest_broadcast = Some((slot, env.now));
        if env.schedule().kind().is_clock() && is_on_time(env, slot, env.now) {
            self.adopt_wall_clock(env, out, forks, CONFIRMED_LOOKBACK);
            self.confirmed_by = Some((slot, env.now));
        }
    }

    /// Goes by the wall clock from now on, if that has stepped.
    fn adopt_wall_clock(
        &mut self,
        env: &Env,
        out: &mut Actions,
        forks: &Forks,
        lookback: Duration,
    ) {
        let Some(stepped) = self.stepped.take() else { return };
        // The slots that passed while the reports waited, as they do in a pause, were not skipped. But a
        // long forward step may have come at the end of that pause, and then skips them after all.
        let mut waiting_since = self.clock.missing_at(self.next).min(self.sure_until(&stepped));
        let step = env.cluster.clock().wall.distance(self.clock.wall);
        if self.ahead_at.is_some() && step > CONFIRMED_LOOKBACK {
            waiting_since = waiting_since.max(env.now - CONFIRMED_LOOKBACK);
            self.owed_from = self.owed_from.max(env.now - CONFIRMED_LOOKBACK);
        }
        let before = std::mem::replace(&mut self.clock, env.schedule().latest());
        let after_step = self.clock.slot_at(stepped.start).unwrap_or_default();
        let since = (env.now - lookback).min(waiting_since);
        let resume_at = self.clock.first_undue(env.started.max(since));
        self.settled.extend(forks.iter().map(|(info, _)| info.block.slot));
        for lane in env.lanes().iter() {
            let root = forks[lane].root().map(|root| env.lanes().slot_of(root.slot));
            // After a step back, the slots that ended since are reported again, even if the fast clock had them reported early.
            let again = after_step.max(root.map_or(Slot(0), Slot::next));
            self.lanes[lane].resume(
                if self.clock.wall < before.wall { again } else { Slot(u64::MAX) },
                resume_at,
            );
            // The root may have passed some of those slots while a slow clock kept them from ending.
            if let Some(root) = root {
                self.report_jumped(out, forks, lane, root);
            }
        }
        self.next = earliest(&self.lanes);
    }

    /// When the last block's confirmation of the reports' clock expires.
    fn confirmed_until(&self) -> Time {
        self.confirmed_by.map_or(Time(0), |(_, at)| at + CONFIRMATION_LIFETIME)
    }

    /// Until when there is no doubt of the reports' clock, although the wall clock has `stepped`.
    fn sure_until(&self, stepped: &Range<Time>) -> Time {
        stepped.start.max(self.confirmed_until())
    }

    /// When the wall clock is adopted even without evidence.
    fn adopt_at(&self) -> Time {
        let settled_at = self.stepped.as_ref().map_or(Time::NEVER, |it| it.end + SETTLING_TIME);
        settled_at.max(self.confirmed_until())
    }

    /// Whether the wall clock has stepped, and no block confirms either the old clock or the new.
    fn is_in_doubt(&self) -> bool {
        self.stepped.as_ref().is_some_and(|it| it.end >= self.confirmed_until())
    }

    /// When the next slot on the clock is to be reported. After a step, the old clock counts for as
    /// long as it is confirmed.
    fn report_at(&self) -> Time {
        let due = self.clock.missing_at(self.next);
        let is_trusted = self
            .stepped
            .as_ref()
            .is_none_or(|it| due <= self.sure_until(it) || Some(due) <= self.ahead_at);
        if is_trusted { due } else { Time::NEVER }
    }

    pub fn wake_at(&self) -> Time {
        let opened = self.opened.front().map_or(Time::NEVER, |&(due, _)| due);
        self.report_at().max(self.backlog_at.unwrap_or_default()).min(self.adopt_at()).min(opened)
    }

    pub fn tick(&mut self, env: &Env, out: &mut Actions, forks: &Forks) {
        let now = env.now;
        if now >= self.adopt_at() && now < self.report_at() {
            // A node that was paused at that time still owes the reports that have fallen due since.
            self.adopt_wall_clock(env, out, forks, UNCONFIRMED_LOOKBACK + (now - self.adopt_at()));
        }
        let is_batch = self.backlog_at.take_if(|at| *at <= now).is_some();
        let slots = match self.backlog_at {
            Some(_) => 0,
            None if is_batch => (BACKLOG_BATCH / env.lanes().count()).max(FEWEST_BACKLOG_SLOTS),
            None => REPORTS_PER_TICK / env.lanes().count(),
        };
        for _ in 0..slots {
            if now < self.report_at() {
                break;
            }
            for lane in env.lanes().iter() {
                if self.lanes[lane].next == self.next {
                    self.report(out, forks, env.lanes().place(self.next, lane));
                    self.lanes[lane].next = self.next.next();
                }
            }
            self.next = self.next.next();
        }
        if is_batch && now >= self.report_at() {
            self.backlog_at = Some(now + BACKLOG_REST);
        }
        while let Some((_, slot)) = self.opened.pop_front_if(|(due, _)| *due <= now) {
            if forks[slot].awaited_start().is_none_or(|start| slot >= start.slot) {
                self.report(out, forks, slot);
            } else if self.withheld.insert(slot) && self.withheld.len() > MAX_WITHHELD {
                self.withheld.pop_first();
            }
        }
    }

    /// Forgets the verdicts that can no longer matter.
    pub fn sweep(&mut self, env: &Env) {
        let (now, schedule) = (env.now, self.schedule(env));
        let opened = BTreeSet::from_iter(self.unjudged_openings());
        self.settled.retain(|&slot| {
            let is_pending = awaits_clock(&self.lanes, slot) || opened.contains(&slot);
            is_pending || now < schedule.live(slot).end
        });
    }
}

/// Whether the reports on the clock have yet to come to this place.
fn awaits_clock(lanes: &PerLane<Progress>, place: Slot) -> bool {
    let (lane, slot) = (&lanes[place], lanes.lanes().slot_of(place));
    slot >= lane.next || lane.jumped.contains(&slot)
}

fn earliest(lanes: &PerLane<Progress>) -> Slot {
    lanes.values().map(|lane| lane.next).min().expect("there is a lane")
}

/// Whether a block of `slot` that was completed `at` that time confirms the wall clock.
fn is_on_time(env: &Env, slot: Slot, at: Time) -> bool {
    let schedule = env.schedule();
    (schedule.start(slot) - CLOCK_TOLERANCE..schedule.end(slot) + BLOCK_DELAY).contains(&at)
}
