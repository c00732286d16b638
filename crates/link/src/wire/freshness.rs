//! Judging the nonces of peers, so that no probe or request is answered twice (T4), and no vote delivered twice (V2).
//!
//! A process remembers the recent nonces, and refuses old ones. It knows nothing of those that an
//! earlier process answered, and neither its wall clock nor a peer's can rule them out. So nonces are
//! times on a [`ProcessClock`], which starts at random. A peer that does not know it is told, and asks again.
//!
//! Where slots follow the clock, the first process on a disk also takes wall times, until its wall
//! clock steps. That saves each pair of nodes a round trip. A vote is never taken by wall time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_shred::{PublicKey, Slot};
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::Outputs;
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, WallOffset, ms};
use crate::wire::message::Message;
use crate::wire::nonce::{Nonce, ProcessClock};

/// A nonce is refused if it is further than this from the present.
pub(crate) const FRESHNESS: Duration = ms(30_000);

/// A peer whose nonce is further ahead than this is told the time.
const FURTHEST_AHEAD: Duration = ms(1000);

/// A smaller change of the wall clock's offset may be an error in reading it, and is ignored.
const LEAST_STEP: Duration = ms(100);

/// How many places out of order a peer's requests may arrive, once they are over a second old.
const NONCES_PER_PEER: usize = 64;

/// The most nonces of one peer that are remembered beyond its window.
const MAX_RECENT: usize = 1024;

/// A nonce that is younger than this may be ahead of others that are still on their way.
const LONGEST_TRANSIT: Duration = ms(1000);

/// A peer is told the time as often as it may have probes answered, even while the link is busy.
const TELLING_COST: Duration = ms(10);
const TELLING_BURST: Duration = ms(1000);

/// What one peer has used, in this node's monotonic time.
struct Used {
    /// The transport key under which it did.
    key: PublicKey,
    probes: SeenNonces<0>,
    requests: SeenNonces<NONCES_PER_PEER>,
    votes: SeenNonces<NONCES_PER_PEER>,
    told: RateLimiter,
}

impl Used {
    fn latest(&self) -> Time {
        self.probes.latest().max(self.requests.latest()).max(self.votes.latest())
    }
}

pub struct Freshness {
    pub(crate) clock: ProcessClock,
    takes_wall_times: bool,
    /// The wall clock's offset when the first wall time was judged.
    first_offset: Option<WallOffset>,
    /// The peers that have asked lately; at most one entry for each validator and guest.
    peers: FxHashMap<ValidatorIndex, Used>,
    /// The latest nonce of each key that was forgotten while that was fresh, since the key may come back
    /// under another index. The budget for greetings bounds it.
    departed: BTreeMap<PublicKey, Time>,
}

impl Freshness {
    pub fn new(env: &Env, clock: ProcessClock) -> Self {
        Self {
            clock,
            takes_wall_times: env.schedule().clocks_agree(),
            first_offset: None,
            peers: FxHashMap::default(),
            departed: BTreeMap::new(),
        }
    }

    pub fn note_earlier_process(&mut self) {
        self.takes_wall_times = false;
    }

    /// Lets any message pass but a probe, a request, a vote or a `Follow` that may have been taken before.
    pub fn admit(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        message: &Message,
    ) -> Result<(), DropReason> {
        let (Message::Request(nonce, _)
        | Message::Vote(nonce, ..)
        | Message::Probe(nonce, _)
        | Message::AskLag(nonce)
        | Message::Wish(nonce, _)
        | Message::Book(nonce, _)
        | Message::Follow(nonce, _)
        | Message::AskDecided(nonce)
        | Message::AskEpoch(nonce, _)
        | Message::PathProbe(nonce, _)) = *message
        else {
            return Ok(());
        };
        let time = match *message {
            Message::Vote(_, process, _) => {
                self.process_time(env, nonce).filter(|_| process == self.clock.process)
            }
            _ => self.time_of(env, nonce)?,
        };
        if let Some(time) = time {
            let used = self.used(env, out, peer);
            let is_new = match message {
                Message::Request(..) | Message::Book(..) => used.requests.admit(env.now, time),
                Message::Vote(..) => used.votes.admit(env.now, time),
                _ => used.probes.admit(env.now, time),
            };
            if !is_new {
                return Err(DropReason::Replayed);
            } else if time <= env.now + FURTHEST_AHEAD {
                return Ok(());
            }
        }
        // Replays cannot be told from a peer that has just started, so they must not use up its answers.
        let answer = Message::Clock(nonce, self.clock.tell(env.now), self.clock.process);
        if self.used(env, out, peer).told.admit(env.now, TELLING_COST, TELLING_BURST) {
            out.answer_at_any_address(env, peer, &answer);
        } else if out.link_is_spare_at(env) <= env.now {
            out.send_message(env, peer, &answer);
        }
        Err(DropReason::Replayed)
    }

