//! A node's *lag*, which is how long datagrams queue on their way to it, and who *stands out* by it (O5).
//!
//! A node that queues looks like one that loses, but sending it more only makes it later. So it adds its lag to every
//! answer to a probe or a wish, and leaders and leaves give no duty to a member that lags far more than most.
//!
//! A node cannot tell by itself whether it alone lags, or all do. So while it lags it asks *witnesses*. It draws them by
//! stake, and so liars gain nothing by making themselves heard. A node that does not lag sends nothing of all this.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::cluster::epoch::{Epoch, ValidatorIndex, weighted_quantile};
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::law::FRESH_FOR;
use crate::policy::STANDING_QUEUE;
use crate::time::{Time, ms};
use crate::wire::message::Message;
use crate::wire::nonce::Nonce;

/// A node tells its greatest lag of this long, since its queue drains as soon as it is spared its duty.
const PEAK_LIFETIME: Duration = ms(5000);
/// A period's lag holds for this long, unless another period ends.
const READING_LIFETIME: Duration = ms(500);
/// A longer route or a stall raises the delay in one step. A queue raises it by this much twice within this time, and then
/// goes on moving as much.
const STEPS: (Duration, Duration) = (ms(12), ms(2000));
/// A node that lags asks so many witnesses in this time. It asks them all at once, since its queues are still short.
const WITNESSES: (usize, Duration) = (10, ms(1000));
/// It waits this long for their first answer, and then asks them again.
const PATIENCE: Duration = ms(150);
/// Among so few members with stake no node has a lag. None of them can be spared, and jitter sways the median of their flows.
const MOST_INDISPENSABLE: usize = 8;
/// Queues are about if members with this share of the voice lag.
const SOME: f64 = 0.05;

/// A lag stands out if it is this many times the usual one. Where all are overloaded, bursts make one node's twice another's.
const FAR: u32 = 4;

fn far_exceeds(lag: Duration, usual: Duration) -> bool {
    lag > (FAR * usual).max(2 * STANDING_QUEUE)
}

/// A question to a witness.
struct Question {
    witness: ValidatorIndex,
    nonce: Nonce,
    /// This node's peak when it asked. An overload of all would raise a later one beyond every answer.
    own: Duration,
    answer: Option<Duration>,
    /// Whether it was among the first. Their witnesses may not yet have noticed the same queue, so later answers replace them.
    is_early: bool,
}

#[derive(Default)]
pub struct Lags {
    /// The inward delay in each period of the latest [`PEAK_LIFETIME`], and the lag that it showed. The newest is first.
    periods: VecDeque<(Time, Duration, Duration)>,
    /// Those of the latest [`PEAK_LIFETIME`], in order.
    questions: VecDeque<Question>,
    ask_at: Time,
    /// For each member, the latest probe or wish that it has answered, and the peak that it then told.
    told: FxHashMap<ValidatorIndex, (Nonce, Duration)>,
    /// Nobody has told of a lag that counts beyond this time.
    calm_from: Time,
    /// The witnesses' median, and whether at least half of them have lagged under half as long as this node.
    usual: Duration,
    is_alone: bool,
    /// The same for a part in [`FAR`]. Both go by this node's delay when it asked, since theirs may have grown as much since.
    is_far: bool,
}

/// This node.
impl Lags {
    /// How long datagrams now queue on their way to this node. It is zero unless that is a standing queue.
    pub fn own(&self, now: Time) -> Duration {
        let latest = self.periods.front().filter(|it| now < it.0 + READING_LIFETIME);
        latest.map_or(Duration::ZERO, |it| it.2)
    }

    /// The most that this has lately been.
    pub fn peak(&self, now: Time) -> Duration {
        let recent = self.periods.iter().filter(|it| now < it.0 + PEAK_LIFETIME);
        recent.map(|it| it.2).max().unwrap_or_default()
    }

    /// The peak that it tells. A delay that most witnesses share is the routes', or an overload of all, which is for the law.
    fn told(&self, now: Time) -> Duration {
        if self.is_alone { self.peak(now) } else { Duration::ZERO }
    }

    /// Whether this node has lately lagged far more than most of the stake.
    pub fn has_stood_out(&self, now: Time) -> bool {
        self.is_far && far_exceeds(self.peak(now), self.usual)
    }

