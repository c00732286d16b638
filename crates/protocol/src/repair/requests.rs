//! The requests that are out: pacing them, timing them out, and trying someone else.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::{SetId, Slot};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::io::query::HEADERS_PER_ANSWER;
use crate::rate_limiter::{Rate, RateLimiter};
use crate::repair::peers::{self, Peers};
use crate::time::{Time, ms};
use crate::wire::message::{HEADERS_PER_MESSAGE, Message, Request};
use crate::wire::nonce::Nonce;
use crate::wire::packet::MAX_DATAGRAM_BYTES;

/// Answers are asked for at this rate at most, and at half the link, so that they neither overflow
/// the socket nor crowd out the trees.
const MAX_RATE: Rate = Rate::mbit(1000);
const LINK_SHARE: f64 = 0.5;
const BURST: Duration = ms(15);

/// A request for a few packets goes to several peers at once, since a timeout costs far more.
const HEDGE: usize = 3;

/// A request for shreds goes to this many peers if it is for fewer than `FEW_SHREDS`, or if the
/// last attempt timed out. Otherwise it goes to one.
const SHREDS_HEDGE: usize = 2;
const FEW_SHREDS: u8 = 4;

/// One request in this many goes to a peer drawn at random, not to a known one.
const EXPLORE_ONE_IN: u32 = 8;
const EXPLORE_ONE_IN_AFTER_REFUSAL: u32 = 2;

/// One unhedged request in this many passes over the known holder of a rare block, to find another.
const SKIP_HOLDER_ONE_IN: u8 = 3;

/// If every node is refused a block at once, about this many requests for each hedged copy go to
/// the block's leader.
const ASKERS_OF_LEADER: usize = 32;

/// After this many refusals, few have what is needed, and everyone is asked in turn.
const REFUSALS_BEFORE_FULL_SEARCH: u32 = 6;

/// A set of which nothing has come after this many setbacks may not exist, so only a sample is
/// asked for: every shred asked for is charged to the pace, and by the peer, whether it is sent or
/// not.
const SETBACKS_BEFORE_SAMPLING: u32 = 2;
const SAMPLE_SHREDS: u8 = 16;

/// A peer also refuses when it is only busy, so a holder is kept to for this long after it last
/// gave.
const PEER_AFFINITY: Duration = ms(1000);

/// An answer's packets come together, so after one of them the rest are not long.
const STRAGGLER_TIMEOUT: Duration = ms(25);

/// The setbacks after which it seems that nobody will give a set.
const MAX_SETBACKS: u32 = 10;

/// Loss does not bring an answer below this share of what was asked for; a peer that drips does.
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

/// Something that is lacking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RequestKey {
    Shreds(Slot, SetId),
    Headers(Slot, SetId),
    Tail(Slot),
}

/// The latest try at one need.
#[derive(Default)]
struct Attempt {
    nonce: Nonce,
    /// Those who were asked, and have not answered.
    awaited: Vec<ValidatorIndex>,
    asked: Vec<ValidatorIndex>,
    retry_at: Time,
    /// Tries in a row that brought next to nothing, and the refusals that they brought.
    failures: u32,
    refusals: u32,
    packets_asked: usize,
    packets_got: usize,
    /// The rank of the peer that was last taken in turn.
    turn: Option<usize>,
}

impl Attempt {
    /// What nobody has is asked for ever more rarely.
    fn backoff(&self) -> Duration {
        let early = self.failures.min(EARLY_FAILURES);
        EARLY_BACKOFF_STEP * early
            + (LATE_BACKOFF_STEP * (self.failures - early)).min(LONGEST_LATE_BACKOFF)
    }
}

/// The peer that last gave part of a block which others had refused.
#[derive(Clone, Copy)]
struct Holder {
    slot: Slot,
    peer: ValidatorIndex,
    gave_at: Time,
}

pub(super) struct Requests {
    /// One for each need of the last two seconds; the walk that finds needs is bounded.
    attempts: BTreeMap<RequestKey, Attempt>,
    pub(super) peers: Peers,
    pace: RateLimiter,
    holder: Option<Holder>,
    /// The share of the packets asked for that arrive, when any do.
    delivery: f64,
}

impl Default for Requests {
    fn default() -> Self {
        let (attempts, peers, pace) = Default::default();
        Self { attempts, peers, pace, holder: None, delivery: INITIAL_DELIVERY }
    }
}

impl Requests {
    pub(super) fn is_open(&self, key: RequestKey) -> bool {
        self.attempts.contains_key(&key)
    }

    /// Whether an answer may be on its way.
    pub(super) fn is_awaited(&self, key: RequestKey) -> bool {
        self.attempts.get(&key).is_some_and(|attempt| !attempt.awaited.is_empty())
    }

    /// Whether the last try has brought no word at all.
    fn timed_out(&self, key: RequestKey) -> bool {
        self.attempts.get(&key).is_some_and(|attempt| attempt.awaited == attempt.asked)
    }

    pub(super) fn refusals(&self, key: RequestKey) -> u32 {
        self.attempts.get(&key).map_or(0, |attempt| attempt.refusals)
    }

    /// Failed tries and refusals, added up.
    fn setbacks(&self, key: RequestKey) -> u32 {
        self.attempts.get(&key).map_or(0, |attempt| attempt.failures + attempt.refusals)
    }

    pub(super) fn is_hopeless(&self, key: RequestKey) -> bool {
        self.setbacks(key) >= MAX_SETBACKS
    }

    /// How many shreds to ask for so that `lacking` arrive.
    pub(super) fn allow_for_loss(&self, lacking: usize) -> usize {
        (lacking as f64 / self.delivery).ceil() as usize
    }

