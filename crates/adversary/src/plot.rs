//! What a cheating leader starts from, and what it makes.

use kestrel_protocol::{Body, Cluster};
use kestrel_scenario::script::{Script, ScriptedSlot};
use kestrel_scenario::time::Micros;
use kestrel_shred::CodedSet;
use std::sync::Arc;

/// What to send, each with its time and its receiver.
pub(crate) type Sends = Vec<(Micros, usize, Body)>;

/// The slot in which a leader cheats, and what the leader knows of the run.
pub(crate) struct Plot {
    pub script: Arc<Script>,
    pub cluster: Arc<Cluster>,
    pub scripted: ScriptedSlot,
}

impl Plot {
    /// The sets that an honest leader would make of the block of `slot`.
    pub fn sets_of(&self, slot: &ScriptedSlot) -> Vec<CodedSet> {
        self.script.shredder(slot).sets(&self.script.contents(slot, slot.finalized)).collect()
    }

    /// The other members of the slot's epoch, by falling stake.
    pub fn others(&self) -> impl DoubleEndedIterator<Item = usize> {
        let members = self.cluster.epoch(self.scripted.slot).members().iter();
        members.map(|member| member.index.get()).filter(|&node| node != self.scripted.leader)
    }
}
