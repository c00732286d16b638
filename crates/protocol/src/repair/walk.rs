//! One round of repair: working out which shreds and headers are lacking.
//!
//! Every set names the one before it, and a block's id names its last set. So repair is a *walk*
//! backwards from a known id, which asks for the shreds of each set that is not whole, and for
//! headers where it cannot see further. Walks start from the trail to a named root, from wanted
//! blocks, and from whatever is known of a recent slot that is overdue. Everything that comes back is
//! checked against an id that was known beforehand, so a lying peer costs only time.
//!
//! A leader can name ancestors that do not exist, or begin a block and never finish it. So the sets
//! behind a *hopeless* set, one that no peer seems to have, get only the capacity that other walks
//! leave over.

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use kestrel_broadcast::fetch::MAX_VERSIONS;
use kestrel_broadcast::ingest::assembly::{Assembly, Stage};
use kestrel_broadcast::policy::SEND_BY;
use kestrel_broadcast::tree::pace::time_for_a_batch;
use kestrel_link::cluster::MAX_BLOCK_BYTES;
use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Request;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{BlockRef, Header, SetId, Slot};

use kestrel_broadcast::fetch::requests::{Need, RequestKey, Requests};
use kestrel_follow::reception::Reception;
use kestrel_ledger::chain::bulk_queue::{Age, BulkRule};
use kestrel_ledger::chain::deadlines::Deadlines;
use kestrel_ledger::chain::forks::Forks;
use kestrel_ledger::chain::lineage::Traced;
use kestrel_ledger::chain::trail::{Frontier, Trail};
use kestrel_ledger::equivocation::Equivocations;
use kestrel_ledger::io::actions::Outputs;
use kestrel_ledger::sync::mending::{Progress, TURN};
use kestrel_ledger::sync::wants::{Reason, Wants};

/// The most sets that may be requested at once: enough to fill a link across the world.
const WINDOW: usize = 192;

/// The most sets that may be requested at once from behind hopeless sets.
const LEFTOVER_WINDOW: usize = 64;

/// The most sets that one walk visits. Every walk starts from a block's last set, so it must be able to
/// reach the first, however small the coding rule makes them.
fn steps_per_walk(env: &Env) -> usize {
    env.cluster.settings().coding.sets(MAX_BLOCK_BYTES).max(512)
}

/// The most sets that all the walks of one round visit together.
pub(super) fn steps_per_round(env: &Env) -> usize {
    8 * steps_per_walk(env)
}

/// A slot of which no shred was seen counts as skipped once this many peers have nothing of it
/// either. Not so while a follower's feed is behind, since its upstreams may be waiting for the block too.
const REFUSALS_FOR_SKIPPED: u32 = 6;

/// While a long slot runs, or the trees still deliver, the block may yet come. So those refusals count for only this long.
const EARLY_TAIL_PAUSE: Duration = ms(400);

/// Any member can send a node genuine shreds one at a time. So however long they go on coming, they put off
/// repair by no more than this, counted from the latest time at which the block can have been sent.
const LONGEST_EXTENSION: Duration = ms(400);

/// A feed counts as still delivering a slot for this long after its last useful shred.
const FEED_SILENCE: Duration = ms(150);

/// How an id from the client vouches for a set (I2).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cover {
    /// The client awaits or fetches the set's block. That stands in for a leader who is not known.
    Asked,
    /// The set's block is final. It also outweighs the leader that the client has named, but no epoch.
    Final,
}

impl Cover {
    /// Whether a set with this header counts, if this is what covers it.
    pub(crate) fn admits(cover: Option<Self>, env: &Env, header: &Header) -> bool {
        match cover {
            Some(Self::Final) => !env.cluster.epoch_bars(header.slot, &header.signer),
            Some(Self::Asked) => {
                !env.cluster.governs(header.slot)
                    || env.cluster.may_lead(header.slot, &header.signer)
            }
            None => env.signer(header.slot) == Ok(header.signer),
        }
    }

