//! Reports a slot as missing if it is not *settled* (complete or invalid) by its deadline (T1).
//! Reports go by the schedule alone, so they also cover skipped slots, and a node that hears
//! nothing.
//!
//! A report cannot be taken back, so a step of the wall clock is not believed at once. A clock is
//! *confirmed* by a broadcast block that arrives when that clock says it should. The new clock is
//! adopted as soon as a block confirms it, or else when it has not stepped again for some time.
//! Until then, reports go by the old clock if recent blocks confirmed that clock, and otherwise
//! they wait.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kestrel_shred::Slot;

use crate::chain::forks::Forks;
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::io::storage::Recovered;
use crate::schedule::Schedule;
use crate::time::{CLOCK_TOLERANCE, SlotClock, Time, ms};

/// After a long pause, the overdue slots are reported this many at a time.
const REPORTS_PER_TICK: usize = 1024;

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

pub(crate) struct Deadlines {
    /// The clock that the reports go by.
    clock: SlotClock,
    /// When the last block's confirmation of `clock` expires.
    confirmed_until: Time,
    /// When the wall clock last stepped, for as long as it disagrees with `clock`.
    stepped_at: Option<Time>,
    /// The first slot whose deadline has not passed.
    next: Slot,
    /// The slots that forward steps jumped over without a report. The clock may have been wrong, so
    /// they are reported only when the root shows that they have passed.
    jumped: Range<Slot>,
    /// The slots that are complete or invalid, among the live ones and those above the root that
    /// were jumped over.
    settled: BTreeSet<Slot>,
}

impl Deadlines {
    /// Starts with the first slot whose deadline is still to come.
    pub(crate) fn new(env: &Env, recovered: &Recovered) -> Self {
        let forks = recovered.blocks.iter().map(|info| info.block.slot);
        let rooted = recovered.recently_rooted.iter().map(|info| info.block.slot);
        let settled = forks.chain(rooted).collect();
        let (clock, schedule) = (*env.cluster.clock(), env.schedule());
        // A root from the future shows that the clock is slow, and that its slots have been judged.
        let future_root = recovered.root.filter(|root| schedule.is_premature(root.slot, env.now));
        let next = future_root.map_or(schedule.first_undue(env.now), |root| root.slot.next());
        Self {
            clock,
            confirmed_until: Time(0),
            stepped_at: None,
            next,
            jumped: next..next,
            settled,
        }
    }

    /// Marks `slot` as complete or invalid. Returns whether it was unsettled until now.
    pub(crate) fn settle(&mut self, slot: Slot) -> bool {
        self.settled.insert(slot)
    }

    /// Takes back the verdicts on the slots that `voided` picks.
    pub(crate) fn unsettle(&mut self, voided: impl Fn(Slot) -> bool) {
        self.settled.retain(|&slot| !voided(slot));
    }

    /// Reports the unsettled slots below a new `root` at once, since none of them can complete any
    /// more. A leader may have signed the root early; slots that have not ended still wait.
    pub(crate) fn pass_root(&mut self, env: &Env, out: &mut Outputs, forks: &Forks, root: Slot) {
        // A step back cannot wait to be confirmed any longer, or the root would pass the slots
        // since the step while the reports are still far ahead of them.
        if self.is_in_doubt() && env.cluster.clock().wall < self.clock.wall {
            self.adopt_wall_clock(env, forks, UNCONFIRMED_LOOKBACK);
        }
        let end = env.schedule().running(env.now).unwrap_or_default().min(root);
        self.report_jumped(out, root);
        // Only a wrong clock leaves the reports further behind a root than this.
        let first = self.next.0.max(end.0.saturating_sub(REPORTS_PER_TICK as u64));
        let skipped = (first..end.0)
            .map(Slot)
            .filter(|&slot| !self.is_settled(slot) && env.schedule().first_judged(slot) == slot);
        skipped.for_each(|slot| out.emit(Event::Missing(slot)));
        self.next = self.next.max(end);
    }

    /// Reports the slots before `root` that a step jumped over; the latest, if they are very many.
    fn report_jumped(&mut self, out: &mut Outputs, root: Slot) {
        let end = self.jumped.end.min(root);
        let first = self.jumped.start.0.max(end.0.saturating_sub(REPORTS_PER_TICK as u64));
        let unsettled = (first..end.0).map(Slot).filter(|&slot| !self.is_settled(slot));
        unsettled.for_each(|slot| out.emit(Event::Missing(slot)));
        self.jumped.start = self.jumped.start.max(root);
    }

