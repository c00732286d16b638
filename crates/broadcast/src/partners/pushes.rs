//! Pushing shreds to the *wards*, which are the peers that have this node as a partner.
//!
//! Whatever reached this node could have reached a ward one hop later. So a status that comes a round trip after a set
//! was rebuilt here, and still lacks it, shows loss and not distance. The ward is then sent a *round* of the set, and
//! another whenever a status could have counted the last.
//!
//! Pushes take only what both links have spare. The wards take turns, and so do the leaders within each ward's turn. So
//! a ward that claims to lack everything, or a leader that starves its own block, takes only its own share.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::{IP_UDP_BYTES, Outputs, Priority};
use kestrel_link::rate_limiter::{Rate, RateLimiter};
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::packet::{Body, Route};
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_link::wire::status::{Need, Status};
use kestrel_shred::{CodedSet, PAYLOAD_BYTES, Slot, VerifiedShred};

use super::statuses::QUIET_PERIOD;
use crate::policy::{PROMISED_WITHIN, SEND_BY, UNKNOWN_ROUND_TRIP};
use crate::tree::pace;

/// How much longer than the direct hop a set may take to reach a ward by itself.
const GRACE: Duration = ms(10);
/// A round has this many shreds for each that is lacking, and a few more, since luck does not even out in few.
const SENT_FOR_ONE_LACKING: f64 = 1.3;
const EXTRA_SHREDS: usize = 3;
/// Partners that answer at the same time divide a first round, into at most this many parts since some will lack the set.
const MOST_PARTS: u64 = 3;
/// How far pushes may run ahead of the rate that the ward allows. It passes a policer.
const BURST: Duration = ms(2);
/// A ward that has been silent for this long has died, or has chosen another partner.
const WARD_LIFETIME: Duration = QUIET_PERIOD.saturating_mul(5);

/// A set's slot and number.
type Place = (Slot, u16);

/// A set that some ward may lack.
struct Kept {
    set: Arc<CodedSet>,
    leader: ValidatorIndex,
    since: Time,
}

/// One set's way to one ward, until the ward says that it has the set.
#[derive(Default)]
struct Push {
    /// When the set was rebuilt here, or its last shred was pushed.
    since: Time,
    /// What is left of the present round, and how many shreds all rounds have had.
    owed: usize,
    granted: usize,
    /// The indices that the ward had, and those that the present round has sent.
    held: ShredBitmap,
    sent: ShredBitmap,
}

impl Push {
    /// Begins a round, unless the ward has had enough to rebuild the set twice over. Each round is larger by all
    /// the earlier ones, so that a run of losses cannot take many.
    fn begin_round(&mut self, set: &CodedSet, need: Need, rivals: u8) {
        let shape = set.header().shape;
        let mut wanted = need.of(shape) as f64 * SENT_FOR_ONE_LACKING;
        if self.granted == 0 {
            wanted /= (u64::from(rivals) + 1).min(MOST_PARTS) as f64;
        }
        if need.held.is_none() {
            wanted *= shape.total() as f64 / (shape.recovery() + need.of(shape)) as f64;
        }
        let most = 2 * shape.data().max(shape.recovery());
        self.owed = (wanted as usize + EXTRA_SHREDS + self.granted).min(most - self.granted);
        self.granted += self.owed;
        self.sent = ShredBitmap::default();
    }

    /// Draws an index at random. Partners that went through the indices in order would catch up with each other, and
    /// then all send the same ones.
    fn next_shred(&mut self, now: Time, rng: &mut fastrand::Rng, set: &CodedSet) -> VerifiedShred {
        let shape = set.header().shape;
        let unsent =
            || shape.indices().filter(|&it| !self.held.contains(it) && !self.sent.contains(it));
        let index = unsent().nth(rng.usize(..unsent().count().max(1)));
        let index = index.unwrap_or_else(|| rng.usize(..shape.total()) as u8);
        self.sent.insert(index);
        (self.owed, self.since) = (self.owed - 1, now);
        set.shred(index)
    }
}

