//! Moving one lane's root. A new root must descend from the current one (D1). It is made durable first,
//! and only then are the losing forks pruned (D2).
//!
//! A named root is given up only if hashes prove that it is not final, or the client takes it back (T3).
//! What peers lack proves nothing: they may be busy, have lost their disks, or have left the validators.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::chain::finality::probes::Probes;
use crate::chain::forks::{LaneForks, Trace, first_of};
use crate::chain::trail::{NamedRoot, Trail};
use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::errors::{RootError, RootStatus};
use crate::io::storage::WriteFailed;

/// The most roots that may wait for their blocks or for the disk. Beyond this the oldest is
/// displaced, since writing a later root makes its ancestors durable too.
const MAX_WAITING: usize = 256;

/// When the client named a root.
#[derive(Clone, Copy)]
struct Naming {
    first_at: Time,
    /// The number of the latest call that named it.
    call: u64,
    /// Whether a trusted upstream has it as its root. A client that knows of no such block then only knows less.
    is_relayed: bool,
}

#[derive(Default)]
pub struct LaneFinality {
    /// The roots that the client has named and that are not durable yet.
    waiting: BTreeMap<BlockRef, Naming>,
    /// The roots that later ones have pushed out of `waiting`. Each is owed an outcome, so none is forgotten. Like the
    /// held blocks they grow while the node is behind, so no step of catching up may look at them all.
    displaced: BTreeMap<BlockRef, Naming>,
    calls: u64,
    /// The root that is fetched. It is kept apart from the others, so that no number of them can push it out.
    target: Option<NamedRoot>,
    /// The blocks that this node has signed while a later root was waiting, and when. At most [`MAX_WAITING`].
    signed: BTreeMap<BlockRef, Time>,
    pub trail: Trail,
    probes: Probes,
    /// The root that the store is writing. Only one is written at a time.
    pub(super) writing: Option<BlockRef>,
    /// The most blocks that one write may root, if a root has lately found the disk full. A long path takes
    /// more space, which only the pruning after a short one can make.
    longest_path: Option<usize>,
    /// The slot of a root that was refused because the clock says that it has not started. Either
    /// the clock is slow or the client erred, and the next root that any lane accepts settles which.
    pub(super) premature: Option<Slot>,
}

impl LaneFinality {
    pub(super) fn new(lanes: Lanes) -> Self {
        Self { trail: Trail::new(lanes), ..Self::default() }
    }

    /// Whether a root at or above `slot` is on its way to the disk.
    pub fn is_closing(&self, slot: Slot) -> bool {
        self.writing.is_some_and(|root| slot <= root.slot)
    }

    /// The slots of the roots that the client has named and that are not connected.
    pub fn lacking_roots(&self, forks: &LaneForks) -> impl Iterator<Item = Slot> {
        let named = self.waiting.keys().copied().filter(|&root| !forks.is_connected(Some(root)));
        let premature = self.premature.filter(|&slot| Some(slot) > forks.tip().map(|tip| tip.slot));
        named.chain(forks.awaited_start()).map(|root| root.slot).chain(premature)
    }

    /// The slot of the latest root that the client has named and that is not durable yet.
    pub fn latest_waiting(&self) -> Option<Slot> {
        self.waiting.keys().next_back().map(|root| root.slot)
    }

    /// The named roots, and the blocks that are known to be their ancestors.
    pub fn covered(&self, forks: &LaneForks) -> BTreeSet<BlockRef> {
        let mut covered = BTreeSet::new();
        let named = self.waiting.keys().chain(&self.writing).copied();
        for block in self.trail.blocks().chain(named) {
            // Where one ancestry joins another, the rest of it has been counted.
            _ = forks.ancestry(block).all(|ancestor| covered.insert(ancestor));
            covered.insert(block);
        }
        covered
    }

    /// The blocks that are known to be final and are connected, oldest first. The root waits for a start.
    fn rootable(&self, forks: &LaneForks) -> BTreeSet<BlockRef> {
        let named = self.waiting.keys().chain(self.displaced.keys().take(MAX_WAITING)).copied();
        let known = named.chain(self.target.map(|it| it.block)).chain(self.trail.window());
        let connected =
            known.filter(|&block| forks.holds(block) && forks.is_connected(Some(block)));
        connected.filter(|_| forks.awaited_start().is_none()).collect()
    }

    /// The latest block that is certain to become the root, though it is not durable yet.
    pub fn promised(&self, forks: &LaneForks) -> Option<BlockRef> {
        self.rootable(forks).last().copied().max(self.writing)
    }

