//! The congestion controller, which goes by delay and bears loss. `journal/messages.md` compares it with quinn's three.
//!
//! It sets the window so that the path's queue holds [`TARGET`]. So a vote waits about that long behind messages, and
//! messages give way when blocks queue. Loss counts only beyond what the cluster is built to bear.
//!
//! The queue is the delay beyond the [route]'s own. A delay is news of the window of one round trip ago. So it corrects that window, and not the present one.

mod route;

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use self::route::Route;
use crate::limits::{DATAGRAM_BYTES, KEEP_ALIVE};

/// The queue that a connection aims for.
const TARGET: Duration = Duration::from_micros(2500);

/// The window changes once in each *step*, by its least delay. A step lasts this long, and until so many packets are acknowledged
/// or half a round trip has passed. It then has a delay to which no napping thread, late acknowledgement or jitter has added.
const STEP: Duration = Duration::from_millis(8);
const STEP_PACKETS: u32 = 64;

/// The most steps that are remembered.
const KEPT_STEPS: usize = 256;

const PACKET: f64 = DATAGRAM_BYTES as f64;
const LEAST_WINDOW: f64 = 8.0 * PACKET;
const FIRST_WINDOW: f64 = 32.0 * PACKET;

/// Loss is taken for a full path that has no queue if it is this far above the usual, which counts only up to the
/// most that a cluster is built to bear. It is judged over at least this many bytes.
const LOSS_MARGIN: f64 = 0.07;
const BORNE_LOSS: f64 = 0.15;
const LOSS_SAMPLE: f64 = 200.0 * PACKET;

/// While there is no queue, the window's growth in a round trip doubles in each, up to this share after so many. It begins so.
const FASTEST_GROWTH: f64 = 0.5;
const CALM_ROUNDS: f64 = 8.0;

/// After such loss, the growth stays slow for this many round trips more.
const CAREFUL_ROUNDS: f64 = 32.0;

/// Each connection adds this much to the queue. A small window then grows faster than a large one, until they are equal.
const OWN_BYTES: f64 = PACKET;

#[derive(Clone, Copy)]
struct Step {
    began: Instant,
    window: f64,
    /// The share of that which a [dip](route) has left.
    share: f64,
    /// The most bytes that were in flight.
    used: f64,
}

#[derive(Clone)]
pub struct Yielding {
    /// The oldest comes first. The last is running, and there is always one.
    steps: VecDeque<Step>,
    /// The least delay of the running step, and when its packet was sent.
    sample: Option<(Duration, Instant)>,
    samples: u32,
    route: Route,
    calm_rounds: f64,
    /// The bytes that the running batch of acknowledgements has taken out of flight.
    landed: f64,
    /// The bytes whose fate has become known since loss was last judged.
    acked: f64,
    lost: f64,
    usual_loss: f64,
    /// When the last datagram left, and a bound on the bytes that are in flight.
    sent_at: Option<Instant>,
    in_flight: u64,
}

impl Yielding {
    fn new(now: Instant, wall: Duration) -> Self {
        Self {
            steps: [Step { began: now, window: FIRST_WINDOW, share: 1.0, used: 0.0 }].into(),
            sample: None,
            samples: 0,
            route: Route::new(now, wall),
            calm_rounds: CALM_ROUNDS,
            landed: 0.0,
            acked: 0.0,
            lost: 0.0,
            usual_loss: BORNE_LOSS,
            sent_at: None,
            in_flight: 0,
        }
    }

    fn running(&mut self) -> &mut Step {
        self.steps.back_mut().expect("there is always one")
    }

    fn note_ack(&mut self, now: Instant, sent: Instant, bytes: u64) {
        let sample = (now.saturating_duration_since(sent), sent);
        self.sample = Some(self.sample.map_or(sample, |least| least.min(sample)));
        self.samples += 1;
        self.landed += bytes as f64;
        self.acked += bytes as f64;
    }

