//! The open repair requests: sending them, timing them out, and trying other peers.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::{ANY_SET, HEADERS_PER_MESSAGE, Message, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{SetId, Slot};

use crate::fetch::breadth::Breadth;
use crate::fetch::pace::{self, Pace};
use crate::fetch::peers::{self, Peers};
use crate::fetch::round::WINDOW;
use crate::fetch::search::Search;
use crate::fetch::want::{Class, Trust};
use crate::serve::{HEADERS_PER_ANSWER, most_headers};
use kestrel_link::io::outputs::Outputs;
use kestrel_link::law::Law;

/// A request for headers or for a block's tail goes to this many peers at once, since a timeout
/// costs far more than the duplicate answers.
const HEDGE: usize = 3;

/// A request for shreds goes to this many peers if it is for fewer than `FEW_SHREDS`, or if the
/// last attempt timed out. Otherwise it goes to one.
const SHREDS_HEDGE: usize = 2;
const FEW_SHREDS: u8 = 4;

/// A request for a bulk block is not hedged once so many in a row have been answered. A timeout then holds up
/// at most every other window.
const ANSWERS_BEFORE_NO_HEDGE: usize = WINDOW;

/// One request in this many goes to a peer drawn at random, not to a known one.
const EXPLORE_ONE_IN: u32 = 8;
const EXPLORE_ONE_IN_AFTER_REFUSAL: u32 = 2;

/// One unhedged request in this many passes over the known holder of a rare block, to find another.
const SKIP_HOLDER_ONE_IN: u8 = 3;

/// If every node is refused a block at once, about this many requests for each hedged copy go to
/// the block's leader.
const ASKERS_OF_LEADER: usize = 32;

/// After this many refusals, few peers can have the block, so every peer is asked in turn.
const REFUSALS_BEFORE_FULL_SEARCH: u32 = 6;

/// A *setback* is a failed attempt or a refusal. If no shred of a set has come after this many, the
/// set may not exist, so only `SAMPLE_SHREDS` are asked for. Every shred that is asked for counts
/// against this node's pace and against its budget at the peer, whether or not it is sent.
const SETBACKS_BEFORE_SAMPLING: u32 = 2;
const SAMPLE_SHREDS: u8 = 16;

/// After [`SETBACKS_BEFORE_SAMPLING`] a follower asks all its upstreams at once, up to this many. Only one may be honest, and may
/// still be waiting for the set itself, so the turns of the others would add to the wait at every depth.
const UPSTREAMS_ASKED_AT_ONCE: usize = 4;

/// After this many setbacks a request is *stalled*, and goes beyond the usual peers (T5).
const SETBACKS_BEFORE_WIDENING: u32 = 3;

/// How long to go on preferring a peer after it last sent part of a rare block. A refusal does not
/// end the preference, because `Nothing` can also mean that the peer is busy.
const PEER_AFFINITY: Duration = ms(1000);

/// The packets of an answer arrive together, so after one of them the rest are awaited only this
/// long.
const STRAGGLER_TIMEOUT: Duration = ms(25);

/// After this many setbacks a set is *hopeless*: it seems that no peer will send it.
const MAX_SETBACKS: u32 = 10;

/// An attempt fails if it brings less than this share of the shreds that it asked for. Packet loss
/// does not cause so small an answer, but a peer that sends one shred at a time on purpose does.
const LEAST_ANSWER: f64 = 0.2;

/// The estimate of the share of shreds that arrive: its first value, its least, the weight of each
/// attempt that fell short, and what it gains from each attempt that had shreds to spare.
const INITIAL_DELIVERY: f64 = 0.9;
const LEAST_DELIVERY: f64 = 0.5;
const DELIVERY_WEIGHT: f64 = 0.2;
const DELIVERY_RECOVERY: f64 = 0.005;

/// Each of the first `EARLY_FAILURES` failed attempts adds a short step to the wait before the next
/// attempt. Each later failure adds a long step, up to `LONGEST_LATE_BACKOFF` in all.
const EARLY_FAILURES: u32 = 40;
const EARLY_BACKOFF_STEP: Duration = ms(5);
const LATE_BACKOFF_STEP: Duration = ms(100);
const LONGEST_LATE_BACKOFF: Duration = ms(2000);

