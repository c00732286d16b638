//! Where the followers stand, and which upstreams each names.
//!
//! They follow the rule that `docs/operations.md` gives operators. Followers form tiers below the
//! validators, and each tier has two thirds as many nodes as the tier above has feeds. A follower names
//! upstreams in the tier above: half of them the nearest, and the others at random. It also names a few of
//! its own tier, which have room when too much of the tier above has failed.

use std::ops::Range;

use super::atlas::Atlas;
use super::stake::Holder;
use super::{EvenSequence, Node};
use crate::rng;
use crate::scenario::{Scenario, ScenarioError};
use crate::time;

/// Appends the scenario's followers to its validators.
pub(super) fn add(
    scenario: &Scenario,
    atlas: &Atlas,
    nodes: &mut Vec<Node>,
) -> Result<(), ScenarioError> {
    let (Some(followers), network) = (&scenario.followers, &scenario.network) else {
        return Ok(());
    };
    let mut rng = rng::stream(scenario.seed, "followers", 0);
    let (mut sequence, most_skew) = (EvenSequence(rng.f64()), time::from_ms(network.clock_skew_ms));
    nodes.iter_mut().for_each(|validator| validator.feeds = followers.validator_feeds);
    let mut above: Range<usize> = 0..nodes.len();
    while above.end < scenario.node_count() {
        let size = (2 * above.len() * nodes[above.start].feeds).div_ceil(3);
        let tier = above.end..(above.end + size).min(scenario.node_count());
        for index in tier.clone() {
            let (city, region) = match &network.sites[..] {
                [] => atlas.place(
                    &Holder { stake: 0, city: None, region: None },
                    false,
                    sequence.next(),
                )?,
                sites => atlas.site(&sites[index % network.hosts % sites.len()])?,
            };
            let mut upstreams = Vec::from_iter(above.clone());
            rng.shuffle(&mut upstreams);
            upstreams.sort_by_key(|&upstream| atlas.one_way[nodes[upstream].city][city]);
            rng.shuffle(&mut upstreams[(followers.upstreams / 2).min(above.len())..]);
            upstreams.truncate(followers.upstreams);
            nodes.push(Node {
                stake: 0,
                city,
                region,
                link_mbit: network.link_mbit,
                declared_link_mbit: network.declared_link_mbit.unwrap_or(network.link_mbit),
                clock_skew: rng.i64(-most_skew..=most_skew),
                tier: nodes[above.start].tier + 1,
                upstreams,
                feeds: followers.feeds,
            });
        }
        for index in tier.clone() {
            let mut rng = rng::stream(scenario.seed, "siblings", index as u64);
            let others = tier.clone().filter(|&other| other != index);
            nodes[index].upstreams.extend(rng.choose_multiple(others, followers.siblings));
        }
        above = tier;
    }
    Ok(())
}
