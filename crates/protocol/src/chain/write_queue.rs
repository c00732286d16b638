//! Tracks the writes that wait for the store: whether the store keeps up, whether its writes
//! succeed, and how much room it has.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_shred::{PublicKey, Set, SetId, Slot};

use crate::BlockInfo;
use crate::chain::patience::Patience;
use crate::ingest::assembly::Assembly;
use crate::io::action::Event;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::time::{Time, ms};

/// The most block bytes that may wait for the disk. Further sets are dropped, and fetched again
/// later. If two of the largest blocks are more than this, those may wait.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// A disk is stalled while a write has waited this long. The node's own blocks that wait for their
/// slots' records then count as queued. Before that they do not, so a busy disk costs no early block.
const STALLED_AFTER: Duration = ms(1500);

/// Repair asks for no more while this many wait. The rest of the queue is for the sets that it has
/// asked for already, and for the blocks that the trees bring.
const MAX_QUEUED_FOR_REPAIR: usize = 16 << 20;

/// The most notes that may wait for a stalled disk. Further ones are lost.
const MAX_QUEUED_NOTES: usize = 1 << 16;

/// A note whose write has failed is tried again after this long. Each failure is logged.
const NOTE_RETRY: Duration = ms(2000);

/// After a failed write, repair fetches nothing for this long. The disk fault lasts at least as long, so
/// that a nearly full disk does not make it come and go with every write.
const FAILURE_BACKOFF: Duration = ms(500);

/// A disk that has failed, and has had nothing to write for this long since, is tried again.
const IDLE_AFTER_FAILURE: Duration = ms(2000);

/// About what a block takes on disk beyond its bytes: two copies of its manifest, and padding to whole pages.
pub const BLOCK_OVERHEAD_BYTES: u64 = 3 * 4096;

/// About what each set adds to those two copies.
const SET_ENTRY_BYTES: u64 = 400;

/// The room for blocks on a disk that has a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskRoom {
    /// The most bytes of blocks that the disk should hold.
    pub limit_bytes: u64,
    /// How far below the limit it is.
    pub free_bytes: u64,
    /// How far over the limit it is.
    pub excess_bytes: u64,
    /// Whether more room is going to be freed without any further write, unless there is room for
    /// a few of the largest blocks already.
    pub is_freeing: bool,
}

/// How much of a disk's limit is taken by blocks that do not connect to the root (D8). No archive can
/// free those, so if they filled the disk, the node could never fetch the blocks that connect them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Crowding {
    /// What those blocks take, with the padding of their sets.
    loose_bytes: u64,
    /// The most that the next set can add to that. The first is let in whatever its size.
    next_bytes: u64,
    limit_bytes: u64,
    /// How far the disk is over its limit; 0 while the disk itself is nearly full.
    excess_bytes: u64,
    /// The oldest slot that the trees have fed lately. Earlier blocks belong to a gap, which must not take
    /// the room of the new ones.
    first_new_slot: Option<Slot>,
}

impl Crowding {
    pub(crate) fn is_over_half(self) -> bool {
        self.loose_bytes > self.limit_bytes / 2
    }

    /// Whether there is room for another such block in `slot`, which the client may have asked for.
    ///
    /// A disk that is over its limit keeps every block of the chain in the end, so refusing a new one
    /// would only make it late. So new blocks get their share of all that the disk holds.
    pub(crate) fn has_room(self, slot: Slot, is_asked: bool) -> bool {
        let is_new = self.first_new_slot.is_some_and(|first| slot >= first);
        let share = |whole: u64| if is_asked { whole / 4 * 3 } else { whole / 2 };
        let held = self.limit_bytes.saturating_add(self.excess_bytes);
        self.loose_bytes + self.next_bytes <= share(if is_new { held } else { self.limit_bytes })
    }

    /// Whether those blocks have used up their half of the limit.
    pub(crate) fn is_crowded(self) -> bool {
        self.loose_bytes + self.next_bytes > self.limit_bytes / 2
    }

    /// What is free of the half of the limit that is kept for the chain, if new blocks have taken the disk over it.
    pub(crate) fn room_for_the_chain(self) -> u64 {
        let beyond_half = self.loose_bytes.saturating_sub(self.limit_bytes / 2);
        if self.excess_bytes > 0 { beyond_half.saturating_sub(self.excess_bytes) } else { 0 }
    }

