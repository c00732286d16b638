//! Waking a thread that waits for its mail, and perhaps for a socket. That costs a system call only while it waits.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};
use std::time::Duration;

use arrayvec::ArrayVec;
use rustix::event::{PollFd, PollFlags, poll};

use crate::net::socket::Socket;

/// What ends the thread's wait, besides the time.
#[derive(Clone, Copy)]
pub(crate) enum WakeFor<'a> {
    UrgentMail,
    Mail,
    /// Any mail, a [knock](Waker::knock), or a datagram at one of these sockets.
    Anything([Option<&'a Socket>; 2]),
}

/// The states of the thread, by how little it takes to wake it.
const AWAKE: u8 = 0;
const RESTING: u8 = 1;
const DOZING: u8 = 2;
const ASLEEP: u8 = 3;

pub(crate) struct Waker {
    state: AtomicU8,
    /// Whether mail that cannot wait has been posted since the thread last took its mail.
    has_urgent: AtomicBool,
    has_knocked: AtomicBool,
    pipe: (PipeReader, PipeWriter),
}

impl Waker {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            state: AWAKE.into(),
            has_urgent: false.into(),
            has_knocked: false.into(),
            pipe: io::pipe()?,
        })
    }

    /// Says that mail has been posted which cannot wait.
    pub(crate) fn wake(&self) {
        self.has_urgent.store(true, SeqCst);
        self.wake_from(RESTING);
    }

    /// Says that mail has been posted which can wait for the end of a rest.
    pub(crate) fn wake_unless_resting(&self) {
        self.wake_from(DOZING);
    }

    /// Wakes the thread only if a datagram would.
    pub(crate) fn knock(&self) {
        self.has_knocked.store(true, SeqCst);
        self.wake_from(ASLEEP);
    }

    fn wake_from(&self, least: u8) {
        if self.state.fetch_update(SeqCst, SeqCst, |it| (it >= least).then_some(AWAKE)).is_ok() {
            // This write cannot fail: the pipe is never full, and both its ends live in the waker.
            let _ = (&self.pipe.1).write(&[0]);
        }
    }

    /// The thread calls this before it takes its mail.
    pub(crate) fn begin_turn(&self) {
        self.has_urgent.store(false, SeqCst);
        self.has_knocked.store(false, SeqCst);
    }

    /// Whether the thread has nothing to do, and has not been woken.
    pub(crate) fn is_waiting(&self) -> bool {
        self.state.load(SeqCst) != AWAKE
    }

    pub(crate) fn has_urgent(&self) -> bool {
        self.has_urgent.load(SeqCst)
    }

    /// Sleeps until `timeout` has passed, at the longest, unless there is such mail already.
    pub(crate) fn wait(&self, wake_for: WakeFor, timeout: Duration, has_mail: impl Fn() -> bool) {
        let Self { state, pipe: (pipe, _), .. } = self;
        let depth = match wake_for {
            WakeFor::UrgentMail => RESTING,
            WakeFor::Mail => DOZING,
            WakeFor::Anything(_) => ASLEEP,
        };
        state.store(depth, SeqCst);
        let has_knocked = depth == ASLEEP && self.has_knocked.load(SeqCst);
        let mut sources = ArrayVec::<_, 3>::from_iter([PollFd::new(pipe, PollFlags::IN)]);
        if let WakeFor::Anything(sockets) = wake_for {
            sources.extend(sockets.into_iter().flatten().map(|it| PollFd::new(it, PollFlags::IN)));
        }
        if !has_knocked && !has_mail() && !timeout.is_zero() {
            // `poll` can fail only by being interrupted, and waking early is harmless.
            let _ = poll(&mut sources, timeout.try_into().ok().as_ref());
        }
        state.store(AWAKE, SeqCst);
        if !sources[0].revents().is_empty() {
            let _ = (&*pipe).read(&mut [0; 16]);
        }
    }
}
