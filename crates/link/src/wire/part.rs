//! One of the payloads into which a message is split if it does not fit its path.

use bytes::{Buf, BufMut};
use kestrel_shred::{PAYLOAD_BYTES, Payload, Shape};

use crate::wire::fields::array;

/// The longest message that can be split.
pub const MAX_SPLIT_BYTES: usize = 17 * PAYLOAD_BYTES;

/// What all the parts of one message have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Split {
    /// Drawn for each message, so that no replayed part is ever joined with those of another.
    pub(crate) id: u64,
    /// The length of the message, with its type.
    pub(crate) len: u16,
    pub(crate) shape: Shape,
}

impl Split {
    /// The split of a message of `len` bytes with so many `recovery` payloads; `None` if either is out of range.
    pub fn new(id: u64, len: usize, recovery: usize) -> Option<Self> {
        let shape = Shape::new(len.div_ceil(PAYLOAD_BYTES), recovery)?;
        (len <= MAX_SPLIT_BYTES && recovery <= 2 * shape.data()).then_some(Self {
            id,
            len: len as u16,
            shape,
        })
    }

    /// The parts of `message`, which must have this split's length.
    pub fn parts(self, message: &[u8]) -> impl Iterator<Item = Part> + use<> {
        let slab = kestrel_shred::Slab::coding(self.shape, message);
        let part = move |index| Part { split: self, index, payload: Box::new(*slab.row(index)) };
        self.shape.indices().map(part)
    }
}

/// The rest of a [`Message::Part`](crate::wire::message::Message::Part).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub(crate) split: Split,
    pub(crate) index: u8,
    pub(crate) payload: Box<Payload>,
}

impl Part {
    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u16_le(self.split.len);
        out.put_slice(&[self.split.shape.recovery() as u8, self.index]);
        out.put_slice(&*self.payload);
    }

    pub(crate) fn read(id: u64, rest: &mut &[u8]) -> Option<Self> {
        let (len, [recovery, index]) = (rest.try_get_u16_le().ok()?, array(rest)?);
        let split = Split::new(id, len.into(), recovery.into())?;
        let payload = Box::new(array(rest)?);
        (usize::from(index) < split.shape.total()).then_some(Self { split, index, payload })
    }
}
