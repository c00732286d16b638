//! One round of repair: working out which shreds and headers are lacking.
//!
//! Every set names the one before it, and a block's id names its last set. So repair is a *walk*
//! backwards from a known id, which asks for the shreds of each set that is not whole, and for
//! headers where it cannot see further. Walks start from wanted blocks, and from whatever is known
//! of a recent slot that is overdue. Everything that comes back is checked against an id that was
//! known beforehand, so a lying peer costs only time.
//!
//! A leader can name ancestors that do not exist, or begin a block and never finish it. So the sets
//! behind a *hopeless* set, one that no peer seems to have, get only the capacity that other walks
//! leave over.
//!
//! An overloaded node may await only a few shreds at a time (O1). It spends them on the oldest blocks
//! first, because new ones come faster than it can finish them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_shred::{BlockId, BlockRef, Header, SetId, Slot};

use crate::chain::deadlines::Deadlines;
use crate::chain::forks::Forks;
use crate::equivocation::Equivocations;
use crate::ingest::assembly::{Assembly, Stage};
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::repair::requests::{RequestKey, Requests};
use crate::repair::wants::{Reason, Wants};
use crate::time::{Time, ms};
use crate::wire::message::Request;
use crate::wire::shred_bitmap::ShredBitmap;

/// The most sets that may be requested at once: enough to fill a link across the world.
const WINDOW: usize = 192;

/// The most sets that may be requested at once from behind hopeless sets.
const LEFTOVER_WINDOW: usize = 64;

/// The most sets that one walk visits, and that all the walks of one round visit together.
const STEPS_PER_WALK: usize = 512;
const STEPS_PER_ROUND: usize = 4096;

/// Once an overloaded node has asked for all the shreds that it may, it visits only this many more
/// sets, to ask for the headers that it will need next.
const STEPS_AHEAD: usize = 24;

/// An overloaded node asks for one extra shred for each this many that it lacks.
const LACKING_FOR_ONE_EXTRA: usize = 50;

/// The most versions of a slot that are fetched without consensus having asked for them.
pub(super) const MAX_VERSIONS: usize = 4;

/// A slot of which no shred was seen counts as skipped once this many peers have nothing of it
/// either.
const REFUSALS_FOR_SKIPPED: u32 = 6;

/// The trees count as still delivering for this long after their last useful shred. That can put
/// off repair by `LONGEST_TREE_EXTENSION` at most.
const TREE_SILENCE: Duration = ms(150);
const LONGEST_TREE_EXTENSION: Duration = ms(400);

/// What repair looks at to find out what is lacking.
#[derive(Clone, Copy)]
pub(crate) struct Holdings<'a> {
    pub(crate) assembly: &'a Assembly,
    pub(crate) forks: &'a Forks,
    pub(crate) deadlines: &'a Deadlines,
    pub(crate) equivocations: &'a Equivocations,
}

/// A set that a walk visits.
#[derive(Clone, Copy)]
struct Step {
    slot: Slot,
    /// The set's number; `None` if it is only known to be the last set of its block.
    number: Option<u16>,
    set: SetId,
}

impl Step {
    fn last_set_of(block: BlockRef) -> Self {
        Self { slot: block.slot, number: None, set: block.id.into() }
    }
}

/// The passes of a round, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    /// The blocks that consensus has asked for, and the damaged blocks that the store must get
    /// again.
    Asked,
    /// All other wants, and the overdue slots. Each walk stops at its first hopeless set.
    Normal,
    /// The same walks again, going on past their hopeless sets with the capacity that is left.
    Leftover,
}

