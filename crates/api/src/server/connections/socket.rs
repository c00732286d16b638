//! A socket that can be closed from outside the task that serves it.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const UNPOISONED: &str = "a socket's methods do not panic";

/// A connected TCP or Unix socket.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

struct Shared {
    /// `None` once the [`Closer`] has closed it.
    socket: Option<Box<dyn Socket>>,
    /// Wakes the task that serves the socket.
    waker: Waker,
}

/// Closes a [`ClosableSocket`].
pub(super) struct Closer(Arc<Mutex<Shared>>);

impl Closer {
    /// Frees the descriptor at once, whatever the task that serves the socket is waiting for.
    pub(super) fn close(self) {
        let mut shared = self.0.lock().expect(UNPOISONED);
        shared.socket = None;
        shared.waker.wake_by_ref();
    }
}

/// A socket whose reads and writes fail once its [`Closer`] has been used.
pub(crate) struct ClosableSocket<Guard> {
    shared: Arc<Mutex<Shared>>,
    /// A value that is dropped with the socket.
    pub(super) guard: Guard,
}

impl<Guard> ClosableSocket<Guard> {
    pub(super) fn new(socket: Box<dyn Socket>, guard: Guard) -> (Self, Closer) {
        let shared = Shared { socket: Some(socket), waker: Waker::noop().clone() };
        let shared = Arc::new(Mutex::new(shared));
        (Self { shared: shared.clone(), guard }, Closer(shared))
    }

    fn poll<T>(
        &self,
        context: &mut Context,
        operation: impl FnOnce(Pin<&mut dyn Socket>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut shared = self.shared.lock().expect(UNPOISONED);
        shared.waker.clone_from(context.waker());
        match &mut shared.socket {
            Some(socket) => operation(Pin::new(&mut **socket), context),
            None => Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())),
        }
    }
}

impl<Guard> AsyncRead for ClosableSocket<Guard> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll(context, |socket, context| socket.poll_read(context, buffer))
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
