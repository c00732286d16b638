//! The congestion controller, which goes by delay and bears loss. `journal/messages.md` compares it with quinn's three.
//!
//! It sets the window so that the path's queue holds [`TARGET`]. So a vote waits about that long behind messages, and
//! messages give way when blocks queue. Loss counts only beyond what the cluster is built to bear.
//!
//! A delay is news of the window of one round trip ago. So it corrects that window, and not the present one.

use std::any::Any;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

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

/// A queue that outlasts this many round trips at the least window is not this connection's: the route has grown longer.
const STUCK_ROUNDS: f64 = 4.0;

#[derive(Clone, Copy)]
struct Step {
    began: Instant,
    window: f64,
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
    /// The round trip without any queue.
    base: Duration,
    calm_rounds: f64,
    stuck_rounds: f64,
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
    fn new(now: Instant) -> Self {
        Self {
            steps: [Step { began: now, window: FIRST_WINDOW, used: 0.0 }].into(),
            sample: None,
            samples: 0,
            base: Duration::MAX,
            calm_rounds: CALM_ROUNDS,
            stuck_rounds: 0.0,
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
    fn next_window(&mut self, (delay, sent): (Duration, Instant), length: Duration) -> f64 {
        self.base = self.base.min(delay);
        while self.steps.len() > KEPT_STEPS || self.steps.get(1).is_some_and(|it| it.began <= sent)
        {
            self.steps.pop_front();
        }
        let (then, window) = (self.steps[0], self.running().window);
        // A window that was not used says nothing of a larger one, and its few acknowledgements come late.
        if then.used < then.window / 2.0 {
            return window;
        }
        let rounds = length.div_duration_f64(delay.max(STEP)).min(1.0);
        let is_calm = delay - self.base < TARGET / 2;
        self.calm_rounds = if is_calm {
            (self.calm_rounds + rounds).min(CALM_ROUNDS)
        } else {
            self.calm_rounds.min(0.0)
        };
        let growth = FASTEST_GROWTH * (self.calm_rounds - CALM_ROUNDS).exp2();
        let to_target = (self.base + TARGET).div_duration_f64(delay);
        let factor = if is_calm { to_target.max(1.0 + growth) } else { to_target };
        let wanted = then.window * factor.clamp(0.5, 1.0 + FASTEST_GROWTH);
        self.stuck_rounds = if wanted < LEAST_WINDOW { self.stuck_rounds + rounds } else { 0.0 };
        if self.stuck_rounds >= STUCK_ROUNDS {
            (self.base, self.calm_rounds) = (delay, CALM_ROUNDS);
        }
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
            let window = self.next_window(sample, length).max(LEAST_WINDOW);
            self.steps.push_back(Step { began: now, window, used: 0.0 });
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
        let window = self.steps.back().map_or(FIRST_WINDOW, |it| it.window) as u64;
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
        Box::new(Yielding::new(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A path of 10 packets a millisecond, in virtual time.
    struct Path {
        round_trip_ms: fn(second: u64) -> u64,
        loss: f64,
        longest_queue_ms: u64,
        jitter_us: u64,
    }

    const TICK: Duration = Duration::from_micros(50);
    const PLAIN: Path =
        Path { round_trip_ms: |_| 50, loss: 0.0, longest_queue_ms: 200, jitter_us: 0 };

    /// Over the last 5 of 20 seconds: the share of the path that was used, the longest queue, and the share that was lost.
    fn run(path: Path) -> (f64, Duration, f64) {
        let (start, mut rng) = (Instant::now(), fastrand::Rng::with_seed(1));
        let (mut it, mut free_at, mut flight) =
            (Yielding::new(start), start, VecDeque::<(Instant, _, _)>::new());
        let (mut passed, mut dropped, mut longest) = (0.0, 0.0, Duration::ZERO);
        let mut paced_to = start;
        for tick in 0..400_000_u64 {
            let now = start + TICK * tick as u32;
            if tick == 300_000 {
                (passed, dropped, longest) = (0.0, 0.0, Duration::ZERO);
            }
            while let Some((_, sent, is_lost)) = flight.pop_front_if(|(due, ..)| *due <= now) {
                if is_lost {
                    it.on_congestion_event(now, sent, false, PACKET as u64);
                } else {
                    it.note_ack(
                        now + Duration::from_micros(rng.u64(..=path.jitter_us)),
                        sent,
                        PACKET as u64,
                    );
                    it.on_end_acks(now, flight.len() as u64 * PACKET as u64, false, None);
                }
            }
            let round_trip = Duration::from_millis((path.round_trip_ms)(tick / 20_000));
            let packets = it.window() as f64 / PACKET;
            if (flight.len() as f64) < packets && now >= paced_to {
                // Quinn spreads a window over four fifths of a round trip.
                paced_to = paced_to.max(now - TICK) + round_trip.mul_f64(0.8 / packets);
                let queue = free_at.saturating_duration_since(now);
                let is_dropped = queue > Duration::from_millis(path.longest_queue_ms);
                if is_dropped {
                    dropped += 1.0;
                } else {
                    free_at = free_at.max(now) + Duration::from_micros(100);
                    (passed, longest) = (passed + 1.0, longest.max(queue));
                }
                flight.push_back((free_at + round_trip, now, is_dropped || rng.f64() < path.loss));
            }
        }
        (passed / 50_000.0, longest, dropped / (passed + dropped))
    }

    #[test]
    fn it_fills_a_path_with_a_short_queue_despite_loss_or_a_route_that_changes() {
        let (longer, shorter) =
            (|s| if s < 5 { 50 } else { 150 }, |s| if s < 5 { 150 } else { 50 });
        for path in [
            PLAIN,
            Path { loss: 0.15, ..PLAIN },
            Path { round_trip_ms: |_| 1, ..PLAIN },
            Path { round_trip_ms: longer, ..PLAIN },
            Path { round_trip_ms: shorter, ..PLAIN },
        ] {
            let (used, queue, _) = run(path);
            assert!(used > 0.95 && queue <= 2 * TARGET, "{used} with {queue:?}");
        }
    }

    #[test]
    fn a_full_window_lets_a_keep_alive_pass_and_is_then_full_again() {
        let (now, in_flight) = (Instant::now(), 2 * FIRST_WINDOW as u64);
        let mut it = Yielding::new(now);
        it.on_sent(now - KEEP_ALIVE, in_flight, 0);
        assert!(it.window() > in_flight + PACKET as u64);
        it.on_sent(now + Duration::from_secs(3600), PACKET as u64, 1);
        assert_eq!(it.window(), FIRST_WINDOW as u64);
    }

    #[test]
    fn jitter_on_a_long_path_is_not_taken_for_a_queue() {
        let (used, ..) = run(Path { round_trip_ms: |_| 300, jitter_us: 8000, loss: 0.15, ..PLAIN });
        assert!(used > 0.95, "{used}");
    }

    #[test]
    fn it_does_not_flood_a_path_that_has_no_queue() {
        let (used, _, lost) = run(Path { longest_queue_ms: 1, ..PLAIN });
        assert!(used > 0.8 && lost < BORNE_LOSS, "{used} with {lost} lost");
    }
}
