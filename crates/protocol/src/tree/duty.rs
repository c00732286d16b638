//! How much each validator relays in one slot: in proportion to stake, up to two caps.
//!
//! One cap is the validator's declared link. The other is what the promise can bear to lose with
//! one node. A relay map moves duty from those that are down to those that are up, but only as far
//! as the caps allow, so no leader can use a relay map to overload anyone. All arithmetic is on
//! integers.

use crate::cluster::Cluster;
use crate::cluster::epoch::{Epoch, Member, ValidatorIndex};
use crate::wire::packet::MAX_DATAGRAM_BYTES;
use crate::wire::relay_map::RelayMap;

/// Certainty, as a chance; or one copy of every shred, as a load.
pub const ONE: u64 = 1 << 32;

/// The share of the duty whose loss makes a leader send again under a new relay map.
pub const ALARM: f64 = 0.12;

/// Each member's duty, by rank. The leader and followers have none. If nobody has any, the leader
/// sends to everyone itself.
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

/// What bounds each member's duty. It does not depend on the relay map.
struct Caps {
    /// The share of a tree that reaches everyone, out of [`ONE`].
    share: u64,
    /// The load, by rank.
    budgets: Vec<u64>,
}

impl Duty {
    /// Shares out the duty for a slot of `epoch` that `leader` leads.
    pub fn new(cluster: &Cluster, epoch: &Epoch, leader: ValidatorIndex, map: &RelayMap) -> Self {
        let (members, settings) = (epoch.members(), cluster.settings());
        let leader = epoch.rank(leader);
        let others = |count: usize| (0..count).filter(move |&rank| Some(rank) != leader);
        let everyone = others(members.len()).count();
        let reached = others(members.len()).filter(|&rank| map.reaches(rank)).count();
        let mut able = Vec::with_capacity(members.len());
        able.extend(others(epoch.staked().len()));
        let set_share = (settings.duty_cap_percent / 100.0 * ONE as f64) as u64;
        let mut caps = Caps {
            share: set_share.max(ONE * 3 / 2 / able.len().max(1) as u64),
            budgets: link_budgets(cluster, members, &able),
        };
        able.retain(|&rank| map.reaches(rank));
        let fanout = if map.is_shortcut() { 0 } else { settings.fanout.into() };
        let relays = ceil_sqrt(reached as u64).max(fanout).min(able.len() as u64);
        let unshared = |relays| Self {
            relays,
            leaves: reached as u64 - relays,
            relay_chance: vec![0; members.len()],
            head_chance: vec![0; members.len()],
        };
        if relays == 0 {
            return unshared(0);
        }
        // A smaller tree is less work, so the same load is a larger share of it.
        caps.share = ONE.min(caps.share * everyone as u64 / reached as u64);
        let mut duty = unshared(relays);
        while !duty.share_out(members, &able, map, &caps) {
            if map.is_shortcut() {
                return unshared(0);
            }
            // Links that are too slow, or too uneven, to carry the duty are all overloaded alike.
            caps.budgets.iter_mut().for_each(|b| *b = b.saturating_add(*b / 8 + 1));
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
        map: &RelayMap,
        caps: &Caps,
    ) -> bool {
        let mut tiers = [Vec::with_capacity(able.len()), Vec::new(), Vec::new()];
        for &rank in able {
            tiers[if map.is_down(rank) { 2 } else { map.is_far(rank).into() }].push(rank);
        }
        let relays = self.relays;
        // Relaying leaves room on each link for being the head, which must not go to a later tier.
        let spread = self.leaves + if self.leaves > relays { 2 * relays } else { 0 };

        let relay_cap = |rank: usize| {
            let by_link = caps.budgets[rank].saturating_mul(relays).checked_div(spread);
            ONE.min(caps.share * relays).min(by_link.unwrap_or(ONE))
        };
        let Some(chances) = fill(relays * ONE, tiers.clone(), members, relay_cap) else {
            return false;
        };
        self.relay_chance = chances;

        let spare = |rank: usize| caps.budgets[rank] - self.relay_load(rank);
        let chances = fill(ONE, tiers, members, |rank| caps.share.min(spare(rank) / relays));
        chances.map(|chances| self.head_chance = chances).is_some()
    }
}

fn ceil_sqrt(n: u64) -> u64 {
    n.checked_sub(1).map_or(0, |below| below.isqrt() + 1)
}

/// The load that each member's link may be given, by rank.
fn link_budgets(cluster: &Cluster, members: &[Member], able: &[usize]) -> Vec<u64> {
    let whole_job = (members.len() as u64 - 1).max(1) * ONE;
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
/// Each tier lists ranks in order.
fn fill(
    mut total: u64,
    tiers: [Vec<usize>; 3],
    members: &[Member],
    cap: impl Fn(usize) -> u64,
) -> Option<Vec<u64>> {
    let stake = |rank: usize| u128::from(members[rank].stake);
    let mut shares = vec![0; members.len()];
    for mut open in tiers {
        let mut open_stake: u128 = open.iter().map(|&rank| stake(rank)).sum();
        let least_cap = open.iter().map(|&rank| cap(rank)).min().unwrap_or(0);
        while !open.is_empty() {
            let (left, whole, before) = (u128::from(total), open_stake, open.len());
            let reaches = |rank: usize, cap: u64| left * stake(rank) >= u128::from(cap) * whole;
            let heavy = open.partition_point(|&rank| reaches(rank, least_cap));
            for rank in open.extract_if(..heavy, |&mut rank| reaches(rank, cap(rank))) {
                shares[rank] = cap(rank);
                total -= shares[rank];
                open_stake -= stake(rank);
            }
            if open.len() == before {
                // Rounding the running sum, not each share, makes the shares add up exactly.
                let (mut stake_so_far, mut given) = (0, 0);
                for rank in open {
                    stake_so_far += stake(rank);
                    shares[rank] = (left * stake_so_far / whole) as u64 - given;
                    given += shares[rank];
                }
                return Some(shares);
            }
        }
    }
    (total == 0).then_some(shares)
}
