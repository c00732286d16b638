//! Sending one block's shreds to the heads of their trees: once, then perhaps down other trees.
//!
//! Shreds that start a tree are paced, since everyone downstream must carry them.

use std::time::Duration;

use crate::io::context::Context;
use crate::io::counters::Counter;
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
    pub(crate) fn resend(&mut self, cx: &mut Context, trees: &Trees) {
        self.resends = self.batches_since(cx.now - RESEND_AGE, trees).collect();
        self.second_copies = SecondCopies::default();
        cx.counters.add(Counter::ResentSets, count_sets(&self.resends));
    }

    /// Queues the block's last sets to be sent again, by a shortcut.
    pub(crate) fn take_shortcut(&mut self, cx: &mut Context, shortcut: &Shortcut) {
        let batches = Vec::from_iter(self.batches_since(cx.now - shortcut.gain, &shortcut.trees));
        cx.counters.add(Counter::ShortcutSets, count_sets(&batches));
        // A resend is needed, and a shortcut is only nice to have.
        self.resends.splice(..0, batches);
    }

    fn batches_since(&self, since: Time, trees: &Trees) -> impl Iterator<Item = SendBatch> {
        let recent = self.sent.iter().filter(move |(_, at)| *at >= since).map(|(group, _)| group);
        let groups = recent.chain(self.first.as_ref().map(|batch| &batch.group));
        groups.map(move |group| SendBatch::new(group.clone(), trees))
    }

    /// Sends the current group as far as the pace allows. Returns when to go on, if it is not done.
    pub(crate) fn send_first(&mut self, cx: &mut Context, pace: &mut RateLimiter) -> Option<Time> {
        let blocked = send_paced(cx, pace, self.first.as_mut()?);
        if let Some(batch) = self.first.take_if(|batch| batch.is_done()) {
            self.sent.push((batch.group.clone(), cx.now));
            self.repeat(cx, &batch);
        }
        blocked
    }

    /// Sends resends, then second copies. Returns when to go on, if any are left.
    pub(crate) fn send_rest(
        &mut self,
        cx: &mut Context,
        pace: &mut RateLimiter,
        block_has_ended: bool,
    ) -> Option<Time> {
        // A leader of slot after slot would otherwise hold seven blocks with their parity.
        self.sent.retain(|(_, at)| cx.now <= *at + RESEND_AGE);
        let mut wake_at = None;
        while let Some(mut batch) = self.resends.pop() {
            wake_at = send_paced(cx, pace, &mut batch);
            if wake_at.is_some() {
                self.resends.push(batch);
                break;
            }
            self.repeat(cx, &batch);
        }
        wake_at.into_iter().chain(self.second_copies.send(cx, block_has_ended)).min()
    }

    fn repeat(&mut self, cx: &Context, batch: &SendBatch) {
        if cx.cluster.settings().second_copy && !batch.trees.slot_trees.is_shortcut() {
            self.second_copies.add(batch);
        }
    }
}

fn count_sets(batches: &[SendBatch]) -> usize {
    batches.iter().map(SendBatch::sets).sum()
}

/// Returns when to go on, if the batch is not done.
fn send_paced(cx: &mut Context, pace: &mut RateLimiter, batch: &mut SendBatch) -> Option<Time> {
    let cost = batch.trees.pace.time_for(MAX_DATAGRAM_BYTES);
    let burst = cost * BURST_PACKETS as u32;
    while !batch.is_done() {
        if cx.link.backlog(cx.now) > BACKLOG {
            return Some(cx.link.drains_to(BACKLOG - ms(2)));
        }
        if !pace.admit(cx.now, cost * batch.unsent().count() as u32, burst) {
            return Some(pace.drains_to(burst * 3 / 4));
        }
        batch.send_next(cx);
    }
    None
}
