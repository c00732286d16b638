//! Plays all the other validators to a `node` process: sends it what it would receive, on time,
//! and counts what it relays against what its trees say.

use std::collections::{HashMap, HashSet};
use std::env::current_exe;
use std::io::BufReader;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use peer_work::{Relay, SLOT, Work};
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use solana_ledger::shred::{Shred, ShredId, layout};

use crate::cast::{Cast, FIRST_SLOT, Trees};
use crate::leader::Chain;
use crate::node::Outcome;
use crate::{hear, say};

/// Unmeasured blocks, which fill Agave's caches and touch its filters' pages.
const WARM_UP: u64 = 5;

/// How often the generator sends what is due.
const BEAT: Duration = Duration::from_micros(200);

const SWEEPERS: usize = 4;
const SWEEP_PAUSE: Duration = Duration::from_millis(10);

/// The packets of some slots, each with its time from the start of the first.
struct Script {
    slots: Range<u64>,
    cues: Vec<(Duration, Shred)>,
    /// Every shred of those slots, lost or not.
    shreds: Vec<Shred>,
}

/// Measures a node with the named `pools`, and a store under `folder`.
pub fn measure(work: &Work, folder: &str, pools: &str) -> Result<Relay> {
    let (cast, folder) = (Cast::new(work), tempfile::tempdir_in(folder)?);
    let peers = work.stakes.iter().map(|_| bind_peer()).collect::<Result<Vec<_>>>()?;
    let addresses = peers.iter().map(UdpSocket::local_addr).collect::<Result<Vec<_>, _>>()?;
    let (mut chain, first) = (Chain::default(), FIRST_SLOT + WARM_UP);
    let warm_up = Script::new(&cast, &mut chain, FIRST_SLOT..first)?;
    let script = Script::new(&cast, &mut chain, first..first + work.blocks)?;

    let mut node =
        Node::start(Command::new(current_exe()?).arg("node").arg(folder.path()).arg(pools))?;
    let address = node.ask((work, &addresses))?;
    listen(&peers, || warm_up.play(&mut node, address)).0?;
    let (outcome, heard) = listen(&peers, || script.play(&mut node, address));
    let Outcome { cpu_ms, failed_blocks } = outcome?;
    drop(node);

    let unrelayed = script.unrelayed(&cast.trees(&addresses)?, &heard)?;
    let blocks = work.blocks as usize;
    Ok(Relay {
        cpu_ms: cpu_ms / blocks as f64,
        packets_in: script.cues.len() / blocks,
        packets_out: heard.len() / blocks,
        unrelayed,
        failed_blocks,
    })
}

impl Script {
    fn new(cast: &Cast, chain: &mut Chain, slots: Range<u64>) -> Result<Self> {
        let (mut cues, mut shreds) = (Vec::new(), Vec::new());
        for (slot, nth) in slots.clone().zip(0..) {
            let sets = chain.extend(slot, cast.leader(slot), &peer_work::block(slot))?;
            let arrivals = peer_work::arrivals(slot, &sets).into_iter();
            cues.extend(arrivals.map(|arrival| (SLOT * nth + arrival.after, arrival.shred)));
            shreds.extend(sets.into_iter().flatten());
        }
        cues.sort_by_key(|&(due, _)| due);
        Ok(Self { slots, cues, shreds })
    }

    fn play(&self, node: &mut Node, address: SocketAddr) -> Result<Outcome> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        node.ask::<()>(&self.slots)?;
        let start = Instant::now();
        for (due, shred) in &self.cues {
            if let Some(wait) = due.checked_sub(start.elapsed()) {
                thread::sleep(wait.max(BEAT));
            }
            socket.send_to(shred.payload(), address)?;
        }
        node.ask(())
    }

    /// How many packets were owed and not heard. It fails if one was heard and not owed, since the
    /// node would then have other trees than those that `stages` measures.
    fn unrelayed(&self, trees: &Trees, heard: &[(ShredId, SocketAddr)]) -> Result<usize> {
        let duties = self.shreds.par_iter().map(|shred| (shred.id(), trees.children(shred)));
        let owed: HashMap<_, _> = duties.collect();
        // Agave sometimes sends a packet twice, which says nothing about its trees.
        let heard: HashSet<_> = heard.iter().collect();
        for (shred, child) in &heard {
            let children = owed.get(shred).context("a shred of no block was relayed")?;
            ensure!(children.contains(child), "{shred:?} was not owed to {child}");
        }
        Ok(owed.values().map(Vec::len).sum::<usize>() - heard.len())
    }
}

/// The measured process, which is killed when this is dropped.
struct Node {
    process: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl Node {
    fn start(command: &mut Command) -> Result<Self> {
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (input, output) = process.stdin.take().zip(process.stdout.take()).expect("both piped");
        Ok(Self { process, input, output: BufReader::new(output) })
    }

    fn ask<T: DeserializeOwned>(&mut self, message: impl Serialize) -> Result<T> {
        say(&mut self.input, message)?;
        hear(&mut self.output)
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn bind_peer() -> Result<UdpSocket> {
    let socket =
        UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).context("each validator has a socket")?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    Ok(socket)
}

/// Does `work`, and notes which shreds reach which peers meanwhile. As in `kestrel bench`, nobody
/// waits on their sockets: on loopback, waking a receiver would be charged to the sender.
fn listen<T>(peers: &[UdpSocket], work: impl FnOnce() -> T) -> (T, Vec<(ShredId, SocketAddr)>) {
    let done = &AtomicBool::new(false);
    thread::scope(|scope| {
        let shares = peers.chunks(peers.len().div_ceil(SWEEPERS));
        let sweepers = Vec::from_iter(shares.map(|share| scope.spawn(move || sweep(share, done))));
        let result = work();
        done.store(true, Relaxed);
        (result, sweepers.into_iter().flat_map(|it| it.join().expect("no panics")).collect())
    })
}

fn sweep(peers: &[UdpSocket], done: &AtomicBool) -> Vec<(ShredId, SocketAddr)> {
    let addresses = Vec::from_iter(peers.iter().map(|it| it.local_addr().expect("it is bound")));
    let (mut heard, mut buffer) = (Vec::new(), [0; 1500]);
    loop {
        let is_last = done.load(Relaxed);
        for (peer, &address) in peers.iter().zip(&addresses) {
            while let Ok(len) = peer.recv(&mut buffer) {
                heard.extend(layout::get_shred_id(&buffer[..len]).map(|shred| (shred, address)));
            }
        }
        if is_last {
            return heard;
        }
        thread::sleep(SWEEP_PAUSE);
    }
}
