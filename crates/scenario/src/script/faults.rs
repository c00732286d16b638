//! Which nodes each fault picks, and when.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::{RESTART_TIME, Script, ScriptedSlot};
use crate::rng;
use crate::scenario::{Amount, Fault, FaultKind, Pick, ScenarioError};
use crate::time::{self, MILLI, Micros, NEVER, Span};
use crate::world::World;

/// A clock that is set back by more than this bars no slot that is still to come (L1).
const LARGEST_BARRING_STEP_MS: i64 = 4_000;

/// A fault with its nodes and times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScriptedFault {
    /// What happens.
    pub kind: FaultKind,
    /// The nodes that the fault picks, in ascending order.
    pub nodes: Vec<usize>,
    /// When the fault is in force. The span ends at [`NEVER`] if the fault lasts to the end of the
    /// run.
    pub span: Span,
    /// Set if somebody other than the runner applies the fault, to within this much of `span`.
    pub external_margin: Option<Micros>,
}

impl ScriptedFault {
    /// Whether the fault picks `node`.
    pub fn picks(&self, node: usize) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    /// The longest time for which the fault may touch its nodes: its span, plus its margin and the
    /// time of a restart.
    pub fn reach(&self) -> Span {
        let margin = self.external_margin.unwrap_or(0);
        let restart = if self.kind.is_crash() { RESTART_TIME } else { 0 };
        Span::new(self.span.from - margin, (self.span.until + margin + restart).min(NEVER))
    }
}

impl Script {
    /// How many milliseconds the injected `clock` faults put the wall clock of `node` ahead at time
    /// `at`. This does not include the node's constant skew.
    pub fn clock_step_ms(&self, node: usize, at: Micros) -> i64 {
        let steps = self.faults_of(node).map(|(_, fault)| match fault.kind {
            FaultKind::Clock { step_ms }
                if fault.external_margin.is_none() && fault.span.contains(at) =>
            {
                step_ms
            }
            _ => 0,
        });
        steps.sum()
    }

    /// Whether the leader of `slot` must refuse to sign it, if its process was `starting` on a fast
    /// clock by which the slot had begun. It cannot know that no earlier process signed the slot (L1).
    pub fn is_barred(&self, slot: &ScriptedSlot, starting: Span) -> bool {
        let step_ms = self.clock_step_ms(slot.leader, starting.from);
        let ahead = step_ms * MILLI + self.world.nodes[slot.leader].clock_skew;
        self.scenario.consensus.is_none()
            && (1..=LARGEST_BARRING_STEP_MS).contains(&step_ms)
            && self.span_of(slot.slot).from <= starting.until + ahead
    }

    /// The share of its usual speed at which the scenario and its injected `slow` faults let the packet thread of
    /// `node` run at time `at`.
    pub fn cpu_share(&self, node: usize, at: Micros) -> f64 {
        let shares = self.faults_of(node).filter_map(|(_, fault)| match fault.kind {
            FaultKind::Slow { cpu_share, .. }
                if fault.external_margin.is_none() && fault.span.contains(at) =>
            {
                cpu_share
            }
            _ => None,
        });
        shares.fold(1.0, f64::min) * self.scenario.validators.cpu_share.unwrap_or(1.0)
    }

    /// How much longer a sync takes that `node` begins at time `at`, for its injected `slow` faults.
    pub fn sync_delay(&self, node: usize, at: Micros) -> Micros {
        let injected = self.faults_of(node).filter(|(_, it)| it.external_margin.is_none());
        let delays = injected.filter_map(|(_, fault)| match fault.kind {
            FaultKind::Slow { sync_ms, .. } if fault.span.contains(at) => {
                Some(time::from_ms(sync_ms?.into()).min(fault.span.until - at))
            }
            _ => None,
        });
        delays.max().unwrap_or(0)
    }

    /// The longest that a packet may take to or from `node` during `span`, before jitter and queues.
    pub fn longest_path(&self, node: usize, span: Span) -> Micros {
        let added = |node: usize| {
            let delays = self.faults_of(node).map(|(_, fault)| match fault.kind {
                FaultKind::Slow { delay_ms, .. } if fault.reach().overlaps(span) => delay_ms,
                _ => 0.0,
            });
            time::from_ms(delays.sum())
        };
        let others = (0..self.world.validators()).filter(|&other| other != node);
        let longest = others.map(|other| self.world.one_way(node, other) + added(other)).max();
        added(node) + longest.unwrap_or(0)
    }

