//! Reading the rooted blocks of a range of slots, without a call to the packet thread for each.

use kestrel_shred::{BlockInfo, Lanes, Slot};
use kestrel_store::Reader;

use crate::client::block::{BlockReader, Standing};
use crate::client::command::LedgerCommand;
use crate::client::mailbox::Mailer;
use crate::client::numbering::InSlots;
use crate::disk::reads::Reads;
use crate::error::Error;

/// How many blocks are looked up in the index at a time.
const BLOCKS_PER_LOOKUP: usize = 256;

/// Rooted blocks, oldest first. See [`Node::blocks`](crate::Node::blocks).
pub struct BlockRange {
    mailer: Mailer,
    reads: Reads,
    lanes: Lanes,
    /// Where the next look-up begins.
    from: Slot,
    last: Option<Slot>,
    found: std::vec::IntoIter<BlockInfo>,
}

impl BlockRange {
    pub(crate) fn new(
        mailer: Mailer,
        reads: Reads,
        lanes: Lanes,
        first: Slot,
        last: Option<Slot>,
    ) -> Self {
        Self { mailer, reads, lanes, from: first, last, found: Default::default() }
    }

    /// Opens the next block. `None` means that the range has no other. If the call is cancelled or fails, no
    /// block is lost.
    pub async fn next(&mut self) -> Result<Option<BlockReader>, Error> {
        if self.found.as_slice().is_empty() {
            let (from, last) = (self.from, self.last);
            // This is asked first, so that the look-up sees every root that the answer covers.
            let ends_at_root =
                last.is_none() && self.mailer.call(LedgerCommand::HasCaughtUp).await?;
            let (found, next) = self
                .reads
                .start(move |it| look_up(it, from, last, ends_at_root))
                .await
                .map_err(|it| it.in_slots(self.lanes))?;
            (self.found, self.from) = (found.into_iter(), next);
        }
        let Some(&BlockInfo { block, .. }) = self.found.as_slice().first() else { return Ok(None) };
        let reader = BlockReader::open(
            &self.reads,
            self.lanes,
            block.slot,
            Some(block.id),
            Standing::ROOTED,
        );
        let reader = reader.await?;
        self.found.next();
        Ok(Some(reader))
    }
}

/// The first rooted blocks from `from` to `last` in the lane of `from`, and where to look next.
fn look_up(
    reader: &Reader,
    from: Slot,
    last: Option<Slot>,
    ends_at_root: bool,
) -> Result<(Vec<BlockInfo>, Slot), Error> {
    let lanes = reader.lanes();
    if last.is_some_and(|last| last < from) {
        return Ok((Vec::new(), from));
    }
    let mut found = reader.lane_chain(from, BLOCKS_PER_LOOKUP)?;
    // The start can move at any moment, so only the answer itself shows whether it has left blocks out.
    if let Some(start) = found.first().filter(|it| it.parent.is_some_and(|it| from <= it.slot)) {
        return Err(Error::BeforeStart { slot: from, start: start.block });
    }
    let Some(end) = found.last().map(|info| info.block.slot) else {
        return ends_at_root.then_some((found, from)).ok_or(Error::NotYetKnown(from));
    };
    found.retain(|info| last.is_none_or(|last| info.block.slot <= last));
    Ok((found, lanes.later(end, 1)))
}
