//! Reading a completed block from the store, a set at a time. Each set is checked against its
//! checksum before it is returned.

use bytes::Bytes;
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockId, Set, Slot};
use kestrel_store::{BlockSets, Reader};

use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;

/// The bytes of a completed block. See [`Node::block`](crate::Node::block).
pub struct BlockReader {
    info: BlockInfo,
    rooted: bool,
    /// Whether the node knew, before the block was looked for, that an absent one does not exist.
    can_deny: bool,
    reads: Reads,
    /// The sets that have been read from disk and not yet returned: at most 1 MiB.
    run: std::vec::IntoIter<Set>,
    /// The read of the following sets, which is started in advance. After the last set it is
    /// `Err(None)`, and after a failure `Err(Some(error))`.
    ahead: Result<Reply<(Vec<Set>, BlockSets)>, Option<Error>>,
}

impl BlockReader {
    pub(crate) async fn open(
        reads: &Reads,
        slot: Slot,
        id: Option<BlockId>,
        can_deny: bool,
    ) -> Result<Self, Error> {
        let found = reads.start(move |reader| find(reader, slot, id)).await;
        let (sets, rooted) = found.map_err(|error| claim(error, can_deny))?;
        let info = sets.info();
        let (run, ahead) = (Default::default(), Ok(read_next(reads, sets)));
        Ok(Self { info, rooted, can_deny, run, ahead, reads: reads.clone() })
    }

    /// The block's name, its parent and its length.
    pub fn info(&self) -> BlockInfo {
        self.info
    }

    /// Whether the block was on the rooted chain when it was opened.
    pub fn is_rooted(&self) -> bool {
        self.rooted
    }

    /// The next part of the block, or `None` after the last. If the call is cancelled, no part is
    /// lost.
    ///
    /// # Errors
    /// [`Error::Damaged`] if a part is damaged on disk; the node then fetches the block again.
    /// [`Error::NotFound`] or [`Error::NotYetKnown`] if the block is pruned during the read. After
    /// an error, every later call returns the same error.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        loop {
            if let Some(set) = self.run.next() {
                return Ok(Some(set.data().clone()));
            }
            let read = match &mut self.ahead {
                Ok(reply) => reply.await,
                Err(end) => return end.clone().map_or(Ok(None), Err),
            };
            self.ahead = match read {
                Ok((run, sets)) if !run.is_empty() => {
                    self.run = run.into_iter();
                    Ok(read_next(&self.reads, sets))
                }
                end => Err(end.err().map(|error| claim(error, self.can_deny))),
            };
        }
    }

    /// All the bytes that are left.
    pub async fn read_to_end(mut self) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::with_capacity(self.info.len as usize);
        while let Some(part) = self.next().await? {
            bytes.extend_from_slice(&part);
        }
        Ok(bytes)
    }
}

/// Turns "not held" into "not known yet", unless the protocol can rule the block out.
fn claim(error: Error, can_deny: bool) -> Error {
    match error {
        Error::NotFound(slot) if !can_deny => Error::NotYetKnown(slot),
        other => other,
    }
}

/// Opens the version of `slot` with this `id`, or else its rooted or only version. Also returns
/// whether that version is rooted.
fn find(reader: &Reader, slot: Slot, id: Option<BlockId>) -> Result<(BlockSets, bool), Error> {
    let rooted = reader.rooted(slot)?.map(|info| info.block);
    let mut held = Vec::from_iter(reader.blocks_at(slot)?.iter().map(|info| info.block));
    if let Some(id) = id.or(rooted.map(|block| block.id)) {
        held.retain(|block| block.id == id);
    }
    match held[..] {
        [] => Err(Error::NotFound(slot)),
        [block] => Ok((reader.block_sets(block)?, rooted == Some(block))),
        _ => Err(Error::Ambiguous(slot, held.iter().map(|block| block.id).collect())),
    }
}

fn read_next(reads: &Reads, mut sets: BlockSets) -> Reply<(Vec<Set>, BlockSets)> {
    reads.start(move |_| Ok((sets.next_run()?, sets)))
}
