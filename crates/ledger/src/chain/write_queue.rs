//! Tracks the writes that wait for the store: whether the store keeps up, and whether its writes succeed.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{PublicKey, Set, SetId, Slot};

use crate::chain::bulk_queue::BulkQueue;
use crate::io::action::Event;
use crate::io::actions::Actions;
use crate::io::storage::{Write, WriteFailed};

/// The most block bytes that may wait for the disk, for each shard. Further sets are dropped, and fetched again
/// later. If two of the largest blocks are more than this, those may wait.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// A disk is stalled while a write has waited this long. The node's own blocks that wait for their
/// slots' records then count as queued. Before that they do not, so a busy disk costs no early block.
const STALLED_AFTER: Duration = ms(1500);

/// A disk is behind the stream once a write has waited this long (O1).
const BEHIND_AFTER: Duration = ms(2000);

/// A disk hangs if writes have waited this long, and it has finished none. That is a disk fault.
const HUNG_AFTER: Duration = ms(10_000);

/// Repair asks for no more while this many wait for each shard. The rest of the queue is for the sets that it has
/// asked for already, and for the blocks that the trees bring.
const MAX_QUEUED_FOR_REPAIR: usize = 16 << 20;

/// The most notes that may wait for a stalled disk. Further ones are lost.
const MAX_QUEUED_NOTES: usize = 1 << 16;

/// Notes that are not urgent are added only while fewer than this many wait, since blocks wait behind them.
const FEW_NOTES: usize = 32;

/// A note whose write has failed is tried again after this long. Each failure is logged.
const NOTE_RETRY: Duration = ms(2000);

/// After a failed write, repair fetches nothing for this long. The disk fault lasts at least as long, so
/// that a nearly full disk does not make it come and go with every write.
const FAILURE_BACKOFF: Duration = ms(500);

/// A disk that has failed, and has had nothing to write for this long since, is tried again.
const IDLE_AFTER_FAILURE: Duration = ms(2000);

#[derive(Default)]
pub struct WriteQueue {
    pub bulk: BulkQueue,
    /// The bytes of all other sets.
    queued_bytes: usize,
    queued_notes: usize,
    /// The latest note, if its write has failed, and when to try it again.
    failed_note: Option<(Time, Slot, PublicKey)>,
    /// When each set and each record of a led slot that still waits was queued, the oldest first.
    queued_at: VecDeque<Time>,
    /// How many writes of any kind have had their results.
    results: u64,
    /// Since when writes have been seen to wait without any result, and whether that has been too long.
    silent_since: Option<Time>,
    is_hung: bool,
    /// When the latest write failed; `None` unless writes are failing.
    failed_at: Option<Time>,
    /// Whether a write that takes space has succeeded since then.
    has_written_since: bool,
    /// Whether a [`Write::Trial`] is under way.
    is_trying: bool,
    /// The sets of the block that may take the store's reserve, and when a write of one last failed.
    reserved_for: Vec<SetId>,
    reserve_failed_at: Option<Time>,
}

impl WriteQueue {
    pub fn has_fault(&self) -> bool {
        self.failed_at.is_some() || self.is_hung
    }

    /// Makes a `change`, and tells the client if a disk fault has begun or ended by it.
    fn change_fault(&mut self, out: &mut Actions, change: impl FnOnce(&mut Self)) {
        let had_fault = self.has_fault();
        change(self);
        if self.has_fault() != had_fault {
            out.emit(if had_fault { Event::DiskRecovered } else { Event::DiskFault });
        }
    }

    /// Notes that the store has answered a write, in whatever way.
    pub fn note_result(&mut self, out: &mut Actions) {
        (self.results, self.silent_since) = (self.results + 1, None);
        self.change_fault(out, |it| it.is_hung = false);
    }

