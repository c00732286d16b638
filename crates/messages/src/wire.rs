//! One call on one QUIC stream, as `docs/protocol.md` has it.
//!
//! ```text
//!   short, with room     long, with room      either, without room
//!   head, body ─►        head ─►              head, and a short body ─►   (which is dropped)
//!                             ◄─ Go                 ◄─ Wait … Room
//!                        body ─►              Go, body ─►
//! ```
//!
//! A receiver reads every stream as its bytes come, and so no stream can use up its connection's window. A long body
//! brings its own credit. A sender may give up only between `Wait` and `Room`, when no such credit is outstanding.
//! Later it can only stop reading, at which the receiver drops the body once it is whole.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use kestrel_node::Topic;
use quinn::{ConnectionError, RecvStream, SendStream, VarInt, WriteError};
use tokio::time::{Instant, timeout};

use crate::limits::{LONG_PATIENCE, MAX_MESSAGE_BYTES, SHORT_BYTES};
use crate::link::Link;
use crate::peers::Peer;
use crate::pool::Held;
use crate::resets::{Mark, Trail};
use crate::room::{Arrival, Room};
use crate::socket::Socket;

/// The codes with which a connection is closed. After `REFUSED`, none of its streams has been read.
pub const ENDED: VarInt = VarInt::from_u32(0);
pub const REFUSED: VarInt = VarInt::from_u32(1);
pub const BROKE_RULES: VarInt = VarInt::from_u32(2);

/// The code with which a request for votes is stopped that an upstream has no place for.
const NO_PLACE: VarInt = VarInt::from_u32(3);

/// A body is read in parts of this size, each of which waits for the link in its turn.
const PART_BYTES: usize = SHORT_BYTES / 2;

/// What a head begins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Message = 1,
    Question = 2,
    Answer = 3,
    Votes = 4,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Signal {
    Go = 1,
    Wait = 2,
    Room = 3,
    /// The body has been kept.
    Taken = 4,
    NobodyListening = 5,
    Unanswered = 6,
    /// The head of an answer follows.
    Answered = 7,
}

#[derive(Clone, Copy)]
pub struct Head {
    pub kind: Kind,
    pub topic: Topic,
    pub len: usize,
}

/// The stream has ended too soon, or its peer has broken the rules.
pub struct Broken;

impl<E: std::error::Error> From<E> for Broken {
    fn from(_: E) -> Self {
        Self
    }
}

pub struct Stream {
    pub link: Arc<Link>,
    pub send: SendStream,
    recv: RecvStream,
    /// If a whole body has been handed to QUIC, and may have been kept: when that was.
    written_at: Option<Mark>,
}

impl Stream {
    pub fn new(link: Arc<Link>, (send, recv): (SendStream, RecvStream)) -> Self {
        Self { link, send, recv, written_at: None }
    }

    /// Whether the peer may have kept the body, now that the connection has ended for this reason.
    pub fn may_have_arrived(&self, why: &ConnectionError) -> bool {
        let has_met_successor = |mark| self.trail(|it| it.was_unknown_from(mark)) == Some(true);
        self.written_at.is_some_and(|it| !(*why == ConnectionError::Reset && has_met_successor(it)))
    }

    /// Only a caller asks whether a body has arrived, so an accepted connection needs no trail.
    fn trail<T>(&self, read: impl FnOnce(&Trail) -> T) -> Option<T> {
        self.link.target.as_ref().map(|it| it.trail(read))
    }

    pub async fn read_exact(&mut self, bytes: &mut [u8]) -> Result<(), Broken> {
        self.recv.read_exact(bytes).await?;
        self.link.note_read(bytes.len(), false);
        Ok(())
    }

    pub async fn read_array<const N: usize>(&mut self) -> Result<[u8; N], Broken> {
        let mut bytes = [0; N];
        self.read_exact(&mut bytes).await.map(|()| bytes)
    }

    pub async fn signal(&mut self, signal: Signal) -> Result<(), Broken> {
        Ok(self.link.patiently(self.send.write_all(&[signal as u8])).await??)
    }

