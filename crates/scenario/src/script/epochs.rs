//! Who is a validator in each epoch, and when consensus tells each node so.
//!
//! Nodes join in the order of their numbers, and every node is given the epochs in order. A node's
//! number is therefore its validator index at every node that knows of it.

use kestrel_shred::{BlockRef, Slot};
use serde::{Deserialize, Serialize};

use super::{Script, ScriptedFault, ScriptedSlot};
use crate::rng;
use crate::scenario::{FaultKind, Scenario, ScenarioError};
use crate::time::{Micros, NEVER, SECOND, Span};
use crate::world::World;

/// Consensus announces an epoch this long before its first slot.
const EPOCH_NOTICE: Micros = 3 * SECOND;
/// No epoch is announced before this time, by which every node has started.
const FIRST_ANNOUNCEMENT: Micros = -2 * SECOND;
/// The last of several epochs outlasts every run.
const LAST_EPOCHS_END: Slot = Slot(1 << 52);
/// The length of a usurper's block, unless the true block has this length too.
const USURPED_BYTES: usize = 20_000;

/// One validator set. The first of [`Script::epochs`] is the validator file's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptedEpoch {
    /// The first slot that it governs.
    pub first_slot: Slot,
    /// The last slot that it governs; `None` if it is the only one, and so a fixed set.
    pub last_slot: Option<Slot>,
    /// Each node's stake, or 0 if the node is not a member.
    pub stakes: Vec<u64>,
}

impl ScriptedEpoch {
    /// The nodes that are members, in ascending order.
    pub fn members(&self) -> impl Iterator<Item = usize> {
        (0..self.stakes.len()).filter(|&node| self.stakes[node] > 0)
    }

    /// The share of this epoch's stake that is held by the nodes for which `counts` is true.
    pub fn stake_share(&self, counts: impl Fn(usize) -> bool) -> f64 {
        let counted = self.members().filter(|&node| counts(node));
        let stake: u64 = counted.map(|node| self.stakes[node]).sum();
        stake as f64 / self.stakes.iter().sum::<u64>() as f64
    }
}

/// Works out the members and stakes of every epoch.
pub(super) fn validator_sets(scenario: &Scenario, world: &World) -> Vec<ScriptedEpoch> {
    let mut enrolled = scenario.first_members();
    let mut stakes = Vec::from_iter(world.nodes.iter().map(|node| node.stake));
    stakes[enrolled..].fill(0);
    let mut epochs = vec![ScriptedEpoch { first_slot: Slot(0), last_slot: None, stakes }];
    for change in &scenario.epochs {
        let mut rng = rng::stream(scenario.seed, "epoch", change.first_slot);
        let previous = epochs.last_mut().expect("the validator file's epoch is there");
        let first_slot = scenario.slot_of(change.first_slot);
        previous.last_slot = Some(Slot(first_slot.0 - 1));
        let (mut members, mut stakes) =
            (Vec::from_iter(previous.members()), previous.stakes.clone());
        rng.shuffle(&mut members);
        members.drain(..change.leave).for_each(|leaver| stakes[leaver] = 0);
        let joiners = enrolled..enrolled + change.join;
        enrolled = joiners.end;
        joiners.clone().for_each(|joiner| stakes[joiner] = world.nodes[joiner].stake);
        members.extend(joiners);
        if change.shuffle_stakes {
            let mut dealt = Vec::from_iter(members.iter().map(|&member| stakes[member]));
            rng.shuffle(&mut dealt);
            members.iter().zip(dealt).for_each(|(&member, stake)| stakes[member] = stake);
        }
        epochs.push(ScriptedEpoch { first_slot, last_slot: Some(LAST_EPOCHS_END), stakes });
    }
    epochs
}

