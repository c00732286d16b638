//! The congestion controller, which goes by delay and bears loss. `journal/messages.md` compares it with quinn's three.
//!
//! Once in each round trip it sets the window so that the path's queue holds [`TARGET`]. So a vote waits no longer than that
//! behind messages, and messages give way when blocks queue. Loss counts only beyond what the cluster is built to bear.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

use crate::limits::DATAGRAM_BYTES;

/// The queue that a connection aims for.
const TARGET: Duration = Duration::from_millis(3);

/// No round is shorter, so that its least delay is one that no napping thread has added to.
const SHORTEST_ROUND: Duration = Duration::from_millis(8);

const PACKET: f64 = DATAGRAM_BYTES as f64;
const LEAST_WINDOW: f64 = 8.0 * PACKET;
const FIRST_WINDOW: f64 = 32.0 * PACKET;

/// Loss beyond this share is taken for a full path that has no queue. It is judged over this many bytes.
const BORNE_LOSS: f64 = 0.22;
const LOSS_SAMPLE: f64 = 200.0 * PACKET;

/// After this many rounds with hardly any queue, the window doubles in each. It begins so.
const CALM_ROUNDS: i32 = 8;

/// A queue that outlasts this many rounds at the least window is not this connection's: the route has grown longer.
const STUCK_ROUNDS: u32 = 4;

#[derive(Clone, Copy)]
pub struct Yielding {
    window: f64,
    /// The round trip without any queue.
    base: Duration,
    round: Round,
    calm_rounds: i32,
    stuck_rounds: u32,
    /// The bytes whose fate has become known since loss was last judged.
    acked: f64,
    lost: f64,
}

#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    least_delay: Duration,
    /// Whether a packet that was sent in it has been acknowledged.
    has_echoed: bool,
    acked: u64,
    most_in_flight: u64,
}

impl Round {
    fn at(began: Instant) -> Self {
        Self { began, least_delay: Duration::MAX, has_echoed: false, acked: 0, most_in_flight: 0 }
    }
}

impl Yielding {
    fn new(now: Instant) -> Self {
        Self {
            window: FIRST_WINDOW,
            base: Duration::MAX,
            round: Round::at(now),
            calm_rounds: CALM_ROUNDS,
            stuck_rounds: 0,
            acked: 0.0,
            lost: 0.0,
        }
    }

    fn note_ack(&mut self, now: Instant, sent: Instant, bytes: u64) {
        self.round.least_delay = self.round.least_delay.min(now.saturating_duration_since(sent));
        self.round.has_echoed |= sent >= self.round.began;
        self.round.acked += bytes;
        self.acked += bytes as f64;
    }

    fn end_round(&mut self, Round { least_delay: delay, most_in_flight, acked, .. }: Round) {
        self.base = self.base.min(delay);
        // A round that has not used its window says nothing of a larger one, and its few acknowledgements come late.
        if (most_in_flight.max(acked) as f64) < self.window / 2.0 {
            return;
        }
        let is_calm = delay - self.base < TARGET / 2;
        self.calm_rounds = if is_calm { (self.calm_rounds + 1).min(CALM_ROUNDS) } else { 0 };
        let to_target = (self.base + TARGET).div_duration_f64(delay);
        let hurry = if is_calm { 1.0 + 2_f64.powi(self.calm_rounds - CALM_ROUNDS) } else { 0.0 };
        let wanted = self.window * to_target.max(hurry).clamp(0.5, 2.0);
        self.window = wanted.min(4.0 * most_in_flight as f64).max(LEAST_WINDOW);
        self.stuck_rounds = if wanted < LEAST_WINDOW { self.stuck_rounds + 1 } else { 0 };
        if self.stuck_rounds >= STUCK_ROUNDS {
            (self.base, self.calm_rounds) = (delay, CALM_ROUNDS);
        }
    }

    fn judge_loss(&mut self) {
        let known = self.acked + self.lost;
        if known >= LOSS_SAMPLE.max(self.window) {
            let excess = self.acked / known / (1.0 - BORNE_LOSS);
            if excess < 1.0 {
                self.window = (self.window * excess * 0.9).max(LEAST_WINDOW);
                self.calm_rounds = 0;
            }
            (self.acked, self.lost) = (0.0, 0.0);
        }
    }
}

impl Controller for Yielding {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.note_ack(now, sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.round.most_in_flight = self.round.most_in_flight.max(in_flight);
        if self.round.has_echoed && now >= self.round.began + SHORTEST_ROUND {
            let ended = std::mem::replace(&mut self.round, Round::at(now));
            self.end_round(ended);
            self.judge_loss();
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, is_blackout: bool, lost: u64) {
        self.lost += lost as f64;
        if is_blackout {
            (self.window, self.calm_rounds) = (self.window.min(FIRST_WINDOW), CALM_ROUNDS);
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(*self)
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