    pub async fn read_signal(&mut self) -> Result<Signal, Broken> {
        use Signal::*;
        let [byte] = self.read_array().await?;
        let all = [Go, Wait, Room, Taken, NobodyListening, Unanswered, Answered];
        all.into_iter().find(|&it| it as u8 == byte).ok_or(Broken)
    }

    pub async fn write_head(&mut self, Head { kind, topic, len }: Head) -> Result<(), Broken> {
        let head = [&[kind as u8][..], &topic.0.to_le_bytes(), &(len as u32).to_le_bytes()];
        Ok(self.send.write_all(&head.concat()).await?)
    }

    pub async fn read_head(&mut self) -> Result<Head, Broken> {
        let [byte, t0, t1, t2, t3, len @ ..] =
            self.link.clone().patiently(self.read_array::<9>()).await??;
        let all = [Kind::Message, Kind::Question, Kind::Answer, Kind::Votes];
        let kind = all.into_iter().find(|&it| it as u8 == byte).ok_or(Broken)?;
        let (topic, len) = (u32::from_le_bytes([t0, t1, t2, t3]), u32::from_le_bytes(len) as usize);
        (len <= MAX_MESSAGE_BYTES).then_some(Head { kind, topic: Topic(topic), len }).ok_or(Broken)
    }

    /// Sends a head and its body, up to the signal that says what became of them. Once the sender has `given_up`, this
    /// ends as soon as the body can no longer be kept.
    pub async fn write_body(
        &mut self,
        (kind, topic): (Kind, Topic),
        body: &Bytes,
        given_up: impl Future<Output = ()>,
    ) -> Result<Signal, Broken> {
        let mut given_up = pin!(given_up);
        self.write_head(Head { kind, topic, len: body.len() }).await?;
        if body.len() <= SHORT_BYTES {
            self.write_bytes(&mut [body.clone()], body.len()).await?;
        }
        match self.read_signal().await? {
            Signal::Go => {}
            Signal::Wait => {
                self.written_at = None;
                tokio::select! {
                    biased;
                    () = &mut given_up => return Err(Broken),
                    signal = self.read_signal() => match signal? {
                        Signal::Room => self.signal(Signal::Go).await?,
                        other => return Ok(other),
                    },
                }
            }
            other => return Ok(other),
        }
        let mut rest = [body.clone()];
        let finish = async {
            self.write_bytes(&mut rest, body.len()).await?;
            self.read_signal().await
        };
        tokio::select! {
            biased;
            signal = finish => return signal,
            () = given_up => {}
        }
        // The credit must still be used up. The receiver stops reading once it has dealt with the body.
        let _ = self.recv.stop(ENDED);
        self.write_bytes(&mut rest, body.len()).await?;
        if kind == Kind::Question {
            // It may have been answered already, and the receiver then waits for this end.
            let _ = self.send.finish();
        }
        self.send.stopped().await?;
        Err(Broken)
    }

    /// Writes the `rest` of a body of `len` bytes. If it is cancelled, `rest` has what is still to be written.
    async fn write_bytes(&mut self, rest: &mut [Bytes; 1], len: usize) -> Result<(), Broken> {
        // Short messages and signals go ahead of long ones.
        self.send.set_priority(-i32::from(len > SHORT_BYTES))?;
        // Quinn has even an empty write wait for credit, although what came before was all of an empty message.
        while !rest[0].is_empty() {
            match self.send.write_chunks(rest).await {
                Ok(written) if written.chunks == 1 => rest[0].clear(),
                Ok(_) => {}
                // The receiver says why in its signal.
                Err(WriteError::Stopped(_)) => return Ok(()),
                Err(_) => return Err(Broken),
            }
        }
        self.written_at =
            self.written_at.or_else(|| self.trail(|it| it.mark(Instant::now().into())));
        Ok(())
    }

    /// Reads and drops the body that has followed its head unasked, if it is short, so that its credit goes back.
    pub async fn skip_body(
        &mut self,
        socket: &Socket,
        peer: Peer,
        len: usize,
    ) -> Result<(), Broken> {
        let len = if len > SHORT_BYTES { 0 } else { len };
        self.read_chunks(socket, (peer, None), len, |_| {}).await
    }

