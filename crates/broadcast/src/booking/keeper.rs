//! Booking the slots of other validators, each for one reference only (B3 to B5).
//!
//! A member reaches nothing but its own pages, each of which has a fixed size and a budget.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, WallOffset, ms};
use kestrel_link::wire::booking::{Book, Booked, Reference};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::Slot;

use super::file::{File, KeeperResult, KeeperTask, KeptLine, PageName};
use super::{HORIZON, KEPT_SLOTS};
use crate::leader::led_slots::LedSlots;

/// For this long after a request, those of the key's earlier terms are ignored.
const PRECEDENCE: Duration = ms(2000);

/// A key may have a thousand requests answered in a second, and as many slots booked.
const COST: Duration = ms(1);
const BURST: Duration = ms(1000);

/// What is booked under one [`PageName`].
#[derive(Default)]
struct Page {
    /// Under consensus, no slot before this one is booked again.
    bar: Slot,
    /// On the clock, none of these is. A bar would also take the slots that a fast clock has skipped.
    dropped: LedSlots,
    /// At most [`KEPT_SLOTS`].
    references: BTreeMap<Slot, Reference>,
    /// The term of the latest request that was answered, and when its precedence ends.
    term: (u64, Time),
    spent: RateLimiter,
}

impl Page {
    /// Books a slot that is neither booked nor barred, and returns whether it was one. `horizon` is the first slot that is
    /// too far off, if slots follow the clock.
    fn book(&mut self, slot: Slot, reference: Reference, horizon: Option<Slot>) -> bool {
        if slot < self.bar || self.dropped.contains(slot) || self.references.contains_key(&slot) {
            return false;
        }
        self.references.insert(slot, reference);
        if self.references.len() > KEPT_SLOTS {
            // Only a clock that has been set back leaves slots beyond the horizon, and nobody waits for those.
            let far = horizon.and_then(|it| self.references.range(it..).next());
            let (&dropped, _) = far.or(self.references.first_key_value()).expect("there are many");
            self.references.remove(&dropped);
            match horizon {
                Some(_) => self.dropped.insert(dropped, None),
                None => self.bar = dropped.next(),
            }
        }
        true
    }

    /// The slot after the last that was booked.
    fn end(&self) -> Slot {
        let dropped = self.dropped.ranges().last().map(|it| it.end());
        self.references.keys().next_back().max(dropped).map_or(self.bar, |slot| slot.next())
    }
}

pub(crate) struct Keeper {
    /// There are at most two for each key that a kept epoch lists.
    pages: BTreeMap<PageName, Page>,
    /// The pages that have been dropped had no later slots.
    forgotten: Slot,
    /// When this process began to keep under its present key, and the wall clock's offset then.
    began: (Time, WallOffset),
    file: File,
}

impl Keeper {
    pub(crate) fn new(env: &Env) -> Self {
        let began = (env.now, env.cluster.clock().wall);
        let mut new =
            Self { pages: BTreeMap::new(), forgotten: Slot(0), began, file: File::default() };
        new.follow_epochs(env);
        new
    }

    /// The node has taken another key, under which another host may have booked slots.
    pub(crate) fn begin_anew(&mut self, env: &Env) {
        self.began = (env.now, env.cluster.clock().wall);
        self.follow_epochs(env);
    }

    /// Opens the file once it may be needed, so that a cluster without bookings has none.
    pub(crate) fn follow_epochs(&mut self, env: &Env) {
        let Some(me) = env.me.filter(|_| env.schedule().is_opened_by_client()) else { return };
        let mut own = env.cluster.epochs().iter().filter(|epoch| epoch.rank(me).is_some());
        if own.any(|epoch| epoch.members().iter().any(|it| it.books_slots && it.index != me)) {
            self.file.open();
        }
    }

    pub(crate) fn handle(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        (nonce, book): (Nonce, &Book),
    ) -> Result<(), DropReason> {
        check(env, from, book)?;
        let needs_file = env.schedule().is_opened_by_client();
        if needs_file && !self.file.is_read() {
            return Err(DropReason::Early);
        }
        let (key, bookable) = (*env.cluster.key(from), self.bookable(env));
        let is_of_first_epoch =
            env.cluster.epoch_of_slot(book.slots[0]).spec().first_slot == Slot(0);
        let name = PageName { key, is_of_first_epoch };
        let page = self.pages.entry(name).or_default();
        if book.term < page.term.0 && env.now < page.term.1 {
            return Err(DropReason::Unsolicited);
        } else if !page.spent.admit(env.now, COST, BURST) {
            return Err(DropReason::OverBudget);
        }
        page.term = (book.term, env.now + PRECEDENCE);
        let (reference, horizon) = (book.reference, (!needs_file).then_some(bookable.end));
        let mut answer = Booked { reference, booked: 0, refused: 0 };
        for (bit, &slot) in book.slots.iter().enumerate() {
            if page.references.get(&slot) == Some(&reference) {
                answer.booked |= 1 << bit;
            } else if bookable.contains(&slot) && page.book(slot, reference, horizon) {
                answer.booked |= 1 << bit;
                page.spent.charge(env.now, COST);
                out.count(Counter::BookingsKept);
                if needs_file {
                    self.file.add(KeptLine::Booked(name, slot, reference));
                }
            } else if slot < bookable.end {
                answer.refused |= 1 << bit;
            }
        }
        let ready = if needs_file { self.file.hold(key, nonce, answer) } else { Some(answer) };
        if let Some(answer) = ready {
            out.answer_at_any_address(env, from, &Message::Booked(nonce, answer));
        }
        Ok(())
    }

