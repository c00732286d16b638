//! The stand-in consensus at one simulated node: it makes the plan's calls, reads blocks back, and
//! notes all of it for the checker.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::{Event, Protocol, StoreReader, Time};
use kestrel_scenario::record::{Occasion, What};
use kestrel_scenario::script::PlannedSlot;
use kestrel_scenario::time::{MILLI, Micros, NEVER};
use kestrel_shred::{BlockRef, EquivocationProof, Slot};

use crate::context::Stage;
use crate::probe;
use crate::store::Store;

/// How long the client waits for an epoch to be stored before it gives the epoch again.
const EPOCH_RETRY: Micros = 500 * MILLI;

/// Something for the record.
pub(crate) enum Note {
    Plain(What),
    Equivocation(EquivocationProof),
}

enum Call {
    /// Gives the node this one of the plan's epochs, unless it has it by then.
    AddEpoch(usize),
    SetRoot(BlockRef),
    Begin(Slot, Option<BlockRef>),
    Append(Slot, Bytes),
    Finish(Slot),
}

pub(crate) struct Client {
    stage: Arc<Stage>,
    /// In order of time. They wait while the node is paused or busy.
    calls: VecDeque<(Micros, Call)>,
    completed: BTreeSet<BlockRef>,
    /// The numbers of the latest epoch that this process has, and of the latest that it is to have.
    epoch_held: usize,
    epoch_due: usize,
    /// A root that is kept back until the node has the root's epoch.
    waiting_root: Option<BlockRef>,
    /// The usurped slots whose blocks or proofs this client has already found in the store.
    found_usurped: BTreeSet<Slot>,
    pub notes: Vec<(Micros, Note)>,
}

impl Client {
    pub fn new(stage: Arc<Stage>) -> Self {
        Self {
            stage,
            calls: VecDeque::new(),
            completed: BTreeSet::new(),
            epoch_held: 0,
            epoch_due: 0,
            waiting_root: None,
            found_usurped: BTreeSet::new(),
            notes: Vec::new(),
        }
    }

    pub fn note(&mut self, at: Micros, what: What) {
        self.notes.push((at, Note::Plain(what)));
    }

    /// A new process answers, and has the epochs up to the number `epoch_held` from its disk.
    pub fn connect(&mut self, now: Micros, epoch_held: usize) {
        self.note(now, What::Up);
        (self.epoch_held, self.epoch_due) = (epoch_held, epoch_held);
        for epoch in 1..=epoch_held {
            self.note(
                now,
                What::EpochAdded { first_slot: self.stage.plan.epochs[epoch].first_slot },
            );
        }
    }

    /// Gives the node the epochs up to the number `last`, each once the one before it is stored.
    pub fn add_epochs(&mut self, now: Micros, last: usize) {
        let was_idle = self.epoch_held >= self.epoch_due;
        self.epoch_due = self.epoch_due.max(last);
        if was_idle {
            self.add_next_epoch(now);
        }
    }

    fn add_next_epoch(&mut self, at: Micros) {
        if self.epoch_held < self.epoch_due {
            self.schedule(at, Call::AddEpoch(self.epoch_held + 1));
        }
    }

    fn epoch_added(&mut self, at: Micros, first_slot: Slot) {
        let epoch = self.stage.plan.epoch_number(first_slot);
        if epoch > self.epoch_held {
            self.note(at, What::EpochAdded { first_slot });
            self.epoch_held = epoch;
            self.add_next_epoch(at);
            if let Some(root) = self.waiting_root.take() {
                self.set_root(at, root);
            }
        }
    }

    pub fn set_root(&mut self, now: Micros, root: BlockRef) {
        if self.stage.plan.epoch_number(root.slot) > self.epoch_held {
            self.waiting_root = Some(root);
            return;
        }
        self.note(now, What::SetRoot { root });
        self.schedule(now, Call::SetRoot(root));
    }

    /// Hands the node its block, piece by piece.
    pub fn publish(&mut self, now: Micros, planned: &PlannedSlot) {
        let (plan, slot) = (self.stage.plan.clone(), planned.slot);
        self.note(now, What::Publish { slot, parent: planned.parent, len: planned.len as u64 });
        self.schedule(now, Call::Begin(slot, planned.parent));
        let bytes = plan.contents(planned, planned.finalized);
        for (at, range) in plan.feed(planned) {
            self.schedule(at.max(now), Call::Append(slot, bytes.slice(range)));
        }
        self.schedule(plan.last_byte_at(planned).max(now), Call::Finish(slot));
    }

    fn schedule(&mut self, at: Micros, call: Call) {
        self.calls.insert(self.calls.partition_point(|&(due, _)| due <= at), (at, call));
    }

    /// The node's process is gone, and its calls with it.
    pub fn hang_up(&mut self) {
        self.calls.clear();
        self.waiting_root = None;
    }

    pub fn next_deadline(&self) -> Micros {
        self.calls.front().map_or(NEVER, |&(at, _)| at)
    }

    /// Makes the calls that are due, and says how many bytes it handed over.
    pub fn call(&mut self, now: Micros, clock: Time, protocol: &mut Protocol) -> usize {
        let mut handed = 0;
        while let Some((_, call)) = self.calls.pop_front_if(|(at, _)| *at <= now) {
            let (slot, result) = match call {
                Call::AddEpoch(epoch) => {
                    if epoch > self.epoch_held {
                        self.give_epoch(now, clock, protocol, epoch);
                    }
                    continue;
                }
                Call::SetRoot(root) => {
                    if protocol.set_root(clock, root).is_err() {
                        self.note(now, What::RootRefused { root });
                    }
                    continue;
                }
                Call::Begin(slot, parent) => (slot, protocol.begin_block(clock, slot, parent)),
                Call::Append(slot, bytes) => {
                    handed += bytes.len();
                    (slot, protocol.append_block(clock, slot, bytes))
                }
                Call::Finish(slot) => (slot, protocol.finish_block(clock, slot)),
            };
            if let Err(error) = result {
                self.give_up(now, slot, error.to_string());
            }
        }
        handed
    }

