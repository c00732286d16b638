//! Asking peers for what the trees did not bring.
//!
//! Every set names the one before it, and a block's id names its last set. So repair is a *walk*
//! backwards from a known id, which asks for the shreds of each set that is not whole, and for
//! headers where it cannot see further. Walks start from wanted blocks, and from whatever is known
//! of a recent slot that is overdue. Everything that comes back is checked against an id that was
//! known beforehand, so a lying peer costs only time.
//!
//! A leader can name ancestors that do not exist, or begin a block and never finish it. So what
//! lies behind a set that nobody will give gets only the capacity that other walks leave over.

mod peers;
mod requests;
pub(crate) mod server;
pub(crate) mod status;
pub(crate) mod wants;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_shred::{BlockRef, Header, SetId, SignedHeader, Slot};

use crate::chain::deadlines::Deadlines;
use crate::chain::forks::{Forks, Trace};
use crate::cluster::epoch::ValidatorIndex;
use crate::equivocation::Equivocations;
use crate::ingest::assembly::{Assembly, Stage};
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::repair::requests::{RequestKey, Requests};
use crate::repair::wants::{Reason, Wants};
use crate::time::{Time, ms};
use crate::wire::message::Request;
use crate::wire::nonce::Nonce;
use crate::wire::shred_bitmap::ShredBitmap;

/// The sets that may be on their way at once: enough to fill a link across the world.
const WINDOW: usize = 192;

/// How many may be on their way from behind hopeless sets.
const LEFTOVER_WINDOW: usize = 64;

/// How far one walk looks ahead, and how far all the walks of one round go together.
const STEPS_PER_WALK: usize = 512;
const STEPS_PER_ROUND: usize = 4096;

/// Headers that peers have sent, ahead of their shreds.
const CATALOGUE_SIZE: usize = 4096;

/// The versions of a slot that are fetched without consensus having asked for them.
const MAX_VERSIONS: usize = 4;

/// A slot of which nothing was seen counts as skipped once this many peers have nothing either.
const REFUSALS_FOR_SKIPPED: u32 = 6;

/// Answers come in bursts, so the round that follows one waits this long for the rest.
const SOON: Duration = ms(3);

/// What repair looks at to find out what is lacking.
#[derive(Clone, Copy)]
pub(crate) struct Holdings<'a> {
    pub(crate) assembly: &'a Assembly,
    pub(crate) forks: &'a Forks,
    pub(crate) deadlines: &'a Deadlines,
    pub(crate) equivocations: &'a Equivocations,
}

#[derive(Default)]
pub(crate) struct Repair {
    wake_at: Time,
    wants: Wants,
    requests: Requests,
    /// Keyed by their hashes, so whoever sent them need not be trusted.
    catalogue: BTreeMap<SetId, Header>,
    catalogue_order: VecDeque<SetId>,
    /// The unseen sets that the last round wanted for consensus or the store, which are exempt from
    /// `MAX_VERSIONS`. `STEPS_PER_ROUND` bounds it.
    exempt: BTreeSet<SetId>,
}

