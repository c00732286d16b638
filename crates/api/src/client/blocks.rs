//! The client's ends of the calls that give whole blocks.

use bytes::BytesMut;
use kestrel_node::{Block, BlockInfo, Delivery};
use kestrel_protocol::MAX_BLOCK_BYTES;
use kestrel_shred::{Lane, Slot};
use tokio::sync::mpsc;
use tonic::{Status, Streaming};

use super::streams::ended;
use crate::convert::{lane, required};
use crate::proto;

/// The blocks that a node verifies.
#[derive(Debug)]
pub struct Deliveries {
    parts: Streaming<proto::BlockPart>,
    /// The first part of the block that is being read, and its bytes so far.
    begun: Option<(proto::BlockPart, BytesMut)>,
}

impl Deliveries {
    pub(super) fn new(parts: Streaming<proto::BlockPart>) -> Self {
        Self { parts, begun: None }
    }

    /// The next block. Cancel-safe.
    pub async fn next(&mut self) -> Result<Delivery, Status> {
        loop {
            let part = self.parts.message().await?.ok_or_else(ended)?;
            let len = part.info.as_ref().map_or(0, |info| info.length as usize);
            let begin = || (part.clone(), BytesMut::with_capacity(len));
            self.begun.get_or_insert_with(begin).1.extend_from_slice(&part.data);
            if let Some((first, bytes)) = self.begun.take_if(|_| part.last) {
                if first.missed {
                    let (info, lane) = (required("info", first.info)?, lane(first.lane)?);
                    return Ok(Delivery::Missed { info, lane });
                }
                let block = Block::from_parts(&first.headers, bytes);
                return block.map(Delivery::Block).map_err(|it| Status::internal(it.to_string()));
            }
        }
    }
}

/// What peers ask of the caller's store, and the way to answer.
#[derive(Debug)]
pub struct BlockRequests {
    pub(super) requests: Streaming<proto::BlockRequest>,
    pub(super) answers: mpsc::Sender<proto::StoredBlocks>,
}

impl BlockRequests {
    /// The next slot and lane whose blocks are wanted. Cancel-safe.
    pub async fn next(&mut self) -> Result<(Slot, Lane), Status> {
        let request = self.requests.message().await?.ok_or_else(ended)?;
        Ok((Slot(request.slot), lane(request.lane)?))
    }

    /// Gives every block that the caller holds of a slot and lane. If the call has ended, [`Self::next`] says why.
    pub async fn answer(&self, (slot, lane): (Slot, Lane), blocks: &[Block]) {
        let stored = |block: &Block| proto::stored_blocks::Block {
            headers: block.headers().into(),
            data: block.to_vec().into(),
        };
        let request = Some(proto::BlockRequest { slot: slot.0, lane: lane.0.into() });
        // One block always fits a message. Older nodes take only the first message, so all go in one if they fit.
        let len = |block: &Block| block.info().len as usize + block.headers().len();
        let fit = blocks.iter().map(len).sum::<usize>() <= MAX_BLOCK_BYTES;
        let each = if fit { blocks.len().max(1) } else { 1 };
        for blocks in blocks.chunks(each).chain(blocks.is_empty().then_some(blocks)) {
            let blocks = blocks.iter().map(stored).collect();
            let _ = self.answers.send(proto::StoredBlocks { request, blocks }).await;
        }
    }
}

/// Rooted blocks, oldest first.
#[derive(Debug)]
pub struct BlockRange {
    messages: Streaming<proto::GetBlockResponse>,
    begun: Option<(BlockInfo, Vec<u8>)>,
    /// The stream gives its error only once, and then looks as if it had ended well.
    failure: Option<Status>,
}

impl BlockRange {
    pub(super) fn new(messages: Streaming<proto::GetBlockResponse>) -> Self {
        Self { messages, begun: None, failure: None }
    }

    /// The next block and its bytes; `None` once the whole range has been given. After an error, every call gives
    /// that error. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<(BlockInfo, Vec<u8>)>, Status> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        self.read().await.inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    async fn read(&mut self) -> Result<Option<(BlockInfo, Vec<u8>)>, Status> {
        while let Some(proto::GetBlockResponse { info, data, .. }) = self.messages.message().await?
        {
            let (info, mut bytes) = match self.begun.take() {
                Some(begun) => begun,
                // A block that fills its last set is followed by an empty one.
                None if info.is_none() && data.is_empty() => continue,
                None => (required("info", info)?, Vec::new()),
            };
            bytes.extend_from_slice(&data);
            if bytes.len() == info.len as usize {
                return Ok(Some((info, bytes)));
            }
            self.begun = Some((info, bytes));
        }
        self.begun.take().map_or(Ok(None), |_| Err(ended()))
    }
}