#[derive(Default)]
struct Ward {
    heard_at: Time,
    spare_mbit: u16,
    pace: RateLimiter,
    pushes: BTreeMap<Place, Push>,
    /// The rounds that are under way, for each leader in turn.
    rounds: VecDeque<(ValidatorIndex, VecDeque<Place>)>,
}

impl Ward {
    /// When its next shred may leave. The rate that it has allowed holds only until its next status is overdue.
    fn ready_at(&self, now: Time) -> Time {
        let is_waiting =
            !self.rounds.is_empty() && self.spare_mbit > 0 && now < self.heard_at + QUIET_PERIOD;
        if is_waiting { self.pace.drains_to(BURST) } else { Time::NEVER }
    }

    /// Takes the rounds that have nothing left to send out of the turns.
    fn drop_ended_rounds(&mut self) {
        self.rounds.retain_mut(|(_, places)| {
            places.retain(|place| self.pushes.get(place).is_some_and(|push| push.owed > 0));
            !places.is_empty()
        });
    }

    fn next_body(
        &mut self,
        now: Time,
        rng: &mut fastrand::Rng,
        kept: &BTreeMap<Place, Kept>,
    ) -> Option<Body> {
        let (leader, mut places) = self.rounds.pop_front()?;
        let push = self.pushes.get_mut(&places[0])?;
        let body =
            Body::Shred(Route::Push, push.next_shred(now, rng, &kept[&places[0]].set).into());
        places.pop_front_if(|_| push.owed == 0);
        self.rounds.extend((!places.is_empty()).then_some((leader, places)));
        let rate = Rate::mbit(self.spare_mbit.into());
        self.pace.charge(now, rate.time_for(body.wire_len() + IP_UDP_BYTES));
        Some(body)
    }
}

#[derive(Default)]
pub struct Pushes {
    /// A set stays for as long as a new ward may take to be heard, or while a ward lacks it up to [`PROMISED_WITHIN`].
    kept: BTreeMap<Place, Kept>,
    /// At most one for each member of the circle.
    wards: BTreeMap<ValidatorIndex, Ward>,
    /// The ward whose turn was the last.
    served: Option<ValidatorIndex>,
    /// Holds all pushes together to half of an ordinary link, whatever the wards say that they have room for.
    pace: RateLimiter,
    send_at: Option<Time>,
    sweep_at: Time,
}

impl Pushes {
    pub fn wake_at(&self) -> Time {
        let sweep_at = if self.kept.is_empty() { Time::NEVER } else { self.sweep_at };
        sweep_at.min(self.send_at.unwrap_or(Time::NEVER))
    }

    /// Keeps a set that has just been rebuilt.
    pub fn keep(&mut self, env: &Env, set: &Arc<CodedSet>) {
        let place @ (slot, _) = (set.header().slot, set.header().number);
        let is_of_use = env.cluster.settings().partners
            && env.cluster.settings().later_waves
            && env.now < env.schedule().end(slot) + SEND_BY
            && !self.kept.contains_key(&place);
        if is_of_use && let Some(leader) = env.cluster.index_of(&set.header().signer) {
            self.sweep_at = self.sweep_at.max(env.now);
            self.kept.insert(place, Kept { set: set.clone(), leader, since: env.now });
            for ward in self.wards.values_mut() {
                ward.pushes.insert(place, Push { since: env.now, ..Push::default() });
            }
        }
    }

    /// Ends the pushes that `status` shows to be needless, and begins the rounds that it shows to be due.
    pub(super) fn handle_status(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        round_trip: Duration,
        status: &Status,
    ) {
        let ward = self.wards.entry(from).or_insert_with(|| {
            let push =
                |(&place, it): (_, &Kept)| (place, Push { since: it.since, ..Push::default() });
            Ward { pushes: self.kept.iter().map(push).collect(), ..Ward::default() }
        });
        (ward.heard_at, ward.spare_mbit) = (env.now, status.spare_mbit);
        ward.pushes.retain(|&place, push| {
            let Some(need) = status.need(place.0, place.1) else { return true };
            let Kept { set, leader, .. } = &self.kept[&place];
            push.held = need.held.unwrap_or(push.held);
            if need.shreds > 0 && push.owed == 0 && env.now >= push.since + round_trip + GRACE {
                push.begin_round(set, need, status.rivals);
                match ward.rounds.iter_mut().find(|(it, _)| it == leader) {
                    Some((_, places)) => places.push_back(place),
                    None => ward.rounds.push_back((*leader, [place].into())),
                }
            }
            need.shreds > 0
        });
        ward.drop_ended_rounds();
        if ward.ready_at(env.now) < self.send_at.unwrap_or(Time::NEVER) {
            self.send_at = Some(ward.ready_at(env.now).max(env.now));
        }
    }