    /// Whether it does so now.
    pub fn stands_out(&self, now: Time) -> bool {
        self.is_far && far_exceeds(self.own(now), self.usual)
    }

    /// By how much this node's lag now exceeds the usual one.
    pub fn excess(&self, now: Time) -> Duration {
        self.own(now).saturating_sub(self.usual)
    }

    /// Returns whether the delay is a lag, or may be the beginning of one.
    fn note_period(&mut self, now: Time, delay: Duration) -> bool {
        let was_queue = !self.own(now).is_zero();
        self.periods.retain(|it| now < it.0 + PEAK_LIFETIME);
        self.periods.push_front((now, delay, Duration::ZERO));
        let steps = self.periods.iter().zip(self.periods.iter().skip(1));
        let steps = steps.filter(|(later, earlier)| {
            let step = if was_queue {
                later.1.abs_diff(earlier.1)
            } else {
                later.1.saturating_sub(earlier.1)
            };
            now < later.0 + STEPS.1 && step > STEPS.0
        });
        if delay > STANDING_QUEUE && steps.count() > 1 {
            self.periods[0].2 = delay;
        }
        let is_new = self.periods.get(1).is_some_and(|it| it.1 <= STANDING_QUEUE);
        delay > STANDING_QUEUE && (is_new || !self.periods[0].2.is_zero())
    }

    /// The greatest delay of late, whatever its cause. A witness tells that, since a queue takes periods to show itself.
    fn longest_delay(&self, now: Time) -> Duration {
        let recent = self.periods.iter().filter(|it| now < it.0 + PEAK_LIFETIME);
        recent.map(|it| it.1).max().unwrap_or_default()
    }

    /// Weighs the witnesses' answers. The longer a node's queues are, the later those come. So it goes by the first, and
    /// stands out even without any if its delay goes on growing, which that of a longer route does not.
    fn judge(&mut self, now: Time) {
        while self.questions.pop_front_if(|it| now >= it.nonce.time() + PEAK_LIFETIME).is_some() {}
        if self.questions.iter().any(|it| !it.is_early && it.answer.is_some()) {
            self.questions.retain(|it| !it.is_early);
        }
        let answers = || self.questions.iter().filter_map(|it| Some((it.own, it.answer?)));
        let median = weighted_quantile(answers().map(|it| (it.1, 1)), 2);
        self.usual = median.unwrap_or_default();
        let is_overdue = |it: &Question| now >= it.nonce.time() + PATIENCE;
        let is_growing = self.periods.get(1).is_some_and(|it| self.periods[0].1 > it.1 + STEPS.0);
        let is_unheard =
            self.questions.front().is_some_and(is_overdue) && (is_growing || self.is_alone);
        let exceeds_half = |times: u32| {
            let exceeded = answers().filter(|&(own, theirs)| own > times * theirs).count();
            median.map_or(is_unheard, |_| 2 * exceeded >= answers().count())
        };
        (self.is_alone, self.is_far) = (exceeds_half(2), exceeds_half(FAR));
    }
}

/// The other members.
impl Lags {
    /// The peak that `peer` told in its latest answer, however long ago that was.
    pub fn last_told_by(&self, peer: ValidatorIndex) -> Duration {
        self.told.get(&peer).map_or(Duration::ZERO, |it| it.1)
    }

    /// The ranks of the members of `epoch` that stand out, rising. They have under half of the voice that has been heard.
    pub fn laggards(&self, env: &Env, epoch: &Epoch) -> Vec<usize> {
        if env.now >= self.calm_from {
            return Vec::new();
        }
        let heard = self.heard(env, epoch);
        let median =
            weighted_quantile(heard.iter().map(|it| (Reverse(it.1), (it.2 * 1e9) as u64)), 2);
        let usual = median.unwrap_or_default().0.max(self.usual);
        heard.iter().filter(|it| far_exceeds(it.1, usual)).map(|it| it.0).collect()
    }

    /// Whether this node or some of the members lag more than most, so that what is missing may only be late.
    pub fn are_queues_about(&self, env: &Env, epoch: &Epoch) -> bool {
        let lagging = || self.heard(env, epoch).into_iter().filter(|it| !it.1.is_zero());
        !self.told(env.now).is_zero()
            || (env.now < self.calm_from && lagging().map(|it| it.2).sum::<f64>() > SOME)
    }

