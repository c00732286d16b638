//! The listener's end of a message or a question.

use std::future::pending;
use std::sync::Arc;

use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::hub::Hub;
use crate::inbox::{Message, Question};
use crate::limits::{Class, LONG_PATIENCE, TINY_ANSWER_BYTES};
use crate::peers::Peer;
use crate::votes;
use crate::wire::{Broken, Head, Kind, Signal, Stream};

/// Serves one stream that `peer` has opened.
pub async fn serve(hub: Arc<Hub>, peer: Peer, mut stream: Stream) {
    if serve_head(&hub, peer, &mut stream).await.is_err() {
        stream.abandon();
    }
}

async fn serve_head(hub: &Arc<Hub>, peer: Peer, stream: &mut Stream) -> Result<(), Broken> {
    let head = stream.read_head().await?;
    match head.kind {
        Kind::Message | Kind::Question => receive(hub, peer, stream, head).await,
        Kind::Votes => votes::pass_on(hub, stream, head.topic).await,
        Kind::Answer => Err(Broken),
    }
}

async fn receive(hub: &Hub, peer: Peer, stream: &mut Stream, head: Head) -> Result<(), Broken> {
    let Head { kind, topic, len } = head;
    let Some(inbox) = hub.inboxes.get(topic) else {
        hub.stats.count(|it| it.unheard += 1);
        stream.signal(Signal::NobodyListening).await?;
        return stream.skip_body(&hub.socket, peer, len).await;
    };
    let (bytes, room) = stream.read_body(&hub.socket, (&inbox.room, peer), len).await?;
    if stream.is_given_up() {
        return Err(Broken);
    }
    let connection = stream.link.connection.clone();
    let queue = |question| {
        let is_validator = peer.class == Class::Member;
        let message = Message { from: peer.name, is_validator, bytes, question };
        // The peer may have lost its standing while the message waited.
        let is_queued =
            connection.close_reason().is_none() && inbox.push(message, peer.proved, room);
        is_queued.then(|| hub.stats.count_topic(topic, |it| it.note_received(len))).is_some()
    };
    if kind == Kind::Message {
        let signal = if queue(None) { Signal::Taken } else { Signal::NobodyListening };
        return stream.signal(signal).await;
    }
    stream.signal(Signal::Taken).await?;
    let turn = inbox.questions[peer.class as usize].take(peer.name, 1);
    let turn = stream.unless_given_up(turn).await?;
    let (answerer, answer) = oneshot::channel();
    if !queue(Some(Question(answerer))) {
        return stream.signal(Signal::NobodyListening).await;
    }
    let Ok(answer) = stream.unless_given_up(answer).await? else {
        return stream.signal(Signal::Unanswered).await;
    };
    hub.stats.count_topic(topic, |it| it.sent_bytes += answer.len() as u64);
    // A peer that leaves its answers unread is given no more of them to hold up.
    let _turn = (answer.len() > TINY_ANSWER_BYTES).then_some(turn);
    stream.signal(Signal::Answered).await?;
    let sending = stream.write_body((Kind::Answer, topic), &answer, pending());
    timeout(LONG_PATIENCE, sending).await?.map(drop)
}
