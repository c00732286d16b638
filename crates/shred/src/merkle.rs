//! The Merkle tree over a set's payloads. It is padded to a power of two with leaves that are all
//! zeros. A node is the hash of the first [`NODE_BYTES`] of each of its children, so a path holds
//! only those. The Merkle root is never sent, and is kept whole.

use crate::hash::{self, Hash, LANES, padded};

/// How much of a hash its parent covers: a collision takes 2^112 work.
pub(crate) const NODE_BYTES: usize = 28;

/// A node of the tree, as its parent covers it and as a path holds it.
pub(crate) type Node = [u8; NODE_BYTES];

fn truncated(hash: &Hash) -> &Node {
    hash.first_chunk().expect("a node is shorter than a hash")
}

/// What is hashed to give the parent of two nodes.
fn joined(left: &Node, right: &Node) -> [u8; 64] {
    padded(&[left, right])
}

/// The length of each Merkle path in a tree with this many leaves.
pub(crate) const fn depth(leaves: usize) -> usize {
    leaves.next_power_of_two().ilog2() as usize
}

pub(crate) struct Tree {
    /// The tree's levels, from the leaves up to the Merkle root.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub(crate) fn new(mut leaves: Vec<Hash>) -> Self {
        leaves.resize(leaves.len().next_power_of_two(), Hash::default());
        let levels = std::iter::successors(Some(leaves), |level| {
            let pairs = level.as_chunks().0.iter();
            let pairs = Vec::from_iter(
                pairs.map(|[left, right]| joined(truncated(left), truncated(right))),
            );
            (!pairs.is_empty()).then(|| hash::NODE.hash_each(&pairs))
        });
        Self { levels: levels.collect() }
    }

    pub(crate) fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    pub(crate) fn leaf(&self, index: u8) -> Hash {
        self.levels[0][usize::from(index)]
    }

    /// The siblings on the way up from a leaf.
    pub(crate) fn path(&self, index: u8) -> impl Iterator<Item = &Node> {
        let below_root = &self.levels[..self.levels.len() - 1];
        let levels = below_root.iter().enumerate();
        levels.map(move |(height, level)| truncated(&level[(usize::from(index) >> height) ^ 1]))
    }
}

/// Computes the Merkle roots that `count` shreds imply. `reached` starts as their leaf hashes, and
/// `path_of` gives each one's index and path. All the paths are hashed a level at a time, so that
/// they can share SIMD passes.
pub(crate) fn roots<'a>(
    count: usize,
    mut reached: [Hash; LANES],
    path_of: impl Fn(usize) -> (u8, &'a [Node]),
) -> [Hash; LANES] {
    let mut pairs = [[0; 64]; LANES];
    for height in 0..(0..count).map(|lane| path_of(lane).1.len()).max().unwrap_or(0) {
        let climbing = || (0..count).filter(|&lane| height < path_of(lane).1.len());
        for lane in climbing() {
            let (index, path) = path_of(lane);
            let both = [truncated(&reached[lane]), &path[height]];
            let side = usize::from((index >> height) & 1);
            pairs[lane] = joined(both[side], both[1 - side]);
        }
        let parents = hash::NODE.hash_lanes(count, |lane| &pairs[lane]);
        climbing().for_each(|lane| reached[lane] = parents[lane]);
    }
    reached
}
