//! A leader's set before it has a header: its bytes as they are gathered, and then their coding.
//!
//! Neither depends on the sets before it, so a block's sets can be coded in any order, on any thread.

use std::fmt;

use crate::coding::{CodingRule, Shape};
use crate::merkle::Tree;
use crate::rows::Rows;
use crate::slab::{Payloads, Slab};

/// The block bytes of one set. They are gathered in the rows where they will be coded.
pub struct SetBytes {
    rule: CodingRule,
    /// As many as a full set has, since it may become one.
    rows: Rows,
    len: usize,
}

impl SetBytes {
    /// A set with no bytes yet.
    pub fn new(rule: CodingRule) -> Self {
        Self { rule, rows: Rows::new(rule.full().data()), len: 0 }
    }

    /// Adds as many of `bytes` as fit, and returns the rest.
    pub fn fill<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let room = &mut self.rows.as_mut()[self.len..];
        let (fitting, rest) = bytes.split_at(bytes.len().min(room.len()));
        room[..fitting.len()].copy_from_slice(fitting);
        self.len += fitting.len();
        rest
    }

    /// The bytes so far.
    pub fn bytes(&self) -> &[u8] {
        &self.rows.as_ref()[..self.len]
    }

    /// Whether there is no room for more. A set that is coded before then ends its block.
    pub fn is_full(&self) -> bool {
        self.len == self.rule.set_bytes()
    }

    /// Computes the parity and the Merkle tree.
    pub fn encode(self) -> EncodedSet {
        match self.is_full() {
            true => EncodedSet::in_slab(Slab::with_data(self.rule.full(), self.rows), self.len),
            false => EncodedSet::new(self.rule, self.bytes()),
        }
    }
}

impl fmt::Debug for SetBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SetBytes({})", self.len)
    }
}

/// A set's payloads and Merkle tree. [`UnsignedShredder::chain`](crate::UnsignedShredder::chain) gives it its place in a block.
pub struct EncodedSet {
    pub(crate) shape: Shape,
    pub(crate) len: usize,
    pub(crate) payloads: Payloads,
    pub(crate) tree: Tree,
}

impl EncodedSet {
    /// Codes a copy of `bytes`.
    ///
    /// # Panics
    /// If `bytes` is longer than a set.
    pub fn new(rule: CodingRule, bytes: &[u8]) -> Self {
        assert!(bytes.len() <= rule.set_bytes());
        Self::in_slab(Slab::padded(rule.shape(bytes.len()), bytes), bytes.len())
    }

    /// Its shape.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    fn in_slab(slab: Slab, len: usize) -> Self {
        Self::of_whole(slab.encoded(), len)
    }

    pub(crate) fn of_whole(slab: Slab, len: usize) -> Self {
        Self { shape: slab.shape(), len, tree: slab.tree(), payloads: slab.freeze() }
    }
}

impl fmt::Debug for EncodedSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "EncodedSet({})", self.len)
    }
}