    /// For each of the scenario's faults that this script does not act out, a sentence that says why.
    pub fn idle_faults(&self) -> Vec<String> {
        let (slots, end) = (self.scenario.slots, self.earliest_end());
        // The script has dropped some of the faults that begin late, so the scenario is asked.
        let begins = |fault: &Fault| {
            let from = self.time_of(fault.from_slot);
            let is_it = |it: &ScriptedFault| (it.kind, it.span.from) == (fault.kind, from);
            match fault.kind.acts_on_leaders() {
                true => fault.from_slot < slots as f64,
                false => from < end && self.faults.iter().any(is_it),
            }
        };
        let too_late = self.scenario.faults.iter().filter(|it| !begins(it)).map(|it| {
            format!("a `{}` fault begins too late for a run of {slots} slots", it.kind.name())
        });
        let empty = self.faults.iter().filter(|it| it.kind.picks_nodes() && it.nodes.is_empty());
        let empty = empty.map(|it| format!("a `{}` fault picks no node", it.kind.name()));
        too_late.chain(empty).collect()
    }
}

/// Works out the times and the nodes of every fault that does not act on leaders, earliest first.
pub(super) fn pick(
    script: &Script,
    leaders: &[usize],
) -> Result<Vec<ScriptedFault>, ScenarioError> {
    let mut faults: Vec<_> = script.scenario.faults.iter().enumerate().collect();
    faults.retain(|(_, fault)| !fault.kind.acts_on_leaders());
    faults.sort_by(|(_, a), (_, b)| a.from_slot.total_cmp(&b.from_slot));
    let mut scripted: Vec<ScriptedFault> = Vec::new();
    for (index, fault) in faults {
        let until = fault.until_slot.map_or(NEVER, |slot| script.time_of(slot));
        let span = Span::new(script.time_of(fault.from_slot), until);
        let leader = leaders.get(fault.from_slot as usize).copied();
        let mut rng = rng::stream(script.scenario.seed, "pick", index as u64);
        let mut nodes = candidates(&fault.pick, script, leader, &mut rng)
            .map_err(|cause| ScenarioError::Invalid(format!("fault {}: {cause}", index + 1)))?;

        let named = matches!(fault.pick, Pick::Nodes(_) | Pick::Hosts(_));
        if fault.from_slot.fract() != 0.0 && fault.pick != Pick::Leader && !named {
            nodes.retain(|&node| Some(node) != leader);
        }
        // The attacker's keys are not spent on accidents that a random pick would deal them.
        if fault.pick == Pick::Random && script.scenario.faults.iter().any(picks_sybils) {
            nodes.retain(|node| !script.scenario.validators.sybil_nodes().contains(node));
        }
        // An external fault hits the nodes that it names, even those that already have another
        // fault.
        if !(named && fault.external_margin_ms.is_some()) {
            // A node must be able to boot on a wrong clock, so a crash and a clock fault that name
            // their nodes may share them.
            let boots_on_wrong_clock = |earlier: FaultKind| {
                let kinds = [earlier, fault.kind];
                named
                    && kinds.iter().any(|kind| kind.steps_clock())
                    && kinds.iter().any(|kind| kind.is_crash())
            };
            // One attacker's keys can misbehave in several ways at once.
            let adds_up = |earlier: FaultKind| {
                picks_sybils(fault) && earlier.counts_by_stake() && fault.kind.counts_by_stake()
            };
            let in_force = scripted.iter().filter(|earlier| earlier.span.contains(span.from));
            for earlier in in_force.filter(|it| !boots_on_wrong_clock(it.kind) && !adds_up(it.kind))
            {
                nodes.retain(|&node| !earlier.picks(node));
            }
        }
        if !fault.kind.picks_nodes() {
            nodes.clear();
        }
        take_amount(&mut nodes, fault, &script.world);
        nodes.sort_unstable();
        nodes.dedup();
        let is_misplaced = |&node: &usize| match script.world.is_follower(node) {
            true => !fault.kind.suits_followers(),
            false => matches!(fault.kind, FaultKind::Leech { .. }),
        };
        if let Some(node) = nodes.iter().copied().find(is_misplaced) {
            let cause = format!("fault {}: node {node} cannot `{}`", index + 1, fault.kind.name());
            return Err(ScenarioError::Invalid(cause));
        }
        let external_margin = fault.external_margin_ms.map(time::from_ms);
        scripted.push(ScriptedFault { kind: fault.kind, nodes, span, external_margin });
    }
    Ok(scripted)
}