    /// On the clock, that is the slots within the horizon which no earlier process of this node can have booked (B4).
    fn bookable(&self, env: &Env) -> Range<Slot> {
        if env.schedule().is_opened_by_client() {
            return self.forgotten..Slot(u64::MAX);
        }
        let ((began, then), clock) = (self.began, env.cluster.clock());
        // A step back leaves the bar where it was, unless that would idle a node that has merely booted on a fast clock.
        let [least, most] = [1, 3].map(|times| clock.next_after(began + times * HORIZON));
        let first = clock.with_wall_offset(then).next_after(began + HORIZON).clamp(least, most);
        first.max(self.forgotten)..clock.next_after(env.now + HORIZON)
    }

    /// Drops the pages whose epochs have been forgotten. Those may be given again, so their slots stay barred.
    pub(crate) fn sweep(&mut self, env: &Env) {
        let is_old = |_: &_, page: &mut Page| page.end() < env.cluster.kept_from();
        let ends = self.pages.extract_if(.., is_old).map(|(_, page)| page.end());
        self.forgotten = ends.fold(self.forgotten, Slot::max);
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.file.wake_at()
    }

    /// Begins the file's next task.
    pub(crate) fn tick(&mut self, now: Time) {
        self.file.begin_task(now, || {
            let pages = self.pages.iter().flat_map(|(&name, page)| {
                let booked = page
                    .references
                    .iter()
                    .map(move |(&slot, &it)| KeptLine::Booked(name, slot, it));
                [KeptLine::Barred(name, page.bar)].into_iter().chain(booked)
            });
            [KeptLine::Forgotten(self.forgotten)].into_iter().chain(pages).collect()
        });
    }

    pub(crate) fn poll_task(&mut self) -> Option<KeeperTask> {
        self.file.task.take()
    }

    pub(crate) fn end_task(&mut self, env: &Env, out: &mut Outputs, result: KeeperResult) {
        result.iter().flatten().for_each(|&line| self.recall(line));
        out.count_many(Counter::KeeperFileFailures, result.is_err().into());
        for (key, nonce, answer) in self.file.end_task(env.now, result.is_ok()) {
            if let Some(to) = env.cluster.index_of(&key) {
                out.answer_at_any_address(env, to, &Message::Booked(nonce, answer));
            }
        }
    }

    fn recall(&mut self, line: KeptLine) {
        match line {
            KeptLine::Booked(name, slot, reference) => {
                self.pages.entry(name).or_default().book(slot, reference, None);
            }
            KeptLine::Barred(name, bar) => self.pages.entry(name).or_default().bar = bar,
            KeptLine::Forgotten(slot) => self.forgotten = slot,
        }
    }
}

/// Fails unless the slots lie in one epoch that is held, in which their sender books and this node keeps.
fn check(env: &Env, from: ValidatorIndex, book: &Book) -> Result<(), DropReason> {
    let (cluster, first) = (&env.cluster, *book.slots.first().ok_or(DropReason::Malformed)?);
    let epoch = cluster.epoch_of_slot(first);
    if !cluster.governs_slot(first) || book.slots.last() > Some(&epoch.spec().last_slot) {
        return Err(DropReason::NoEpoch);
    }
    let member = epoch.member(from).filter(|it| it.books_slots && it.stake > 0);
    member.ok_or(DropReason::NotLeader)?;
    env.me.filter(|&me| me != from && epoch.rank(me).is_some()).ok_or(DropReason::Unsolicited)?;
    // Whoever has stolen a transport key must not take or bar the slots of the epoch that replaces it.
    let is_later = first > cluster.epoch_at(env.now).spec().last_slot;
    let listed = epoch.transport_key(from, *cluster.key(from));
    match is_later && listed != Some(*cluster.transport_key(from)) {
        true => Err(DropReason::Early),
        false => Ok(()),
    }
}