/// The longest that an attempt stays open while its answer trickles in, or if there is no peer to
/// ask.
const LONGEST_ATTEMPT: Duration = ms(1000);

/// An attempt is forgotten this long after it was due to be repeated.
const ATTEMPT_LIFETIME: Duration = ms(2000);

/// It takes so many peers, or the leader, to show that a block has been sent.
const AGREEING_TAILS: usize = 3;

/// What a request is for. There is at most one open request for each key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RequestKey {
    Shreds(Slot, SetId),
    Headers(Slot, SetId),
    Tail(Slot),
    /// The first and the last place of a group.
    AnyTail(Slot, Slot),
}

impl RequestKey {
    pub(super) fn slot(self) -> Slot {
        let (Self::Shreds(slot, _)
        | Self::Headers(slot, _)
        | Self::Tail(slot)
        | Self::AnyTail(slot, _)) = self;
        slot
    }

    /// Whether it asks for whatever block a place may have.
    fn is_by_place(self) -> bool {
        matches!(self, Self::Tail(_) | Self::AnyTail(..) | Self::Headers(_, ANY_SET))
    }
}

/// How much a request matters.
#[derive(Clone, Copy)]
pub(super) struct Urgency {
    pub(super) trust: Trust,
    pub(super) class: Class,
    /// Whether it goes at the pace that is kept for live blocks, and not at the common one.
    pub(super) has_own_pace: bool,
    /// Whether it is repeated often however many times it has failed.
    pub(super) is_blocking: bool,
}

/// The latest attempt at one [`RequestKey`].
#[derive(Default)]
struct Attempt {
    /// The greatest trust with which the key has been pursued.
    trust: Trust,
    nonce: Nonce,
    /// The peers that were asked, and have not answered.
    awaited: Vec<ValidatorIndex>,
    asked: Vec<ValidatorIndex>,
    retry_at: Time,
    /// How many attempts in a row have failed, and how many refusals they brought.
    failures: u32,
    refusals: u32,
    packets_asked: usize,
    packets_got: usize,
    /// The places of a group that it asked about.
    places: ShredBitmap,
    /// The peers that have given a tail which this node had already; at most [`AGREEING_TAILS`].
    holders: Vec<ValidatorIndex>,
    /// The rank of the peer that was last taken in turn.
    turn: Option<usize>,
    /// The same among the outsiders.
    outer_turn: Option<usize>,
}

impl Attempt {
    /// The extra wait before the next attempt. What no peer has is asked for ever more rarely.
    fn backoff(&self) -> Duration {
        let early = self.failures.min(EARLY_FAILURES);
        EARLY_BACKOFF_STEP * early
            + (LATE_BACKOFF_STEP * (self.failures - early)).min(LONGEST_LATE_BACKOFF)
    }
}

/// The peer that last sent part of a block which other peers had refused.
#[derive(Clone, Copy)]
struct Holder {
    slot: Slot,
    peer: ValidatorIndex,
    gave_at: Time,
}

pub(super) struct Requests {
    /// One entry for each key that was pursued within `ATTEMPT_LIFETIME`. Each round visits a
    /// bounded number of sets, which bounds the entries.
    attempts: BTreeMap<RequestKey, Attempt>,
    /// The key of each request since the oldest that is still open.
    keys: BTreeMap<Nonce, RequestKey>,
    /// The answers since a peer last left a request unanswered, or refused one for a known set.
    answers_in_a_row: usize,
    pub(super) peers: Peers,
    pub(super) search: Search,
    pub(super) pace: Pace,
    pub(super) breadth: Breadth,
    /// How many more requests for bulk blocks this round may send.
    bulk_room: usize,
    holder: Option<Holder>,
    /// For the slots of lacking parents, a leader that has built on them.
    pub(super) builders: BTreeMap<Slot, ValidatorIndex>,
    /// An estimate of the share of requested shreds that arrive, from peers that answer at all.
    delivery: f64,
}

impl Default for Requests {
    fn default() -> Self {
        let (attempts, keys, answers_in_a_row, peers, search, pace) = Default::default();
        Self {
            attempts,
            keys,
            answers_in_a_row,
            peers,
            search,
            pace,
            breadth: Breadth::default(),
            bulk_room: 0,
            holder: None,
            builders: BTreeMap::new(),
            delivery: INITIAL_DELIVERY,
        }
    }
}

