//! Checking a few paths in each *round*: the next ones in turn, and some that have been found wanting.
//!
//! A narrow hop is nearly always at one end. So a node that finds it on most paths of a round lowers all its paths,
//! and need not check each. Its report is always that of one round, and so never names a path for an old result.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::paths::check::{PathCheck, PathWidth};
use crate::paths::report::PathReport;
use crate::paths::sizes::{LEAST_SIZE, USUAL_SIZE};
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};
use crate::wire::path_probe::PathProbe;

/// A round takes this many peers in turn, and at most as many for each other reason.
const PEERS_PER_ROUND: usize = 8;
/// The pause after a round in which some peer has answered, and no size has been given up.
const REST: Duration = ms(10_000);
/// The pause after any other round.
const SHORT_REST: Duration = ms(1000);
/// Overload puts many paths under suspicion, so only four a second are checked for that, and eight at once.
const SUSPECT_COST: Duration = ms(250);
const SUSPECT_BURST: Duration = ms(2000);

/// A narrow link has widened once the paths that carry the usual size lead by this many, where one that does not counts twice.
const PATHS_FOR_WIDENING: usize = 16;

pub(super) struct Rounds {
    round_at: Time,
    step_at: Time,
    /// The place, among the peers, of the one whose turn is next.
    turn: usize,
    /// The checks of the round that is under way, and those of suspects.
    checks: BTreeMap<ValidatorIndex, PathCheck>,
    /// The peers whose turn it is in that round, and all its peers; `None` between rounds.
    round: Option<(Vec<ValidatorIndex>, Vec<ValidatorIndex>)>,
    /// The peers of [`PathReport::narrow`].
    narrow: Vec<ValidatorIndex>,
    /// Whether the round before has found batches sound. They cost as much as the size does, so this one leaves them out.
    has_passed_batches: bool,
    suspicion: RateLimiter,
    /// That lead, since it was last 0.
    widening: usize,
}

impl Rounds {
    pub(super) fn new(env: &Env, out: &mut Outputs) -> Self {
        let (checks, round, narrow, has_passed_batches, suspicion, widening) = Default::default();
        let (round_at, step_at, turn) = (env.now, env.now, out.rng.u16(..).into());
        Self {
            round_at,
            step_at,
            turn,
            checks,
            round,
            narrow,
            has_passed_batches,
            suspicion,
            widening,
        }
    }

    pub(super) fn wake_at(&self, out: &Outputs) -> Time {
        let is_busy =
            self.round.is_some() || !self.checks.is_empty() || !out.sizes.suspects.is_empty();
        if is_busy { self.step_at } else { self.round_at }
    }

    pub(super) fn tick(&mut self, env: &Env, out: &mut Outputs, report: &mut PathReport) {
        if self.round.is_none() && env.now >= self.round_at {
            self.begin_round(env, out);
        }
        for peer in take(&mut out.sizes.suspects) {
            if !self.checks.contains_key(&peer)
                && out.may_ask(peer)
                && self.suspicion.admit(env.now, SUSPECT_COST, SUSPECT_BURST)
            {
                self.begin_check(env, out, peer, false);
            }
        }
        for (&peer, check) in &mut self.checks {
            let probes = check.step(out.sizes.largest_from(peer));
            probes.into_iter().for_each(|probe| super::send(env, out, peer, probe));
        }
        self.step_at = env.now + PathCheck::STEP;
        if let Some((in_turn, all)) = self.round.take_if(|(_, all)| {
            all.iter().all(|it| self.checks.get(it).is_none_or(PathCheck::is_over))
        }) {
            self.end_round(env, out, (&in_turn, &all), report);
        }
        let in_round = |peer: &ValidatorIndex| self.round.iter().any(|(_, all)| all.contains(peer));
        self.checks.retain(|peer, check| !check.is_over() || in_round(peer));
    }

