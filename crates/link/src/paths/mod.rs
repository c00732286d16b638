//! Finding the size of each path (W7 to W9), and whether this machine spoils GSO batches.
//!
//! | module | what it does |
//! | --- | --- |
//! | `sizes` | holds the results, for whoever sends |
//! | `rounds`, `check` | test the paths in turn, at sizes up to the usual one |
//! | `jumbo` | proves greater sizes on the paths that are busy |
//! | `survey` | decides from a sample of those trials whether all paths take such a size |
//! | `notices` | tells peers at once that this node takes less |
//! | `report` | says all that to the operator |

pub mod check;
mod jumbo;
mod notices;
pub mod report;
mod rounds;
pub mod sizes;
mod survey;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use self::check::PathCheck;
use self::jumbo::Jumbo;
use self::notices::Notices;
use self::report::{PathReport, SizeReport};
use self::rounds::Rounds;
use self::sizes::USUAL_SIZE;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::Time;
use crate::wire::message::Message;
use crate::wire::nonce::Nonce;
use crate::wire::path_probe::PathProbe;
use crate::wire::peer_clocks::LONGEST_ROUND_TRIP;

#[derive(Default)]
pub struct Paths {
    /// Only a node on a real network has rounds.
    rounds: Option<Rounds>,
    jumbo: Jumbo,
    notices: Notices,
    /// For each member whose path has had less than the usual size, the process with which sizes were last exchanged.
    told: BTreeMap<ValidatorIndex, u32>,
    report: PathReport,
}

impl Paths {
    pub fn start(&mut self, env: &Env, out: &mut Outputs) {
        self.rounds = Some(Rounds::new(env, out));
    }

    pub fn is_watching(&self) -> bool {
        self.rounds.is_some()
    }

    pub fn wake_at(&self, out: &Outputs) -> Time {
        let rounds = self.rounds.as_ref().map_or(Time::NEVER, |it| it.wake_at(out));
        rounds.min(self.jumbo.wake_at(out)).min(self.notices.wake_at())
    }

    pub fn report(&self) -> &PathReport {
        &self.report
    }

    pub fn sizes(&self, env: &Env, out: &Outputs) -> SizeReport {
        SizeReport::new(out.sizes.largest(), peers(env, out).into_iter().map(|it| out.sizes.of(it)))
    }

    pub fn tick(&mut self, env: &Env, out: &mut Outputs) {
        let largest = out.sizes.largest();
        if let Some(rounds) = self.rounds.as_mut().filter(|it| it.wake_at(out) <= env.now) {
            rounds.tick(env, out, &mut self.report);
            self.jumbo.lacks_batches = self.report.spoils_batches;
        }
        self.tell_all_if_changed(env, out, largest);
        self.jumbo.tick(env, out);
        if let Some(size) = self.jumbo.surveyed.take()
            && std::mem::replace(&mut out.sizes.surveyed, size) != size
        {
            peers(env, out).into_iter().for_each(|peer| self.notices.add(peer));
        }
        self.jumbo.failed.drain(..).for_each(|peer| self.notices.add(peer));
        self.notices.tick(env, out);
    }

    pub fn set_limit(&mut self, env: &Env, out: &mut Outputs, size: usize) {
        let largest = out.sizes.largest();
        out.sizes.set_limit(size);
        self.tell_all_if_changed(env, out, largest);
    }

    /// Nobody need be told that this node takes more than the usual size, since each trial asks.
    fn tell_all_if_changed(&mut self, env: &Env, out: &Outputs, before: usize) {
        let largest = out.sizes.largest();
        if self.rounds.is_some() && (largest < before || (before < largest && before < USUAL_SIZE))
        {
            peers(env, out).into_iter().for_each(|peer| self.notices.add(peer));
        }
    }

    /// Answers a probe that is authentic and fresh, unless that takes a longer datagram than this node may send.
    pub fn answer(
        &self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        nonce: Nonce,
        probe: PathProbe,
    ) {
        out.sizes.note_told(from, out.lines.process_of(from), probe);
        let echo =
            PathProbe { surveyed: out.sizes.surveyed, ..probe.echo(out.sizes.largest_from(from)) };
        match (Message::PathEcho(nonce, echo), from.is_guest()) {
            _ if echo.datagram_len > out.sizes.limit() => {}
            (echo, true) => out.send_message(env, from, &echo),
            (echo, false) => out.answer_at_any_address(env, from, &echo),
        }
    }

    /// Takes the echo of the probe that had `nonce`. An old one may be a replay, and says nothing.
    pub fn note_echo(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        nonce: Nonce,
        echo: PathProbe,
    ) {
        if !(env.now - LONGEST_ROUND_TRIP..=env.now + PathCheck::STEP).contains(&nonce.time()) {
            return;
        }
        let before = out.sizes.largest_from(from);
        out.sizes.note_told(from, out.lines.process_of(from), echo);
        self.notices.note_echo(from, echo.id);
        self.jumbo.note_echo(env, out, from, echo.id);
        self.rounds.iter_mut().for_each(|rounds| rounds.note_echo(out, from, echo));
        if out.sizes.largest_from(from) != before {
            self.notices.add(from);
        }
    }

    /// Lets old proofs lapse, and exchanges sizes with the new processes on small paths.
    pub fn sweep(&mut self, env: &Env, out: &mut Outputs) {
        self.jumbo.sweep(env, out);
        out.sizes.forget_surveys(|peer| out.lines.process_of(peer));
        if self.rounds.is_none() {
            return;
        }
        let is_small = out.sizes.largest() < USUAL_SIZE;
        for peer in if is_small { peers(env, out) } else { out.sizes.small() } {
            let is_due = match peer.is_guest() {
                // Nothing shows that an upstream has restarted, or has taken this node for a new guest.
                true => out.may_ask(peer) && usize::from(out.sizes.largest_from(peer)) < USUAL_SIZE,
                false => {
                    let process = out.lines.process_of(peer);
                    self.told.insert(peer, process).unwrap_or(0) != process
                }
            };
            if is_due {
                self.notices.add(peer);
            }
        }
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.rounds.iter_mut().for_each(|rounds| rounds.forget_peer(peer));
        self.jumbo.forget_peer(peer);
        self.notices.forget_peer(peer);
        self.told.remove(&peer);
    }
}

/// Sends a probe. The shortest may go to a silent address, and costs it no more of its allowance than its length (T4).
fn send(env: &Env, out: &mut Outputs, peer: ValidatorIndex, probe: PathProbe) {
    let probe = PathProbe { surveyed: out.sizes.surveyed, ..probe };
    let message = Message::PathProbe(out.nonce(env), probe);
    match probe.datagram_len > PathProbe::LEAST_BYTES {
        true => out.send_message(env, peer, &message),
        false => out.send_unchallenged(env, peer, &message),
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
