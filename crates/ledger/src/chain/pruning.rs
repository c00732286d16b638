//! Dropping the losing forks from the store, slowly enough not to delay new blocks.
//!
//! Freeing a large file can keep a disk busy for a long time, and twenty at once would hold up the
//! blocks that are arriving. So losers are pruned in small batches, and each batch is followed by a
//! pause several times as long as the batch took. An idle disk finishes at once, and a busy disk
//! spends most of its time on other writes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Slot};

use crate::io::actions::Outputs;
use crate::io::storage::{Dropped, Write, WriteFailed};

/// The pause after a batch is this multiple of the time that the batch took, up to `LONGEST_PAUSE`.
const PAUSE_FACTOR: u32 = 8;
const LONGEST_PAUSE: Duration = ms(500);

/// A batch is one part in this many of the waiting losers. Batches grow with the backlog, so the
/// backlog cannot grow without bound.
const BATCHES: usize = 24;

#[derive(Default)]
pub struct Pruning {
    losers: VecDeque<BlockRef>,
    /// When the current batch was handed to the store; `None` between batches.
    began: Option<Time>,
    rest_until: Time,
}

impl Pruning {
    pub fn add(&mut self, env: &Env, out: &mut Outputs, losers: Vec<BlockRef>) {
        self.losers.extend(losers);
        self.tick(env, out);
    }

    /// Whether no batch is with the store, and no loser of `slot` or an earlier one waits.
    pub fn has_passed(&self, slot: Option<Slot>) -> bool {
        self.began.is_none() && self.losers.iter().all(|loser| Some(loser.slot) > slot)
    }

    pub fn wake_at(&self) -> Time {
        if self.losers.is_empty() || self.began.is_some() { Time::NEVER } else { self.rest_until }
    }

    pub fn tick(&mut self, env: &Env, out: &mut Outputs) {
        if env.now >= self.wake_at() {
            self.began = Some(env.now);
            // A slot's losers go together, since the store copies whatever stays in their file.
            let first = self.losers.iter().take(self.losers.len().div_ceil(BATCHES));
            let slots = BTreeSet::from_iter(first.map(|loser| loser.slot));
            let (batch, rest) = self.losers.iter().partition(|it| slots.contains(&it.slot));
            self.losers = rest;
            out.write(Write::Drop(batch.into_iter().map(Dropped::Pruned).collect()));
        }
    }

    /// Handles the store's answer for a batch. A batch that failed is tried again.
    pub fn handle_write_result(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        batch: &[BlockRef],
        result: Result<(), WriteFailed>,
    ) {
        debug_assert!(self.began.is_some(), "no batch was with the store");
        let now = env.now;
        let took = now - self.began.take().unwrap_or(now);
        self.rest_until = now + (took * PAUSE_FACTOR).min(LONGEST_PAUSE);
        if result.is_err() {
            self.losers.extend(batch);
            self.rest_until = now + LONGEST_PAUSE;
        }
        self.tick(env, out);
    }
}
