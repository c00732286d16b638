//! Moving the root, which is a *cut*: one tip for each lane.
//!
//! Each lane finds its own way to its tips. One write takes all that can be rooted in any lane, and only one is
//! under way at a time. So the tips of a cut that are held become durable together, and a lane that lacks its
//! tip holds up no other.

mod lane;
mod probes;

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};

use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::{BlockRef, Lane, Lanes, PerLane, Slot};

pub use self::lane::LaneFinality;
use crate::chain::forks::{Forks, LaneForks};
use crate::chain::pruning::Pruning;
use crate::io::actions::Actions;
use crate::io::storage::{Write, WriteFailed};

/// Index it by a lane, or by any place in one.
pub struct Finality {
    lanes: PerLane<LaneFinality>,
    pruning: Pruning,
}

impl Finality {
    pub fn new(lanes: Lanes) -> Self {
        Self {
            lanes: PerLane::new(lanes, |_| LaneFinality::new(lanes)),
            pruning: Pruning::default(),
        }
    }

    fn beside<'a>(
        &'a self,
        forks: &'a Forks,
    ) -> impl Iterator<Item = (&'a LaneFinality, &'a LaneForks)> {
        self.values().zip(forks.values())
    }

    /// Whether a root at or above `slot` in its lane is on its way to the disk.
    pub fn is_closing(&self, slot: Slot) -> bool {
        self[slot].is_closing(slot)
    }

    /// The slots of the roots that the client has named and that are not connected.
    pub fn lacking_roots(&self, forks: &Forks) -> impl Iterator<Item = Slot> {
        self.values().zip(forks.values()).flat_map(|(lane, forks)| lane.lacking_roots(forks))
    }

    /// Stops counting as lacking the roots that were refused because their slots had not started.
    pub fn forget_premature(&mut self) {
        self.values_mut().for_each(|lane| lane.premature = None);
    }

    /// The named roots, and the blocks that are known to be their ancestors.
    pub fn covered(&self, forks: &Forks) -> BTreeSet<BlockRef> {
        self.beside(forks).flat_map(|(lane, forks)| lane.covered(forks)).collect()
    }

    /// The oldest block that any lane's trail has to fetch.
    pub fn next_block(&self) -> Option<BlockRef> {
        self.values().filter_map(|lane| lane.trail.next_block()).min()
    }

    /// Starts writing the held starts, or else the next root of each lane whose blocks are all held.
    pub fn write_next(&mut self, out: &mut Actions, forks: &Forks) {
        if self.values().any(|lane| lane.writing.is_some()) {
            return;
        }
        let lanes = forks.lanes().iter();
        let starts =
            Vec::from_iter(lanes.clone().filter_map(|it| self[it].begin_start(&forks[it])));
        if !starts.is_empty() {
            return out.write(Write::Start(starts));
        }
        let paths =
            Vec::from_iter(lanes.filter_map(|it| self[it].begin_path(&forks[it])).flatten());
        if !paths.is_empty() {
            out.write(Write::Root(paths));
        }
    }

    /// Moves the root of `lane` along `path`, which the store has made durable, and starts pruning the losers.
    pub fn rooted(
        &mut self,
        env: &Env,
        out: &mut Actions,
        forks: &mut Forks,
        lane: Lane,
        path: &[BlockRef],
    ) {
        let losers = self[lane].rooted(out, &mut forks[lane], path);
        self.pruning.add(env, out, losers);
    }

    /// Gives up on the roots whose headers have shown that they have lost. Returns whether there were any.
    pub fn refuse_traced_as_lost(&mut self, out: &mut Actions) -> bool {
        self.values_mut().fold(false, |any, lane| any | lane.refuse_traced_as_lost(out))
    }

    /// Notes that the store failed to write the root. The next sweep tries again.
    pub fn root_failed(&mut self, why: WriteFailed) {
        self.values_mut().for_each(|lane| lane.root_failed(why));
    }

    /// Whether nothing that is held can be rooted, and no rival is left on a rooted chain. Only the
    /// next block can then free more of the disk, and all that it takes can later move to an archive.
    pub fn waits_only_for_blocks(&self, forks: &Forks) -> bool {
        self.beside(forks).all(|(lane, forks)| lane.promised(forks).is_none())
            && self.pruning.has_passed(forks.latest_root().map(|it| it.slot))
    }

    /// When the next batch of losers is due to be pruned.
    pub fn wake_at(&self) -> Time {
        self.pruning.wake_at()
    }

    pub fn tick(&mut self, env: &Env, out: &mut Actions) {
        self.pruning.tick(env, out);
    }

    /// Prunes blocks that have been found to be losers after the root had passed them.
    pub fn prune(&mut self, env: &Env, out: &mut Actions, forks: &Forks, losers: Vec<BlockRef>) {
        assert!(losers.iter().all(|&it| !forks.keeps(it)), "D2: only losers may be pruned");
        self.pruning.add(env, out, losers);
    }

    pub fn handle_prune_result(
        &mut self,
        env: &Env,
        out: &mut Actions,
        batch: &[BlockRef],
        result: Result<(), WriteFailed>,
    ) {
        self.pruning.handle_write_result(env, out, batch, result);
    }
}

impl Deref for Finality {
    type Target = PerLane<LaneFinality>;

    fn deref(&self) -> &Self::Target {
        &self.lanes
    }
}

impl DerefMut for Finality {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.lanes
    }
}
