//! Moving the root. A new root must descend from the current one (D1). It is made durable first,
//! and only then are the losing forks pruned (D2).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::{Forks, Trace};
use crate::chain::inquiry::Inquiry;
use crate::chain::pruning::Pruning;
use crate::chain::trail::{NamedRoot, Trail};
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::errors::{RootError, RootStatus};
use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::time::{Time, ms};

/// The most roots that may wait for their blocks or for the disk. Beyond this the oldest is
/// forgotten, since writing a later root makes its ancestors durable too.
const MAX_WAITING: usize = 256;
/// Repair is promised to bring a block within this time, so a root of which no peer has shown even a
/// header by then may be the client's mistake.
const DOUBTFUL_AFTER: Duration = ms(3000);

/// How the client has named a root.
#[derive(Clone, Copy)]
struct Naming {
    first_at: Time,
    /// The number of the latest call that named it.
    call: u64,
}

#[derive(Default)]
pub(crate) struct Finality {
    /// The roots that the client has named and that are not durable yet.
    waiting: BTreeMap<BlockRef, Naming>,
    /// How many calls have named a root, and the number of the latest whose block became the root.
    calls: u64,
    rooted_call: u64,
    pub(crate) trail: Trail,
    /// The inquiry into a root that may be the client's mistake. Only one is made at a time.
    pub(crate) inquiry: Option<Inquiry>,
    /// When a block last came by its broadcast.
    broadcast_at: Time,
    /// The root that the store is writing. Only one is written at a time.
    writing: Option<BlockRef>,
    /// The most blocks that one write may root, if a root has lately failed. A long path takes more
    /// space, which on a full disk only the pruning after a short one can make.
    longest_path: Option<usize>,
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

    /// Whether the client has named a root that is not connected.
    pub(crate) fn lacks_root(&self, forks: &Forks) -> bool {
        self.waiting.keys().any(|&root| !forks.is_connected(Some(root)))
            || forks.awaited_start().is_some()
            || self.premature.is_some_and(|slot| Some(slot) > forks.tip().map(|tip| tip.slot))
    }

    /// The slot of the latest root that the client has named and that is not durable yet.
    pub(crate) fn latest_waiting(&self) -> Option<Slot> {
        self.waiting.keys().next_back().map(|root| root.slot)
    }

    /// Whether the node is more than `bytes` behind a chain that has not been seen to move on.
    pub(crate) fn is_far_behind_a_halt(&self, bytes: u64) -> bool {
        self.waiting.len() == 1 && self.trail.traced_bytes() > bytes
    }

    /// The named roots, the `vouched` blocks, and those that are known to be ancestors of either.
    pub(crate) fn covered(&self, forks: &Forks, vouched: &[BlockRef]) -> BTreeSet<BlockRef> {
        let mut covered = BTreeSet::new();
        let named = self.waiting.keys().chain(&self.writing).chain(vouched).copied();
        for block in self.trail.blocks().chain(named) {
            // Where one ancestry joins another, the rest of it has been counted.
            _ = forks.ancestry(block).all(|ancestor| covered.insert(ancestor));
            covered.insert(block);
        }
        covered
    }

    /// The blocks that are known to be final and are connected, oldest first. The root waits for a start.
    fn rootable(&self, forks: &Forks) -> BTreeSet<BlockRef> {
        let known = self.waiting.keys().copied().chain(self.trail.window());
        let connected =
            known.filter(|&block| forks.holds(block) && forks.is_connected(Some(block)));
        connected.filter(|_| forks.awaited_start().is_none()).collect()
    }

    /// The latest block that is certain to become the root, though it is not durable yet.
    pub(crate) fn promised(&self, forks: &Forks) -> Option<BlockRef> {
        self.rootable(forks).last().copied().max(self.writing)
    }

