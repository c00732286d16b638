//! Reading a completed block back, a set at a time. Each set passes its checksum first.

use bytes::Bytes;
use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockId, Slot};
use kestrel_store::{BlockSets, Reader};

use crate::Error;
use crate::disk::Reads;
use crate::mailbox::Reply;

/// The bytes of a completed block. See [`Node::block`](crate::Node::block).
pub struct BlockReader {
    info: BlockInfo,
    rooted: bool,
    reads: Reads,
    /// The read of the next set, which is started ahead; or else how the block ended.
    ahead: Result<Reply<Option<(Bytes, BlockSets)>>, Option<Error>>,
}

impl BlockReader {
    pub(crate) async fn open(
        reads: &Reads,
        slot: Slot,
        id: Option<BlockId>,
    ) -> Result<Self, Error> {
        let (sets, rooted) = reads.start(move |reader| find(reader, slot, id)).await?;
        let info = sets.info();
        Ok(Self { info, rooted, ahead: Ok(read_next(reads, sets)), reads: reads.clone() })
    }

    /// Which block it is, its parent and its length.
    pub fn info(&self) -> BlockInfo {
        self.info
    }

    /// Whether it was on the rooted chain when it was opened.
    pub fn is_rooted(&self) -> bool {
        self.rooted
    }

    /// The next part of the block, or `None` after the last. If the call is cancelled, no part is
    /// lost.
    ///
    /// # Errors
    /// [`Error::Damaged`] in place of a damaged part; the node then fetches the block again.
    /// [`Error::NotFound`] if the block is pruned meanwhile. Either is final.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let next = match &mut self.ahead {
            Ok(reply) => reply.await,
            Err(end) => return end.clone().map_or(Ok(None), Err),
        };
        self.ahead = Err(next.as_ref().err().cloned());
        Ok(next?.map(|(bytes, sets)| {
            self.ahead = Ok(read_next(&self.reads, sets));
            bytes
        }))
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

/// Opens the version of `slot` that is meant, and says whether it is rooted.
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

fn read_next(reads: &Reads, mut sets: BlockSets) -> Reply<Option<(Bytes, BlockSets)>> {
    reads.start(move |_| Ok(sets.next().transpose()?.map(|set| (set.data().clone(), sets))))
}