impl Requests {
    pub(super) fn is_open(&self, key: RequestKey) -> bool {
        self.attempts.contains_key(&key)
    }

    pub(super) fn asks_for_tail(&self, slot: Slot) -> bool {
        let group = self.attempts.range(..=RequestKey::AnyTail(slot, Slot(u64::MAX))).next_back();
        self.is_open(RequestKey::Tail(slot))
            || matches!(group, Some((&RequestKey::AnyTail(_, last), _)) if slot <= last)
    }

    pub(super) fn trust(&self, key: RequestKey) -> Trust {
        self.attempts.get(&key).map_or(Trust::Hearsay, |attempt| attempt.trust)
    }

    /// Whether an answer may be on its way.
    pub(super) fn is_awaited(&self, key: RequestKey) -> bool {
        self.attempts.get(&key).is_some_and(|attempt| !attempt.awaited.is_empty())
    }

    /// Until when the answer to the last attempt is waited for, if none of it has come and that is after `now`.
    pub(super) fn is_coming_until(&self, now: Time, key: RequestKey) -> Option<Time> {
        let attempt = self.attempts.get(&key).filter(|it| it.packets_got == 0)?;
        Some(attempt.retry_at).filter(|&it| now < it)
    }

    /// Whether no peer has answered the last attempt at all.
    fn timed_out(&self, key: RequestKey) -> bool {
        self.attempts.get(&key).is_some_and(|attempt| attempt.awaited == attempt.asked)
    }

    /// When the request was last sent.
    pub(super) fn sent_at(&self, key: RequestKey) -> Option<Time> {
        self.attempts.get(&key).map(|attempt| attempt.nonce.time())
    }

    pub(super) fn refusals(&self, key: RequestKey) -> u32 {
        self.attempts.get(&key).map_or(0, |attempt| attempt.refusals)
    }

    /// The failed attempts and the refusals, added up.
    pub(super) fn setbacks(&self, key: RequestKey) -> u32 {
        self.attempts.get(&key).map_or(0, |attempt| attempt.failures + attempt.refusals)
    }

    pub(super) fn is_hopeless(&self, key: RequestKey) -> bool {
        self.setbacks(key) >= MAX_SETBACKS
    }

    /// How many shreds to ask for, so that `lacking` of them arrive despite packet loss (T2).
    pub(super) fn allow_for_loss(&self, lacking: usize) -> usize {
        (lacking as f64 / self.delivery).ceil() as usize
    }

