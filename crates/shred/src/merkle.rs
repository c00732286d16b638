//! The Merkle tree over a set's payloads. It is perfect: leaves past the last shred are all zeros.

use crate::hash::{self, Hash, padded};

/// The number of hashes in the path of each of `leaves` leaves.
pub(crate) const fn depth(leaves: usize) -> usize {
    leaves.next_power_of_two().ilog2() as usize
}

pub(crate) struct Tree {
    /// The leaves first, and the Merkle root alone last.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub(crate) fn new(mut leaves: Vec<Hash>) -> Self {
        leaves.resize(leaves.len().next_power_of_two(), Hash::default());
        let levels = std::iter::successors(Some(leaves), |level| {
            let (pairs, _) = level.as_flattened().as_chunks::<64>();
            (!pairs.is_empty()).then(|| hash::NODE.hash_each(pairs))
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
    pub(crate) fn path(&self, index: u8) -> impl Iterator<Item = &Hash> {
        let below_root = &self.levels[..self.levels.len() - 1];
        let levels = below_root.iter().enumerate();
        levels.map(move |(height, level)| &level[(usize::from(index) >> height) ^ 1])
    }
}

/// The Merkle root that each leaf implies, given its index and path. All climb a level together.
pub(crate) fn roots(leaves: &[Hash], paths: &[(u8, &[Hash])]) -> Vec<Hash> {
    let mut reached = leaves.to_vec();
    let mut pairs: Vec<[u8; 64]> = Vec::with_capacity(leaves.len());
    for height in 0..paths.iter().map(|(_, path)| path.len()).max().unwrap_or(0) {
        let climbing = || (0..paths.len()).filter(|&i| height < paths[i].1.len());
        pairs.clear();
        pairs.extend(climbing().map(|i| {
            let (index, path) = paths[i];
            let (own, sibling) = (&reached[i], &path[height]);
            let is_left = (index >> height) & 1 == 0;
            if is_left { padded::<64>(&[own, sibling]) } else { padded(&[sibling, own]) }
        }));
        for (i, parent) in climbing().zip(hash::NODE.hash_each(&pairs)) {
            reached[i] = parent;
        }
    }
    reached
}
