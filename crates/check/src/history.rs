//! A record sorted by node, with the times at which faults touched each one.

use std::collections::BTreeMap;

use kestrel_scenario::record::{Counters, MachineTime, Record, RecordEvent, Stages};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{RESTART_TIME, Script, ScriptedFault, ScriptedSlot};
use kestrel_scenario::time::{MILLI, Micros, NEVER, Span};
use kestrel_shred::{BlockRef, PublicKey, Slot};

/// The one-way time up to which a path that a fault has made longer is still covered by the promises.
const LONGEST_HEALTHY_PATH: Micros = 200 * MILLI;

/// A record that has been indexed by node and by slot.
pub(crate) struct Run<'a> {
    pub record: &'a Record,
    pub script: &'a Script,
    pub nodes: Vec<History<'a>>,
    /// Each node's public key.
    pub keys: Vec<PublicKey>,
}

/// All that happened to one node.
#[derive(Default)]
pub(crate) struct History<'a> {
    /// The node's entries, in order of true time.
    pub entries: Vec<(Micros, &'a RecordEvent)>,
    pub touches: Vec<Touch>,
    pub counters: Counters,
    pub machine: Option<&'a MachineTime>,
    slots: BTreeMap<Slot, SlotEvents>,
}

/// The time during which one fault *touched* one node, that is, was in force on it.
#[derive(Clone, Copy)]
pub(crate) struct Touch {
    pub kind: FaultKind,
    pub span: Span,
    /// For a crash, when the next process was started, if one was.
    pub restarted: Option<Micros>,
    /// Whether it only makes the node's paths longer, and no longer than healthy ones may be. That excuses nothing.
    is_change_of_route: bool,
}

/// When a node first reported each kind of event for one slot.
#[derive(Default)]
pub(crate) struct SlotEvents {
    pub completions: Vec<Completion>,
    /// Each version that the node reported connected, and when.
    pub connections: Vec<(Micros, BlockRef)>,
    /// When the node's client opened the slot, if slots follow consensus.
    pub opened: Option<Micros>,
    pub missing: Option<Micros>,
    pub invalid: Option<Micros>,
    pub began_signing: Option<Micros>,
    pub sent: Option<Micros>,
    pub cheated: Option<Micros>,
    pub proved_equivocation: Option<Micros>,
    /// The shreds for each set and the sizes of the zones, if the node led the slot.
    pub first_wave: Option<(usize, Vec<usize>)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Completion {
    pub at: Micros,
    pub block: BlockRef,
    pub repaired: bool,
    pub later_wave: bool,
    pub stages: Option<Stages>,
}

impl<'a> Run<'a> {
    pub fn new(record: &'a Record) -> Self {
        let script = &*record.script;
        let mut nodes: Vec<History> =
            script.world.nodes.iter().map(|_| History::default()).collect();
        for part in &record.parts {
            for entry in &part.entries {
                if let Some(history) = nodes.get_mut(entry.node) {
                    history.entries.push((entry.at - part.clock_offset.unwrap_or(0), &entry.event));
                }
            }
        }
        for (node, history) in nodes.iter_mut().enumerate() {
            history.entries.sort_by_key(|&(at, _)| at);
            history.touches = script
                .faults_of(node)
                .map(|(index, fault)| history.touch(script, node, index, fault))
                .collect();
            history.index(script);
        }
        let keys = (0..nodes.len()).map(|node| script.test_key(node).public()).collect();
        Self { record, script, nodes, keys }
    }

    /// Whether the leader of `slot` finished sending everything that the script had it send.
    pub fn was_sent(&self, slot: &ScriptedSlot) -> bool {
        let in_slot = self.nodes[slot.leader].in_slot(slot.slot);
        in_slot.sent.or(in_slot.cheated).is_some()
    }

    /// Each node's number and history.
    pub fn histories(&self) -> impl Iterator<Item = (usize, &History<'a>)> {
        self.nodes.iter().enumerate()
    }
}

impl History<'_> {
    /// When the promises' times start to count at this node, for something of `slot` that was
    /// `sent` then. If slots follow consensus, that is no earlier than the node's own opening.
    pub fn timed_from(&self, slot: Slot, sent: Micros) -> Micros {
        self.in_slot(slot).opened.map_or(sent, |opened| opened.max(sent))
    }

    fn index(&mut self, script: &Script) {
        for &(at, event) in &self.entries {
            let first = match *event {
                // A node whose clock is ahead may call a slot missing before it has begun. That is
                // no answer for the slot, and is not held against the node when the block comes.
                RecordEvent::Missing { slot }
                    if at < script.span_of(slot).from && self.has_wrong_clock(at) =>
                {
                    continue;
                }
                RecordEvent::Missing { slot } => &mut self.slots.entry(slot).or_default().missing,
                RecordEvent::OpenSlot { slot } => &mut self.slots.entry(slot).or_default().opened,
                RecordEvent::Invalid { slot } => &mut self.slots.entry(slot).or_default().invalid,
                RecordEvent::Signed { slot } => {
                    &mut self.slots.entry(slot).or_default().began_signing
                }
                RecordEvent::Sent { slot } => &mut self.slots.entry(slot).or_default().sent,
                RecordEvent::Cheated { slot } => &mut self.slots.entry(slot).or_default().cheated,
                RecordEvent::Equivocation { slot, .. } => {
                    &mut self.slots.entry(slot).or_default().proved_equivocation
                }
                RecordEvent::FirstWave { slot, shreds_per_set, ref zone_sizes } => {
                    let in_slot = self.slots.entry(slot).or_default();
                    in_slot.first_wave = Some((shreds_per_set, zone_sizes.clone()));
                    continue;
                }
                RecordEvent::Complete { block, repaired, later_wave, stages, .. } => {
                    let in_slot = self.slots.entry(block.slot).or_default();
                    in_slot.completions.push(Completion {
                        at,
                        block,
                        repaired,
                        later_wave,
                        stages,
                    });
                    continue;
                }
                RecordEvent::Connected { block } => {
                    self.slots.entry(block.slot).or_default().connections.push((at, block));
                    continue;
                }
                RecordEvent::Counters(ref counters) => {
                    self.counters += counters;
                    continue;
                }
                RecordEvent::Machine(ref time) => {
                    self.machine = Some(time);
                    continue;
                }
                _ => continue,
            };
            first.get_or_insert(at);
        }
    }

