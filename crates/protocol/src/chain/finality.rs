//! Moving the root. A new root must descend from the current one (D1). It is made durable first,
//! and only then are the losing forks pruned (D2).

use std::collections::BTreeSet;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::{Forks, Trace};
use crate::chain::pruning::Pruning;
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::errors::{RootError, RootStatus};
use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::time::Time;

/// The most roots that may wait for their blocks or for the disk. Beyond this the oldest is
/// forgotten, since writing a later root makes its ancestors durable too.
const MAX_WAITING: usize = 256;

#[derive(Default)]
pub(crate) struct Finality {
    /// The roots that consensus has asked for, and that are not durable yet.
    waiting: BTreeSet<BlockRef>,
    /// The root that the store is writing. Only one is written at a time.
    writing: Option<BlockRef>,
    /// The slot of a root that was refused because the clock says that it has not started. Either
    /// the clock is slow or the client erred, and the next root that is accepted settles which.
    premature: Option<Slot>,
    pruning: Pruning,
}

impl Finality {
    /// Whether a root at or above `slot` is on its way to the disk.
    pub(crate) fn is_closing(&self, slot: Slot) -> bool {
        self.writing.is_some_and(|root| slot <= root.slot)
    }

    /// Whether consensus has named a root that is not connected, and is not simply still on its way.
    ///
    /// The earliest such root counts. Where the root follows the running slot closely, the latest
    /// is never overdue.
    pub(crate) fn lacks_root(&self, env: &Env, forks: &Forks) -> bool {
        let unconnected = self.unconnected_roots(forks);
        unconnected.is_some_and(|(earliest, _)| env.now >= env.schedule().missing_at(earliest))
            || forks.awaited_start().is_some()
            || self.premature.is_some_and(|slot| Some(slot) > forks.tip().map(|tip| tip.slot))
    }

    /// The slots of the earliest and the latest root that consensus has named and that are not
    /// connected, whether or not they are overdue.
    pub(crate) fn unconnected_roots(&self, forks: &Forks) -> Option<(Slot, Slot)> {
        let mut roots = self.waiting.iter().filter(|&&root| !forks.is_connected(Some(root)));
        let earliest = roots.next()?;
        Some((earliest.slot, roots.next_back().unwrap_or(earliest).slot))
    }

    /// The latest pending root whose blocks are all held, and which is therefore certain to be
    /// written.
    pub(crate) fn promised(&self, forks: &Forks) -> Option<BlockRef> {
        self.waiting.iter().copied().rfind(|&root| forks.is_connected(Some(root))).or(self.writing)
    }

    /// Accepts `asked` as the next root, unless it conflicts with the root or with a pending one.
    pub(crate) fn set_root(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        forks: &Forks,
        asked: BlockRef,
    ) -> Result<RootStatus, RootError> {
        let promised = self.promised(forks);
        match promised.or(forks.root()) {
            _ if forks.root() == Some(asked) && promised.is_none() => {
                return Ok(RootStatus::Rooted);
            }
            Some(root) if root == asked => return Ok(RootStatus::Writing),
            Some(root) if root.slot > asked.slot => {
                return Err(RootError::Backwards { root, asked });
            }
            Some(root) if root.slot == asked.slot => return Err(RootError::OffChain(asked)),
            _ if env.schedule().is_premature(asked.slot, env.now) => {
                self.premature = Some(asked.slot);
                return Err(RootError::Future(asked.slot));
            }
            _ => {}
        }
        let status = match forks.trace(asked) {
            Trace::Lacks(_) => RootStatus::Fetching,
            Trace::Connected if promised.is_none_or(|p| forks.path_to(asked).contains(&p)) => {
                RootStatus::Writing
            }
            _ => return Err(RootError::OffChain(asked)),
        };
        self.premature = None;
        self.waiting.insert(asked);
        if self.waiting.len() > MAX_WAITING {
            self.waiting.pop_first();
        }
        self.write_next(out, forks);
        Ok(status)
    }

    /// Starts writing the next root whose blocks are all held.
    pub(crate) fn write_next(&mut self, out: &mut Outputs, forks: &Forks) {
        if self.writing.is_some() {
            return;
        }
        if let Some(start) = forks.awaited_start() {
            if forks.holds(start) {
                self.writing = Some(start);
                out.write(Write::Start(forks.path_to(start)));
            }
            return;
        }
        // The earliest pending root decides which fork wins. Write the latest that descends from
        // it.
        let ready = self.waiting.iter().filter(|&&root| forks.is_connected(Some(root)));
        let Some(earliest) = ready.clone().next() else { return };
        let mut paths = ready.rev().map(|&root| forks.path_to(root));
        if let Some(path) = paths.find(|path| path.contains(earliest)) {
            self.writing = path.last().copied();
            out.write(Write::Root(path));
        }
    }

    /// Moves the root along `path`, which the store has made durable, and starts pruning the
    /// losers.
    pub(crate) fn rooted(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        forks: &mut Forks,
        path: &[BlockRef],
    ) {
        assert_eq!(self.writing.take(), path.last().copied(), "the store confirmed another root");
        for block in path {
            self.waiting.remove(block);
            out.emit(Event::Rooted(*block));
        }
        self.pruning.add(env, out, forks.advance(path));
        self.refuse_lost(out, forks);
        self.write_next(out, forks);
    }

    /// Gives up on the waiting roots that have turned out not to descend from the root.
    pub(crate) fn refuse_lost(&mut self, out: &mut Outputs, forks: &Forks) {
        for root in self.waiting.extract_if(.., |&root| forks.trace(root) == Trace::Lost) {
            out.emit(Event::RootRefused(root));
        }
    }

    /// Notes that the store failed to write the root. The next sweep tries again.
    pub(crate) fn root_failed(&mut self) {
        self.writing = None;
    }

    /// Whether any loser is still to be dropped from the store.
    pub(crate) fn is_pruning(&self) -> bool {
        self.pruning.is_pending()
    }

    /// When the next batch of losers is due to be pruned.
    pub(crate) fn wake_at(&self) -> Time {
        self.pruning.wake_at()
    }

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        self.pruning.tick(env, out);
    }

    /// Prunes a loser that the store was given again after the root had passed it.
    pub(crate) fn prune_again(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        forks: &Forks,
        loser: BlockRef,
    ) {
        assert!(!forks.keeps(loser), "D2: {loser} has not lost, and must not be pruned");
        self.pruning.add(env, out, vec![loser]);
    }

    pub(crate) fn handle_prune_result(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        batch: &[BlockRef],
        result: Result<(), WriteFailed>,
    ) {
        self.pruning.handle_write_result(env, out, batch, result);
    }
}
