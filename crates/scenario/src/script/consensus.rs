//! The stand-in consensus, worked out in advance: what each leader builds on, and when the root
//! moves.
//!
//! Real consensus learns from votes which blocks the nodes have. The stand-in predicts that from
//! the faults, and errs on the safe side: it builds only on a block that honest nodes are sure to
//! be able to obtain. Every other block is still published and measured, and ends as a losing fork.
//! Each lane has its own chain, forks and root.

use std::cmp::Reverse;
use std::iter::successors;

use kestrel_shred::{BlockRef, Lane, PerLane, Slot};

use super::{ANSWER_TIME, Cheat, ON_TIME, Script, ScriptedFault, ScriptedSlot};
use crate::rng;
use crate::scenario::{Fault, FaultKind, Finalize};
use crate::time::{Micros, NEVER, SECOND, Span};

/// The rate at which the script assumes that a node catches up. This is less than the 320 Mbit/s
/// that the protocol allows it.
const CATCH_UP_MBIT: u32 = 200;

/// Few may hold a block whose slot was equivocated, or any one block after most nodes have restarted together.
/// A node has to search for such a block, and the script allows it this long for each.
const SEARCH_TIME: Micros = SECOND;

/// The link of a leader that jams, unless it has a larger one.
const JAMMER_LINK_MBIT: u32 = 10_000;

/// What the leaders of one lane build on.
#[derive(Default)]
struct Tips {
    /// The latest block that is sure to be obtainable. Its fork wins.
    latest: Option<BlockRef>,
    /// The competing tips, while a `fork` fault lasts, and the one whose turn it is.
    forks: Vec<Option<BlockRef>>,
    turn: usize,
}

impl Tips {
    /// Moves on to the next slot, in which so many tips compete, and returns its block's parent.
    fn next_parent(&mut self, fork_count: Option<usize>) -> Option<BlockRef> {
        match fork_count {
            Some(count) if self.forks.is_empty() => {
                (self.forks, self.turn) = (vec![self.latest; count], 0);
            }
            Some(_) => self.turn = (self.turn + 1) % self.forks.len(),
            None => self.forks.clear(),
        }
        self.forks.get(self.turn).copied().unwrap_or(self.latest)
    }

    fn extend(&mut self, block: BlockRef) {
        self.latest = Some(block);
        if let Some(fork) = self.forks.get_mut(self.turn) {
            *fork = self.latest;
        }
    }
}

/// Fills in the script's slots, chain and roots. `leaders` is in the order of [`Script::slots`].
pub(super) fn play(script: &mut Script, leaders: &[usize]) {
    let lanes = script.lanes();
    let mut tips = PerLane::new(lanes, |_| Tips::default());
    for height in 0..script.scenario.slots {
        for lane in lanes.iter() {
            let slot = script.scenario.place_of(height, lane);
            let parent = tips[lane].next_parent(fork_count(script, slot));
            let scripted = script_slot(script, slot, leaders, parent);
            let link_mbit = &mut script.world.nodes[scripted.leader].link_mbit;
            if matches!(scripted.cheat, Some(Cheat::Jam(_))) && *link_mbit > 0 {
                *link_mbit = JAMMER_LINK_MBIT.max(*link_mbit);
            }
            if is_obtainable(script, &scripted) && is_inherited(script, &scripted, leaders) {
                tips[lane].extend(scripted.block());
            }
            script.slots.push(scripted);
        }
    }
    script.chain = tips.values().flat_map(|tips| ancestry(script, tips.latest)).collect();
    script.chain.sort_unstable();
    script.roots = lanes.iter().flat_map(|lane| roots(script, lane)).collect();
    script.roots.sort_unstable();
}

/// The faults that may act on the leader of `slot`.
fn leader_faults(script: &Script, slot: Slot) -> impl Iterator<Item = &Fault> {
    let slots = move |from: f64, until: Option<f64>| from.floor()..until.unwrap_or(f64::INFINITY);
    let height = script.scenario.height_of(slot) as f64;
    (script.scenario.faults.iter())
        .filter(move |fault| slots(fault.from_slot, fault.until_slot).contains(&height))
        .filter(|fault| fault.kind.acts_on_leaders())
        .filter(move |fault| fault.lanes.iter().all(|it| it.contains(&script.lane_of(slot))))
}

fn fork_count(script: &Script, slot: Slot) -> Option<usize> {
    leader_faults(script, slot).find_map(|fault| match fault.kind {
        FaultKind::Fork { forks } => Some(forks),
        _ => None,
    })
}

