//! The sockets of the validators that the benchmark plays. They record what the node sends.
//!
//! The kernel timestamps each datagram on arrival, so the sockets can be polled at leisure. No
//! thread blocks on them, because on loopback the cost of waking a receiver would be charged to the
//! node that sent the packet.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use kestrel_protocol::{Body, Message, Packet, Request, Route, Status, Time, ValidatorIndex};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};

use super::script::fingerprint;
use super::stage::Stage;

const SWEEPERS: usize = 4;
const SWEEP_PAUSE: Duration = Duration::from_millis(10);

/// A shred that the node relayed to a played validator.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Relayed {
    pub shred: u64,
    pub to: ValidatorIndex,
    pub at: Time,
}

/// All that the played validators received.
#[derive(Default)]
pub(super) struct Received {
    pub relayed: Vec<Relayed>,
    /// The statuses that went to partners and leaders.
    pub statuses: Vec<Status>,
    /// The number of shreds that answered repair requests.
    pub served: usize,
    /// The number of datagrams that were malformed, or did not have the node's MAC for their receiver.
    pub bad: usize,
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

    /// Runs `work`, and returns its result with everything that the sockets received meanwhile.
    pub fn listen<T>(&self, stage: &Stage, work: impl FnOnce() -> T) -> (T, Received) {
        let done = AtomicBool::new(false);
        thread::scope(|scope| {
            let done = &done;
            let start = |first| scope.spawn(move || self.sweep(stage, first, done));
            let sweepers = Vec::from_iter((0..SWEEPERS).map(start));
            let result = work();
            done.store(true, Relaxed);
            let mut all = Received::default();
            for received in sweepers.into_iter().map(|sweeper| sweeper.join().expect("no panics")) {
                all.relayed.extend(received.relayed);
                all.statuses.extend(received.statuses);
                (all.served, all.bad) = (all.served + received.served, all.bad + received.bad);
            }
            (result, all)
        })
    }

    fn sweep(&self, stage: &Stage, first: usize, done: &AtomicBool) -> Received {
        let (mut received, mut control) = (Received::default(), nix::cmsg_space!(TimeVal));
        loop {
            let is_last = done.load(Relaxed);
            let mut arrivals = Vec::new();
            for (peer, socket) in (0..).zip(&self.0).skip(first).step_by(SWEEPERS) {
                let waiting = std::iter::from_fn(|| receive(socket, &mut control));
                arrivals.extend(waiting.map(|(at, bytes)| (ValidatorIndex(peer), at, bytes)));
            }
            let datagrams = Vec::from_iter(arrivals.iter().map(|(_, _, bytes)| &bytes[..]));
            for (&(to, at, _), packet) in arrivals.iter().zip(Packet::parse_each(&datagrams)) {
                let packet = packet.ok().filter(|packet| stage.link(to).is_from_node(packet));
                match packet.map(|packet| packet.body) {
                    Some(body @ (Body::Shred(Route::Tree(_), _) | Body::Bare(..))) => {
                        received.relayed.push(Relayed { shred: fingerprint(&body), to, at });
                    }
                    // A played validator that is slow to answer a probe is taken to have fallen silent.
                    Some(Body::Shred(Route::Push, _)) => {}
                    Some(Body::Shred(..)) => received.served += 1,
                    Some(Body::Message(bytes)) => match Message::parse(&bytes) {
                        Ok(Message::Status(status)) => received.statuses.push(status),
                        Err(_) => received.bad += 1,
                        Ok(message) => self.answer(stage, to, message),
                    },
                    None => received.bad += 1,
                }
            }
            if is_last {
                return received;
            }
            thread::sleep(SWEEP_PAUSE);
        }
    }

    /// Answers the node's message as a live validator would that holds no block which the node
    /// lacks.
    fn answer(&self, stage: &Stage, peer: ValidatorIndex, message: Message) {
        let answers = match message {
            Message::Probe(nonce, probe) => vec![Message::Alive(nonce, probe.challenge, None)],
            Message::Request(nonce, Request::Status { .. }) => {
                vec![Message::Tip(nonce, None, stage.cluster.digests(None))]
            }
            Message::Request(_, Request::RelayMap(slot, _)) => {
                stage.map_parts(slot).into_iter().map(Message::RelayMap).collect()
            }
            Message::Request(nonce, _) => vec![Message::Nothing(nonce)],
            _ => return,
        };
        for answer in answers {
            let datagram = stage.link(peer).seal(answer.encode()).to_bytes();
            // A failed send looks like one more lost packet to the node, which copes with that.
            let _ = self.0[peer.get()].send_to(&datagram, stage.address);
        }
    }
}

/// The next datagram and when it arrived, if one is waiting.
fn receive(socket: &UdpSocket, control: &mut [u8]) -> Option<(Time, Vec<u8>)> {
    let mut buffer = [0; 1500];
    let vectors = &mut [IoSliceMut::new(&mut buffer)];
    let message =
        recvmsg::<()>(socket.as_raw_fd(), vectors, Some(control), MsgFlags::empty()).ok()?;
    let Some(ControlMessageOwned::ScmTimestamp(stamp)) = message.cmsgs().ok()?.next() else {
        return None;
    };
    let len = message.bytes;
    Some((Time(stamp.num_nanoseconds() as u64), buffer[..len].to_vec()))
}
