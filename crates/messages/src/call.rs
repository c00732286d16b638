//! The caller's end of a message or a question.
//!
//! A call is made again only if it is certain that its body was not kept. So a message is delivered at most once.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use kestrel_node::{PublicKey, Topic};
use quinn::{ConnectionError, TransportErrorCode};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::dial::Outgoing;
use crate::error::Error;
use crate::hub::Hub;
use crate::limits::{LONG_PATIENCE, SHORT_BYTES};
use crate::peers::{self, Peer, Route};
use crate::wire::{Broken, Kind, REFUSED, Signal, Stream};
use crate::{dial, successors, tls};

/// How many connections a call may try, since a peer may have restarted, moved or changed its key.
const ATTEMPTS: usize = 3;

/// It is closed once the caller has given up.
pub type Caller = watch::Sender<()>;

pub struct Call {
    pub kind: Kind,
    pub to: PublicKey,
    pub topic: Topic,
    pub bytes: Bytes,
    /// Whether it is a part of a call to the leaders, which [gives way](crate::silence) if its peer is silent.
    pub is_to_leader: bool,
}

/// Why one attempt failed.
enum Failure {
    /// The connection has ended before the body could be kept.
    Unsent(ConnectionError),
    Final(Error),
}

impl Call {
    pub fn new(kind: Kind, to: PublicKey, topic: Topic, bytes: Bytes) -> Self {
        Self { kind, to, topic, bytes, is_to_leader: false }
    }

    /// Returns the answer, which for a message is empty.
    pub async fn make(&self, hub: &Arc<Hub>, caller: &Caller) -> Result<Bytes, Error> {
        let to = self.to;
        let wrong_key = TransportErrorCode::crypto(tls::WRONG_KEY.into());
        // A validator and its spare may both be upstreams under one key, and only one of them shows it.
        let mut wrong = Vec::new();
        successors::look_for(hub, to);
        for _ in 0..ATTEMPTS {
            let next = |it: &_| hub.successors.routes(it, to).find(|it| !wrong.contains(it));
            let route = match wrong.is_empty() {
                true => peers::find(&hub.rosters, next).await.ok_or(Error::UnknownPeer(to))?,
                false => next(&hub.rosters.borrow()).ok_or(Error::WrongKey(to))?,
            };
            match self.attempt(hub, route, caller).await {
                Ok(answer) => return Ok(answer),
                Err(Failure::Final(error)) => return Err(error),
                // A better route may have turned up meanwhile.
                Err(Failure::Unsent(ConnectionError::TimedOut))
                    if next(&hub.rosters.borrow()).is_none_or(|it| it == route) =>
                {
                    break;
                }
                Err(Failure::Unsent(ConnectionError::TransportError(it)))
                    if it.code == wrong_key =>
                {
                    wrong.push(route);
                }
                Err(Failure::Unsent(why)) if is_refusal(&why) => return Err(Error::Refused(to)),
                Err(Failure::Unsent(_)) => {}
            }
        }
        Err(Error::Unreachable(to))
    }

    async fn attempt(
        &self,
        hub: &Arc<Hub>,
        route: Route,
        caller: &Caller,
    ) -> Result<Bytes, Failure> {
        let open = async {
            // The connection comes first, so that the silence which ends a cancelled call ends this one too.
            let (Outgoing { link, turns }, in_use) = dial::connection(hub, route).await?;
            hub.under_way.await_cancelled((self.to, self.topic)).await;
            let turn = turns.take((self.topic, self.bytes.len() > SHORT_BYTES), 1).await;
            let ends = link.connection.open_bi().await?;
            Ok((Stream::new(link, ends), (in_use, turn)))
        };
        let (mut stream, _held) = tokio::select! {
            biased;
            () = caller.closed() => return Err(Failure::Final(Error::Stopped)),
            opened = open => opened.map_err(Failure::Unsent)?,
            () = hub.dialled.until_crowded_out(route), if self.is_to_leader => {
                return Err(Failure::Final(Error::Unreachable(self.to)));
            }
        };
        let peer = Peer { name: self.to, proved: route.transport_key, class: route.class };
        // An exchange can be given up only at some points, at which a hostile peer need not let it arrive.
        let outstayed = caller.closed().then(|()| sleep(LONG_PATIENCE));
        let exchanged = tokio::select! {
            exchanged = self.exchange(hub, &mut stream, peer, caller) => exchanged,
            () = outstayed => Err(Broken),
        };
        let outcome = exchanged.map_err(|Broken| {
            stream.abandon();
            self.failure(&stream)
        });
        outcome?.map_err(Failure::Final)
    }

    async fn exchange(
        &self,
        hub: &Hub,
        stream: &mut Stream,
        peer: Peer,
        caller: &Caller,
    ) -> Result<Result<Bytes, Error>, Broken> {
        let sending = hub.under_way.add((self.to, self.topic), caller);
        let signal =
            stream.write_body((self.kind, self.topic), &self.bytes, caller.closed()).await?;
        drop(sending);
        match signal {
            Signal::NobodyListening => return Ok(Err(Error::NobodyListening(self.to, self.topic))),
            Signal::Taken if self.kind == Kind::Message => return Ok(Ok(Bytes::new())),
            Signal::Taken => {}
            _ => return Err(Broken),
        }
        let signal = tokio::select! {
            signal = stream.read_signal() => signal?,
            () = caller.closed() => return Err(Broken),
        };
        match signal {
            Signal::Answered => {}
            Signal::Unanswered => return Ok(Err(Error::Unanswered(self.to))),
            Signal::NobodyListening => return Ok(Err(Error::NobodyListening(self.to, self.topic))),
            _ => return Err(Broken),
        }
        let len = stream.read_head().await?.len;
        let (answer, _) = stream.read_body(&hub.socket, (&hub.room_for_answers, peer), len).await?;
        let _ = stream.signal(Signal::Taken).await;
        Ok(Ok(answer))
    }

    fn failure(&self, stream: &Stream) -> Failure {
        match stream.link.connection.close_reason() {
            Some(why) if !stream.may_have_arrived(&why) || is_refusal(&why) => Failure::Unsent(why),
            _ => Failure::Final(Error::Interrupted(self.to)),
        }
    }
}

fn is_refusal(why: &ConnectionError) -> bool {
    matches!(why, ConnectionError::ApplicationClosed(it) if it.error_code == REFUSED)
}
