//! The script of a run: everything that follows from a scenario's seed, which is the nodes, the
//! faults, the blocks and what consensus does.
//!
//! Every host computes the same [`Script`] without coordination, and then has each of its nodes
//! follow its [agenda](Script::agenda). Nothing in a script reacts to the run. If a leader that the
//! script relies on fails to publish, the run still ends by its [deadline](Script::deadline), and
//! the checker reports the nodes that lack a rooted block. Clients that do react have their script rewritten
//! as it is [`Played`].
//!
//! As in the protocol, a [`Slot`] here holds a block's *place*, which is [one lane of a slot](Lanes). Only the
//! bounds of epochs and the signing floor are whole slots.

mod agenda;
mod block;
mod consensus;
mod epochs;
mod faults;
mod played;
#[cfg(test)]
mod tests;
mod validators;
mod weather;

use kestrel_protocol::Settings;
use kestrel_shred::{BlockRef, ClusterId, Lane, Lanes, SecretKey, Slot};
use serde::{Deserialize, Serialize};

pub use self::agenda::Cue;
pub use self::block::{Cheat, ScriptedSlot, Version};
pub use self::epochs::ScriptedEpoch;
pub use self::faults::ScriptedFault;
pub use self::played::{Deed, Played};
pub use self::validators::offline_node;
pub use self::weather::Weather;
use crate::rng;
use crate::scenario::{Scenario, ScenarioError};
use crate::time::{self, MILLI, Micros, SECOND, Span};
use crate::world::World;

/// A block is on time if it completes within this long of its last shred.
pub const ON_TIME: Micros = SECOND;
/// A node has this long after the last shred to complete a block, or to report the slot missing or
/// invalid.
pub const ANSWER_TIME: Micros = 3 * SECOND;
/// A crash touches a node for at most this long after it is started again.
pub const RESTART_TIME: Micros = SECOND;
/// How long after the first version of a slot a `late` one follows.
pub const LATE_VERSION: Micros = 2 * SECOND;

/// A whole run, worked out beforehand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    /// The scenario, with the command line's overrides applied.
    pub scenario: Scenario,
    /// The nodes.
    pub world: World,
    /// The cluster's id.
    pub cluster: ClusterId,
    /// The protocol's settings.
    pub settings: Settings,
    /// The validator sets, in order. The first is the validator file's.
    pub epochs: Vec<ScriptedEpoch>,
    /// The faults of nodes and of the network, earliest first. Those that act on leaders are in
    /// `slots`.
    pub faults: Vec<ScriptedFault>,
    /// Each place's block, by [height](Scenario::height_of) and then by lane.
    pub slots: Vec<ScriptedSlot>,
    /// The blocks that former leaders sign for slots that are no longer theirs, in order.
    pub usurped: Vec<ScriptedSlot>,
    /// The blocks that end up rooted, of all lanes, in order of place.
    pub chain: Vec<BlockRef>,
    /// Each time at which consensus moves a lane's root, and the new root. A lane's last root is the
    /// tip of its chain.
    pub roots: Vec<(Micros, BlockRef)>,
}

impl Script {
    /// Works out the run of `scenario` on `hosts` machines (1 for the simulator).
    ///
    /// This shreds every block once to learn its id, so it takes time in proportion to the bytes of
    /// the run.
    pub fn new(scenario: Scenario, hosts: usize) -> Result<Self, ScenarioError> {
        scenario.validate()?;
        let world = World::new(&scenario, hosts)?;
        let mut script = Self {
            epochs: epochs::validator_sets(&scenario, &world),
            world,
            cluster: ClusterId(rng::derive(scenario.seed, "cluster", 0)),
            settings: scenario.settings()?,
            faults: Vec::new(),
            slots: Vec::new(),
            usurped: Vec::new(),
            chain: Vec::new(),
            roots: Vec::new(),
            scenario,
        };
        let leaders = script.leaders()?;
        let of_lane_0 = Vec::from_iter(leaders.iter().copied().step_by(script.lanes().count()));
        script.faults = faults::pick(&script, &of_lane_0[..of_lane_0.len() - 1])?;
        script.faults.extend(epochs::absences(&script));
        script.faults.sort_by_key(|fault| fault.span.from);
        consensus::play(&mut script, &leaders);
        let max = script.scenario.max_block_len() as usize;
        if let Some(ScriptedSlot { slot, len, .. }) = script.slots.iter().find(|it| it.len > max) {
            let slot = script.lanes().show(*slot);
            return Err(ScenarioError::Invalid(format!(
                "`blocks.max` is {max}, but the cheat in slot {slot} needs a block of {len} bytes"
            )));
        }
        script.usurped = epochs::usurped_slots(&script)?;
        // Drop faults that begin after the last slot has been answered and outlast the run. The run
        // does not wait for them, so they must not excuse any node.
        let (script_end, deadline) = (script.script_end(), script.deadline());
        script
            .faults
            .retain(|fault| fault.reach().from < script_end || fault.reach().until < deadline);
        Ok(script)
    }

