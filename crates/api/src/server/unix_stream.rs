//! A Unix socket whose thread is not woken when the client reads.
//!
//! Linux says that such a socket is writable each time that its peer has read something. Tokio's own stream always listens
//! for that, so each batch of events would wake the thread twice. This one listens only once a write has found it full.

use std::io::{self, IoSlice, Read, Write};
use std::net::Shutdown;
use std::os::unix::net;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

/// Memory must be cleared before it is read into. A client that has sent more than this is sending blocks.
const SMALL_READ_BYTES: usize = 4096;

pub(super) enum UnixStream {
    /// The waker is that of the latest read.
    Light(AsyncFd<net::UnixStream>, Waker),
    Bulk(tokio::net::UnixStream),
    /// The runtime has refused the socket.
    Broken,
}

impl UnixStream {
    #[allow(unsafe_code, reason = "Tokio has no safe way to listen for reads alone")]
    pub(super) fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        let stream = stream.into_std()?;
        // SAFETY: The stream owns its descriptor, and is never replaced while it is registered.
        let stream = unsafe { AsyncFd::register_with_interest(stream, Interest::READABLE) }?;
        Ok(Self::Light(stream, Waker::noop().clone()))
    }

    /// Tokio's stream, which this is from now on.
    fn bulk(&mut self) -> io::Result<Pin<&mut tokio::net::UnixStream>> {
        if let Self::Light(..) = self
            && let Self::Light(stream, reader) = std::mem::replace(self, Self::Broken)
        {
            reader.wake();
            *self = Self::Bulk(tokio::net::UnixStream::from_std(stream.into_inner())?);
        }
        match self {
            Self::Bulk(stream) => Ok(Pin::new(stream)),
            _ => Err(io::ErrorKind::ConnectionAborted.into()),
        }
    }
}

impl AsyncRead for UnixStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self::Light(stream, reader) = &mut *self else {
            return self.bulk()?.poll_read(context, buffer);
        };
        reader.clone_from(context.waker());
        let room = buffer.initialize_unfilled_to(buffer.remaining().min(SMALL_READ_BYTES));
        let count = loop {
            let mut readable = ready!(stream.poll_read_ready(context))?;
            if let Ok(count) = readable.try_io(|it| it.get_ref().read(room)) {
                let count = count?;
                // A short read has emptied the socket.
                if (1..room.len()).contains(&count) {
                    readable.clear_ready();
                }
                break count;
            }
        };
        buffer.advance(count);
        if count == SMALL_READ_BYTES {
            self.bulk()?;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for UnixStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if let Self::Light(stream, _) = &*self {
            match stream.get_ref().write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
        self.bulk()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match &*self {
            Self::Light(stream, _) => Poll::Ready(stream.get_ref().shutdown(Shutdown::Write)),
            _ => self.bulk()?.poll_shutdown(context),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_read_that_waits_goes_on_after_a_write_has_found_the_socket_full() {
        let (ours, mut theirs) = tokio::net::UnixStream::pair().unwrap();
        let (mut reader, mut writer) = tokio::io::split(UnixStream::new(ours).unwrap());
        let reading = tokio::spawn(async move { reader.read_u8().await.unwrap() });
        tokio::task::yield_now().await;
        let sent = Vec::from_iter((0..4_000_000_u32).map(|it| (it % 251) as u8));
        let mut got = vec![0; sent.len()];
        tokio::try_join!(writer.write_all(&sent), theirs.read_exact(&mut got)).unwrap();
        assert!(got == sent);
        theirs.write_u8(7).await.unwrap();
        assert_eq!(reading.await.unwrap(), 7);
    }

    #[tokio::test]
    async fn small_and_large_requests_arrive_whole_and_so_does_their_end() {
        for len in [1, SMALL_READ_BYTES - 1, SMALL_READ_BYTES, 100_000] {
            let (ours, mut theirs) = tokio::net::UnixStream::pair().unwrap();
            let (mut ours, sent) = (UnixStream::new(ours).unwrap(), vec![9; len]);
            let mut got = Vec::with_capacity(2 * len);
            let send = async { theirs.write_all(&sent).await.and(theirs.shutdown().await) };
            tokio::try_join!(send, ours.read_to_end(&mut got)).unwrap();
            assert!(got == sent);
            assert_eq!(matches!(ours, UnixStream::Bulk(_)), len >= SMALL_READ_BYTES);
        }
    }
}
