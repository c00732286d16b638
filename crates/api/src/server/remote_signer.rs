//! A [`Signer`] that passes each request to the client of the `Sign` call.
//!
//! There is one such client at a time. The newest takes the place of the one before, so that a
//! connection which has died unnoticed cannot lock out a signer that has restarted. Only a signer
//! that comes back after it was replaced does not.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::stream::{self, Stream};
use kestrel_node::{PendingSignature, Signer};
use kestrel_shred::{Lanes, PublicKey, SetId};
use tokio::sync::mpsc::{self, error::TrySendError};
use tonic::{Status, Streaming};

use crate::convert::name;
use crate::proto::signer_message::{Answer, Part, answer::Outcome};
use crate::proto::{self, SignerMessage};

/// The most requests that may wait for the client to read them.
const MAX_UNREAD_REQUESTS: usize = 4096;

/// The most characters of a client's refusal that are passed on, to logs among other places.
const MAX_REFUSAL_CHARS: usize = 200;

/// The signer of a node whose signing key is with a client of the API. Give one clone to the node, as
/// [`Config::signer`](kestrel_node::Config::signer), and one to the server, as
/// [`Options::signer`](super::Options::signer).
#[derive(Clone, Debug)]
pub struct RemoteSigner {
    key: PublicKey,
    /// The way to the latest client. It is closed once that client's call has ended.
    client: Arc<Mutex<Option<Client>>>,
}

#[derive(Clone, Debug)]
struct Client {
    requests: mpsc::Sender<PendingSignature>,
    started_unix_nanos: u64,
}

impl RemoteSigner {
    /// The signer of the validator `key`, which is down until a client connects.
    pub fn new(key: PublicKey) -> Self {
        Self { key, client: Arc::default() }
    }

    fn client(&self) -> MutexGuard<'_, Option<Client>> {
        self.client.lock().expect("no holder panics")
    }

    /// Makes the sender of `messages` the signer, if it has the validator's key.
    pub(super) async fn connect(
        &self,
        mut messages: Streaming<SignerMessage>,
        is_spare: bool,
    ) -> Result<Call, Status> {
        let SignerMessage { part, started_unix_nanos, is_returning, keeps_terms } =
            messages.message().await?.unwrap_or_default();
        let Some(Part::Key(key)) = part else {
            return Err(Status::invalid_argument("the first message must be `key`"));
        };
        let key = PublicKey(name("key", &key)?);
        if key != self.key {
            let why = format!("this node is the validator {}, and not {key}", self.key);
            return Err(Status::failed_precondition(why));
        }
        if keeps_terms && is_spare {
            return Err(Status::failed_precondition(
                "this signer keeps terms, and would refuse a spare that takes over without it; upgrade \
                 `kestrel sign`, or have your own signer sign for every host and leave out `keeps_terms`",
            ));
        }
        let (sender, requests) = mpsc::channel(MAX_UNREAD_REQUESTS);
        let mut client = self.client();
        let is_later =
            |it: &Client| !it.requests.is_closed() && it.started_unix_nanos > started_unix_nanos;
        if is_returning && client.as_ref().is_some_and(is_later) {
            return Err(replaced());
        }
        *client = Some(Client { requests: sender, started_unix_nanos });
        tracing::info!("a signer has connected");
        Ok(Call { messages, requests, unanswered: BTreeMap::new() })
    }
}

impl Signer for RemoteSigner {
    fn public_key(&self) -> PublicKey {
        self.key
    }

    fn sign(&self, pending: PendingSignature) {
        let Some(client) = self.client().clone() else { return pending.fail(NOT_CONNECTED) };
        match client.requests.try_send(pending) {
            Ok(()) => {}
            Err(TrySendError::Closed(pending)) => pending.fail(NOT_CONNECTED),
            Err(TrySendError::Full(pending)) => pending.fail("it does not read its requests"),
        }
    }

    fn is_down(&self) -> bool {
        self.client().as_ref().is_none_or(|client| client.requests.is_closed())
    }
}

const NOT_CONNECTED: &str = "it is not connected";

fn replaced() -> Status {
    Status::aborted("another signer has connected")
}

fn printable(refusal: &str) -> String {
    refusal.chars().filter(|it| !it.is_control()).take(MAX_REFUSAL_CHARS).collect()
}

/// One client's `Sign` call. Dropping it fails the requests that the client has not answered.
pub(super) struct Call {
    messages: Streaming<SignerMessage>,
    requests: mpsc::Receiver<PendingSignature>,
    /// At most the sets of the blocks that the node is publishing.
    unanswered: BTreeMap<SetId, PendingSignature>,
}

impl Call {
    /// The requests to send. Answers are taken for as long as this is polled, until `stopped`.
    pub(super) fn into_requests(
        self,
        lanes: Lanes,
        stopped: impl Future<Output = ()>,
    ) -> impl Stream<Item = Result<proto::SignRequest, Status>> {
        stream::try_unfold((self, Box::pin(stopped)), move |(mut call, mut stopped)| async move {
            let request = tokio::select! {
                request = call.next_request(lanes) => request?,
                () = &mut stopped => return Err(Status::unavailable("the node has stopped")),
            };
            Ok(request.map(|request| (request, (call, stopped))))
        })
    }

    /// Takes answers until there is a request to send; `None` if the client has ended its stream.
    async fn next_request(&mut self, lanes: Lanes) -> Result<Option<proto::SignRequest>, Status> {
        loop {
            tokio::select! {
                message = self.messages.message() => match message?.map(|it| it.part) {
                    Some(Some(Part::Answer(answer))) => self.take_answer(answer)?,
                    Some(_) => return Err(Status::invalid_argument("expected an `answer`")),
                    None => return Ok(None),
                },
                pending = self.requests.recv() => {
                    let pending = pending.ok_or_else(replaced)?;
                    self.unanswered.retain(|_, it| it.is_wanted());
                    if pending.is_wanted() {
                        let request = *pending.request();
                        self.unanswered.insert(request.header.id(), pending);
                        return Ok(Some(proto::SignRequest::new(request, lanes)));
                    }
                }
            }
        }
    }

    fn take_answer(&mut self, Answer { set_id, outcome }: Answer) -> Result<(), Status> {
        // An answer that matches no request is for a block that has been given up.
        let Some(pending) = self.unanswered.remove(&SetId(name("set_id", &set_id)?)) else {
            return Ok(());
        };
        match outcome {
            Some(Outcome::Signature(signature)) => match signature[..].try_into() {
                Ok(signature) => pending.answer(signature),
                Err(_) => pending.fail("its signature is not 64 bytes long"),
            },
            Some(Outcome::Refusal(why)) => pending.fail(printable(&why)),
            None => pending.fail("its answer has no `signature` or `refusal`"),
        }
        Ok(())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        tracing::warn!("a signer has disconnected");
        for pending in std::mem::take(&mut self.unanswered).into_values() {
            pending.fail("it has disconnected");
        }
    }
}