impl Repair {
    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at
    }

    pub(crate) fn wants(&self) -> &Wants {
        &self.wants
    }

    /// Wants `block` itself. Returns whether it was not already wanted for so strong a reason.
    pub(crate) fn want(&mut self, block: BlockRef, reason: Reason) -> bool {
        self.wants.add(block, reason)
    }

    /// Wants the first block that is lacking on the way from `block` back to the root.
    pub(crate) fn want_chain(&mut self, forks: &Forks, block: BlockRef, reason: Reason) -> Trace {
        self.wants.chain(forks, block, reason)
    }

    /// Stops wanting `block`, and returns why it was wanted.
    pub(crate) fn cancel_want(&mut self, block: BlockRef) -> Option<Reason> {
        self.wants.remove(block)
    }

    /// Has a round start shortly, since something has changed.
    pub(crate) fn schedule_round(&mut self, now: Time) {
        self.wake_at = self.wake_at.min(now + SOON);
    }

    /// Whether this very set is being asked for.
    pub(crate) fn is_fetching(&self, header: &SignedHeader) -> bool {
        self.requests.is_open(RequestKey::Shreds(header.slot, header.id()))
    }

    /// Whether a set that is being fetched may be begun. Requests for several versions can be under
    /// way at once, so the limit on versions is applied again when the first shred arrives.
    pub(crate) fn has_room_for(&self, header: &SignedHeader, assembly: &Assembly) -> bool {
        assembly.versions(header.slot, header.number) < MAX_VERSIONS
            || self.exempt.contains(&header.id())
    }

    /// Whether a shred with this header could be the answer to an open request.
    pub(crate) fn expects(&self, header: &SignedHeader) -> bool {
        self.is_fetching(header)
            || (header.last && self.requests.is_open(RequestKey::Tail(header.slot)))
    }

    /// Notes a useful shred that `from` sent in answer.
    pub(crate) fn got_shred(&mut self, env: &Env, from: ValidatorIndex, header: &SignedHeader) {
        match self.requests.got(env, from, RequestKey::Shreds(header.slot, header.id())) {
            Some(due) => self.wake_at = self.wake_at.min(due),
            None => {
                self.requests.got(env, from, RequestKey::Tail(header.slot));
                self.schedule_round(env.now);
            }
        }
    }

    /// Notes that a set needs no more shreds.
    pub(crate) fn got_set(&mut self, env: &Env, header: &SignedHeader) {
        if self.is_fetching(header) {
            self.requests.met(RequestKey::Shreds(header.slot, header.id()));
            self.schedule_round(env.now);
        }
    }

    pub(crate) fn got_headers(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        nonce: Nonce,
        headers: Vec<Header>,
    ) -> Result<(), DropReason> {
        let key =
            self.requests.asked(from, nonce).filter(|key| matches!(key, RequestKey::Headers(..)));
        match key {
            Some(key) => _ = self.requests.got(env, from, key),
            None if self.is_lacking(headers.first()) => {}
            None => return Err(DropReason::Unsolicited),
        }
        for header in headers {
            let id = header.id();
            if self.catalogue.insert(id, header).is_none() {
                self.catalogue_order.push_back(id);
            }
        }
        let excess = self.catalogue_order.len().saturating_sub(CATALOGUE_SIZE);
        for id in self.catalogue_order.drain(..excess) {
            self.catalogue.remove(&id);
        }
        self.schedule_round(env.now);
        Ok(())
    }

    /// Whether an answer that starts with `first` is still of use, though its request has timed
    /// out. Without this, peers that are further away than the timeout could never help.
    fn is_lacking(&self, first: Option<&Header>) -> bool {
        first.is_some_and(|header| {
            let id = header.id();
            self.requests.is_open(RequestKey::Headers(header.slot, id))
                && !self.catalogue.contains_key(&id)
        })
    }

    pub(crate) fn got_nothing(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        nonce: Nonce,
    ) -> Result<(), DropReason> {
        let key = self.requests.asked(from, nonce);
        let due = key.and_then(|key| self.requests.refused(env, from, key));
        self.wake_at = self.wake_at.min(due.ok_or(DropReason::Unsolicited)?.max(env.now + SOON));
        Ok(())
    }

    /// Notes a round trip that was measured for another purpose.
    pub(crate) fn timed(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        self.requests.peers.answered(peer, round_trip);
    }

    /// Skips a round, since repair is off or the disk could not take what it would bring.
    pub(crate) fn skip_round(&mut self, now: Time, forks: &Forks) {
        self.wants.sweep(now, forks);
        self.wake_at = now + ms(100);
    }

    /// One round: finds what is lacking, most important first, and asks for what is due.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs, held: Holdings) {
        self.wants.sweep(env.now, held.forks);
        self.requests.sweep(env.now);
        let (clock, now) = (env.clock(), env.now);
        let delay = ms(env.cluster.settings().repair_delay_ms.into());
        let running = clock.slot_at(now - delay).unwrap_or_default();
        self.exempt.clear();
        let mut round = Round {
            env,
            out,
            held,
            delay,
            wants: &self.wants,
            catalogue: &self.catalogue,
            requests: &mut self.requests,
            exempt: &mut self.exempt,
            window: WINDOW,
            steps: STEPS_PER_ROUND,
            priority: Priority::Asked,
            held_back: false,
            wake_at: clock.end(running) + delay,
        };
        for (block, reason) in self.wants.iter().filter(|(_, reason)| *reason >= Reason::Asked) {
            round.block(block, reason);
        }
        round.unasked(Priority::Normal, running);
        if round.held_back {
            round.window = round.window.min(LEFTOVER_WINDOW);
            round.unasked(Priority::Leftover, running);
        }
        self.wake_at = round.wake_at.max(now + SOON);
    }
}

/// A set to look at: its slot, its number if that is known, and its id.
type Step = (Slot, Option<u16>, SetId);

/// The parts of a round, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    /// What consensus or the store vouches for.
    Asked,
    /// Everything else. Each walk stops at its first hopeless set.
    Normal,
    /// The same, without stopping.
    Leftover,
}

struct Round<'a> {
    env: &'a Env,
    out: &'a mut Outputs,
    held: Holdings<'a>,
    delay: Duration,
    wants: &'a Wants,
    catalogue: &'a BTreeMap<SetId, Header>,
    requests: &'a mut Requests,
    exempt: &'a mut BTreeSet<SetId>,
    window: usize,
    steps: usize,
    priority: Priority,
    /// Whether a wary walk has stopped short.
    held_back: bool,
    wake_at: Time,
}