pub(super) struct Round<'a> {
    env: &'a Env,
    out: &'a mut Outputs,
    held: Holdings<'a>,
    /// How long after a slot's end its repair may start.
    delay: Duration,
    wants: &'a Wants,
    catalogue: &'a BTreeMap<SetId, Header>,
    requests: &'a mut Requests,
    /// The unseen sets that were visited at [`Priority::Asked`].
    exempt: BTreeSet<SetId>,
    /// How many more sets may be requested, and how many more may be visited.
    window: usize,
    steps: usize,
    /// How many more shreds may be requested, if the node is overloaded.
    window_left: Option<usize>,
    priority: Priority,
    /// Whether a walk of normal priority has stopped at a hopeless set.
    held_back: bool,
    wake_at: Time,
}

impl<'a> Round<'a> {
    pub(super) fn new(
        env: &'a Env,
        out: &'a mut Outputs,
        held: Holdings<'a>,
        wants: &'a Wants,
        catalogue: &'a BTreeMap<SetId, Header>,
        requests: &'a mut Requests,
    ) -> Self {
        Self {
            env,
            out,
            held,
            delay: ms(env.cluster.settings().repair_delay_ms.into()),
            wants,
            catalogue,
            requests,
            exempt: BTreeSet::new(),
            window: WINDOW,
            steps: STEPS_PER_ROUND,
            window_left: None,
            priority: Priority::Asked,
            held_back: false,
            wake_at: Time::NEVER,
        }
    }

    /// Sends the requests that are due. Returns when the next round is needed, and the unseen sets
    /// that are exempt from [`MAX_VERSIONS`]. `shred_window` is the most shreds to await at once.
    pub(super) fn run(mut self, shred_window: Option<usize>) -> (Time, BTreeSet<SetId>) {
        let schedule = self.env.schedule();
        let running = schedule.first_unended(self.env.now - self.delay);
        self.wake_at = self.wake_at.min(schedule.end(running) + self.delay);
        let mut asked =
            Vec::from_iter(self.wants.iter().filter(|(_, why)| *why >= Reason::Awaited));
        if let Some(window) = shred_window {
            let awaited = self.requests.awaited_shreds(self.env.now);
            self.window_left = Some(window.saturating_sub(awaited));
            self.wake_at = self.wake_at.min(self.requests.next_timeout(self.env.now));
            asked.reverse();
        }
        for (block, reason) in asked {
            self.block(block, reason);
        }
        self.unasked(Priority::Normal, running);
        if self.held_back {
            self.window = self.window.min(LEFTOVER_WINDOW);
            self.unasked(Priority::Leftover, running);
        }
        (self.wake_at, self.exempt)
    }

    /// Asks for the last header of a block whose slot is unknown, from the time `from` on.
    pub(super) fn search(&mut self, id: BlockId, from: Time) {
        let (slot, set) = (Slot::UNKNOWN, id.into());
        if self.env.now < from {
            self.wake_at = self.wake_at.min(from);
        } else if !self.catalogue.contains_key(&set) {
            self.pursue(
                RequestKey::Headers(slot, set),
                Request::Headers { slot, set, oldest: slot },
            );
        }
    }

    /// Repairs the live slots before `running`, and then the blocks that are wanted only because a
    /// peer or a held block named them.
    fn unasked(&mut self, priority: Priority, running: Slot) {
        self.priority = priority;
        let (now, schedule) = (self.env.now, self.env.schedule());
        let ended = (0..running.0).rev().map(Slot);
        let live = Vec::from_iter(ended.take_while(|&slot| now < schedule.live(slot).end));
        let mut wants = Vec::from_iter(self.wants.iter().filter(|(_, why)| *why < Reason::Awaited));
        if self.window_left.is_some() {
            // Slots stop being live and hints expire, so the blocks that were begun go first.
            let begun = Vec::from_iter(self.held.assembly.slots().filter(|&slot| slot < running));
            begun.iter().for_each(|&slot| self.slot(slot));
            wants.into_iter().rev().for_each(|(block, reason)| self.block(block, reason));
            let unseen = live.into_iter().rev().filter(|slot| !begun.contains(slot));
            return unseen.for_each(|slot| self.slot(slot));
        }
        live.into_iter().for_each(|slot| self.slot(slot));
        // Any of these blocks may not exist. They are shuffled, so that none is always first to use
        // the limited request rate.
        self.out.rng.shuffle(&mut wants);
        for (block, reason) in wants {
            self.block(block, reason);
        }
    }

