//! A socket that can be closed from outside the task that serves it, and that is read only in turns
//! until its client is trusted. So handshakes, pings and calls that are refused wait in line too.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinSet;

use super::line::Line;

/// The most that is read in one turn. It can hold some seventy calls.
const TURN_BYTES: usize = 1024;

/// What a turn costs, besides [`BYTE_COST`] for each of its bytes.
const TURN_COST: Duration = Duration::from_micros(50);
const BYTE_COST: Duration = Duration::from_nanos(100);

/// What each call without the token adds to the cost of its socket's next turn, even if it is refused.
const CALL_COST: Duration = Duration::from_micros(200);

/// A connection's first turns, which are enough for its handshakes and a call with the token, are taken
/// in a quick line of their own. Only a flood of new connections can delay them.
pub(super) const FIRST_TURNS: usize = 16;
const FIRST_TURN_COST: Duration = Duration::from_micros(500);

const UNPOISONED: &str = "a socket's methods do not panic";

/// A connected TCP or Unix socket.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

struct Shared {
    /// `None` once the [`Control`] has closed it.
    socket: Option<Box<dyn Socket>>,
    /// Wakes the task that serves the socket.
    waker: Waker,
    /// `None` once the client is trusted.
    turns: Option<Turns>,
    /// What has been read in the latest turn, and not handed over yet.
    unread: Bytes,
}

/// The turns in which a socket is read.
pub(super) struct Turns {
    first_line: Line,
    line: Line,
    taken: usize,
    /// The cost of the calls since the latest turn.
    owed: Duration,
    /// The wait for the next turn, if there is one. It is a task, because the socket's reader may stop
    /// polling, and that must not stop the line.
    waiting: JoinSet<()>,
}

impl Turns {
    pub(super) fn new(first_line: Line, line: Line) -> Self {
        Self { first_line, line, taken: 0, owed: Duration::ZERO, waiting: JoinSet::new() }
    }

    fn join_line(&mut self, bytes: usize) {
        self.taken += 1;
        let cost = TURN_COST + BYTE_COST * bytes as u32 + std::mem::take(&mut self.owed);
        self.waiting.spawn(match self.taken <= FIRST_TURNS {
            true => self.first_line.clone().take_turn(FIRST_TURN_COST),
            false => self.line.clone().take_turn(cost),
        });
    }
}

impl Shared {
    /// The socket, for an operation that `context` may have to wait for.
    fn socket(&mut self, context: &Context) -> io::Result<Pin<&mut dyn Socket>> {
        self.waker.clone_from(context.waker());
        Ok(Pin::new(self.socket.as_deref_mut().ok_or(io::ErrorKind::ConnectionAborted)?))
    }

    /// Bytes are read before their turn and handed over after it, so an idle socket is in no line.
    fn poll_read(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.socket(context)?;
        if self.unread.is_empty() {
            match &self.turns {
                None => return self.socket(context)?.poll_read(context, buffer),
                Some(turns) if turns.waiting.is_empty() => ready!(self.poll_fill(context))?,
                Some(_) => {}
            }
        }
        if let Some(turns) = &mut self.turns {
            ready!(turns.waiting.poll_join_next(context));
        }
        buffer.put_slice(&self.unread.split_to(self.unread.len().min(buffer.remaining())));
        Poll::Ready(Ok(()))
    }

    /// Reads the bytes of the next turn. The end of the stream takes a turn too.
    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut bytes = [0; TURN_BYTES];
        let mut bytes = ReadBuf::new(&mut bytes);
        ready!(self.socket(context)?.poll_read(context, &mut bytes))?;
        self.unread = Bytes::copy_from_slice(bytes.filled());
        self.turns.iter_mut().for_each(|turns| turns.join_line(self.unread.len()));
        Poll::Ready(Ok(()))
    }
}

/// Controls a [`ClosableSocket`].
pub(super) struct Control(Arc<Mutex<Shared>>);

impl Control {
    /// Charges a call without the token, which also ends the socket's first turns.
    pub(super) fn charge_call(&self) {
        if let Some(turns) = &mut self.0.lock().expect(UNPOISONED).turns {
            (turns.taken, turns.owed) = (FIRST_TURNS, turns.owed + CALL_COST);
        }
    }

    /// From now on the socket is read without waiting in line.
    pub(super) fn trust(&self) {
        let mut shared = self.0.lock().expect(UNPOISONED);
        if shared.turns.take().is_some() {
            shared.waker.wake_by_ref();
        }
    }

    /// Frees the descriptor at once, whatever the task that serves the socket is waiting for.
    pub(super) fn close(self) {
        let mut shared = self.0.lock().expect(UNPOISONED);
        shared.socket = None;
        shared.waker.wake_by_ref();
    }
}

/// A socket whose reads and writes fail once its [`Control`] has closed it.
pub(crate) struct ClosableSocket<Guard> {
    shared: Arc<Mutex<Shared>>,
    /// A value that is dropped with the socket.
    pub(super) guard: Guard,
}

impl<Guard> ClosableSocket<Guard> {
    pub(super) fn new(
        socket: Box<dyn Socket>,
        turns: Option<Turns>,
        guard: Guard,
    ) -> (Self, Control) {
        let (socket, waker) = (Some(socket), Waker::noop().clone());
        let shared = Arc::new(Mutex::new(Shared { socket, waker, turns, unread: Bytes::new() }));
        (Self { shared: shared.clone(), guard }, Control(shared))
    }

    fn poll<T>(
        &self,
        context: &mut Context,
        operation: impl FnOnce(Pin<&mut dyn Socket>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        operation(self.shared.lock().expect(UNPOISONED).socket(context)?, context)
    }
}

impl<Guard> AsyncRead for ClosableSocket<Guard> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.shared.lock().expect(UNPOISONED).poll_read(context, buffer)
    }
}

impl<Guard> AsyncWrite for ClosableSocket<Guard> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll(context, |socket, context| socket.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll(context, |socket, context| socket.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, |socket, context| socket.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, |socket, context| socket.poll_shutdown(context))
    }
}
