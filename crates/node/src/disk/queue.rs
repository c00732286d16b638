//! The writes that wait for the write thread, and when it takes them.
//!
//! A commit costs several trips to the disk however little it holds. So a node with a long beat commits its blocks and
//! roots at the end of every second turn, with one wake-up and one answer for them all. A node with a short beat commits
//! at once, and so does one that has not committed for two beats. The protocol bounds how much is queued.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use kestrel_protocol::Write;
use kestrel_protocol::beat::is_long;

/// The most writes that are applied as one batch. None is acknowledged until the whole batch is done.
const WRITES_AT_ONCE: usize = 256;

/// So many beats after a commit has begun, the end of a turn begins the next, whose answer is then there for the turn
/// after that. If no turn ends in time, it begins after the second number.
const BEATS_TO_COMMIT: [f64; 2] = [1.5, 2.25];

/// In the middle of a block, sets collect for this long. Waking the thread for each set would cost more than writing it.
const MID_BLOCK_DELAY: Duration = Duration::from_millis(25);

/// Sets of so many bytes wait for nothing. A commit costs little beside them, and the protocol drops sets if too many wait.
const ENOUGH_BYTES: usize = 2 << 20;

/// How long a write may wait. It takes those before it along.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Haste {
    /// More of its block will come.
    MidBlock,
    /// Every live block has such writes, so they share commits.
    NextCommit,
    AtOnce,
}

impl Haste {
    /// A set is `awaited` if a byte stream is open.
    fn of(write: &Write, awaited: bool) -> Self {
        match write {
            Write::Witness(_) | Write::BulkWitness(_) => Self::MidBlock,
            Write::Set(set) if set.header().last => Self::NextCommit,
            Write::Set(_) if awaited => Self::AtOnce,
            Write::Set(set) if set.header().number > 0 => Self::MidBlock,
            Write::Set(_) | Write::Block(..) | Write::Root(_) => Self::NextCommit,
            Write::NoteLeader(..) | Write::Discard(_) | Write::Sync => Self::NextCommit,
            _ => Self::AtOnce,
        }
    }
}

/// The queue itself, which reads no clock.
#[derive(Default)]
pub(crate) struct Writes {
    queued: VecDeque<(Write, Haste)>,
    /// The most haste of those, and the bytes of their sets.
    haste: Option<Haste>,
    bytes: usize,
}

impl Writes {
    pub(crate) fn push(&mut self, write: Write, awaited: bool) {
        let haste = Haste::of(&write, awaited);
        self.haste = self.haste.max(Some(haste));
        self.bytes += bytes_of(&write);
        self.queued.push_back((write, haste));
    }

    pub(crate) fn len(&self) -> usize {
        self.queued.len()
    }

    /// Takes the oldest writes. If the queue `is_held` for a later commit, the record of a slot goes alone ahead of
    /// those that can wait, since a leader must not wait for the second sync that their blocks need.
    pub(crate) fn take(&mut self, is_held: bool) -> Vec<Write> {
        let urgent = self.queued.iter().position(|it| it.1 == Haste::AtOnce);
        let range = match urgent.filter(|_| is_held) {
            Some(at) if self.queued[at].0.is_urgent() => {
                let leads = self.queued.range(at..).take_while(|it| it.0.is_urgent());
                at..at + leads.take(WRITES_AT_ONCE).count()
            }
            _ => 0..self.len().min(WRITES_AT_ONCE),
        };
        let mut batch = Vec::from_iter(self.queued.drain(range.clone()).map(|it| it.0));
        if range.start == 0 {
            // Nor must it wait for the many batches that a slow disk is behind.
            let is_passed = |(write, haste): &&(Write, Haste)| {
                *haste < Haste::AtOnce || write.set().is_some() || write.is_urgent()
            };
            let mut passed = self.queued.iter().take_while(is_passed).count();
            self.queued.retain(|(write, _)| {
                let goes = passed > 0 && write.is_urgent();
                passed = passed.saturating_sub(1);
                batch.extend(goes.then(|| write.clone()));
                !goes
            });
        }
        self.bytes -= batch.iter().map(bytes_of).sum::<usize>();
        self.haste = self.queued.iter().map(|it| it.1).max();
        batch
    }
}

fn bytes_of(write: &Write) -> usize {
    write.set().map_or(0, |set| set.data().len())
}

/// The queue, and the times that say when its next batch is due.
struct Schedule {
    writes: Writes,
    beat: Duration,
    /// When the latest batch was taken, and the latest that had a block or a root.
    taken_at: Option<Instant>,
    committed_at: Option<Instant>,
}