    /// Asks for `key` if it is time to, and returns when to call again.
    pub(super) fn pursue(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        key: RequestKey,
        mut request: Request,
    ) -> Time {
        if let Some(attempt) = self.attempts.get(&key).filter(|attempt| env.now < attempt.retry_at)
        {
            return attempt.retry_at;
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
            Request::Headers { slot, .. } => {
                (slot, HEADERS_PER_ANSWER / HEADERS_PER_MESSAGE, HEDGE)
            }
            Request::Tail(slot)
            | Request::RelayMap(slot, _)
            | Request::Status { from: slot, .. } => (slot, 1, HEDGE),
        };
        let rate = env.link_rate.times(LINK_SHARE).min(MAX_RATE);
        if !self.pace.admit(env.now, rate.time_for(hedge * packets * MAX_DATAGRAM_BYTES), BURST) {
            return self.pace.drains_to(BURST / 2);
        }
        let mut attempt = self.attempts.remove(&key).unwrap_or_default();
        self.close(out, key, &mut attempt);

        let mut asked = Vec::from_iter(self.favourite(env, out, slot, hedge, &attempt));
        asked.extend((asked.len()..hedge).filter_map(|_| self.search(env, out, &mut attempt)));
        asked.sort();
        asked.dedup();
        let wait =
            asked.iter().map(|&peer| self.peers.timeout(peer)).min().unwrap_or(LONGEST_ATTEMPT);
        let (nonce, retry_at) = (out.nonce(env), env.now + wait + attempt.backoff());
        let request = Message::Request(nonce, request).encode();
        asked.iter().for_each(|&peer| out.send(env, peer, request.clone()));
        out.count_many(Counter::RepairRequests, asked.len());
        debug_assert!(asked.iter().all(|&peer| Some(peer) != env.me), "a node asked itself");
        let awaited = asked.clone();
        let (packets_asked, packets_got) = (packets, 0);
        let next =
            Attempt { nonce, awaited, asked, retry_at, packets_asked, packets_got, ..attempt };
        self.attempts.insert(key, next);
        retry_at
    }

    /// Learns what there is to learn from a try that did not meet its need.
    fn close(&mut self, out: &mut Outputs, key: RequestKey, attempt: &mut Attempt) {
        for &peer in &attempt.awaited {
            out.count(Counter::RepairTimeouts);
            self.peers.missed(peer);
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

    /// Who gets the first of a request's `hedge` places. Once found, a holder is mostly kept to.
    /// Until then, a refused block is asked of its leader, though not so often as to swamp it.
    fn favourite(
        &self,
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        hedge: usize,
        attempt: &Attempt,
    ) -> Option<ValidatorIndex> {
        if let Some(holder) = self.holder.filter(|holder| holder.slot == slot)
            && (hedge > 1 || out.rng.u8(..SKIP_HOLDER_ONE_IN) > 0)
        {
            return Some(holder.peer);
        }
        let leader = env.cluster.leader(slot);
        let one_in = (env.cluster.epoch(slot).members().len() / ASKERS_OF_LEADER).max(2);
        let is_due = attempt.refusals > 0 && out.rng.usize(..one_in) < hedge;
        (is_due && Some(leader) != env.me).then_some(leader)
    }

    /// The more a block has been refused, the further afield it is looked for.
    fn search(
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

    /// Notes one packet of an answer. Returns when the need is next due, if it is open.
    pub(super) fn got(&mut self, env: &Env, from: ValidatorIndex, key: RequestKey) -> Option<Time> {
        let attempt = self.attempts.get_mut(&key)?;
        if let Some(at) = attempt.awaited.iter().position(|&peer| peer == from) {
            attempt.awaited.swap_remove(at);
            self.peers.answered(from, env.now - attempt.nonce.time());
        }
        if attempt.asked.contains(&from) {
            attempt.packets_got += 1;
            let (RequestKey::Shreds(slot, _)
            | RequestKey::Headers(slot, _)
            | RequestKey::Tail(slot)) = key;
            if attempt.refusals > 0 || self.holder.is_some_and(|holder| holder.slot == slot) {
                self.holder = Some(Holder { slot, peer: from, gave_at: env.now });
            }
            // A peer that drips out an answer must not hold up the next try for long.
            attempt.retry_at =
                (env.now + STRAGGLER_TIMEOUT).min(attempt.nonce.time() + LONGEST_ATTEMPT);
        }
        Some(attempt.retry_at)
    }

    /// The need that `from` was asked about under `nonce`, unless its answer is over-long.
    pub(super) fn asked(&self, from: ValidatorIndex, nonce: Nonce) -> Option<RequestKey> {
        let (&key, attempt) = self.attempts.iter().find(|(_, attempt)| attempt.nonce == nonce)?;
        let within = attempt.packets_got < attempt.asked.len() * attempt.packets_asked;
        (within && attempt.asked.contains(&from)).then_some(key)
    }

    /// Notes that `from` has nothing. Returns when the need is next due.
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
        if attempt.awaited.is_empty() {
            attempt.retry_at = env.now + attempt.backoff();
        }
        Some(attempt.retry_at)
    }

    /// A set is whole. If it had a shred to spare, fewer extras will do.
    pub(super) fn met(&mut self, key: RequestKey) {
        if self.attempts.remove(&key).is_some_and(|a| a.packets_got < a.packets_asked) {
            self.delivery = (self.delivery + DELIVERY_RECOVERY).min(1.0);
        }
    }

    /// Forgets what has not been pursued lately.
    pub(super) fn sweep(&mut self, now: Time) {
        self.attempts.retain(|_, attempt| now < attempt.retry_at + ATTEMPT_LIFETIME);
        self.holder.take_if(|holder| now > holder.gave_at + PEER_AFFINITY);
    }
}