    fn give_epoch(&mut self, now: Micros, clock: Time, protocol: &mut Protocol, epoch: usize) {
        let spec = self.stage.plan.offline_epoch(epoch);
        let first_slot = spec.first_slot;
        self.note(now, What::AddEpoch { first_slot });
        if let Err(error) = protocol.add_epoch(clock, spec) {
            self.note(now, What::EpochRefused { first_slot, error: error.to_string() });
        }
        self.schedule(now + EPOCH_RETRY, Call::AddEpoch(epoch));
    }

    /// Asks the node where it stands, and looks for what it should have dropped by now.
    pub fn probe(&mut self, now: Micros, clock: Time, protocol: &Protocol, store: &mut Store) {
        let plan = self.stage.plan.clone();
        probe::ask(&plan, now, clock, protocol, store)
            .into_iter()
            .for_each(|what| self.note(now, what));
        for usurped in &plan.usurped {
            let slot = usurped.slot;
            if plan.epoch_number(slot) > self.epoch_held || self.found_usurped.contains(&slot) {
                continue;
            }
            let usurper = plan.test_key(usurped.leader).public();
            let proof = store.proof(slot).filter(|it| it.verify(plan.cluster, &usurper).is_ok());
            let kept = usurped.versions.iter().map(|it| it.block).find(|&it| store.holds(it));
            if proof.is_some() || kept.is_some() {
                self.found_usurped.insert(slot);
            }
            self.notes.extend(proof.map(|proof| (now, Note::Equivocation(proof))));
            kept.into_iter().for_each(|block| self.read(now, block, Occasion::Usurped, store));
        }
    }

    fn give_up(&mut self, at: Micros, slot: Slot, error: String) {
        let of_slot =
            |call: &Call| matches!(call, Call::Append(s, _) | Call::Finish(s) if *s == slot);
        self.calls.retain(|(_, call)| !of_slot(call));
        self.note(at, What::PublishFailed { slot, error });
    }

    pub fn hear(&mut self, at: Micros, event: Event, store: &mut Store) {
        let what = match event {
            Event::Complete { info, repaired, later_wave } => {
                let (block, parent, len) = (info.block, info.parent, info.len.into());
                self.note(at, What::Complete { block, parent, len, repaired, later_wave });
                self.completed.insert(block);
                return self.read(at, block, Occasion::Completed, store);
            }
            Event::Equivocation(proof) => return self.notes.push((at, Note::Equivocation(proof))),
            Event::PublishFailed(slot, error) => return self.give_up(at, slot, error.to_string()),
            Event::Voided(block) => {
                self.completed.remove(&block);
                What::Voided { block }
            }
            Event::ProofVoided(slot) => What::ProofVoided { slot },
            Event::EpochAdded(first_slot) => return self.epoch_added(at, first_slot),
            Event::SetAvailable { .. } | Event::NotReady(_) | Event::DiskRecovered => return,
            Event::Connected(block) => What::Connected { block },
            Event::Missing(slot) => What::Missing { slot },
            Event::Invalid(slot) => What::Invalid { slot },
            Event::Rooted(root) => What::Rooted { root },
            Event::RootRefused(root) => What::RootRefused { root },
            Event::Pruned(block) => What::Pruned { block },
            Event::Sent(block) => What::Sent { slot: block.slot },
            Event::Ready => What::Ready,
            Event::DiskFault => What::DiskFault,
        };
        self.note(at, what);
    }

    /// A subscription that resumes is told of the stored proofs. One may be news, if the node was
    /// killed between storing it and saying so.
    pub fn resubscribe(&mut self, at: Micros, store: &mut Store) {
        for proof in self.stage.plan.slots.iter().filter_map(|planned| store.proof(planned.slot)) {
            let tells = |(_, note): &(_, Note)| matches!(note, Note::Equivocation(told) if told.slot() == proof.slot());
            if !self.notes.iter().any(tells) {
                self.notes.push((at, Note::Equivocation(proof)));
            }
        }
    }

    /// The node is back on a kept disk: reads every block of the chain that it had completed.
    /// As from a real node, it is replayed the stored proofs, which a crash may have left untold.
    pub fn read_after_restart(&mut self, at: Micros, store: &mut Store) {
        let proofs = self.stage.plan.slots.iter().filter_map(|slot| store.proof(slot.slot));
        self.notes.extend(proofs.map(|proof| (at, Note::Equivocation(proof))));
        let mut completed = self.stage.plan.chain.clone();
        completed.retain(|block| self.completed.contains(block));
        completed.into_iter().for_each(|block| self.read(at, block, Occasion::Restarted, store));
    }

    /// The node is back on a disk that owes nothing for what it completed before.
    pub fn forget_completed(&mut self) {
        self.completed.clear();
    }

    pub fn read_chain(&mut self, at: Micros, store: &mut Store) {
        for block in self.stage.plan.chain.clone() {
            self.read(at, block, Occasion::Final, store);
        }
    }

    fn read(&mut self, at: Micros, block: BlockRef, occasion: Occasion, store: &mut Store) {
        let hash = store.read(block).map(|pieces| self.stage.memo.digest(&pieces));
        self.note(at, What::Read { block, hash, occasion });
    }
}
