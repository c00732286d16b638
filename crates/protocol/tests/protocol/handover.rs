//! A last-moment epoch in which half of the validators are new, under an engine in the manner of
//! Tendermint. No block can be finalized without the newcomers' votes.

use std::time::Duration;

use kestrel_protocol::{EpochSpec, ScheduleKind, Time, ValidatorFile};
use kestrel_shred::{BlockRef, Slot};

use crate::consensus_slots::{launch, open_at, publish};
use crate::net::*;

const BLOCK_BYTES: usize = 20_000;
/// The height at which the validators change.
const CHANGE: usize = 20;
const STEP_MS: u64 = 5;
/// How long a round waits for its votes, and how long those take once they are cast.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
const VOTING_MS: u64 = 50;

/// How a newcomer's engine gets the chain so far.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Syncing {
    /// It starts from the last block.
    FromStart,
    /// It names the last block as its root, and so fetches them all.
    ByRoot,
    /// It replays the heights one at a time, and learns of the epoch only from the last.
    ByReplay,
}

#[derive(Clone, Copy, Debug)]
struct Handover {
    validators: usize,
    syncing: Syncing,
    /// The new set's engines come to the change at even intervals over this time, the newcomers on
    /// empty disks. The leavers stop at once.
    spread_ms: u64,
    are_newcomers_first: bool,
    /// Whether the newcomers' processes have been running since genesis, unlisted.
    are_running: bool,
    network: fn(&mut Net),
}

struct Engine {
    net: Net,
    case: Handover,
    chain: Vec<BlockRef>,
    /// When each node's engine begins or goes on, and how much of the chain it has named as final.
    begins_at: Vec<Time>,
    named: Vec<usize>,
    has_epoch: Vec<bool>,
}

impl Engine {
    fn new(case: Handover) -> Self {
        let (count, leaders) = (case.validators, Vec::new());
        let schedule = ScheduleKind::Consensus;
        let mut net = launch(ending(
            ((CHANGE as u64) << 16) - 1,
            ValidatorFile { schedule, leaders, ..file(vec![1; count]) },
        ));
        for node in count..count * 3 / 2 {
            net.add_node();
            net.nodes[node].paused = !case.are_running;
        }
        (case.network)(&mut net);
        let nodes = net.nodes.len();
        let begins_at =
            (0..nodes).map(|it| if it < count { net.now } else { Time::NEVER }).collect();
        Self {
            net,
            case,
            chain: Vec::new(),
            begins_at,
            named: vec![0; nodes],
            has_epoch: vec![false; nodes],
        }
    }

    fn members(&self) -> Vec<usize> {
        let first = if self.chain.len() < CHANGE { 0 } else { self.case.validators / 2 };
        Vec::from_iter(first..first + self.case.validators)
    }

    /// Runs rounds until a block is finalized.
    fn decide(&mut self) {
        let members = self.members();
        for round in 0..20 {
            let slot = (self.chain.len() as u64) << 16 | round;
            let leader = members[(self.chain.len() + round as usize) % members.len()];
            if let Some(block) = self.play_round(&members, slot, leader) {
                self.net.run(VOTING_MS);
                return self.chain.push(block);
            }
        }
        panic!("the chain has halted: {:?}", self.case);
    }

    fn play_round(&mut self, members: &[usize], slot: u64, leader: usize) -> Option<BlockRef> {
        let (ends, parent) = (self.net.now + ROUND_TIMEOUT, self.chain.last().copied());
        let (mut entered, mut proposal) = (Vec::new(), None);
        while self.net.now < ends {
            let mut votes = 0;
            for &node in members {
                self.sync(node);
                if self.chain.len() >= CHANGE && !self.has_epoch[node] {
                    continue;
                }
                if !entered.contains(&node) {
                    entered.push(node);
                    open_at(&mut self.net, node, slot, leader);
                }
                let has_parent = self.net.nodes[node].protocol.root() == parent;
                if node == leader && has_parent && proposal.is_none() {
                    proposal = Some(publish(&mut self.net, node, slot, parent, BLOCK_BYTES));
                }
                let has_block = proposal
                    .is_some_and(|block| self.net.with(node, |it, now| it.await_block(now, block)));
                votes += usize::from(has_parent && has_block);
            }
            if 3 * votes > 2 * members.len() {
                return proposal;
            }
            self.net.run(STEP_MS);
        }
        None
    }

