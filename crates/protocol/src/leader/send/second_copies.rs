//! Hardening the first hop, where a lost shred is lost to everyone.
//!
//! A second copy stops at the head, so it needs room only on the leader's own link. Losses come in
//! runs, so a set's second copies are not sent together: they are dealt out among those of the next
//! few sets. Only the last sets decide the wait, and theirs go as soon as the block has ended.

use std::collections::VecDeque;
use std::time::Duration;

use crate::io::context::Context;
use crate::leader::send::batch::{MIXED_SETS, Pass};
use crate::time::{Time, ms};

/// How much may be queued on the link before second copies wait.
const BACKLOG: Duration = ms(2);

/// On a link with little to spare, the oldest passes are given up beyond this many.
const MAX_PASSES: usize = 2 * MIXED_SETS;

/// One run of losses could swallow a short set twice over, so it is repeated to this length.
const LEAST_PACKETS: usize = 128;

#[derive(Default)]
pub(crate) struct SecondCopies {
    /// The latest first.
    passes: VecDeque<Pass>,
}

impl SecondCopies {
    pub(crate) fn add(&mut self, done: &Pass) {
        for _ in 0..LEAST_PACKETS.div_ceil(done.packets()) {
            self.passes.push_front(done.restarted());
        }
        self.passes.truncate(MAX_PASSES);
    }

    /// Sends a shred of each pass in turn. Returns when to go on, if the link is what stops it.
    pub(crate) fn send(&mut self, cx: &mut Context, block_has_ended: bool) -> Option<Time> {
        while cx.link.backlog(cx.now) <= BACKLOG {
            let (mut sets_since, mut any_sent) = (0, false);
            for pass in &mut self.passes {
                sets_since += pass.sets();
                if block_has_ended || pass.progress() < sets_since as f64 / MIXED_SETS as f64 {
                    pass.send_next(cx);
                    any_sent = true;
                }
            }
            self.passes.retain(|pass| !pass.is_done());
            if !any_sent {
                return None;
            }
        }
        (!self.passes.is_empty()).then(|| cx.link.drains_to(BACKLOG / 2))
    }
}