fn script_slot(
    script: &Script,
    slot: Slot,
    leaders: &[usize],
    parent: Option<BlockRef>,
) -> ScriptedSlot {
    let height = script.scenario.height_of(slot);
    let [leader, next_leader] =
        [slot, script.scenario.slot_after(slot)].map(|it| leaders[script.index_of(it)]);
    // If a slot has several cheats, the first one in the file is used.
    let is_sybil = script.scenario.validators.sybil_nodes().contains(&leader);
    let kind = leader_faults(script, slot)
        .filter(|fault| is_sybil || !fault.kind.is_limited_by(&fault.pick))
        .map(|fault| fault.kind)
        .find(|kind| !matches!(kind, FaultKind::Fork { .. }));
    let (cheat, versions, finalized) = match kind {
        Some(FaultKind::Equivocate(with)) => {
            let cheat = Cheat::Equivocate { how: with.how, victim: victim(script, slot, leader) };
            let finalized = if with.finalize == Finalize::Last { with.versions - 1 } else { 0 };
            (Some(cheat), with.versions, finalized)
        }
        Some(FaultKind::BadCode { one_by_one }) => (Some(Cheat::BadCode { one_by_one }), 1, 0),
        Some(FaultKind::Truncate {}) => (Some(Cheat::Truncate), 1, 0),
        Some(FaultKind::EmptyTrees {}) => (Some(Cheat::EmptyTrees), 1, 0),
        Some(FaultKind::Trickle {}) => (Some(Cheat::Trickle), 1, 0),
        Some(FaultKind::Mislabel {}) if height > 0 => (Some(Cheat::Mislabel), 1, 0),
        Some(FaultKind::Hoard {}) => (Some(Cheat::Hoard { heir: next_leader }), 1, 0),
        Some(FaultKind::Jam(jam)) => (Some(Cheat::Jam(jam)), 1, 0),
        _ => (None, 1, 0),
    };
    let parent = match cheat {
        Some(Cheat::Mislabel) => {
            Some(BlockRef::made_up(script.scenario.place_of(height - 1, script.lane_of(slot)), 0))
        }
        _ => parent,
    };
    // A first block has no parent to mislabel, so it is an honest one, of an honest length.
    let is_spared = cheat.is_none() && matches!(kind, Some(FaultKind::Mislabel {}));
    let len = script.draw_len(slot, kind.filter(|_| !is_spared));
    let mut scripted =
        ScriptedSlot { slot, leader, parent, len, cheat, versions: Vec::new(), finalized };
    scripted.versions = (0..versions).map(|version| script.identify(&scripted, version)).collect();
    scripted
}

/// Picks an equivocation's victim: a node that the leader reaches, and that no fault touches at the
/// time. If there is none, it picks the node whose faults ended first, and failing that the one that is
/// touched last.
fn victim(script: &Script, slot: Slot, leader: usize) -> usize {
    let count = script.world.validators();
    let span = script.span_of(slot);
    let span = Span::new(span.from, span.until + 2 * ANSWER_TIME);
    let first = rng::stream(script.scenario.seed, "victim", slot.0).usize(..count);
    let touched_at = |&node: &usize| {
        let reaches = script.faults_of(node).map(|(_, fault)| fault.reach());
        reaches.filter(|reach| reach.overlaps(span)).map(|reach| reach.from).fold(NEVER, i64::min)
    };
    // A node that has just restarted still counts as touched, but is a better victim than one that is down.
    let back_at = |&node: &usize| {
        let faults = script.faults_of(node).filter(|(_, fault)| fault.reach().overlaps(span));
        let last_end = faults.map(|(_, fault)| fault.span.until).fold(-NEVER, i64::max);
        (last_end <= span.from).then_some(Reverse(last_end))
    };
    let others = (first..count).chain(0..first).filter(|&node| node != leader);
    let fitness =
        |node: &usize| (!script.world.is_dead_pair(leader, *node), back_at(node), touched_at(node));
    others.rev().max_by_key(fitness).expect("there are at least two nodes")
}

fn is_untouched(script: &Script, node: usize, span: Span) -> bool {
    script.faults_of(node).all(|(_, fault)| !fault.reach().overlaps(span))
}

/// Whether the block will be sent completely, and some honest node will be able to serve it for the
/// rest of the run.
fn is_obtainable(script: &Script, slot: &ScriptedSlot) -> bool {
    // The leader must stay up long enough to serve repair, in case the relays fail.
    let span = Span::new(script.publish_at(slot), script.sent_by(slot) + ANSWER_TIME);
    let keeps_it = |node: usize| {
        is_untouched(script, node, span)
            && script.faults_of(node).all(|(_, fault)| {
                let reach = fault.reach();
                reach.until <= span.from
                    || (reach.until < script.settled() && !fault.kind.loses_data())
            })
    };
    // A version that few nodes were sent spreads only by repair.
    let needs_repair = slot.cheat.is_some();
    slot.is_published()
        && (script.settings.repair || !needs_repair)
        && is_untouched(script, slot.leader, span)
        && script.has_leader_recovered(slot)
        && (0..script.world.validators()).any(keeps_it)
        // Others fetch a rival version only once a child or a root names it, which may be long after.
        && (slot.equivocation().is_none() || keeps_it(slot.leader))
}