impl Round<'_> {
    /// Repairs the live slots before `running`, and then the blocks that peers or blocks have
    /// named.
    fn unasked(&mut self, priority: Priority, running: Slot) {
        self.priority = priority;
        let (now, clock) = (self.env.now, self.env.clock());
        let ended = (0..running.0).rev().map(Slot);
        ended.take_while(|&slot| now < clock.live(slot).end).for_each(|slot| self.slot(slot));
        // Any of these may be imaginary, so none may always be first in line for the pace.
        let mut wants = Vec::from_iter(self.wants.iter().filter(|(_, why)| *why < Reason::Asked));
        self.out.rng.shuffle(&mut wants);
        for (block, reason) in wants {
            self.block(block, reason);
        }
    }

    /// Whether the trees of `slot` are unlikely to bring more. If not, comes back when they are.
    fn trees_are_done(&mut self, slot: Slot) -> bool {
        let due = self.env.clock().end(slot) + self.delay;
        let quiet = (self.held.assembly.fed_by_tree(slot) + ms(150)).clamp(due, due + ms(400));
        let before_start = self.env.clock().start(slot) < self.env.started;
        let done = self.env.now >= quiet || before_start || self.held.equivocations.has(slot);
        if !done {
            self.wake_at = self.wake_at.min(quiet);
        }
        done
    }

    /// Repairs a recent slot from what is known of it. Of an equivocated one, only the versions
    /// that the chain needs are worth fetching.
    fn slot(&mut self, slot: Slot) {
        let Holdings { assembly, forks, deadlines, equivocations } = self.held;
        let pointless =
            deadlines.is_settled(slot) || forks.is_final(slot) || equivocations.has(slot);
        if pointless || !self.trees_are_done(slot) {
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
                let start = (slot, Some(header.number), header.id());
                unvisited = self.walk(start, slot, |_, _| false).unwrap_or(0).min(header.number);
            }
        }
    }

    /// Repairs a wanted block and, so as not to pay a round trip for each, its lacking ancestors.
    fn block(&mut self, block: BlockRef, reason: Reason) {
        let forks = self.held.forks;
        let room = |slot| reason >= Reason::Asked || forks.versions(slot) < MAX_VERSIONS;
        let start = (block.slot, None, block.id.into());
        if reason == Reason::Damaged {
            self.walk(start, block.slot, |_, _| false);
        } else if room(block.slot) && self.trees_are_done(block.slot) {
            let oldest = forks.root().map_or(Slot(0), |root| root.slot.next());
            self.walk(start, oldest, |round, parent| {
                let is_new = forks.lacks(parent) && round.wants.reason(parent) < Some(reason);
                is_new && room(parent.slot) && round.trees_are_done(parent.slot)
            });
        }
    }

    /// Walks back from `start`, into each parent that `enter` allows. Returns the number of the
    /// last set that it could see, unless it was held back.
    fn walk(
        &mut self,
        start: Step,
        oldest: Slot,
        enter: impl Fn(&mut Self, BlockRef) -> bool,
    ) -> Option<u16> {
        let (mut step, mut reached) = (start, None);
        for _ in 0..STEPS_PER_WALK.min(self.steps) {
            self.steps -= 1;
            let Some(header) = self.visit(step, oldest) else { break };
            if self.priority == Priority::Normal
                && self.requests.is_hopeless(RequestKey::Shreds(step.0, step.2))
            {
                self.held_back = true;
                return None;
            }
            reached = Some(header.number);
            step = match header.number.checked_sub(1) {
                Some(number) => (header.slot, Some(number), header.previous),
                None => match header.parent().filter(|&parent| enter(self, parent)) {
                    Some(parent) => (parent.slot, None, parent.id.into()),
                    None => break,
                },
            };
        }
        reached
    }

    /// Asks for what one set lacks. Returns its header, if there is any use in going on.
    fn visit(&mut self, (slot, number, set): Step, oldest: Slot) -> Option<Header> {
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
        // Versions that are never finished take room too.
        let crowded = self.priority != Priority::Asked
            && self.held.assembly.versions(slot, header.number) >= MAX_VERSIONS;
        match known.map(|known| &known.stage) {
            None if crowded => return None,
            None => self.fetch(&header, set, ShredBitmap::default()),
            Some(Stage::PartialSet(partial_set)) => self.fetch(&header, set, partial_set.held),
            Some(Stage::Invalid) => return None,
            Some(_) => {}
        }
        Some(header)
    }

    fn fetch(&mut self, header: &Header, set: SetId, held: ShredBitmap) {
        if self.window == 0 {
            return;
        }
        let (slot, have) = (header.slot, held.count());
        let enough = self.requests.allow_for_loss(header.shape.data() - have);
        let count = enough.min(header.shape.total() - have).min(u8::MAX.into()) as u8;
        let key = RequestKey::Shreds(slot, set);
        self.pursue(key, Request::Shreds { slot, set, held, count });
        // A set that nobody seems to have takes no room, or it could block those behind it.
        if have > 0 || self.requests.is_awaited(key) {
            self.window -= 1;
        }
    }

    fn pursue(&mut self, key: RequestKey, request: Request) {
        self.wake_at = self.wake_at.min(self.requests.pursue(self.env, self.out, key, request));
    }
}
