//! The sockets of the validators that the benchmark plays. They hear what the node sends, and answer it.
//!
//! The kernel timestamps each datagram on arrival, so the sockets can be polled at leisure. No
//! thread blocks on them, because on loopback the cost of waking a receiver would be charged to the
//! node that sent the packet.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use kestrel_protocol::{Body, Datagram, Message, Time, ValidatorIndex};
use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};

use super::spawn;
use super::stage::{Stage, now};
use super::waits::Histogram;

const SWEEPERS: usize = 8;
const SWEEP_PAUSE: Duration = Duration::from_millis(10);

/// The most that one call receives, which is a run of datagrams that the kernel has left joined.
const LONGEST_RUN: usize = 1 << 16;

/// A datagram that the node has sent to a played validator.
pub(super) struct Arrival {
    pub to: ValidatorIndex,
    pub at: Time,
    pub content: Content,
}

pub(super) enum Content {
    Shred(Body),
    Message(Message),
    /// It was malformed, or did not have the node's MAC for its receiver.
    Bad,
}

/// How the sockets were read.
#[derive(Default)]
pub(super) struct Heard {
    /// How long the oldest datagram of each batch had waited.
    pub lag: Histogram,
    datagrams: usize,
    runs: usize,
}

impl Heard {
    /// The mean number of datagrams that arrived joined.
    pub fn mean_run(&self) -> f64 {
        self.datagrams as f64 / self.runs.max(1) as f64
    }
}

/// One socket for each validator.
pub(super) struct Peers(Vec<UdpSocket>);

impl Peers {
    pub fn bind(count: usize) -> io::Result<Self> {
        let bind = |_| {
            let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
            socket.set_nonblocking(true)?;
            setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
            setsockopt(&socket, sockopt::RcvBuf, &(4 << 20))?;
            Ok(socket)
        };
        (0..count).map(bind).collect::<io::Result<_>>().map(Self)
    }

