//! The verified bytes of blocks, in order, before the blocks are complete.

use std::collections::VecDeque;

use bytes::Bytes;
use kestrel_protocol::{Event, Time};
use kestrel_shred::{SetId, Slot};

use crate::client::subscribers::{Feed, TimedEvent};
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;

/// The pieces that are remembered as given, so that their successors may follow.
const REMEMBERED_PIECES: usize = 4096;

/// The bytes of one set of one version of a slot, as its leader signed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// When the node had it, and all before it.
    pub at: Time,
    /// The slot.
    pub slot: Slot,
    /// Its place in the block, from 0.
    pub number: u16,
    /// Names the version as far as it goes. In the last piece, these bytes are the block's id.
    pub set: SetId,
    /// The `set` of the piece that it follows. In the first piece, the id of the parent block.
    pub previous: SetId,
    /// Where in the block its bytes start.
    pub offset: u32,
    /// Whether it ends the block.
    pub last: bool,
    /// The bytes.
    pub data: Bytes,
}

/// Pieces of blocks as they arrive. See [`Node::follow_bytes`](crate::Node::follow_bytes).
pub struct ByteStream {
    feed: Feed,
    reads: Reads,
    set_bytes: usize,
    reading: Option<Reply<Option<Piece>>>,
    given: VecDeque<SetId>,
}

impl ByteStream {
    pub(crate) fn new(feed: Feed, reads: Reads, set_bytes: usize) -> Self {
        Self { feed, reads, set_bytes, reading: None, given: VecDeque::new() }
    }

    /// The next piece: the first of a version, or one that follows a piece given before. If the
    /// call is cancelled, no piece is lost.
    ///
    /// # Errors
    /// As for [`Subscription::next`](crate::Subscription::next).
    pub async fn next(&mut self) -> Result<Piece, Error> {
        loop {
            let Some(reading) = &mut self.reading else {
                let timed = self.feed.next().await?;
                self.reading = self.read(timed);
                continue;
            };
            let piece = reading.await;
            self.reading = None;
            // A version that has been dropped meanwhile just stops, like one that is never ended.
            if let Some(piece) = piece?.filter(|piece| self.follows(piece)) {
                if self.given.len() == REMEMBERED_PIECES {
                    self.given.pop_back();
                }
                self.given.push_front(piece.set);
                return Ok(piece);
            }
        }
    }

    fn follows(&self, piece: &Piece) -> bool {
        piece.number == 0 || self.given.contains(&piece.previous)
    }

    fn read(&self, TimedEvent { at, event, .. }: TimedEvent) -> Option<Reply<Option<Piece>>> {
        let Event::SetAvailable { slot, number, set } = event else { return None };
        let offset = u32::from(number) * self.set_bytes as u32;
        Some(self.reads.start(move |reader| {
            Ok(reader.read_set(slot, set).map(|stored| {
                let (previous, last) = (stored.header().previous, stored.header().last);
                Piece { at, slot, number, set, previous, offset, last, data: stored.data().clone() }
            }))
        }))
    }
}