    /// Whether both the blocks that connect and those that do not have used up half of the limit.
    fn are_both_halves_full(self) -> bool {
        self.is_crowded()
            && self.loose_bytes.saturating_sub(self.limit_bytes / 2) < self.excess_bytes
    }
}

#[derive(Default)]
pub(crate) struct WriteQueue {
    /// The room as it was last measured, less what has been queued; `None` if there is no limit.
    room: Option<DiskRoom>,
    patience: Patience,
    /// Whether the disk itself is nearly full, whatever its limit.
    pub(crate) is_disk_low: bool,
    queued_bytes: usize,
    queued_notes: usize,
    /// The latest note, if its write has failed, and when to try it again.
    failed_note: Option<(Time, Slot, PublicKey)>,
    /// When each set and each record of a led slot that still waits was queued, the oldest first.
    queued_at: VecDeque<Time>,
    /// When the latest write failed; `None` unless there is a disk fault.
    failed_at: Option<Time>,
    /// Whether a write that takes space has succeeded since then.
    has_written_since: bool,
    /// Whether a [`Write::Trial`] is under way.
    is_trying: bool,
    /// The sets of the blocks that may take the store's reserve, at most two, and when a write of one last failed.
    reserved_for: Vec<SetId>,
    reserve_failed_at: Option<Time>,
}

