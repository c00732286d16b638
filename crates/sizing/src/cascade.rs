//! One set's way from the leader to everyone.
//!
//! The leader *seeds* a shred if a sound head gets it. Each node then gets a binomial share of the
//! seeded shreds. Those with enough rebuild the set and send what they owe, which gives others
//! enough, and so on. So a set fails in two ways. With too few seeds the cascade *stalls*, and
//! nearly everyone is late. Or it runs its course, and still leaves a few unlucky *stragglers*.

use std::collections::BTreeMap;

use kestrel_shred::Shape;

use crate::layout::{Layout, Slot};
use crate::odds::Count;
use crate::stream::{Stream, capacity};

/// How often rebuilding can lead to more rebuilding within the promised second, across the world.
const ROUNDS: usize = 8;

/// Nodes are modelled in groups, whose chances of relaying differ by less than one over this.
const GROUPS: f64 = 8.0;

/// Honest nodes that are up, and have about the same duty. Each field is a sum over them.
#[derive(Clone, Copy, Default)]
struct Group {
    nodes: f64,
    head_chance: f64,
    relay_chance: f64,
    /// The shares of the heads' and of the relays' work that they do.
    work: Work,
}

/// A share of the heads' work, and a share of the relays'.
#[derive(Clone, Copy, Default)]
struct Work {
    head: f64,
    relay: f64,
}

/// All that the cascade needs to know about a slot's trees.
pub(crate) struct Network {
    groups: Vec<Group>,
    /// The nodes that the promise is about, and how many of them have too slow a link to keep up.
    pub receivers: f64,
    pub too_slow: f64,
    /// The work that gets done: by honest nodes, that are up, on links that have room.
    sound: Work,
    head_chances: Vec<f64>,
    /// The sum of the squares of the shares of duty: one over the number of nodes that matter.
    lumpiness: f64,
    is_direct: bool,
    relays_rebuilt: bool,
}

impl Network {
    pub fn new(slot: &Slot, layout: &Layout, stream: &Stream, withholds: &[bool]) -> Self {
        let mut groups = BTreeMap::<u8, Group>::new();
        let (mut head_chances, mut lumpiness, mut too_slow) = (Vec::new(), 0.0, 0.0);
        for rank in slot.receivers().filter(|&rank| !withholds[rank]) {
            let link = capacity(&slot.members[rank]);
            if link < stream.mbit {
                too_slow += 1.0;
                continue;
            }
            let sent = (link / (layout.copies(rank) * stream.mbit)).min(1.0);
            let group = groups.entry((layout.relay_chance(rank) * GROUPS) as u8).or_default();
            group.nodes += 1.0;
            group.head_chance += layout.head_chance(rank);
            group.relay_chance += layout.relay_chance(rank);
            group.work.head += sent * layout.head_chance(rank);
            group.work.relay += sent * layout.relay_share(rank);
            head_chances.push(layout.head_chance(rank));
            lumpiness += layout.share(rank).powi(2);
        }
        let groups = Vec::from_iter(groups.into_values());
        let sum = |of: fn(&Group) -> f64| groups.iter().map(of).sum::<f64>();
        head_chances.retain(|&chance| chance > 0.0);
        Self {
            receivers: sum(|group| group.nodes) + too_slow,
            too_slow,
            sound: Work { head: sum(|it| it.work.head), relay: sum(|it| it.work.relay) },
            head_chances,
            lumpiness,
            is_direct: layout.relays() == 0.0,
            relays_rebuilt: slot.cluster.settings().relay_rebuilt,
            groups,
        }
    }

    /// How much the number of a set's unsound heads varies, as a share of what independent draws
    /// would give. Heads are dealt out evenly, so a heavy node is the head of nearly its exact due.
    pub fn head_scatter(&self, shape: Shape) -> f64 {
        let dues = self.head_chances.iter().map(|chance| chance * shape.total() as f64);
        let scatter: f64 = dues.clone().map(|due| due.min(1.0 / 3.0)).sum();
        (scatter / dues.sum::<f64>()).min(1.0)
    }
}

/// What becomes of a set.
#[derive(Clone, Copy)]
pub(crate) struct Fate {
    /// The chance that it stalls.
    pub stall: f64,
    /// If it does not, the chance that any one node is a straggler.
    pub straggle: f64,
}

/// One set, on one network.
pub(crate) struct Cascade<'a> {
    pub network: &'a Network,
    pub shape: Shape,
    pub head_scatter: f64,
    /// The chance that a link loses a packet.
    pub loss: f64,
    /// The share of the shreds that the leader sends twice.
    pub repeated: f64,
    /// A further share of the duty that is not done, spread over all kinds of node alike.
    pub lost_duty: f64,
}

