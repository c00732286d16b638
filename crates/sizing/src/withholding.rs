//! How much stake can look alive and relay nothing, before blocks miss more often than they should.
//!
//! Stake that is placed at random has its own share of the duty. An adversary gets more in two
//! ways: the caps pass duty on from large stakes to small ones, and a relay map passes it on from
//! far nodes to near ones. It may also prefer the large stakes, since they are the first to
//! rebuild.

use kestrel_protocol::Cluster;
use serde::Serialize;

use crate::conditions::Conditions;
use crate::risk::Outage;

/// Halving all stake this often leaves less than half a percent.
const HALVINGS: usize = 8;

/// The most withholding stake at which the target is still met, as shares of the live stake.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Withholding {
    /// If it is in random nodes.
    pub random: f64,
    /// If it is in the nodes where it does most harm, none of which is taken to be far.
    pub adversarial: f64,
}

impl Withholding {
    /// What `cluster` survives on top of the loss, with random nodes down and in the relay map.
    pub fn new(cluster: &Cluster, conditions: &Conditions) -> Self {
        let [outage, ..] = Outage::all(cluster, conditions);
        let random = most_stake(|stake| outage.miss(stake) <= conditions.target);

        let (slot, layout) = (&outage.slot, outage.slot.layout(Vec::new()));
        let largest = Vec::from_iter(slot.receivers().filter(|&rank| slot.stake(rank) > 0.0));
        let (mut best_value, live_stake) = (largest.clone(), slot.live_stake());
        let value = |rank| layout.share(rank) / slot.stake(rank) * live_stake;
        // Rounded, so that the uncapped tie, and the smallest of them come first.
        best_value.sort_by_key(|&rank| (value(rank) * 20.0).round() as u64);
        best_value.reverse();

        let survives = |order: &Vec<usize>, stake: f64| {
            let withholders = slot.up_to(stake * live_stake, order.iter().copied());
            outage.miss_against(&withholders) <= conditions.target
        };
        let orders = [best_value, largest];
        let adversarial = most_stake(|stake| orders.iter().all(|order| survives(order, stake)));
        // Among few nodes, the normal tail of random placements runs on past the worst placement.
        Self { random: random.max(adversarial), adversarial }
    }
}

fn most_stake(survives: impl Fn(f64) -> bool) -> f64 {
    let (mut fine, mut fatal) = (0.0, 1.0);
    for _ in 0..HALVINGS {
        let middle = (fine + fatal) / 2.0;
        *(if survives(middle) { &mut fine } else { &mut fatal }) = middle;
    }
    fine
}
