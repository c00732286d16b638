//! Sending one block's shreds to the heads of their trees: once, then perhaps down other trees.
//!
//! Shreds that start a tree are paced, since everyone downstream must carry them.

use std::time::Duration;

use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::leader::send::batch::{Group, SendBatch, Shortcut, Trees};
use crate::leader::send::second_copies::SecondCopies;
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};
use crate::wire::packet::MAX_DATAGRAM_BYTES;

/// The packets that may leave at once, ahead of the pace: a full set and a short one.
const BURST_PACKETS: usize = 320;

/// How much may be queued on the link before paced shreds wait.
const BACKLOG: Duration = ms(30);

/// By the time that an alarm is raised, sets older than this had got through.
const RESEND_AGE: Duration = ms(650);

/// Holds one block's sets at most.
#[derive(Default)]
pub(crate) struct SendQueue {
    /// The group that is being sent for the first time.
    first: Option<SendBatch>,
    /// Those that have been, and when, for as long as they might be sent again.
    sent: Vec<(Group, Time)>,
    /// A stack, with the latest set on top.
    resends: Vec<SendBatch>,
    second_copies: SecondCopies,
}

impl SendQueue {
    /// Whether every set given so far has been sent once.
    pub(crate) fn is_drained(&self) -> bool {
        self.first.is_none()
    }

    pub(crate) fn start(&mut self, group: Group, trees: &Trees) {
        self.first = Some(SendBatch::new(group, trees));
    }

    /// Queues the recent sets to be sent again, since the trees that they took have died.
    pub(crate) fn resend(&mut self, env: &Env, out: &mut Outputs, trees: &Trees) {
        self.resends = self.batches_since(env.now - RESEND_AGE, trees).collect();
        self.second_copies = SecondCopies::default();
        out.count_many(Counter::ResentSets, count_sets(&self.resends));
    }

    /// Queues the block's last sets to be sent again, by a shortcut.
    pub(crate) fn take_shortcut(&mut self, env: &Env, out: &mut Outputs, shortcut: &Shortcut) {
        let batches = Vec::from_iter(self.batches_since(env.now - shortcut.gain, &shortcut.trees));
        out.count_many(Counter::ShortcutSets, count_sets(&batches));
        // A resend is needed, and a shortcut is only nice to have.
        self.resends.splice(..0, batches);
    }

    fn batches_since(&self, since: Time, trees: &Trees) -> impl Iterator<Item = SendBatch> {
        let recent = self.sent.iter().filter(move |(_, at)| *at >= since).map(|(group, _)| group);
        let groups = recent.chain(self.first.as_ref().map(|batch| &batch.group));
        groups.map(move |group| SendBatch::new(group.clone(), trees))
    }

    /// Sends the current group as far as the pace allows. Returns when to go on, if it is not done.
    pub(crate) fn send_first(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        pace: &mut RateLimiter,
    ) -> Option<Time> {
        let blocked = send_paced(env, out, pace, self.first.as_mut()?);
        if let Some(batch) = self.first.take_if(|batch| batch.is_done()) {
            self.sent.push((batch.group.clone(), env.now));
            self.repeat(env, &batch);
        }
        blocked
    }

    /// Sends resends, then second copies. Returns when to go on, if any are left.
    pub(crate) fn send_rest(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        pace: &mut RateLimiter,
        block_has_ended: bool,
    ) -> Option<Time> {
        // A leader of slot after slot would otherwise hold seven blocks with their parity.
        self.sent.retain(|(_, at)| env.now <= *at + RESEND_AGE);
        let mut wake_at = None;
        while let Some(mut batch) = self.resends.pop() {
            wake_at = send_paced(env, out, pace, &mut batch);
            if wake_at.is_some() {
                self.resends.push(batch);
                break;
            }
            self.repeat(env, &batch);
        }
        wake_at.into_iter().chain(self.second_copies.send(env, out, block_has_ended)).min()
    }

    fn repeat(&mut self, env: &Env, batch: &SendBatch) {
        if env.cluster.settings().second_copy && !batch.trees.slot_trees.is_shortcut() {
            self.second_copies.add(batch);
        }
    }
}

fn count_sets(batches: &[SendBatch]) -> usize {
    batches.iter().map(SendBatch::sets).sum()
}

/// Returns when to go on, if the batch is not done.
fn send_paced(
    env: &Env,
    out: &mut Outputs,
    pace: &mut RateLimiter,
    batch: &mut SendBatch,
) -> Option<Time> {
    let cost = batch.trees.pace.time_for(MAX_DATAGRAM_BYTES);
    let burst = cost * BURST_PACKETS as u32;
    while !batch.is_done() {
        if out.link().backlog(env.now) > BACKLOG {
            return Some(out.link().drains_to(BACKLOG - ms(2)));
        }
        if !pace.admit(env.now, cost * batch.unsent().count() as u32, burst) {
            return Some(pace.drains_to(burst * 3 / 4));
        }
        batch.send_next(env, out);
    }
    None
}