/// Whether the block, if it is hoarded, reaches an honest heir that builds on it and can serve it
/// for the rest of the run.
fn is_inherited(script: &Script, slot: &ScriptedSlot, leaders: &[usize]) -> bool {
    let Some(Cheat::Hoard { heir }) = slot.cheat else { return true };
    let next = script.scenario.slot_after(slot.slot);
    let is_sound = |child: ScriptedSlot| child.cheat.is_none() && is_obtainable(script, &child);
    heir != slot.leader
        && !script.world.is_dead_pair(slot.leader, heir)
        && script.scenario.height_of(next) < script.scenario.slots
        && fork_count(script, slot.slot).is_none()
        && fork_count(script, next).is_none()
        && script.faults_of(heir).next().is_none()
        && is_sound(script_slot(script, next, leaders, Some(slot.block())))
}

impl Script {
    /// Whether the leader of `slot` has had the time to recover from all of its earlier faults.
    pub fn has_leader_recovered(&self, slot: &ScriptedSlot) -> bool {
        self.faults_of(slot.leader).all(|(_, fault)| has_recovered(self, slot, fault))
    }
}

/// Whether the leader of `slot` has certainly fetched the blocks that `fault` made it miss, and will
/// lead again.
fn has_recovered(script: &Script, slot: &ScriptedSlot, fault: &ScriptedFault) -> bool {
    let (reach, now) = (fault.reach(), script.publish_at(slot));
    if now < reach.from {
        return true;
    }
    let needed = recovery_time(script, slot, fault);
    let recovering = Span::new(now - needed, now);
    let just_back = Span::new(reach.until, reach.until + needed);
    // A restarted node does not lead until it has heard from enough of the others. Once will do.
    let will_lead = || {
        !script.is_barred(slot, Span::new(fault.span.until, reach.until))
            && [recovering, just_back].iter().any(|&it| could_hear(script, slot.leader, fault, it))
    };
    script.settings.repair
        && reach.until <= recovering.from
        && (!fault.kind.is_crash() || will_lead())
}

/// How long the leader of `slot` is given, after `fault`, to fetch what it missed.
fn recovery_time(script: &Script, slot: &ScriptedSlot, fault: &ScriptedFault) -> Micros {
    let (reach, now) = (fault.reach(), script.publish_at(slot));
    let missed = |block: &BlockRef| {
        fault.kind.loses_data() || script.span_of(block.slot).until + ANSWER_TIME > reach.from
    };
    let own_lane = ancestry(script, slot.parent).take_while(missed);
    // Which blocks of the other lanes will be rooted is not known yet, so all of them count.
    let earlier = script.slots.iter().take(script.index_of(slot.slot)).rev();
    let other_lanes = (earlier.take_while(|it| missed(&it.block())))
        .filter(|it| script.lane_of(it.slot) != script.lane_of(slot.slot));
    let backlog =
        Vec::from_iter(own_lane.filter_map(|block| script.slot(block.slot)).chain(other_lanes));
    let bytes: usize = backlog.iter().map(|missed| missed.len).sum();
    let link_mbit = match script.world.nodes[slot.leader].link_mbit {
        0 => CATCH_UP_MBIT,
        link_mbit => CATCH_UP_MBIT.min(link_mbit.div_ceil(4)),
    };
    let mbit =
        f64::from(link_mbit) * (1.0 - script.worst_loss(Span::new(reach.until.min(now), now + 1)));
    let fetching = (8.0 * bytes as f64 / mbit).min(NEVER as f64) as Micros;
    // An equivocation that comes after the fault is no harder for this node than for any other.
    let is_hard_to_find = |missed: &&&ScriptedSlot| {
        missed.equivocation().is_some()
            && script.span_of(missed.slot).from < reach.until + ANSWER_TIME
    };
    // With no ready majority to vouch for it, a node also waits for any tip that a few report.
    let searching = match survivors_of_mass_restart(script, fault) {
        Some(_) => ANSWER_TIME + backlog.len() as Micros * SEARCH_TIME,
        None => backlog.iter().filter(is_hard_to_find).count() as Micros * SEARCH_TIME,
    };
    ANSWER_TIME + fetching + searching
}

/// If `fault` is a crash, and most nodes were crashed at some time during it, the other nodes.
fn survivors_of_mass_restart(script: &Script, fault: &ScriptedFault) -> Option<Vec<usize>> {
    let nodes = script.world.validators();
    let survivors =
        Vec::from_iter((0..nodes).filter(|&it| !has_crashed(script, it, fault.reach())));
    (fault.kind.is_crash() && 2 * survivors.len() < nodes).then_some(survivors)
}

