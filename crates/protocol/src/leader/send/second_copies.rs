//! Hardening the first hop, where a lost shred is lost to everyone.
//!
//! A second copy stops at the head, so it needs room only on the leader's own link. Losses come in
//! runs, so a set's second copies are not sent together: they are dealt out among those of the next
//! few sets. Only the last sets decide the wait, and theirs go as soon as the block has ended.

use std::collections::VecDeque;
use std::time::Duration;

use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::leader::send::batch::{MIXED_SETS, SendBatch};
use crate::time::{Time, ms};

/// How much may be queued on the link before second copies wait.
const BACKLOG: Duration = ms(2);

/// On a link with little to spare, the oldest batches are given up beyond this many.
const MAX_BATCHES: usize = 2 * MIXED_SETS;

/// One run of losses could swallow a short set twice over, so it is repeated to this length.
const LEAST_PACKETS: usize = 128;

#[derive(Default)]
pub(crate) struct SecondCopies {
    /// The latest first.
    batches: VecDeque<SendBatch>,
}

impl SecondCopies {
    pub(crate) fn add(&mut self, done: &SendBatch) {
        for _ in 0..LEAST_PACKETS.div_ceil(done.packets()) {
            self.batches.push_front(done.restarted());
        }
        self.batches.truncate(MAX_BATCHES);
    }

    /// Sends a shred of each batch in turn. Returns when to go on, if the link is what stops it.
    pub(crate) fn send(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        block_has_ended: bool,
    ) -> Option<Time> {
        while out.link().backlog(env.now) <= BACKLOG {
            let (mut sets_since, mut any_sent) = (0, false);
            for batch in &mut self.batches {
                sets_since += batch.sets();
                if block_has_ended || batch.progress() < sets_since as f64 / MIXED_SETS as f64 {
                    batch.send_next(env, out);
                    any_sent = true;
                }
            }
            self.batches.retain(|batch| !batch.is_done());
            if !any_sent {
                return None;
            }
        }
        (!self.batches.is_empty()).then(|| out.link().drains_to(BACKLOG / 2))
    }
}