    /// Whether the trees of `slot` are unlikely to bring more shreds (T2). If they still may, this
    /// schedules a round for when they will be done.
    fn trees_are_done(&mut self, slot: Slot) -> bool {
        if !self.env.cluster.knows_leader(slot) {
            // What the trees bring cannot be checked until a walk has traced the sets' ids. In a slot
            // that consensus has not reached, not even an id is believed (S4).
            return Some(slot) <= self.env.schedule().running(self.env.now);
        }
        self.trees_are_quiet(slot)
    }

    fn trees_are_quiet(&mut self, slot: Slot) -> bool {
        let due = self.env.schedule().end(slot) + self.delay;
        let quiet = (self.held.assembly.fed_by_tree(slot) + TREE_SILENCE)
            .clamp(due, due + LONGEST_TREE_EXTENSION);
        let before_start = self.env.schedule().start(slot) < self.env.started;
        let done = self.env.now >= quiet || before_start || self.held.equivocations.has(slot);
        if !done {
            self.wake_at = self.wake_at.min(quiet);
        }
        done
    }

    /// Repairs a recent slot, starting from the sets that are known of it. An equivocated slot is
    /// skipped, since only the version that the chain needs is worth fetching, and that is wanted
    /// by id.
    fn slot(&mut self, slot: Slot) {
        let Holdings { assembly, forks, deadlines, equivocations } = self.held;
        let pointless =
            deadlines.is_settled(slot) || forks.is_final(slot) || equivocations.has(slot);
        let is_known = self.env.cluster.knows_leader(slot) && slot >= self.env.first_known_slot;
        if pointless || !is_known || self.steps == 0 || !self.trees_are_done(slot) {
            return;
        }
        let latest = assembly.sets(slot).next_back().map(|set| set.header);
        let refused = self.requests.refusals(RequestKey::Tail(slot)) >= REFUSALS_FOR_SKIPPED;
        if latest.map_or(!refused && !self.env.is_idle(), |header| !header.last) {
            self.pursue(RequestKey::Tail(slot), Request::Tail(slot));
        }
        let mut unvisited = u16::MAX;
        for header in assembly.sets(slot).rev().map(|set| set.header) {
            if header.number < unvisited {
                let start = Step { slot, number: Some(header.number), set: header.id() };
                unvisited = self.walk(start, slot, |_, _| false).unwrap_or(0).min(header.number);
            }
        }
    }

    /// Repairs a wanted block (T3). The walk goes on into the block's lacking ancestors, so that
    /// they do not cost a round trip each.
    fn block(&mut self, block: BlockRef, reason: Reason) {
        let forks = self.held.forks;
        let room = |slot| reason >= Reason::Awaited || forks.versions(slot) < MAX_VERSIONS;
        let start = Step::last_set_of(block);
        if reason == Reason::Damaged {
            self.walk(start, block.slot, |_, _| false);
        } else if room(block.slot) && self.trees_are_done(block.slot) {
            let oldest = forks.root().map_or(Slot(0), |root| root.slot.next());
            self.walk(start, oldest, |round, parent| {
                let is_new = forks.lacks(parent) && round.wants.reason(parent) < Some(reason);
                is_new
                    && reason != Reason::Awaited
                    && room(parent.slot)
                    && round.trees_are_done(parent.slot)
            });
        }
    }

