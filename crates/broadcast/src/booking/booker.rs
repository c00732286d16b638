//! Having this node's slots booked, and holding its blocks back until they are (B1, B2).

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::booking::{Booked, Reference};
use kestrel_link::wire::keeping::Entries;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::Slot;

use super::plan::Plan;
use super::release::Releases;
use super::request::Request;
use super::{BookingFault, SLOTS_IN_HAND};
use crate::leader::errors::PublishError;
use crate::policy::SEND_BY;

/// A block waits for its booking until its slot ends, and for at least this long.
const PATIENCE: Duration = ms(1000);

/// The most slots whose state is kept, those that have just passed included.
const MOST_SLOTS: usize = 4 * SLOTS_IN_HAND;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Asked(Reference),
    Booked(Reference),
    Refused,
}

/// Gives a new random number each time.
pub type References = Box<dyn FnMut() -> u64 + Send + Sync>;

pub(crate) struct Booker {
    pub(crate) references: References,
    /// Whether any kept epoch has this node book.
    books: bool,
    /// The term in which `slots` were asked for.
    term: u64,
    /// By true slot.
    slots: BTreeMap<Slot, State>,
    /// Each has a slot that is still asked for.
    requests: Vec<Request>,
    /// The places whose blocks lack nothing but their bookings, and since when.
    waiting: BTreeMap<Slot, Time>,
    /// When the coming slots were last looked at, and when they are next.
    planned_at: Time,
    plan_at: Time,
    tick_at: Time,
    pub(crate) fault: Option<BookingFault>,
    pub(crate) releases: Releases,
    /// Under consensus, what has been asked for since the node's own keeper last took note; at most [`MOST_SLOTS`].
    pub(crate) unnoted: Entries,
}

impl Booker {
    pub(crate) fn new(link: &Link) -> Self {
        let mut seeded =
            fastrand::Rng::with_seed(link.out.rng.get_seed() ^ link.env.now.0.rotate_left(32));
        Self {
            references: Box::new(move || seeded.u64(..)),
            books: false,
            term: link.env.term,
            slots: BTreeMap::new(),
            requests: Vec::new(),
            waiting: BTreeMap::new(),
            planned_at: Time(0),
            plan_at: Time::NEVER,
            tick_at: Time::NEVER,
            fault: None,
            releases: Releases::default(),
            unnoted: Vec::new(),
        }
    }

    /// Gives up all bookings, which were made for another key.
    pub(crate) fn clear(&mut self) {
        (self.slots, self.requests, self.waiting, self.fault) = Default::default();
        self.unnoted.clear();
    }

    /// The bookings of this process and of earlier ones that no signature has been asked for under (B12). `lowest` is
    /// the first slot that this process may still sign.
    pub(crate) fn unused(&self, lowest: Option<Slot>) -> Entries {
        let own = self.slots.iter().filter_map(|(&slot, &state)| match state {
            State::Asked(it) | State::Booked(it) => (slot >= lowest?).then_some((slot, it)),
            State::Refused => None,
        });
        // A keeper that was down may still hold an earlier one.
        let earlier = self.releases.entries.iter().copied().filter(|it| Some(it.0) >= lowest);
        own.chain(earlier).take(SLOTS_IN_HAND).collect()
    }

    /// Call it whenever the epochs, the clock, the key, the term or the floor have changed.
    pub(crate) fn reschedule(&mut self, env: &Env) {
        // Keepers learn of a term from a request (B9). Without one now, the old host could win the next slots too.
        if std::mem::replace(&mut self.term, env.term) != env.term {
            self.slots.retain(|_, state| *state != State::Refused);
        }
        self.books = env.me.is_some_and(|me| env.cluster.epochs().iter().any(|it| it.books(me)));
        self.plan_at = if self.books { env.now } else { Time::NEVER };
    }