    /// Begins a disk fault if the disk hangs. A pause of the whole process does not count.
    pub fn look_for_hang(&mut self, env: &Env, out: &mut Actions) {
        if out.writes() > self.results {
            let since = env.awake_since.max(*self.silent_since.get_or_insert(env.now));
            self.change_fault(out, |it| it.is_hung |= env.now >= since + HUNG_AFTER);
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes + self.bulk.bytes()
    }

    /// Tries the disk if only a write can end its fault, and none seems to be coming. That happens in a halt.
    pub fn try_disk_if_idle(&mut self, env: &Env, out: &mut Actions) {
        self.try_disk_after(IDLE_AFTER_FAILURE, env, out);
    }

    /// Tries a disk that has a fault, if its latest failure is this long ago.
    fn try_disk_after(&mut self, wait: Duration, env: &Env, out: &mut Actions) {
        let is_due = self.failed_at.is_some_and(|at| env.now > at + wait);
        if is_due && !self.has_written_since && !std::mem::replace(&mut self.is_trying, true) {
            let set_bytes = env.cluster.settings().coding.set_bytes();
            let largest_set = set_bytes.min(env.cluster.largest_block_bytes());
            out.write(Write::Trial(largest_set));
        }
    }

    /// Whether repair should fetch more.
    pub fn has_room(&self, env: &Env) -> bool {
        self.has_room_after(self.failed_at, env)
    }

    /// The same for the next finalized block during a disk fault. On a full disk the writes of other
    /// blocks never stop failing, so only its own failures hold it back.
    pub fn may_use_reserve(&self, env: &Env) -> bool {
        self.failed_at.is_some() && self.has_room_after(self.reserve_failed_at, env)
    }

    fn has_room_after(&self, failed_at: Option<Time>, env: &Env) -> bool {
        self.queued_bytes < MAX_QUEUED_FOR_REPAIR * env.width.get()
            && failed_at.is_none_or(|at| env.now > at + FAILURE_BACKOFF)
    }

    /// Lets the block of these sets take the space that the store has set aside.
    pub fn reserve_for(&mut self, sets: Vec<SetId>) {
        self.reserved_for = sets;
    }

    pub fn is_reserved_for(&self, set: SetId) -> bool {
        self.reserved_for.contains(&set)
    }

    /// Notes that the store has been asked to record a slot that this node leads.
    pub fn note_lead(&mut self, now: Time) {
        self.queued_at.push_back(now);
    }

    fn is_stalled(&self, now: Time) -> bool {
        self.queued_at.front().is_some_and(|&at| now >= at + STALLED_AFTER)
    }

    /// Whether the disk takes less than the stream. A pause of the whole process does not count.
    pub fn is_behind(&self, env: &Env) -> bool {
        self.queued_at.front().is_some_and(|&at| env.now >= at.max(env.awake_since) + BEHIND_AFTER)
    }

    /// How many more bytes may wait for the disk, if this node's own blocks hold `unrecorded` bytes.
    fn spare_bytes(&self, env: &Env, unrecorded: usize) -> usize {
        let waiting = self.queued_bytes
            + if self.is_stalled(env.now) { unrecorded + self.bulk.bytes() } else { 0 };
        let room = MAX_QUEUED_BYTES * env.width.get();
        room.max(2 * env.cluster.largest_block_bytes()).saturating_sub(waiting)
    }

    /// Whether this node may begin a block. Its bytes stay in memory until its slot is recorded.
    pub fn has_room_to_lead(&self, env: &Env, unrecorded: usize) -> bool {
        !self.is_stalled(env.now)
            || self.spare_bytes(env, unrecorded) >= env.cluster.largest_block_bytes()
    }

    /// Hands a set to the store, unless the store is too far behind. Returns whether it did.
    pub fn offer(&mut self, env: &Env, out: &mut Actions, set: Set, unrecorded: usize) -> bool {
        let taken = self.spare_bytes(env, unrecorded) > 0;
        if taken {
            self.queued_at.push_back(env.now);
            self.queued_bytes += set.data().len();
            let is_final = self.is_reserved_for(set.header().id());
            out.write(if is_final { Write::FinalSet(set) } else { Write::Set(set) });
        }
        taken
    }

    /// Hands a note to the store at once, so that it is ahead of any later root.
    pub fn offer_note(&mut self, out: &mut Actions, slot: Slot, note: PublicKey) {
        if self.queued_notes < MAX_QUEUED_NOTES {
            self.queued_notes += 1;
            out.write(Write::NoteLeader(slot, note));
        }
    }

    /// Whether notes that are not urgent may be added.
    pub fn has_few_notes(&self) -> bool {
        self.queued_notes < FEW_NOTES
    }

    /// Writes the latest note again if it has failed. The store then also saves the earlier ones that it holds.
    pub fn retry_note(&mut self, env: &Env, out: &mut Actions) {
        if self.queued_notes == 0
            && let Some((_, slot, note)) = self.failed_note.take_if(|it| it.0 <= env.now)
        {
            self.offer_note(out, slot, note);
        }
    }

    pub fn handle_write_result(
        &mut self,
        env: &Env,
        out: &mut Actions,
        write: &Write,
        result: Result<(), WriteFailed>,
    ) {
        if matches!(write, Write::Witness(_) | Write::BulkWitness(_) | Write::Sync) {
            // These have an event of their own, and must not hold back the repair that frees a full disk.
            return;
        }
        if let Write::NoteLeader(slot, note) = *write {
            // Nothing waits for a note, so its failure is no disk fault.
            self.queued_notes = self.queued_notes.saturating_sub(1);
            self.failed_note = result.is_err().then(|| (env.now + NOTE_RETRY, slot, note));
            return;
        }
        if matches!(write, Write::Set(_) | Write::FinalSet(_) | Write::Lead(_)) {
            self.queued_at.pop_front();
        }
        if let Write::Set(set) | Write::FinalSet(set) = write {
            debug_assert!(self.queued_bytes >= set.data().len(), "the set was never queued");
            self.queued_bytes = self.queued_bytes.saturating_sub(set.data().len());
        }
        if let Write::BulkSet(set) = write {
            self.bulk.finish(out, set);
        }
        self.is_trying &= !matches!(write, Write::Trial(_));
        // A full disk still overwrites its state in place, and takes the next finalized block from its reserve.
        // A set proves nothing, since the store may have it already, or only buffer it.
        let took_space = match write {
            Write::Block(info, ..) => !self.reserved_for.contains(&info.block.id.into()),
            Write::Proof(..) | Write::Epoch(_) | Write::Trial(_) => true,
            _ => false,
        };
        if result.is_err() {
            let set = match write {
                Write::FinalSet(set) => Some(set.header().id()),
                Write::Block(info, ..) => Some(info.block.id.into()),
                _ => None,
            };
            if set.is_some_and(|set| self.reserved_for.contains(&set)) {
                self.reserve_failed_at = Some(env.now);
            }
            self.has_written_since = false;
            self.change_fault(out, |it| it.failed_at = Some(env.now));
        } else {
            self.has_written_since |= took_space;
            if matches!(write, Write::Set(_) | Write::BulkSet(_)) {
                self.try_disk_after(FAILURE_BACKOFF, env, out);
            }
            self.end_fault_if_over(env, out);
        }
    }

    /// Ends the disk fault if a write has succeeded since the last failure, and that is long enough ago.
    pub fn end_fault_if_over(&mut self, env: &Env, out: &mut Actions) {
        if self.has_written_since && self.failed_at.is_some_and(|at| env.now > at + FAILURE_BACKOFF)
        {
            self.change_fault(out, |it| it.failed_at = None);
        }
    }
}