    /// How far `asked` would have got as the next root, unless it conflicts with the root or with a pending one.
    pub fn judge(&self, forks: &LaneForks, asked: BlockRef) -> Result<RootStatus, RootError> {
        let promised = self.promised(forks);
        let descends = |block, ancestor: BlockRef| {
            forks.ancestry(block).find(|it| it.slot <= ancestor.slot) == Some(ancestor)
        };
        let is_rooted = forks.root() == Some(asked)
            || forks.first_rooted_from(asked.slot).is_some_and(|it| it.block == asked);
        Ok(match promised.or(forks.awaited_start()).or(forks.root()) {
            _ if is_rooted => RootStatus::Rooted,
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
        })
    }

    /// Refuses a root whose slot has not begun by the clock, and remembers that.
    pub fn check_time(&mut self, env: &Env, asked: BlockRef) -> Result<(), RootError> {
        if env.schedule().is_premature(asked.slot, env.now) {
            self.premature = Some(asked.slot);
            return Err(RootError::Future(asked.slot));
        }
        Ok(())
    }

    /// Takes `asked` as the next root. It has passed both checks, and is not rooted yet.
    pub fn accept(&mut self, env: &Env, forks: &LaneForks, asked: BlockRef, is_relayed: bool) {
        let earlier = self.waiting.remove(&asked).or(self.displaced.remove(&asked));
        let named = NamedRoot { block: asked, at: earlier.map_or(env.now, |it| it.first_at) };
        self.calls += 1;
        let is_relayed = is_relayed || earlier.is_some_and(|it| it.is_relayed);
        self.waiting.insert(asked, Naming { first_at: named.at, call: self.calls, is_relayed });
        match forks.awaited_start() == Some(asked) {
            true => self.trail.start_at(named),
            false => self.target = Some(named),
        }
        if self.trail.blocks().next().is_none() {
            // An idle trail takes the root at once. A busy one looks at the latest call in its next round.
            self.aim_trail(env.now, forks);
        }
        if self.waiting.len() > MAX_WAITING {
            self.displaced.extend(self.waiting.pop_first());
        }
    }

    /// Points the trail at the root that was named last, of those that lack a block.
    pub fn aim_trail(&mut self, now: Time, forks: &LaneForks) {
        let is_open = |root| is_open(forks, root);
        if !self.target.is_some_and(|it| is_open(it.block)) {
            let open = self.waiting.iter().chain(&self.displaced).filter(|it| is_open(*it.0));
            let latest = open.max_by_key(|(_, naming)| naming.call);
            self.target = latest.map(|(&block, naming)| NamedRoot { block, at: naming.first_at });
        }
        self.trail.aim_at(now, forks, self.target);
    }

    /// The other roots whose headers are to be asked for now, because the target cannot be traced.
    pub fn roots_to_probe(&mut self, now: Time, forks: &LaneForks) -> Vec<NamedRoot> {
        if !self.target.is_some_and(|it| self.trail.is_stuck(now, forks, it)) {
            return Vec::new();
        }
        let is_due = |it: &NamedRoot| {
            is_open(forks, it.block)
                && !self.trail.contains(forks.first_lacking(it.block).unwrap_or(it.block))
                && !self.trail.contains(it.block)
        };
        let before = |end| {
            [&self.displaced, &self.waiting].map(|roots| {
                let named = roots.range((Bound::Unbounded, end)).rev();
                named.map(|(&block, it)| NamedRoot { block, at: it.first_at }).filter(is_due)
            })
        };
        self.probes.choose(now, before).into_iter().filter(is_due).collect()
    }

    /// The awaited start, if it is held. It counts as being written.
    pub(super) fn begin_start(&mut self, forks: &LaneForks) -> Option<BlockRef> {
        self.writing = forks.awaited_start().filter(|&start| forks.holds(start));
        // If an earlier try found the disk full, that says nothing about the roots after the start.
        self.longest_path.take_if(|_| self.writing.is_some());
        self.writing
    }

    /// The path to the next root whose blocks are all held. It counts as being written.
    pub(super) fn begin_path(&mut self, forks: &LaneForks) -> Option<Vec<BlockRef>> {
        // The earliest pending root decides which fork wins. Write the latest that descends from
        // it.
        let rootable = self.rootable(forks);
        let earliest = rootable.first()?;
        let mut paths = rootable.iter().rev().map(|&root| forks.path_to(root));
        let mut path = paths.find(|path| path.contains(earliest))?;
        let longest = self.longest_path.filter(|&longest| longest < path.len());
        path.truncate(longest.unwrap_or(path.len()));
        self.longest_path = longest.map(|longest| 2 * longest);
        self.writing = path.last().copied();
        Some(path)
    }

    /// Moves the root along `path`, which the store has made durable, and returns the losers.
    pub(super) fn rooted(
        &mut self,
        out: &mut Actions,
        forks: &mut LaneForks,
        path: &[BlockRef],
    ) -> Vec<BlockRef> {
        assert_eq!(self.writing.take(), path.last().copied(), "the store confirmed another root");
        for block in path {
            self.waiting.remove(block);
            self.displaced.remove(block);
            self.target.take_if(|target| target.block == *block);
            out.emit(Event::Rooted(*block));
        }
        let losers = forks.advance(path);
        if let Some(root) = path.last() {
            self.trail.forget_before(root.slot.next());
        }
        self.refuse_premade(out, forks, path);
        self.refuse_lost(out, forks);
        losers
    }

