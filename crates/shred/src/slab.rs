//! The memory in which a set is gathered, rebuilt and checked.

use std::fmt;

use bytes::Bytes;

use crate::coder;
use crate::coding::{MAX_SHREDS, Payload, Shape};
use crate::merkle::Tree;
use crate::rows::Rows;

/// A row for each payload of one set. Copy each payload that arrives to its row, and then call
/// [`CodedSet::rebuild_in_place`](crate::CodedSet::rebuild_in_place).
///
/// The data rows become the bytes of the [`Set`](crate::Set), with no copy. They have a buffer of their own, because
/// they are kept for far longer than the parity.
pub struct Slab {
    shape: Shape,
    data: Rows,
    parity: Rows,
}

impl Slab {
    /// A slab for a set of this shape. Until a row is written, it may hold the bytes of an earlier set.
    pub fn new(shape: Shape) -> Self {
        Self::with_data(shape, Rows::new(shape.data()))
    }

    pub(crate) fn with_data(shape: Shape, data: Rows) -> Self {
        Self { shape, data, parity: Rows::for_parity(shape.recovery()) }
    }

    /// A slab whose data rows hold `bytes`, and then zeros.
    pub(crate) fn padded(shape: Shape, bytes: &[u8]) -> Self {
        let mut slab = Self::new(shape);
        let (front, padding) = slab.data.as_mut().split_at_mut(bytes.len());
        front.copy_from_slice(bytes);
        padding.fill(0);
        slab
    }

    /// Codes any `bytes` as a set's are coded, with no header or tree. They must fit the shape's data rows.
    pub fn coding(shape: Shape, bytes: &[u8]) -> Self {
        Self::padded(shape, bytes).encoded()
    }

    /// The data rows of such a slab, from as many distinct `rows` as there are data rows. Nothing is checked.
    pub fn decoding<'a>(
        shape: Shape,
        rows: impl Iterator<Item = (u8, &'a Payload)> + Clone,
    ) -> Bytes {
        let mut slab = Self::new(shape);
        rows.clone().for_each(|(index, payload)| *slab.row_mut(index) = *payload);
        if rows.clone().any(|(index, _)| usize::from(index) >= shape.data()) {
            slab.complete(rows.map(|(index, _)| index));
        }
        Bytes::from_owner(slab.data)
    }

    /// The set's shape.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// The row at `index`, which must be one of the shape's indices.
    #[inline]
    pub fn row(&self, index: u8) -> &Payload {
        row(self.data.as_ref(), self.parity.as_ref(), index)
    }

    /// The same row, to write to.
    #[inline]
    pub fn row_mut(&mut self, index: u8) -> &mut Payload {
        self.rows_mut().nth(index.into()).expect("the index is one of the shape's")
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = &Payload> {
        self.shape.indices().map(|index| self.row(index))
    }

    pub(crate) fn rows_mut(&mut self) -> impl Iterator<Item = &mut Payload> {
        self.data
            .as_mut()
            .as_chunks_mut()
            .0
            .iter_mut()
            .chain(self.parity.as_mut().as_chunks_mut().0)
    }

    /// The data rows, end to end.
    pub(crate) fn data(&self) -> &[u8] {
        self.data.as_ref()
    }

    /// Computes all the other rows from those at the indices `held`.
    pub(crate) fn complete(&mut self, held: impl IntoIterator<Item = u8>) {
        let mut is_held = [false; MAX_SHREDS];
        held.into_iter()
            .take(self.shape.data())
            .for_each(|index| is_held[usize::from(index)] = true);
        let distinct = is_held[..self.shape.total()].iter().filter(|&&is_held| is_held).count();
        assert_eq!(
            distinct,
            self.shape.data(),
            "a set needs as many payloads as it has data shreds"
        );
        coder::complete(self, &is_held);
    }

    /// Computes the parity from the data.
    pub(crate) fn encoded(mut self) -> Self {
        self.complete(self.shape.indices());
        self
    }

    pub(crate) fn tree(&self) -> Tree {
        Tree::new(self.shape.total(), |index| self.row(index as u8))
    }

    pub(crate) fn freeze(self) -> Payloads {
        Payloads { data: Bytes::from_owner(self.data), parity: self.parity }
    }
}

impl fmt::Debug for Slab {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Slab({}:{})", self.shape.data(), self.shape.recovery())
    }
}

/// A slab that is whole, and whose data can be shared.
pub(crate) struct Payloads {
    /// Padded with zeros to a whole payload.
    pub data: Bytes,
    pub parity: Rows,
}

impl Payloads {
    pub fn get(&self, index: u8) -> &Payload {
        row(&self.data, self.parity.as_ref(), index)
    }
}

#[inline]
fn row<'a>(data: &'a [u8], parity: &'a [u8], index: u8) -> &'a Payload {
    let (data, index) = (data.as_chunks().0, usize::from(index));
    data.get(index).unwrap_or_else(|| &parity.as_chunks().0[index - data.len()])
}
