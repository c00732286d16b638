//! The client's calls for messages. [`Messenger`](kestrel_messages::Messenger) says what each promises.

use std::time::Duration;

use bytes::Bytes;
use kestrel_messages::{Error, MAX_MESSAGE_BYTES, PassedVote};
use kestrel_node::Topic;
use kestrel_shred::PublicKey;
use tonic::metadata::MetadataValue;
use tonic::{Code, Request, Response, Status, Streaming};

use super::Client;
use super::connection::Connection;
use super::streams::ended;
use crate::convert::{name, name_bytes};
use crate::proto;
use crate::proto::turbine_client::TurbineClient;

/// The metadata by which a node says that a failed call has delivered no message.
pub(crate) const NOT_DELIVERED_KEY: &str = "kestrel-not-delivered";

/// The metadata that gives the wait of a refused vote.
pub(crate) const RETRY_AFTER_KEY: &str = "kestrel-retry-after-ms";

/// Whether the node says that a call which ended in `failure` has not delivered its message, so that sending it again
/// cannot deliver it twice.
pub fn was_not_delivered(failure: &Status) -> bool {
    failure.metadata().contains_key(NOT_DELIVERED_KEY)
}

/// How long to wait before sending a vote again, if it was refused for being beyond this node's share.
pub fn retry_after(failure: &Status) -> Option<Duration> {
    failure.metadata().get(RETRY_AFTER_KEY)?.to_str().ok()?.parse().ok().map(Duration::from_millis)
}

/// What a peer has sent or asked.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Message {
    /// The key of a validator, or else the transport key of a follower or an upstream.
    pub from: PublicKey,
    /// Whether `from` is a validator.
    pub is_validator: bool,
    /// What it sent.
    pub bytes: Bytes,
    /// If the peer waits for an answer, the number to give to [`Client::answer`] or [`Client::decline`].
    pub question: Option<u64>,
}

/// The messages and questions of one topic. Dropping it declines the questions that are open.
#[derive(Debug)]
pub struct Listener(Streaming<proto::Message>);

impl Listener {
    /// The next message. Cancel-safe.
    pub async fn next(&mut self) -> Result<Message, Status> {
        let proto::Message { sender, is_validator, data, question } =
            self.0.message().await?.ok_or_else(ended)?;
        Ok(Message {
            from: PublicKey(name("sender", &sender)?),
            is_validator,
            bytes: data,
            question,
        })
    }
}

/// The votes of one topic, as a follower's upstreams pass them on.
#[derive(Debug)]
pub struct PassedVotes(Streaming<proto::Vote>);

impl PassedVotes {
    /// The next vote. Cancel-safe.
    pub async fn next(&mut self) -> Result<PassedVote, Status> {
        let proto::Vote { sender, data, missed, via } =
            self.0.message().await?.ok_or_else(ended)?;
        let via = via.map(|key| name("via", &key).map(PublicKey)).transpose()?;
        Ok(PassedVote { from: PublicKey(name("sender", &sender)?), via, bytes: data, missed })
    }
}

fn undelivered(mut failure: Status) -> Status {
    failure.metadata_mut().insert(NOT_DELIVERED_KEY, MetadataValue::from_static("true"));
    failure
}

/// Far beyond the limit, the node's transport would refuse the call first, and less clearly.
fn checked(bytes: Bytes) -> Result<Bytes, Status> {
    let too_long = Error::TooLong(bytes.len());
    let refusal = || undelivered(Status::invalid_argument(too_long.to_string()));
    Some(bytes).filter(|it| it.len() <= MAX_MESSAGE_BYTES).ok_or_else(refusal)
}

