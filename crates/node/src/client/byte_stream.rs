//! The verified bytes of blocks, in order, before the blocks are complete.
//!
//! A set is read from the store when its turn comes, and may be gone or damaged by then. That is no loss
//! if its version is never finished. So the stream also follows the blocks that complete. It gives what
//! it has not given of each, and ends with an error at the first that it cannot read.

use std::collections::VecDeque;
use std::num::NonZeroUsize;

use bytes::Bytes;
use kestrel_protocol::{BlockInfo, Event, Time};
use kestrel_shred::{BlockRef, Header, Lane, Lanes, Set, SetId, Slot};
use kestrel_store::{BlockSets, Reader};
use lru::LruCache;

use crate::client::numbering::InSlots;
use crate::client::subscribers::Feed;
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;

/// How many returned pieces a stream remembers. It returns a piece only if it has returned the one
/// before, so that a client never gets a version without its beginning.
const REMEMBERED_PIECES: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// The bytes of one set of one version of a slot, as its leader signed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    /// When the node had verified this set and all the sets before it, or else completed the block.
    pub at: Time,
    /// The slot.
    pub slot: Slot,
    /// The lane.
    pub lane: Lane,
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
    lanes: Lanes,
    reads: Reads,
    set_bytes: usize,
    /// The read that is under way, and the time of the event that it is for.
    reading: Option<(Time, Reply<Read>)>,
    /// The sets that were read along with an earlier one of their block: at most 1 MiB. `None` if none may be.
    ahead: Option<VecDeque<Set>>,
    given: LruCache<SetId, ()>,
    left_out: Option<BlockRef>,
}

enum Read {
    /// A set that has arrived, unless it cannot be read, and any that follow it on disk.
    Arrived(Option<Set>, Vec<Set>),
    /// A set of a complete block that has not been given whole, and the sets after it.
    Owed(Set, BlockSets),
    /// A complete block has moved to the archive, as one may that waits long for its root.
    Moved(BlockRef),
    /// The next set of such a block.
    Fetched(Set, BlockRef),
    Lost(BlockRef),
}

impl Read {
    /// Reads a set and, if a complete block has it, the run after it. A stream that has fallen behind the cache
    /// would otherwise wait for the disk once for each set.
    fn run_from(reader: &Reader, slot: Slot, number: u16, id: SetId) -> Option<Self> {
        let mut sets = reader.block_sets(reader.blocks_at(slot).ok()?.first()?.block).ok()?;
        let set = sets.nth(number.into())?.ok().filter(|set| set.header().id() == id)?;
        Some(Self::Arrived(Some(set), sets.next_run().unwrap_or_default()))
    }

    fn next_of(mut sets: BlockSets) -> Self {
        match sets.next() {
            Some(Ok(set)) => Self::Owed(set, sets),
            Some(Err(error)) => Self::failed(sets.info().block, error),
            None => Self::Lost(sets.info().block),
        }
    }

    fn failed(block: BlockRef, error: kestrel_store::Error) -> Self {
        match error {
            kestrel_store::Error::Archived(_) => Self::Moved(block),
            _ => Self::Lost(block),
        }
    }
}

impl ByteStream {
    pub(crate) fn new(feed: Feed, lanes: Lanes, reads: Reads, set_bytes: usize) -> Self {
        let given = LruCache::sparse(REMEMBERED_PIECES);
        Self {
            feed,
            lanes,
            reads,
            set_bytes,
            reading: None,
            ahead: Some(VecDeque::new()),
            given,
            left_out: None,
        }
    }

    /// Reads nothing ahead. That saves 1 MiB, and is slower once the stream has fallen behind.
    pub fn without_reading_ahead(self) -> Self {
        Self { ahead: None, ..self }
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
                return Err(Error::LeftOut(block.in_slots(self.lanes)));
            }
            let Some((at, reading)) = &mut self.reading else {
                let timed = self.feed.next().await?;
                if let (Event::SetAvailable { set, .. }, Some(ahead)) =
                    (&timed.event, &mut self.ahead)
                    && let Some(set) = ahead.pop_front_if(|it| it.header().id() == *set)
                    && self.follows(&set)
                {
                    return Ok(self.give(timed.at, &set));
                }
                self.reading = self.read(timed.event).map(|reading| (timed.at, reading));
                continue;
            };
            let (at, read) = (*at, reading.await);
            self.reading = None;
            match read? {
                Read::Arrived(Some(set), run) if self.follows(&set) => {
                    if let Some(ahead) = self.ahead.as_mut().filter(|_| !run.is_empty()) {
                        *ahead = run.into();
                    }
                    return Ok(self.give(at, &set));
                }
                Read::Arrived(..) => {}
                Read::Owed(set, rest) => {
                    if !set.header().last {
                        self.reading = Some((at, self.reads.start(|_| Ok(Read::next_of(rest)))));
                    }
                    if !self.given.contains(&set.header().id()) {
                        return Ok(self.give(at, &set));
                    }
                }
                Read::Moved(block) => self.reading = Some((at, self.fetch(block, 0))),
                Read::Fetched(set, block) => {
                    if !set.header().last {
                        self.reading = Some((at, self.fetch(block, set.header().number + 1)));
                    }
                    if !self.given.contains(&set.header().id()) {
                        return Ok(self.give(at, &set));
                    }
                }
                Read::Lost(block) => self.left_out = Some(block),
            }
        }
    }

    fn fetch(&self, block: BlockRef, number: u16) -> Reply<Read> {
        self.reads.start_slow(move |reader| {
            let sets = reader.read_archived_sets(block, number.into(), 1);
            let set = sets.ok().and_then(|sets| sets.into_iter().next());
            Ok(set.map_or(Read::Lost(block), |set| Read::Fetched(set, block)))
        })
    }

    fn follows(&self, set: &Set) -> bool {
        set.header().number == 0 || self.given.contains(&set.header().previous)
    }

    /// Starts the read that `event` calls for, if any.
    fn read(&self, event: Event) -> Option<Reply<Read>> {
        match event {
            Event::SetAvailable { slot, number, set } => {
                // Blocks that arrived together must not keep replacing each other's run.
                let is_free =
                    |it: &VecDeque<Set>| it.front().is_none_or(|it| it.header().slot < slot);
                let may_read_ahead = self.ahead.as_ref().is_some_and(is_free);
                Some(self.reads.start(move |reader| {
                    let run = may_read_ahead.then(|| Read::run_from(reader, slot, number, set));
                    Ok(run
                        .flatten()
                        .unwrap_or_else(|| Read::Arrived(reader.read_set(slot, set), Vec::new())))
                }))
            }
            Event::Complete { info: BlockInfo { block, .. }, .. }
                if !self.given.contains(&block.id.into()) =>
            {
                Some(self.reads.start(move |reader| {
                    Ok(reader
                        .block_sets(block)
                        .map_or_else(|it| Read::failed(block, it), Read::next_of))
                }))
            }
            _ => None,
        }
    }

    fn give(&mut self, at: Time, set: &Set) -> Piece {
        let (Header { slot, number, previous, last, .. }, data) =
            (**set.header(), set.data().clone());
        let (set, offset) = (set.header().id(), u32::from(number) * self.set_bytes as u32);
        self.given.put(set, ());
        let (slot, lane) = (self.lanes.slot_of(slot), self.lanes.lane_of(slot));
        Piece { at, slot, lane, number, set, previous, offset, last, data }
    }
}