impl Schedule {
    /// When the next shared commit may begin, unless that is `now` or earlier.
    fn held_until(&self, now: Instant) -> Option<Instant> {
        self.committed_at
            .map(|at| at + self.beat.mul_f64(BEATS_TO_COMMIT[1]))
            .filter(|&at| at > now)
    }

    fn end_turn(&mut self, now: Instant, beat: Duration) {
        self.beat = if is_long(beat) { beat } else { Duration::ZERO };
        self.committed_at.take_if(|at| *at + self.beat.mul_f64(BEATS_TO_COMMIT[0]) <= now);
    }

    /// When the next batch is due, if anything is queued.
    fn due(&self, now: Instant) -> Option<Instant> {
        let Writes { queued, haste, bytes } = &self.writes;
        let wait = match (*haste)? {
            _ if queued.len() >= WRITES_AT_ONCE || *bytes >= ENOUGH_BYTES => None,
            Haste::MidBlock => self.taken_at.map(|at| at + MID_BLOCK_DELAY),
            Haste::NextCommit => self.held_until(now),
            Haste::AtOnce => None,
        };
        Some(wait.map_or(now, |at| at.max(now)))
    }

    fn take_if_due(&mut self, now: Instant) -> Option<Vec<Write>> {
        self.due(now).filter(|&due| due <= now)?;
        let batch = self.writes.take(self.held_until(now).is_some());
        self.taken_at = Some(now);
        // What did not fit into a full batch has waited long enough.
        if batch.len() < WRITES_AT_ONCE
            && batch.iter().any(|it| matches!(it, Write::Block(..) | Write::Root(_)))
        {
            self.committed_at = Some(now);
        }
        Some(batch)
    }
}

struct State {
    schedule: Schedule,
    /// Present while the write thread sleeps, with the time at which it will wake by itself.
    alarm: Option<Option<Instant>>,
    is_closed: bool,
}

/// The queue between the packet thread and the write thread.
pub(crate) struct WriteQueue {
    state: Mutex<State>,
    woken: Condvar,
}