/// The times before nodes join and after they leave, as faults: nobody sends them blocks then.
pub(super) fn absences(script: &Script) -> Vec<ScriptedFault> {
    let mut absences = Vec::new();
    for [before, after] in script.epochs.array_windows() {
        let change = script.start_of(after);
        for (member_of, not_of, span) in
            [(after, before, Span::new(0, change)), (before, after, Span::new(change, NEVER))]
        {
            let nodes = Vec::from_iter(member_of.members().filter(|&it| not_of.stakes[it] == 0));
            if !nodes.is_empty() {
                let kind = FaultKind::Absent {};
                absences.push(ScriptedFault { kind, nodes, span, external_margin: None });
            }
        }
    }
    absences
}

/// The blocks that `usurp` faults sign: one for each slot that a picked node would have led, had
/// the previous epoch gone on.
pub(super) fn usurped_slots(script: &Script) -> Result<Vec<ScriptedSlot>, ScenarioError> {
    let mut usurped = Vec::new();
    for epoch in 1..script.epochs.len() {
        let former = script.offline_cluster_with_epochs(0, epoch)?;
        for slot in script.slots.iter().filter(|slot| script.epoch_number(slot.slot) == epoch) {
            let (leader, start) = (former.leader(slot.slot).get(), script.span_of(slot.slot).from);
            let versions = script.faults_of(leader).find_map(|(_, fault)| match fault.kind {
                FaultKind::Usurp { versions } if fault.span.contains(start) => Some(versions),
                _ => None,
            });
            let Some(versions) = versions.filter(|_| leader != slot.leader) else { continue };
            let len = USURPED_BYTES + usize::from(slot.len == USURPED_BYTES);
            let mut forged =
                ScriptedSlot { leader, len, cheat: None, finalized: 0, ..slot.clone() };
            forged.versions = (0..versions).map(|it| script.identify(&forged, it)).collect();
            usurped.push(forged);
        }
    }
    Ok(usurped)
}

impl Script {
    /// The index in [`epochs`](Self::epochs) of the epoch that governs `place`.
    pub fn epoch_number(&self, place: Slot) -> usize {
        let slot = self.lanes().slot_of(place);
        self.epochs.partition_point(|epoch| epoch.first_slot <= slot) - 1
    }

    /// When the first slot of `epoch` starts.
    pub fn start_of(&self, epoch: &ScriptedEpoch) -> Micros {
        self.span_of(self.lanes().first_place(epoch.first_slot)).from
    }

    /// The epoch that governs the slot which is running at `at`.
    pub fn epoch_at(&self, at: Micros) -> &ScriptedEpoch {
        &self.epochs[self.epoch_number(self.slot_at(at))]
    }

    /// When consensus announces each epoch after the first.
    pub(super) fn announcements(&self) -> impl Iterator<Item = Micros> {
        let starts = self.epochs[1..].iter().map(|epoch| self.start_of(epoch));
        starts.map(|start| (start - EPOCH_NOTICE).max(FIRST_ANNOUNCEMENT))
    }

    /// The number of the latest epoch that `node` is to be told of at `at`; `None` if there is none
    /// yet, or a `late-epoch` fault keeps it back. A fault from slot 0 also covers the time before.
    pub fn epoch_to_give(&self, node: usize, at: Micros) -> Option<usize> {
        let mut faults = self.faults_of(node).map(|(_, fault)| fault);
        let late =
            faults.any(|it| it.kind == FaultKind::LateEpoch {} && it.span.contains(at.max(0)));
        let announced = self.announcements().take_while(|&announced| announced <= at).count();
        (announced > 0 && !late).then_some(announced)
    }

    /// What a former leader signs for `slot`, if one usurps it.
    pub fn usurped_slot(&self, slot: Slot) -> Option<&ScriptedSlot> {
        self.usurped.iter().find(|usurped| usurped.slot == slot)
    }

    /// Whether `block` is one that a former leader signs.
    pub fn is_usurped(&self, block: BlockRef) -> bool {
        self.usurped_slot(block.slot).is_some_and(|it| it.versions.iter().any(|v| v.block == block))
    }
}