    /// Sends `request` if its last attempt has timed out and the pace allows. Returns when to call
    /// again.
    pub(super) fn pursue(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        key: RequestKey,
        Urgency { trust, class, has_own_pace, is_blocking }: Urgency,
        mut request: Request,
    ) -> Time {
        if let Some(attempt) = self.attempts.get_mut(&key) {
            attempt.trust = attempt.trust.max(trust);
            if env.now < attempt.retry_at {
                return attempt.retry_at;
            }
            // A request that waits for the pace keeps its record, and so its place in line.
            attempt.retry_at = env.now;
        }
        if class == Class::Bulk && self.bulk_room == 0 {
            return env.now;
        }
        if let Request::Shreds { count, held, .. } = &mut request
            && held.count() == 0
            && self.setbacks(key) >= SETBACKS_BEFORE_SAMPLING
        {
            *count = SAMPLE_SHREDS.min(*count);
        }
        let (slot, packets, hedge) = match request {
            Request::Shreds { slot, count, .. } => {
                let is_hedged = count < FEW_SHREDS || self.timed_out(key);
                (slot, count.into(), if is_hedged { SHREDS_HEDGE } else { 1 })
            }
            Request::Headers { slot, oldest, .. } => {
                // A block that is not final may be made up, so asking for it always has the full price.
                let is_final = trust == Trust::Final;
                let headers =
                    if is_final { most_headers(env, oldest, slot) } else { HEADERS_PER_ANSWER };
                (slot, headers.div_ceil(HEADERS_PER_MESSAGE), HEDGE)
            }
            Request::Tail(slot)
            | Request::AnyTail(slot, _)
            | Request::RelayMap(slot, _)
            | Request::Status { from: slot, .. } => (slot, 1, HEDGE),
        };
        let is_sure = class == Class::Bulk && self.answers_in_a_row >= ANSWERS_BEFORE_NO_HEDGE;
        let hedge = if is_sure && !self.is_open(key) { 1 } else { hedge };
        if let Err(retry_at) = self.pace.admit(env, &out.law, hedge * packets, class, has_own_pace)
        {
            return retry_at;
        }
        let mut attempt =
            self.attempts.remove(&key).unwrap_or(Attempt { trust, ..Attempt::default() });
        self.close(out, key, &mut attempt);
        if is_blocking {
            attempt.failures = attempt.failures.min(EARLY_FAILURES);
        }

        let mut asked = match out.upstreams.clone() {
            Some(upstreams) if attempt.failures + attempt.refusals >= SETBACKS_BEFORE_SAMPLING => {
                out.rng.choose_multiple(upstreams, UPSTREAMS_ASKED_AT_ONCE)
            }
            _ => self.usual_peers(env, out, slot, hedge, &mut attempt),
        };
        self.pace.charge(env, &out.law, packets * asked.len().saturating_sub(hedge));
        // A slot that has no block is no reason to look further.
        if !key.is_by_place() {
            let cost = pace::steady_cost(env, &out.law, packets);
            let outsiders = self.outsiders(env, out, slot, cost, asked.is_empty(), &mut attempt);
            self.pace.charge(env, &out.law, packets * outsiders.len());
            asked.extend(outsiders);
        }
        asked.sort();
        asked.dedup();
        self.bulk_room =
            self.bulk_room.saturating_sub(asked.len() * usize::from(class == Class::Bulk));
        let wait =
            asked.iter().map(|&peer| self.peers.timeout(peer)).min().unwrap_or(LONGEST_ATTEMPT);
        let (nonce, retry_at) = (out.nonce(env), env.now + wait + attempt.backoff());
        if let Request::AnyTail(_, places) = request {
            attempt.places = places;
        }
        let request = Message::Request(nonce, request).encode();
        asked.iter().for_each(|&peer| out.send(env, peer, request.clone()));
        out.count_many(Counter::RepairRequests, asked.len());
        debug_assert!(asked.iter().all(|&peer| Some(peer) != env.me), "a node asked itself");
        let awaited = asked.clone();
        let (packets_asked, packets_got) = (packets, 0);
        let next =
            Attempt { nonce, awaited, asked, retry_at, packets_asked, packets_got, ..attempt };
        self.attempts.insert(key, next);
        self.keys.insert(nonce, key);
        retry_at
    }

    /// Updates the peers' records and the delivery estimate after an attempt that was not enough.
    fn close(&mut self, out: &mut Outputs, key: RequestKey, attempt: &mut Attempt) {
        for &peer in &attempt.awaited {
            out.count(Counter::RepairTimeouts);
            self.peers.missed(peer);
            self.answers_in_a_row = 0;
        }
        let share = attempt.packets_got as f64 / attempt.packets_asked.max(1) as f64;
        if matches!(key, RequestKey::Shreds(..)) && share >= LEAST_ANSWER {
            let average = (1.0 - DELIVERY_WEIGHT) * self.delivery + DELIVERY_WEIGHT * share;
            self.delivery = average.clamp(LEAST_DELIVERY, 1.0);
            (attempt.failures, attempt.refusals) = (0, 0);
        } else if !attempt.asked.is_empty() {
            attempt.failures += 1;
        }
    }

    /// Chooses up to `hedge` peers for an attempt.
    fn usual_peers(
        &self,
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        hedge: usize,
        attempt: &mut Attempt,
    ) -> Vec<ValidatorIndex> {
        let mut asked = Vec::from_iter(self.favourite(env, out, slot, hedge, attempt));
        asked.extend((asked.len()..hedge).filter_map(|_| self.choose(env, out, attempt)));
        // Earlier answers, and the epoch, may suggest peers that are no longer this node's to ask.
        let allowed = |peer| if out.may_ask(peer) { Some(peer) } else { out.any_peer(env) };
        let mut asked = Vec::from_iter(asked.into_iter().filter_map(allowed));
        let others = out.upstreams.iter().flatten().filter(|it| !out.withholders.contains(it));
        for peer in asked.iter_mut().filter(|it| out.withholders.contains(it)) {
            *peer = out.rng.choice(Vec::from_iter(others.clone().copied())).unwrap_or(*peer);
        }
        asked
    }

