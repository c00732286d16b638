//! The graph of certified blocks, and the rule that orders it. Nothing here knows of the network.
//!
//! Each even round has an *anchor*: the block of one lane, in turn. An anchor is final once more blocks of the next
//! round refer to it than there are faulty validators. Every block of a later round then descends from it. So a
//! validator that missed the decision finds that anchor behind the next one, and orders it first.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_node::BlockId;

use crate::{FAULTY, QUORUM, VALIDATORS};

/// A valid block, all of whose references are in the graph.
pub struct Vertex {
    pub lane: usize,
    /// How many blocks its lane has, up to and including this one.
    pub height: u64,
    round: usize,
    references: BTreeSet<BlockId>,
}

#[derive(Default)]
pub struct Dag {
    vertices: BTreeMap<BlockId, Vertex>,
    /// By round, and then by lane.
    rounds: BTreeMap<usize, BTreeMap<usize, BlockId>>,
    ordered: BTreeSet<BlockId>,
    /// The anchors of earlier rounds have been ordered or skipped.
    undecided: usize,
    /// Each lane's last certified block.
    pub tips: [Option<BlockId>; VALIDATORS],
    /// Each lane's last ordered block.
    pub cut: [Option<BlockId>; VALIDATORS],
}

impl Dag {
    pub fn has(&self, id: &BlockId) -> bool {
        self.vertices.contains_key(id)
    }

    pub fn height(&self, block: Option<BlockId>) -> u64 {
        block.map_or(0, |id| self.vertices[&id].height)
    }

    /// Checks a block. Unless it refers to nothing, it must refer to its parent and to a quorum of the round before its own.
    pub fn vertex(
        &self,
        lane: usize,
        parent: Option<BlockId>,
        references: BTreeSet<BlockId>,
    ) -> Option<Vertex> {
        let rounds = references.iter().map(|id| Some(self.vertices.get(id)?.round + 1));
        let rounds: Vec<_> = rounds.collect::<Option<_>>()?;
        let round = rounds.iter().copied().max().unwrap_or(0);
        let has_quorum = round == 0 || rounds.iter().filter(|&&it| it == round).count() >= QUORUM;
        let is_valid = has_quorum && parent.is_none_or(|it| references.contains(&it));
        is_valid.then(|| Vertex { lane, height: self.height(parent) + 1, round, references })
    }

    /// What the next block of `lane` refers to, or `None` while the round of its last block lacks a quorum.
    pub fn next_references(&self, lane: usize) -> Option<BTreeSet<BlockId>> {
        let full = self.rounds.values().rfind(|round| round.len() >= QUORUM);
        let references =
            full.into_iter().flat_map(|it| it.values().copied()).chain(self.tips[lane]);
        Some(self.vertex(lane, self.tips[lane], references.collect())?.references)
    }

    /// Adds a certified block, and returns the blocks that this makes final, in order.
    pub fn insert(&mut self, id: BlockId, vertex: Vertex) -> Vec<BlockId> {
        let round = vertex.round;
        self.tips[vertex.lane] = Some(id);
        self.rounds.entry(round).or_default().insert(vertex.lane, id);
        self.vertices.insert(id, vertex);

        let Some(mut anchor) = round.checked_sub(1).and_then(|it| self.open_anchor(it)) else {
            return Vec::new();
        };
        let supports = |id: &&BlockId| self.vertices[id].references.contains(&anchor);
        if self.rounds[&round].values().filter(supports).count() <= FAULTY {
            return Vec::new();
        }
        let mut anchors = vec![anchor];
        for earlier in (self.undecided..round - 1).rev().filter_map(|it| self.open_anchor(it)) {
            if self.unordered_past(anchor).iter().any(|it| it.1 == earlier) {
                anchor = earlier;
                anchors.push(anchor);
            }
        }
        self.undecided = round;
        let mut order = Vec::new();
        for anchor in anchors.into_iter().rev() {
            for (_, id) in self.unordered_past(anchor) {
                self.ordered.insert(id);
                self.cut[self.vertices[&id].lane] = Some(id);
                order.push(id);
            }
        }
        order
    }

    fn open_anchor(&self, round: usize) -> Option<BlockId> {
        let block = self.rounds.get(&round)?.get(&(round / 2 % VALIDATORS))?;
        (round.is_multiple_of(2) && round >= self.undecided).then_some(*block)
    }

    /// `block` and all that it descends from, by round, but for those that are ordered already.
    fn unordered_past(&self, block: BlockId) -> BTreeSet<(usize, BlockId)> {
        let (mut past, mut unvisited) = (BTreeSet::new(), vec![block]);
        while let Some(id) = unvisited.pop() {
            let vertex = &self.vertices[&id];
            if !self.ordered.contains(&id) && past.insert((vertex.round, id)) {
                unvisited.extend(&vertex.references);
            }
        }
        past
    }
}
