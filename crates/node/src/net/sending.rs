//! The socket from which datagrams leave. It is replaced whenever its buffer is full.
//!
//! Linux charges a datagram to its socket until it has left the machine. So those that wait for a dead
//! neighbour's hardware address, or in a queue for one slow peer, would use up the buffer that all peers
//! share. A socket cannot tell whose datagrams fill it, so any wait for room may be a wait for a dead host.
//!
//! A full socket is therefore closed, and a *twin* on the same port takes over. The waiting datagrams stay in the
//! kernel's queues, each of which has a limit of its own. Only the first socket ever receives, and it stays open.
//! See journal/dead-neighbours.md.

use std::io::{self, ErrorKind};
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};

use crate::net::message::GsoBatch;
use crate::net::os;

#[derive(Debug)]
pub(super) struct Sending {
    receiver: Arc<UdpSocket>,
    current: Mutex<Arc<UdpSocket>>,
    /// Whether the system keeps arriving datagrams away from twins.
    may_have_twins: bool,
}

impl Sending {
    /// Sends from `receiver`, which has just been bound, until that is full.
    pub(super) fn new(receiver: Arc<UdpSocket>) -> Self {
        let may_have_twins = os::claim_arrivals(&receiver).is_ok();
        Self { current: Mutex::new(receiver.clone()), receiver, may_have_twins }
    }

    pub(super) fn current(&self) -> Arc<UdpSocket> {
        self.current.lock().expect("no holder panics").clone()
    }

    pub(super) fn send(&self, gso_batches: &[GsoBatch]) -> io::Result<usize> {
        let socket = self.current();
        match os::send(&socket, gso_batches) {
            Err(full) if full.kind() == ErrorKind::WouldBlock => {
                os::send(&*self.replace(&socket).ok_or(full)?, gso_batches)
            }
            outcome => outcome,
        }
    }

    /// The successor of `full`, which another thread may have opened already; `None` if there can be none.
    fn replace(&self, full: &Arc<UdpSocket>) -> Option<Arc<UdpSocket>> {
        self.may_have_twins.then_some(())?;
        let mut current = self.current.lock().expect("no holder panics");
        if Arc::ptr_eq(&current, full) {
            *current = Arc::new(os::open_twin(&self.receiver).ok()?);
        }
        Some(current.clone())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::net::Socket;

    fn sending() -> Sending {
        let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
        // The limit is there only so that a lost datagram fails the test.
        receiver.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        Sending::new(Arc::new(receiver))
    }

    #[test]
    fn a_twin_sends_from_the_same_port_and_takes_nothing_that_arrives() {
        let sending = sending();
        // Left to itself, the kernel would share these peers between the sockets.
        for nth in 0..64 {
            let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
            sending.replace(&sending.current()).unwrap();
            let to = peer.local_addr().unwrap();
            sending.send(&[GsoBatch { to, bytes: &[nth], datagram_len: 1 }]).unwrap();
            let (_, source) = peer.recv_from(&mut [0]).unwrap();
            assert_eq!(source, sending.receiver.local_addr().unwrap());
            peer.send_to(&[nth], source).unwrap();
            let mut answer = [u8::MAX];
            sending.receiver.recv(&mut answer).unwrap();
            assert_eq!(answer, [nth]);
        }
    }

    #[test]
    fn threads_that_find_one_socket_full_share_its_successor_and_the_full_one_is_closed() {
        let sending = sending();
        let full = sending.replace(&sending.current()).unwrap();
        let [first, second] = [(); 2].map(|()| sending.replace(&full).unwrap());
        assert!(Arc::ptr_eq(&first, &second) && !Arc::ptr_eq(&first, &full));
        assert_eq!(Arc::strong_count(&full), 1);
    }

    #[test]
    fn a_second_node_is_refused_the_port_with_or_without_a_twin() {
        let sending = sending();
        for _ in 0..2 {
            let second = Socket::bind(sending.receiver.local_addr().unwrap(), 1 << 16, true);
            assert_eq!(second.unwrap_err().kind(), ErrorKind::AddrInUse);
            sending.replace(&sending.current()).unwrap();
        }
    }
}
