//! The verified bytes of blocks, in order, before the blocks are complete.
//!
//! A set is read from the store when its turn comes, and may be gone or damaged by then. That is no loss
//! if its version is never finished. So the stream also follows the blocks that complete, and ends with an
//! error at the first that it has not given whole.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use kestrel_protocol::{BlockInfo, Event, Time};
use kestrel_shred::{BlockRef, SetId, Slot};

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
    /// The read of a set of this slot.
    reading: Option<(Slot, Reply<Option<Piece>>)>,
    given: VecDeque<SetId>,
    /// The slots whose blocks may be left out, because they began to arrive before the stream did.
    begun_earlier: BTreeSet<Slot>,
    left_out: Option<BlockRef>,
}

impl ByteStream {
    pub(crate) fn new(
        feed: Feed,
        reads: Reads,
        set_bytes: usize,
        begun_earlier: BTreeSet<Slot>,
    ) -> Self {
        let (reading, given, left_out) = Default::default();
        Self { feed, reads, set_bytes, reading, given, begun_earlier, left_out }
    }

    /// The next piece. It is either the first of a version, or follows a piece that was returned
    /// earlier. If the call is cancelled, no piece is lost.
    ///
    /// # Errors
    /// As for [`Subscription::next`](crate::Subscription::next), and [`Error::LeftOut`] if a block has
    /// completed of which the stream could not give every piece. Every later call returns that again.
    pub async fn next(&mut self) -> Result<Piece, Error> {
        loop {
            if let Some(block) = self.left_out {
                return Err(Error::LeftOut(block));
            }
            let Some((slot, reading)) = &mut self.reading else {
                let timed = self.feed.next().await?;
                self.observe(timed);
                continue;
            };
            let (slot, piece) = (*slot, reading.await);
            self.reading = None;
            let Some(piece) = piece? else {
                // The set may be of another version than the one that began before the stream.
                self.begun_earlier.remove(&slot);
                continue;
            };
            if self.follows(&piece) {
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

    fn observe(&mut self, TimedEvent { at, event, .. }: TimedEvent) {
        match event {
            Event::SetAvailable { slot, number, set } => {
                self.reading = Some((slot, self.read(at, slot, number, set)));
            }
            Event::Complete { info: BlockInfo { block, .. }, .. } => {
                let is_owed = !self.begun_earlier.contains(&block.slot);
                self.left_out =
                    (is_owed && !self.given.contains(&block.id.into())).then_some(block);
            }
            _ => {}
        }
    }

    fn read(&self, at: Time, slot: Slot, number: u16, set: SetId) -> Reply<Option<Piece>> {
        let offset = u32::from(number) * self.set_bytes as u32;
        self.reads.start(move |reader| {
            Ok(reader.read_set(slot, set).map(|stored| {
                let (previous, last) = (stored.header().previous, stored.header().last);
                Piece { at, slot, number, set, previous, offset, last, data: stored.data().clone() }
            }))
        })
    }
}