    /// Gives up on the waiting roots that have turned out not to descend from the root.
    pub fn refuse_lost(&mut self, out: &mut Actions, forks: &LaneForks) {
        let has_lost = |root: &BlockRef| forks.trace(*root) == Trace::Lost;
        let passed = self.displaced.keys().take_while(|root| forks.is_final(root.slot));
        let named = passed.chain(self.waiting.keys()).copied();
        let lost = Vec::from_iter(named.chain(self.target.map(|it| it.block)).filter(has_lost));
        lost.into_iter().for_each(|root| self.refuse(out, root));
    }

    /// The same for the roots whose headers have shown that. Returns whether there were any.
    pub fn refuse_traced_as_lost(&mut self, out: &mut Actions) -> bool {
        let lost = self.trail.take_lost();
        lost.iter().for_each(|&root| self.refuse(out, root));
        !lost.is_empty()
    }

    /// Notes that this node has just signed the last set of `block`.
    pub fn note_signed(&mut self, now: Time, block: BlockRef) {
        if self.latest_waiting() > Some(block.slot) && self.signed.len() < MAX_WAITING {
            self.signed.insert(block, now);
        }
    }

    /// Gives up on the roots that were named before this node signed one of the newly rooted blocks. A
    /// later final block descends from that one, and so cannot have been made before it.
    fn refuse_premade(&mut self, out: &mut Actions, forks: &LaneForks, path: &[BlockRef]) {
        let signed_at = path.iter().filter_map(|block| self.signed.get(block)).max().copied();
        self.signed.retain(|&block, _| forks.may_be_rooted(block));
        if let Some(signed_at) = signed_at {
            self.refuse_unconnected(out, forks, Slot(0), |_, naming| naming.first_at < signed_at);
        }
    }

    /// Gives up on the roots that cannot be final if `last` is the latest block that is. `None` stands for genesis.
    /// Those of trusted upstreams stay.
    pub fn take_back_after(
        &mut self,
        out: &mut Actions,
        forks: &LaneForks,
        last: Option<BlockRef>,
    ) {
        let from = last.map_or(Slot(0), |last| last.slot);
        self.refuse_unconnected(out, forks, from, |root, naming| {
            Some(root) != last && !naming.is_relayed
        });
    }

    /// Lets the client take back the roots that have been relayed so far.
    pub fn distrust_relayed(&mut self) {
        self.waiting
            .values_mut()
            .chain(self.displaced.values_mut())
            .for_each(|it| it.is_relayed = false);
    }

    /// Gives up on the roots that `is_wrong` picks, among those `from` a slot on that are being fetched. Only another
    /// start replaces a start.
    fn refuse_unconnected(
        &mut self,
        out: &mut Actions,
        forks: &LaneForks,
        from: Slot,
        is_wrong: impl Fn(BlockRef, &Naming) -> bool,
    ) {
        let is_fetched =
            |root| !forks.is_connected(Some(root)) && forks.awaited_start() != Some(root);
        let named = self.displaced.range(first_of(from)..).chain(&self.waiting);
        let wrong = named.filter(|&(&root, naming)| {
            root.slot >= from && is_wrong(root, naming) && is_fetched(root)
        });
        Vec::from_iter(wrong.map(|(&root, _)| root))
            .into_iter()
            .for_each(|root| self.refuse(out, root));
    }

    /// Gives up on a root that the client has named.
    pub fn refuse(&mut self, out: &mut Actions, root: BlockRef) {
        let was_target = self.target.take_if(|it| it.block == root).is_some();
        if self.waiting.remove(&root).or(self.displaced.remove(&root)).is_some() || was_target {
            if self.waiting.len() < MAX_WAITING {
                self.waiting.extend(self.displaced.pop_last());
            }
            out.emit(Event::RootRefused(root));
            self.trail.give_up_start(root);
            self.trail.keep_named(|block| {
                self.waiting.contains_key(&block)
                    || self.displaced.contains_key(&block)
                    || self.target.is_some_and(|it| it.block == block)
            });
        }
    }

    /// Notes that the store failed to write the root. The next sweep tries again.
    pub(super) fn root_failed(&mut self, why: WriteFailed) {
        if self.writing.take().is_some() && why == WriteFailed::Full {
            self.longest_path = Some(1);
        }
    }
}

/// Whether a block has yet to be fetched before the named `root` can be written.
fn is_open(forks: &LaneForks, root: BlockRef) -> bool {
    match forks.awaited_start() {
        Some(start) => root.slot > start.slot,
        None => forks.may_be_rooted(root) && !forks.is_connected(Some(root)),
    }
}