    /// Notes that the client has opened a slot. The lanes of one slot are looked at together.
    pub(crate) fn note_opening(&mut self, env: &Env) {
        if self.books {
            self.plan_at =
                self.plan_at.min(env.now.max(self.planned_at + env.schedule().pace() / 2));
        }
    }

    /// Has a true `slot` booked now, unless it has been asked for. `lowest` is the first that this process may sign.
    pub(crate) fn want(&mut self, env: &Env, lowest: Slot, slot: Slot) {
        if slot >= lowest
            && env.cluster.books(slot, &env.public_key)
            && !self.slots.contains_key(&slot)
        {
            self.plan(env, lowest, Some(slot));
        }
    }

    /// The same for a slot that the client expects to lead.
    pub(crate) fn expect(
        &mut self,
        env: &Env,
        lowest: Slot,
        slot: Slot,
    ) -> Result<(), PublishError> {
        if !self.slots.contains_key(&slot) && self.ahead(env).count() >= SLOTS_IN_HAND {
            return Err(PublishError::TooManyExpected);
        }
        self.want(env, lowest, slot);
        Ok(())
    }

    /// Whether a true `slot` will never be booked for this process.
    pub(crate) fn is_refused(&self, slot: Slot) -> bool {
        self.slots.get(&slot) == Some(&State::Refused)
    }

    /// Notes that a block has failed for want of its booking.
    pub(crate) fn note_failure(&mut self, out: &mut Outputs, why: BookingFault) {
        out.count(Counter::BlocksNotBooked);
        self.fault = Some(why);
    }

    /// Notes that the block of `place` has been begun, perhaps again.
    pub(crate) fn begin(&mut self, env: &Env, lowest: Slot, place: Slot) {
        self.waiting.remove(&place);
        self.want(env, lowest, env.lanes().slot_of(place));
    }

    /// Whether the block of `place` may be signed (B1). If not, a later [`tick`](Self::tick) gives its verdict.
    pub(crate) fn admits(&mut self, env: &Env, place: Slot) -> bool {
        let slot = env.lanes().slot_of(place);
        let is_admitted = !env.cluster.books(slot, &env.public_key)
            || matches!(self.slots.get(&slot), Some(State::Booked(_)));
        if !is_admitted {
            self.waiting.insert(place, env.now);
            self.tick_at = env.now;
        }
        is_admitted
    }

    pub(crate) fn handle(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        (nonce, answer): (Nonce, Booked),
    ) -> Result<(), DropReason> {
        let request = self.requests.iter_mut().find(|it| it.reference() == answer.reference);
        let request = request.ok_or(DropReason::Unsolicited)?;
        request.count(env, from, (nonce, answer));
        for (slot, tally) in request.tallies().filter(|(_, it)| it.is_booked() || it.is_refused()) {
            let asked =
                self.slots.get_mut(&slot).filter(|it| **it == State::Asked(answer.reference));
            let Some(state) = asked else { continue };
            (*state, self.tick_at) = (State::Refused, env.now);
            if tally.is_booked() {
                (*state, self.fault) = (State::Booked(answer.reference), None);
                out.count(Counter::SlotsBooked);
            }
        }
        Ok(())
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.plan_at.min(self.tick_at)
    }

