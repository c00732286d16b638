//! Finding the paths that lose full-size datagrams, so that the operator can be told, and whether this machine
//! spoils GSO batches, so that the driver can do without them.
//!
//! Such a path passes every request and answer but no block, so its two ends look sound to each other. A node
//! checks a few paths in each *round*: the next ones in turn, and those that were narrow in the round before.
//! Its report is always that of one round, and so never names a path for an old result.

pub mod check;
pub mod report;
pub mod sizes;

use std::collections::BTreeMap;
use std::mem::take;
use std::net::SocketAddr;
use std::time::Duration;

use self::check::{PathCheck, PathWidth};
use self::report::PathReport;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::message::Message;
use crate::wire::path_probe::PathProbe;

/// A round takes this many peers in turn, and at most as many for having been behind narrow paths.
const PEERS_PER_ROUND: usize = 8;
/// The pause after a round in which any peer answered.
const REST: Duration = ms(10_000);
/// The pause after any other round.
const SHORT_REST: Duration = ms(1000);

pub struct Paths {
    wake_at: Time,
    /// The place, among the peers, of the one whose turn is next.
    turn: usize,
    /// The checks of the round that is under way.
    checks: BTreeMap<ValidatorIndex, PathCheck>,
    /// The peers whose turn it is in that round.
    in_turn: Vec<ValidatorIndex>,
    /// The peers of [`PathReport::narrow`].
    narrow: Vec<ValidatorIndex>,
    /// Whether the round before has found batches sound. They cost twice what the width does, so this one leaves them out.
    has_passed_batches: bool,
    report: PathReport,
}

impl Default for Paths {
    fn default() -> Self {
        let (checks, in_turn, narrow, has_passed_batches, report) = Default::default();
        Self { wake_at: Time::NEVER, turn: 0, checks, in_turn, narrow, has_passed_batches, report }
    }
}

impl Paths {
    pub fn start(&mut self, env: &Env, out: &mut Outputs) {
        (self.wake_at, self.turn) = (env.now, out.rng.u16(..).into());
    }

    pub fn wake_at(&self) -> Time {
        self.wake_at
    }

    pub fn report(&self) -> &PathReport {
        &self.report
    }

    pub fn tick(&mut self, env: &Env, out: &mut Outputs) {
        if self.checks.is_empty() {
            self.begin_round(env, out);
        }
        for (&peer, check) in &mut self.checks {
            for probe in check.step() {
                let message = Message::PathProbe(out.nonce(env), probe);
                match check.has_heard() {
                    true => out.send_message(env, peer, &message),
                    false => out.send_unchallenged(env, peer, &message),
                }
            }
        }
        self.wake_at = env.now + PathCheck::STEP;
        if self.checks.values().all(PathCheck::is_over) {
            self.end_round(env, out);
            self.wake_at = env.now + if self.report.checked() > 0 { REST } else { SHORT_REST };
        }
    }

    fn begin_round(&mut self, env: &Env, out: &mut Outputs) {
        let peers = peers(env, out);
        // Neighbours in the list may share a site, so a round's peers are spread over all of it.
        let count = peers.len().min(PEERS_PER_ROUND);
        let places = (0..count).map(|nth| (self.turn + nth * peers.len() / count) % peers.len());
        self.in_turn = places.map(|place| peers[place]).collect();
        self.turn += 1;
        let again = self.narrow.iter().filter(|peer| peers.contains(peer)).take(PEERS_PER_ROUND);
        for &peer in again.chain(&self.in_turn) {
            let mut check = PathCheck::new(env.now, out.rng.u64(..));
            check.tries_batches = !self.has_passed_batches;
            self.checks.insert(peer, check);
        }
    }

    fn end_round(&mut self, env: &Env, out: &Outputs) {
        let checks = take(&mut self.checks);
        let found = |width| checks.iter().filter(move |(_, check)| check.width() == Some(width));
        self.narrow = found(PathWidth::Narrow).map(|(&peer, _)| peer).collect();
        let addresses = self.narrow.iter().filter_map(|&it| address(env, out, it)).collect();
        let are_spoilt = PathCheck::are_batches_spoilt(checks.values());
        self.has_passed_batches = are_spoilt == Some(false);
        let spoils_batches = are_spoilt.unwrap_or(self.report.spoils_batches);
        self.report = PathReport {
            spoils_batches,
            ..PathReport::new(found(PathWidth::Wide).count(), addresses)
        };
        // Peers that were chosen for their narrow paths say nothing of the others, who may only be down.
        let narrow_in_turn = self.in_turn.iter().filter(|peer| self.narrow.contains(peer));
        self.report.is_own_link &= narrow_in_turn.count() > 1;
    }

    /// Takes an echo. Those that were still on their way when their round ended are of no use.
    pub fn note_echo(&mut self, from: ValidatorIndex, echo: PathProbe) {
        if let Some(check) = self.checks.get_mut(&from) {
            check.note_echo(echo);
        }
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.checks.remove(&peer);
        self.narrow.retain(|&narrow| narrow != peer);
    }
}

/// The peers whose paths this node checks: its upstreams, or else the other members.
pub(crate) fn peers(env: &Env, out: &Outputs) -> Vec<ValidatorIndex> {
    let members = env.cluster.epoch_at(env.now).members().iter().map(|member| member.index);
    let others = || members.filter(|&peer| env.me.is_some_and(|me| me != peer)).collect();
    out.upstreams.clone().unwrap_or_else(others)
}

pub(crate) fn address(env: &Env, out: &Outputs, peer: ValidatorIndex) -> Option<SocketAddr> {
    match peer.is_guest() {
        true => out.guests().get(peer).map(|guest| guest.address),
        false => Some(env.cluster.address(peer, env.now)),
    }
}