    /// Sends what the links have room for, one shred to each ward in turn.
    pub fn tick(&mut self, env: &Env, out: &mut Outputs) {
        if env.now >= self.sweep_at {
            self.sweep(env.now);
            // That is what honest leaders can send while a set is kept, and one block more.
            let blocks = PROMISED_WITHIN.div_duration_f64(env.schedule().pace()) + 1.0;
            let rule = env.cluster.settings().coding;
            let block_bytes =
                rule.sets(env.cluster.largest_block_bytes()) * rule.full().total() * PAYLOAD_BYTES;
            self.shrink_to((blocks * block_bytes as f64) as usize);
        }
        let slot = env.schedule().running(env.now).unwrap_or_default();
        let rate = pace::common_link(&env.cluster, slot).min(out.link_rate(env)).times(0.5);
        while let Some(index) = self.next_ward(env) {
            let is_ahead = self.pace.backlog(env.now) > BURST + env.lateness;
            self.send_at = is_ahead
                .then(|| self.pace.drains_to(BURST / 2))
                .or_else(|| out.link_busy_until(env, Priority::Spare));
            if self.send_at.is_some() {
                return;
            }
            self.served = Some(index);
            if let Some(body) = self
                .wards
                .get_mut(&index)
                .and_then(|it| it.next_body(env.now, &mut out.rng, &self.kept))
            {
                self.pace.charge(env.now, rate.time_for(body.wire_len() + IP_UDP_BYTES));
                out.send_bulk(env, index, body);
                out.count(Counter::PushedShreds);
            }
        }
        self.send_at = self.wards.values().map(|ward| ward.ready_at(env.now) + BURST / 2).min();
    }

    fn next_ward(&self, env: &Env) -> Option<ValidatorIndex> {
        let later = self.wards.range((self.served.map_or(Unbounded, Excluded), Unbounded));
        later
            .chain(&self.wards)
            .find(|(_, ward)| ward.ready_at(env.now) <= env.now + env.lateness)
            .map(|(&index, _)| index)
    }

    fn sweep(&mut self, now: Time) {
        self.sweep_at = now + QUIET_PERIOD / 2;
        self.wards.retain(|_, ward| now < ward.heard_at + WARD_LIFETIME);
        self.kept.retain(|place, kept| {
            let is_lacked = self.wards.values().any(|it| it.pushes.contains_key(place));
            now < kept.since + if is_lacked { PROMISED_WITHIN } else { UNKNOWN_ROUND_TRIP }
        });
    }

    /// Drops sets until the rest take no more than `room` bytes. The leader with the most gives up its oldest.
    pub fn shrink_to(&mut self, room: usize) {
        let bytes = |kept: &Kept| kept.set.header().shape.total() * PAYLOAD_BYTES;
        let mut held = BTreeMap::<_, usize>::new();
        self.kept.values().for_each(|it| *held.entry(it.leader).or_default() += bytes(it));
        while held.values().sum::<usize>() > room
            && let Some((&leader, most)) = held.iter_mut().max_by_key(|(_, it)| **it)
        {
            let oldest = self.kept.extract_if(.., |_, it| it.leader == leader).next();
            *most -= oldest.map_or(*most, |(_, it)| bytes(&it));
        }
        for ward in self.wards.values_mut() {
            ward.pushes.retain(|place, _| self.kept.contains_key(place));
            ward.drop_ended_rounds();
        }
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.wards.remove(&peer);
    }
}