    /// Walks back from `start`, and into each parent block that `enter` allows. Returns the number
    /// of the last set that it visited, or `None` if it stopped at a hopeless set.
    fn walk(
        &mut self,
        start: Step,
        oldest: Slot,
        enter: impl Fn(&mut Self, BlockRef) -> bool,
    ) -> Option<u16> {
        let (mut step, mut reached) = (start, None);
        for _ in 0..STEPS_PER_WALK {
            let Some(steps) = self.steps.checked_sub(1) else { break };
            self.steps = steps;
            let Some(header) = self.visit(step, oldest) else { break };
            if self.priority == Priority::Normal
                && self.requests.is_hopeless(RequestKey::Shreds(step.slot, step.set))
            {
                self.held_back = true;
                return None;
            }
            reached = Some(header.number);
            step = match header.number.checked_sub(1) {
                Some(number) => {
                    Step { slot: header.slot, number: Some(number), set: header.previous }
                }
                None => match header.parent().filter(|&parent| enter(self, parent)) {
                    Some(parent) => Step::last_set_of(parent),
                    None => break,
                },
            };
        }
        reached
    }

    /// Asks for what one set lacks. Returns the set's header, unless the walk cannot or should not
    /// go on.
    fn visit(&mut self, Step { slot, number, set }: Step, oldest: Slot) -> Option<Header> {
        if self.priority != Priority::Asked && !self.env.cluster.knows_leader(slot) {
            return None;
        }
        let known = self.held.assembly.find(slot, number, set);
        let Some(header) = known.map(|known| **known.header).or(self.catalogue.get(&set).copied())
        else {
            self.pursue(RequestKey::Headers(slot, set), Request::Headers { slot, set, oldest });
            return None;
        };
        let cluster = &self.env.cluster;
        let in_place = header.slot == slot && number.map_or(header.last, |n| n == header.number);
        if !in_place || !cluster.settings().coding.allows(&header, cluster.max_block_bytes()) {
            return None;
        }
        if self.priority == Priority::Asked && known.is_none() {
            self.exempt.insert(set);
        }
        // Unfinished versions count towards the limit too, since they take memory and disk.
        let crowded = self.priority != Priority::Asked
            && self.held.assembly.versions(slot, header.number) >= MAX_VERSIONS;
        match known.map(|known| &known.stage) {
            None if crowded => return None,
            None => self.fetch(&header, set, ShredBitmap::default()),
            Some(Stage::PartialSet(partial_set)) => self.fetch(&header, set, partial_set.usable()),
            Some(Stage::Invalid) => return None,
            Some(_) => {}
        }
        Some(header)
    }

    fn fetch(&mut self, header: &Header, set: SetId, held: ShredBitmap) {
        let is_only_tracing =
            !self.env.cluster.knows_leader(header.slot) && !self.trees_are_quiet(header.slot);
        if self.window == 0 || is_only_tracing {
            return;
        }
        if self.window_left == Some(0) {
            self.steps = self.steps.min(STEPS_AHEAD);
            return;
        }
        let (slot, have) = (header.slot, held.count());
        let lacking = header.shape.data() - have;
        // The loss that an overloaded node has seen was its own doing, and a spare shred costs it a
        // useful one.
        let enough = match self.window_left {
            Some(_) => lacking + lacking / LACKING_FOR_ONE_EXTRA,
            None => self.requests.allow_for_loss(lacking),
        };
        let count = enough.min(header.shape.total() - have).min(u8::MAX.into()) as u8;
        let key = RequestKey::Shreds(slot, set);
        let awaited = self.requests.awaited_shreds_of(key, self.env.now);
        self.pursue(key, Request::Shreds { slot, set, held, count });
        let added = self.requests.awaited_shreds_of(key, self.env.now).saturating_sub(awaited);
        self.window_left = self.window_left.map(|spare| spare.saturating_sub(added));
        // A set that nobody seems to have does not count against the window, or it could block the
        // sets behind it.
        if have > 0 || self.requests.is_awaited(key) {
            self.window -= 1;
        }
    }

    fn pursue(&mut self, key: RequestKey, request: Request) {
        // On a full link, the second copy of an answer would take the place of a useful one.
        let may_hedge = self.window_left.is_none();
        let again = self.requests.pursue(self.env, self.out, key, request, may_hedge);
        self.wake_at = self.wake_at.min(again);
    }
}
