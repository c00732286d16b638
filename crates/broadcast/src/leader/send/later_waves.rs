//! The later waves: the one way in which a leader sends more (L3).
//!
//! From its first set on, the leader asks its [`Audience`] every few milliseconds who needs more shreds. It
//! signs a relay map for those members, and sends the next indices of the sets that they lack through heads
//! from the whole world, at the pace that the common link has spare. A member that has less to spare sits
//! waves out, and slows nobody else down.

use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::Time;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_shred::SecretKey;

use super::audience::{Audience, Demand, Urgency};
use super::batch::{Run, Wave};
use super::first_wave::SentSet;
use super::progress::shreds_for;
use crate::leader::routing;
use crate::policy::{REVIEW_PERIOD, WAVE_SPACING, WAVES_END_AFTER};
use crate::relay::maps::RelayMaps;

/// So many relay maps are kept for after the first wave, however long that lasts.
const WAVES_AFTER_THE_FIRST: usize =
    (WAVES_END_AFTER.as_millis() / WAVE_SPACING.as_millis()) as usize;
const _: () = assert!(
    WAVES_AFTER_THE_FIRST + 400 / WAVE_SPACING.as_millis() as usize <= RelayMapId::LATER_WAVES
);

/// The wave whose map was signed last.
struct Current {
    wave: Wave,
    /// Their ranks, rising.
    recipients: Vec<usize>,
    /// When the next map may be signed.
    lasts_until: Time,
    /// By set number: how many indices have gone down its trees. A head relays each index once (R2).
    indices_sent: Vec<usize>,
}

pub(in crate::leader) struct LaterWaves {
    pub(in crate::leader) audience: Audience,
    review_at: Time,
    /// When the urgency was last worked out while shreds were held up.
    ranked_at: Time,
    /// When the last of the shreds that have been queued will have left.
    sent_by: Time,
    /// How many have been begun.
    waves: usize,
    current: Option<Current>,
    /// As of the last review.
    pub(in crate::leader) urgency: Urgency,
}

impl LaterWaves {
    pub(in crate::leader) fn new(audience: Audience) -> Self {
        Self {
            audience,
            review_at: Time(0),
            ranked_at: Time(0),
            sent_by: Time(0),
            waves: 0,
            current: None,
            urgency: Urgency::Usual,
        }
    }

    pub(in crate::leader) fn drop_queued(&mut self) {
        self.current = None;
    }

    /// Whether shreds are still queued that should have left by now.
    pub(in crate::leader) fn is_behind(&self, now: Time) -> bool {
        now > self.sent_by && self.current.as_ref().is_some_and(|it| !it.wave.is_sent())
    }

