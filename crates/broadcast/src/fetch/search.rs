//! Looking beyond the usual peers for a block that they do not send (T5).
//!
//! A node's *usual peers* are the running epoch's members with stake or, while it follows, its upstreams.
//! A request that keeps failing is *stalled*. It goes on to the *outsiders* as well: the other members of
//! the kept epochs, and the guests that the node has lately greeted.
//! Whatever they send is checked against an id, so none of them need be trusted.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::policy::LONGEST_RUN_OF_LOSSES;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_shred::Slot;

use crate::fetch::want::Trust;
use kestrel_link::io::outputs::Outputs;

/// A stalled request goes to this many of the outsiders among the members, and to as many guests.
const ASKED_AT_ONCE: usize = 3;

/// Every node may lack the same block, and there may be few outsiders. So for each [`Trust`] a node turns
/// to them at most this often, and with at most one part in `PARTS_OF_PACE` of repair's pace.
const PERIOD: Duration = ms(100);
const BURST: Duration = ms(300);
const PARTS_OF_PACE: u32 = 4;

/// For this long after an outsider has sent something, it gets a copy of every request that is repeated.
const SOURCE_AFFINITY: Duration = ms(2000);

/// Guests are kept greeted for this long after they were last needed.
const GUESTS_LINGER: Duration = ms(30_000);

/// A stall is over once none of its requests has been sent for this long, which is more than any backoff.
const STALL_LIFETIME: Duration = ms(5000);

/// A node that lacks many blocks may not ask for the same one within that time, so a peer's word counts for longer.
const FORGOTTEN_LIFETIME: Duration = ms(10_000);

/// The operator is told of a stall that has lasted this long.
const TELL_AFTER: Duration = ms(10_000);

/// Whom the node is to greet, so that repair can ask them.
#[derive(Clone, Copy)]
pub struct Sought {
    pub upstreams: bool,
    /// Whether to greet the members' addresses too, and those from which datagrams come.
    pub anyone: bool,
    /// The outsider that has lately sent something.
    pub source: Option<ValidatorIndex>,
}

/// A run of stalled requests for a slot whose block the client or the store has named, in which no set of it
/// has come. One slot is watched at a time.
#[derive(Clone, Copy)]
struct Stall {
    slot: Slot,
    /// When the first was sent, and the latest.
    since: Time,
    latest: Time,
}

#[derive(Default)]
pub struct Search {
    /// The guests that may be asked.
    pub(super) guests: Vec<ValidatorIndex>,
    /// The outsider that last sent something, and when.
    source: Option<(ValidatorIndex, Time)>,
    /// By [`Trust`], so that a leader's made-up blocks cannot use up the turns of a named one.
    turns: [RateLimiter; 4],
    needs_upstreams_until: Time,
    stall: Option<Stall>,
    /// The latest stall whose slot a peer has said it has forgotten. Its `latest` is when one last said so.
    forgotten: Option<Stall>,
}

impl Search {
    /// The outsider that is sending blocks now.
    pub(super) fn source(&self, now: Time) -> Option<ValidatorIndex> {
        self.source.filter(|&(_, at)| now < at + SOURCE_AFFINITY).map(|(peer, _)| peer)
    }

    /// Notes a stalled request, each copy of which takes `cost` of repair's pace. Returns the outsiders
    /// that get it too. `turn` is its place among the members.
    pub(super) fn widen(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (slot, trust): (Slot, Trust),
        cost: Duration,
        turn: &mut Option<usize>,
    ) -> Vec<ValidatorIndex> {
        let now = env.now;
        if trust >= Trust::Parent {
            self.needs_upstreams_until = now + GUESTS_LINGER;
        }
        if trust.is_named() && self.stall(now).is_none_or(|stall| stall.slot == slot) {
            let since = self.stall(now).map_or(now, |stall| stall.since);
            self.stall = Some(Stall { slot, since, latest: now });
        }
        let kind = trust.min(Trust::Asked) as usize;
        if self.turns[kind].backlog(now) > BURST {
            return Vec::new();
        }
        let mut asked = members(env, out, slot, turn);
        let guests = Vec::from_iter(self.guests.iter().filter(|&&it| !out.is_usual(env, it)));
        asked.extend(out.rng.choose_multiple(guests, ASKED_AT_ONCE));
        asked.extend(self.source.map(|(peer, _)| peer));
        self.turns[kind].charge(now, PERIOD.max(cost * asked.len() as u32 * PARTS_OF_PACE));
        asked
    }

