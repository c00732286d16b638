//! One round of fetching: working out which shreds and headers are lacking, and asking for them.
//!
//! A *walk* goes backwards through one block from a known id. It asks for the shreds of each set that is not whole,
//! and for headers where it cannot see further. Walks start from the wanted blocks, and from whatever is known of a
//! live place that is overdue.
//!
//! A leader can begin a block and never finish it. So the sets behind a *hopeless* set, one that no peer seems to
//! have, get only the capacity that other walks leave over.
//!
//! A client can ask for any number of blocks that nobody has. A block that it has asked for is *doubtful* while its
//! last set is unknown or hopeless. Those take turns, with half of the pace and whatever is left over.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::{ANY_SET, Request};
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_plane::{Claim, Order, SetKey};
use kestrel_shred::{Header, SetId, Slot};

use crate::fetch::catalogue::{Catalogue, Step, steps_per_round};
use crate::fetch::requests::{RequestKey, Requests, Urgency};
use crate::fetch::timing::Timing;
use crate::fetch::want::{Class, Plan, Trust, Want};
use crate::ingest::assembly::{Assembly, Stage};

/// The most sets that may be requested at once, times the [breadth](super::Fetcher::breadth). The live pass has half as
/// many of its own, and walks that have been held back may take a third.
pub const WINDOW: usize = 192;

/// A slot of which no shred was seen counts as skipped once this many peers have nothing of it
/// either. Not so while a follower's feed is behind, since its upstreams may be waiting for the block too.
pub(super) const REFUSALS_FOR_SKIPPED: u32 = 6;

/// While a long slot runs, or the trees still deliver, the block may yet come. So those refusals count for only this long.
const TAIL_PERIOD: Duration = ms(400);

/// Beyond so many doubtful blocks, their ancestors' headers are not asked for with their own. A peer charges for those
/// reads in advance, and this node's budget there must last for other blocks too.
const FEW_DOUBTFUL: usize = 16;

/// A block that the client has just named goes ahead of other doubtful ones for this long, which is several rounds.
const NEW_FOR: Duration = ms(300);

/// A doubtful block keeps its place in line until it has had so many setbacks.
const UNLUCKY_SETBACKS: u32 = 3;

/// A peer cuts its answers short while more than this many wait for its store.
const STRETCHES_PER_ROUND: usize = 2;

/// The passes of a round, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    /// The live blocks, at the pace that is kept for them. This is needed only if there are bulk ones too.
    Live,
    /// All blocks, at the common pace. A walk that the client has not asked for stops at its first hopeless set.
    Common,
    /// The doubtful blocks, the walks that have stopped, and the blocks that are last in line.
    Leftover,
}

/// What one walk asks for. See [`Want`].
#[derive(Clone, Copy)]
struct Terms {
    trust: Trust,
    class: Class,
    with_shreds: bool,
    headers_from: Slot,
}

impl Terms {
    fn of_place(slot: Slot) -> Self {
        Self { trust: Trust::Hearsay, class: Class::Live, with_shreds: true, headers_from: slot }
    }
}

/// What a round has found.
pub(super) struct Summary {
    /// When the next round is needed.
    pub(super) wake_at: Time,
    /// The unseen sets that the client's ids lead to.
    pub(super) named: BTreeMap<SetId, Trust>,
    pub(super) visited: usize,
    /// One for each set that has been asked for.
    pub(super) orders: Vec<Order>,
}

pub(super) struct Round<'a> {
    env: &'a Env,
    out: &'a mut Outputs,
    assembly: &'a Assembly,
    timing: Timing<'a>,
    plan: &'a Plan,
    catalogue: &'a Catalogue,
    requests: &'a mut Requests,
    /// The unseen sets that were reached from an id of the client's.
    named: BTreeMap<SetId, Trust>,
    orders: Vec<Order>,
    /// How many more sets may be requested, and how many more may be visited.
    window: usize,
    steps: usize,
    /// The wanted blocks, and the places and sets that all passes have visited.
    visited: usize,
    pass: Pass,
    has_live_pass: bool,
    /// The doubtful blocks, in their order.
    doubtful: Vec<Want>,
    /// The overdue places of which no shred has come, as far as this pass has got.
    unseen: Vec<Slot>,
    /// Whether a walk has stopped at a hopeless set.
    held_back: bool,
    wake_at: Time,
}

