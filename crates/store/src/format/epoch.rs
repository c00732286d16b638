//! An epoch in the log. Its JSON is kept twice among its frame's data, and not in its record, so that
//! those pages can go back to the disk once the epoch is forgotten or replaced.

use std::sync::Arc;

use kestrel_protocol::EpochSpec;
use kestrel_shred::Slot;

use crate::error::Result;
use crate::format::codec::{Codec, fields};
use crate::format::frame::Pages;
use crate::format::page::{PAYLOAD, PageKey, checksum};
use crate::format::segment::{Extent, Position, Source};
use crate::io::buffer::PAGE;

#[derive(Clone, Debug, PartialEq)]
pub struct StoredEpoch {
    pub first_slot: Slot,
    /// All its pages, and then all of them again.
    pub pages: Extent,
    checksum: u32,
    /// A checkpoint and a recovery write this. Any other record lacks it until its pages have been [read](Self::load).
    pub spec: Option<Arc<EpochSpec>>,
}
fields!(StoredEpoch: first_slot, pages, checksum, spec);

/// The key of the epochs' pages in a segment, by which none of them passes for a record page.
pub fn key(segment_key: &PageKey) -> PageKey {
    segment_key.derive("epoch")
}

impl StoredEpoch {
    /// The record of an epoch, and the pages that must be written at `start`.
    pub fn new(spec: &EpochSpec, segment_key: &PageKey, start: Position) -> (Self, Vec<u8>) {
        let (encoded, key) = (spec.encode(), key(segment_key));
        let once = Vec::from_iter(encoded.chunks(PAYLOAD).map(|part| key.seal(part)));
        let bytes = once.as_flattened().repeat(2);
        let (pages, checksum) = (Extent { start, len: bytes.len() as u32 }, checksum(&encoded));
        (Self { first_slot: spec.first_slot, pages, checksum, spec: None }, bytes)
    }

    /// The offsets of the two copies of each page.
    pub fn copies(&self) -> impl Iterator<Item = [u64; 2]> {
        let half = self.pages.len as usize / 2;
        self.pages.start.range(half).step_by(PAGE).map(move |at| [at, at + half as u64])
    }

    /// Reads the epoch. It stays absent if both copies of a page have been freed, torn or damaged.
    pub fn load(&mut self, source: &dyn Source, segment_key: &PageKey) -> Result<()> {
        if self.spec.is_some() {
            return Ok(());
        }
        let (Extent { start, len }, key) = (self.pages, key(segment_key));
        let mut reader = Pages::new(source, &key, start.segment);
        let pages = reader.read(start.range(len as usize))?;
        let open = |&at: &u64| key.open(pages.get((at - u64::from(start.offset)) as usize / PAGE)?);
        let parts: Option<Vec<_>> = self.copies().map(|it| it.iter().find_map(open)).collect();
        let encoded = parts.map(|it| it.concat()).filter(|it| checksum(it) == self.checksum);
        self.spec = encoded.and_then(|it| Codec::decode(&it));
        if self.spec.is_some() { Ok(()) } else { reader.absent(()) }
    }
}
