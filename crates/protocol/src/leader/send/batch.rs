//! The unit of a leader's sending: a run of indices from each of some sets, and where they go.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kestrel_shred::CodedSet;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::rate_limiter::RateLimiter;
use crate::relay::forward::packets_owed;
use crate::time::{Time, ms};
use crate::tree::WaveTrees;
use crate::wire::packet::{Body, Route};
use crate::wire::relay_map::RelayMapId;

/// The shreds that may leave at once, ahead of the pace: a full set and a short one.
const BURST_SHREDS: u32 = 320;

/// Consecutive indices of one set. After the set's last index they go on from 0.
#[derive(Clone)]
pub(super) struct Run {
    pub set: Arc<CodedSet>,
    pub first: usize,
    pub count: usize,
}

#[derive(Clone)]
pub(super) enum Destination {
    /// Each shred goes to the head of its own tree.
    Trees(RelayMapId, Arc<WaveTrees>),
    /// The shreds go straight to one validator, which sends them no further.
    Validator(ValidatorIndex),
}

/// How fast a batch may leave.
pub(super) struct Pacing<'a> {
    /// Each shred that starts a tree is charged to this, since everyone downstream must carry it.
    pub limiter: &'a mut RateLimiter,
    pub time_per_shred: Duration,
    /// How long a queue the batch may build on the leader's own link.
    pub backlog: Duration,
}

impl Pacing<'_> {
    /// Sends batches in order. Returns when to go on, unless they have all been sent.
    pub(super) fn send(
        mut self,
        env: &Env,
        out: &mut Outputs,
        batches: &mut VecDeque<SendBatch>,
    ) -> Option<Time> {
        while let Some(batch) = batches.front_mut() {
            if let Some(go_on) = batch.send(env, out, &mut self) {
                return Some(go_on);
            }
            batches.pop_front();
        }
        None
    }
}

/// A batch goes index by index, which spreads a run of losses over all its sets. If they share their
/// trees, it also lets every relay hand them to the kernel at once. Second copies follow the first.
pub(super) struct SendBatch {
    runs: Vec<Run>,
    destination: Destination,
    /// The length of the longest run.
    rows: usize,
    /// How many rows have been sent, and how many are to be, counting second copies.
    sent: usize,
    to_send: usize,
}

impl SendBatch {
    pub(super) fn new(runs: Vec<Run>, destination: Destination, is_twice: bool) -> Self {
        let rows = runs.iter().map(|run| run.count).max().unwrap_or(0);
        Self { runs, destination, rows, sent: 0, to_send: if is_twice { 2 * rows } else { rows } }
    }

    /// Sends as much as `pacing` allows. Returns when to go on, unless it has all been sent.
    fn send(&mut self, env: &Env, out: &mut Outputs, pacing: &mut Pacing) -> Option<Time> {
        let burst = pacing.time_per_shred * BURST_SHREDS;
        while self.sent < self.to_send {
            if out.link().backlog(env.now) > pacing.backlog {
                return Some(out.link().drains_to(pacing.backlog - ms(2)));
            }
            let row = self.sent % self.rows;
            let runs = self.runs.iter().filter(|run| row < run.count);
            // A second copy stops at the head, and so is no burden downstream.
            let cost = pacing.time_per_shred * runs.clone().count() as u32;
            if self.sent < self.rows && !pacing.limiter.admit(env.now, cost, burst) {
                return Some(pacing.limiter.drains_to(burst * 3 / 4));
            }
            runs.for_each(|run| self.destination.send(env, out, run, row));
            self.sent += 1;
        }
        None
    }
}

impl Destination {
    fn send(&self, env: &Env, out: &mut Outputs, run: &Run, row: usize) {
        let shred = run.set.shred(((run.first + row) % run.set.header().shape.total()) as u8);
        match self {
            Self::Trees(id, trees) => {
                let owed = packets_owed(env.cluster.settings(), trees, *id, trees.leader(), &shred);
                owed.for_each(|(head, body)| out.send(env, head, body));
            }
            Self::Validator(to) => {
                out.send_bulk(env, *to, Body::Shred(Route::Pushed, shred.into()))
            }
        }
    }
}