impl<'a> Round<'a> {
    pub(super) fn new(
        timing: Timing<'a>,
        out: &'a mut Outputs,
        plan: &'a Plan,
        catalogue: &'a Catalogue,
        requests: &'a mut Requests,
    ) -> Self {
        Self {
            env: timing.env,
            out,
            assembly: timing.assembly,
            timing,
            plan,
            catalogue,
            requests,
            named: BTreeMap::new(),
            orders: Vec::new(),
            window: WINDOW / 2,
            steps: steps_per_round(timing.env),
            visited: plan.wants.len(),
            pass: Pass::Live,
            has_live_pass: plan.wants.iter().any(|want| want.class == Class::Bulk),
            doubtful: Vec::new(),
            unseen: Vec::new(),
            held_back: false,
            wake_at: Time::NEVER,
        }
    }

    /// Sends the requests that are due.
    pub(super) fn run(mut self) -> Summary {
        let wants = self.plan.wants.iter();
        self.doubtful = self.line_up_doubtful();
        if self.has_live_pass {
            self.named();
            self.unnamed();
        }
        let window = WINDOW * self.requests.breadth.get(self.env.now);
        (self.pass, self.window, self.steps) = (Pass::Common, window, steps_per_round(self.env));
        self.named();
        self.unnamed();
        self.pass = Pass::Leftover;
        std::mem::take(&mut self.doubtful).into_iter().for_each(|want| self.block(&want));
        let last_in_line = wants.filter(|want| want.is_last_in_line);
        if self.held_back || last_in_line.clone().any(|want| !want.trust.is_named()) {
            self.window = self.window.min(WINDOW / 3);
            self.unnamed();
        }
        last_in_line.for_each(|want| self.block(want));
        Summary {
            wake_at: self.wake_at,
            named: self.named,
            visited: self.visited,
            orders: self.orders,
        }
    }

    /// The live pace is only for a block that `is_real`: the client needs it, or some of it has come. Otherwise empty
    /// slots and made-up tips would take half the pace from catching up.
    fn takes(&self, class: Class, is_real: bool) -> bool {
        self.pass != Pass::Live || (class == Class::Live && is_real)
    }

    fn blocks(&mut self, picks: impl Fn(Trust) -> bool) {
        for want in &self.plan.wants {
            if picks(want.trust)
                && !want.is_last_in_line
                && !self.is_doubtful(want)
                && self.takes(want.class, want.trust >= Trust::Backed)
            {
                self.block(want);
            }
        }
    }

    fn is_doubtful(&self, want: &Want) -> bool {
        let last = Step::last_set_of(want.block);
        want.trust == Trust::Asked
            && (self.catalogue.find(self.assembly, last).is_none()
                || self.requests.is_hopeless(RequestKey::Shreds(last.slot, last.set)))
    }

    /// Those that have had few setbacks go first, and the others by how long ago they were asked for. Those that have just been
    /// named lead, so that no backlog holds up a new call. The oldest slots follow, since peers will forget those first.
    fn line_up_doubtful(&self) -> Vec<Want> {
        let wants = self.plan.wants.iter().copied();
        let mut doubtful = Vec::from_iter(wants.filter(|want| self.is_doubtful(want)));
        let is_new = |want: &Want| self.env.now < want.named_at + NEW_FOR;
        doubtful.sort_by_cached_key(|want| {
            (self.failed_at(want), Reverse(is_new(want).then_some(want.named_at)), want.block.slot)
        });
        if doubtful.len() > FEW_DOUBTFUL {
            doubtful.iter_mut().for_each(|want| want.headers_from = want.block.slot);
        }
        doubtful
    }

    /// When the last set of a block, or its header, was last asked for, if that has failed too often for bad luck.
    fn failed_at(&self, want: &Want) -> Option<Time> {
        let Step { slot, set, .. } = Step::last_set_of(want.block);
        let has_failed = |key| self.requests.setbacks(key) >= UNLUCKY_SETBACKS;
        let sent_at = |key| self.requests.sent_at(key).filter(|_| has_failed(key));
        sent_at(RequestKey::Headers(slot, set)).max(sent_at(RequestKey::Shreds(slot, set)))
    }

    /// Fetches the blocks that the client has named. The doubtful ones have their share of the common pace first, or one
    /// whose headers were lost would wait for the whole backlog, and its peers might forget it meanwhile.
    fn named(&mut self) {
        if self.pass == Pass::Live {
            self.blocks(Trust::is_named);
            self.doubtful_within_share();
        } else {
            self.doubtful_within_share();
            self.blocks(Trust::is_named);
        }
    }

