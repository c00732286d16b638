//! Who carries what in one slot: the protocol's own [`Duty`], under the relay map of a likely
//! leader.
//!
//! A validator file does not say where its validators stand, so those that are far are drawn at
//! random. The draws are fixed: one question always gets one answer.

use kestrel_protocol::duty::{Duty, ONE};
use kestrel_protocol::{Cluster, Epoch, Member, RelayMap};
use kestrel_scenario::rng;

/// The validators that a plan is for: a cluster's latest.
pub(crate) fn epoch(cluster: &Cluster) -> &Epoch {
    cluster.epochs().last().expect("a cluster has an epoch")
}

/// The ranks below `count`, in an order that depends only on `purpose`.
pub(crate) fn shuffled(count: usize, purpose: &str) -> Vec<usize> {
    let mut ranks = Vec::from_iter(0..count);
    rng::stream(0, purpose, 0).shuffle(&mut ranks);
    ranks
}

/// A flag for each of `count` ranks, set for those that are `picked`.
pub(crate) fn flags(count: usize, picked: &[usize]) -> Vec<bool> {
    let mut flags = vec![false; count];
    picked.iter().for_each(|&rank| flags[rank] = true);
    flags
}

/// A slot's leader, and who is down. Everything is by rank.
#[derive(Clone)]
pub(crate) struct Slot<'a> {
    pub cluster: &'a Cluster,
    pub members: &'a [Member],
    pub leader: usize,
    /// A relay map spares the next slot's leader.
    pub next_leader: usize,
    pub down: Vec<bool>,
}

impl<'a> Slot<'a> {
    /// The slot with the first `count` of `order` down. The least stake stays up, so that someone
    /// can lead. The two largest that are up lead it and the next: that is the likeliest case, and
    /// the worst, since it takes the two surest relays out of the trees.
    pub fn new(cluster: &'a Cluster, count: usize, order: impl IntoIterator<Item = usize>) -> Self {
        let (members, least) = (epoch(cluster).members(), epoch(cluster).staked().len() - 1);
        let down = order.into_iter().filter(|&rank| rank != least).take(count);
        let down = flags(members.len(), &Vec::from_iter(down));
        let up_from = |first: usize| (first..least).find(|&rank| !down[rank]).unwrap_or(least);
        let leader = up_from(0);
        Self { cluster, members, leader, next_leader: up_from(leader + 1), down }
    }

    /// Those that are up, and do not lead.
    pub fn receivers(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&rank| rank != self.leader && !self.down[rank])
    }

    pub fn stake(&self, rank: usize) -> f64 {
        self.members[rank].stake as f64
    }

    /// The stake that is up, the leader's included.
    pub fn live_stake(&self) -> f64 {
        self.stake(self.leader) + self.receivers().map(|rank| self.stake(rank)).sum::<f64>()
    }

    /// Each receiver of `order` in turn, if it keeps their stake within `room`.
    pub fn up_to(&self, mut room: f64, order: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let mut fits = |rank: usize| {
            let fits = rank != self.leader && !self.down[rank] && self.stake(rank) <= room;
            room -= if fits { self.stake(rank) } else { 0.0 };
            fits
        };
        order.into_iter().filter(|&rank| fits(rank)).collect()
    }

    /// The first of `order` that make up the far share of the stake.
    pub fn far(&self, order: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let share = f64::from(self.cluster.settings().far_percent) / 100.0;
        self.up_to(share * self.live_stake(), order)
    }

    /// The duty when the leader knows who is down, and takes these to be far.
    pub fn layout(&self, far: Vec<usize>) -> Layout {
        let down = (0..self.members.len()).filter(|&it| self.down[it] || it == self.next_leader);
        let map = if self.cluster.settings().relay_maps {
            RelayMap::new(down, far)
        } else {
            RelayMap::default()
        };
        let leader = self.members[self.leader].index;
        Layout(Duty::new(self.cluster, epoch(self.cluster), leader, &map))
    }
}

/// A [`Duty`], in plain numbers.
pub(crate) struct Layout(Duty);

impl Layout {
    /// The relays in each tree. With none, the leader sends to everyone itself.
    pub fn relays(&self) -> f64 {
        self.0.relays as f64
    }

    pub fn head_chance(&self, rank: usize) -> f64 {
        self.0.head_chance[rank] as f64 / ONE as f64
    }

    pub fn relay_chance(&self, rank: usize) -> f64 {
        self.0.relay_chance[rank] as f64 / ONE as f64
    }

    /// A member's share of all the relays' work.
    pub fn relay_share(&self, rank: usize) -> f64 {
        self.relay_chance(rank) / self.relays().max(1.0)
    }

    /// The copies of every shred that a member sends.
    pub fn copies(&self, rank: usize) -> f64 {
        self.0.load(rank) as f64 / ONE as f64
    }

    /// A member's share of all that heads and relays send.
    pub fn share(&self, rank: usize) -> f64 {
        self.copies(rank) / (self.0.relays + self.0.leaves).max(1) as f64
    }
}
