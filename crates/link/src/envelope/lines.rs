//! The table of every peer's [`Line`], which all threads of one process share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use kestrel_shred::prefetch;

use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::features::Features;
use crate::envelope::budget::GuestBudget;
use crate::envelope::line::{Counts, Line};
use crate::envelope::window::LONGEST_GAP;
use crate::time::Time;
use crate::wire::class::{Class, Width};
use crate::wire::introduction::Introduction;
use crate::wire::nonce::ProcessId;

/// The table's first page has this many places, and each further one twice as many as the one before.
const FIRST_PAGE: usize = 64;
const PAGES: usize = (u32::BITS + 1 - FIRST_PAGE.ilog2()) as usize;

/// A line beside its lock, so that one wait for memory brings both. It is empty once its peer has been forgotten.
#[derive(Default)]
#[repr(align(64))]
struct Locked(Mutex<Option<Line>>);

/// A place for each validator index. Guests have none. The table only grows, so finding a line takes no lock.
type Page = Box<[OnceLock<Box<Locked>>]>;

/// The page of `peer`, and its place there.
fn place_of(peer: ValidatorIndex) -> (usize, usize) {
    let page = (peer.get() / FIRST_PAGE + 1).ilog2() as usize;
    (page, peer.get() + FIRST_PAGE - (FIRST_PAGE << page))
}

struct Shared {
    own: Mutex<Introduction>,
    pages: [OnceLock<Page>; PAGES],
    /// The peers whose counts have not been taken since they were heard. In a large cluster those are few.
    heard: Mutex<Vec<ValidatorIndex>>,
    /// What followers have said of their shards, until they are forgotten.
    guest_widths: Mutex<BTreeMap<ValidatorIndex, Width>>,
    /// At most one entry for each index of a guest.
    guest_budgets: Mutex<BTreeMap<ValidatorIndex, GuestBudget>>,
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
        let (pages, heard, guest_widths, guest_budgets, first_number) = Default::default();
        let shared = Shared { own, pages, heard, guest_widths, guest_budgets, first_number };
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

    /// Notes how many shards a follower has.
    pub fn set_guest_width(&self, guest: ValidatorIndex, width: Width) {
        locked(&self.shared.guest_widths).insert(guest, width);
    }

    pub(super) fn guest_width(&self, guest: ValidatorIndex) -> Width {
        locked(&self.shared.guest_widths).get(&guest).copied().unwrap_or_default()
    }

    /// Works on the budget of a guest, which is made if there is none.
    pub(super) fn with_guest_budget<T>(
        &self,
        guest: ValidatorIndex,
        work: impl FnOnce(&mut GuestBudget) -> T,
    ) -> T {
        work(locked(&self.shared.guest_budgets).entry(guest).or_default())
    }

    /// What this process says of itself in an answer to `peer`.
    pub(crate) fn tell(&self, peer: ValidatorIndex) -> Introduction {
        let own = self.own();
        if !peer.is_guest() {
            self.with(peer, |line| line.told_width = own.width);
        }
        own
    }

    /// Whether the member `peer` was last told a greater width than this process has now.
    pub(crate) fn was_told_more(&self, peer: ValidatorIndex) -> bool {
        let own = self.own().width;
        self.read(peer, |line| line.told_width > own).unwrap_or(false)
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

    /// How many datagrams this node has numbered for `peer`, which wraps, and how often the peer has restarted.
    pub(crate) fn numbers_and_restarts(&self, peer: ValidatorIndex) -> (u32, u32) {
        self.read(peer, |line| (line.own_numbers, line.counts.restarts)).unwrap_or_default()
    }

    /// Shows `visit` the counts of each peer that has been heard since the last call. Its [`Counts::least_lag`] then
    /// begins anew. `visit` must not use these lines.
    pub fn take_counts(&self, mut visit: impl FnMut(ValidatorIndex, &Counts)) {
        let mut heard = std::mem::take(&mut *locked(&self.shared.heard));
        heard.sort_unstable();
        heard.dedup();
        heard.iter().for_each(|&peer| self.prefetch(peer));
        for peer in heard {
            if let Some(Locked(line)) = self.find(peer)
                && let Some(line) = locked(line).as_mut()
            {
                visit(peer, &line.counts);
                line.counts.least_lag = None;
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
        locked(&self.shared.guest_widths).remove(&peer);
        locked(&self.shared.guest_budgets).remove(&peer);
        if let Some(mut line) = self.find(peer).and_then(|it| locked(&it.0).take()) {
            self.shared.first_number.fetch_max(line.numbers_end() + 2 * LONGEST_GAP, Relaxed);
        }
    }

    #[inline]
    fn find(&self, peer: ValidatorIndex) -> Option<&Locked> {
        let (page, place) = place_of(peer);
        self.shared.pages[page].get()?[place].get().map(Box::as_ref)
    }

    /// Begins to fetch the line of `peer`.
    #[inline]
    pub(super) fn prefetch(&self, peer: ValidatorIndex) {
        self.find(peer).into_iter().for_each(prefetch);
    }

    /// Begins to fetch its numbers of `class`. This waits for the line.
    #[inline]
    pub(super) fn prefetch_class(&self, peer: ValidatorIndex, class: Class) {
        if class != Class::FIRST {
            self.read(peer, |line| line.prefetch(class));
        }
    }

    #[inline]
    pub(super) fn read<T>(&self, peer: ValidatorIndex, read: impl FnOnce(&Line) -> T) -> Option<T> {
        locked(&self.find(peer)?.0).as_ref().map(read)
    }

    /// Works on the line of the member `peer`, which is made if there is none.
    #[inline]
    pub(super) fn with<T>(&self, peer: ValidatorIndex, work: impl FnOnce(&mut Line) -> T) -> T {
        assert!(!peer.is_guest(), "guests have no lines");
        let (page, place) = place_of(peer);
        let new_page = || (0..FIRST_PAGE << page).map(|_| OnceLock::new()).collect();
        let line = self.shared.pages[page].get_or_init(new_page)[place].get_or_init(Box::default);
        let new = || Line::numbering_from(self.shared.first_number.load(Relaxed));
        let mut line = locked(&line.0);
        let line = line.get_or_insert_with(new);
        let was_heard = line.counts.least_lag.is_some();
        let result = work(line);
        if !was_heard && line.counts.least_lag.is_some() {
            locked(&self.shared.heard).push(peer);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_peer_keeps_its_own_line_on_whatever_page() {
        let lines = Lines::new(ProcessId(1));
        let peers = [0, 63, 64, 191, 192, 19_999].map(ValidatorIndex);
        for peer in peers {
            lines.with(peer, |line| line.counts.handled = 1 + u64::from(peer.0));
            lines.with(peer, |line| line.counts.least_lag = Some(0));
        }
        lines.forget_peer(peers[1]);
        let mut visited = Vec::new();
        lines.take_counts(|peer, counts| visited.push((peer.0, counts.handled)));
        assert_eq!(visited, [0, 64, 191, 192, 19_999].map(|it| (it, 1 + u64::from(it))));
        lines.take_counts(|peer, _| panic!("{peer:?} has not been heard again"));
        assert_eq!(lines.counts(ValidatorIndex(u32::MAX)), Counts::default());
    }
}