    /// Whether a set with this header keeps the coding rule. While no known epoch governs its slot,
    /// a covered set is held only to the absolute limit on a block's size.
    pub(crate) fn is_within_rule(cover: Option<Self>, env: &Env, header: &Header) -> bool {
        let limit = match cover {
            Some(_) => env.cluster.length_limit(header.slot),
            None => env.cluster.max_block_bytes(header.slot),
        };
        env.cluster.allows(header, limit)
    }
}

/// What repair looks at to find out what is lacking.
#[derive(Clone, Copy)]
pub(crate) struct Holdings<'a> {
    pub(crate) assembly: &'a Assembly,
    pub(crate) forks: &'a Forks,
    pub(crate) deadlines: &'a Deadlines,
    pub(crate) equivocations: &'a Equivocations,
    /// What a follower's feed has passed over.
    pub(crate) feed: &'a Reception,
    /// The peers have long had blocks of this slot or later ones, so its broadcast is over.
    pub(crate) long_over: Option<Slot>,
    /// Whether the store can take more sets. If not, a round only traces, which needs no disk.
    pub(crate) may_fetch: bool,
    /// Whether the next block of the trail is fetched all the same, to free a disk that may be full.
    pub(crate) may_use_reserve: bool,
    /// Whether it can also take bulk sets, by their [`Age`].
    pub(crate) may_fetch_bulk: [bool; 2],
    pub(crate) bulk_rule: BulkRule,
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

    /// The set before this one in the same block.
    fn before(header: &Header) -> Option<Self> {
        Some(Self {
            slot: header.slot,
            number: Some(header.number.checked_sub(1)?),
            set: header.previous,
        })
    }
}

/// The passes of a round.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Priority {
    /// The headers of the blocks on the trail, without their shreds.
    Tracing,
    /// The blocks that the client or the store has asked for.
    Asked(Cover),
    /// All other wants, and the overdue slots. Each walk stops at its first hopeless set.
    Normal,
    /// The same walks again, going on past their hopeless sets with the capacity that is left.
    Leftover,
}

pub(super) struct Round<'a> {
    env: &'a Env,
    out: &'a mut Outputs,
    held: Holdings<'a>,
    /// How long after a slot's end, and after the last useful shred of its trees, its repair may start.
    delay: Duration,
    wants: &'a mut Wants,
    catalogue: &'a BTreeMap<SetId, Header>,
    requests: &'a mut Requests,
    /// The unseen sets that were visited for the client or the store.
    covered: BTreeMap<SetId, Cover>,
    /// How many more sets may be requested, and how many more may be visited.
    window: usize,
    steps: usize,
    priority: Priority,
    /// While a wanted block is being repaired, its slot and the need for it.
    wanted: Option<(Slot, Need)>,
    /// Whether a walk of normal priority has stopped at a hopeless set.
    held_back: bool,
    wake_at: Time,
}