    fn doubtful_within_share(&mut self) {
        let (now, mut doubtful) = (self.env.now, std::mem::take(&mut self.doubtful));
        doubtful.retain(|want| {
            // A live block has had its half of the pace, and must not go ahead in the other half too.
            let has_had_its_share =
                self.has_live_pass && self.pass == Pass::Common && want.class == Class::Live;
            let goes = self.requests.pace.has_room_for_doubtful(now)
                && self.takes(want.class, true)
                && !has_had_its_share;
            if goes {
                let before = self.requests.pace.backlog(now);
                self.block(want);
                let pace = &mut self.requests.pace;
                pace.charge_doubtful(now, pace.backlog(now) - before);
            }
            !goes || self.pass == Pass::Live
        });
        self.doubtful = doubtful;
    }

    /// Repairs the live places, and then the blocks that only a peer or a held block has named.
    fn unnamed(&mut self) {
        let (now, schedule, delay) = (self.env.now, self.env.schedule(), self.timing.delay());
        let next = schedule.running(now).map_or(Slot(0), Slot::next);
        // The next slot may never be opened, and a write that ends meanwhile can leave work that no
        // request is waiting for. So rounds go on at the pace of slots even then.
        let next_end = schedule.end(next).clamp(now, now + 2 * self.env.cluster.clock().slot_len);
        self.wake_at = self.wake_at.min(next_end + delay);
        if self.env.cluster.clock().has_long_slots() {
            self.wake_at = self.wake_at.min(now + delay.max(TAIL_PERIOD));
        }
        for (slot, class) in self.plan.places(self.env) {
            self.visited += 1;
            let is_seen = self.assembly.sets(slot).next().is_some();
            if !self.takes(class, is_seen) || !self.has_come(self.timing.not_before(slot)) {
                continue;
            } else if is_seen || !self.timing.goes_by_its_end(slot) {
                self.place(slot);
            } else if self.steps > 0 && self.env.signer(slot).is_ok() {
                self.unseen.push(slot);
            }
        }
        self.look_for_unseen_blocks();
        self.blocks(|trust| !trust.is_named());
    }

    /// Fetches a wanted block (T3). Shreds that wait for their slot to be opened can be used once its headers are
    /// known, so those are asked for at once.
    fn block(&mut self, want: &Want) {
        let Want { block, trust, class, headers_from, .. } = *want;
        let is_due = self.has_come(self.timing.due_at(want));
        if is_due || (trust.is_named() && self.env.awaits_opening(block.slot)) {
            let with_shreds = is_due && want.with_shreds;
            let terms = Terms { trust, class, with_shreds, headers_from };
            if self.walk(Step::last_set_of(block), terms).is_none() {
                return;
            }
        }
        if !is_due && self.timing.needs_tail(want) {
            self.ask_for_tail_in_turns(block.slot);
        }
    }

    /// Repairs a live place, starting from the sets that are known of it.
    fn place(&mut self, slot: Slot) {
        let (assembly, fed) = (self.assembly, self.timing.fed(slot));
        let Ok(signer) = self.env.signer(slot) else { return };
        if self.steps == 0 || assembly.has_every_set(slot) {
            return;
        } else if !self.has_come(self.timing.done_at(slot, Time::NEVER, Time::NEVER)) {
            let is_own = signer == self.env.public_key;
            if !self.timing.is_following && !is_own && self.timing.is_recipient(slot) {
                self.look_for_passed_block(slot);
            }
            // A follower need not wait for the sets that later ones of its feed have overtaken (F6).
            let Some(reached) = fed.reached_set else { return };
            let leading = assembly.sets(slot).find(|set| set.header.number == reached);
            let start = leading.and_then(|set| Step::before(&set.header));
            let visited = start.and_then(|start| self.walk(start, Terms::of_place(slot)));
            return self.sets_before(slot, visited.unwrap_or(reached));
        }
        match assembly.sets(slot).next_back() {
            Some(latest) if latest.header.last => {}
            Some(_) => {
                self.pursue(RequestKey::Tail(slot), Terms::of_place(slot), Request::Tail(slot))
            }
            None => self.unseen.push(slot),
        }
        self.sets_before(slot, u16::MAX);
    }

