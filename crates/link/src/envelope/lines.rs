//! The table of every peer's [`Line`], which all threads of one process share.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::features::Features;
use crate::envelope::line::{Counts, Line};
use crate::envelope::window::LONGEST_GAP;
use crate::time::Time;
use crate::wire::class::Width;
use crate::wire::introduction::Introduction;
use crate::wire::nonce::ProcessId;

/// The peers are spread over this many locks.
const LOCKS: usize = 16;

/// At most one line for each validator index. Guests have none.
#[derive(Default)]
#[repr(align(64))]
struct Part(Mutex<Vec<Option<Box<Line>>>>);

struct Shared {
    own: Mutex<Introduction>,
    parts: [Part; LOCKS],
    /// Where a new line's numbers begin. It is far above those of every forgotten line, whose peer may remember them.
    first_number: AtomicU64,
}

/// What this process knows of each member's process and numbers. Clones share it.
#[derive(Clone)]
pub struct Lines {
    /// The short id of this process.
    pub(super) process: u32,
    shared: Arc<Shared>,
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Lines {
    pub fn new(process: ProcessId) -> Self {
        let own = Mutex::new(Introduction {
            process,
            features: Features::OWN.0,
            ..Introduction::default()
        });
        let shared = Shared { own, parts: Default::default(), first_number: AtomicU64::new(0) };
        Self { process: process.short(), shared: Arc::new(shared) }
    }

    /// What this process says of itself.
    pub fn own(&self) -> Introduction {
        *locked(&self.shared.own)
    }

    /// Says how many shards this process has. Peers learn that when they next probe it.
    pub fn set_width(&self, width: Width) {
        locked(&self.shared.own).width = width;
    }

    /// What `peer` has said of itself in its answer to the latest challenge.
    pub fn introduction(&self, peer: ValidatorIndex) -> Option<Introduction> {
        self.read(peer, |line| line.introduction).filter(|it| it.process != ProcessId::default())
    }

    /// The short id of the process that the member `peer` is taken to be, or 0 if it has not been heard.
    pub(crate) fn process_of(&self, peer: ValidatorIndex) -> u32 {
        self.read(peer, |line| line.process).unwrap_or(0)
    }

    pub fn counts(&self, peer: ValidatorIndex) -> Counts {
        self.read(peer, |line| line.counts).unwrap_or_default()
    }

    /// Shows `visit` the counts of each peer that has any. It must not use these lines.
    pub fn for_each(&self, mut visit: impl FnMut(ValidatorIndex, &Counts)) {
        self.visit(|peer, counts| visit(peer, counts));
    }

    /// The same, after which each [`Counts::least_lag`] begins anew.
    pub fn take_counts(&self, mut visit: impl FnMut(ValidatorIndex, &Counts)) {
        self.visit(|peer, counts| {
            visit(peer, counts);
            counts.least_lag = None;
        });
    }

    fn visit(&self, mut visit: impl FnMut(ValidatorIndex, &mut Counts)) {
        for (first, part) in self.shared.parts.iter().enumerate() {
            for (peer, line) in (first..).step_by(LOCKS).zip(locked(&part.0).iter_mut()) {
                if let Some(line) = line.as_mut().filter(|it| it.counts.handled > 0) {
                    visit(ValidatorIndex(peer as u32), &mut line.counts);
                }
            }
        }
    }

    /// Takes the genuine answer of the member `peer` to a challenge that was sent at `asked_at`.
    pub(crate) fn introduce(
        &self,
        now: Time,
        peer: ValidatorIndex,
        asked_at: Time,
        it: Introduction,
    ) {
        if it.process != ProcessId::default() {
            self.with(peer, |line| line.introduce(now, asked_at, it));
        }
    }

    /// Has the next datagram for the member `peer` name another process than it is, unless it has just been probed.
    pub(crate) fn misaddress_if_due(&self, now: Time, peer: ValidatorIndex) -> bool {
        self.with(peer, |line| {
            let is_due = line.probe_if_due(now);
            line.is_misaddressed |= is_due;
            is_due
        })
    }

    pub(crate) fn forget_peer(&self, peer: ValidatorIndex) {
        if let Some(mut line) = self.part(peer).get_mut(peer.get() / LOCKS).and_then(Option::take) {
            self.shared.first_number.fetch_max(line.numbers_end() + 2 * LONGEST_GAP, Relaxed);
        }
    }

    fn part(&self, peer: ValidatorIndex) -> MutexGuard<'_, Vec<Option<Box<Line>>>> {
        locked(&self.shared.parts[peer.get() % LOCKS].0)
    }

    pub(super) fn read<T>(&self, peer: ValidatorIndex, read: impl FnOnce(&Line) -> T) -> Option<T> {
        self.part(peer).get(peer.get() / LOCKS)?.as_deref().map(read)
    }

    /// Works on the line of the member `peer`, which is made if there is none.
    #[inline]
    pub(super) fn with<T>(&self, peer: ValidatorIndex, work: impl FnOnce(&mut Line) -> T) -> T {
        assert!(!peer.is_guest(), "guests have no lines");
        let (mut part, place) = (self.part(peer), peer.get() / LOCKS);
        if part.len() <= place {
            part.resize_with(place + 1, || None);
        }
        let new = || Box::new(Line::numbering_from(self.shared.first_number.load(Relaxed)));
        work(part[place].get_or_insert_with(new))
    }
}