    /// A node's key. **For tests only**: whoever knows the seed can sign with it.
    pub fn test_key(&self, node: usize) -> SecretKey {
        SecretKey::from_seed(rng::derive(self.scenario.seed, "key", node as u64))
    }

    /// The cluster's lanes.
    pub fn lanes(&self) -> Lanes {
        self.scenario.lanes.count
    }

    /// The lane that `place` is in.
    pub fn lane_of(&self, place: Slot) -> Lane {
        self.lanes().lane_of(place)
    }

    /// Where the block of `place` is in [`slots`](Self::slots), if the run has one.
    pub fn index_of(&self, place: Slot) -> usize {
        self.lanes().place(Slot(self.scenario.height_of(place)), self.lane_of(place)).0 as usize
    }

    /// The scripted block of `slot`, or `None` if the run has no such slot.
    pub fn slot(&self, slot: Slot) -> Option<&ScriptedSlot> {
        self.slots.get(self.index_of(slot)).filter(|it| it.slot == slot)
    }

    /// The scripted version that `block` names, if any.
    pub fn version(&self, block: BlockRef) -> Option<&Version> {
        self.slot(block.slot)?.versions.iter().find(|version| version.block == block)
    }

    /// Whether `block` ends up rooted.
    pub fn on_chain(&self, block: BlockRef) -> bool {
        self.chain.binary_search(&block).is_ok()
    }

    /// The blocks of `lane` that end up rooted, oldest first.
    pub fn chain_of(&self, lane: Lane) -> impl DoubleEndedIterator<Item = BlockRef> + Clone {
        self.chain.iter().copied().filter(move |block| self.lane_of(block.slot) == lane)
    }

    /// The time of a scenario's `from_slot` or `until_slot`.
    pub fn time_of(&self, slot: f64) -> Micros {
        let halt = self.scenario.consensus.as_ref().filter(|it| slot >= it.halt_before_slot as f64);
        time::from_ms(
            slot * f64::from(self.scenario.slot_ms) + halt.map_or(0.0, |it| it.halt_s * 1000.0),
        )
    }

    /// The place of lane 0 in the slot that is running at `at`, or in slot 0 before that has started.
    pub fn slot_at(&self, at: Micros) -> Slot {
        self.lanes().first_place(self.running_at(at))
    }

    /// The lowest slot that a process which starts at `at` may sign. An earlier process can have been
    /// asked to sign only the slots that have truly begun.
    pub fn signing_floor(&self, at: Micros) -> Slot {
        if at < 0 { Slot(0) } else { self.running_at(at).next() }
    }

    fn running_at(&self, at: Micros) -> Slot {
        let unhalted = |at: Micros| (at.max(0) / self.time_of(1.0)) as u64;
        self.scenario.slot_of(match self.scenario.consensus.as_ref().filter(|it| it.halt_s > 0.0) {
            Some(it) if unhalted(at) >= it.halt_before_slot => {
                unhalted(at - time::from_ms(it.halt_s * 1000.0)).max(it.halt_before_slot - 1)
            }
            _ => unhalted(at),
        })
    }

    /// When the client of `node` opens `slot`, in every lane; `None` if the clock opens the slots.
    pub fn opens_at(&self, node: usize, slot: &ScriptedSlot) -> Option<Micros> {
        let spread = time::from_ms(self.scenario.consensus.as_ref()?.open_spread_ms);
        let pair = self.lanes().slot_of(slot.slot).0 * self.world.nodes.len() as u64 + node as u64;
        let lag = rng::stream(self.scenario.seed, "opening", pair).i64(0..=spread);
        let height = self.scenario.height_of(slot.slot) as usize;
        let blocks = self.slots.chunks(self.lanes().count()).nth(height)?;
        let leads = blocks.iter().any(|it| it.leader == node);
        Some(self.span_of(slot.slot).from + if leads { 0 } else { lag })
    }

    /// When `slot` starts and ends.
    pub fn span_of(&self, slot: Slot) -> Span {
        let length = Micros::from(self.scenario.slot_ms) * MILLI;
        let start = self.time_of(self.scenario.height_of(slot) as f64);
        Span::new(start, start + length)
    }

    /// The root that the stand-in consensus has for `lane` at time `at`.
    pub fn root_at(&self, at: Micros, lane: Lane) -> Option<BlockRef> {
        let moves = self.roots.partition_point(|&(moved, _)| moved <= at);
        self.roots[..moves].iter().map(|&(_, root)| root).rfind(|it| self.lane_of(it.slot) == lane)
    }