impl WriteQueue {
    pub(crate) fn new() -> Self {
        let (writes, beat, taken_at, committed_at) = Default::default();
        let schedule = Schedule { writes, beat, taken_at, committed_at };
        Self {
            state: State { schedule, alarm: None, is_closed: false }.into(),
            woken: <_>::default(),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn len(&self) -> usize {
        self.state().schedule.writes.len()
    }

    /// Whether a leader waits for any of the queued writes.
    pub(crate) fn has_urgent(&self) -> bool {
        self.state().schedule.writes.queued.iter().any(|it| it.0.is_urgent())
    }

    /// Queues writes, each with whether a byte stream awaits it. The node's `beat` is given if a turn has ended.
    pub(crate) fn add(&self, writes: impl Iterator<Item = (Write, bool)>, beat: Option<Duration>) {
        let (mut state, now) = (self.state(), Instant::now());
        writes.for_each(|(write, awaited)| state.schedule.writes.push(write, awaited));
        beat.inspect(|&beat| state.schedule.end_turn(now, beat));
        let Some(due) = state.schedule.due(now) else { return };
        if state.alarm.take_if(|alarm| alarm.is_none_or(|at| due < at)).is_some() {
            drop(state);
            self.woken.notify_one();
        }
    }

    /// Has the write thread take all that is queued at once, and then end.
    pub(crate) fn close(&self) {
        self.state().is_closed = true;
        self.woken.notify_one();
    }

    /// Waits until a batch is due. `None` once the queue is closed and empty.
    pub(crate) fn next_batch(&self) -> Option<Vec<Write>> {
        let mut state = self.state();
        loop {
            let now = Instant::now();
            if state.is_closed {
                return Some(state.schedule.writes.take(false)).filter(|it| !it.is_empty());
            } else if let Some(batch) = state.schedule.take_if_due(now) {
                return Some(batch);
            }
            // On a beat more will have come by the next commit, and nobody then has to wake this thread to say so.
            let alarm =
                state.schedule.due(now).into_iter().chain(state.schedule.held_until(now)).min();
            state.alarm = Some(alarm);
            state = match alarm {
                Some(at) => {
                    self.woken
                        .wait_timeout(state, at - now)
                        .unwrap_or_else(PoisonError::into_inner)
                        .0
                }
                None => self.woken.wait(state).unwrap_or_else(PoisonError::into_inner),
            };
            state.alarm = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};

    use super::*;

    const BEAT: Duration = Duration::from_millis(5);
    const ROOT: Write = Write::Root(Vec::new());
    const LEAD: Write = Write::Lead(Slot(7));

    /// A queue that has begun a commit at the time that is returned too.
    fn committing(beat: Duration) -> (Schedule, Instant) {
        let (writes, taken_at, committed_at) = Default::default();
        let (mut queue, now) = (Schedule { writes, beat, taken_at, committed_at }, Instant::now());
        queue.writes.push(ROOT, false);
        assert_eq!(queue.take_if_due(now), Some(vec![ROOT]));
        (queue, now)
    }

    #[test]
    fn a_busy_node_commits_after_every_second_turn_and_a_quiet_one_after_each() {
        for (beat, batches) in [(BEAT, vec![2; 3]), (kestrel_protocol::beat::SHORT, vec![1; 6])] {
            let (mut queue, start) = committing(beat);
            let taken = (1..=6).filter_map(|turn| {
                queue.writes.push(ROOT, false);
                queue.end_turn(start + turn * beat, beat);
                Some(queue.take_if_due(start + turn * beat)?.len())
            });
            assert_eq!(Vec::from_iter(taken), batches);
        }
    }

    #[test]
    fn a_commit_that_is_held_does_not_depend_on_another_turn() {
        let (mut queue, start) = committing(BEAT);
        queue.writes.push(ROOT, false);
        let due = queue.due(start).unwrap();
        assert!((start + 2 * BEAT..start + 3 * BEAT).contains(&due));
        assert_eq!(queue.take_if_due(due), Some(vec![ROOT]));
    }

    #[test]
    fn the_record_of_a_slot_goes_at_once_and_alone_ahead_of_a_commit_that_is_held() {
        let (mut queue, start) = committing(BEAT);
        [ROOT, LEAD, LEAD, ROOT].into_iter().for_each(|it| queue.writes.push(it, false));
        assert_eq!(queue.take_if_due(start + BEAT), Some(vec![LEAD, LEAD]));
        assert_eq!(queue.take_if_due(start + BEAT), None);
        queue.writes.push(LEAD, false);
        assert_eq!(queue.take_if_due(start + 3 * BEAT), Some(vec![ROOT, ROOT, LEAD]));
    }

    // Bug 2025.
    #[test]
    fn the_record_of_a_slot_is_in_the_next_batch_however_far_the_disk_is_behind() {
        let (mut queue, start) = committing(BEAT);
        let last = [LEAD, ROOT, Write::Instructions(<_>::default()), LEAD];
        let writes = std::iter::repeat_n(ROOT, 3 * WRITES_AT_ONCE).chain(last.clone());
        writes.for_each(|it| queue.writes.push(it, false));
        let batches = Vec::from_iter(std::iter::from_fn(|| queue.take_if_due(start + 3 * BEAT)));
        assert_eq!(batches[0].len(), WRITES_AT_ONCE + 1);
        assert_eq!(batches[0].last(), Some(&LEAD));
        assert_eq!(batches[3], last[1..]);
    }

    #[test]
    fn the_record_of_a_slot_does_not_pass_the_clients_instructions() {
        let (mut queue, start) = committing(BEAT);
        let writes = vec![ROOT, Write::Instructions(<_>::default()), LEAD];
        writes.iter().for_each(|it| queue.writes.push(it.clone(), false));
        assert_eq!(queue.take_if_due(start), Some(writes));
    }

    #[test]
    fn sets_in_the_middle_of_a_block_collect_unless_they_are_many_or_awaited() {
        let (key, rule) = (SecretKey::from_seed([1; 32]), CodingRule::default());
        let mut cut = Shredder::new(ClusterId([1; 32]), key, rule, Slot(0), None);
        let [_, set] = [(); 2].map(|()| cut.next_set(&vec![0; rule.set_bytes()]).set());
        let many = ENOUGH_BYTES / rule.set_bytes();
        for (count, awaited, wait) in [
            (many - 1, false, MID_BLOCK_DELAY),
            (many, false, Duration::ZERO),
            (1, true, Duration::ZERO),
        ] {
            let (mut queue, start) = committing(BEAT);
            (0..count).for_each(|_| queue.writes.push(Write::Set(set.clone()), awaited));
            assert_eq!(queue.due(start), Some(start + wait));
        }
    }

    #[test]
    fn closing_the_queue_releases_a_commit_that_is_held() {
        let (queue, hour) = (WriteQueue::new(), Duration::from_secs(3600));
        queue.add([(ROOT, false)].into_iter(), Some(hour));
        assert_eq!(queue.next_batch(), Some(vec![ROOT]));
        queue.add([(ROOT, false)].into_iter(), Some(hour));
        queue.close();
        assert_eq!([queue.next_batch(), queue.next_batch()], [Some(vec![ROOT]), None]);
    }
}
