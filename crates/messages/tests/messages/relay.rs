//! A path between two nodes on loopback, with loss, delay and a bottleneck. Each node knows the other by the relay's address.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

/// What each direction does.
#[derive(Clone, Copy, Default)]
pub struct Path {
    pub loss: f64,
    pub delay: Duration,
    /// The bottleneck's speed, or 0 for none, and its longest queue.
    pub mbit: f64,
    pub queue: Duration,
    /// Half of the datagrams take this much longer.
    pub detour: Duration,
    /// Whether the second node's datagrams come from another address than the one at which it is listed.
    pub is_apart: bool,
}

/// It stops when it is dropped.
pub struct Relay {
    /// Where each node is to be listed.
    pub addresses: [SocketAddr; 2],
    is_stopped: Arc<AtomicBool>,
    is_cut: Arc<[AtomicBool; 2]>,
}

impl Relay {
    /// Joins the nodes that are bound to `nodes`. It shows `watch` every datagram.
    pub fn start(
        nodes: [SocketAddr; 2],
        path: Path,
        watch: impl Fn(&[u8]) + Clone + Send + 'static,
    ) -> Self {
        let sockets = [(); 3].map(|()| Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()));
        let is_stopped = Arc::new(AtomicBool::new(false));
        let is_cut = Arc::<[AtomicBool; 2]>::default();
        let source = if path.is_apart { 2 } else { 1 };
        for (to, entry, exit) in [(0, 0, source), (1, 1, 0), (1, 2, 0)] {
            let (entry, exit) = (sockets[entry].clone(), &sockets[exit]);
            let (is_stopped, is_cut, watch) = (is_stopped.clone(), is_cut.clone(), watch.clone());
            let ways = [(); 2].map(|()| carry(exit.clone(), nodes[to]));
            socket2::SockRef::from(&entry).set_recv_buffer_size(4 << 20).unwrap();
            entry.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
            thread::spawn(move || {
                let (mut buffer, mut free_at) = ([0; 2048], Instant::now());
                while !is_stopped.load(Relaxed) {
                    let Ok(len) = entry.recv(&mut buffer) else { continue };
                    watch(&buffer[..len]);
                    let now = Instant::now();
                    let is_lost = is_cut[to].load(Relaxed) || fastrand::f64() < path.loss;
                    if !is_lost && free_at <= now + path.queue {
                        let micros =
                            if path.mbit > 0.0 { (len + 28) as f64 * 8.0 / path.mbit } else { 0.0 };
                        free_at = free_at.max(now) + Duration::from_secs_f64(micros / 1e6);
                        let way = u32::from(!path.detour.is_zero() && fastrand::bool());
                        let due = free_at + path.delay + path.detour * way;
                        let _ = ways[way as usize].send((due, buffer[..len].to_vec()));
                    }
                }
            });
        }
        Self { addresses: [0, 1].map(|it| sockets[it].local_addr().unwrap()), is_stopped, is_cut }
    }

    /// Cuts or mends the way to the node with the index `to`.
    #[allow(dead_code, reason = "the benchmark shares this file")]
    pub fn cut(&self, to: usize, is_cut: bool) {
        self.is_cut[to].store(is_cut, Relaxed);
    }
}

/// Sends each datagram when it is due.
fn carry(exit: Arc<UdpSocket>, to: SocketAddr) -> mpsc::Sender<(Instant, Vec<u8>)> {
    let (under_way, arriving) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        for (due, datagram) in arriving {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let _ = exit.send_to(&datagram, to);
        }
    });
    under_way
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
    }
}