    /// Who else gets an attempt, if earlier ones have failed or the node `is_alone`.
    fn outsiders(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        cost: Duration,
        is_alone: bool,
        attempt: &mut Attempt,
    ) -> Vec<ValidatorIndex> {
        let setbacks = attempt.failures + attempt.refusals;
        let source = self.search.source(env.now).filter(|_| is_alone || setbacks > 0);
        let is_stalled = setbacks >= SETBACKS_BEFORE_WIDENING || (is_alone && source.is_none());
        let mut asked = match is_stalled {
            true => {
                self.search.widen(env, out, (slot, attempt.trust), cost, &mut attempt.outer_turn)
            }
            false => Vec::new(),
        };
        asked.extend(source.filter(|source| !asked.contains(source)));
        asked
    }

    /// The peer, if any, that gets the first of a request's `hedge` copies. A known holder of the
    /// slot is usually asked again. Until one is found, a block that has been refused is sometimes
    /// asked of its leader, though rarely enough that a whole cluster does not swamp the leader. A leader that has
    /// built on the block is asked as often, and before a holder, which may have only a part.
    fn favourite(
        &self,
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        hedge: usize,
        attempt: &Attempt,
    ) -> Option<ValidatorIndex> {
        let one_in = (env.cluster.epoch(slot).members().len() / ASKERS_OF_LEADER).max(2);
        if let Some(&builder) = self.builders.get(&slot)
            && Some(builder) != env.me
            && attempt.refusals > 0
            && out.rng.usize(..one_in) < hedge
        {
            return Some(builder);
        }
        if let Some(holder) = self.holder.filter(|holder| holder.slot == slot)
            && (hedge > 1 || out.rng.u8(..SKIP_HOLDER_ONE_IN) > 0)
        {
            return Some(holder.peer);
        }
        let leader = env.cluster.leader(slot);
        let is_due = attempt.refusals > 0 && out.rng.usize(..one_in) < hedge;
        (is_due && Some(leader) != env.me).then_some(leader)
    }

    /// Chooses a peer. The more often a request has been refused, the likelier it goes to an
    /// unknown peer.
    fn choose(
        &self,
        env: &Env,
        out: &mut Outputs,
        attempt: &mut Attempt,
    ) -> Option<ValidatorIndex> {
        match attempt.refusals {
            0 => self.peers.choose(env, out, EXPLORE_ONE_IN),
            1..REFUSALS_BEFORE_FULL_SEARCH => {
                self.peers.choose(env, out, EXPLORE_ONE_IN_AFTER_REFUSAL)
            }
            _ => peers::next_in_turn(env, out, &mut attempt.turn),
        }
    }

    /// Notes so many `packets` of an answer. Returns when to try again, or `None` if the request is not
    /// open.
    pub(super) fn got(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        key: RequestKey,
        packets: usize,
    ) -> Option<Time> {
        let attempt = self.attempts.get_mut(&key)?;
        if let Some(at) = attempt.awaited.iter().position(|&peer| peer == from) {
            attempt.awaited.swap_remove(at);
            self.peers.answered(from, env.now - attempt.nonce.time());
            self.answers_in_a_row += 1;
        }
        if attempt.asked.contains(&from) {
            attempt.packets_got += packets;
            let slot = key.slot();
            if attempt.refusals > 0 || self.holder.is_some_and(|holder| holder.slot == slot) {
                self.holder = Some(Holder { slot, peer: from, gave_at: env.now });
            }
            // A peer that sends its answer slowly must not put off the next attempt for long.
            attempt.retry_at =
                (env.now + STRAGGLER_TIMEOUT).min(attempt.nonce.time() + LONGEST_ATTEMPT);
        }
        Some(attempt.retry_at)
    }

    /// Notes that `from` has given the tail of `slot`, which this node had. Returns whether that shows the
    /// block to have been sent.
    pub(super) fn got_known_tail(&mut self, env: &Env, from: ValidatorIndex, slot: Slot) -> bool {
        let Some(attempt) = self.attempts.get_mut(&RequestKey::Tail(slot)) else { return false };
        let Some(at) = attempt.awaited.iter().position(|&it| it == from) else { return false };
        attempt.awaited.swap_remove(at);
        if attempt.holders.len() < AGREEING_TAILS && !attempt.holders.contains(&from) {
            attempt.holders.push(from);
        }
        attempt.holders.len() == AGREEING_TAILS || from == env.cluster.leader(slot)
    }

