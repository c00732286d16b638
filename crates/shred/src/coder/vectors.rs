//! The few operations that the coder needs of a processor.

use super::plan::Plan;
use super::subfield::ByteMap;

/// One column of a payload: the low bytes of 32 symbols, and then their high bytes.
pub(super) type Column = [u8; 64];

/// A set of vector instructions. A value of the type shows that this processor has them.
pub(super) trait Vectors: Copy {
    /// A [`Column`] in registers.
    type Vector: Copy;

    /// Calls [`fft::run`](super::fft::run), compiled for these instructions.
    fn run(self, plan: &mut Plan);

    fn load(self, column: &Column) -> Self::Vector;

    fn store(self, vector: Self::Vector) -> Column;

    fn xor(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// Applies `map` to every byte.
    fn map(self, vector: Self::Vector, map: &ByteMap) -> Self::Vector;

    /// Adds the first map of each symbol's high byte to its low byte, and the second map of it to the high byte.
    fn mix(self, vector: Self::Vector, maps: &[ByteMap; 2]) -> Self::Vector;

    /// Hints that `column` will soon be used.
    fn prefetch(self, _column: &Column) {}
}
