//! The calls for messages.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use axum::http::{HeaderMap, HeaderValue};
use bytes::Bytes;
use futures_util::{Stream, stream};
use kestrel_messages::{Error, MAX_MESSAGE_BYTES, Message, Messenger, PassedVote, Question};
use kestrel_node::{PublicKey, Topic, Transport};
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use crate::client::NOT_DELIVERED_KEY;
use crate::convert::{name, name_bytes};
use crate::proto::{self, send_to_leaders_response::Outcome};

pub(super) fn messenger(node: &Transport) -> Result<Messenger, Status> {
    Messenger::of(node).map_err(|it| Status::internal(format!("cannot start messages: {it}")))
}

fn refusal(error: Error) -> Status {
    let code = match error {
        Error::TooLong(_) | Error::LeaderSlots(_) => Code::InvalidArgument,
        Error::UnknownPeer(_) | Error::NoLeader => Code::FailedPrecondition,
        Error::Refused(_) => Code::PermissionDenied,
        Error::NobodyListening(..) => Code::NotFound,
        Error::Unanswered(_) | Error::Replaced => Code::Aborted,
        Error::TooManyTopics | Error::UpstreamFull => Code::ResourceExhausted,
        // The peer or this node has gone.
        _ => Code::Unavailable,
    };
    let mut refusal = Status::new(code, error.to_string());
    if !error.may_be_delivered() {
        refusal.metadata_mut().insert(NOT_DELIVERED_KEY, MetadataValue::from_static("true"));
    }
    refusal
}

/// Marks the failure of a call that sends a message, if it was refused before the messenger saw it. The messenger has no
/// doubtful outcome with any of these codes.
pub(super) fn mark_if_refused(headers: &mut HeaderMap) {
    use Code::*;
    let code = headers.get(Status::GRPC_STATUS).map(|it| Code::from_bytes(it.as_bytes()));
    if let Some(
        InvalidArgument | OutOfRange | ResourceExhausted | Unauthenticated | PermissionDenied,
    ) = code
    {
        headers.insert(NOT_DELIVERED_KEY, HeaderValue::from_static("true"));
    }
}

pub(super) async fn send(node: &Transport, it: proto::SendMessageRequest) -> Result<(), Status> {
    let to = PublicKey(name("to", &it.to)?);
    messenger(node)?.send(to, Topic(it.topic), it.data).await.map_err(refusal)
}

pub(super) async fn ask(node: &Transport, it: proto::SendMessageRequest) -> Result<Bytes, Status> {
    let to = PublicKey(name("to", &it.to)?);
    messenger(node)?.ask(to, Topic(it.topic), it.data).await.map_err(refusal)
}

pub(super) async fn send_to_leaders(
    node: &Transport,
    proto::SendToLeadersRequest { slots, topic, data, .. }: proto::SendToLeadersRequest,
) -> Result<Vec<Outcome>, Status> {
    let sent = messenger(node)?.send_to_leaders(slots as usize, Topic(topic), data).await;
    let outcome = |(leader, sent): (PublicKey, Result<(), Error>)| {
        let not_delivered = sent.as_ref().is_err_and(|it| !it.may_be_delivered());
        let status = sent.map_or_else(refusal, |()| Status::ok(""));
        let (code, reason) = (status.code() as u32, status.message().into());
        Outcome { leader: name_bytes(leader.0), code, reason, not_delivered }
    };
    Ok(sent.map_err(refusal)?.into_iter().map(outcome).collect())
}

pub(super) fn votes_from_upstreams(
    node: &Transport,
    topic: Topic,
) -> Result<impl Stream<Item = Result<proto::Vote, Status>> + use<>, Status> {
    let votes = messenger(node)?.votes_from_upstreams(topic).map_err(refusal)?;
    Ok(stream::try_unfold(votes, async |mut votes| {
        let PassedVote { from, via, bytes: data, missed } = votes.next().await.map_err(refusal)?;
        let (sender, via) = (name_bytes(from.0), via.map(|it| name_bytes(it.0)));
        Ok(Some((proto::Vote { sender, data, missed, via }, votes)))
    }))
}

/// The questions that have been streamed to a client and await its answer, each with its topic. The
/// messenger bounds those that are not withdrawn.
#[derive(Clone)]
pub(super) struct Questions(Arc<Mutex<Table>>);

struct Table {
    open: HashMap<u64, (Topic, Question)>,
    /// The number of the stream that listens to each topic.
    streams: HashMap<Topic, u64>,
    last_number: u64,
}

/// Ends the questions of one stream when it is dropped.
struct StreamEnd {
    questions: Questions,
    topic: Topic,
    number: u64,
}

impl StreamEnd {
    /// Numbers a question, or declines it if the stream has been replaced meanwhile.
    fn add(&self, question: Question) -> u64 {
        let mut table = self.questions.table();
        if table.open.len() == table.open.capacity() {
            table.open.retain(|_, (_, it)| !it.is_withdrawn());
        }
        let number = table.next_number();
        if table.streams.get(&self.topic) == Some(&self.number) {
            table.open.insert(number, (self.topic, question));
        }
        number
    }
}

impl Drop for StreamEnd {
    fn drop(&mut self) {
        let mut table = self.questions.table();
        if table.streams.get(&self.topic) == Some(&self.number) {
            table.end_stream(self.topic);
        }
    }
}

impl Table {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    fn end_stream(&mut self, topic: Topic) {
        self.streams.remove(&topic);
        self.open.retain(|_, (of, _)| *of != topic);
    }
}

impl Questions {
    pub(super) fn new() -> Self {
        // The numbers begin anywhere, so that a late answer to an earlier process's question finds none. They stay exact in
        // a language whose numbers are floats.
        let random = kestrel_node::generate_key().public().0;
        let last_number = u64::from_le_bytes(random.as_chunks().0[0]) >> 12;
        Self(
            Mutex::new(Table { open: HashMap::new(), streams: HashMap::new(), last_number }).into(),
        )
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn listen(
        &self,
        node: &Transport,
        topic: Topic,
    ) -> Result<impl Stream<Item = Result<proto::Message, Status>> + use<>, Status> {
        let (messenger, mut table) = (messenger(node)?, self.table());
        let listener = messenger.listen(topic).map_err(refusal)?;
        // A stream whose client hangs is not polled, and so would never learn that it has been replaced.
        table.end_stream(topic);
        let end = StreamEnd { questions: self.clone(), topic, number: table.next_number() };
        table.streams.insert(topic, end.number);
        Ok(stream::try_unfold((listener, end), async |(mut listener, end)| {
            let Message { from, is_validator, bytes: data, question, .. } =
                listener.next().await.map_err(refusal)?;
            let question = question.map(|it| end.add(it));
            let message =
                proto::Message { sender: name_bytes(from.0), is_validator, data, question };
            Ok(Some((message, (listener, end))))
        }))
    }

    pub(super) fn answer(&self, it: proto::AnswerRequest) -> Result<(), Status> {
        // The question stays open for a shorter answer.
        if it.data.len() > MAX_MESSAGE_BYTES {
            return Err(refusal(Error::TooLong(it.data.len())));
        }
        let open = self.table().open.remove(&it.question).filter(|(_, it)| !it.is_withdrawn());
        let why = "no such question is open: it has been answered, its asker has given up, or its stream has ended";
        let (_, question) = open.ok_or_else(|| Status::not_found(why))?;
        if it.decline { Ok(()) } else { question.answer(it.data).map_err(refusal) }
    }
}