    /// Reviews and sends whatever is due. Returns when to go on, unless the waves are over.
    pub(in crate::leader) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (key, maps): (&SecretKey, &mut RelayMaps),
        pace: &mut RateLimiter,
        sets: &mut [SentSet],
    ) -> Option<Time> {
        if !env.cluster.settings().later_waves
            || env.now >= self.audience.first_wave_ended + WAVES_END_AFTER
        {
            // Whatever is still queued would keep the block's sets in memory.
            self.current = None;
            return None;
        } else if let Some(go_on) = self.send(env, out, pace) {
            self.rank_while_held_up(env, out, sets);
            return Some(go_on);
        } else if env.now < self.review_at {
            return Some(self.review_at);
        }

        // Until a new map may be signed, only the current wave's recipients can be sent more.
        let (slot, may_sign) = (self.audience.slot, self.may_sign(env.now));
        let current = self.current.as_ref().map_or(&[][..], |it| &it.recipients);
        let is_reachable = |rank| may_sign || current.binary_search(&rank).is_ok();
        let observations = out.peers.observations(env.now, env.cluster.epoch(slot));
        let Demand { ranks, sets: wanted, urgency } =
            self.audience.review(env, &observations, sets, is_reachable);
        self.urgency = urgency;
        if ranks.is_empty() {
            self.review_at = env.now + REVIEW_PERIOD;
            // The last resort pauses between its rounds.
            let is_over = self.audience.is_last_resort(env.now)
                && env.now >= self.sent_by + WAVE_SPACING
                && !self.audience.progress.iter().any(|it| it.is_awaited(env.now, sets.len()));
            return (!is_over).then_some(self.review_at);
        }

        if may_sign {
            let avoided = goes_by_stake(self.waves).then_some(&self.audience.demoted[..]);
            let map = routing::later_wave_map(&observations, avoided, |rank| {
                ranks.binary_search(&rank).is_ok()
            });
            out.count(Counter::LaterWaves);
            out.count_many(Counter::LaterWaveRecipients, ranks.len());
            let wave = Wave::through_heads(
                env,
                out,
                (key, maps),
                (slot, RelayMapId::later_wave(self.waves)),
                &map,
                self.audience.time_per_shred,
            );
            let (lasts_until, indices_sent) = (env.now + WAVE_SPACING, Vec::new());
            self.current = Some(Current { wave, recipients: ranks, lasts_until, indices_sent });
            self.waves += 1;
        }
        self.queue(env, sets, &wanted);
        // What was queued may all be sent at once, and the next review is then due in this same tick.
        self.tick(env, out, (key, maps), pace, sets)
    }

    /// Keeps the urgency up to date while queued shreds wait for the link, since it decides whether they go on waiting.
    fn rank_while_held_up(&mut self, env: &Env, out: &Outputs, sets: &[SentSet]) {
        if env.now >= self.sent_by.max(self.ranked_at) + REVIEW_PERIOD {
            let epoch = env.cluster.epoch(self.audience.slot);
            let observations = out.peers.observations(env.now, epoch);
            self.urgency = self.audience.review(env, &observations, sets, |_| true).urgency;
            self.ranked_at = env.now;
        }
    }

    fn send(&mut self, env: &Env, out: &mut Outputs, pace: &mut RateLimiter) -> Option<Time> {
        self.current.as_mut()?.wave.send(env, out, pace)
    }

    fn may_sign(&self, now: Time) -> bool {
        let kept =
            if self.audience.first_wave_ended == Time::NEVER { WAVES_AFTER_THE_FIRST } else { 0 };
        self.waves + kept < RelayMapId::LATER_WAVES
            && self.current.as_ref().is_none_or(|it| now >= it.lasts_until)
    }

    /// Queues the next indices of the wanted sets: so few that the next review is not held up for long.
    fn queue(&mut self, env: &Env, sets: &mut [SentSet], wanted: &[bool]) {
        let current = self.current.as_mut().expect("a wave has the recipients");
        let row = wanted.iter().filter(|&&it| it).count();
        let time_per_row = self.audience.time_per_shred * row as u32;
        let rooms =
            current.recipients.iter().map(|&rank| self.audience.progress[rank].room(env.now));
        let most = rooms.max().unwrap_or(0).div_ceil(row.max(1)).min(shreds_for(0));
        let count = ((2 * REVIEW_PERIOD).div_duration_f64(time_per_row).ceil() as usize).min(most);
        self.sent_by = env.now + time_per_row * count as u32;
        current.indices_sent.resize(sets.len(), 0);
        let mut runs = Vec::new();
        for (number, set) in sets.iter_mut().enumerate().filter(|&(number, _)| wanted[number]) {
            let count = count.min(set.coded.header().shape.total() - current.indices_sent[number]);
            if count == 0 {
                continue;
            }
            runs.push(Run { set: set.coded.clone(), first: set.indices_sent, count });
            set.indices_sent += count;
            current.indices_sent[number] += count;
            for &rank in &current.recipients {
                self.audience.progress[rank].note_served(number, count, self.sent_by);
                self.audience.progress[rank].charge(env.now, count);
            }
        }
        if runs.is_empty() {
            // This wave has carried all of those sets, so they must wait for the heads of the next.
            self.review_at = env.now + REVIEW_PERIOD;
        }
        current.wave.push(runs, false);
    }
}

/// Whether the later wave that has this many before it draws its heads by stake, or equally from all keys.
pub(in crate::leader) fn goes_by_stake(earlier: usize) -> bool {
    earlier.is_multiple_of(2)
}
