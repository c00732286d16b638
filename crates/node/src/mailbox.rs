//! How other threads reach the packet thread: they post work for it, and wake it if it is idle.
//!
//! Clients share a fixed number of places in the mailbox, and wait for one. The disk threads never
//! wait, since they post only once for each thing that they were asked to do.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use rustix::event::{PollFd, PollFlags, poll};
use tokio::sync::{Semaphore, oneshot};

use crate::Error;
use crate::driver::Driver;
use crate::net::Socket;

/// The clients' calls that may be in the mailbox at once.
const PLACES: usize = 256;

type Mail = Box<dyn FnOnce(&mut Driver) + Send>;

/// Wakes the packet thread. Ringing costs a system call only when it is asleep.
struct Bell {
    asleep: AtomicBool,
    pipe: (PipeReader, PipeWriter),
}

pub(crate) fn new() -> io::Result<(Mailer, Mailbox)> {
    let bell = Arc::new(Bell { asleep: false.into(), pipe: io::pipe()? });
    let (sender, mail) = crossbeam_channel::unbounded();
    let places = Arc::new(Semaphore::new(PLACES));
    Ok((Mailer { sender, places, bell: bell.clone() }, Mailbox { mail, bell }))
}

/// The other threads' end. Work that is posted after the node has stopped is dropped.
#[derive(Clone)]
pub(crate) struct Mailer {
    sender: Sender<Mail>,
    places: Arc<Semaphore>,
    bell: Arc<Bell>,
}

impl Mailer {
    /// Posts work at once, without taking a place.
    pub(crate) fn post(&self, work: impl FnOnce(&mut Driver) + Send + 'static) {
        if self.sender.send(Box::new(work)).is_ok() && self.bell.asleep.swap(false, SeqCst) {
            // The pipe is never full, and its other end lives as long as this one.
            let _ = (&self.bell.pipe.1).write(&[0]);
        }
    }

    /// Posts a client's work, once there is a place for it.
    pub(crate) async fn send(&self, work: impl FnOnce(&mut Driver) + Send + 'static) {
        let place = self.places.clone().acquire_owned().await;
        self.post(move |driver| {
            work(driver);
            drop(place);
        });
    }

    /// Posts a client's work, and waits for its result.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Driver) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (replier, reply) = Reply::new();
        self.send(move |driver| drop(replier.send(work(driver)))).await;
        reply.await
    }
}

/// The packet thread's end.
pub(crate) struct Mailbox {
    mail: Receiver<Mail>,
    bell: Arc<Bell>,
}

impl Mailbox {
    /// The work that is waiting now. What is posted meanwhile is left for the next call.
    pub(crate) fn take(&self) -> impl Iterator<Item = Mail> {
        self.mail.try_iter().take(self.mail.len())
    }

    /// Sleeps until there is mail, a datagram arrives, or `timeout` has passed.
    pub(crate) fn wait(&self, socket: &Socket, timeout: Duration) {
        let Bell { asleep, pipe: (pipe, _) } = &*self.bell;
        asleep.store(true, SeqCst);
        let mut sources = [PollFd::new(pipe, PollFlags::IN), PollFd::new(socket, PollFlags::IN)];
        if self.mail.is_empty() {
            // It can only be interrupted, and waking early is harmless.
            let _ = poll(&mut sources, timeout.try_into().ok().as_ref());
        }
        asleep.store(false, SeqCst);
        if !sources[0].revents().is_empty() {
            let _ = (&*pipe).read(&mut [0; 16]);
        }
    }
}

/// Where the result of a [`Reply`] is put.
pub(crate) type Replier<T> = oneshot::Sender<Result<T, Error>>;

/// A result that one of the node's threads owes. If the node stops first, it says so.
pub(crate) struct Reply<T>(oneshot::Receiver<Result<T, Error>>);

impl<T> Reply<T> {
    pub(crate) fn new() -> (Replier<T>, Self) {
        let (replier, reply) = oneshot::channel();
        (replier, Self(reply))
    }

    /// Whether awaiting it would return at once.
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
