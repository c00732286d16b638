//! Folded frames. A frame takes two record pages however little it says, so a later frame repeats the
//! records of several small ones, and their own record pages then become holes.
//!
//! A folded frame keeps its position, its stamp and its sets. Readers therefore see the same frames before,
//! while and after the holes are made.

use crate::error::Result;
use crate::format::codec::Codec;
use crate::format::frame::{self, Found, Pages};
use crate::format::page::PageKey;
use crate::format::record::{Folded, Record};
use crate::format::segment::{Position, Source};

/// A frame is folded only into one of its segment that begins at most this far after it.
pub const REACH: u32 = 2 << 20;

/// Reads the frames of one segment, folded or not. It keeps the copies that it has last found.
#[derive(Default)]
pub struct Unfolder(Vec<Folded>);

impl Unfolder {
    pub fn read(&mut self, source: &dyn Source, key: &PageKey, at: Position) -> Result<Found> {
        if let Some(found) = self.kept(at) {
            return Ok(found);
        }
        let mut pages = Pages::new(source, key, at.segment);
        match frame::read(&mut pages, at)? {
            frame @ Found::Frame(..) => Ok(frame),
            gap @ Found::Gap { next, .. } => {
                self.search(&mut pages, at, next)?.map_or_else(|| pages.absent(gap), Ok)
            }
            Found::End => pages.absent(Found::End),
        }
    }

    pub fn is_folded(&mut self, source: &dyn Source, key: &PageKey, at: Position) -> bool {
        let mut pages = Pages::new(source, key, at.segment);
        self.kept(at).is_some() || matches!(self.search(&mut pages, at, at.offset), Ok(Some(_)))
    }

    fn kept(&self, at: Position) -> Option<Found> {
        let copy = self.0.iter().find(|it| it.shape.offset == at.offset)?;
        Some(Found::Frame(copy.shape, copy.records.to_vec()))
    }

    /// Looks for a copy of the frame at `at`, in the frames from `offset` on.
    fn search(
        &mut self,
        pages: &mut Pages,
        at: Position,
        mut offset: u32,
    ) -> Result<Option<Found>> {
        while offset - at.offset <= REACH {
            offset = match frame::read(pages, Position { offset, ..at })? {
                Found::Frame(shape, records) => {
                    let records = Record::decode_all(&records).unwrap_or_default().into_iter();
                    self.0 = Vec::from_iter(records.filter_map(|record| match record {
                        Record::Folded(copy) => Some(copy),
                        _ => None,
                    }));
                    if let found @ Some(_) = self.kept(at) {
                        return Ok(found);
                    }
                    shape.end()
                }
                Found::Gap { next, .. } => next,
                Found::End => break,
            };
        }
        Ok(None)
    }
}
