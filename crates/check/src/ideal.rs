//! The record of a made-up run in which every node does all that it should, for tests to spoil.

use std::sync::Arc;

use kestrel_scenario::record::{Counters, Mode, Occasion, Record, Recorder, What};
use kestrel_scenario::scenario::{FaultKind, Scenario};
use kestrel_scenario::script::{Cue, Plan, PlannedSlot};
use kestrel_scenario::time::{MILLI, Micros, SECOND, Span};
use kestrel_shred::{BlockRef, EquivocationProof, Shred};

/// How long after its slot's end a leader sends the last shred.
pub const SENDING: Micros = 10 * MILLI;

pub fn plan(scenario: &str, hosts: usize) -> Arc<Plan> {
    Arc::new(Plan::new(Scenario::parse(scenario).unwrap(), hosts).unwrap())
}

pub fn record(scenario: &str) -> Record {
    let plan = plan(scenario, 1);
    act(&plan, 0, Recorder::new(Mode::Sim, plan.clone(), 0)).finish(plan.deadline()).unwrap()
}

/// Notes all that happens on one host.
pub fn act(plan: &Plan, host: usize, mut recorder: Recorder) -> Recorder {
    for node in plan.world.nodes_on(host) {
        let mut actor = Actor { plan, node, recorder: &mut recorder, completed: Vec::new() };
        actor.note(-SECOND, What::Up);
        plan.slots.iter().for_each(|slot| actor.receive(slot));
        plan.agenda(node).into_iter().for_each(|(at, cue)| actor.follow(at, cue));
        actor.finish();
    }
    recorder
}

/// A valid proof against the leader of `slot`, honest or not.
pub fn proof(plan: &Plan, slot: &PlannedSlot) -> Vec<u8> {
    let [first, second] = [b"one", b"two"].map(|data| plan.shredder(slot).next_set(data).shred(0));
    let [first, second] = [first, second].map(|shred| Shred::parse(shred.as_bytes()).unwrap());
    EquivocationProof::new(first, second).unwrap().to_bytes()
}

struct Actor<'a> {
    plan: &'a Plan,
    node: usize,
    recorder: &'a mut Recorder,
    completed: Vec<(Micros, BlockRef)>,
}

impl Actor<'_> {
    fn note(&mut self, at: Micros, what: What) {
        self.recorder.note(at, self.node, what);
    }

    fn read(&mut self, at: Micros, block: BlockRef, occasion: Occasion) {
        let hash = self.plan.version(block).map(|version| version.digest);
        self.note(at, What::Read { block, hash, occasion });
    }

    fn is_disabled(&self, node: usize, span: Span) -> bool {
        let mut faults = self.plan.faults_of(node);
        faults.any(|(_, fault)| fault.kind.disables_node() && fault.span.overlaps(span))
    }

    fn receive(&mut self, slot: &PlannedSlot) {
        let (plan, block) = (self.plan, slot.block());
        let span = plan.span_of(slot.slot);
        let at = span.until + SENDING + 2 * plan.world.one_way(slot.leader, self.node);
        if slot.equivocation().is_some() {
            self.recorder.equivocation(at, self.node, slot.slot, &proof(plan, slot));
        }
        let away = self.is_disabled(self.node, Span::new(span.from, at));
        if slot.is_broken() || away || self.is_disabled(slot.leader, span) {
            return self.note(span.until + 2 * SECOND, What::Missing { slot: slot.slot });
        }
        let (parent, len) = (slot.parent, slot.len as u64);
        self.note(at, What::Complete { block, parent, len, repaired: false, later_wave: false });
        self.note(at, What::Connected { block });
        self.read(at + MILLI, block, Occasion::Completed);
        self.completed.push((at, block));
    }

    fn follow(&mut self, at: Micros, cue: Cue) {
        match cue {
            Cue::BeginFault(fault) => self.note(at, What::FaultBegan { fault }),
            Cue::EndFault(fault) => {
                self.note(at, What::FaultEnded { fault });
                if let FaultKind::Crash { .. } = self.plan.faults[fault].kind {
                    self.restart(at + 100 * MILLI);
                }
            }
            Cue::AddEpochs(last) => {
                for epoch in &self.plan.epochs[1..=last] {
                    self.note(at, What::EpochAdded { first_slot: epoch.first_slot });
                }
            }
            Cue::SetRoot(root) => {
                self.note(at, What::SetRoot { root });
                self.note(at + MILLI, What::Rooted { root });
            }
            Cue::Publish(slot) => {
                let cheats = self.plan.slots[slot.0 as usize].cheat.is_some();
                let what = if cheats { What::Cheated { slot } } else { What::Sent { slot } };
                self.note(self.plan.span_of(slot).until + SENDING, what);
            }
        }
    }

    fn restart(&mut self, at: Micros) {
        self.note(at, What::Up);
        self.note(at, What::Ready);
        for (_, block) in self.completed.clone().into_iter().filter(|&(done, _)| done < at) {
            self.read(at, block, Occasion::Restarted);
        }
    }

    fn finish(&mut self) {
        let end = self.plan.deadline();
        for &block in &self.plan.chain {
            self.read(end, block, Occasion::Final);
        }
        self.note(end, What::Status { ready: true, tip: self.plan.chain.last().copied() });
        let bytes: u64 = self.plan.slots.iter().map(|slot| slot.len as u64).sum();
        let counters = Counters {
            bytes_sent: bytes * if self.node == 0 { 10 } else { 2 },
            bytes_addressed: bytes * 3,
            link_packets: 100,
            link_losses: 15,
            ..Counters::default()
        };
        self.note(end, What::Counters(counters));
    }
}