    /// Finds out whether the overdue places of which no shred has come have blocks. Most have none, and with lanes or
    /// short slots they are many. So one request asks about a whole group, until one of its blocks has needed repair.
    fn look_for_unseen_blocks(&mut self) {
        let (unseen, size) = (std::mem::take(&mut self.unseen), self.places_per_group());
        if self.env.is_idle() {
            return;
        }
        for places in unseen.chunk_by(|one, next| one.0 / size == next.0 / size) {
            let first = Slot(places[0].0 / size * size);
            let last = Slot(first.0.saturating_add(size - 1));
            let was_repaired =
                |it| self.assembly.sets(it).next_back().is_some_and(|set| set.repaired);
            let is_behind = |&it: &Slot| self.timing.fed(it).is_behind;
            if size == 1
                || places.iter().any(is_behind)
                || self.assembly.slots_in(first..=last).any(was_repaired)
            {
                places.iter().for_each(|&it| {
                    self.ask_until_refused(RequestKey::Tail(it), Request::Tail(it))
                });
            } else if !self.goes_by_clock()
                || self.has_come(self.env.schedule().end(last) + self.timing.delay())
            {
                let (key, mut offsets) = (RequestKey::AnyTail(first, last), ShredBitmap::default());
                places.iter().for_each(|place| _ = offsets.insert((place.0 - first.0) as u8));
                self.requests.forget_unless_about(key, offsets);
                self.ask_until_refused(key, Request::AnyTail(first, offsets));
            }
        }
    }

    /// Whether the clock says when a place is overdue. A follower goes by its feed.
    fn goes_by_clock(&self) -> bool {
        !self.timing.is_following && !self.env.schedule().is_opened_by_client()
    }

    /// By the clock, a group waits for its last place to end, so it spans at most [`TAIL_PERIOD`]. Otherwise nobody
    /// knows when that will be, so a group is one slot, and does not wait.
    fn places_per_group(&self) -> u64 {
        let slots = TAIL_PERIOD.div_duration_f64(self.env.cluster.clock().slot_len) as u64;
        let slots = if self.goes_by_clock() { slots.max(1) } else { 1 };
        (slots * self.env.lanes().count() as u64).min(1 << u8::BITS)
    }

    fn ask_until_refused(&mut self, key: RequestKey, request: Request) {
        if self.requests.refusals(key) < REFUSALS_FOR_SKIPPED
            || matches!(key, RequestKey::Tail(slot) if self.timing.fed(slot).is_behind)
        {
            self.pursue(key, Terms::of_place(key.slot()), request);
        }
    }

    /// Finds out whether the block of `slot` has passed this node by while it still waits for the trees: in a long
    /// slot, or because a member feeds it shreds one at a time. Only a peer that has the block gives the tail.
    fn look_for_passed_block(&mut self, slot: Slot) {
        let (env, timing) = (self.env, self.timing);
        let is_long = env.cluster.clock().has_long_slots();
        let since = if is_long { env.schedule().start(slot) } else { env.schedule().end(slot) };
        let has_tail = self.assembly.last_set_seen(slot) != Time::NEVER;
        if has_tail && self.has_come(timing.quiet_at(slot, since, Time::NEVER)) {
            return self.sets_before(slot, u16::MAX);
        }
        // The last set may have come in a batch that takes seconds, or from that member. The peers can tell.
        let ask_at = since + timing.delay();
        if ask_at.max(env.now) < timing.sent_by(slot, Time::NEVER) && self.has_come(ask_at) {
            self.ask_for_tail_in_turns(slot);
        }
    }

    /// Whether it is `time` yet. If not, this schedules a round for then.
    fn has_come(&mut self, time: Time) -> bool {
        if self.env.now < time {
            self.wake_at = self.wake_at.min(time);
        }
        self.env.now >= time
    }

    /// Asks for the tail of a block that may yet come, and pauses whenever some peers have refused it.
    fn ask_for_tail_in_turns(&mut self, slot: Slot) {
        let key = RequestKey::Tail(slot);
        if self.requests.refusals(key) >= REFUSALS_FOR_SKIPPED
            && let Some(again) = self.requests.rest(self.env.now, key, TAIL_PERIOD)
        {
            self.wake_at = self.wake_at.min(again);
        } else {
            self.pursue(key, Terms::of_place(slot), Request::Tail(slot));
        }
    }

    /// Walks back from each known set of `slot` whose number is below `unvisited`.
    fn sets_before(&mut self, slot: Slot, mut unvisited: u16) {
        for header in self.assembly.sets(slot).rev().map(|set| set.header) {
            if header.number < unvisited {
                let start = Step { slot, number: Some(header.number), set: header.id() };
                unvisited = self.walk(start, Terms::of_place(slot)).unwrap_or(0).min(header.number);
            }
        }
    }

    /// Walks back from `start`. Returns the number of the last set that it visited, or `None` if it stopped at a
    /// hopeless set.
    fn walk(&mut self, start: Step, terms: Terms) -> Option<u16> {
        let (mut next, mut reached) = (Some(start), None);
        while let Some(step) = next
            && let Some(header) = self.visit(step, terms)
        {
            if self.pass != Pass::Leftover
                && !terms.trust.is_named()
                && self.requests.is_hopeless(RequestKey::Shreds(step.slot, step.set))
            {
                self.held_back = true;
                return None;
            }
            (next, reached) = (Step::before(&header), Some(header.number));
        }
        reached
    }