fn has_crashed(script: &Script, node: usize, span: Span) -> bool {
    script.faults_of(node).any(|(_, fault)| fault.kind.is_crash() && fault.reach().overlaps(span))
}

/// Whether `node`, back from `crash`, could hear from enough of the others throughout `span`.
fn could_hear(script: &Script, node: usize, crash: &ScriptedFault, span: Span) -> bool {
    let nodes = script.world.validators();
    let untouched = |&node: &usize| is_untouched(script, node, span);
    let heard = (0..nodes).filter(untouched).count();
    // A bare majority is enough only if the nodes that never stopped can vouch for the chain, which
    // they do only while they are ready.
    let never_crashed = |node| !has_crashed(script, node, Span::new(-NEVER, span.until));
    let epoch = script.epoch_at(span.from);
    let is_vouched_for = || {
        let vouching = epoch.stake_share(|node| untouched(&node) && never_crashed(node));
        3.0 * vouching > epoch.stake_share(|node| untouched(&node))
            && !are_survivors_isolated(script, span.until)
    };
    // Only the survivors of a mass restart have the blocks that were sent meanwhile.
    let survivors = survivors_of_mass_restart(script, crash).unwrap_or_default();
    untouched(&node)
        && (3 * heard >= 2 * nodes || (2 * heard > nodes && is_vouched_for()))
        && (survivors.is_empty() || survivors.iter().any(untouched))
}

/// Whether the untouched nodes may be isolated at `at`: they have lacked a majority, and have not been
/// two thirds since. Both go by stake or by head count, whichever is greater (D4).
fn are_survivors_isolated(script: &Script, at: Micros) -> bool {
    let share_at = |at: Micros| {
        let (epoch, now) = (script.epoch_at(at), Span::new(at, at + 1));
        let untouched = |node: usize| is_untouched(script, node, now);
        let heads = epoch.members().filter(|&node| untouched(node)).count();
        epoch.stake_share(untouched).max(heads as f64 / epoch.members().count() as f64)
    };
    let changes = script.faults.iter().flat_map(|fault| [fault.reach().from, fault.reach().until]);
    let shares = changes.filter(|&change| change < at).map(|change| (change, share_at(change)));
    let decisive = shares.filter(|&(_, share)| share <= 0.5 || share >= 2.0 / 3.0);
    decisive.max_by_key(|&(change, _)| change).is_some_and(|(_, share)| share <= 0.5)
}

/// `tip` and its ancestors, newest first.
fn ancestry(script: &Script, tip: Option<BlockRef>) -> impl Iterator<Item = BlockRef> {
    successors(tip, |block| script.slot(block.slot)?.parent)
}

/// Works out when the root of `lane` moves. As each slot ends, the root moves to the chain's newest block
/// that is at least `finalize_after` slots older.
///
/// There are two exceptions. The root stands still from the first slot of a `fork` fault until
/// `finalize_after` slots after its last, so that the losing forks have as long to complete as any
/// other block. And the root does not pass a block that consensus skipped until that block has had
/// time to arrive, because nodes rightly drop whatever the root has passed.
fn roots(script: &Script, lane: Lane) -> Vec<(Micros, BlockRef)> {
    let trail = script.scenario.blocks.finalize_after;
    let is_skipped = |slot: &&ScriptedSlot| slot.cheat.is_none() && !script.on_chain(slot.block());
    let in_lane = script.slots.iter().skip(lane.0.into()).step_by(script.lanes().count());
    let mut skipped = in_lane.filter(is_skipped).peekable();
    let chain = Vec::from_iter(script.chain_of(lane));
    let (mut roots, mut rooted, mut still_until) = (Vec::new(), 0, 0);
    for ended in 0.. {
        if rooted == chain.len() {
            break;
        }
        let ended_slot = script.scenario.place_of(ended, lane);
        if ended < script.scenario.slots && fork_count(script, ended_slot).is_some() {
            still_until = ended + trail.max(1);
        }
        let now = script.span_of(ended_slot).until;
        while skipped.next_if(|slot| script.sent_by(slot) + ON_TIME <= now).is_some() {}
        let arriving = skipped.peek().map_or(u64::MAX, |slot| slot.slot.0);
        let is_ripe = |block: &BlockRef| {
            script.scenario.height_of(block.slot) + trail <= ended && block.slot.0 < arriving
        };
        let ripe = chain.partition_point(is_ripe);
        if ripe > rooted && ended >= still_until {
            rooted = ripe;
            roots.push((now, chain[ripe - 1]));
        }
    }
    roots
}