impl WriteQueue {
    pub(crate) fn has_fault(&self) -> bool {
        self.failed_at.is_some()
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Tries the disk if only a write can end its fault, and none seems to be coming. That happens in a halt.
    pub(crate) fn try_disk_if_idle(&mut self, env: &Env, out: &mut Outputs) {
        self.try_disk_after(IDLE_AFTER_FAILURE, env, out);
    }

    /// Tries a disk that has a fault, if its latest failure is this long ago.
    fn try_disk_after(&mut self, wait: Duration, env: &Env, out: &mut Outputs) {
        let is_due = self.failed_at.is_some_and(|at| env.now > at + wait);
        if is_due && !self.has_written_since && !std::mem::replace(&mut self.is_trying, true) {
            let set_bytes = env.cluster.settings().coding.set_bytes();
            let largest_set = set_bytes.min(env.cluster.largest_block_bytes());
            out.write(Write::Trial(largest_set + BLOCK_OVERHEAD_BYTES as usize));
        }
    }

    /// Whether repair should fetch more.
    pub(crate) fn has_room(&self, now: Time) -> bool {
        self.has_room_after(self.failed_at, now)
    }

    /// The same for the next finalized block during a disk fault. On a full disk the writes of other
    /// blocks never stop failing, so only its own failures hold it back.
    pub(crate) fn may_use_reserve(&self, now: Time) -> bool {
        self.has_fault() && self.has_room_after(self.reserve_failed_at, now)
    }

    fn has_room_after(&self, failed_at: Option<Time>, now: Time) -> bool {
        self.queued_bytes < MAX_QUEUED_FOR_REPAIR
            && failed_at.is_none_or(|at| now > at + FAILURE_BACKOFF)
    }

    /// Lets the blocks of these sets take the space that the store has set aside.
    pub(crate) fn use_reserve(&mut self, out: &mut Outputs, sets: Vec<SetId>) {
        if sets != self.reserved_for {
            self.reserved_for.clone_from(&sets);
            out.write(Write::UseReserve(sets));
        }
    }

    pub(crate) fn set_room(&mut self, env: &Env, room: DiskRoom) {
        self.patience.pass_time(env, self.is_short(env));
        let free_bytes = room.free_bytes.saturating_sub(self.queued_bytes as u64);
        self.room = Some(DiskRoom { free_bytes, ..room });
    }

    pub(crate) fn limit_bytes(&self) -> Option<u64> {
        Some(self.room?.limit_bytes)
    }

    /// How crowded the disk is with the `loose` blocks. The next set has `offered` bytes, if that is known.
    pub(crate) fn crowding(
        &self,
        env: &Env,
        assembly: &Assembly,
        loose: impl Iterator<Item = BlockInfo>,
        offered: Option<u32>,
    ) -> Crowding {
        let lately = env.cluster.clock().missing_after();
        let is_new = |&slot: &Slot| env.now < assembly.fed_by_tree(slot) + lately;
        let Some(room) = self.room else { return Crowding::default() };
        let set_bytes = env.cluster.settings().coding.set_bytes() as u64;
        let mut loose_bytes =
            assembly.unclaimed_bytes().saturating_sub(offered.unwrap_or(0).into());
        let mut full_sets = loose_bytes / set_bytes;
        for len in loose.map(|info| u64::from(info.len)) {
            loose_bytes += len + BLOCK_OVERHEAD_BYTES;
            full_sets += len / set_bytes;
        }
        let padding = set_bytes.next_multiple_of(4096) - set_bytes + SET_ENTRY_BYTES;
        let largest_set = set_bytes.min(env.cluster.largest_block_bytes() as u64);
        let next = offered.map_or(largest_set, |len| largest_set.min(len.into()));
        let next_bytes = next + next / set_bytes * padding + BLOCK_OVERHEAD_BYTES;
        Crowding {
            loose_bytes: loose_bytes + full_sets * padding,
            next_bytes: if loose_bytes > 0 { next_bytes } else { 0 },
            limit_bytes: room.limit_bytes,
            excess_bytes: if self.is_disk_low { 0 } else { room.excess_bytes },
            first_new_slot: assembly.slots().find(is_new),
        }
    }

    /// Whether less room is left than a block of the largest size takes.
    pub(crate) fn is_at_limit(&self, env: &Env) -> bool {
        self.room.is_some_and(|room| room.free_bytes < largest_block(env))
    }

    /// How many bytes of old blocks may be fetched now (D8). Room is left for the next new block. If no
    /// more is going to be freed, waiting would not help, so one block is always allowed.
    pub(crate) fn catch_up_bytes(&self, env: &Env) -> u64 {
        let Some(DiskRoom { free_bytes, is_freeing, .. }) = self.room else { return u64::MAX };
        let largest_block = largest_block(env);
        free_bytes.saturating_sub(largest_block).max(if is_freeing { 0 } else { largest_block })
    }

    /// Whether old blocks have to wait for room.
    fn is_short(&self, env: &Env) -> bool {
        self.is_at_limit(env) || self.catch_up_bytes(env) < largest_block(env)
    }

    /// How many old blocks may be fetched although they do not fit the limit (D8). That must not fill the
    /// disk itself. But if it has filled, only the next block can free it.
    pub(crate) fn overdue_blocks(&mut self, env: &Env, crowding: Crowding) -> usize {
        let is_short = self.is_short(env);
        self.patience.pass_time(env, is_short);
        if crowding.are_both_halves_full() {
            // More waiting would not keep the limit, and the new blocks would use up their share meanwhile.
            self.patience.run_out();
        }
        let may_exceed = is_short && (!self.is_disk_low || self.has_fault());
        if may_exceed { self.patience.overdue_blocks(env) } else { 0 }
    }

    /// Whether no room at all has been made for a long time.
    pub(crate) fn has_waited_long(&self) -> bool {
        self.patience.has_waited_long()
    }

    /// Notes that repair has brought the first block of a slot.
    pub(crate) fn note_fetched(&mut self, env: &Env) {
        self.patience.note_fetched(env);
    }

    /// Notes that the store has been asked to record a slot that this node leads.
    pub(crate) fn note_lead(&mut self, now: Time) {
        self.queued_at.push_back(now);
    }

    fn is_stalled(&self, now: Time) -> bool {
        self.queued_at.front().is_some_and(|&at| now >= at + STALLED_AFTER)
    }

    /// How many more bytes may wait for the disk, if this node's own blocks hold `unrecorded` bytes.
    fn spare_bytes(&self, env: &Env, unrecorded: usize) -> usize {
        let waiting = self.queued_bytes + if self.is_stalled(env.now) { unrecorded } else { 0 };
        MAX_QUEUED_BYTES.max(2 * env.cluster.largest_block_bytes()).saturating_sub(waiting)
    }

    /// Whether this node may begin a block. Its bytes stay in memory until its slot is recorded.
    pub(crate) fn has_room_to_lead(&self, env: &Env, unrecorded: usize) -> bool {
        !self.is_stalled(env.now)
            || self.spare_bytes(env, unrecorded) >= env.cluster.largest_block_bytes()
    }

    /// Hands a set to the store, unless the store is too far behind. Returns whether it did.
    pub(crate) fn offer(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        set: Set,
        unrecorded: usize,
    ) -> bool {
        let taken = self.spare_bytes(env, unrecorded) > 0;
        if taken {
            self.queued_at.push_back(env.now);
            self.queued_bytes += set.data().len();
            if let Some(room) = &mut self.room {
                let overhead = if set.header().last { BLOCK_OVERHEAD_BYTES } else { 0 };
                room.free_bytes =
                    room.free_bytes.saturating_sub(set.data().len() as u64 + overhead);
            }
            out.write(Write::Set(set));
        }
        taken
    }

    /// Hands a note to the store at once, so that it is ahead of any later root.
    pub(crate) fn offer_note(&mut self, out: &mut Outputs, slot: Slot, note: PublicKey) {
        if self.queued_notes < MAX_QUEUED_NOTES {
            self.queued_notes += 1;
            out.write(Write::NoteLeader(slot, note));
        }
    }

    /// Writes the latest note again if it has failed. The store then also saves the earlier ones that it holds.
    pub(crate) fn retry_note(&mut self, env: &Env, out: &mut Outputs) {
        if self.queued_notes == 0
            && let Some((_, slot, note)) = self.failed_note.take_if(|it| it.0 <= env.now)
        {
            self.offer_note(out, slot, note);
        }
    }

    pub(crate) fn handle_write_result(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        write: &Write,
        result: Result<(), WriteFailed>,
    ) {
        if matches!(write, Write::Witness(_) | Write::Sync) {
            // These have an event of their own, and must not hold back the repair that frees a full disk.
            return;
        }
        if let Write::NoteLeader(slot, note) = *write {
            // Nothing waits for a note, so its failure is no disk fault.
            self.queued_notes = self.queued_notes.saturating_sub(1);
            self.failed_note = result.is_err().then(|| (env.now + NOTE_RETRY, slot, note));
            return;
        }
        if matches!(write, Write::Set(_) | Write::Lead(_)) {
            self.queued_at.pop_front();
        }
        if let Write::Set(set) = write {
            debug_assert!(self.queued_bytes >= set.data().len(), "the set was never queued");
            self.queued_bytes = self.queued_bytes.saturating_sub(set.data().len());
        }
        if let (Write::Root(_), Some(room)) = (write, &mut self.room) {
            // Rooted blocks can move to the archive, although the last measurement knew of none.
            room.is_freeing = true;
        }
        self.is_trying &= !matches!(write, Write::Trial(_));
        // A full disk still overwrites its state in place, and takes the next finalized block from its reserve.
        // A set proves nothing, since the store may have it already, or only buffer it.
        let took_space = match write {
            Write::Block(info, _) => !self.reserved_for.contains(&info.block.id.into()),
            Write::Proof(..) | Write::Epoch(_) | Write::Trial(_) => true,
            _ => false,
        };
        if result.is_err() {
            let set = match write {
                Write::Set(set) => Some(set.header().id()),
                Write::Block(info, _) => Some(info.block.id.into()),
                _ => None,
            };
            if set.is_some_and(|set| self.reserved_for.contains(&set)) {
                self.reserve_failed_at = Some(env.now);
            }
            self.has_written_since = false;
            if self.failed_at.replace(env.now).is_none() {
                out.emit(Event::DiskFault);
            }
        } else {
            self.has_written_since |= took_space;
            if matches!(write, Write::Set(set) if !self.reserved_for.contains(&set.header().id())) {
                self.try_disk_after(FAILURE_BACKOFF, env, out);
            }
            self.end_fault_if_over(env, out);
        }
    }

    /// Ends the disk fault if a write has succeeded since the last failure, and that is long enough ago.
    pub(crate) fn end_fault_if_over(&mut self, env: &Env, out: &mut Outputs) {
        let is_over = |at: &mut Time| self.has_written_since && env.now > *at + FAILURE_BACKOFF;
        if self.failed_at.take_if(is_over).is_some() {
            out.emit(Event::DiskRecovered);
        }
    }
}

fn largest_block(env: &Env) -> u64 {
    env.cluster.largest_block_bytes() as u64 + BLOCK_OVERHEAD_BYTES
}