    /// Gives a node the roots and the epoch that its engine has got to.
    fn sync(&mut self, node: usize) {
        let (net, named) = (&mut self.net, self.named[node]);
        if net.now < self.begins_at[node] || named == self.chain.len() {
            return;
        }
        let is_new = named == 0 && node >= self.case.validators;
        if is_new && net.nodes[node].paused {
            net.restart(node, Disk::default());
        }
        let is_replaying = self.case.syncing == Syncing::ByReplay && !self.has_epoch[node];
        if is_replaying
            && named > 0
            && net.nodes[node].protocol.root() != Some(self.chain[named - 1])
        {
            return;
        }
        self.named[node] = if is_replaying { named + 1 } else { self.chain.len() };
        let block = self.chain[self.named[node] - 1];
        let is_start = is_new && self.case.syncing == Syncing::FromStart;
        net.with(node, |it, now| {
            it.allow_signing_from(Slot(0));
            if is_start { it.start_from(now, block) } else { it.set_root(now, block) }
        })
        .unwrap();
        if self.named[node] >= CHANGE && !std::mem::replace(&mut self.has_epoch[node], true) {
            let members = self.members().into_iter().map(|it| validator(it, 1)).collect();
            let epoch = EpochSpec::new(onward((CHANGE as u64) << 16), members);
            self.net.with(node, |it, now| it.add_epoch(now, epoch)).unwrap();
        }
    }

    /// How long it takes to finalize so many more blocks.
    fn time_for(&mut self, heights: usize) -> Duration {
        let began = self.net.now;
        (0..heights).for_each(|_| self.decide());
        self.net.now - began
    }
}

/// The time that the chain loses to the change, beyond that for which some validator lacked the epoch.
fn cost_of(case: Handover) -> Duration {
    let mut engine = Engine::new(case);
    let usual = engine.time_for(CHANGE);
    let mut members = engine.members();
    if case.are_newcomers_first {
        members.reverse();
    }
    for (place, &node) in members.iter().enumerate() {
        let late = case.spread_ms * place as u64 / (members.len() as u64 - 1);
        engine.begins_at[node] = engine.net.now + ms(late);
    }
    engine.net.nodes[..case.validators / 2].iter_mut().for_each(|leaver| leaver.paused = true);
    engine.time_for(CHANGE).saturating_sub(usual + ms(case.spread_ms))
}

/// The highest cost among clusters of two sizes, whenever and in whichever order their nodes begin.
fn worst_cost(syncing: Syncing, network: fn(&mut Net)) -> Duration {
    let mut costs = Vec::new();
    for validators in [4, 8] {
        for (spread_ms, are_newcomers_first) in
            [(0, false), (300, false), (300, true), (1500, false), (1500, true)]
        {
            for are_running in [false, true] {
                let case = Handover {
                    validators,
                    syncing,
                    spread_ms,
                    are_newcomers_first,
                    are_running,
                    network,
                };
                costs.push(cost_of(case));
            }
        }
    }
    costs.sort();
    let (median, worst) = (costs[costs.len() / 2], costs[costs.len() - 1]);
    println!("{syncing:?}: {median:?} in the median, and at most {worst:?}");
    worst
}

fn far_and_lossy(net: &mut Net) {
    net.loss = 0.15;
}

fn near(net: &mut Net) {
    (net.distance, net.jitter_micros) = (|_, _| 1, 500);
}

#[test]
fn newcomers_that_start_from_the_last_block_cost_the_chain_at_most_2_s() {
    assert!(worst_cost(Syncing::FromStart, far_and_lossy) <= ms(2000));
}

#[test]
fn newcomers_that_fetch_a_short_chain_cost_it_at_most_2_s() {
    assert!(worst_cost(Syncing::ByRoot, far_and_lossy) <= ms(2000));
}

/// Each height takes two round trips, so this holds only while the chain is short or the peers are near.
#[test]
fn newcomers_that_replay_a_short_chain_from_near_peers_cost_it_at_most_2_s() {
    assert!(worst_cost(Syncing::ByReplay, near) <= ms(2000));
}