    /// Receives the body of `len` bytes whose head has been read, once `peer` has `room` for it.
    pub async fn read_body(
        &mut self,
        socket: &Socket,
        (room, peer): (&Room, Peer),
        len: usize,
    ) -> Result<(Bytes, Held), Broken> {
        let is_long = len > SHORT_BYTES;
        let mut taking = pin!(tokio::task::unconstrained(room.take(peer, len)));
        let mut arrival = match (&mut taking).now_or_never() {
            Some(mut arrival) if is_long => {
                arrival.await_sender(self.signal(Signal::Go)).await?.map(|()| arrival)?
            }
            Some(arrival) => arrival,
            None => {
                self.skip_body(socket, peer, len).await?;
                self.signal(Signal::Wait).await?;
                let mut arrival = self.unless_given_up(taking).await?;
                let offer = async {
                    self.signal(Signal::Room).await?;
                    self.link.clone().patiently(self.read_signal()).await?
                };
                let next = arrival.await_sender(offer).await??;
                (next == Signal::Go).then_some(arrival).ok_or(Broken)?
            }
        };
        if is_long {
            self.link.give_credit(len);
        }
        let mut body = Vec::with_capacity(len);
        let keep = |it: &[u8]| body.extend_from_slice(it);
        let read = self.read_chunks(socket, (peer, Some(&mut arrival)), len, keep).await;
        if is_long && read.is_err() {
            // The credit that is left could fill memory for which nobody has taken room.
            self.link.connection.close(BROKE_RULES, b"a long body was not finished");
        }
        read.map(|()| (body.into(), arrival.end()))
    }

    async fn read_chunks(
        &mut self,
        socket: &Socket,
        (peer, mut arrival): (Peer, Option<&mut Arrival<'_>>),
        len: usize,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), Broken> {
        let (link, is_long) = (&self.link, len > SHORT_BYTES);
        let (mut left, mut patience) = (len, LONG_PATIENCE);
        while left > 0 {
            let (began, mut part) = (Instant::now(), 0);
            let read = async {
                while left > 0 && part < PART_BYTES {
                    // Quinn may have joined megabytes into one chunk.
                    let most = left.min(PART_BYTES - part);
                    let chunk = self.recv.read_chunk(most, true).await?.ok_or(Broken)?.bytes;
                    take(&chunk);
                    link.note_read(chunk.len(), is_long);
                    (left, part) = (left - chunk.len(), part + chunk.len());
                }
                Ok::<(), Broken>(())
            };
            let read = async {
                match is_long {
                    true => timeout(patience, read).await?,
                    false => link.within(patience, read).await?,
                }
            };
            match &mut arrival {
                Some(arrival) => arrival.await_sender(read).await??,
                None => read.await?,
            }
            // The time for which this node holds the body back is not the sender's.
            patience = patience.saturating_sub(began.elapsed());
            socket.pace_reading(peer.class, part, is_long).await;
        }
        Ok(())
    }

    /// Whether the other end has stopped reading, or the connection has ended.
    pub fn is_given_up(&self) -> bool {
        self.send.stopped().now_or_never().is_some()
    }

    /// Tells the caller that there is no place for its request.
    pub fn turn_away(&mut self) -> Broken {
        let _ = self.recv.stop(NO_PLACE);
        Broken
    }

    pub fn is_turned_away(&self) -> bool {
        self.send.stopped().now_or_never() == Some(Ok(Some(NO_PLACE)))
    }

    /// Lets go of whatever has yet to be sent or acknowledged. A stream that is merely dropped goes on sending that.
    pub fn abandon(&mut self) {
        let _ = self.send.reset(ENDED);
    }

    /// Waits for `work`, unless the other end stops reading first.
    pub async fn unless_given_up<T>(&self, work: impl Future<Output = T>) -> Result<T, Broken> {
        tokio::select! {
            biased;
            done = work => Ok(done),
            _ = self.send.stopped() => Err(Broken),
        }
    }
}
