//! The client's ends of the streaming calls. Dropping one cancels its call.

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use kestrel_node::Vote;
use kestrel_protocol::{BlockInfo, MAX_BLOCK_BYTES};
use kestrel_shred::{BlockRef, Lane, PublicKey, SignRequest, Signature, Slot};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use tokio_stream::{Stream, StreamExt};
use tonic::{Request, Status, Streaming};

use crate::client::answers::{Piece, TimedEvent};
use crate::client::connection::Connection;
use crate::convert::{self, name_bytes, required};
use crate::proto::publish_request::{Begin, Part, ServeFirst};
use crate::proto::signer_message::{self, answer::Outcome};
use crate::proto::turbine_client::TurbineClient;
use crate::proto::{self, PublishRequest, SignerMessage};
use crate::token::Token;

/// The most block bytes in one message. Small messages let the node broadcast a block's first sets
/// before its last bytes have arrived.
const MESSAGE_BYTES: usize = 128 << 10;

/// How many messages may be queued for the connection.
const WAITING_MESSAGES: usize = 8;

/// A block that is being published. Dropping it abandons the block.
#[derive(Debug)]
pub struct Publisher {
    parts: mpsc::Sender<Part>,
    /// Holds the one task that makes the call, and aborts it when dropped.
    call: JoinSet<Result<BlockRef, Status>>,
}

impl Publisher {
    pub(super) fn begin(
        mut stub: TurbineClient<Connection>,
        token: Option<&Token>,
        slot: Slot,
        lane: Option<u32>,
        parent: Option<BlockRef>,
        len: Option<usize>,
        return_when_signed: bool,
    ) -> Self {
        let (parts, rest) = mpsc::channel(WAITING_MESSAGES);
        let begin = Part::Begin(Begin {
            slot: slot.0,
            lane,
            parent: parent.map(convert::given),
            return_when_signed,
            length: len.map(|len| len as u64),
        });
        let all = tokio_stream::once(begin).chain(ReceiverStream::new(rest));
        let mut request = Request::new(all.map(|part| PublishRequest { part: Some(part) }));
        if let Some(token) = token {
            token.attach_to(request.metadata_mut());
        }
        let mut call = JoinSet::new();
        call.spawn(
            async move { required("block", stub.publish(request).await?.into_inner().block) },
        );
        Self { parts, call }
    }

    /// Names up to 16 members that are to have the block soonest, after the next leader. Call it before the first
    /// bytes. If the node refuses them, a later call returns the error, and there is no block.
    pub async fn serve_first(&mut self, members: &[PublicKey]) -> Result<(), Status> {
        let keys = members.iter().map(|key| name_bytes(key.0)).collect();
        self.send(Part::ServeFirst(ServeFirst { keys })).await
    }

    /// Sends the block's next bytes to the node.
    pub async fn append(&mut self, bytes: impl Into<Bytes>) -> Result<(), Status> {
        let mut bytes = bytes.into();
        while !bytes.is_empty() {
            self.send(Part::Data(bytes.split_to(bytes.len().min(MESSAGE_BYTES)))).await?;
        }
        Ok(())
    }

    async fn send(&mut self, part: Part) -> Result<(), Status> {
        tokio::select! {
            Ok(()) = self.parts.send(part) => Ok(()),
            refusal = outcome(&mut self.call) => refusal.map(drop),
        }
    }

    /// Ends the block, and returns once it is sent and stored.
    pub async fn finish(self) -> Result<BlockRef, Status> {
        let Self { parts, mut call } = self;
        let send = async move {
            // If the call has already ended, its outcome says why.
            let _ = parts.send(Part::Finish(proto::Nothing {})).await;
            std::future::pending().await
        };
        tokio::select! {
            never = send => never,
            outcome = outcome(&mut call) => outcome,
        }
    }
}

async fn outcome(call: &mut JoinSet<Result<BlockRef, Status>>) -> Result<BlockRef, Status> {
    let outcome = call.join_next().await.and_then(Result::ok);
    outcome.unwrap_or_else(|| Err(Status::aborted("the block has already been abandoned")))
}

/// A node's events.
#[derive(Debug)]
pub struct Subscription(pub(super) Streaming<proto::Event>);

impl Subscription {
    /// The next event of a kind that this client knows. Cancel-safe.
    pub async fn next(&mut self) -> Result<TimedEvent, Status> {
        loop {
            let event = self.0.message().await?.ok_or_else(ended)?;
            if event.kind.is_some() {
                return event.try_into();
            }
        }
    }
}