    /// The fresh monotonic time that `nonce` stands for; `None` if its sender must be told the time.
    fn time_of(&mut self, env: &Env, nonce: Nonce) -> Result<Option<Time>, DropReason> {
        if !nonce.is_wall_time() || !env.schedule().clocks_agree() {
            return Ok(self.process_time(env, nonce));
        }
        let offset = env.cluster.clock().wall;
        let first = *self.first_offset.get_or_insert(offset);
        self.takes_wall_times &= first.distance(offset) < LEAST_STEP;
        // Under another offset a nonce that has been seen would stand for another time.
        let time = if self.takes_wall_times { first } else { offset }.to_monotonic(nonce.time());
        if !is_fresh(env, time) || time < env.started {
            return Err(DropReason::Replayed);
        }
        // A process whose disk is lost may have answered nonces that were ahead of this one's start.
        let is_after_others = time > env.started + FURTHEST_AHEAD
            || env.started <= env.cluster.clock().start(Slot(0));
        Ok((self.takes_wall_times && is_after_others).then_some(time))
    }

    fn process_time(&self, env: &Env, nonce: Nonce) -> Option<Time> {
        self.clock.time(nonce).filter(|&time| is_fresh(env, time))
    }

    fn used(&mut self, env: &Env, out: &Outputs, peer: ValidatorIndex) -> &mut Used {
        self.peers.entry(peer).or_insert_with(|| {
            let guest = out.guests().get(peer);
            let key = guest.map_or_else(|| *env.cluster.transport_key(peer), |guest| guest.key);
            let floor = self.departed.get(&key).copied().unwrap_or_default();
            let (probes, requests) = (SeenNonces::above(floor), SeenNonces::above(floor));
            let votes = SeenNonces::above(floor);
            Used { key, probes, requests, votes, told: RateLimiter::default() }
        })
    }

    pub fn forget_peer(&mut self, now: Time, peer: ValidatorIndex) {
        if let Some(used) = self.peers.remove(&peer) {
            let latest = self.departed.entry(used.key).or_default();
            *latest = used.latest().min(now + FURTHEST_AHEAD).max(*latest);
        }
    }

    /// Forgets the peers whose nonces are all too old to be replayed.
    pub fn sweep(&mut self, now: Time) {
        self.departed.retain(|_, latest| now <= *latest + FRESHNESS);
        self.peers.retain(|_, used| {
            now <= used.latest() + FRESHNESS || !used.told.backlog(now).is_zero()
        });
    }
}

fn is_fresh(env: &Env, time: Time) -> bool {
    (env.now - FRESHNESS..=env.now + FRESHNESS).contains(&time)
}

/// The nonces that one peer has used. They may arrive out of order by up to `WINDOW` places.
///
/// Recent and future nonces are remembered one by one, and do not push others out of the window.
/// Otherwise a peer whose clock was briefly ahead would be refused until the true time caught up.
struct SeenNonces<const WINDOW: usize> {
    /// Every nonce up to this one counts as seen.
    floor: Time,
    /// At most `WINDOW` and [`MAX_RECENT`] together.
    above_floor: BTreeSet<Time>,
}

impl<const WINDOW: usize> SeenNonces<WINDOW> {
    fn above(floor: Time) -> Self {
        Self { floor, above_floor: BTreeSet::new() }
    }

    fn latest(&self) -> Time {
        self.above_floor.last().copied().unwrap_or(self.floor)
    }

    /// Notes `nonce`, and says whether it has not been seen.
    fn admit(&mut self, now: Time, nonce: Time) -> bool {
        self.raise_floor(now - LONGEST_TRANSIT);
        let is_full = self.above_floor.len() >= WINDOW + MAX_RECENT;
        let all_are_ahead = nonce > now && self.above_floor.first() > Some(&now);
        if nonce <= self.floor || (is_full && all_are_ahead) || !self.above_floor.insert(nonce) {
            return false;
        }
        if is_full && let Some(oldest) = self.above_floor.pop_first() {
            self.floor = oldest;
        }
        true
    }

    /// Forgets all but the latest `WINDOW` of the nonces up to `limit`.
    fn raise_floor(&mut self, limit: Time) {
        if let Some(&floor) = self.above_floor.range(..=limit).nth_back(WINDOW) {
            self.floor = floor;
            while self.above_floor.pop_first() != Some(floor) {}
        }
    }
}
