//! One bit for each shred of a set.

/// A set of shred indices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShredBitmap(pub [u8; 32]);

impl ShredBitmap {
    /// Whether `index` is in the set.
    pub fn contains(&self, index: u8) -> bool {
        self.0[usize::from(index / 8)] & (1 << (index % 8)) != 0
    }

    /// Adds `index`, and says whether it is new.
    pub fn insert(&mut self, index: u8) -> bool {
        let new = !self.contains(index);
        self.0[usize::from(index / 8)] |= 1 << (index % 8);
        new
    }

    /// Adds every index of `other`.
    pub fn add_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, theirs)| *own |= theirs);
    }

    pub fn remove(&mut self, index: u8) {
        self.0[usize::from(index / 8)] &= !(1 << (index % 8));
    }

    /// A random index below `end` that neither this set nor `other` has, if there is one.
    pub fn draw_outside(&self, other: &Self, end: usize, rng: &mut fastrand::Rng) -> Option<u8> {
        let free: [u64; 4] = std::array::from_fn(|word| {
            let of = |set: &Self| u64::from_le_bytes(set.0.as_chunks().0[word]);
            let beyond = u64::MAX.unbounded_shl(end.saturating_sub(64 * word) as u32);
            !(of(self) | of(other) | beyond)
        });
        let mut nth = rng.u32(..free.iter().map(|it| it.count_ones()).sum::<u32>().max(1));
        for (first, word) in (0..).step_by(64).zip(free) {
            if nth < word.count_ones() {
                let rest = (0..nth).fold(word, |bits, _| bits & (bits - 1));
                return Some((first + rest.trailing_zeros()) as u8);
            }
            nth -= word.count_ones();
        }
        None
    }

    pub fn count(&self) -> usize {
        self.0
            .as_chunks()
            .0
            .iter()
            .map(|&word| u64::from_le_bytes(word).count_ones() as usize)
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_draw_can_give_every_free_index_and_no_other() {
        let (even, low) = (ShredBitmap([0x55; 32]), ShredBitmap([0x0f; 32]));
        let mut rng = fastrand::Rng::with_seed(1);
        for end in [0, 5, 6, 64, 70, 256] {
            let drawn = (0..2000).filter_map(|_| even.draw_outside(&low, end, &mut rng));
            let free = (0..end).filter(|it| [5, 7].contains(&(it % 8)));
            assert!(BTreeSet::from_iter(drawn.map(usize::from)).into_iter().eq(free), "{end}");
        }
    }
}
