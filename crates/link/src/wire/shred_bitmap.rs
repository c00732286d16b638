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

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}
