//! Proving, path by path, that datagrams above the usual size pass (W8).
//!
//! A trial costs tens of kB, so only a path's own traffic or a [survey](super::survey) pays for one. It asks for the peer's largest size, and then
//! sends a lone probe and a batch of the size that both ends take. A wrong "no" costs only the packing, so a trial gives
//! up after a few tries, whatever has stopped them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::paths::sizes::USUAL_SIZE;
use crate::paths::survey::{PASSES, Survey, Verdict};
use crate::policy::{LONGEST_ROUND_TRIP, PROBE_RETRY, UNKNOWN_ROUND_TRIP};
use crate::time::{Time, ms};
use crate::wire::path_probe::{PathProbe, ProbeWay};

/// A path carries this many bytes for each byte of its trials, apart from the first.
const BYTES_PER_TRIAL_BYTE: usize = 64;
/// A trial that has cost more has failed or met loss, and is charged only this.
const MOST_CHARGED_BYTES: usize = 32 << 10;
/// A proof lapses after this long, and a failure is believed for as long.
const LIFETIME: Duration = ms(60_000);
/// A proof is renewed no more often than this.
const LEAST_REST: Duration = ms(2000);
/// When a proof fails to be renewed, all the others are tried too, but no more often than this.
const ALARM_REST: Duration = ms(10_000);
const MOST_AT_ONCE: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Call,
    Lone,
    Batch,
}

impl Stage {
    /// How its probes leave, how many there are, and how often they are tried. At 15% loss each way, a batch is echoed
    /// whole about half of the time.
    ///
    /// A path that is `drawn` for the survey stands for many, in both directions, so chance must fail it more rarely.
    fn plan(self, is_drawn: bool) -> (ProbeWay, usize, u64) {
        match (self, is_drawn) {
            (Self::Call, _) | (Self::Lone, false) => (ProbeWay::Alone, 1, 3),
            (Self::Lone, true) => (ProbeWay::Mirrored, 1, 6),
            (Self::Batch, false) => (ProbeWay::Batched, 2, 8),
            (Self::Batch, true) => (ProbeWay::Batched, 2, 12),
        }
    }
}

struct Trial {
    stage: Stage,
    size: usize,
    /// The stage's probes are numbered from here, and bit `i` of `echoed` is for the probe `first_id + i`.
    first_id: u64,
    echoed: u32,
    tries: u64,
    due_at: Time,
    spent_bytes: usize,
}

impl Trial {
    fn at(stage: Stage, size: usize, env: &Env, out: &mut Outputs) -> Self {
        let first_id = out.rng.u64(1..1 << 60);
        Self { stage, size, first_id, echoed: 0, tries: 0, due_at: env.now, spent_bytes: 0 }
    }
}

/// Each map has at most one entry for each validator.
#[derive(Default)]
pub(super) struct Jumbo {
    trials: BTreeMap<ValidatorIndex, Trial>,
    /// When each path's latest trial ended, if that is within [`LIFETIME`], and with which process of the peer.
    ended: BTreeMap<ValidatorIndex, (Time, u32)>,
    alarm_at: Time,
    /// Whether this machine sends batches. If not, a lone probe is proof enough.
    pub(super) lacks_batches: bool,
    /// The peers that must be told at once that their paths have failed.
    pub(super) failed: Vec<ValidatorIndex>,
    survey: Survey,
    /// The paths whose trials are the survey's.
    drawn: BTreeSet<ValidatorIndex>,
    /// Whether the survey may have paths to draw, or a result.
    is_survey_due: bool,
    /// The result of a survey that has just ended.
    pub(super) surveyed: Option<u16>,
}

impl Jumbo {
    pub(super) fn wake_at(&self, out: &Outputs) -> Time {
        let has_room = self.trials.len() < MOST_AT_ONCE;
        match self.is_survey_due || (has_room && !out.sizes.due_for_trial.is_empty()) {
            true => Time(0),
            false => self.trials.values().map(|it| it.due_at).min().unwrap_or(Time::NEVER),
        }
    }