    /// Accepts `asked` as the next root, unless it conflicts with the root or with a pending one.
    pub(crate) fn set_root(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        forks: &Forks,
        asked: BlockRef,
    ) -> Result<RootStatus, RootError> {
        self.calls += 1;
        self.waiting.entry(asked).and_modify(|naming| naming.call = self.calls);
        let promised = self.promised(forks);
        let descends = |block, ancestor| forks.ancestry(block).any(|it| it == ancestor);
        let is_rooted = forks.root() == Some(asked)
            || forks.first_rooted_from(asked.slot).is_some_and(|it| it.block == asked);
        let status = match promised.or(forks.awaited_start()).or(forks.root()) {
            _ if is_rooted => {
                // During a halt, only this call can start an inquiry into a mistyped root.
                if forks.root() == Some(asked) {
                    self.rooted_call = self.calls;
                }
                return Ok(RootStatus::Rooted);
            }
            Some(start) if forks.awaited_start() == Some(asked) && start == asked => {
                if forks.holds(start) { RootStatus::Writing } else { RootStatus::Fetching }
            }
            // It waits like any other root, so that it is refused if `root` loses to a rival.
            Some(root) if forks.awaited_start().is_none() && descends(root, asked) => {
                RootStatus::Writing
            }
            Some(start)
                if promised.is_none()
                    && forks.awaited_start() == Some(start)
                    && start.slot >= asked.slot =>
            {
                return Err(RootError::BeforeAwaitedStart { start, asked });
            }
            Some(root) if root.slot > asked.slot => {
                return Err(RootError::Backwards { root, asked });
            }
            Some(root) if root.slot == asked.slot => return Err(RootError::OffChain(asked)),
            _ if forks.awaited_start().is_some() => RootStatus::Fetching,
            _ => match forks.trace(asked) {
                Trace::Lacks(_) => RootStatus::Fetching,
                Trace::Connected if promised.is_none_or(|it| descends(asked, it)) => {
                    RootStatus::Writing
                }
                _ => return Err(RootError::OffChain(asked)),
            },
        };
        if env.schedule().is_premature(asked.slot, env.now) {
            self.premature = Some(asked.slot);
            return Err(RootError::Future(asked.slot));
        }
        self.premature = None;
        if forks.awaited_start() == Some(asked) {
            // Roots that were named earlier would keep the start out of the trail's window.
            self.trail.forget_before(asked.slot);
        }
        let naming = Naming { first_at: env.now, call: self.calls };
        let at = self.waiting.entry(asked).or_insert(naming).first_at;
        self.trail.add(asked, NamedRoot { block: asked, at });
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
                out.write(Write::Start(vec![start]));
            }
            return;
        }
        // The earliest pending root decides which fork wins. Write the latest that descends from
        // it.
        let rootable = self.rootable(forks);
        let Some(earliest) = rootable.first() else { return };
        let mut paths = rootable.iter().rev().map(|&root| forks.path_to(root));
        if let Some(mut path) = paths.find(|path| path.contains(earliest)) {
            let longest = self.longest_path.filter(|&longest| longest < path.len());
            path.truncate(longest.unwrap_or(path.len()));
            self.longest_path = longest.map(|longest| 2 * longest);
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
            let call = self.waiting.remove(block).map_or(0, |naming| naming.call);
            self.rooted_call = self.rooted_call.max(call);
            out.emit(Event::Rooted(*block));
        }
        self.pruning.add(env, out, forks.advance(path));
        if let Some(root) = path.last() {
            self.trail.forget_before(root.slot.next());
        }
        self.refuse_lost(out, forks);
        self.write_next(out, forks);
    }

    /// Gives up on the waiting roots that have turned out not to descend from the root.
    pub(crate) fn refuse_lost(&mut self, out: &mut Outputs, forks: &Forks) {
        let has_lost = |root: &BlockRef| forks.trace(*root) == Trace::Lost;
        let lost = Vec::from_iter(self.waiting.keys().copied().filter(has_lost));
        lost.into_iter().for_each(|root| self.refuse(out, root));
    }

    /// The same for the roots whose headers have shown that. Returns whether there were any.
    pub(crate) fn refuse_traced_as_lost(&mut self, out: &mut Outputs) -> bool {
        let lost = self.trail.take_lost();
        lost.iter().for_each(|&root| self.refuse(out, root));
        !lost.is_empty()
    }

    pub(crate) fn note_broadcast(&mut self, now: Time) {
        self.broadcast_at = now;
    }

    /// Whether `root` has long been sought in vain, and the client has since rooted an earlier block. A node
    /// that lacks the root's epoch, or relies on upstreams, must also have seen the chain go on meanwhile,
    /// since the peers that it can ask may have been left behind.
    fn is_doubtful(&self, env: &Env, root: BlockRef, has_upstreams: bool) -> bool {
        let knows_validators = env.cluster.governs(root.slot) && !has_upstreams;
        self.waiting.get(&root).is_some_and(|naming| {
            naming.call < self.rooted_call
                && env.now >= naming.first_at + DOUBTFUL_AFTER
                && (knows_validators || self.broadcast_at > naming.first_at)
        })
    }

    /// Inquires into the latest doubtful root, and gives it up once the peers have denied it. Without this,
    /// one mistyped id would leave the node catching up for ever. Returns whether it gave one up.
    pub(crate) fn refuse_denied(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        forks: &Forks,
        has_upstreams: bool,
    ) -> bool {
        let untraceable = self.trail.untraceable.iter().copied();
        let doubtful = untraceable.filter(|&root| self.is_doubtful(env, root, has_upstreams)).max();
        self.inquiry.take_if(|inquiry| Some(inquiry.root) != doubtful);
        let Some(root) = doubtful else { return false };
        let inquiry = self.inquiry.get_or_insert_with(|| Inquiry::new(root, forks));
        inquiry.ask(env, out);
        let is_denied = inquiry.is_denied(env, out);
        if is_denied {
            self.inquiry = None;
            self.refuse(out, root);
        }
        is_denied
    }

    /// Gives up on a root that the client has named.
    pub(crate) fn refuse(&mut self, out: &mut Outputs, root: BlockRef) {
        self.trail.forget(root);
        if self.waiting.remove(&root).is_some() {
            out.emit(Event::RootRefused(root));
        }
        // Another named root may have joined the trail as an ancestor of this one.
        for (&block, &Naming { first_at: at, .. }) in &self.waiting {
            self.trail.add(block, NamedRoot { block, at });
        }
    }

    /// Notes that the store failed to write the root. The next sweep tries again.
    pub(crate) fn root_failed(&mut self) {
        (self.writing, self.longest_path) = (None, Some(1));
    }

    /// Whether nothing that is held can be rooted, and no rival is left on the rooted chain. Only the
    /// next block can then free more of the disk, and all that it takes can later move to an archive.
    pub(crate) fn waits_only_for_blocks(&self, forks: &Forks) -> bool {
        self.promised(forks).is_none() && self.pruning.has_passed(forks.root().map(|it| it.slot))
    }

    /// When the next batch of losers is due to be pruned.
    pub(crate) fn wake_at(&self) -> Time {
        self.pruning.wake_at()
    }

    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        self.pruning.tick(env, out);
    }

    /// Prunes blocks that have been found to be losers after the root had passed them.
    pub(crate) fn prune(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        forks: &Forks,
        losers: Vec<BlockRef>,
    ) {
        assert!(losers.iter().all(|&it| !forks.keeps(it)), "D2: only losers may be pruned");
        self.pruning.add(env, out, losers);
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
