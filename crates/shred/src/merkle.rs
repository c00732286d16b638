//! The Merkle tree over a set's payloads. It is padded to a power of two with leaves that are all
//! zeros. A node is the hash of the first [`NODE_BYTES`] of each of its children, so a path holds
//! only those. The Merkle root is never sent, and is kept whole.

use crate::coding::Payload;
use crate::hash::{self, Hash, LANES, padded};

/// How much of a hash its parent covers: a collision takes 2^112 work.
pub(crate) const NODE_BYTES: usize = 28;

/// A node of the tree, as its parent covers it and as a path holds it.
pub(crate) type Node = [u8; NODE_BYTES];

fn truncated(hash: &Hash) -> &Node {
    hash.first_chunk().expect("a node is shorter than a hash")
}

/// What is hashed to give the parent of two nodes.
#[inline]
fn joined(left: &Node, right: &Node) -> [u8; 64] {
    padded(&[left, right])
}

/// The length of each Merkle path in a tree with this many leaves.
pub(crate) const fn depth(leaves: usize) -> usize {
    leaves.next_power_of_two().ilog2() as usize
}

pub(crate) struct Tree {
    /// The tree's levels end to end, from the leaves up to the Merkle root.
    hashes: Box<[Hash]>,
}

impl Tree {
    /// The tree over `count` payloads.
    pub(crate) fn new<'a>(count: usize, payload: impl Fn(usize) -> &'a Payload) -> Self {
        let width = count.next_power_of_two();
        let mut hashes = Vec::with_capacity(2 * width - 1);
        for first in (0..count).step_by(LANES) {
            let some = LANES.min(count - first);
            hashes.extend(&hash::LEAF.hash_lanes(some, |lane| payload(first + lane))[..some]);
        }
        hashes.resize(width, Hash::default());
        let (mut joined_until, mut pairs) = (0, [[0; 64]; LANES]);
        while let some @ 1.. = LANES.min((hashes.len() - joined_until) / 2) {
            for (pair, [left, right]) in pairs.iter_mut().zip(hashes[joined_until..].as_chunks().0)
            {
                *pair = joined(truncated(left), truncated(right));
            }
            hashes.extend(&hash::NODE.hash_lanes(some, |lane| &pairs[lane])[..some]);
            joined_until += 2 * some;
        }
        Self { hashes: hashes.into() }
    }

    pub(crate) fn root(&self) -> Hash {
        self.hashes[self.hashes.len() - 1]
    }

    pub(crate) fn leaf(&self, index: u8) -> Hash {
        self.hashes[usize::from(index)]
    }

    /// The siblings on the way up from a leaf.
    pub(crate) fn path(&self, index: u8) -> impl Iterator<Item = &Node> {
        let width = self.hashes.len().div_ceil(2);
        let up = move |&place: &usize| Some(width + place / 2);
        let places = std::iter::successors(Some(usize::from(index)), up).take(depth(width));
        places.map(|place| truncated(&self.hashes[place ^ 1]))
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