/// The verified bytes of blocks, as they arrive.
#[derive(Debug)]
pub struct ByteStream(pub(super) Streaming<proto::VerifiedBytes>);

impl ByteStream {
    /// The next set's bytes. Cancel-safe.
    pub async fn next(&mut self) -> Result<Piece, Status> {
        self.0.message().await?.ok_or_else(ended)?.try_into()
    }
}

/// The votes of one topic.
#[derive(Debug)]
pub struct Votes(pub(super) Streaming<proto::Vote>);

impl Votes {
    /// The next vote. Cancel-safe.
    pub async fn next(&mut self) -> Result<Vote, Status> {
        self.0.message().await?.ok_or_else(ended)?.try_into()
    }
}

/// A node's requests for signatures, and the way to answer them.
#[derive(Debug)]
pub struct SignRequests {
    pub(super) requests: Streaming<proto::SignRequest>,
    pub(super) answers: mpsc::Sender<signer_message::Part>,
}

impl SignRequests {
    /// The first message of the signer that has `key`.
    pub(super) fn greeting(
        key: PublicKey,
        started: SystemTime,
        is_returning: bool,
    ) -> SignerMessage {
        SignerMessage {
            part: Some(signer_message::Part::Key(name_bytes(key.0))),
            started_unix_nanos: started.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos()
                as u64,
            is_returning,
            ..SignerMessage::default()
        }
    }

    /// A signer's messages, and the way to add its answers to them.
    pub(super) fn messages(
        first: SignerMessage,
    ) -> (mpsc::Sender<signer_message::Part>, impl Stream<Item = SignerMessage>) {
        let (answers, rest) = mpsc::channel(WAITING_MESSAGES);
        let rest = ReceiverStream::new(rest);
        let rest = rest.map(|part| SignerMessage { part: Some(part), ..SignerMessage::default() });
        (answers, tokio_stream::once(first).chain(rest))
    }

    /// The next request. Cancel-safe.
    pub async fn next(&mut self) -> Result<SignRequest, Status> {
        self.requests.message().await?.ok_or_else(ended)?.try_into()
    }

    /// Answers a request with its signature, or with the reason for refusing it. If the call has
    /// ended, [`Self::next`] says why.
    pub async fn answer(&self, request: &SignRequest, answer: Result<Signature, String>) {
        let outcome =
            answer.map_or_else(Outcome::Refusal, |it| Outcome::Signature(it.to_vec().into()));
        let set_id = name_bytes(request.header.id().0);
        let answer = signer_message::Answer { set_id, outcome: Some(outcome) };
        let _ = self.answers.send(signer_message::Part::Answer(answer)).await;
    }
}

pub(super) fn ended() -> Status {
    Status::unavailable("the node ended the stream")
}

/// A completed block that is being read.
#[derive(Debug)]
pub struct BlockReader {
    /// The block.
    pub info: BlockInfo,
    /// Whether it is on the rooted chain.
    pub rooted: bool,
    /// Its lane.
    pub lane: Lane,
    first: Option<Bytes>,
    rest: Streaming<proto::GetBlockResponse>,
    given: usize,
}

impl BlockReader {
    pub(super) async fn open(mut rest: Streaming<proto::GetBlockResponse>) -> Result<Self, Status> {
        let proto::GetBlockResponse { info, data, rooted, lane } =
            rest.message().await?.ok_or_else(ended)?;
        let first = (!data.is_empty()).then_some(data);
        Ok(Self {
            info: required("info", info)?,
            rooted,
            lane: convert::lane(lane)?,
            first,
            rest,
            given: 0,
        })
    }

    /// The next bytes; `None` once the whole block has been given.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        let data = match self.first.take() {
            Some(data) => Some(data),
            None => self.rest.message().await?.map(|message| message.data),
        };
        match &data {
            Some(data) => self.given += data.len(),
            None if self.given != self.info.len as usize => return Err(ended()),
            None => {}
        }
        Ok(data)
    }

    /// All the bytes that are left.
    pub async fn read_to_end(mut self) -> Result<Vec<u8>, Status> {
        let mut block = Vec::with_capacity((self.info.len as usize).min(MAX_BLOCK_BYTES));
        while let Some(data) = self.next().await? {
            block.extend_from_slice(&data);
        }
        Ok(block)
    }
}
