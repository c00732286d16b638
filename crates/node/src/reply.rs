//! A result that one thread owes to another.

use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::sync::oneshot;

use crate::error::Error;

/// The sending end of a [`Reply`].
pub(crate) type Replier<T> = oneshot::Sender<Result<T, Error>>;

/// A future result from one of the node's threads. It is [`Error::Stopped`] if the node stops
/// first.
pub(crate) struct Reply<T>(oneshot::Receiver<Result<T, Error>>);

impl<T> Reply<T> {
    pub(crate) fn new() -> (Replier<T>, Self) {
        let (replier, reply) = oneshot::channel();
        (replier, Self(reply))
    }

    /// Whether the result has arrived, so that awaiting it would return at once.
    pub(crate) fn is_ready(&mut self) -> bool {
        !self.0.is_empty()
    }
}

impl<T> Future for Reply<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|result| result.unwrap_or(Err(Error::Stopped)))
    }
}