    /// The next window, if a packet that was `sent` then took this long, and a step of `length` has passed.
    fn next_window(
        &mut self,
        now: Instant,
        (delay, sent): (Duration, Instant),
        length: Duration,
    ) -> f64 {
        while self.steps.len() > KEPT_STEPS || self.steps.get(1).is_some_and(|it| it.began <= sent)
        {
            self.steps.pop_front();
        }
        let (then, window) = (self.steps[0], self.running().window);
        let is_busy = then.used >= then.window * then.share / 2.0;
        self.route.note(now, (delay, sent), is_busy);
        let to_target = (self.route.base + TARGET).div_duration_f64(delay);
        // A window that was not used says nothing of a larger one, and its few acknowledgements come late.
        if !is_busy || (then.share < 1.0 && to_target > 1.0) {
            return window;
        }
        let rounds = length.div_duration_f64(delay.max(STEP)).min(1.0);
        let is_calm = self.route.is_calm(delay);
        self.calm_rounds = if is_calm {
            (self.calm_rounds + rounds).min(CALM_ROUNDS)
        } else {
            self.calm_rounds.min(0.0)
        };
        let growth = FASTEST_GROWTH * (self.calm_rounds - CALM_ROUNDS).exp2();
        let factor = if is_calm { to_target.max(1.0 + growth) } else { to_target };
        let wanted = then.window * factor.clamp(0.5, 1.0 + FASTEST_GROWTH) + OWN_BYTES;
        // One late sample must not undo much, so a step goes only a part of the way down.
        if wanted < window { window + (wanted - window) * (2.0 * rounds).min(1.0) } else { wanted }
    }

    /// Lowers the windows that are remembered too, or the next step would bring them back.
    fn limit_to(&mut self, window: f64) {
        let window = window.max(LEAST_WINDOW);
        self.steps.iter_mut().for_each(|it| it.window = it.window.min(window));
    }

    fn judge_loss(&mut self) {
        let (known, window) = (self.acked + self.lost, self.running().window);
        if known >= LOSS_SAMPLE.max(window) {
            let loss = self.lost / known;
            if loss > self.usual_loss.min(BORNE_LOSS) + LOSS_MARGIN {
                self.limit_to(self.steps[0].window * (1.0 - loss).max(0.7));
                self.calm_rounds = -CAREFUL_ROUNDS;
            }
            self.usual_loss += (loss - self.usual_loss) / 8.0;
            (self.acked, self.lost) = (0.0, 0.0);
        }
    }
}

impl Controller for Yielding {
    fn on_sent(&mut self, now: Instant, bytes: u64, _: u64) {
        (self.sent_at, self.in_flight) = (Some(now), self.in_flight + bytes);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.note_ack(now, sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.in_flight = in_flight;
        let used = in_flight as f64 + std::mem::take(&mut self.landed);
        let step = self.running();
        step.used = step.used.max(used);
        let length = now.saturating_duration_since(step.began);
        let is_over = |delay: Duration| {
            length >= STEP && (self.samples >= STEP_PACKETS || length >= delay / 2)
        };
        if let Some(sample) = self.sample.take_if(|&mut (delay, _)| is_over(delay)) {
            self.samples = 0;
            let window = self.next_window(now, sample, length).max(LEAST_WINDOW);
            self.steps.push_back(Step {
                began: now,
                window,
                share: self.route.share(now),
                used: 0.0,
            });
            self.judge_loss();
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, is_blackout: bool, lost: u64) {
        self.lost += lost as f64;
        if is_blackout {
            self.limit_to(FIRST_WINDOW);
            self.calm_rounds = CALM_ROUNDS;
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        let window =
            self.steps.back().map_or(FIRST_WINDOW, |it| (it.window * it.share).max(LEAST_WINDOW))
                as u64;
        // Behind a full window, quinn holds back even keep-alives and acknowledgements, and its probes get ever rarer.
        // Both ends would then stay silent long after a cut has ended. So one datagram may always leave now and then.
        let is_silent = self.sent_at.is_some_and(|it| it.elapsed() >= KEEP_ALIVE / 2);
        if is_silent { window.max(self.in_flight + 2 * PACKET as u64) } else { window }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FIRST_WINDOW as u64
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

pub struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Yielding::new(now, UNIX_EPOCH.elapsed().unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests;
