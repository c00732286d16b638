//! What a keeper has written down, and which answers wait for that (B5).
//!
//! The driver does one [`KeeperTask`] at a time, so all bookings that come during a sync share the next. A keeper whose
//! driver does none books nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::time::{Time, ms};
use kestrel_link::wire::booking::{Booked, Reference};
use kestrel_link::wire::keeping::Share;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::{PublicKey, Slot};

/// The least time between two syncs, so that no member can keep the disk busy.
const SYNC_GAP: Duration = ms(5);

/// How long after a failure the file is tried again.
const RETRY_GAP: Duration = ms(500);

/// The file is replaced once it has grown by this many lines, and by as many as it began with.
const LINES_BEFORE_REPLACING: usize = 4096;

/// The most answers to one key that wait for the disk.
const WAITING_ANSWERS: usize = 32;

/// Names the bookings of one key, in the validator file's epoch or in all later ones.
///
/// Those are kept apart because a fixed set can be ended. What a thief of the transport key has barred beyond that
/// end then bars nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageName {
    /// The validator that books.
    pub key: PublicKey,
    /// Whether the slots are those of the validator file's epoch.
    pub is_of_first_epoch: bool,
}

/// Why a keeper may have forgotten a booking, from the slightest reason to the gravest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// It has found no file, and its peers have yet to say whether it has had one.
    New,
    /// Its file is lost or out of date, or may be.
    Lost,
    /// Its file was damaged.
    Damaged,
}

/// What a keeper's file says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Heading {
    /// The id by which the peers know the file. A file that takes its place has a higher one.
    pub id: u64,
    /// The term in which it was written.
    pub term: u64,
    /// Why it may lack a booking.
    pub doubt: Option<Doubt>,
    /// Whether it takes itself for the node's first file, so that any earlier one shows a loss.
    pub is_first: bool,
}

/// One fact in a keeper's file. In their order, they give all that it must remember.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeptLine {
    /// The slot is booked for this reference.
    Booked(PageName, Slot, Reference),
    /// The page's slots before this one are barred.
    Barred(PageName, Slot),
    /// All slots before this one are barred.
    Forgotten(Slot),
    /// The slot is no longer booked for this reference.
    Released(PageName, Slot, Reference),
    /// The slot is refused to all, since keepers differ on which of these references has it.
    Rivals(PageName, Slot, [Reference; 2]),
    /// The lowest and the highest id that this member has given for its own file.
    Met(PublicKey, [u64; 2]),
    /// The keeper is in doubt, but has learnt these slots again.
    Learnt(Share),
    /// It has yet to learn these slots, but has taken over what this member held of them.
    Word(Share, PublicKey),
    /// Its doubt does not extend to this leader's slots in the epochs that begin after this slot.
    Reach(PublicKey, Slot),
    /// What the file says of itself.
    Heading(Heading),
    /// What the driver has found wrong with the file. It is never written.
    Found(Doubt),
}

/// What a driver is to do with a keeper's file. A write must be durable before it is reported as done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeeperTask {
    /// Give all its lines. A file that does not exist has none.
    Read,
    /// Add these lines.
    Append(Vec<KeptLine>),
    /// Replace it with these lines, all or nothing.
    Replace(Vec<KeptLine>),
}

/// The lines that a task has read, or else why it has failed.
pub type KeeperResult = Result<Vec<KeptLine>, String>;

impl KeeperTask {
    /// Does the task on a `file` in memory, for tests and simulations.
    pub fn run_on(self, file: &mut Vec<KeptLine>) -> KeeperResult {
        match self {
            Self::Read => return Ok(file.clone()),
            Self::Append(lines) => file.extend(lines),
            Self::Replace(lines) => *file = lines,
        }
        Ok(Vec::new())
    }
}

/// What the file lacks.
#[derive(Default)]
enum Owed {
    #[default]
    Nothing,
    /// It has not been read.
    Reading,
    Lines(Vec<KeptLine>),
    /// Anything. A line that was read may be only in a cache, and a write that has failed may have been lost.
    Everything,
}