    pub fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.0.iter().map(UdpSocket::local_addr).collect()
    }

    /// Has `from` send the node a run of datagrams, each of which is `len` long.
    pub fn send(
        &self,
        stage: &Stage,
        from: ValidatorIndex,
        run: &[u8],
        len: usize,
    ) -> io::Result<()> {
        let (socket, to) = (self.0[from.get()].as_raw_fd(), SockaddrStorage::from(stage.address));
        let segment = len as u16;
        let control = [ControlMessage::UdpGsoSegments(&segment)];
        let control = &control[..usize::from(run.len() > len)];
        loop {
            match sendmsg(socket, &[IoSlice::new(run)], control, MsgFlags::empty(), Some(&to)) {
                Err(Errno::EAGAIN) => thread::yield_now(),
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }

    /// Has `from` send the node a message.
    pub fn tell(&self, stage: &Stage, from: ValidatorIndex, message: &Message) {
        let mut datagram = stage.link(from).seal(message.encode()).to_bytes();
        let len = datagram.len();
        stage.stamp(from, &mut datagram, len);
        // A failed send looks like one more lost packet to the node, which copes with that.
        let _ = self.send(stage, from, &datagram, len);
    }

    /// Runs `work`, and meanwhile gives `hear` all that the sockets receive.
    pub fn listen<T>(
        &self,
        stage: &Stage,
        hear: impl Fn(&[Arrival]) + Sync,
        work: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<(T, Heard)> {
        for socket in &self.0 {
            setsockopt(socket, sockopt::UdpGroSegment, &stage.gro)?;
            // An earlier trial's node may have left something.
            while socket.recv(&mut []).is_ok() {}
        }
        let (done, heard, hear) = (&AtomicBool::new(false), &Mutex::default(), &hear);
        let result = thread::scope(|scope| {
            for first in 0..SWEEPERS {
                let sweeper = Sweeper::new(self, stage, hear, heard);
                spawn(scope, "bench-peers", move || sweeper.run(first, done));
            }
            let result = work();
            done.store(true, Relaxed);
            result
        });
        Ok((result?, std::mem::take(&mut *heard.lock().expect("no panics"))))
    }
}

/// One of the threads that go round the sockets.
struct Sweeper<'a> {
    peers: &'a Peers,
    stage: &'a Stage<'a>,
    hear: &'a (dyn Fn(&[Arrival]) + Sync),
    heard: &'a Mutex<Heard>,
    buffer: Vec<u8>,
    control: Vec<u8>,
    /// The datagrams in the buffer, with their receivers and times.
    unparsed: Vec<(ValidatorIndex, Time, Range<usize>)>,
    /// How many runs they came in.
    runs: usize,
    /// The messages that are on their way, and when each is to arrive.
    answers: Vec<(Time, ValidatorIndex, Message)>,
}

impl<'a> Sweeper<'a> {
    fn new(
        peers: &'a Peers,
        stage: &'a Stage,
        hear: &'a (dyn Fn(&[Arrival]) + Sync),
        heard: &'a Mutex<Heard>,
    ) -> Self {
        let (buffer, control) = (vec![0; 3 * LONGEST_RUN], nix::cmsg_space!(TimeVal, i32));
        Self {
            peers,
            stage,
            hear,
            heard,
            buffer,
            control,
            unparsed: Vec::new(),
            runs: 0,
            answers: Vec::new(),
        }
    }

    fn run(mut self, first: usize, done: &AtomicBool) {
        loop {
            let (is_last, began) = (done.load(Relaxed), now());
            for peer in (first..self.peers.0.len()).step_by(SWEEPERS) {
                while let Some(filled) = self.receive(ValidatorIndex(peer as u32)) {
                    if filled + LONGEST_RUN > self.buffer.len() {
                        self.parse();
                    }
                }
            }
            self.parse();
            let ended = now();
            for (_, from, message) in self.answers.extract_if(.., |it| it.0 <= ended) {
                self.peers.tell(self.stage, from, &message);
            }
            if is_last {
                return;
            }
            thread::sleep(began + SWEEP_PAUSE - ended);
        }
    }

    /// Adds the next run of `peer` to the buffer, if one is waiting, and returns how far that is then filled.
    fn receive(&mut self, peer: ValidatorIndex) -> Option<usize> {
        let start = self.unparsed.last().map_or(0, |it| it.2.end);
        let socket = self.peers.0[peer.get()].as_raw_fd();
        let vectors = &mut [IoSliceMut::new(&mut self.buffer[start..])];
        let run =
            recvmsg::<()>(socket, vectors, Some(&mut self.control), MsgFlags::empty()).ok()?;
        let (mut at, mut len, end) = (Time(0), run.bytes.max(1), start + run.bytes);
        for message in run.cmsgs().ok()? {
            match message {
                ControlMessageOwned::ScmTimestamp(it) => at = Time(it.num_nanoseconds() as u64),
                ControlMessageOwned::UdpGroSegments(it) => len = it as usize,
                _ => {}
            }
        }
        self.unparsed.extend((start..end).step_by(len).map(|it| (peer, at, it..end.min(it + len))));
        self.runs += 1;
        Some(end)
    }

    fn parse(&mut self) {
        let datagrams = Vec::from_iter(self.unparsed.iter().map(|it| &self.buffer[it.2.clone()]));
        let (count, mut arrivals) = (datagrams.len(), Vec::with_capacity(datagrams.len()));
        for ((to, at, _), datagram) in self.unparsed.drain(..).zip(Datagram::parse_each(&datagrams))
        {
            let Some(datagram) = datagram.ok().filter(|it| self.stage.link(to).is_from_node(it))
            else {
                arrivals.push(Arrival { to, at, content: Content::Bad });
                continue;
            };
            self.stage.node_process.store(datagram.head.from, Relaxed);
            let contents = datagram.into_packets().map(|packet| match packet.body {
                Body::Message(it) => Message::parse(&it).map_or(Content::Bad, Content::Message),
                shred => Content::Shred(shred),
            });
            arrivals.extend(contents.map(|content| Arrival { to, at, content }));
        }
        for Arrival { to, at, content } in &arrivals {
            let Content::Message(message) = content else { continue };
            if let Some(round_trip) = self.stage.answer_delay(*to) {
                let answers = self.stage.answers(*to, message).into_iter();
                self.answers.extend(answers.map(|answer| (*at + round_trip, *to, answer)));
            }
            let due = *at + self.stage.cast.one_way(*to, self.stage.node);
            self.answers.extend(self.stage.like_message(*to, message).map(|it| (due, *to, it)));
        }
        let oldest = arrivals.iter().map(|it| it.at).min();
        (self.hear)(&arrivals);
        let mut heard = self.heard.lock().expect("no panics");
        heard.lag.extend(oldest.map(|at| now() - at));
        heard.datagrams += count;
        heard.runs += std::mem::take(&mut self.runs);
    }
}