    pub(super) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        self.is_survey_due = false;
        self.draw(env, out);
        while self.trials.len() < MOST_AT_ONCE
            && let Some(peer) = out.sizes.due_for_trial.pop_first()
        {
            self.begin(env, out, peer);
        }
        let due = self.trials.iter().filter(|(_, trial)| trial.due_at <= env.now);
        for peer in Vec::from_iter(due.map(|(&peer, _)| peer)) {
            self.try_again(env, out, peer);
        }
    }

    /// Begins the trials that the survey is due. Among few members, the paths' own trials cost no more than it would.
    fn draw(&mut self, env: &Env, out: &mut Outputs) {
        let members = env.cluster.epoch_at(env.now).members();
        if out.sizes.largest() <= USUAL_SIZE || members.len() < 3 * PASSES || out.is_following() {
            self.surveyed = Some(0);
            return;
        }
        while self.survey.draws(env.now, self.drawn.len(), out.sizes.surveyed > 0) {
            let from = out.rng.usize(..members.len());
            let mut peers =
                members.iter().cycle().skip(from).take(members.len()).map(|it| it.index);
            let is_free = |peer: &_| Some(*peer) != env.me && !self.drawn.contains(peer);
            let peer = peers.find(is_free).expect("there are more members than draws at once");
            self.drawn.insert(peer);
            self.trials.insert(peer, Trial::at(Stage::Call, USUAL_SIZE, env, out));
        }
    }

    /// Begins a trial, unless the path is resting. It is then due again once it has carried a little more.
    fn begin(&mut self, env: &Env, out: &mut Outputs, peer: ValidatorIndex) {
        let size = out.sizes.of(peer);
        let rest = if size > USUAL_SIZE { LEAST_REST } else { LIFETIME };
        if self.trials.contains_key(&peer)
            || self.ended.get(&peer).is_some_and(|&(at, _)| env.now < at + rest)
        {
            return out.sizes.put_off_trial(peer, 0);
        }
        let renewal = if self.lacks_batches { Stage::Lone } else { Stage::Batch };
        let stage = if size > USUAL_SIZE { renewal } else { Stage::Call };
        self.trials.insert(peer, Trial::at(stage, size, env, out));
    }

    fn try_again(&mut self, env: &Env, out: &mut Outputs, peer: ValidatorIndex) {
        let Some(trial) = self.trials.get_mut(&peer) else { return };
        let (way, count, most_tries) = trial.stage.plan(self.drawn.contains(&peer));
        if trial.tries == most_tries {
            return self.fail(env, out, peer);
        }
        let len = if trial.stage == Stage::Call { 0 } else { trial.size };
        for id in (trial.first_id + 2 * trial.tries..).take(count) {
            super::send(env, out, peer, PathProbe::new(id, way, out.sizes.largest_from(peer), len));
        }
        let round_trip = out.peers.round_trip(peer).unwrap_or(UNKNOWN_ROUND_TRIP);
        trial.due_at = env.now + round_trip.min(LONGEST_ROUND_TRIP) + 2 * PROBE_RETRY;
        (trial.tries, trial.spent_bytes) = (trial.tries + 1, trial.spent_bytes + count * len);
    }

    pub(super) fn note_echo(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        id: u64,
    ) {
        let Some(trial) = self.trials.get_mut(&peer) else { return };
        let nth = id.wrapping_sub(trial.first_id);
        trial.echoed |= if nth < 2 * trial.tries { 1 << nth } else { return };
        let greatest = out.sizes.greatest_with(peer);
        let (next, size) = match trial.stage {
            _ if greatest <= USUAL_SIZE => return self.end(env, out, peer, Verdict::Undecided),
            Stage::Call => (Stage::Lone, greatest),
            Stage::Lone if !self.lacks_batches => (Stage::Batch, trial.size),
            Stage::Batch if trial.echoed >> (nth & !1) & 0b11 != 0b11 => return,
            Stage::Lone | Stage::Batch => {
                let size = trial.size;
                // A drawn path gets no proof of its own, which would outlast the survey's.
                let is_drawn = self.drawn.contains(&peer);
                out.sizes.note_found(peer, if is_drawn { USUAL_SIZE } else { size });
                return self.end(env, out, peer, Verdict::Passed(size));
            }
        };
        *trial = Trial { spent_bytes: trial.spent_bytes, ..Trial::at(next, size, env, out) };
    }

    fn fail(&mut self, env: &Env, out: &mut Outputs, peer: ValidatorIndex) {
        let has_probed = self.trials.get(&peer).is_some_and(|it| it.stage != Stage::Call);
        if has_probed && out.sizes.of(peer) > USUAL_SIZE {
            self.failed.push(peer);
            if env.now >= self.alarm_at {
                // The hop that has narrowed may be on many paths.
                self.alarm_at = env.now + ALARM_REST;
                let proved = self.ended.keys().filter(|&&it| out.sizes.of(it) > USUAL_SIZE);
                let proved = Vec::from_iter(proved.copied());
                out.sizes.due_for_trial.extend(proved);
                if out.sizes.surveyed > 0 && !self.drawn.contains(&peer) {
                    self.survey.doubt();
                    self.is_survey_due = true;
                }
            }
        }
        out.sizes.end_jumbo(peer, has_probed);
        self.end(env, out, peer, if has_probed { Verdict::Failed } else { Verdict::Undecided });
    }

    fn end(&mut self, env: &Env, out: &mut Outputs, peer: ValidatorIndex, verdict: Verdict) {
        if self.drawn.remove(&peer) {
            let size = self.survey.take(env.now, verdict, self.drawn.len());
            self.surveyed = size.map(|size| size as u16).or(self.surveyed);
            self.is_survey_due = true;
            if !matches!(verdict, Verdict::Failed) {
                self.trials.remove(&peer);
                self.ended.remove(&peer);
                return out.sizes.put_off_trial(peer, 0);
            }
        }
        let spent = self.trials.remove(&peer).map_or(0, |trial| trial.spent_bytes);
        self.ended.insert(peer, (env.now, out.lines.process_of(peer)));
        out.sizes.put_off_trial(peer, spent.min(MOST_CHARGED_BYTES) * BYTES_PER_TRIAL_BYTE);
    }

    pub(super) fn sweep(&mut self, env: &Env, out: &mut Outputs) {
        self.is_survey_due |= out.sizes.surveyed > 0 || out.sizes.largest() > USUAL_SIZE;
        let has_lapsed = |&peer: &_, &mut (at, process): &mut (Time, u32)| {
            env.now >= at + LIFETIME || process != out.lines.process_of(peer)
        };
        for (peer, _) in Vec::from_iter(self.ended.extract_if(.., has_lapsed)) {
            out.sizes.end_jumbo(peer, false);
        }
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.trials.remove(&peer);
        self.ended.remove(&peer);
        self.drawn.remove(&peer);
    }
}