    fn begin_round(&mut self, env: &Env, out: &mut Outputs) {
        let peers = super::peers(env, out);
        // Neighbours in the list may share a site, so a round's peers are spread over all of it.
        let spread = |peers: &[ValidatorIndex]| {
            let count = peers.len().min(PEERS_PER_ROUND);
            let places =
                (0..count).map(|nth| (self.turn + nth * peers.len() / count) % peers.len());
            Vec::from_iter(places.map(|place| peers[place]))
        };
        let lowered =
            Vec::from_iter(out.sizes.lowered().into_iter().filter(|_| !out.sizes.is_link_narrow));
        let narrow = self.narrow.iter().copied().take(PEERS_PER_ROUND);
        let again = spread(&lowered).into_iter().chain(narrow).filter(|peer| peers.contains(peer));
        let in_turn = spread(&peers);
        let all = Vec::from_iter(again.chain(in_turn.iter().copied()));
        for &peer in &all {
            self.begin_check(env, out, peer, !self.has_passed_batches && in_turn.contains(&peer));
        }
        (self.round, self.turn) = (Some((in_turn, all)), self.turn + 1);
    }

    fn begin_check(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        tries_batches: bool,
    ) {
        let size = usize::from(out.sizes.largest_from(peer));
        let mut check = PathCheck::new(env.now, out.rng.u64(..), size);
        check.tries_batches = tries_batches;
        if size == LEAST_SIZE {
            check.hoped_size = out.sizes.limit().min(USUAL_SIZE);
        }
        self.checks.insert(peer, check);
    }

    fn end_round(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (in_turn, all): (&[ValidatorIndex], &[ValidatorIndex]),
        report: &mut PathReport,
    ) {
        let checks = BTreeMap::from_iter(self.checks.extract_if(.., |peer, _| all.contains(peer)));
        let found = |width| checks.iter().filter(move |(_, check)| check.width() == Some(width));
        self.narrow = found(PathWidth::Narrow).map(|(&peer, _)| peer).collect();
        let addresses = self.narrow.iter().filter_map(|&it| super::address(env, out, it)).collect();
        let are_spoilt = PathCheck::are_batches_spoilt(checks.values());
        self.has_passed_batches = are_spoilt == Some(false);
        let spoils_batches = are_spoilt.unwrap_or(report.spoils_batches);
        *report = PathReport {
            spoils_batches,
            ..PathReport::new(found(PathWidth::Wide).count(), addresses)
        };
        // Peers that were chosen for their narrow paths say nothing of the others, who may only be down.
        report.is_own_link &= in_turn.iter().filter(|peer| self.narrow.contains(peer)).count() > 1;
        let sample = Vec::from_iter(in_turn.iter().filter_map(|peer| checks.get(peer)));
        // In a smaller cluster, every path has just been checked itself.
        let is_sampled = super::peers(env, out).len() > PEERS_PER_ROUND;
        out.sizes.is_link_narrow = is_sampled && self.weigh_link(out.sizes.is_link_narrow, &sample);
        let is_changing =
            self.widening >= PEERS_PER_ROUND || checks.values().any(|it| it.is_lowered);
        self.round_at =
            env.now + if report.checked() > 0 && !is_changing { REST } else { SHORT_REST };
    }

    /// Whether all paths are to have the least size, by a `sample` of them. That begins once half have lost the usual
    /// size. It ends only on far better evidence, so that two sites which a tunnel joins do not waver.
    fn weigh_link(&mut self, was_narrow: bool, sample: &[&PathCheck]) -> bool {
        let count =
            |is_counted: fn(&PathCheck) -> bool| sample.iter().filter(|it| is_counted(it)).count();
        let (usual, lowered) = (count(PathCheck::is_above_least), count(|it| it.is_lowered));
        if !was_narrow {
            return lowered > 1 && lowered >= usual;
        }
        let small = count(|it| it.width() != Some(PathWidth::Unknown)) - usual;
        self.widening = (self.widening + usual).saturating_sub(2 * small);
        let has_widened = self.widening >= PATHS_FOR_WIDENING;
        self.widening *= usize::from(!has_widened);
        !has_widened
    }

    /// Takes an echo, and acts on it at once. Those that were still on their way when their round ended are of no use.
    pub(super) fn note_echo(&mut self, out: &mut Outputs, from: ValidatorIndex, echo: PathProbe) {
        let Some(check) = self.checks.get_mut(&from) else { return };
        check.note_echo(echo);
        if check.is_above_least() {
            out.sizes.note_usual(from);
        } else if check.is_lowered {
            out.sizes.note_found(from, LEAST_SIZE);
        }
    }

    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.checks.remove(&peer);
        self.narrow.retain(|&narrow| narrow != peer);
    }
}
