//! The pooled figures again, for each lane and each region. A pooled percentile hides a lane or a
//! region that has few of the pairs.

use std::collections::BTreeMap;
use std::fmt::Display;

use crate::history::Run;
use crate::pairs::{Measured, Pair, percentiles};
use crate::report::Group;

/// The figures of each lane that has a measured block.
pub(crate) fn per_lane(run: &Run, blocks: &[Measured]) -> Vec<Group> {
    grouped(run, blocks, |block, _| Some(run.script.lane_of(block.slot.slot)))
}

/// The figures at the receivers in each region. Nodes whose region is unknown are in none.
pub(crate) fn per_region(run: &Run, blocks: &[Measured]) -> Vec<Group> {
    grouped(run, blocks, |_, pair| run.script.world.nodes[pair.node].region)
}

fn grouped<K: Ord + Display>(
    run: &Run,
    blocks: &[Measured],
    key: impl Fn(&Measured, &Pair) -> Option<K>,
) -> Vec<Group> {
    let mut groups: BTreeMap<K, (Vec<&Pair>, Vec<&Pair>)> = BTreeMap::new();
    for block in blocks {
        let next_leader = block.next_leader_pair(run.script).map(|pair| pair.node);
        for pair in &block.pairs {
            let Some(key) = key(block, pair) else { continue };
            let (pairs, next_leaders) = groups.entry(key).or_default();
            pairs.push(pair);
            next_leaders.extend((Some(pair.node) == next_leader).then_some(pair));
        }
    }
    groups.iter().map(|(key, (pairs, next))| measure(key.to_string(), pairs, next)).collect()
}

fn measure(name: String, pairs: &[&Pair], next_leaders: &[&Pair]) -> Group {
    let share = |counts: fn(&Pair) -> bool| {
        pairs.iter().filter(|pair| counts(pair)).count() as f64 / pairs.len() as f64
    };
    Group {
        name,
        pairs: pairs.len(),
        after_last_byte_ms: percentiles(pairs.iter().map(|pair| pair.after_last_byte)),
        after_last_shred_ms: percentiles(pairs.iter().map(|pair| pair.after_last_shred)),
        connected_ms: percentiles(pairs.iter().map(|pair| pair.connected)),
        direct_ms: percentiles(pairs.iter().map(|pair| Some(pair.direct))),
        floor_ms: percentiles(pairs.iter().map(|pair| Some(pair.floor))),
        next_leader_ms: percentiles(next_leaders.iter().map(|pair| pair.after_last_byte)),
        next_leader_direct_ms: percentiles(next_leaders.iter().map(|pair| Some(pair.direct))),
        on_time: share(Pair::on_time),
        within_1s_share: share(Pair::is_complete_within_1s),
    }
}
