//! A client's own store, through its `ServeBlocks` call.

use std::collections::VecDeque;

use futures_util::{Stream, stream};
use kestrel_node::{Block, BlockRequest, BlockRequests, MAX_OPEN_BLOCK_REQUESTS};
use tonic::{Status, Streaming};

use super::refusal::refusal;
use crate::proto::{self, StoredBlocks};

pub(super) struct RemoteStore {
    answers: Streaming<StoredBlocks>,
    requests: BlockRequests,
    /// The oldest comes first. Some are those that the node has given up on.
    unanswered: VecDeque<BlockRequest>,
}

impl RemoteStore {
    /// The requests to send. Answers are taken for as long as this is polled.
    pub(super) fn requests(
        answers: Streaming<StoredBlocks>,
        requests: BlockRequests,
    ) -> impl Stream<Item = Result<proto::BlockRequest, Status>> {
        let store = Self { answers, requests, unanswered: VecDeque::new() };
        stream::try_unfold(store, async |mut store| {
            Ok(store.next_request().await?.map(|request| (request, store)))
        })
    }

    /// Takes answers until there is a request to send; `None` if the client has ended its stream.
    async fn next_request(&mut self) -> Result<Option<proto::BlockRequest>, Status> {
        loop {
            tokio::select! {
                answer = self.answers.message() => match answer? {
                    Some(answer) => self.take_answer(answer)?,
                    None => return Ok(None),
                },
                request = self.requests.next() => {
                    if self.unanswered.len() == 2 * MAX_OPEN_BLOCK_REQUESTS {
                        self.unanswered.pop_front();
                    }
                    self.unanswered.push_back(request.map_err(refusal)?);
                    return Ok(self.unanswered.back().map(message));
                }
            }
        }
    }

    fn take_answer(
        &mut self,
        StoredBlocks { request, blocks }: StoredBlocks,
    ) -> Result<(), Status> {
        let asked = request.ok_or_else(|| Status::invalid_argument("request must be set"))?;
        let sound = blocks.into_iter().filter_map(|block| {
            let warn =
                |error: &_| tracing::warn!(asked.slot, %error, "the client's block is damaged");
            Block::from_parts(&block.headers, block.data).inspect_err(warn).ok()
        });
        let at = self.unanswered.iter().position(|it| message(it) == asked);
        match at.and_then(|at| self.unanswered.remove(at)) {
            Some(request) => request.answer(sound),
            None => sound.for_each(|block| self.requests.add(block)),
        }
        Ok(())
    }
}

fn message(request: &BlockRequest) -> proto::BlockRequest {
    proto::BlockRequest { slot: request.slot().0, lane: request.lane().0.into() }
}
