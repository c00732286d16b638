//! The nodes of a scenario: their stakes, locations, links and clocks.
//!
//! A [`World`] follows from the scenario and the files that it names. Nodes are numbered from the
//! most stake to the least, except that sybils come last. Followers come after them all.

mod atlas;
mod followers;
mod stake;
mod sybils;
mod table;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use self::atlas::Atlas;
use crate::rng;
use crate::scenario::{Region, Scenario, ScenarioError};
use crate::time::{self, Micros};

/// Every node, and the distances between them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct World {
    /// The nodes, most stake first, then the sybils, and then the followers.
    pub nodes: Vec<Node>,
    /// The names of the cities that the nodes are in.
    pub cities: Vec<String>,
    /// How many machines share the nodes.
    pub hosts: usize,
    /// The one-way times between cities, indexed by sender and then by receiver.
    one_way: Vec<Vec<Micros>>,
    /// For each node, in order, the nodes with higher numbers that it has no path to or from.
    dead_pairs: Vec<Vec<u16>>,
}

/// One validator or follower.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    /// The node's stake, which is 0 only for a follower.
    pub stake: u64,
    /// The index of the node's city in [`World::cities`].
    pub city: usize,
    /// The node's region, if the region of its city is known.
    pub region: Option<Region>,
    /// The capacity of the node's link, in each direction. A capacity of 0 is unlimited.
    pub link_mbit: u32,
    /// The capacity that the validator file gives for the node, which need not be the true one.
    pub declared_link_mbit: u32,
    /// How far the node's clock is ahead of true time.
    pub clock_skew: Micros,
    /// How many tiers of followers lie above the node, counting its own; 0 for a validator.
    #[serde(default)]
    pub tier: usize,
    /// The nodes that a follower names as its upstreams. A validator names none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upstreams: Vec<usize>,
    /// How many followers the node feeds at most.
    #[serde(default)]
    pub feeds: usize,
}

impl World {
    /// Makes the scenario's nodes, and spreads them over `hosts` machines.
    pub fn new(scenario: &Scenario, hosts: usize) -> Result<Self, ScenarioError> {
        let (count, network) = (scenario.validators.count, &scenario.network);
        if !(1..=count).contains(&hosts) {
            let cause = format!("{count} nodes cannot be spread over {hosts} hosts");
            return Err(ScenarioError::Invalid(cause));
        }
        let holders = stake::holders(scenario)?;
        let atlas = Atlas::new(&network.latency)?;
        let mut rng = rng::stream(scenario.seed, "world", 0);
        let mut sequence = EvenSequence(rng.f64());
        let most_skew = time::from_ms(network.clock_skew_ms);
        let mut nodes = Vec::with_capacity(count);
        for (index, holder) in holders.into_iter().enumerate() {
            let top = index < count.div_ceil(10);
            let (city, region) = if network.sites.is_empty() {
                atlas.place(&holder, top, sequence.next())?
            } else {
                atlas.site(&network.sites[index % hosts % network.sites.len()])?
            };
            let link_mbit = network.top_link_mbit.filter(|_| top).unwrap_or(network.link_mbit);
            nodes.push(Node {
                stake: holder.stake,
                city,
                region,
                link_mbit,
                declared_link_mbit: network.declared_link_mbit.unwrap_or(link_mbit),
                clock_skew: rng.i64(-most_skew..=most_skew),
                tier: 0,
                upstreams: Vec::new(),
                feeds: 0,
            });
        }
        sybils::add(&scenario.validators, &mut nodes)?;
        if !network.sites.is_empty() {
            // A sybil cannot stand anywhere but on its host.
            for index in scenario.validators.sybil_nodes() {
                let site = atlas.site(&network.sites[index % hosts % network.sites.len()])?;
                (nodes[index].city, nodes[index].region) = site;
            }
        }
        followers::add(scenario, &atlas, &mut nodes)?;
        let dead_pairs = draw_dead_pairs(scenario);
        Ok(Self { nodes, cities: atlas.cities, hosts, one_way: atlas.one_way, dead_pairs })
    }

    /// How many of the nodes, the first ones, are validators in some epoch.
    pub fn validators(&self) -> usize {
        self.nodes.partition_point(|node| node.tier == 0)
    }

    /// Whether `node` is a follower.
    pub fn is_follower(&self, node: usize) -> bool {
        self.nodes[node].tier > 0
    }

    /// Whether every packet between two nodes is lost, both ways.
    pub fn is_dead_pair(&self, a: usize, b: usize) -> bool {
        let unreachable = self.dead_pairs.get(a.min(b));
        unreachable.is_some_and(|nodes| nodes.binary_search(&(a.max(b) as u16)).is_ok())
    }

    /// The time that a packet takes from one node to another, before jitter and queues.
    pub fn one_way(&self, from: usize, to: usize) -> Micros {
        self.between_cities(self.nodes[from].city, self.nodes[to].city)
    }

    pub(crate) fn between_cities(&self, from: usize, to: usize) -> Micros {
        self.one_way[from][to]
    }

    /// The machine that runs `node`. Nodes are assigned round-robin, which spreads the stake
    /// evenly.
    pub fn host_of(&self, node: usize) -> usize {
        node % self.hosts
    }

    /// The nodes that `host` runs.
    pub fn nodes_on(&self, host: usize) -> impl Iterator<Item = usize> + use<> {
        (host..self.nodes.len()).step_by(self.hosts)
    }

    /// The stake of all nodes.
    pub fn total_stake(&self) -> u64 {
        self.nodes.iter().map(|node| node.stake).sum()
    }
}

/// Draws exactly the scenario's share of all pairs of nodes, by selection sampling.
fn draw_dead_pairs(scenario: &Scenario) -> Vec<Vec<u16>> {
    let count = scenario.node_count() as u16;
    let mut undecided = u64::from(count) * u64::from(count - 1) / 2;
    let mut wanted = (undecided as f64 * scenario.network.dead_pairs).round() as u64;
    let mut rng = rng::stream(scenario.seed, "dead pairs", 0);
    let mut dead_pairs = Vec::new();
    while wanted > 0 {
        let higher = (dead_pairs.len() as u16 + 1..count).filter(|_| {
            let is_dead = rng.u64(..undecided) < wanted;
            (undecided, wanted) = (undecided - 1, wanted - u64::from(is_dead));
            is_dead
        });
        dead_pairs.push(higher.collect());
    }
    dead_pairs
}

/// A low-discrepancy sequence: numbers that cover 0 to 1 more evenly than random ones do. With it,
/// even a small cluster has about the right share of its nodes in each region.
struct EvenSequence(f64);

impl EvenSequence {
    fn next(&mut self) -> f64 {
        const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
        self.0 = (self.0 + GOLDEN_RATIO).fract();
        self.0
    }
}