    /// The root of each lane at time `at`.
    pub fn cut_at(&self, at: Micros) -> Vec<Option<BlockRef>> {
        self.lanes().iter().map(|lane| self.root_at(at, lane)).collect()
    }

    /// Whether a tip of `cut` descends from a block of `slot`. The script knows such a tip's id ahead, but no real
    /// consensus has it before that block is signed, and the block's leader would take it for mistyped (T3).
    pub fn builds_on(&self, cut: &[Option<BlockRef>], slot: Slot) -> bool {
        let tip = cut[usize::from(self.lanes().lane_of(slot).0)];
        tip.is_some_and(|it| it.slot > slot)
            && self.slot(slot).is_some_and(|it| self.on_chain(it.block()))
    }

    /// The earliest time at which the run may end. By then the nodes have had time to answer every
    /// slot and root, and every fault that ends at all has ended. After that, the run ends as soon
    /// as every node that [must catch up](Self::must_catch_up) holds the [`chain`](Self::chain).
    pub fn earliest_end(&self) -> Micros {
        let recoveries = self.faults.iter().filter(|fault| !self.outlasts_run(fault));
        let recovered = recoveries.map(|fault| fault.reach().until + ANSWER_TIME);
        recovered.fold(self.script_end(), Micros::max).min(self.deadline())
    }

    /// A run ends at this time, whether or not the nodes have caught up.
    pub fn deadline(&self) -> Micros {
        self.script_end().max(self.settled())
    }

    fn settled(&self) -> Micros {
        self.time_of(self.scenario.slots as f64) + time::from_ms(self.scenario.settle_s * 1000.0)
    }

    fn script_end(&self) -> Micros {
        let spread =
            self.scenario.consensus.as_ref().map_or(0, |it| time::from_ms(it.open_spread_ms));
        let answered = self.slots.iter().map(|slot| self.sent_by(slot) + spread + ANSWER_TIME);
        answered.chain(self.roots.last().map(|&(at, _)| at + ON_TIME)).max().unwrap_or(0)
    }

    /// Whether `fault` is still in force at the deadline.
    pub fn outlasts_run(&self, fault: &ScriptedFault) -> bool {
        fault.reach().until >= self.deadline()
    }

    /// Whether `node` is honest throughout and up at the end, and so must hold the whole chain.
    pub fn must_catch_up(&self, node: usize) -> bool {
        let excuses = |fault: &ScriptedFault| {
            fault.kind.is_dishonest() || (fault.kind.disables_node() && self.outlasts_run(fault))
        };
        !self.faults_of(node).any(|(_, fault)| excuses(fault))
            && !self.cuts_everyone_off(Span::new(self.deadline() - 1, self.deadline()))
            && !self.slots.iter().any(|slot| slot.leader == node && slot.cheat.is_some())
    }

    /// The bytes of all blocks that one node stores.
    pub fn stored_bytes(&self) -> u64 {
        let blocks = self.slots.iter().map(|slot| (slot.len * slot.versions.len()) as u64);
        // The sets' headers and the index add about a twentieth.
        blocks.sum::<u64>() * 21 / 20
    }

    /// The mean rate at which the nodes of `host` store them together.
    pub fn stored_bytes_per_second(&self, host: usize) -> u64 {
        let millis = self.scenario.slots * u64::from(self.scenario.slot_ms);
        self.stored_bytes() * 1000 / millis * self.world.nodes_on(host).count() as u64
    }

    /// The age of its root at which a node stops being current.
    pub fn max_root_age(&self) -> Micros {
        let slot_len = std::time::Duration::from_millis(self.scenario.slot_ms.into());
        kestrel_protocol::default_max_root_age(slot_len).as_micros() as Micros
    }

    /// The nodes that must say at the end that they are ready: those that must catch up, whoever else is up.
    pub fn must_end_ready(&self) -> Vec<usize> {
        (0..self.world.nodes.len()).filter(|&it| self.must_catch_up(it)).collect()
    }

    /// The faults that pick `node`, each with its index in [`faults`](Self::faults).
    pub fn faults_of(&self, node: usize) -> impl Iterator<Item = (usize, &ScriptedFault)> {
        self.faults.iter().enumerate().filter(move |(_, fault)| fault.picks(node))
    }

    /// Whether another host's script is for the same run. Only the paths of the scenario's files
    /// may differ.
    pub fn is_same_run(&self, other: &Self) -> bool {
        (&self.settings, &self.world, &self.faults, &self.slots, &self.roots)
            == (&other.settings, &other.world, &other.faults, &other.slots, &other.roots)
            && self.epochs == other.epochs
    }
}