impl<'a> Round<'a> {
    pub(super) fn new(
        env: &'a Env,
        out: &'a mut Outputs,
        held: Holdings<'a>,
        wants: &'a mut Wants,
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
            covered: BTreeMap::new(),
            window: WINDOW,
            steps: steps_per_round(env),
            priority: Priority::Tracing,
            wanted: None,
            held_back: false,
            wake_at: Time::NEVER,
        }
    }

    /// Sends the requests that are due. Returns when the next round is needed, and the unseen sets that
    /// ids cover.
    pub(super) fn run(mut self, trail: &mut Trail) -> (Time, BTreeMap<SetId, Cover>) {
        if !self.held.may_fetch {
            self.follow(trail, self.held.may_use_reserve.into());
            return (self.wake_at, self.covered);
        }
        let mending = self
            .wants
            .iter()
            .filter(|(_, reason)| matches!(reason, Reason::Fill | Reason::Damaged));
        let root = self.held.forks.root().map(|root| root.slot);
        let (old, recent): (Vec<_>, Vec<_>) =
            mending.map(|(block, _)| block).partition(|block| Some(block.slot) < root);
        self.mend(recent);
        self.follow(trail, usize::MAX);
        self.priority = Priority::Asked(Cover::Asked);
        let awaited = self.wants.awaited().map(|block| (block, None));
        let asked = self.wants.iter().filter(|&(_, reason)| reason == Reason::Asked);
        let named = Vec::from_iter(awaited.chain(asked.map(|(block, why)| (block, Some(why)))));
        named.into_iter().for_each(|(block, reason)| self.block(block, reason));
        self.unasked(Priority::Normal);
        if self.held_back {
            self.window = self.window.min(LEFTOVER_WINDOW);
            self.unasked(Priority::Leftover);
        }
        self.mend_in_turns(old);
        (self.wake_at, self.covered)
    }

    /// Fetches the blocks whose turn it is.
    fn mend_in_turns(&mut self, blocks: Vec<BlockRef>) {
        let (now, assembly) = (self.env.now, self.held.assembly);
        let progress = |BlockRef { slot, id }| {
            let keys = [RequestKey::Headers(slot, id.into()), RequestKey::Shreds(slot, id.into())];
            match keys.map(|key| self.requests.refusals(key) >= REFUSALS_FOR_SKIPPED) {
                _ if assembly.has_all_sets(BlockRef { slot, id }) => Progress::Answered,
                _ if assembly.is_touched_after(slot, now - TURN) => Progress::Arriving,
                [false, false] => Progress::Unknown,
                _ => Progress::Answered,
            }
        };
        if self.held.may_fetch_bulk[Age::History as usize] {
            let chosen = self.wants.mending.choose(now, blocks, progress);
            self.mend(chosen);
        }
    }

    /// Fetches blocks that the store has asked for, or that fill in the chain.
    fn mend(&mut self, blocks: impl IntoIterator<Item = BlockRef>) {
        self.priority = Priority::Asked(Cover::Final);
        for block in blocks {
            self.walk(Step::last_set_of(block), block.slot, |_, _| false);
        }
    }

    /// Traces the way to the named roots backwards, as far as the known headers allow.
    fn trace_trail(&mut self, trail: &mut Trail) -> Frontier {
        self.priority = Priority::Tracing;
        loop {
            let frontier = trail.frontier(self.held.forks);
            let mut traces = (frontier.to_trace.iter())
                .filter_map(|&(block, since)| Some((block, self.trace(block, since)?)));
            match traces.next() {
                Some((block, traced)) => trail.note_traced(block, traced),
                None => return frontier,
            }
        }
    }

    /// Traces the trail, and fetches at most so many of its oldest blocks (D8).
    fn follow(&mut self, trail: &mut Trail, most: usize) {
        let frontier = self.trace_trail(trail);
        self.requests.next_final = trail.next_block().map(|block| block.slot);
        self.priority = Priority::Asked(Cover::Final);
        // Refused sets do not count against the window. Without a bound of its own, a busy peer would be asked
        // for so many blocks that it finished none.
        let mut room = (WINDOW * self.env.cluster.settings().coding.set_bytes()) as u64;
        for &(block, since, bytes) in frontier.to_fetch.iter().take(most) {
            if room == 0 || self.window == 0 {
                break;
            }
            room = room.saturating_sub(bytes);
            self.fetch_final(block, since);
        }
    }

    /// Fetches a block that has been known to be final `since` then, unless the trees may still bring it.
    fn fetch_final(&mut self, block: BlockRef, since: Time) {
        if self.is_due(block.slot, since, since) {
            self.walk(Step::last_set_of(block), block.slot, |_, _| false);
        }
    }

    /// Reads the parent and the length of a block from its headers, and asks for any that are lacking.
    /// Shreds that wait for their slot to be opened can be used once this has covered their sets.
    fn trace(&mut self, block: BlockRef, since: Time) -> Option<Traced> {
        if !self.env.awaits_opening(block.slot) && !self.is_due(block.slot, since, since) {
            return None;
        }
        let (mut step, mut bytes) = (Step::last_set_of(block), 0);
        loop {
            let header = self.find_header(step, self.oldest_lacking_slot())?;
            bytes += u64::from(header.len);
            let Some(earlier) = Step::before(&header) else {
                return Some(Traced { needs: header.parent(), bytes });
            };
            step = earlier;
        }
    }

    fn oldest_lacking_slot(&self) -> Slot {
        let after_root = self.held.forks.root().map(|root| root.slot.next());
        after_root.unwrap_or(self.held.forks.first_slot())
    }

    /// Repairs the live slots, and then the blocks that are wanted only because a peer or a held block
    /// named them.
    fn unasked(&mut self, priority: Priority) {
        self.priority = priority;
        let (now, schedule) = (self.env.now, self.env.schedule());
        let next = schedule.running(now).map_or(Slot(0), Slot::next);
        // The next slot may never be opened, and a write that ends meanwhile can leave work that no
        // request is waiting for. So rounds go on at the pace of slots even then.
        let next_end = schedule.end(next).clamp(now, now + 2 * self.env.cluster.clock().slot_len);
        self.wake_at = self.wake_at.min(next_end + self.delay);
        if self.env.cluster.clock().has_long_slots() {
            self.wake_at = self.wake_at.min(now + self.delay.max(EARLY_TAIL_PAUSE));
        }
        schedule.live_slots(now).into_iter().for_each(|slot| self.slot(slot));
        let mut wants = Vec::from_iter(self.wants.iter().filter(|(_, why)| *why < Reason::Asked));
        // Any of these blocks may not exist. They are shuffled, so that none is always first to use
        // the limited request rate.
        self.out.rng.shuffle(&mut wants);
        let backed = Vec::from_iter(self.wants.lacking_of_proposals(self.held.forks));
        for (block, reason) in wants {
            let need = match reason {
                Reason::Ancestor if backed.contains(&block) => Need::Backed,
                Reason::Ancestor => Need::Parent,
                _ => Need::Possible,
            };
            self.wanted = Some((block.slot, need));
            self.block(block, Some(reason));
        }
        self.wanted = None;
    }

    /// Whether a block that is known by its id is to be fetched now (T2). The clock alone cannot show
    /// that a broadcast passed before this process started, since the clock may be fast.
    fn is_due(&mut self, slot: Slot, final_since: Time, named_at: Time) -> bool {
        let started = self.env.started;
        let was_missed = self.env.schedule().start(slot) < started
            && self.held.assembly.fed_by_tree(slot) < started;
        was_missed || self.trees_are_done(slot, final_since, named_at)
    }

    /// Whether the trees of `slot` are unlikely to bring more shreds (T2). If they still may, this
    /// schedules a round for when they will be done. A slot that is not opened is timed from when it
    /// became final or the client asked for its block, if either has happened.
    fn trees_are_done(&mut self, slot: Slot, final_since: Time, named_at: Time) -> bool {
        let (assembly, end) = (self.held.assembly, self.env.schedule().end(slot));
        let ended = end.min(final_since + self.env.cluster.clock().slot_len);
        let (fed, passed) = (assembly.fed_by_tree(slot), self.held.feed.passed_at(self.env, slot));
        let by_trees = self.quiet_at(slot, ended, named_at);
        // A feed has no later waves to wait for.
        let feed_due = passed.min(ended + self.delay);
        let by_feed = (fed + FEED_SILENCE).clamp(feed_due, feed_due + LONGEST_EXTENSION);
        let quiet =
            if self.out.is_following() || passed != Time::NEVER { by_feed } else { by_trees };
        let is_named = !matches!(self.priority, Priority::Normal | Priority::Leftover);
        let done = self.env.now >= quiet
            || self.held.equivocations.has(slot)
            || (is_named && (Some(slot) <= self.held.long_over || !self.is_recipient(slot)));
        if !done {
            self.wake_at = self.wake_at.min(quiet);
        }
        done
    }

    /// When a member stops waiting for the trees of `slot`, whose block may have been sent `since` then.
    ///
    /// A leader may send until long after its slot, and its clock may be slow. So the wait also counts
    /// from the last useful shred. A block has been signed by the time that it is `named_at`, or its last
    /// set is seen, and its waves end soon after its last batch has crossed a link, or has reached some peers.
    /// They are over if that set had to be asked for.
    fn quiet_at(&self, slot: Slot, since: Time, named_at: Time) -> Time {
        let assembly = self.held.assembly;
        if assembly.sets(slot).next_back().is_some_and(|set| set.header.last && set.repaired) {
            return since + self.delay;
        }
        let latest = self.env.schedule().end(slot) + SEND_BY;
        let sent_by = self.sent_by(slot, named_at).clamp(since, latest);
        assembly.fed_by_tree(slot).clamp(since, sent_by + LONGEST_EXTENSION) + self.delay
    }

    /// By when the last batch of `slot` must have crossed a link, as far as is known.
    fn sent_by(&self, slot: Slot, named_at: Time) -> Time {
        let signed_by = named_at.min(self.held.assembly.last_set_seen(slot));
        let crossed = signed_by + time_for_a_batch(&self.env.cluster, slot);
        crossed.min(self.held.assembly.reached_peers(slot))
    }

    /// Whether the broadcast of `slot` is meant for this node. It is not if the node is a newcomer
    /// that syncs the blocks from before its first epoch.
    fn is_recipient(&self, slot: Slot) -> bool {
        let epoch = self.env.cluster.epoch(slot);
        self.out.is_following() || self.env.me.is_some_and(|me| epoch.member(me).is_some())
    }

    /// Repairs a recent slot, starting from the sets that are known of it. An equivocated slot is
    /// skipped, since only the version that the chain needs is worth fetching, and that is wanted
    /// by id.
    fn slot(&mut self, slot: Slot) {
        let Holdings { assembly, forks, deadlines, equivocations, .. } = self.held;
        let is_settled = deadlines.is_settled(slot) || forks.is_final(slot);
        let pointless = is_settled || equivocations.has(slot);
        let is_known = self.env.signer(slot).is_ok() && slot >= forks.first_slot();
        if pointless || !is_known || self.steps == 0 {
            return;
        } else if !self.trees_are_done(slot, Time::NEVER, Time::NEVER) {
            let is_own = self.env.signer(slot) == Ok(self.env.public_key);
            if !self.out.is_following() && !is_own && self.is_recipient(slot) {
                self.look_for_passed_block(slot);
            }
            // A follower need not wait for the sets that later ones of its feed have overtaken (F6).
            let Some(reached) = self.held.feed.reached_set(slot) else { return };
            let leading = assembly.sets(slot).find(|set| set.header.number == reached);
            let start = leading.and_then(|set| Step::before(&set.header));
            let visited = start.and_then(|start| self.walk(start, slot, |_, _| false));
            return self.sets_before(slot, visited.unwrap_or(reached));
        }
        let latest = assembly.sets(slot).next_back().map(|set| set.header);
        let refused = self.requests.refusals(RequestKey::Tail(slot)) >= REFUSALS_FOR_SKIPPED
            && !self.held.feed.is_behind(slot);
        if latest.map_or(!refused && !self.env.is_idle(), |header| !header.last) {
            self.pursue(RequestKey::Tail(slot), Request::Tail(slot));
        }
        self.sets_before(slot, u16::MAX);
    }

    /// Finds out whether the block of `slot` has passed this node by while it still waits for the trees: in a long
    /// slot, or because a member feeds it shreds one at a time. Only a peer that has the block gives the tail.
    fn look_for_passed_block(&mut self, slot: Slot) {
        let env = self.env;
        let is_long = env.cluster.clock().has_long_slots();
        let since = if is_long { env.schedule().start(slot) } else { env.schedule().end(slot) };
        let has_tail = self.held.assembly.last_set_seen(slot) != Time::NEVER;
        if has_tail && self.has_come(self.quiet_at(slot, since, Time::NEVER)) {
            return self.sets_before(slot, u16::MAX);
        }
        // The last set may have come in a batch that takes seconds, or from that member. The peers can tell.
        let ask_at = since + self.delay;
        if ask_at.max(env.now) < self.sent_by(slot, Time::NEVER) && self.has_come(ask_at) {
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
            && let Some(again) = self.requests.rest(self.env.now, key, EARLY_TAIL_PAUSE)
        {
            self.wake_at = self.wake_at.min(again);
        } else {
            self.pursue(key, Request::Tail(slot));
        }
    }

    /// Walks back from each known set of `slot` whose number is below `unvisited`.
    fn sets_before(&mut self, slot: Slot, mut unvisited: u16) {
        for header in self.held.assembly.sets(slot).rev().map(|set| set.header) {
            if header.number < unvisited {
                let start = Step { slot, number: Some(header.number), set: header.id() };
                unvisited = self.walk(start, slot, |_, _| false).unwrap_or(0).min(header.number);
            }
        }
    }

    /// Repairs a wanted block (T3). If it is wanted for a `reason` that its ancestors share, the
    /// walk goes on into those, so that they do not cost a round trip each.
    fn block(&mut self, block: BlockRef, reason: Option<Reason>) {
        let (env, forks, is_asked) =
            (self.env, self.held.forks, self.priority == Priority::Asked(Cover::Asked));
        // A block of a slot that consensus has not reached could stay on disk for ever.
        let wanted = self.wanted;
        let is_worth_fetching = |slot| {
            let is_reached = Some(slot) <= env.schedule().running(env.now)
                || env.schedule().live(slot).contains(&env.now);
            let has_room = is_asked
                || wanted == Some((slot, Need::Backed))
                || forks.versions(slot) < MAX_VERSIONS;
            is_reached && slot >= forks.first_slot() && has_room
        };
        if !is_worth_fetching(block.slot) {
            return;
        }
        // A live slot that is never opened does not end, so the trees' time counts from the client's call.
        let named_at = self.wants.named_at(block);
        let since =
            |slot| if env.schedule().start(slot) == Time::NEVER { named_at } else { Time::NEVER };
        if self.is_due(block.slot, since(block.slot), named_at) {
            let oldest = if reason.is_some() { self.oldest_lacking_slot() } else { block.slot };
            self.walk(Step::last_set_of(block), oldest, |round, parent| {
                forks.lacks(parent)
                    && round.wants.reason(parent) < reason
                    && is_worth_fetching(parent.slot)
                    && round.is_due(parent.slot, since(parent.slot), named_at)
            });
        } else if is_asked && env.awaits_opening(block.slot) {
            let mut step = Some(Step::last_set_of(block));
            while let Some(header) = step.and_then(|step| self.find_header(step, block.slot)) {
                step = Step::before(&header);
            }
        }
    }

    /// Walks back from `start`, and into each parent block that `enter` allows. Returns the number
    /// of the last set that it visited, or `None` if it stopped at a hopeless set.
    fn walk(
        &mut self,
        start: Step,
        oldest: Slot,
        mut enter: impl FnMut(&mut Self, BlockRef) -> bool,
    ) -> Option<u16> {
        let (mut step, mut reached) = (start, None);
        for _ in 0..steps_per_walk(self.env) {
            let Some(header) = self.visit(step, oldest) else { break };
            if self.priority == Priority::Normal
                && self.requests.is_hopeless(RequestKey::Shreds(step.slot, step.set))
            {
                self.held_back = true;
                return None;
            }
            reached = Some(header.number);
            step = match Step::before(&header) {
                Some(earlier) => earlier,
                None => match header.parent().filter(|&parent| enter(self, parent)) {
                    Some(parent) => Step::last_set_of(parent),
                    None => break,
                },
            };
        }
        reached
    }

    /// The header of a set, unless it must first be asked for, or the walk should not go on.
    fn find_header(&mut self, Step { slot, number, set }: Step, oldest: Slot) -> Option<Header> {
        let cover = match self.priority {
            Priority::Tracing => Some(Cover::Final),
            Priority::Asked(cover) => Some(cover),
            Priority::Normal | Priority::Leftover => None,
        };
        self.steps = self
            .steps
            .checked_sub(1)
            .filter(|_| cover.is_some() || self.env.signer(slot).is_ok())?;
        let known = self.held.assembly.find(slot, number, set).map(|known| **known.header);
        let Some(header) = known.or(self.catalogue.get(&set).copied()) else {
            self.pursue(RequestKey::Headers(slot, set), Request::Headers { slot, set, oldest });
            return None;
        };
        let is_sound = number.map_or(header.last, |number| number == header.number)
            && Cover::is_within_rule(cover, self.env, &header)
            && Cover::admits(cover, self.env, &header);
        let is_expected = self.priority != Priority::Tracing || self.env.awaits_opening(slot);
        if let Some(cover) = cover.filter(|_| is_sound && is_expected && known.is_none()) {
            self.covered.entry(set).or_insert(cover);
        }
        is_sound.then_some(header)
    }

    /// Asks for what one set lacks. Returns the set's header, unless the walk cannot or should not
    /// go on.
    fn visit(&mut self, step @ Step { slot, number, set }: Step, oldest: Slot) -> Option<Header> {
        let header = self.find_header(step, oldest)?;
        let has_too_many =
            self.held.assembly.versions(slot, header.number) >= self.need(slot).most_versions();
        match self.held.assembly.find(slot, number, set).map(|known| &known.stage) {
            None if has_too_many => return None,
            None => self.fetch(&header, set, ShredBitmap::default()),
            Some(Stage::PartialSet(partial_set)) => self.fetch(&header, set, partial_set.usable()),
            Some(Stage::Invalid) => return None,
            Some(_) => {}
        }
        Some(header)
    }

    fn fetch(&mut self, header: &Header, set: SetId, held: ShredBitmap) {
        let Holdings { may_fetch_bulk, may_use_reserve, bulk_rule, assembly, forks, .. } =
            self.held;
        let age = bulk_rule.age(self.env, assembly, forks, self.wants, header.slot);
        if self.window == 0
            || age.is_some_and(|it| !may_fetch_bulk[it as usize] && !may_use_reserve)
        {
            return;
        }
        let (slot, have) = (header.slot, held.count());
        let lacking = header.shape.data() - have;
        let enough = self.requests.allow_for_loss(lacking);
        let count = enough.min(header.shape.total() - have).min(u8::MAX.into()) as u8;
        let key = RequestKey::Shreds(slot, set);

        self.pursue(key, Request::Shreds { slot, set, held, count });
        // A set that nobody seems to have does not count against the window, or it could block the
        // sets behind it.
        if have > 0 || self.requests.is_awaited(key) {
            self.window -= 1;
        }
    }

    /// The need for the sets of `slot` that the running walk visits.
    fn need(&self, slot: Slot) -> Need {
        match self.priority {
            Priority::Tracing | Priority::Asked(_) => Need::Named,
            _ => self.wanted.filter(|it| it.0 == slot).map_or(Need::Possible, |(_, need)| need),
        }
    }

    fn pursue(&mut self, key: RequestKey, request: Request) {
        let need = self.need(key.slot());
        let again = self.requests.pursue(self.env, self.out, key, need, request);
        self.wake_at = self.wake_at.min(again);
    }
}
