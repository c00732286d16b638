//! The script as it is played by clients that react to their nodes.
//!
//! Such a client learns only during the run how long its block is, and which blocks were refused. So
//! the blocks, the chain and the roots are written anew as the run goes on, and the checker judges the
//! run by the result. The plan still says which leaders can be relied on, and when each root moves.

use std::sync::Arc;

use kestrel_shred::Slot;

use super::{Script, ScriptedSlot};
use crate::scenario::ClientKind;
use crate::time::Micros;

/// Something that a leader has done, and that consensus goes by.
#[derive(Clone, Debug)]
pub enum Deed {
    /// Its client has begun to publish this block.
    Offered(ScriptedSlot),
    /// It has signed the first set of its block, and so has not refused it.
    Signed(Slot),
}

/// A script that follows the run.
#[derive(Debug)]
pub struct Played {
    planned: Arc<Script>,
    script: Arc<Script>,
    /// How many of the planned moves of roots have passed.
    moves: usize,
}

impl Played {
    /// The start of a run. With scripted clients, the script stays as it is.
    pub fn new(planned: Arc<Script>) -> Self {
        if planned.scenario.blocks.client.is_scripted() {
            return Self { moves: planned.roots.len(), script: planned.clone(), planned };
        }
        let script = Script { chain: Vec::new(), roots: Vec::new(), ..Script::clone(&planned) };
        Self { planned, script: Arc::new(script), moves: 0 }
    }

    /// The script so far. Its chain ends with the blocks that leaders now build on.
    pub fn script(&self) -> &Arc<Script> {
        &self.script
    }

    /// Takes note of a deed. A signed block joins its lane's chain if it builds on the tip, unless the
    /// root was due to pass it first.
    pub fn note(&mut self, deed: Deed) {
        let (planned, script) = (&self.planned, Arc::make_mut(&mut self.script));
        match deed {
            Deed::Offered(block) => {
                let index = script.index_of(block.slot);
                script.slots[index] = block;
            }
            Deed::Signed(slot) => {
                let (index, lane) = (script.index_of(slot), script.lane_of(slot));
                let mut passed = planned.roots[..self.moves].iter().map(|(_, root)| root.slot);
                if planned.on_chain(planned.slots[index].block())
                    && passed.rfind(|&it| script.lane_of(it) == lane) < Some(slot)
                    && script.slots[index].parent == script.chain_of(lane).next_back()
                {
                    let block = script.slots[index].block();
                    script.chain.insert(script.chain.partition_point(|&it| it < block), block);
                }
            }
        }
    }

    /// Moves the roots that are due by `now`, each as far as planned, or to the chain's last block before that.
    pub fn advance_to(&mut self, now: Micros) {
        while let Some(&(at, limit)) = self.planned.roots.get(self.moves).filter(|it| it.0 <= now) {
            self.moves += 1;
            let script = Arc::make_mut(&mut self.script);
            let lane = script.lane_of(limit.slot);
            let root = script.chain_of(lane).rfind(|it| it.slot <= limit.slot);
            if root > script.root_at(at, lane) {
                script.roots.extend(root.map(|root| (at, root)));
            }
        }
    }
}

impl Script {
    /// The block that a reacting client makes in place of the `planned` one, if its node reports this capacity.
    pub fn block_to_offer(&self, planned: &ScriptedSlot, bytes_per_second: u64) -> ScriptedSlot {
        let advised = bytes_per_second.saturating_mul(self.scenario.slot_ms.into()) / 1_000;
        let len = match self.scenario.blocks.client {
            ClientKind::Heeding => advised.min(planned.len as u64) as usize,
            ClientKind::Heedless | ClientKind::Scripted => planned.len,
        };
        let parent = self.chain_of(self.lane_of(planned.slot)).rfind(|it| it.slot < planned.slot);
        let mut block = ScriptedSlot { len, parent, ..planned.clone() };
        block.versions = vec![self.identify(&block, 0)];
        block
    }

    /// How many bytes the client of an honest leader had for `slot`, before it heeded any advice.
    pub fn wanted_len(&self, slot: Slot) -> usize {
        self.draw_len(slot, None)
    }
}
