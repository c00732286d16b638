//! The roots that have been named to this process, and how old the node's own root is.
//!
//! A root's age counts from when it was first named, so neither a slow fetch nor naming it again makes it younger.
//! On the clock it counts from the start of its slot, if that is earlier. Each covers for the other: the slot for a
//! client that names old roots, and the naming for a wall clock that is slow.
//!
//! On its way to a named root, a node roots ancestors that nobody has named. They take that root's date once the node
//! holds it. Until then the node may lack blocks that have long been final. A root that is named after they were stored
//! does not date them, or a node whose disk stores no further root would still look recent.
//!
//! If slots follow consensus, no clock dates a slot, and a peer can send an old block as if it were new. Only the
//! client can tell a new decision from one that it replays. So a root has an age only if it was named as the last.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_broadcast::policy::PROMISED_WITHIN;
use kestrel_link::schedule::Schedule;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::chain::forks::LaneForks;
use crate::io::errors::NotCurrent;

/// The protocol runs at least twice a second, so a gap this long means that it was suspended.
const PAUSE: Duration = ms(2000);

/// The most roots that are remembered until they are rooted. Beyond this, the first is forgotten.
const MAX_PENDING: usize = 1024;

#[derive(Clone, Copy)]
struct Naming {
    at: Time,
    /// When no later block was known to be final, if whoever named the root has said so.
    dated: Option<Time>,
}

#[derive(Default)]
pub struct NamedRoots {
    pending: BTreeMap<BlockRef, Naming>,
    has_any: bool,
    has_held_one: bool,
    has_rooted_one: bool,
    /// The date of the latest root that this process has rooted, among those that have one.
    rooted_date: Option<Time>,
    /// When the node's root was stored, if it is an ancestor of a named one and was not named itself.
    part_way_since: Option<Time>,
    ran_at: Time,
    /// When the latest pause began, and when it ended.
    pause: Option<(Time, Time)>,
}

impl NamedRoots {
    pub(super) fn new(now: Time) -> Self {
        Self { ran_at: now, ..Self::default() }
    }

    /// The earliest time at which a call that arrives `now` may have been made. The calls that come just after a
    /// pause may have waited through all of it.
    pub fn time_of_call(&mut self, now: Time) -> Time {
        self.note_running(now);
        self.pause
            .filter(|&(_, ended)| now < ended + PROMISED_WITHIN)
            .map_or(now, |(began, _)| began)
    }

    fn note_running(&mut self, now: Time) {
        let ran_at = std::mem::replace(&mut self.ran_at, now);
        if now - ran_at >= PAUSE {
            self.pause = Some((ran_at, now));
        }
    }

    /// Notes that the node's root or a later block was named `at` that time. `None` says that no block is final.
    pub fn note(
        &mut self,
        forks: &LaneForks,
        block: Option<BlockRef>,
        at: Time,
        dated: Option<Time>,
    ) {
        self.has_any = true;
        match block.filter(|_| block != forks.root()) {
            Some(block) => {
                let first = self.pending.entry(block).or_insert(Naming { at, dated });
                first.dated = first.dated.or(dated.min(Some(first.at)));
            }
            None => self.has_rooted_one = true,
        }
        if self.pending.len() > MAX_PENDING
            && let Some((&first, _)) = self.pending.iter().min_by_key(|(_, naming)| naming.at)
        {
            self.pending.remove(&first);
        }
    }

    /// Notes that the root has moved along `path`.
    pub fn note_rooted(&mut self, now: Time, path: &[BlockRef]) {
        for naming in path.iter().filter_map(|block| self.pending.get(block)) {
            self.has_rooted_one = true;
            self.rooted_date = naming.dated.or(self.rooted_date);
        }
        self.part_way_since = path.last().filter(|it| !self.pending.contains_key(it)).map(|_| now);
        let root = path.last().map(|root| root.slot);
        self.pending.retain(|block, _| Some(block.slot) > root);
    }

    pub(super) fn update(&mut self, now: Time, forks: &LaneForks) {
        self.note_running(now);
        if self.part_way_since.is_some() || !self.has_held_one {
            let held = self.pending.iter().find(|&(&block, _)| forks.is_connected(Some(block)));
            self.has_held_one |= self.has_rooted_one || held.is_some();
            let dated = held.and_then(|(_, naming)| naming.dated);
            self.rooted_date =
                dated.filter(|&it| Some(it) <= self.part_way_since).or(self.rooted_date);
        }
    }

    /// Whether a root, or the lack of one, has been named.
    pub(crate) fn has_any(&self) -> bool {
        self.has_any
    }

    /// Whether the node has held one of the named roots. One that it has given up shows nothing about its disk.
    pub(super) fn has_held_one(&self) -> bool {
        self.has_held_one
    }

    /// Whether the root on its disk is one of those, or a later block.
    pub(super) fn has_rooted_one(&self) -> bool {
        self.has_rooted_one
    }

    /// When a block of `slot` was first named, if that is remembered.
    pub(super) fn named_at(&self, slot: Slot) -> Option<Time> {
        let from_slot = self.pending.range(BlockRef { slot, id: BlockId([0; 32]) }..);
        from_slot.take_while(|(block, _)| block.slot == slot).map(|(_, naming)| naming.at).min()
    }

    /// The time from which the age of the node's `root` counts.
    pub(super) fn date(
        &self,
        schedule: &Schedule,
        now: Time,
        root: Option<BlockRef>,
    ) -> Result<Time, NotCurrent> {
        let slot = root.ok_or(NotCurrent::NoNewRoot)?.slot;
        if schedule.is_premature(slot, now) {
            return Err(NotCurrent::SlowClock);
        }
        let began = schedule.kind().is_clock().then(|| schedule.start(slot));
        began.into_iter().chain(self.rooted_date).min().ok_or(NotCurrent::NoNewRoot)
    }
}
