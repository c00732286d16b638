//! The calls.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::future::join_all;
use kestrel_node::{PublicKey, Topic, Transport};
use tokio::sync::watch;

use crate::call::Call;
use crate::congestion;
use crate::error::{Error, check_length};
use crate::hub::{Controllers, Hub};
use crate::inbox::Listener;
use crate::limits::MAX_LEADER_SLOTS;
use crate::stats::Stats;
use crate::votes::{self, Audience, PassedVotes};
use crate::wire::Kind;

/// Sends and receives a node's messages. Like a clone of the node's own handle, it keeps the node running.
#[derive(Clone)]
pub struct Messenger {
    node: Transport,
    hub: Arc<Hub>,
}

impl Messenger {
    /// The messenger of a [`Node`](kestrel_node::Node) or a [`Transport`]. The first call starts its thread, which runs
    /// until the node stops. Before that, the node seems dead to its peers' messengers.
    pub fn of(node: &Transport) -> io::Result<Self> {
        Self::with_controller(node, Arc::new(congestion::Factory))
    }

    /// For the benchmark, which compares congestion controllers. See `journal/messages.md` for why the others are not used.
    #[doc(hidden)]
    pub fn with_controller(node: &Transport, controllers: Controllers) -> io::Result<Self> {
        Ok(Self { hub: node.quic_stack(|port| Hub::start(port, controllers))?, node: node.clone() })
    }

    /// Sends up to [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES) to the peer with the key `to`, or to this node itself.
    ///
    /// Success means that the whole message is in the queue of the topic's listener there. It is lost only if that listener
    /// or its node ends first, so [`ask`](Self::ask) if you must know that it was handled. It is delivered at most once,
    /// and before any that you send afterwards. Calls that are open together may overtake each other.
    ///
    /// The call waits for as long as the link or the listener is busy, and fails if the peer is silent for 10 s. If you drop
    /// it, the message may still be delivered, but not after a later one to that peer and topic, which waits for it.
    pub async fn send(
        &self,
        to: PublicKey,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<(), Error> {
        self.call(Call::new(Kind::Message, to, topic, bytes.into())).await.map(drop)
    }

    /// Like [`Self::send`], and waits for the listener's [answer](crate::Question::answer). A live peer may take any time
    /// over that, so give the call a deadline.
    pub async fn ask(
        &self,
        to: PublicKey,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<Bytes, Error> {
        self.call(Call::new(Kind::Question, to, topic, bytes.into())).await
    }

    /// Receives the messages and questions of `topic` from now on. Up to 64 topics may have a listener.
    ///
    /// A topic has one listener. A later one takes its place, with what it had left unread. While it is slow, its senders
    /// wait. When it is dropped, so are its unread messages.
    pub fn listen(&self, topic: Topic) -> Result<Listener, Error> {
        let listener = self.hub.inboxes.listen(topic)?;
        self.hub.stats.count_topic(topic, |_| {});
        Ok(listener)
    }

    async fn coming_leaders(&self, slots: usize) -> Result<Vec<PublicKey>, Error> {
        if !(1..=MAX_LEADER_SLOTS).contains(&slots) {
            return Err(Error::LeaderSlots(slots));
        }
        let leaders = self.node.coming_leaders(slots).await.or(Err(Error::Stopped))?;
        Some(leaders).filter(|it| !it.is_empty()).ok_or(Error::NoLeader)
    }

    /// Sends to all the [leaders of the coming `slots`](Transport::coming_leaders) at once, and returns how that has ended for each. A dead
    /// leader delays the return, but not the others' messages. A follower reaches only those that are its upstreams.
    ///
    /// Once a leader has been silent for 2 s, only 64 of these calls wait to begin there. For the others it is [unreachable](Error::Unreachable).
    pub async fn send_to_leaders(
        &self,
        slots: usize,
        topic: Topic,
        bytes: impl Into<Bytes>,
    ) -> Result<Vec<(PublicKey, Result<(), Error>)>, Error> {
        let bytes = &bytes.into();
        check_length(bytes)?;
        let leaders = self.coming_leaders(slots).await?.into_iter();
        let send = |to| async move {
            let call = Call::new(Kind::Message, to, topic, bytes.clone());
            (to, self.call(Call { is_to_leader: true, ..call }).await.map(drop))
        };
        Ok(join_all(leaders.map(send)).await)
    }

    /// Reads, at a follower, the votes of `topic` that went to all validators. At a validator it reads those that it receives or sends.
    ///
    /// They come from the upstream that feeds the node its blocks, beginning a moment after the call, and some may be lost
    /// or repeated when that changes. An upstream can forge them, so check their signatures.
    pub fn votes_from_upstreams(&self, topic: Topic) -> Result<PassedVotes, Error> {
        votes::read(&self.hub, topic, Audience::Client)
    }

    /// A snapshot of the counters, for metrics.
    pub fn stats(&self) -> Stats {
        let mut stats = self.hub.stats.snapshot();
        for (topic, unread) in self.hub.inboxes.unread() {
            stats.row(topic).unread += unread as u64;
        }
        stats.connections = self.hub.endpoint.open_connections();
        stats.datagrams_dropped = self.hub.socket.overflows.load(Relaxed);
        stats
    }

    async fn call(&self, call: Call) -> Result<Bytes, Error> {
        let (hub, (caller, _waiting)) = (self.hub.clone(), watch::channel(()));
        let outcome = self.hub.runtime.spawn(async move {
            hub.stats.count_topic(call.topic, |it| it.sending += 1);
            let outcome = async {
                check_length(&call.bytes)?;
                call.make(&hub, &caller).await
            };
            let outcome = outcome.await;
            hub.stats.count_topic(call.topic, |it| {
                it.sending -= 1;
                match &outcome {
                    Ok(answer) => {
                        (it.sent, it.sent_bytes) =
                            (it.sent + 1, it.sent_bytes + call.bytes.len() as u64);
                        it.received_bytes += answer.len() as u64;
                    }
                    Err(_) if caller.is_closed() => *it.failed.entry("given_up").or_default() += 1,
                    Err(error) => *it.failed.entry(error.reason()).or_default() += 1,
                }
            });
            outcome
        });
        outcome.await.unwrap_or(Err(Error::Stopped))
    }
}
