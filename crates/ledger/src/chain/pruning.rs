//! Dropping the losing forks from the store.
//!
//! All the losers that wait go in one batch. Each commit takes space in the log, and the store gives their
//! own space back apart from its writes.

use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Slot};

use crate::io::actions::Actions;
use crate::io::storage::{Dropped, Write, WriteFailed};

/// A batch that has failed is tried again after this long.
const RETRY: Duration = ms(500);

#[derive(Default)]
pub struct Pruning {
    losers: Vec<BlockRef>,
    /// Whether a batch is with the store.
    is_writing: bool,
    rest_until: Time,
}

impl Pruning {
    pub fn add(&mut self, env: &Env, out: &mut Actions, losers: Vec<BlockRef>) {
        self.losers.extend(losers);
        self.tick(env, out);
    }

    /// Whether no batch is with the store, and no loser of `slot` or an earlier one waits.
    pub fn has_passed(&self, slot: Option<Slot>) -> bool {
        !self.is_writing && self.losers.iter().all(|loser| Some(loser.slot) > slot)
    }

    pub fn wake_at(&self) -> Time {
        if self.losers.is_empty() || self.is_writing { Time::NEVER } else { self.rest_until }
    }

    pub fn tick(&mut self, env: &Env, out: &mut Actions) {
        if env.now >= self.wake_at() {
            self.is_writing = true;
            out.write(Write::Drop(self.losers.drain(..).map(Dropped::Pruned).collect()));
        }
    }

    /// Handles the store's answer for a batch. A batch that failed is tried again.
    pub fn handle_write_result(
        &mut self,
        env: &Env,
        out: &mut Actions,
        batch: &[BlockRef],
        result: Result<(), WriteFailed>,
    ) {
        debug_assert!(self.is_writing, "no batch was with the store");
        self.is_writing = false;
        if result.is_err() {
            self.losers.extend(batch);
            self.rest_until = env.now + RETRY;
        }
        self.tick(env, out);
    }
}