    /// Works out how long `fault` touched this node. A fault ends when the record says so, and a
    /// crash ends when the API answers again. If the fault kept an epoch from the node, it lasts
    /// until that epoch is stored. If the runner or the node is slow about any of these, the node
    /// is still excused for no longer than a restart may take.
    fn touch(&self, script: &Script, node: usize, index: usize, fault: &ScriptedFault) -> Touch {
        let (kind, reach) = (fault.kind, fault.reach());
        let is_crash = matches!(kind, FaultKind::Crash { .. });
        let (lifted, latest) = match fault.external_margin {
            None => {
                let lifted = self.first(reach.from, &RecordEvent::FaultEnded { fault: index });
                (lifted, (fault.span.until + RESTART_TIME).min(NEVER))
            }
            Some(margin) if is_crash => {
                let soonest = (fault.span.until - margin).max(reach.from).max(0);
                (self.first(soonest, &RecordEvent::Up), reach.until)
            }
            Some(_) => (None, reach.until),
        };
        let over =
            if is_crash { lifted.and_then(|at| self.first(at, &RecordEvent::Up)) } else { lifted };
        let over = over.and_then(|at| {
            let given =
                script.epoch_to_give(node, fault.span.until).filter(|_| kind.disables_node());
            let first_slot = given.map(|epoch| script.epochs[epoch].first_slot);
            let is_unknown =
                |&slot: &Slot| !self.knows_epoch_of(script, script.lanes().first_place(slot), at);
            match first_slot.filter(is_unknown) {
                Some(first_slot) => self.first(at, &RecordEvent::EpochAdded { first_slot }),
                None => Some(at),
            }
        });
        let span = Span::new(reach.from, over.unwrap_or(NEVER).min(latest));
        let is_change_of_route =
            kind.only_delays() && script.longest_path(node, reach) <= LONGEST_HEALTHY_PATH;
        Touch { kind, span, restarted: lifted.filter(|_| is_crash), is_change_of_route }
    }

    /// The entries at or after `from`.
    pub fn since(&self, from: Micros) -> &[(Micros, &RecordEvent)] {
        &self.entries[self.entries.partition_point(|&(at, _)| at < from)..]
    }

    /// When `event` first happened, at or after `from`.
    pub fn first(&self, from: Micros, event: &RecordEvent) -> Option<Micros> {
        self.since(from).iter().find(|(_, entry)| *entry == event).map(|&(at, _)| at)
    }

    pub fn in_slot(&self, slot: Slot) -> &SlotEvents {
        static NOTHING: SlotEvents = SlotEvents {
            completions: Vec::new(),
            connections: Vec::new(),
            opened: None,
            missing: None,
            invalid: None,
            began_signing: None,
            sent: None,
            cheated: None,
            proved_equivocation: None,
            first_wave: None,
        };
        self.slots.get(&slot).unwrap_or(&NOTHING)
    }

    /// The node's first completion of `block`.
    pub fn completion(&self, block: BlockRef) -> Option<Completion> {
        self.in_slot(block.slot).completions.iter().copied().find(|it| it.block == block)
    }

    /// When the node first reported `block` connected.
    pub fn connected_at(&self, block: BlockRef) -> Option<Micros> {
        let mut connections = self.in_slot(block.slot).connections.iter();
        connections.find(|&&(_, connected)| connected == block).map(|&(at, _)| at)
    }

    /// Whether the process that was running at `at` had the epoch that governs `slot`.
    pub fn knows_epoch_of(&self, script: &Script, slot: Slot, at: Micros) -> bool {
        self.knew_epoch_before(
            script,
            slot,
            self.entries.partition_point(|&(noted, _)| noted <= at),
        )
    }

    /// The same, for the moment just before the entry with this index.
    fn knew_epoch_before(&self, script: &Script, slot: Slot, entry: usize) -> bool {
        let first_slot = script.epochs[script.epoch_number(slot)].first_slot;
        let so_far = &self.entries[..entry];
        let mut this_life = so_far.iter().rev().take_while(|(_, event)| **event != RecordEvent::Up);
        first_slot == Slot(0)
            || this_life.any(|(_, event)| **event == RecordEvent::EpochAdded { first_slot })
    }

    /// Whether the node was touched during `span` by a fault for whose kind `counts` is true.
    pub fn touched_by(&self, span: Span, counts: impl Fn(FaultKind) -> bool) -> bool {
        self.touches.iter().any(|touch| touch.span.overlaps(span) && counts(touch.kind))
    }

    pub fn has_wrong_clock(&self, at: Micros) -> bool {
        self.touched_by(Span::new(at, at + 1), FaultKind::steps_clock)
    }

    /// Whether no fault excuses the node during `span`.
    pub fn untouched(&self, span: Span) -> bool {
        self.touches.iter().all(|touch| touch.is_change_of_route || !touch.span.overlaps(span))
    }
}