    /// The rank, peak and weight of this node and of each member with stake that has lately answered. They stand in for the
    /// others evenly, so that a rich one does not outweigh a small sample.
    fn heard(&self, env: &Env, epoch: &Epoch) -> Vec<(usize, Duration, f64)> {
        let heard = epoch.staked().iter().enumerate().filter_map(|(rank, member)| {
            let peak = match Some(member.index) == env.me {
                true => self.told(env.now),
                false => {
                    self.told.get(&member.index).filter(|it| env.now < it.0.time() + FRESH_FOR)?.1
                }
            };
            Some((rank, peak, epoch.voice(rank)))
        });
        let mut heard = Vec::from_iter(heard);
        let part = (1.0 - heard.iter().map(|it| it.2).sum::<f64>()) / heard.len() as f64;
        heard.iter_mut().for_each(|it| it.2 += part);
        heard
    }

    /// Notes the genuine answer to a probe or a wish. Its sender does not lag, unless it goes on to say so.
    pub(crate) fn note_answer(&mut self, from: ValidatorIndex, nonce: Nonce) {
        let told = self.told.entry(from).or_insert((nonce, Duration::ZERO));
        if nonce.time() > told.0.time() {
            *told = (nonce, Duration::ZERO);
        }
    }

    /// Takes the `peak` of a member, and returns whether its `nonce` is that of a question or of the latest answer.
    pub(crate) fn note_told(&mut self, from: ValidatorIndex, nonce: Nonce, peak: Duration) -> bool {
        let is_it = |it: &&mut Question| (it.witness, it.nonce) == (from, nonce);
        if let Some(question) = self.questions.iter_mut().rev().find(is_it) {
            question.answer = Some(peak);
            return true;
        }
        let Some(told) = self.told.get_mut(&from).filter(|it| it.0 == nonce) else { return false };
        told.1 = peak;
        if !peak.is_zero() {
            self.calm_from = self.calm_from.max(nonce.time() + FRESH_FOR);
        }
        true
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.told.remove(&peer);
        self.questions.retain(|it| it.witness != peer);
    }
}

impl Outputs {
    /// Takes the delay of the period that the law has just ended, and asks witnesses if that is a lag.
    pub fn measure_lag(&mut self, env: &Env) {
        let are_many = env.cluster.epoch_at(env.now).staked().len() > MOST_INDISPENSABLE;
        if let Some(delay) = self.law.inward_delay().filter(|_| are_many) {
            self.note_delay(env, delay);
        }
    }

    fn note_delay(&mut self, env: &Env, delay: Duration) {
        let epoch = env.cluster.epoch_at(env.now);
        let is_suspect = self.lags.note_period(env.now, delay);
        self.lags.judge(env.now);
        self.count_many(Counter::LaggingPeriods, usize::from(!self.lags.own(env.now).is_zero()));
        if !is_suspect || env.now < self.lags.ask_at || !env.is_member() {
            return;
        }
        let is_early = self.lags.questions.is_empty();
        self.lags.ask_at = env.now + if is_early { PATIENCE } else { WITNESSES.1 };
        for _ in 0..WITNESSES.0 {
            let nonce = self.nonce(env);
            let [high, low] =
                [0, 1].map(|half| u128::from(self.peers.mac(("witness", nonce.0, half))));
            let witness = epoch.by_stake(high << 64 | low);
            if Some(witness) != env.me {
                let own = self.lags.longest_delay(env.now);
                self.lags.questions.push_back(Question {
                    witness,
                    nonce,
                    own,
                    answer: None,
                    is_early,
                });
                self.send_unchallenged(env, witness, &Message::AskLag(nonce));
            }
        }
    }

    /// Adds this node's lag, if it has one, to the answer that it has just sent for this `nonce`.
    pub fn add_lag(&mut self, env: &Env, to: ValidatorIndex, nonce: Nonce) {
        let lag = self.lags.told(env.now);
        if !lag.is_zero() {
            self.send_unchallenged(env, to, &message(nonce, lag));
        }
    }

    /// Answers as a witness.
    pub(crate) fn answer_ask_lag(&mut self, env: &Env, to: ValidatorIndex, nonce: Nonce) {
        self.answer_at_any_address(env, to, &message(nonce, self.lags.longest_delay(env.now)));
    }
}

fn message(nonce: Nonce, lag: Duration) -> Message {
    Message::Lag(nonce, lag.as_millis().try_into().unwrap_or(u16::MAX))
}
