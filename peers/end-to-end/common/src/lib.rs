//! What every node under test shares: its settings, fresh blocks, and the lines that `trial.py` reads.
//!
//! A line `SLOT SIZE UNIX_NS` on stdin has a block handed over at that time. The lines on stdout are
//! `READY`, `SENT slot unix_ns hash` and `RECEIVED slot unix_ns hash`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

/// The environment variable `PEERS_<name>`, if it is set.
pub fn setting<T: FromStr>(name: &str) -> Option<T> {
    let value = std::env::var(format!("PEERS_{name}")).ok()?;
    Some(value.parse().unwrap_or_else(|_| panic!("PEERS_{name} cannot be {value}")))
}

/// This node's number, from 0.
pub fn me() -> usize {
    setting("ME").unwrap()
}

pub fn nodes() -> usize {
    setting("N").unwrap()
}

/// A folder in memory that the nodes of one trial share.
pub fn folder() -> PathBuf {
    setting("DIR").unwrap()
}

/// Where a node listens inside its namespace. `network.py` and the switch use the same addresses.
pub fn address(node: usize) -> SocketAddr {
    ([10, 77, node as u8, 1], 9000).into()
}

/// Says that this node can lead, and has every connection that it needs.
pub fn ready() {
    println!("READY")
}

/// A block begins with its slot.
pub fn slot_of(block: &[u8]) -> u64 {
    u64::from_le_bytes(block[..8].try_into().unwrap())
}

fn now_ns() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64
}

/// Blocks that this node leads. Each is made and hashed ahead of time, and arrives here at its hand-over.
pub fn blocks() -> tokio::sync::mpsc::UnboundedReceiver<Vec<u8>> {
    let (tx, rx) = tokio::sync::mpsc::unbounded_channel();
    harness_thread(move || {
        for line in std::io::stdin().lines() {
            let words: Vec<u64> = line.unwrap().split(' ').map(|w| w.parse().unwrap()).collect();
            let [slot, size, at] = words[..] else { panic!("bad line") };
            let mut block = vec![0; size as usize];
            blake3::Hasher::new().update(&now_ns().to_le_bytes()).finalize_xof().fill(&mut block);
            block[..8].copy_from_slice(&slot.to_le_bytes());
            let hash = blake3::hash(&block);
            thread::sleep(Duration::from_nanos(at.saturating_sub(now_ns())));
            let handed = now_ns();
            tx.send(block).unwrap();
            println!("SENT {slot} {handed} {hash}");
        }
        // SAFETY: this ends the process at once, which is right since its driver is gone.
        unsafe { libc::_exit(0) }
    });
    rx
}

/// Returns the call that a node makes with each whole block. The time is taken first, and the hash on another thread.
pub fn checker<B: AsRef<[u8]> + Send + 'static>() -> impl Fn(B) + Clone + Send + Sync {
    let (tx, rx) = mpsc::channel::<(u64, B)>();
    harness_thread(move || {
        for (at, block) in rx {
            println!("RECEIVED {} {at} {}", slot_of(block.as_ref()), blake3::hash(block.as_ref()));
        }
    });
    move |block| tx.send((now_ns(), block)).unwrap()
}

/// The driver leaves threads of this name out of a node's CPU time.
fn harness_thread(work: impl FnOnce() + Send + 'static) {
    thread::Builder::new().name("harness".into()).spawn(work).unwrap();
}