impl Client {
    /// Makes a call that sends `len` bytes to a peer, or with `None` to the leaders, once it has a turn and the node a place for it.
    async fn in_turn<M: Clone, A, F: Future<Output = Result<Response<A>, Status>>>(
        &self,
        (to, topic, len): (Option<PublicKey>, Topic, usize),
        message: M,
        call: impl Fn(TurbineClient<Connection>, Request<M>) -> F,
    ) -> Result<A, Status> {
        let mut turn = self.turns.take(to, topic, len).await;
        loop {
            let answer = call(super::stub(turn.channel()), self.request(message.clone())).await;
            match answer.as_ref().err().filter(|it| was_not_delivered(it)).and_then(retry_after) {
                Some(wait) => self.turns.make_way(&mut turn, wait).await,
                None => return answer.map(Response::into_inner),
            }
        }
    }

    /// Sends up to 16 MiB to a peer, and returns once they are in the queue of the topic's listener there.
    pub async fn send_message(
        &self,
        to: PublicKey,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<(), Status> {
        let data = checked(bytes.into())?;
        let kind = (Some(to), topic, data.len());
        let message = proto::SendMessageRequest { to: name_bytes(to.0), topic: topic.0, data };
        let call = |mut stub: TurbineClient<_>, it| async move { stub.send_message(it).await };
        self.in_turn(kind, message, call).await.map(drop)
    }

    /// The same, and waits for the listener's answer.
    pub async fn ask(
        &self,
        to: PublicKey,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<Bytes, Status> {
        let data = checked(bytes.into())?;
        let kind = (Some(to), topic, data.len());
        let message = proto::SendMessageRequest { to: name_bytes(to.0), topic: topic.0, data };
        let call = |mut stub: TurbineClient<_>, it| async move { stub.ask(it).await };
        self.in_turn(kind, message, call).await.map(|it| it.data)
    }

    /// Sends to the leaders of the running slot and those after it, `slots` in all. Returns how that has ended for each.
    pub async fn send_to_leaders(
        &self,
        slots: u32,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<Vec<(PublicKey, Result<(), Status>)>, Status> {
        let data = checked(bytes.into())?;
        let kind = (None, topic, data.len());
        let message = proto::SendToLeadersRequest { slots, topic: topic.0, data, lane: self.lane };
        let call = |mut stub: TurbineClient<_>, it| async move { stub.send_to_leaders(it).await };
        let answer = self.in_turn(kind, message, call).await?;
        let outcomes = answer.outcomes.into_iter().map(|it| {
            let sent = match Status::new(Code::from_i32(it.code as i32), it.reason) {
                status if status.code() == Code::Ok => Ok(()),
                status => Err(if it.not_delivered { undelivered(status) } else { status }),
            };
            Ok((PublicKey(name("leader", &it.leader)?), sent))
        });
        outcomes.collect()
    }

    /// Receives the messages and questions of `topic` from now on, in place of any earlier listener.
    pub async fn listen(&self, topic: Topic) -> Result<Listener, Status> {
        let request = self.request(proto::ListenRequest { topic: topic.0 });
        Ok(Listener(self.stub().listen(request).await?.into_inner()))
    }

    /// Answers the question with this number.
    pub async fn answer(&self, question: u64, bytes: impl Into<Bytes>) -> Result<(), Status> {
        let message =
            proto::AnswerRequest { question, data: checked(bytes.into())?, decline: false };
        self.stub().answer(self.request(message)).await.map(drop)
    }

    /// Tells its asker that there is no answer.
    pub async fn decline(&self, question: u64) -> Result<(), Status> {
        let message = proto::AnswerRequest { question, data: Bytes::new(), decline: true };
        self.stub().answer(self.request(message)).await.map(drop)
    }

    /// Reads, at a follower, the votes of `topic` that its upstreams pass on. An upstream can forge them.
    pub async fn votes_from_upstreams(&self, topic: Topic) -> Result<PassedVotes, Status> {
        let message = proto::StreamVotesRequest { topic: topic.0, from_upstreams: true };
        Ok(PassedVotes(self.stub().stream_votes(self.request(message)).await?.into_inner()))
    }
}
