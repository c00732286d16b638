//! How much of the work of finding members one member can cause.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::time::Time;

/// An honest member causes at most five different things in one round.
const MAX_RECENT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Work {
    Notice(SocketAddr),
    Challenge(SocketAddr),
    Answer(SocketAddr),
    /// Changing the member's address, which copies the table of them all.
    Change,
}

/// What each member has lately caused, and when it may again. The same work is limited by itself, so that
/// replays about an old address use up nothing that a new one needs.
#[derive(Default)]
pub(super) struct Budget(FxHashMap<ValidatorIndex, ArrayVec<(Work, Time), MAX_RECENT>>);

impl Budget {
    /// Whether `asker` may cause `work` now. If so, it may not again for `gap`.
    pub(super) fn admit(
        &mut self,
        now: Time,
        gap: Duration,
        asker: ValidatorIndex,
        work: Work,
    ) -> bool {
        let recent = self.0.entry(asker).or_default();
        recent.retain(|(_, until)| now < *until);
        recent.iter().all(|&(done, _)| done != work) && recent.try_push((work, now + gap)).is_ok()
    }

    pub(super) fn sweep(&mut self, now: Time) {
        self.0.retain(|_, recent| recent.iter().any(|&(_, until)| now < until));
    }
}
