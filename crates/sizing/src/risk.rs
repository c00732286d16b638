//! The chance that a block misses the promise: that over 1% of the live nodes need repair.
//!
//! A block misses if any of its sets stalls, or if all of them together leave too many stragglers.
//! That is averaged over the leaders, and over how much duty the failed nodes happen to have.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use kestrel_protocol::Cluster;
use kestrel_protocol::duty::ALARM;
use kestrel_scenario::rng;
use serde::Serialize;
use statrs::statistics::Statistics;

use crate::cascade::{Cascade, Network};
use crate::conditions::Conditions;
use crate::layout::{self, Layout, Slot, shuffled};
use crate::odds::{Count, Share, any_of, either};
use crate::stream::{Stream, capacity};

/// The share of the live nodes that the promise allows to be late.
const LATE_SHARE: f64 = 0.01;

/// How many nodes are looked at, over all draws of random withholders.
const NODES_DRAWN: usize = 400_000;

/// The chance that a block misses the promise, for each way in which the nodes may be down.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MissChance {
    /// Random nodes are down, and have been for long enough to be in the leader's relay map.
    pub random: f64,
    /// Random nodes fail all at once, after the relay map was made.
    pub sudden: f64,
    /// The nodes with most stake are down, and in the relay map.
    pub heaviest: f64,
}

impl MissChance {
    /// The largest of the three.
    pub fn worst(&self) -> f64 {
        self.random.max(self.sudden).max(self.heaviest)
    }

    /// The chances for `cluster` as it is set up.
    pub fn new(cluster: &Cluster, conditions: &Conditions) -> Self {
        let [random, sudden, heaviest] =
            Outage::all(cluster, conditions).map(|outage| outage.miss(conditions.withholding));
        Self { random, sudden, heaviest }
    }
}

/// One way for the nodes to be down.
pub(crate) struct Outage<'a> {
    /// Those that are down here have been placed.
    pub slot: Slot<'a>,
    /// How many more are down at random, unknown to the leader; and the most duty that they have.
    unnoticed: (usize, f64),
    loss: f64,
    stream: Stream,
    at_random: OnceCell<Trial>,
}

/// An outage with its trees laid out.
struct Trial {
    layout: Layout,
    network: Network,
    unnoticed: Share,
    /// The scatter of heads, for each kind of set.
    head_scatters: Vec<f64>,
    /// The miss chance, by steps of lost duty.
    misses: Vec<OnceCell<f64>>,
    /// By the quarters of a second copy that their links have room for: the share of the slots.
    leaders: BTreeMap<u8, f64>,
}

impl<'a> Outage<'a> {
    /// Random, sudden and heaviest.
    pub fn all(cluster: &'a Cluster, conditions: &Conditions) -> [Self; 3] {
        let calm = Slot::new(cluster, 0, []);
        let (nodes, relay_maps) = (calm.members.len(), cluster.settings().relay_maps);
        let down = (conditions.down * nodes as f64).round() as usize;
        let outage = |slot, unnoticed| Self {
            slot,
            unnoticed,
            loss: conditions.loss,
            stream: Stream::new(cluster, conditions.block_bytes),
            at_random: OnceCell::new(),
        };
        // Past the alarm, the leader sends again under a new relay map, which is the first case.
        let sudden = || outage(calm.clone(), (down, if relay_maps { ALARM } else { 1.0 }));
        let placed = |order| outage(Slot::new(cluster, down, order), (0, 0.0));
        let random = if relay_maps { placed(shuffled(nodes, "down")) } else { sudden() };
        [random, sudden(), placed((0..nodes).collect())]
    }

    /// The miss chance, if random nodes with this share of the live stake withhold.
    pub fn miss(&self, withholding: f64) -> f64 {
        let trial = self.at_random.get_or_init(|| self.trial(&[]));
        let withheld = self.duty_of_random_stake(&trial.layout, withholding);
        self.mean_miss(trial, &trial.unnoticed.plus(&withheld))
    }

    /// The miss chance if these nodes withhold, and see to it that they are not taken to be far.
    pub fn miss_against(&self, withholders: &[usize]) -> f64 {
        let trial = self.trial(withholders);
        self.mean_miss(&trial, &trial.unnoticed)
    }

