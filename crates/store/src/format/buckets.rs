//! The tree of directories, or *buckets*, over which slots are spread in a data folder and in an
//! archive.
//!
//! A bucket of fixed width would hold one block if slots are numbered `height << 32 | round`, and a
//! tree of fixed depth would give each such block several directories. So the tree skips the zeros in
//! a slot's number. Each bucket has at most 3,616 slots, and at most 2,040 buckets.

use std::ops::{Bound, RangeBounds};

use kestrel_shred::Slot;

const NAME_PREFIX: &str = "from-";
const DIGIT_BITS: u32 = 4;

/// A directory, known by the lowest slot that it may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bucket(u64);

impl Bucket {
    /// The directory that holds all the others.
    pub const TOP: Self = Self(0);

    /// The bucket of a slot: its number without the last hexadecimal digit, which may be a round, and
    /// without the last digit before that which is not zero.
    pub fn of(slot: Slot) -> Self {
        Self(without_last_digit(slot.0 >> DIGIT_BITS << DIGIT_BITS, DIGIT_BITS))
    }

    /// The bucket with this name, if it is the name of one.
    pub fn named(name: &str) -> Option<Self> {
        name.strip_prefix(NAME_PREFIX)?.parse().ok().map(Self)
    }

    /// The bucket that holds this one: its number without the last byte that is not zero.
    pub fn parent(self) -> Option<Self> {
        (self != Self::TOP).then(|| Self(without_last_digit(self.0, u8::BITS)))
    }

    /// The way to it from the top, with a slash after each name.
    pub fn path(self) -> String {
        self.parent().map_or(String::new(), |it| format!("{}{NAME_PREFIX}{}/", it.path(), self.0))
    }

    /// The lowest slot that it, or a bucket in it, may hold.
    pub fn first(self) -> Slot {
        Slot(self.0)
    }

    /// No later slot than this is in it, or in a bucket in it.
    pub fn last(self) -> Slot {
        let zero_bits = self.0.trailing_zeros() / DIGIT_BITS * DIGIT_BITS;
        Slot(self.0 | !u64::MAX.unbounded_shl(zero_bits))
    }

    /// Whether it, or a bucket in it, may hold a slot of `range`.
    pub fn overlaps(self, range: &impl RangeBounds<Slot>) -> bool {
        (range.start_bound(), Bound::Unbounded).contains(&self.last())
            && (Bound::Unbounded, range.end_bound()).contains(&self.first())
    }
}

/// Clears the last digit of `number` that is not zero, where a digit has this many `bits`.
fn without_last_digit(number: u64, bits: u32) -> u64 {
    number & u64::MAX.unbounded_shl((number.trailing_zeros() / bits + 1) * bits)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_paths_are_those_of_the_documented_format() {
        let path = |slot| Bucket::of(Slot(slot)).path();
        assert_eq!([0, 255, 256, 0x10f, 5 << 32 | 3].map(path), [""; 5]);
        assert_eq!(path(0x110), "from-256/");
        assert_eq!(path(0x1_2345), "from-65536/from-74496/");
        assert_eq!(path(0x123 << 16 | 2), "from-16777216/from-18874368/");
    }

    #[test]
    fn every_bucket_on_the_way_to_a_slot_spans_it() {
        let mut random = fastrand::Rng::with_seed(1);
        let sparse = (0..10_000).map(|_| random.u64(..) & random.u64(..) & random.u64(..));
        for slot in sparse.chain([0, 1 << 63, u64::MAX]).map(Slot) {
            for bucket in std::iter::successors(Some(Bucket::of(slot)), |it| it.parent()) {
                assert!(bucket.overlaps(&(slot..=slot)), "{slot} in {bucket:?}");
            }
        }
    }
}
