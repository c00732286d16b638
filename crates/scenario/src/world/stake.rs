//! How much stake each node has.
//!
//! A model or a file gives a curve, which says what share of the stake each top share of the nodes
//! holds. Stakes for any number of nodes are read from that curve, so each share of the nodes keeps
//! its share of the stake.

use std::cmp::Reverse;
use std::path::Path;

use serde::Deserialize;

use super::table::read_csv;
use crate::rng;
use crate::scenario::{Region, Scenario, ScenarioError, Stake};

/// The approximate sum of all stakes. It is small enough for a JSON reader's floats to hold
/// exactly.
const TOTAL: f64 = 1e15;

/// The built-in curve, shaped like Solana's in late 2025: (top share of nodes, share of stake).
pub(super) const MAINNET: [(f64, f64); 9] = [
    (0.001, 0.033),
    (0.01, 0.23),
    (0.02, 0.33),
    (0.05, 0.53),
    (0.1, 0.69),
    (0.2, 0.80),
    (0.5, 0.945),
    (0.9, 0.999),
    (1.0, 1.0),
];

/// A validator's stake, and its location if a stake file gives one.
#[derive(Clone, Deserialize)]
pub(super) struct Holder<Amount = u64> {
    pub stake: Amount,
    pub city: Option<String>,
    pub region: Option<Region>,
}

impl Holder {
    fn with_share(share: f64) -> Self {
        Self { stake: ((share * TOTAL).round() as u64).max(1), city: None, region: None }
    }
}

/// The scenario's validators apart from its sybils, most stake first.
pub(super) fn holders(scenario: &Scenario) -> Result<Vec<Holder>, ScenarioError> {
    let count = scenario.validators.sybil_nodes().start;
    let mut holders = match &scenario.validators.stake {
        Stake::Mainnet => cut(mainnet, count).collect(),
        Stake::Equal => zipf(0.0, count),
        Stake::Zipf(exponent) => zipf(*exponent, count),
        Stake::File(path) => resample(path, count, scenario.seed)?,
    };
    holders.sort_by_key(|holder| Reverse(holder.stake));
    Ok(holders)
}

fn cut(curve: impl Fn(f64) -> f64, count: usize) -> impl Iterator<Item = Holder> {
    let held_by = move |nodes: usize| curve(nodes as f64 / count as f64);
    (0..count).map(move |node| Holder::with_share(held_by(node + 1) - held_by(node)))
}

/// The share of the stake that the top share `nodes` holds. The curve is a straight line up to the
/// first point of [`MAINNET`], and a power law from each point to the next.
fn mainnet(nodes: f64) -> f64 {
    let next = MAINNET.partition_point(|&(x, _)| x < nodes);
    let (x1, y1) = MAINNET[next];
    let power = next.checked_sub(1).map_or(1.0, |before| {
        let (x0, y0) = MAINNET[before];
        libm::log(y1 / y0) / libm::log(x1 / x0)
    });
    y1 * libm::pow(nodes / x1, power)
}

fn zipf(exponent: f64, count: usize) -> Vec<Holder> {
    let weights = (1..=count).map(|rank| libm::pow(rank as f64, -exponent));
    let total: f64 = weights.clone().sum();
    weights.map(|weight| Holder::with_share(weight / total)).collect()
}

/// Resamples a stake file to `count` nodes. Each node takes its location from one of the rows whose
/// stake it represents, so large stakes stay in the cities where the file has them.
fn resample(path: &Path, count: usize, seed: u64) -> Result<Vec<Holder>, ScenarioError> {
    let mut rows: Vec<Holder<f64>> = read_csv(path, &["stake", "city", "region"])?;
    if let [others @ .., last] = &rows[..]
        && others.len() > 1
        && (others.iter().map(|row| row.stake).sum::<f64>() / last.stake - 1.0).abs() < 1e-9
    {
        let why = "the last row is the total of the others: remove it, or if it is a validator, move it up";
        return Err(ScenarioError::file(path, why));
    }
    rows.sort_by(|a, b| b.stake.total_cmp(&a.stake));
    let mut above = vec![0.0];
    for (index, row) in rows.iter().enumerate() {
        above.push(above[index] + row.stake);
    }
    let total = above[rows.len()];
    if total == 0.0 {
        return Err(ScenarioError::file(path, "nobody has any stake"));
    }
    let locate = |nodes: f64| {
        let position = nodes * rows.len() as f64;
        let row = (position as usize).min(rows.len() - 1);
        (row, position - row as f64)
    };
    let curve = |nodes| {
        let (row, part) = locate(nodes);
        (above[row] + part * rows[row].stake) / total
    };
    let mut rng = rng::stream(seed, "resample", 0);
    let placed = cut(curve, count).enumerate().map(|(node, holder)| {
        let (row, _) = locate((node as f64 + rng.f64()) / count as f64);
        Holder { city: rows[row].city.clone(), region: rows[row].region, ..holder }
    });
    Ok(placed.collect())
}
