//! A rate that leaders share fairly: one that asks for much gets only what the others leave.
//!
//! Work is counted as the time that it takes at the rate. Each claimant has a backlog of its own, and passing time
//! drains all backlogs side by side. Nothing waits here: work is either admitted or refused.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::Time;

/// In a large cluster a head's burst is less than one shred, so it is raised to this many.
const LEAST_BURST: u32 = 2;

/// The first waves of all lanes bring no more than this while an opening is half a second late.
const BURSTS_AFTER_A_WAIT: u32 = 3;

/// An urgent claim drains this many times as fast as another.
const URGENT_WEIGHT: u32 = 4;

/// Whose work it is, and whether it is a first wave at its proper time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Claim {
    pub leader: ValidatorIndex,
    pub is_urgent: bool,
}

impl Claim {
    fn weight(self) -> u32 {
        if self.is_urgent { URGENT_WEIGHT } else { 1 }
    }
}

#[derive(Clone, Default)]
pub(super) struct FairBudget {
    drained_at: Time,
    /// At most two for each leader of a live slot.
    backlogs: Vec<(Claim, Duration)>,
}

impl FairBudget {
    /// Whether `claim` may have work of this `cost` done. Anyone may while the backlogs add up to less than `burst`.
    /// Beyond that, only a claimant that is within its part of half of it may.
    pub(super) fn has_room(
        &mut self,
        now: Time,
        claim: Claim,
        cost: Duration,
        burst: Duration,
    ) -> bool {
        self.drain(now);
        let burst = burst.max(cost * LEAST_BURST);
        self.backlogs.iter().find(|it| it.0 == claim).is_none_or(|&(_, own)| {
            self.backlogs.iter().map(|it| it.1).sum::<Duration>() <= burst
                || own <= burst / 2 * claim.weight() / self.total_weight()
        })
    }

    /// Whether `claim` may have work done that has had to wait, as that of many claimants then comes at once. None
    /// gets more than it could have had alone.
    pub(super) fn has_room_after_a_wait(&self, claim: Claim, burst: Duration) -> bool {
        self.backlogs.iter().all(|it| it.0 != claim || it.1 <= burst / 2)
            && self.backlogs.iter().map(|it| it.1).sum::<Duration>() <= burst * BURSTS_AFTER_A_WAIT
    }

    pub(super) fn charge(&mut self, now: Time, claim: Claim, cost: Duration) {
        self.drain(now);
        match self.backlogs.iter_mut().find(|it| it.0 == claim) {
            Some((_, own)) => *own += cost,
            None => self.backlogs.push((claim, cost)),
        }
    }

    fn total_weight(&self) -> u32 {
        self.backlogs.iter().map(|it| it.0.weight()).sum()
    }

    /// Divides the time that has passed among the claimants, and what some do not need among the others.
    fn drain(&mut self, now: Time) {
        let mut left = now - self.drained_at;
        // Another shard's time may be a little ahead.
        self.drained_at = self.drained_at.max(now);
        while !left.is_zero() && !self.backlogs.is_empty() {
            let part = std::mem::take(&mut left) / self.total_weight();
            self.backlogs.retain_mut(|(claim, backlog)| {
                let due = part * claim.weight();
                left += due.saturating_sub(*backlog);
                *backlog = backlog.saturating_sub(due);
                !backlog.is_zero()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_link::time::ms;

    use super::*;

    /// The percentage of ten seconds that each claimant gets, if it asks for this percentage.
    fn served<const N: usize>(demands: [(u64, bool); N]) -> [u64; N] {
        let (mut budget, mut served) = (FairBudget::default(), [0; N]);
        let cost = Duration::from_micros(10);
        for now in (0..10_000).map(|it| Time(0) + ms(it)) {
            for (nth, (percent, is_urgent)) in demands.into_iter().enumerate() {
                let claim = Claim { leader: ValidatorIndex(nth as u32), is_urgent };
                for _ in 0..percent {
                    if budget.has_room(now, claim, cost, ms(20)) {
                        budget.charge(now, claim, cost);
                        served[nth] += 1;
                    }
                }
            }
        }
        served.map(|it: u64| (it + 5000) / 10_000)
    }

    #[test]
    fn a_greedy_leader_gets_only_what_the_others_leave() {
        assert_eq!(served([(300, true)]), [100]);
        assert_eq!(served([(300, true), (10, true), (30, true)]), [60, 10, 30]);
        assert_eq!(served([(300, true), (200, true), (20, true)]), [40, 40, 20]);
    }

    #[test]
    fn old_slots_and_laps_yield_to_first_waves_but_are_not_starved() {
        assert_eq!(served([(300, false), (300, true)]), [20, 80]);
    }
}
