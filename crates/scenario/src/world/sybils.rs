//! Sybils: many keys that belong to one attacker, placed where they attract the most relay duty.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use super::Node;
use crate::scenario::{ScenarioError, Validators};

/// Appends the sybils to the honest `nodes`, whose stakes shrink to leave the sybils their share.
pub(super) fn add(validators: &Validators, nodes: &mut Vec<Node>) -> Result<(), ScenarioError> {
    if validators.sybils == 0 {
        return Ok(());
    }
    let neighbour = in_richest_city(validators, nodes)?;
    let total_stake = nodes.iter().map(|node| node.stake).sum::<u64>() as f64;
    let links = nodes.iter().map(|node| node.link_mbit);
    let sybil = Node {
        stake: ((total_stake * validators.sybil_stake) as u64 / validators.sybils as u64).max(1),
        city: neighbour.city,
        region: neighbour.region,
        // A capacity of 0 is unlimited, and so the largest.
        link_mbit: links.max_by_key(|mbit| mbit.wrapping_sub(1)).unwrap_or(0),
        declared_link_mbit: u32::MAX,
        clock_skew: 0,
        tier: 0,
        upstreams: Vec::new(),
        feeds: 0,
    };
    for node in nodes.iter_mut() {
        node.stake = ((node.stake as f64 * (1.0 - validators.sybil_stake)).ceil() as u64).max(1);
    }
    nodes.extend(repeat_n(sybil, validators.sybils));
    Ok(())
}

/// A node in the city that has most stake, within `sybil_region` if that is given.
fn in_richest_city<'a>(
    validators: &Validators,
    nodes: &'a [Node],
) -> Result<&'a Node, ScenarioError> {
    let is_in_region =
        |node: &&Node| validators.sybil_region.is_none_or(|region| node.region == Some(region));
    let mut stake_by_city = BTreeMap::<usize, u64>::new();
    for node in nodes.iter().filter(is_in_region) {
        *stake_by_city.entry(node.city).or_default() += node.stake;
    }
    let richest = nodes.iter().filter(is_in_region).max_by_key(|node| stake_by_city[&node.city]);
    richest.ok_or_else(|| {
        ScenarioError::Invalid("no other validator stands in `validators.sybil_region`".into())
    })
}
