//! Joins the `tun0` of each namespace. It delays and loses packets, and caps each node's downlink.
//!
//! A TSO or GSO train crosses in one piece, as if the receiver had GRO, and loss cuts single packets out of it.
//! Each line on stdin is answered with the counters.

mod frame;
mod tun;

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use frame::Frame;

/// How often each link is read and written.
const TICK: Duration = Duration::from_micros(250);
/// The most frames that are read from one link in a tick.
const BATCH: usize = 512;
/// A downlink drops a frame that would queue for longer than this.
const BUFFER: Duration = Duration::from_millis(50);
/// A packet counts as late if the switch delivers it this long after it was due.
const LATE: Duration = Duration::from_millis(5);

struct Port {
    tun: File,
    /// The frames on their way to this node, in the order of the times at which they are due.
    downlink: Mutex<VecDeque<(Instant, Vec<u8>)>>,
}

#[derive(Default)]
struct Counters {
    delivered: AtomicU64,
    dropped: AtomicU64,
    late: AtomicU64,
    wire_bytes: AtomicU64,
}

struct Switch {
    ports: Vec<Port>,
    mbit: u64,
    delay: Duration,
    loss: f64,
    counters: Counters,
}

impl Switch {
    /// Serves the share of the ports that falls to one of the threads.
    fn serve(&self, thread: usize, threads: usize) {
        let ports: Vec<_> = self.ports.iter().skip(thread).step_by(threads).collect();
        let tuns: Vec<_> = ports.iter().map(|port| &port.tun).collect();
        let mut buffer = vec![0; 1 << 17];
        loop {
            let began = Instant::now();
            for mut tun in tun::readable(&tuns) {
                for _ in 0..BATCH {
                    let Ok(length) = tun.read(&mut buffer) else { break };
                    self.forward(Frame(&buffer[..length]));
                }
            }
            ports.iter().for_each(|port| self.deliver(port));
            thread::sleep(TICK.saturating_sub(began.elapsed()));
        }
    }

    fn forward(&self, frame: Frame) {
        if let Some(port) = frame.destination().and_then(|node| self.ports.get(node)) {
            self.counters.wire_bytes.fetch_add(frame.wire_bytes(), Relaxed);
            frame.survivors(self.loss, |survivor| self.queue(port, survivor));
        }
    }

    fn queue(&self, port: &Port, frame: Vec<u8>) {
        let mut downlink = port.downlink.lock().unwrap();
        let arrival = Instant::now() + self.delay;
        let start = downlink.back().map_or(arrival, |&(due, _)| due.max(arrival));
        if start > arrival + BUFFER {
            self.counters.dropped.fetch_add(Frame(&frame).packets() as u64, Relaxed);
        } else {
            let on_link = Duration::from_nanos(Frame(&frame).wire_bytes() * 8000 / self.mbit);
            downlink.push_back((start + on_link, frame));
        }
    }

    fn deliver(&self, port: &Port) {
        let now = Instant::now();
        let next_due = || port.downlink.lock().unwrap().pop_front_if(|(due, _)| *due <= now);
        while let Some((due, frame)) = next_due() {
            (&port.tun).write_all(&frame).expect("the kernel takes each frame");
            let packets = Frame(&frame).packets() as u64;
            self.counters.delivered.fetch_add(packets, Relaxed);
            if now - due > LATE {
                self.counters.late.fetch_add(packets, Relaxed);
            }
        }
    }
}

fn main() {
    // The heap keeps what is freed, since page faults would make the switch late.
    for (setting, value) in [(libc::M_TRIM_THRESHOLD, 1 << 30), (libc::M_TOP_PAD, 64 << 20)] {
        // SAFETY: no other thread exists yet.
        unsafe { libc::mallopt(setting, value) };
    }
    let args: Vec<String> = std::env::args().collect();
    let [_, prefix, nodes, mbit, delay_ms, threads, loss_percent] = &args[..] else {
        panic!("usage: switch PREFIX NODES MBIT DELAY_MS THREADS LOSS_PERCENT");
    };
    let port =
        |node| Port { tun: tun::attach(&format!("{prefix}{node}")), downlink: Mutex::default() };
    let switch = &Switch {
        ports: (0..nodes.parse::<usize>().unwrap()).map(port).collect(),
        mbit: mbit.parse().unwrap(),
        delay: Duration::from_millis(delay_ms.parse().unwrap()),
        loss: loss_percent.parse::<f64>().unwrap() / 100.0,
        counters: Counters::default(),
    };
    let threads = threads.parse().unwrap();
    thread::scope(|scope| {
        let servers: Vec<_> =
            (0..threads).map(|thread| scope.spawn(move || switch.serve(thread, threads))).collect();
        println!("up");
        // After a thread has panicked the switch ends, so that the trial fails and no contestant is blamed.
        let is_whole = || !servers.iter().any(|server| server.is_finished());
        for _ in std::io::stdin().lines().take_while(|_| is_whole()) {
            let Counters { delivered, dropped, late, wire_bytes } = &switch.counters;
            println!("{delivered:?} {dropped:?} {late:?} {wire_bytes:?}");
        }
        std::process::exit(0)
    })
}
