//! Dropping the losing forks from the store, no faster than it can bear.
//!
//! Freeing a large file can keep a disk busy for long, and twenty at once would hold up the blocks
//! that are arriving. So losers go a few at a time, and after each batch the store is left alone
//! for several times as long as that took. An idle disk is done at once, and a busy one is spared.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_shred::BlockRef;

use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::time::{Time, ms};

/// The pause after a batch, as a multiple of the time that it took, and at most.
const PAUSE_FACTOR: u32 = 8;
const LONGEST_PAUSE: Duration = ms(500);

/// A batch is this share of the losers that wait, so that they cannot pile up without bound.
const BATCHES: usize = 24;

#[derive(Default)]
pub(crate) struct Pruning {
    losers: VecDeque<BlockRef>,
    /// When the batch that is with the store was given to it.
    began: Option<Time>,
    rest_until: Time,
}

impl Pruning {
    pub(crate) fn add(&mut self, env: &Env, out: &mut Outputs, losers: Vec<BlockRef>) {
        self.losers.extend(losers);
        self.tick(env, out);
    }

    pub(crate) fn wake_at(&self) -> Time {
        if self.losers.is_empty() || self.began.is_some() { Time::NEVER } else { self.rest_until }
    }

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        if env.now >= self.wake_at() {
            self.began = Some(env.now);
            let batch = self.losers.drain(..self.losers.len().div_ceil(BATCHES));
            out.write(Write::Prune(batch.collect()));
        }
    }

    /// Takes the store's answer. A batch that failed is tried again.
    pub(crate) fn handle_write_result(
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