    /// Books what is due. Returns each waiting block whose verdict has come, and since when it has waited.
    pub(crate) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        lowest: Option<Slot>,
    ) -> Vec<(Slot, Time, Result<(), BookingFault>)> {
        if env.now >= self.plan_at {
            self.plan_at = Time::NEVER;
            lowest.into_iter().for_each(|lowest| self.plan(env, lowest, None));
        }
        let (lanes, is_on_clock) = (env.lanes(), !env.schedule().is_opened_by_client());
        let is_over = |slot| is_on_clock && env.now > env.cluster.clock().end(slot) + SEND_BY;
        self.slots.retain(|&slot, _| Some(slot) >= lowest && !is_over(slot));

        self.tick_at = Time::NEVER;
        let mut verdicts = Vec::new();
        for (place, since) in std::mem::take(&mut self.waiting) {
            let (slot, ends_at) =
                (lanes.slot_of(place), env.schedule().end(place).max(since + PATIENCE));
            let verdict = match self.slots.get(&slot) {
                Some(State::Booked(_)) => Ok(()),
                Some(State::Refused) => Err(BookingFault::Refused),
                Some(State::Asked(_)) if env.now < ends_at => {
                    self.waiting.insert(place, since);
                    self.tick_at = self.tick_at.min(ends_at);
                    continue;
                }
                _ => Err(BookingFault::Unanswered(self.booked_percent(slot))),
            };
            verdicts.push((place, since, verdict));
        }
        self.ask(env, out);
        verdicts
    }

    fn ask(&mut self, env: &Env, out: &mut Outputs) {
        self.requests.retain_mut(|request| {
            let asked = State::Asked(request.reference());
            let is_open = |slot| self.slots.get(&slot) == Some(&asked);
            let is_needed =
                request.has_epoch(env) && request.tallies().any(|(slot, _)| is_open(slot));
            if is_needed {
                let is_awaited = self.waiting.keys().any(|&it| is_open(env.lanes().slot_of(it)));
                let go_on = request.ask(env, out, &mut self.releases, is_open, is_awaited);
                self.tick_at = self.tick_at.min(go_on);
            }
            is_needed
        });
    }

    /// Asks for all coming slots at once, if one of them is due or another is `wanted`.
    fn plan(&mut self, env: &Env, lowest: Slot, wanted: Option<Slot>) {
        let Plan { slots: mut new, ends_at } = Plan::new(env, lowest);
        new.retain(|(slot, _)| !self.slots.contains_key(slot));
        new.extend(wanted.map(|slot| (slot, env.now)));
        let due_at = new.iter().map(|&(_, due_at)| due_at).fold(Time::NEVER, Time::min);
        (self.planned_at, self.plan_at) = (env.now, ends_at);
        if env.now < due_at {
            // Under consensus it is an opening that brings a slot nearer.
            if !env.schedule().is_opened_by_client() {
                self.plan_at = ends_at.min(due_at);
            }
            return;
        }
        let mut new = Vec::from_iter(new.into_iter().map(|(slot, _)| slot));
        new.sort_unstable();
        new.dedup();
        let epoch = |slot: &Slot| env.cluster.epoch_of_slot(*slot).spec().first_slot;
        for slots in
            new.chunk_by(|a, b| epoch(a) == epoch(b)).flat_map(|it| it.chunks(SLOTS_IN_HAND))
        {
            let reference = Reference((self.references)());
            while self.slots.len() + slots.len() > MOST_SLOTS {
                self.slots.pop_first();
            }
            self.slots.extend(slots.iter().map(|&slot| (slot, State::Asked(reference))));
            if env.schedule().is_opened_by_client() {
                self.unnoted.extend(slots.iter().map(|&slot| (slot, reference)));
                self.unnoted.drain(..self.unnoted.len().saturating_sub(MOST_SLOTS));
            }
            self.requests.push(Request::new(env, reference, slots.to_vec()));
        }
        self.tick_at = env.now;
    }

    fn booked_percent(&self, slot: Slot) -> u8 {
        let mut tallies = self.requests.iter().rev().flat_map(Request::tallies);
        tallies.find(|it| it.0 == slot).map_or(0, |(_, tally)| tally.booked_percent())
    }

    fn ahead(&self, env: &Env) -> impl Iterator<Item = &State> {
        let first = env.schedule().running_slot(env.now).map_or(Slot(0), Slot::next);
        self.slots.range(first..).map(|(_, state)| state)
    }

    /// How many slots after the running one are booked.
    pub(crate) fn booked_ahead(&self, env: &Env) -> usize {
        self.ahead(env).filter(|state| matches!(state, State::Booked(_))).count()
    }
}