    /// Whether `slot` may yet be reported missing.
    pub(crate) fn is_pending(&self, slot: Slot) -> bool {
        (slot >= self.next || self.jumped.contains(&slot)) && !self.is_settled(slot)
    }

    pub(crate) fn is_settled(&self, slot: Slot) -> bool {
        self.settled.contains(&slot)
    }

    pub(crate) fn schedule(&self, env: &Env) -> Schedule {
        env.schedule().with_clock(self.clock)
    }

    /// Notes a step of the wall clock. A small step, or one that undoes the last, is adopted at
    /// once.
    pub(crate) fn follow_clock(&mut self, env: &Env) {
        if env.cluster.clock().wall.distance(self.clock.wall) <= CLOCK_TOLERANCE {
            (self.clock, self.stepped_at) = (*env.cluster.clock(), None);
        } else {
            self.stepped_at = Some(env.now);
        }
    }

    /// Notes that another leader's block of `slot` has just been completed without repair, which
    /// may confirm the wall clock.
    pub(crate) fn note_broadcast(&mut self, env: &Env, forks: &Forks, slot: Slot) {
        let expected =
            env.schedule().start(slot) - CLOCK_TOLERANCE..env.schedule().end(slot) + BLOCK_DELAY;
        if expected.contains(&env.now) {
            self.adopt_wall_clock(env, forks, CONFIRMED_LOOKBACK);
            self.confirmed_until = env.now + CONFIRMATION_LIFETIME;
        }
    }

    /// Goes by the wall clock from now on, if that has stepped.
    fn adopt_wall_clock(&mut self, env: &Env, forks: &Forks, lookback: Duration) {
        let Some(stepped_at) = self.stepped_at.take() else { return };
        let before = std::mem::replace(&mut self.clock, *env.cluster.clock());
        if self.clock.wall < before.wall {
            // The slots that ended after the step are reported again, even if the fast clock had
            // them reported early.
            let after_root = forks.root().map_or(Slot(0), |root| root.slot.next());
            let after_step = self.clock.slot_at(stepped_at).unwrap_or_default();
            self.next = self.next.min(after_step.max(after_root));
            self.jumped.end = self.jumped.end.min(self.next);
        }
        let resume_at = self.clock.first_undue(env.started.max(env.now - lookback));
        if resume_at > self.next {
            let first = if self.jumped.is_empty() { self.next } else { self.jumped.start };
            (self.jumped, self.next) = (first..resume_at, resume_at);
        }
        self.settled.extend(forks.iter().map(|(info, _)| info.block.slot));
    }

    /// When the wall clock is adopted even without evidence.
    fn adopt_at(&self) -> Time {
        self.stepped_at.map_or(Time::NEVER, |at| self.confirmed_until.max(at + SETTLING_TIME))
    }

    /// Whether the wall clock has stepped, and no block confirms either the old clock or the new.
    fn is_in_doubt(&self) -> bool {
        self.stepped_at.is_some_and(|at| at >= self.confirmed_until)
    }

    /// When the next slot is to be reported.
    fn report_at(&self, schedule: &Schedule) -> Time {
        if self.is_in_doubt() { Time::NEVER } else { schedule.missing_at(self.next) }
    }

    pub(crate) fn wake_at(&self, env: &Env) -> Time {
        self.report_at(&self.schedule(env)).min(self.adopt_at())
    }

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs, forks: &Forks) {
        let now = env.now;
        if now >= self.adopt_at() {
            self.adopt_wall_clock(env, forks, UNCONFIRMED_LOOKBACK);
        }
        let schedule = self.schedule(env);
        for _ in 0..REPORTS_PER_TICK {
            self.next = schedule.first_judged(self.next);
            if now < self.report_at(&schedule) {
                break;
            }
            if !self.is_settled(self.next) {
                out.emit(Event::Missing(self.next));
            }
            self.next = self.next.next();
        }
        self.settled.retain(|&slot| {
            slot >= self.next || self.jumped.contains(&slot) || now < schedule.live(slot).end
        });
    }
}
