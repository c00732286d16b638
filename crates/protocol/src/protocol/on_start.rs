//! Joining late: starting the rooted chain at a block that consensus names, and filling in the
//! blocks before it (D7).

use kestrel_shred::{BlockRef, Slot};

use crate::io::action::Event;
use crate::io::errors::{RootError, RootStatus};
use crate::io::storage::BlockInfo;
use crate::protocol::Protocol;
use crate::repair::wants::Reason;
use crate::time::Time;

impl Protocol {
    /// Makes `block` the first root, without fetching its ancestors. On a node that already has a
    /// root, this is the same as [`set_root`](Self::set_root), because a chain has no gaps.
    pub fn start_from(&mut self, now: Time, block: BlockRef) -> Result<RootStatus, RootError> {
        let has_root = self.forks.root().or(self.finality.promised(&self.forks)).is_some();
        if has_root || self.forks.is_connected(Some(block)) {
            return self.set_root(now, block);
        }
        let before = self.forks.await_start(Some(block));
        let status = self.set_root(now, block).inspect_err(|_| _ = self.forks.await_start(before));
        self.update_first_known_slot();
        status
    }

    /// Fetches the rooted blocks from `slot` on that are before this node's start, newest first.
    /// The node must have been given the epochs of those slots.
    pub fn fill_from(&mut self, now: Time, slot: Slot) {
        self.env.now = now;
        self.backfill.ask_from(slot);
        self.fill_next();
    }

    /// Lets only this many more blocks be filled in, until the next call. A node with a limit on its
    /// disk uses this so that filling does not outrun its archive. At first there is no limit.
    pub fn set_room_to_fill(&mut self, now: Time, blocks: u32) {
        self.env.now = now;
        self.backfill.set_room(blocks);
        self.fill_next();
    }

    /// The first block of the rooted chain; `None` if the node has the chain from genesis.
    pub fn start(&self) -> Option<BlockInfo> {
        self.backfill.start()
    }

    pub(super) fn update_first_known_slot(&mut self) {
        let start = self.forks.awaited_start().or(self.start().map(|start| start.block));
        self.env.first_known_slot = start.map_or(Slot(0), |start| start.slot);
    }

    /// Begins the rooted chain with `path`, which the store has made durable.
    pub(super) fn started(&mut self, path: &[BlockRef]) {
        let (first, connected) = self.forks.start_at(path[0]);
        self.backfill.begin_at(first);
        self.update_first_known_slot();
        connected.into_iter().for_each(|block| self.out.emit(Event::Connected(block)));
    }

    /// Notes a block that the store has made durable, and returns whether it filled the chain in.
    pub(super) fn filled(&mut self, info: BlockInfo) -> bool {
        let is_next = self.backfill.lacking() == Some(info.block);
        if is_next {
            self.forks.reinstate(info.block);
            self.backfill.filled(info);
            self.update_first_known_slot();
            self.fill_next();
        }
        is_next
    }

    /// Wants the next earlier block, in the same way as a rooted block whose copy is damaged.
    ///
    /// A block that came before the start was known is pruned like a loser, although it may be an
    /// ancestor. So this waits until no prune is pending.
    pub(super) fn fill_next(&mut self) {
        if let Some(block) = self.backfill.next().filter(|_| !self.finality.is_pruning())
            && self.repair.want(block, Reason::Damaged)
        {
            self.assembly.forget(&mut self.out, |slot| slot == block.slot);
            self.repair.schedule_round(self.env.now);
        }
    }
}