    fn trial(&self, withholders: &[usize]) -> Trial {
        let (slot, (unnoticed, most)) = (&self.slot, self.unnoticed);
        let withholds = layout::flags(slot.members.len(), withholders);
        let honest = shuffled(withholds.len(), "far").into_iter().filter(|&it| !withholds[it]);
        let layout = slot.layout(slot.far(honest));
        let network = Network::new(slot, &layout, &self.stream, &withholds);
        let shares = Vec::from_iter(slot.receivers().map(|rank| layout.share(rank)));
        Trial {
            unnoticed: match unnoticed.min(shares.len()) {
                0 => Share::exactly(0.0),
                count => Share::of_sample(&shares, count, most),
            },
            head_scatters: self.stream.sets.iter().map(|it| network.head_scatter(it.0)).collect(),
            misses: vec![OnceCell::new(); Share::STEPS + 1],
            leaders: self.leaders(),
            layout,
            network,
        }
    }

    /// Draws give its mean and variance, and those give its tail. The mean is above `stake` where
    /// stakes are few and uneven, since the largest do not fit, and the rest have more duty.
    fn duty_of_random_stake(&self, layout: &Layout, stake: f64) -> Share {
        if stake == 0.0 {
            return Share::exactly(0.0);
        }
        let (slot, mut rng) = (&self.slot, rng::stream(0, "withholders", 0));
        let (room, mut order) = (stake * slot.live_stake(), Vec::from_iter(slot.receivers()));
        let draws = (NODES_DRAWN / slot.members.len()).clamp(32, 512);
        let shares = Vec::from_iter((0..draws).map(|_| {
            rng.shuffle(&mut order);
            slot.up_to(room, order.iter().copied()).iter().map(|&it| layout.share(it)).sum::<f64>()
        }));
        Share::with_cumulants([shares.iter().mean(), shares.iter().variance(), 0.0], 1.0)
    }

    fn leaders(&self) -> BTreeMap<u8, f64> {
        let (slot, mut leaders) = (&self.slot, BTreeMap::new());
        let (repeats, live_stake) = (slot.cluster.settings().second_copy, slot.live_stake());
        for rank in slot.receivers().chain([slot.leader]) {
            let spare = capacity(&slot.members[rank]) / self.stream.mbit - 1.0;
            let quarters = if repeats { (4.0 * spare).clamp(0.0, 4.0) as u8 } else { 0 };
            *leaders.entry(quarters).or_default() += slot.stake(rank) / live_stake;
        }
        leaders
    }

    fn mean_miss(&self, trial: &Trial, lost_duty: &Share) -> f64 {
        let miss = |lost_duty| {
            let by_leader = trial.leaders.iter().map(|(&quarters, share)| {
                share * self.block_miss(trial, f64::from(quarters) / 4.0, lost_duty)
            });
            by_leader.sum()
        };
        lost_duty
            .mean_of(|step| *trial.misses[step].get_or_init(|| miss(step as f64 * Share::STEP)))
    }

    fn block_miss(&self, trial: &Trial, repeated: f64, lost_duty: f64) -> f64 {
        let (network, loss) = (&trial.network, self.loss);
        let live = (network.receivers * (1.0 - lost_duty)).ceil();
        let too_many = (live * LATE_SHARE).floor() + 1.0 - network.too_slow;
        if network.receivers == 0.0 || too_many < 1.0 {
            // A leader that is alone cannot miss. One that has only withholders about it does.
            return f64::from(self.slot.receivers().next().is_some());
        }
        let (mut stall, mut straggle) = (0.0, 0.0);
        for (&(shape, sets), &head_scatter) in self.stream.sets.iter().zip(&trial.head_scatters) {
            let cascade = Cascade { network, shape, head_scatter, loss, repeated, lost_duty };
            let fate = cascade.fate((too_many / live).min(0.5));
            stall = either(stall, any_of(sets, fate.stall));
            straggle = either(straggle, any_of(sets, fate.straggle));
        }
        either(stall, Count::of(live, straggle).split_at(too_many).1)
    }
}