    /// Asks for what one set lacks. Returns the set's header, unless the walk cannot or should not go on.
    fn visit(&mut self, step @ Step { slot, number, set }: Step, terms: Terms) -> Option<Header> {
        let Terms { trust, with_shreds, headers_from: oldest, .. } = terms;
        let can_check = trust.is_named() || self.env.signer(slot).is_ok();
        self.steps = self.steps.checked_sub(1).filter(|_| can_check)?;
        self.visited += 1;
        let Some(header) = self.catalogue.find(self.assembly, step) else {
            let key = RequestKey::Headers(slot, set);
            // An id that no peer knows leads to no chain.
            let is_on_chain = trust == Trust::Final && self.requests.setbacks(key) == 0;
            if !(is_on_chain && self.trace_ahead(slot, terms)) {
                self.pursue(key, terms, Request::Headers { slot, set, oldest });
            }
            return None;
        };
        step.accepts(self.env, trust, &header).then_some(())?;
        let stage = self.assembly.find(slot, number, set).map(|known| &known.stage);
        let are_shreds_expected = with_shreds
            || self.env.awaits_opening(slot)
            || self.requests.is_open(RequestKey::Shreds(slot, set));
        if trust.is_named() && stage.is_none() && are_shreds_expected {
            self.named.entry(set).and_modify(|it| *it = trust.max(*it)).or_insert(trust);
        }
        match stage {
            _ if !with_shreds => {}
            None if self.assembly.versions(slot, header.number) >= trust.most_versions() => {
                return None;
            }
            None => self.fetch(&header, set, terms, ShredBitmap::default()),
            Some(Stage::Partial(holding)) => self.fetch(&header, set, terms, holding.usable),
            Some(Stage::Invalid) => return None,
            Some(_) => {}
        }
        Some(header)
    }

    /// Asks for the stretches of the chain before `slot`. Returns whether the one that has `slot` is on its way.
    fn trace_ahead(&mut self, slot: Slot, terms: Terms) -> bool {
        let (way, round_trip) = ((slot, terms.headers_from), self.requests.peers.nearest());
        let stretches = self.catalogue.density.stretches(self.env, way, round_trip);
        let Some((&(own, _), earlier)) = stretches.split_first() else { return false };
        let key = |last| RequestKey::Headers(last, ANY_SET);
        let unasked = earlier.iter().filter(|it| !self.requests.is_open(key(it.0)));
        for &(slot, oldest) in Vec::from_iter(unasked.take(STRETCHES_PER_ROUND)) {
            self.pursue(key(slot), terms, Request::Headers { slot, set: ANY_SET, oldest });
            self.wake_at = self.env.now;
        }
        let until = self.requests.is_coming_until(self.env.now, key(own));
        until.is_some_and(|until| !self.has_come(until))
    }

    fn fetch(&mut self, header: &Header, set: SetId, terms: Terms, held: ShredBitmap) {
        if self.window == 0 {
            return;
        }
        let (slot, have) = (header.slot, held.count());
        let lacking = header.shape.data() - have;
        let enough = self.requests.allow_for_loss(lacking);
        let count = enough.min(header.shape.total() - have).min(u8::MAX.into()) as u8;
        let key = RequestKey::Shreds(slot, set);
        let sent_at = self.requests.sent_at(key);
        self.pursue(key, terms, Request::Shreds { slot, set, held, count });
        if self.requests.sent_at(key) != sent_at {
            let set = SetKey { slot, number: header.number, id: set };
            let claim = match terms.class {
                _ if !terms.trust.is_named() => Claim::Unnamed,
                Class::Live => Claim::Named,
                Class::Bulk => Claim::Bulk,
            };
            self.orders.push(Order::Expect(set, claim));
        }
        // A set that nobody seems to have does not count against the window, or it could block the
        // sets behind it.
        if have > 0 || self.requests.is_awaited(key) {
            self.window -= 1;
        }
    }

    fn pursue(&mut self, key: RequestKey, Terms { trust, class, .. }: Terms, request: Request) {
        let urgency = Urgency {
            trust,
            class,
            has_own_pace: self.pass == Pass::Live,
            is_blocking: self.plan.blocking.contains(&key.slot()),
        };
        let again = self.requests.pursue(self.env, self.out, key, urgency, request);
        self.wake_at = self.wake_at.min(again);
    }
}
