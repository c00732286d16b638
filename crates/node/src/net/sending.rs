//! The socket from which datagrams leave. It is replaced when the datagrams of a few peers have filled it.
//!
//! Linux charges a datagram to its socket until it has left the machine. So those that wait for a dead
//! neighbour's hardware address, or in a queue for one slow peer, would use up the buffer that all peers share.
//!
//! A full socket is therefore given up at once, and a *twin* on the same port takes over. The waiting datagrams
//! stay in the kernel's queues, each of which has a limit of its own. Senders are made to wait only if the twin
//! shows that the link itself is full. No twin ever receives, and the first socket stays open.
//! See journal/dead-neighbours.md.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::UdpSocket;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::net::load::Load;
use crate::net::message::GsoBatch;
use crate::net::os;

/// A queue that sends nothing for this long is not the link's. Even 3 Mbit/s carry a datagram in less.
const LONGEST_STANDSTILL: Duration = Duration::from_millis(5);

/// The most sockets that are kept open after they were given up.
const MAX_RETIRED: usize = 16;

#[derive(Debug)]
pub(super) struct Sending {
    receiver: Arc<UdpSocket>,
    /// Whether the system keeps arriving datagrams away from twins.
    may_have_twins: bool,
    state: Mutex<State>,
}

#[derive(Debug)]
struct State {
    current: Arc<UdpSocket>,
    load: Load,
    retired: Retired,
}

/// The sockets that were given up with datagrams waiting. They are kept open only to watch those leave.
#[derive(Debug, Default)]
struct Retired {
    sockets: VecDeque<Arc<UdpSocket>>,
    /// What they were charged in all at the latest look, and since when.
    queued_bytes: Option<(usize, Instant)>,
}

impl Sending {
    /// Sends from `receiver`, which has just been bound, until that is full.
    pub(super) fn new(receiver: Arc<UdpSocket>, may_have_twins: bool) -> Self {
        let state =
            State { current: receiver.clone(), load: Load::default(), retired: Retired::default() };
        Self { receiver, may_have_twins, state: Mutex::new(state) }
    }

    pub(super) fn current(&self) -> Arc<UdpSocket> {
        self.state().current.clone()
    }

    /// The memory of the datagrams that wait in the kernel, from whichever socket.
    pub(super) fn queued_bytes(&self) -> usize {
        let state = self.state();
        os::queued_bytes(&state.current) + state.retired.now_queued()
    }

    pub(super) fn send(&self, gso_batches: &[GsoBatch]) -> io::Result<usize> {
        loop {
            let socket = self.current();
            let outcome = os::send(&socket, gso_batches);
            let mut state = self.state();
            let is_current = Arc::ptr_eq(&socket, &state.current);
            let is_full = outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
            if is_current && let Ok(sent) = outcome {
                gso_batches[..sent].iter().for_each(|it| state.load.add(it.to, it.bytes.len()));
            }
            // If the socket is no longer current, another thread has replaced it already.
            if !is_full || (is_current && !self.make_room(&mut state)) {
                return outcome;
            }
        }
    }

    fn make_room(&self, state: &mut State) -> bool {
        self.may_have_twins && !state.is_link_full() && state.replace(&self.receiver).is_ok()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    /// Whether the current socket's datagrams stand behind those of earlier ones, in one queue that is moving.
    fn is_link_full(&mut self) -> bool {
        self.load.waits_as_a_whole(os::queued_bytes(&self.current)) && self.retired.are_draining()
    }

    fn replace(&mut self, receiver: &UdpSocket) -> io::Result<()> {
        self.retired.add(std::mem::replace(&mut self.current, Arc::new(os::open_twin(receiver)?)));
        self.load = Load::default();
        Ok(())
    }
}

impl Retired {
    fn add(&mut self, socket: Arc<UdpSocket>) {
        self.sockets.push_front(socket);
        self.sockets.retain(|socket| os::queued_bytes(socket) > 0);
        self.sockets.truncate(MAX_RETIRED);
        self.queued_bytes = None;
    }

    fn now_queued(&self) -> usize {
        self.sockets.iter().map(|socket| os::queued_bytes(socket)).sum()
    }

    fn are_draining(&mut self) -> bool {
        let bytes = self.now_queued();
        self.queued_bytes.take_if(|(before, _)| *before != bytes);
        let (_, since) = self.queued_bytes.get_or_insert((bytes, Instant::now()));
        bytes > 0 && since.elapsed() < LONGEST_STANDSTILL
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::net::Socket;

    fn sending() -> Sending {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        // The limit is there only so that a lost datagram fails the test.
        receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        os::claim_arrivals(&receiver).unwrap();
        Sending::new(Arc::new(receiver), true)
    }

    fn replace(sending: &Sending) -> Arc<UdpSocket> {
        sending.state().replace(&sending.receiver).unwrap();
        sending.current()
    }

    #[test]
    fn a_twin_sends_from_the_same_port_and_takes_nothing_that_arrives() {
        let sending = sending();
        // Left to itself, the kernel would share these peers between the sockets.
        for nth in 0..64 {
            let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
            replace(&sending);
            let to = peer.local_addr().unwrap();
            sending.send(&[GsoBatch { to, from: None, bytes: &[nth], datagram_len: 1 }]).unwrap();
            let (_, source) = peer.recv_from(&mut [0]).unwrap();
            assert_eq!(source, sending.receiver.local_addr().unwrap());
            peer.send_to(&[nth], source).unwrap();
            let mut answer = [u8::MAX];
            sending.receiver.recv(&mut answer).unwrap();
            assert_eq!(answer, [nth]);
        }
    }

    #[test]
    fn twins_that_have_drained_are_closed() {
        let sending = sending();
        let twins = [(); 4].map(|()| Arc::downgrade(&replace(&sending)));
        assert_eq!(twins.map(|twin| twin.strong_count()), [0, 0, 0, 1]);
    }

    #[test]
    fn a_second_node_is_refused_the_port_with_or_without_a_twin() {
        let sending = sending();
        for _ in 0..2 {
            let second = Socket::bind(sending.receiver.local_addr().unwrap(), 1 << 16, true);
            assert_eq!(second.unwrap_err().kind(), ErrorKind::AddrInUse);
            replace(&sending);
        }
    }
}
