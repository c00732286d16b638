//! How much each validator relays in one slot: in proportion to stake, up to two caps.
//!
//! One cap is the validator's declared link. The other is what the promise can bear to lose with
//! one node. A view moves duty from those that are down to those that are up, but only as far as
//! the caps allow, so no leader can use a view to overload anyone. All arithmetic is on integers.

use crate::{Cluster, Epoch, MAX_DATAGRAM_BYTES, Member, ValidatorIndex, View};

/// Certainty, as a chance; or one copy of every shred, as a load.
pub const ONE: u64 = 1 << 32;

/// Each member's duty, by rank. The leader and followers have none.
#[derive(Clone, Debug)]
pub struct Duty {
    /// The number of relays in each tree.
    pub relays: u64,
    /// The number of other receivers.
    pub leaves: u64,
    /// The chance of being a relay, out of [`ONE`]. These add up to `relays` times [`ONE`].
    pub relay_chance: Vec<u64>,
    /// The chance of being the head, out of [`ONE`]. These add up to [`ONE`], if anyone relays.
    pub head_chance: Vec<u64>,
}

/// The bits that one copy of the largest block takes on a link.
pub fn stream_bits_per_slot(cluster: &Cluster) -> u64 {
    let rule = cluster.settings().coding;
    let shreds = rule.sets(cluster.max_block_bytes()) * rule.full().total();
    (shreds * MAX_DATAGRAM_BYTES * 8) as u64
}

impl Duty {
    /// Shares out the duty for a slot of `epoch` that `leader` leads.
    pub fn new(cluster: &Cluster, epoch: &Epoch, leader: ValidatorIndex, view: &View) -> Self {
        let members = epoch.members();
        let able: Vec<usize> =
            (0..epoch.staked().len()).filter(|&rank| members[rank].index != leader).collect();
        let receivers = members.len() as u64 - 1;
        let fanout = u64::from(cluster.settings().fanout).max(ceil_sqrt(receivers));
        let relays = fanout.min(able.len() as u64);
        let none = vec![0; members.len()];
        let mut duty = Self {
            relays,
            leaves: receivers - relays,
            relay_chance: none.clone(),
            head_chance: none,
        };
        if relays == 0 {
            return duty;
        }

        let set_cap = (cluster.settings().duty_cap_percent / 100.0 * ONE as f64) as u64;
        let share_cap = set_cap.max(ONE * 3 / 2 / able.len() as u64);
        let mut budgets = link_budgets(cluster, members, &able);
        // Links that are too slow, or too uneven, to carry the duty are all overloaded alike.
        while !duty.share_out(members, &able, view, share_cap, &budgets) {
            budgets.iter_mut().for_each(|budget| *budget = budget.saturating_add(*budget / 8 + 1));
        }
        duty
    }

    /// The copies of every shred that the member of this rank sends, out of [`ONE`].
    pub fn load(&self, rank: usize) -> u64 {
        self.relay_load(rank) + self.head_chance[rank] * self.relays
    }

    fn relay_load(&self, rank: usize) -> u64 {
        self.relay_chance[rank] * self.leaves / self.relays.max(1)
    }

    /// Returns whether the caps had room for all the duty.
    fn share_out(
        &mut self,
        members: &[Member],
        able: &[usize],
        view: &View,
        share_cap: u64,
        budgets: &[u64],
    ) -> bool {
        let (down, up): (Vec<usize>, Vec<usize>) = able.iter().partition(|&&r| view.is_down(r));
        let (near, far) = up.iter().partition(|&&rank| view.is_near(rank));
        let (relays, leaves) = (self.relays, self.leaves);

        let relay_cap = |rank: usize| {
            let by_link = budgets[rank].saturating_mul(relays).checked_div(leaves);
            ONE.min(share_cap * relays).min(by_link.unwrap_or(ONE))
        };
        let caps = Vec::from_iter((0..members.len()).map(relay_cap));
        let Some(chances) = fill(relays * ONE, [up, down.clone()], members, &caps) else {
            return false;
        };
        self.relay_chance = chances;

        let head_cap =
            |rank: usize| share_cap.min((budgets[rank] - self.relay_load(rank)) / relays);
        let caps = Vec::from_iter((0..members.len()).map(head_cap));
        fill(ONE, [near, far, down], members, &caps).map(|all| self.head_chance = all).is_some()
    }
}

fn ceil_sqrt(n: u64) -> u64 {
    n.checked_sub(1).map_or(0, |below| below.isqrt() + 1)
}

/// The load that each member's link may be given, by rank.
fn link_budgets(cluster: &Cluster, members: &[Member], able: &[usize]) -> Vec<u64> {
    let whole_job = (members.len() as u64 - 1) * ONE;
    let slot_ms = cluster.clock().slot_len.as_millis();
    let bits_per_mbit = slot_ms * 10 * u128::from(cluster.settings().link_cap_percent);
    let per_mbit = bits_per_mbit * u128::from(ONE) / u128::from(stream_bits_per_slot(cluster));
    let budget = |member: &Member| match u128::from(member.link_mbit) {
        0 => whole_job,
        mbit => (mbit * per_mbit).clamp(1, whole_job.into()) as u64,
    };
    let mut budgets: Vec<u64> = members.iter().map(budget).collect();

    // Leave room for the others to take over from a tenth that is down.
    let needed = u128::from(whole_job) * 23 / 20;
    let offered: u128 = able.iter().map(|&rank| u128::from(budgets[rank])).sum();
    if offered < needed {
        for &rank in able {
            budgets[rank] = (u128::from(budgets[rank]) * needed / offered) as u64;
        }
    }
    budgets
}

/// Shares `total` among the first tier by stake, passing on what its caps have no room for.
fn fill<const TIERS: usize>(
    mut total: u64,
    tiers: [Vec<usize>; TIERS],
    members: &[Member],
    caps: &[u64],
) -> Option<Vec<u64>> {
    let stake = |rank: usize| u128::from(members[rank].stake);
    let mut shares = vec![0; members.len()];
    for mut open in tiers {
        while !open.is_empty() {
            let (left, before) = (u128::from(total), open.len());
            let open_stake: u128 = open.iter().map(|&rank| stake(rank)).sum();
            open.retain(|&rank| {
                let capped = left * stake(rank) >= u128::from(caps[rank]) * open_stake;
                if capped {
                    shares[rank] = caps[rank];
                    total -= caps[rank];
                }
                !capped
            });
            if open.len() == before {
                // Rounding the running sum, not each share, makes the shares add up exactly.
                let (mut stake_so_far, mut given) = (0, 0);
                for rank in open {
                    stake_so_far += stake(rank);
                    shares[rank] = (left * stake_so_far / open_stake) as u64 - given;
                    given += shares[rank];
                }
                return Some(shares);
            }
        }
    }
    (total == 0).then_some(shares)
}