#[derive(Default)]
pub(super) struct File {
    is_read: bool,
    owed: Owed,
    /// How many tasks have been begun, the number of the latest that has ended, and that of the latest good write.
    begun: u64,
    ended: u64,
    saved: u64,
    next_task_at: Time,
    /// How many more lines may be appended.
    room: usize,
    /// The task that the driver has yet to take.
    pub(super) task: Option<KeeperTask>,
    /// Each answer has the number of the write that it waits for.
    waiting: BTreeMap<PublicKey, VecDeque<(u64, Nonce, Booked)>>,
}

impl File {
    /// Has the file read, unless it has been.
    pub(super) fn open(&mut self) {
        if !self.is_read && self.begun == self.ended {
            self.owed = Owed::Reading;
        }
    }

    pub(super) fn is_read(&self) -> bool {
        self.is_read
    }

    /// Whether it has been read, or that has failed.
    pub(super) fn has_been_tried(&self) -> bool {
        self.ended > 0
    }

    /// Whether this process has written it.
    pub(super) fn is_saved(&self) -> bool {
        self.saved > 0
    }

    /// Has a file that has been read replaced.
    pub(super) fn rewrite(&mut self) {
        self.owed = Owed::Everything;
    }

    pub(super) fn add(&mut self, line: KeptLine) {
        match &mut self.owed {
            Owed::Reading | Owed::Everything => {}
            owed if self.room == 0 => *owed = Owed::Everything,
            Owed::Lines(lines) => lines.push(line),
            owed @ Owed::Nothing => *owed = Owed::Lines(vec![line]),
        }
        self.room = self.room.saturating_sub(1);
    }

    /// Returns the answer if all lines are durable. Otherwise it is kept.
    pub(super) fn hold(&mut self, key: PublicKey, nonce: Nonce, answer: Booked) -> Option<Booked> {
        let needed = self.begun + u64::from(!matches!(self.owed, Owed::Nothing));
        if needed <= self.saved {
            return Some(answer);
        }
        let waiting = self.waiting.entry(key).or_default();
        waiting.drain(..(waiting.len() + 1).saturating_sub(WAITING_ANSWERS));
        waiting.push_back((needed, nonce, answer));
        None
    }

    /// When [`begin_task`](Self::begin_task) is next needed.
    pub(super) fn wake_at(&self) -> Time {
        let is_due = self.begun == self.ended && !matches!(self.owed, Owed::Nothing);
        if is_due { self.next_task_at } else { Time::NEVER }
    }

    pub(super) fn begin_task(&mut self, now: Time, all_lines: impl FnOnce() -> Vec<KeptLine>) {
        self.task = Some(match std::mem::take(&mut self.owed) {
            Owed::Nothing => return,
            Owed::Reading => KeeperTask::Read,
            Owed::Lines(lines) => KeeperTask::Append(lines),
            Owed::Everything => {
                let lines = all_lines();
                self.room = lines.len().max(LINES_BEFORE_REPLACING);
                KeeperTask::Replace(lines)
            }
        });
        (self.begun, self.next_task_at) = (self.begun + 1, now + SYNC_GAP);
    }

    /// Takes the outcome of the latest task.
    pub(super) fn end_task(&mut self, now: Time, is_done: bool) {
        self.ended = self.begun;
        match (is_done, self.is_read) {
            (false, is_read) => {
                self.owed = if is_read { Owed::Everything } else { Owed::Reading };
                self.next_task_at = now + RETRY_GAP;
            }
            (true, false) => (self.is_read, self.owed) = (true, Owed::Everything),
            (true, true) => self.saved = self.ended,
        }
    }

    pub(super) fn drop_answers(&mut self) {
        self.waiting.clear();
    }

    /// The answers whose lines are durable.
    pub(super) fn take_answers(&mut self) -> Vec<(PublicKey, Nonce, Booked)> {
        let mut ready = Vec::new();
        self.waiting.retain(|&key, waiting| {
            let saved = waiting.partition_point(|&(needed, ..)| needed <= self.saved);
            ready.extend(waiting.drain(..saved).map(|(_, nonce, answer)| (key, nonce, answer)));
            !waiting.is_empty()
        });
        ready
    }
}
