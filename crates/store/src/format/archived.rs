//! A block as one object in an archive: all its signed headers, and then its sets' data.
//!
//! An object holds nothing that is particular to one node, so several nodes can share an archive.
//! The headers come first so that they, or any one set, can be read and verified without the rest.
//! The block's id commits to every header, each header names its signer and commits to its set's
//! data, so no byte is taken on trust and the object needs no checksum.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, ClusterId, CodedSet, Header, Set, SetId, SignedHeader};

use crate::format::buckets::Bucket;

const MAGIC: &[u8; 8] = b"kestrel3";

/// The magic and the number of sets.
const PREAMBLE_BYTES: usize = MAGIC.len() + 4;
const SIGNED_HEADER_BYTES: usize = Header::BYTES + 64;
const MAX_SETS: usize = 1 << u16::BITS;

/// More than any object takes beyond its block's bytes.
pub const MAX_OVERHEAD_BYTES: u64 = header_offset(MAX_SETS + 1) as u64;

pub fn object_name(cluster: ClusterId, block: BlockRef) -> String {
    format!("{cluster}/{}{}-{}", Bucket::of(block.slot).path(), block.slot, block.id)
}

const fn header_offset(number: usize) -> usize {
    PREAMBLE_BYTES + number * SIGNED_HEADER_BYTES
}

/// Builds an object from its sets, which come in order.
pub struct ObjectWriter(Vec<u8>);

impl ObjectWriter {
    pub fn new(info: BlockInfo, sets: usize) -> Self {
        let mut bytes = Vec::with_capacity(header_offset(sets) + info.len as usize);
        bytes.put_slice(MAGIC);
        bytes.put_u32_le(sets as u32);
        bytes.resize(header_offset(sets), 0);
        Self(bytes)
    }

    pub fn push(&mut self, set: &Set) {
        let mut place = &mut self.0[header_offset(set.header().number.into())..];
        place.put_slice(&set.header().to_bytes());
        place.put_slice(set.header().signature());
        self.0.put_slice(set.data());
    }

    pub fn finish(self) -> Bytes {
        self.0.into()
    }
}

/// The verified headers of an archived block, which also say where each set's data is.
#[derive(Debug)]
pub struct Headers(Vec<SignedHeader>);

impl Headers {
    /// How many bytes the headers take in an object that begins with `start`.
    pub fn end(start: &[u8]) -> Option<usize> {
        let sets = start.strip_prefix(MAGIC)?.try_get_u32_le().ok()? as usize;
        (sets <= MAX_SETS).then(|| header_offset(sets))
    }

    /// The headers at the start of an object, if they are those of `block` and are rightly signed.
    pub fn decode(cluster: ClusterId, block: BlockRef, start: &[u8]) -> Option<Self> {
        let mut headers = Vec::<SignedHeader>::new();
        for bytes in start.get(PREAMBLE_BYTES..Self::end(start)?)?.chunks(SIGNED_HEADER_BYTES) {
            let (header, signature) = bytes.split_first_chunk()?;
            let header = Header::from_bytes(header).ok()?;
            let follows =
                |it: &SignedHeader| it.id() == header.previous && it.signer == header.signer;
            let is_next = usize::from(header.number) == headers.len();
            (is_next && headers.last().is_none_or(follows)).then_some(())?;
            headers.push(SignedHeader::new(header, signature.try_into().ok()?));
        }
        (headers.last()?.block() == Some(block)).then_some(())?;
        headers.iter().all(|header| header.verify(cluster).is_ok()).then_some(Self(headers))
    }

    pub fn all(&self) -> &[SignedHeader] {
        &self.0
    }

    pub fn info(&self) -> BlockInfo {
        let block = self.0.last().and_then(|last| last.block()).expect("they end a block");
        let len = self.0.iter().map(|header| header.len).sum();
        BlockInfo { block, parent: self.0[0].parent(), len, signer: self.0[0].signer }
    }

    pub fn number_of(&self, id: SetId) -> Option<usize> {
        self.0.iter().position(|header| header.id() == id)
    }

    /// The part of the object that is the data of these sets.
    pub fn place(&self, sets: Range<usize>) -> Range<u64> {
        let len = |sets: &[SignedHeader]| sets.iter().map(|it| u64::from(it.len)).sum::<u64>();
        let start = header_offset(self.0.len()) as u64 + len(&self.0[..sets.start]);
        start..start + len(&self.0[sets])
    }

    /// A set, out of the `part` of the object that begins at `offset`, if the set's data codes to
    /// the Merkle root in its header.
    pub fn set(&self, number: usize, part: &Bytes, offset: u64) -> Option<Set> {
        let Range { start, end } = self.place(number..number + 1);
        let data = part.get((start - offset) as usize..(end - offset) as usize)?;
        let set = Set::from_storage_unchecked(self.0[number], part.slice_ref(data)).ok()?;
        CodedSet::encode(&set).is_ok().then_some(set)
    }
}

/// Whether an object holds all of `block`.
pub fn is_sound(cluster: ClusterId, block: BlockRef, object: &Bytes) -> bool {
    Headers::decode(cluster, block, object).is_some_and(|headers| {
        (0..headers.all().len()).all(|number| headers.set(number, object, 0).is_some())
    })
}
