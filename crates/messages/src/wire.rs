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

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use kestrel_node::Topic;
use quinn::{Connection, RecvStream, SendStream, VarInt, WriteError};
use tokio::time::timeout;

use crate::limits::{
    CONNECTION_WINDOW, LONG_PATIENCE, MAX_MESSAGE_BYTES, SHORT_BYTES, SHORT_PATIENCE,
};
use crate::peers::Peer;
use crate::room::{Held, Room};
use crate::socket::Socket;

/// The codes with which a connection is closed. After `REFUSED`, none of its streams has been read.
pub const ENDED: VarInt = VarInt::from_u32(0);
pub const REFUSED: VarInt = VarInt::from_u32(1);
pub const BROKE_RULES: VarInt = VarInt::from_u32(2);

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
    pub connection: Connection,
    pub send: SendStream,
    pub recv: RecvStream,
    /// Whether a whole body has been handed to QUIC, and may have been kept.
    pub may_have_arrived: bool,
}

impl Stream {
    pub fn new(connection: Connection, (send, recv): (SendStream, RecvStream)) -> Self {
        Self { connection, send, recv, may_have_arrived: false }
    }

    pub async fn read_array<const N: usize>(&mut self) -> Result<[u8; N], Broken> {
        let mut bytes = [0; N];
        self.recv.read_exact(&mut bytes).await?;
        Ok(bytes)
    }

    pub async fn signal(&mut self, signal: Signal) -> Result<(), Broken> {
        Ok(timeout(SHORT_PATIENCE, self.send.write_all(&[signal as u8])).await??)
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
            timeout(SHORT_PATIENCE, self.read_array::<9>()).await??;
        let all = [Kind::Message, Kind::Question, Kind::Answer, Kind::Votes];
        let kind = all.into_iter().find(|&it| it as u8 == byte).ok_or(Broken)?;
        let (topic, len) = (u32::from_le_bytes([t0, t1, t2, t3]), u32::from_le_bytes(len) as usize);
        (len <= MAX_MESSAGE_BYTES).then_some(Head { kind, topic: Topic(topic), len }).ok_or(Broken)
    }

    /// Sends a head and its body, up to the signal that says what became of them. If the receiver has no room, this ends
    /// once the sender has `given_up`.
    pub async fn write_body(
        &mut self,
        (kind, topic): (Kind, Topic),
        body: &Bytes,
        given_up: impl Future<Output = ()>,
    ) -> Result<Signal, Broken> {
        self.write_head(Head { kind, topic, len: body.len() }).await?;
        if body.len() <= SHORT_BYTES {
            self.write_bytes(body).await?;
        }
        match self.read_signal().await? {
            Signal::Go => {}
            Signal::Wait => {
                self.may_have_arrived = false;
                tokio::select! {
                    biased;
                    () = given_up => return Err(Broken),
                    signal = self.read_signal() => match signal? {
                        Signal::Room => self.signal(Signal::Go).await?,
                        other => return Ok(other),
                    },
                }
            }
            other => return Ok(other),
        }
        self.write_bytes(body).await?;
        self.read_signal().await
    }

    async fn write_bytes(&mut self, body: &Bytes) -> Result<(), Broken> {
        // Short messages and signals go ahead of long ones.
        self.send.set_priority(-i32::from(body.len() > SHORT_BYTES))?;
        match self.send.write_chunk(body.clone()).await {
            // The receiver says why in its signal.
            Err(WriteError::Stopped(_)) => Ok(()),
            written => Ok(written.map(|()| self.may_have_arrived = true)?),
        }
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
        let held = match (&mut taking).now_or_never() {
            Some(held) if is_long => self.signal(Signal::Go).await.map(|()| held)?,
            Some(held) => held,
            None => {
                let dropped = if is_long { 0 } else { len };
                self.read_chunks(socket, peer, dropped, |_| {}).await?;
                self.signal(Signal::Wait).await?;
                let held = self.unless_given_up(taking).await?;
                self.signal(Signal::Room).await?;
                let next = timeout(SHORT_PATIENCE, self.read_signal()).await??;
                (next == Signal::Go).then_some(held).ok_or(Broken)?
            }
        };
        if is_long {
            // Widening the window gives credit at once, and narrowing it takes none back. So this gives `len`, once.
            let window = |bytes: usize| VarInt::from_u32(bytes as u32);
            self.connection.set_receive_window(window(CONNECTION_WINDOW + len));
            self.connection.set_receive_window(window(CONNECTION_WINDOW));
        }
        let mut body = Vec::with_capacity(len);
        let read = self.read_chunks(socket, peer, len, |it| body.extend_from_slice(it)).await;
        if is_long && read.is_err() {
            // The credit that is left could fill memory for which nobody has taken room.
            self.connection.close(BROKE_RULES, b"a long body was not finished");
        }
        read.map(|()| (body.into(), held))
    }

    async fn read_chunks(
        &mut self,
        socket: &Socket,
        peer: Peer,
        len: usize,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), Broken> {
        let read = async {
            let (mut left, mut unpaced) = (len, 0);
            while left > 0 {
                let chunk = self.recv.read_chunk(left, true).await?.ok_or(Broken)?.bytes;
                take(&chunk);
                (left, unpaced) = (left - chunk.len(), unpaced + chunk.len());
                if left == 0 || unpaced >= SHORT_BYTES / 2 {
                    socket.pace_reading(peer.class, std::mem::take(&mut unpaced)).await;
                }
            }
            Ok(())
        };
        timeout(patience(len), read).await?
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

/// How long a peer may take over a body of `len` bytes.
pub fn patience(len: usize) -> Duration {
    if len > SHORT_BYTES { LONG_PATIENCE } else { SHORT_PATIENCE }
}