    /// What `from` was asked for under `nonce`, unless more packets have already come than were
    /// asked for.
    pub(super) fn asked(&self, from: ValidatorIndex, nonce: Nonce) -> Option<RequestKey> {
        let key = *self.keys.get(&nonce)?;
        let attempt = self.attempts.get(&key).filter(|attempt| attempt.nonce == nonce)?;
        let within = attempt.packets_got < attempt.asked.len() * attempt.packets_asked;
        (within && attempt.asked.contains(&from)).then_some(key)
    }

    /// Notes that `from` has refused. Returns when to try again, or `None` if no answer from that
    /// peer was awaited.
    pub(super) fn refused(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        key: RequestKey,
    ) -> Option<Time> {
        let attempt = self.attempts.get_mut(&key)?;
        let at = attempt.awaited.iter().position(|&peer| peer == from)?;
        attempt.awaited.swap_remove(at);
        attempt.refusals += 1;
        self.peers.missed(from);
        if !key.is_by_place() {
            self.answers_in_a_row = 0;
        }
        if attempt.awaited.is_empty() {
            attempt.retry_at = env.now + attempt.backoff();
        }
        Some(attempt.retry_at)
    }

    /// Closes the request for a set that is now whole. If the set did not need all the shreds that
    /// were asked for, later requests ask for fewer extra shreds.
    pub(super) fn met(&mut self, now: Time, key: RequestKey) {
        self.search.note_progress(key.slot());
        let Some(attempt) = self.attempts.remove(&key) else { return };
        if attempt.packets_got < attempt.packets_asked {
            self.delivery = (self.delivery + DELIVERY_RECOVERY).min(1.0);
        }
        if let Some(fastest) = attempt.asked.iter().filter_map(|&it| self.peers.fastest(it)).min() {
            self.breadth.note_round_trip(fastest);
            let queueing = (now - attempt.nonce.time()).saturating_sub(fastest);
            self.pace.earn(attempt.packets_got.min(attempt.packets_asked), queueing, self.delivery);
        }
    }

    /// Lets `pause` pass after the last attempt at `key`, and then forgets how it has failed. Returns when
    /// the pause ends, unless it has.
    pub(super) fn rest(&mut self, now: Time, key: RequestKey, pause: Duration) -> Option<Time> {
        let until = self.attempts.get(&key)?.nonce.time() + pause;
        if now >= until {
            self.attempts.remove(&key);
        }
        (now < until).then_some(until)
    }

    /// Forgets the refusals of a group, unless they were about all of these `places`.
    pub(super) fn forget_unless_about(&mut self, key: RequestKey, places: ShredBitmap) {
        let misses_one =
            |it: &Attempt| it.places.0.iter().zip(places.0).any(|(had, all)| all & !had != 0);
        if self.attempts.get(&key).is_some_and(misses_one) {
            self.attempts.remove(&key);
        }
    }

    pub(super) fn forget_tails(&mut self) {
        self.attempts.retain(|key, _| !key.is_by_place());
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        for attempt in self.attempts.values_mut() {
            attempt.awaited.retain(|&awaited| awaited != peer);
            attempt.asked.retain(|&asked| asked != peer);
        }
        self.holder.take_if(|holder| holder.peer == peer);
        self.peers.forget_peer(peer);
        self.search.forget_peer(peer);
    }

    /// Forgets the requests that have not been pursued lately, and a holder that has gone quiet.
    pub(super) fn begin_round(&mut self, env: &Env, law: &Law) {
        let now = env.now;
        self.search.speed_up(now, self.pace.follow(env, law));
        self.bulk_room = self.peers.room();
        self.attempts.retain(|_, attempt| now < attempt.retry_at + ATTEMPT_LIFETIME);
        while let Some(first) = self.keys.first_entry()
            && self.attempts.get(first.get()).is_none_or(|attempt| attempt.nonce != *first.key())
        {
            first.remove();
        }
        self.holder.take_if(|holder| now > holder.gave_at + PEER_AFFINITY);
    }
}