    /// Notes that repair's pace has become so many `times` as fast.
    pub(super) fn speed_up(&mut self, now: Time, times: f64) {
        self.turns.iter_mut().for_each(|it| it.speed_up(now, times));
    }

    /// Notes that an outsider has sent part of what it was asked for.
    pub(super) fn note_source(&mut self, now: Time, peer: ValidatorIndex) {
        self.source = Some((peer, now));
    }

    /// Notes that a set of `slot` has been fetched.
    pub(super) fn note_progress(&mut self, slot: Slot) {
        self.stall.take_if(|stall| stall.slot == slot);
        self.forgotten.take_if(|stall| stall.slot == slot);
    }

    fn stall(&self, now: Time) -> Option<Stall> {
        self.stall.filter(|stall| now < stall.latest + STALL_LIFETIME)
    }

    fn stall_longer_than(&self, now: Time, least: Duration) -> Option<Stall> {
        self.stall(now).filter(|stall| stall.latest - stall.since >= least)
    }

    pub fn sought(&self, now: Time) -> Sought {
        Sought {
            upstreams: now < self.needs_upstreams_until,
            anyone: self.stall_longer_than(now, LONGEST_RUN_OF_LOSSES).is_some(),
            source: self.source.filter(|&(_, at)| now < at + GUESTS_LINGER).map(|(peer, _)| peer),
        }
    }

    /// The slot whose stall is being timed. The search goes no further unless requests for it go on.
    pub fn watched(&self, now: Time) -> Option<Slot> {
        self.stall(now).map(|stall| stall.slot)
    }

    /// The slot of a named block that nobody has sent for a long time.
    pub fn unserved(&self, now: Time) -> Option<Slot> {
        self.stall_longer_than(now, TELL_AFTER).map(|stall| stall.slot)
    }

    pub(super) fn note_forgotten(&mut self, now: Time, slot: Slot) {
        let mut known = self.forgotten(now).into_iter().chain(self.stall);
        if let Some(stall) = known.find(|it| it.slot == slot) {
            self.forgotten = Some(Stall { latest: now, ..stall });
        }
    }

    fn forgotten(&self, now: Time) -> Option<Stall> {
        self.forgotten.filter(|it| now < it.latest + FORGOTTEN_LIFETIME)
    }

    /// The slot of such a block, if peers go on saying that they have forgotten it.
    pub fn forgotten_by_peers(&self, now: Time) -> Option<Slot> {
        self.forgotten(now).filter(|it| it.latest - it.since >= TELL_AFTER).map(|it| it.slot)
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.source.take_if(|&mut (source, _)| source == peer);
        self.guests.retain(|&guest| guest != peer);
    }
}

/// The next outsiders in turn among the members of the kept epochs. Those may be very many, so one is
/// drawn by stake from the slot's own epoch as well, and one from the latest.
fn members(
    env: &Env,
    out: &mut Outputs,
    slot: Slot,
    turn: &mut Option<usize>,
) -> Vec<ValidatorIndex> {
    // Every node may be repeating this for a block that was never sent, and most clusters have no outsiders.
    if !out.is_following()
        && env.cluster.epoch_at(env.now).staked().len() == env.cluster.keys().len()
    {
        return Vec::new();
    }
    // Members do not hear a node that no epoch lists.
    let is_outsider = |out: &Outputs, peer| {
        env.me.is_some_and(|me| me != peer)
            && !out.is_usual(env, peer)
            && env.cluster.hears(peer, env.now)
    };
    let mut all = Vec::from_iter(env.cluster.known().filter(|&peer| is_outsider(out, peer)));
    if all.len() > ASKED_AT_ONCE {
        let first = turn.unwrap_or_else(|| out.rng.usize(..all.len())) % all.len();
        *turn = Some(first + ASKED_AT_ONCE);
        all.rotate_left(first);
        all.truncate(ASKED_AT_ONCE);
        let epochs = [slot, Slot(u64::MAX)].map(|slot| env.cluster.epoch(slot));
        let drawn = epochs.map(|epoch| epoch.by_stake(out.rng.u128(..)));
        all.extend(drawn.into_iter().filter(|&peer| is_outsider(out, peer)));
    }
    all
}