fn picks_sybils(fault: &Fault) -> bool {
    fault.pick == Pick::Sybils
}

/// The nodes that a pick may take, in the order that it takes them.
fn candidates(
    pick: &Pick,
    script: &Script,
    leader: Option<usize>,
    rng: &mut rng::Rng,
) -> Result<Vec<usize>, String> {
    let (world, sybils) = (&script.world, script.scenario.validators.sybil_nodes());
    let mut nodes: Vec<usize> = (0..world.validators()).collect();
    let followers = world.validators()..world.nodes.len();
    let all_below = |list: &[usize], count: usize, what: &str| {
        let beyond = list.iter().find(|&&index| index >= count);
        beyond.map_or(Ok(()), |index| Err(format!("`pick` names {what} {index} of only {count}")))
    };
    match pick {
        Pick::TopStake => nodes.sort_by_key(|&node| Reverse(world.nodes[node].stake)),
        Pick::Nearest => {
            rng.shuffle(&mut nodes);
            nodes.sort_by_cached_key(|&node| distance_to_stake(world, node));
        }
        Pick::Sybils if sybils.is_empty() => return Err("`pick` needs `validators.sybils`".into()),
        Pick::Sybils => nodes = sybils.collect(),
        Pick::Followers | Pick::Feeders if followers.is_empty() => {
            return Err("`pick` needs `[followers]`".into());
        }
        Pick::Followers | Pick::Feeders => {
            let is_named = |node: &usize| {
                let mut below = world.nodes.iter().filter(|it| it.tier > world.nodes[*node].tier);
                below.any(|it| it.upstreams.contains(node))
            };
            nodes = followers.filter(|node| *pick == Pick::Followers || is_named(node)).collect();
            rng.shuffle(&mut nodes);
        }
        Pick::Random => rng.shuffle(&mut nodes),
        Pick::Leader => nodes = Vec::from_iter(leader),
        Pick::Region(region) => {
            nodes.retain(|&node| world.nodes[node].region == Some(*region));
            rng.shuffle(&mut nodes);
        }
        Pick::Nodes(list) => {
            all_below(list, world.nodes.len(), "node")?;
            nodes.clone_from(list);
        }
        Pick::Hosts(list) => {
            all_below(list, world.hosts, "host")?;
            nodes.retain(|&node| list.contains(&world.host_of(node)));
        }
    }
    Ok(nodes)
}

/// The sum of the times from every node to `node`, each weighted by the sender's stake.
fn distance_to_stake(world: &World, node: usize) -> u128 {
    let stakes = world.nodes.iter().map(|from| u128::from(from.stake)).enumerate();
    stakes.map(|(from, stake)| stake * world.one_way(from, node) as u128).sum()
}

fn take_amount(nodes: &mut Vec<usize>, fault: &Fault, world: &World) {
    let open_ended = matches!(fault.pick, Pick::Random | Pick::TopStake | Pick::Nearest);
    match fault.amount.or(open_ended.then_some(Amount::Share(0.1))) {
        _ if fault.pick == Pick::Leader => {}
        None => {}
        Some(Amount::Count(count)) => nodes.truncate(count),
        Some(Amount::Share(share)) => {
            let picks_followers = matches!(fault.pick, Pick::Followers | Pick::Feeders);
            let all = if picks_followers { nodes.len() } else { world.validators() };
            nodes.truncate((share * all as f64).round() as usize);
        }
        Some(Amount::Stake(share)) => {
            let mut left = (share * world.total_stake() as f64) as u64;
            nodes.retain(|&node| {
                let stake = world.nodes[node].stake;
                let fits = stake <= left;
                left -= if fits { stake } else { 0 };
                fits
            });
        }
    }
}
