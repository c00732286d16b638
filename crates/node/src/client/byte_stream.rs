//! The verified bytes of blocks, in order, before the blocks are complete.

use std::collections::VecDeque;

use bytes::Bytes;
use kestrel_protocol::{Event, Time};
use kestrel_shred::{SetId, Slot};

use crate::client::subscribers::{Feed, TimedEvent};
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;

/// How many returned pieces a stream remembers. It returns a piece only if it has returned the one
/// before, so that a client never gets a version without its beginning.
const REMEMBERED_PIECES: usize = 4096;

/// The bytes of one set of one version of a slot, as its leader signed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// When the node had verified this set and all the sets before it.
    pub at: Time,
    /// The slot.
    pub slot: Slot,
    /// The set's number within its block, from 0.
    pub number: u16,
    /// The set's id, which commits to this piece and all before it. The last piece's is also the
    /// block's id.
    pub set: SetId,
    /// The `set` of the piece before this one. For a block's first piece, it is the parent block's
    /// id.
    pub previous: SetId,
    /// The position of `data` within the block.
    pub offset: u32,
    /// Whether this piece ends the block.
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

    /// The next piece. It is either the first of a version, or follows a piece that was returned
    /// earlier. If the call is cancelled, no piece is lost.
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
            // If the store has dropped the set meanwhile, its version gets no more pieces. To the
            // client that looks like a block that was never finished.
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
