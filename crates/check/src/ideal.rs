//! Makes the record of an imaginary run in which every node behaves perfectly. Tests then damage
//! that record.

use std::sync::Arc;

use kestrel_scenario::record::{Counters, Mode, ReadReason, Record, RecordEvent, Recorder};
use kestrel_scenario::scenario::{FaultKind, Scenario};
use kestrel_scenario::script::{Cue, Script, ScriptedSlot};
use kestrel_scenario::time::{MILLI, Micros, SECOND, Span};
use kestrel_shred::{BlockRef, EquivocationProof, Shred};

/// How long after its slot's end a leader sends the last shred.
pub const SENDING: Micros = 10 * MILLI;

pub fn script(scenario: &str, hosts: usize) -> Arc<Script> {
    Arc::new(Script::new(Scenario::parse(scenario).unwrap(), hosts).unwrap())
}

pub fn record(scenario: &str) -> Record {
    let script = script(scenario, 1);
    act(&script, 0, Recorder::new(Mode::Sim, script.clone(), 0)).finish(script.deadline()).unwrap()
}

/// Records everything that happens on one host.
pub fn act(script: &Script, host: usize, mut recorder: Recorder) -> Recorder {
    for node in script.world.nodes_on(host) {
        let mut actor = Actor { script, node, recorder: &mut recorder, completed: Vec::new() };
        actor.note(-SECOND, RecordEvent::Up);
        script.slots.iter().for_each(|slot| actor.receive(slot));
        script.agenda(node).into_iter().for_each(|(at, cue)| actor.follow(at, cue));
        actor.finish();
    }
    recorder
}

/// A valid proof against the leader of `slot`, honest or not.
pub fn proof(script: &Script, slot: &ScriptedSlot) -> Vec<u8> {
    let [first, second] =
        [b"one", b"two"].map(|data| script.shredder(slot).next_set(data).shred(0));
    let [first, second] = [first, second].map(|shred| Shred::parse(shred.as_bytes()).unwrap());
    EquivocationProof::new(first, second).unwrap().to_bytes()
}

struct Actor<'a> {
    script: &'a Script,
    node: usize,
    recorder: &'a mut Recorder,
    completed: Vec<(Micros, BlockRef)>,
}

impl Actor<'_> {
    fn note(&mut self, at: Micros, event: RecordEvent) {
        self.recorder.note(at, self.node, event);
    }

    fn read(&mut self, at: Micros, block: BlockRef, occasion: ReadReason) {
        let hash = self.script.version(block).map(|version| version.digest);
        self.note(at, RecordEvent::Read { block, hash, occasion });
    }

    fn is_disabled(&self, node: usize, span: Span) -> bool {
        let mut faults = self.script.faults_of(node);
        faults.any(|(_, fault)| fault.kind.disables_node() && fault.span.overlaps(span))
    }

    fn receive(&mut self, slot: &ScriptedSlot) {
        let (script, block) = (self.script, slot.block());
        let span = script.span_of(slot.slot);
        let at = span.until + SENDING + 2 * script.world.one_way(slot.leader, self.node);
        if slot.equivocation().is_some() {
            self.recorder.equivocation(at, self.node, slot.slot, &proof(script, slot));
        }
        let away = self.is_disabled(self.node, Span::new(span.from, at));
        if slot.is_broken() || away || self.is_disabled(slot.leader, span) {
            return self.note(span.until + 2 * SECOND, RecordEvent::Missing { slot: slot.slot });
        }
        let (parent, len) = (slot.parent, slot.len as u64);
        let signer = script.test_key(slot.leader).public();
        self.note(
            at,
            RecordEvent::Complete {
                block,
                parent,
                len,
                signer,
                repaired: false,
                later_wave: false,
                stages: None,
            },
        );
        self.note(at, RecordEvent::Connected { block });
        self.read(at + MILLI, block, ReadReason::Completed);
        self.completed.push((at, block));
    }

    fn follow(&mut self, at: Micros, cue: Cue) {
        match cue {
            Cue::OpenSlots(slot) => self.note(at, RecordEvent::OpenSlot { slot }),
            Cue::BeginFault(fault) => self.note(at, RecordEvent::FaultBegan { fault }),
            Cue::EndFault(fault) => {
                self.note(at, RecordEvent::FaultEnded { fault });
                if let FaultKind::Crash { .. } = self.script.faults[fault].kind {
                    self.restart(at + 100 * MILLI);
                }
            }
            Cue::AddEpochs(last) => {
                for epoch in &self.script.epochs[1..=last] {
                    self.note(at, RecordEvent::EpochAdded { first_slot: epoch.first_slot });
                }
            }
            Cue::SetRoot(as_of) => {
                for root in self.script.cut_at(as_of).into_iter().flatten() {
                    self.note(at, RecordEvent::SetRoot { root });
                    self.note(at + MILLI, RecordEvent::Rooted { root });
                }
            }
            Cue::Publish(slot) => {
                let cheats = self.script.slot(slot).unwrap().cheat.is_some();
                let event =
                    if cheats { RecordEvent::Cheated { slot } } else { RecordEvent::Sent { slot } };
                self.note(self.script.span_of(slot).until + SENDING, event);
            }
        }
    }

    fn restart(&mut self, at: Micros) {
        self.note(at, RecordEvent::Up);
        self.note(at, RecordEvent::Ready);
        for (_, block) in self.completed.clone().into_iter().filter(|&(done, _)| done < at) {
            self.read(at, block, ReadReason::Restarted);
        }
    }

    fn finish(&mut self) {
        let end = self.script.deadline();
        for &block in &self.script.chain {
            self.read(end, block, ReadReason::Final);
        }
        for lane in self.script.lanes().iter() {
            let tip = self.script.root_at(end, lane);
            self.note(end, RecordEvent::Status { ready: true, current: true, lane, tip });
        }
        let verified = self.script.chain.len() as u64;
        self.note(end, RecordEvent::Signatures { verified, forged: Vec::new() });
        let bytes: u64 = self.script.slots.iter().map(|slot| slot.len as u64).sum();
        let counters = Counters {
            bytes_sent: bytes * if self.node == 0 { 10 } else { 2 },
            bytes_addressed: bytes * 3,
            link_packets: 100,
            control_packets: if self.node == 0 { 720 } else { 120 },
            link_losses: 15,
            ..Counters::default()
        };
        self.note(end, RecordEvent::Counters(counters));
    }
}
