//! Finding this node's position, by timing round trips to the epoch's landmarks.
//!
//! Nodes that are near each other are about equally far from every landmark. That lets a leader sort
//! the validators into zones with no operator's help, and without anyone measuring all pairs.

use std::collections::BTreeMap;
use std::time::Duration;

use arrayvec::ArrayVec;

use crate::cluster::epoch::{Epoch, ValidatorIndex};
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::feedback::Position;
use crate::wire::message::{Message, Probe};
use crate::wire::nonce::Nonce;

/// The challenge by which the answer to a landmark's probe is told from that to a leader's.
pub const LANDMARK_CHALLENGE: u64 = 0;

/// A round trip is the least of this many samples, since queues only ever add to it.
const SAMPLES: usize = 3;

/// A new landmark is probed in every round, up to this many times or until it has enough samples.
const EARLY_PROBES: u32 = 8;
const EARLY_PERIOD: Duration = ms(120);

/// After that, one landmark is probed in each round, in turn.
const PERIOD: Duration = ms(500);

/// A coming epoch's landmarks are measured from this long before it starts.
const LOOK_AHEAD: Duration = ms(5000);

#[derive(Default)]
struct Landmark {
    probes: u32,
    asked: Nonce,
    answered: Nonce,
    /// The latest last.
    samples: ArrayVec<Duration, SAMPLES>,
}

impl Landmark {
    fn is_new(&self) -> bool {
        self.probes < EARLY_PROBES && !self.samples.is_full()
    }
}

/// Holds the landmarks of two epochs at most.
#[derive(Default)]
pub(crate) struct Landmarks {
    measured: BTreeMap<ValidatorIndex, Landmark>,
    wake_at: Time,
}

impl Landmarks {
    pub(crate) fn wake_at(&self) -> Time {
        self.wake_at
    }

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        let epochs = [env.now, env.now + LOOK_AHEAD].map(|at| env.cluster.epoch_at(at));
        let settings = env.cluster.settings();
        let with_zones = epochs.iter().filter(|epoch| settings.uses_zones(epoch.members().len()));
        let wanted = Vec::from_iter(with_zones.flat_map(|epoch| epoch.landmarks()).copied());
        self.measured.retain(|landmark, _| wanted.contains(landmark));
        for landmark in wanted.into_iter().filter(|&it| env.me.is_some_and(|me| me != it)) {
            self.measured.entry(landmark).or_default();
        }

        let any_new = self.measured.values().any(Landmark::is_new);
        let stalest = self.measured.iter().min_by_key(|(_, it)| it.asked).map(|(&index, _)| index);
        for (&index, landmark) in &mut self.measured {
            if landmark.is_new() || (!any_new && Some(index) == stalest) {
                (landmark.probes, landmark.asked) =
                    (landmark.probes.saturating_add(1), out.nonce(env));
                let probe = Probe { challenge: LANDMARK_CHALLENGE, report_for: None };
                out.send_message(env, index, &Message::Probe(landmark.asked, probe));
            }
        }
        // A random part keeps nodes that started together from all probing one landmark at once.
        let period = if any_new { EARLY_PERIOD } else { PERIOD };
        self.wake_at = env.now + period.mul_f64(0.75 + out.rng.f64() / 2.0);
    }

    /// Takes the answer to the probe that had `nonce`. A replayed answer changes nothing.
    pub(crate) fn answered(&mut self, now: Time, from: ValidatorIndex, nonce: Nonce) {
        let is_fresh = |it: &&mut Landmark| it.answered < nonce && nonce <= it.asked;
        if let Some(landmark) = self.measured.get_mut(&from).filter(is_fresh) {
            landmark.answered = nonce;
            if landmark.samples.is_full() {
                landmark.samples.remove(0);
            }
            landmark.samples.push(now - nonce.time());
        }
    }

    /// This node's position among the landmarks of `epoch`.
    pub(crate) fn position(&self, env: &Env, epoch: &Epoch) -> Position {
        Position::new(epoch.landmarks().iter().map(|&landmark| match Some(landmark) == env.me {
            true => Some(Duration::ZERO),
            false => self.measured.get(&landmark)?.samples.iter().min().copied(),
        }))
    }
}