impl Cascade<'_> {
    /// A set that leaves more than the share `stalled` of the nodes behind counts as stalled.
    pub fn fate(&self, stalled: f64) -> Fate {
        let (data, total) = (self.shape.data() as f64, self.shape.total() as f64);
        if self.network.is_direct {
            let straggle = Count::of(total, 1.0 - self.loss).split_at(data).0;
            return Fate { stall: 0.0, straggle };
        }
        let counts = Vec::from_iter((self.shape.data()..=self.shape.total()).map(|it| it as f64));
        let enough = counts.partition_point(|&seeds| self.left_behind(seeds) > stalled);
        let Some(&needed) = counts.get(enough) else { return Fate { stall: 1.0, straggle: 0.0 } };

        // The mean over the number of seeds, by the three-point Gauss-Hermite rule.
        let seeds = self.seeds();
        let at = |z: f64| {
            self.left_behind((seeds.mean + z * seeds.variance.sqrt()).clamp(needed, total))
        };
        let straggle = (at(-3f64.sqrt()) + 4.0 * at(0.0) + at(3f64.sqrt())) / 6.0;

        // A few lucky or unlucky heavy nodes decide a close case, as if there were a few more seeds
        // or a few less: the sampling error of the best tenth of their counts.
        let luck = 4.0 * self.network.lumpiness * (needed - data) * (1.0 - self.loss);
        let blurred = seeds + Count { mean: 0.0, variance: luck };
        Fate { stall: blurred.split_at(needed).0, straggle }
    }

    fn sound(&self) -> Work {
        let less = |share: f64| (share - self.lost_duty).clamp(0.0, 1.0);
        Work { head: less(self.network.sound.head), relay: less(self.network.sound.relay) }
    }

    fn first_hop_loss(&self) -> f64 {
        self.loss * (1.0 - self.repeated * (1.0 - self.loss))
    }

    fn seeds(&self) -> Count {
        let (total, sound) = (self.shape.total() as f64, self.sound().head);
        let arrives = 1.0 - self.first_hop_loss();
        let scatter = self.head_scatter * Count::of(total, sound).variance * arrives * arrives;
        Count::of(total * sound, arrives) + Count { mean: 0.0, variance: scatter }
    }

    /// The share of the nodes that cannot rebuild the set in time, given its seeds.
    fn left_behind(&self, seeds: f64) -> f64 {
        let (network, data) = (self.network, self.shape.data() as f64);
        let mut rebuilt = Work::default();
        for _ in 0..if network.relays_rebuilt { ROUNDS } else { 0 } {
            let mut next = Work::default();
            for group in &network.groups {
                let share = self.received(group, seeds, rebuilt).roughly_reaches(data);
                next.head += share * group.work.head / network.sound.head.max(f64::MIN_POSITIVE);
                next.relay += share * group.work.relay / network.sound.relay.max(f64::MIN_POSITIVE);
            }
            rebuilt = Work { head: next.head.min(1.0), relay: next.relay.min(1.0) };
        }
        let short = |it: &Group| it.nodes * self.received(it, seeds, rebuilt).split_at(data).0;
        network.groups.iter().map(short).sum::<f64>() / network.receivers
    }

    /// The shreds that a node of `group` gets, when this much of the sound work is done by nodes
    /// that have rebuilt the set.
    fn received(&self, group: &Group, seeds: f64, rebuilt: Work) -> Count {
        let (sound, arrives) = (self.sound(), 1.0 - self.loss);
        let relays = group.relay_chance / group.nodes;
        let by_way_of_head = |head_sends: f64| {
            let at_relay = head_sends * arrives;
            let relay_sends = sound.relay * (at_relay + (1.0 - at_relay) * rebuilt.relay);
            relays * at_relay + (1.0 - relays) * relay_sends * arrives
        };
        let own = (group.head_chance / group.nodes / sound.head.max(f64::MIN_POSITIVE)).min(1.0);

        let unseeded = self.shape.total() as f64 - seeds;
        let dropped = sound.head * self.first_hop_loss();
        let dropped = unseeded * dropped / (dropped + (1.0 - sound.head)).max(f64::MIN_POSITIVE);
        Count::of(seeds, own + (1.0 - own) * by_way_of_head(1.0))
            + Count::of(dropped, (1.0 - own) * by_way_of_head(rebuilt.head))
            + Count::of(unseeded - dropped, by_way_of_head(0.0))
    }
}
