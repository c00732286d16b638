//! Making fresh blocks, and sending each one's [`Script`] to the node on time.
//!
//! *Writers* make the scripts a little ahead. *Senders* share out the played validators, and merge the scripts of all
//! the blocks that are under way.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;
use std::{io, thread};

use kestrel_node::net::GsoBatch;
use kestrel_shred::{BlockRef, EncodedSet, SetId, Slot, UnsignedShredder};

use super::accounts::{Account, Accounts};
use super::peers::Peers;
use super::script::{Script, Send};
use super::spawn;
use super::stage::{Stage, now};

/// How long before its slot a block is made.
const AHEAD: Duration = Duration::from_secs(1);

/// How often a sender sends what is due.
const BEAT: Duration = Duration::from_micros(200);

/// There is one more writer and one more sender for this many MB/s.
const MB_PER_THREAD: f64 = 100.0;
const MOST_THREADS: usize = 16;

/// Senders that are this late end the trial, since the scripts would otherwise pile up in memory.
const HOPELESSLY_LATE: Duration = Duration::from_secs(3);

/// Peers ask for the sets of the block this many slots back.
const REQUESTED_AGE: u64 = 2;

/// A block's name, and the ids of its sets if peers are to ask for them.
type Made = (BlockRef, Vec<SetId>);

/// Plays the leaders and relays of one trial.
pub(super) struct Generator<'a> {
    pub stage: &'a Stage<'a>,
    pub peers: &'a Peers,
    pub accounts: &'a Accounts,
    /// Whether peers also ask the node for repair.
    pub requests: bool,
    /// Over this many first slots the blocks grow to their size.
    pub rising_slots: u64,
    /// Once this is set, no more blocks are begun.
    pub stop: &'a AtomicBool,
}

/// One sender's share of a script.
struct Part {
    account: Arc<Account>,
    bytes: Arc<Vec<u8>>,
    /// Each with its number in the script, the latest first.
    sends: Vec<(usize, Send)>,
}

impl Generator<'_> {
    /// Returns once the last packet of `slots` slots has been sent.
    pub fn play(&self, slots: u64) -> io::Result<()> {
        let load = self.stage.load;
        let threads = MOST_THREADS.min(2 + (load.mb_per_second() / MB_PER_THREAD) as usize);
        let made = &vec![OnceLock::new(); slots as usize * load.lanes.count()];
        let next = &AtomicU64::new(0);
        thread::scope(|scope| {
            let start_sender = |_| {
                let (queue, parts) = mpsc::channel();
                (queue, spawn(scope, "bench-send", move || self.send(&parts)))
            };
            let (queues, senders): (Vec<_>, Vec<_>) = (0..threads).map(start_sender).unzip();
            for queues in std::iter::repeat_n(queues, threads) {
                spawn(scope, "bench-write", move || self.write(next, made, &queues));
            }
            senders.into_iter().try_for_each(|sender| sender.join().expect("no panics"))
        })
    }

    /// Writes the script of the `next` place, again and again. Fresh memory costs more than filling it, so the
    /// buffers are used again.
    fn write(&self, next: &AtomicU64, made: &[OnceLock<Made>], queues: &[mpsc::Sender<Part>]) {
        let Stage { cluster, load, file, .. } = self.stage;
        let (mut block, mut lent) = (Vec::new(), VecDeque::new());
        while !self.stop.load(Relaxed)
            && let place = Slot(next.fetch_add(1, Relaxed))
            && place.0 < made.len() as u64
        {
            thread::sleep(cluster.schedule().start(place) - AHEAD - now());
            block = load.block(file.genesis_unix_ms, place, block);
            let len = self.len_at(place);
            self.accounts.tally().block_bytes += len;
            let free = lent.pop_front_if(|it| Arc::strong_count(it) == 1).and_then(Arc::into_inner);
            let script = self.script(place, &block[..len], made, free.unwrap_or_default());
            lent.push_back(self.share_out(script, queues));
        }
    }

    /// The length of the block at `place`. A shorter one lacks some full sets, so that its last has the usual shape.
    fn len_at(&self, place: Slot) -> usize {
        let (load, set_bytes) = (self.stage.load, self.stage.cluster.settings().coding.set_bytes());
        let to_rise = self.rising_slots.saturating_sub(load.lanes.slot_of(place).0) as usize;
        let lacking = load.block_bytes / set_bytes * to_rise / (self.rising_slots as usize + 1);
        load.block_bytes - lacking * set_bytes
    }

    /// Makes `bytes` the block at `place`, as the child of the one before it in its lane.
    fn script(
        &self,
        place: Slot,
        bytes: &[u8],
        made: &[OnceLock<Made>],
        buffer: Vec<u8>,
    ) -> Script {
        let Stage { cluster, cast, load, .. } = self.stage;
        let earlier = |slots| load.lanes.earlier(place, slots).map(|it| made[it.0 as usize].wait());
        let (leader, rule) = (&cast.keys[cluster.leader(place).get()], cluster.settings().coding);
        // Only the chaining waits for the parent, so that the writers code and sign at the same time.
        let full = bytes.chunks_exact(rule.set_bytes());
        let coded = Vec::from_iter(
            full.clone().chain([full.remainder()]).map(|it| EncodedSet::new(rule, it)),
        );
        let mut shredder =
            UnsignedShredder::new(leader.public(), rule, place, earlier(1).map(|it| it.0));
        let sets = Vec::from_iter(coded.into_iter().map(|set| shredder.chain(set)));
        let name = sets.last().and_then(|set| set.header().block()).expect("it has an end");
        let ids = sets.iter().filter(|_| self.requests).map(|set| set.header().id());
        made[place.0 as usize].get_or_init(|| (name, ids.collect()));
        let sets = Vec::from_iter(sets.into_iter().map(|set| {
            let signed = set.header().sign(cluster.id(), leader);
            Arc::new(set.with_signature(signed))
        }));
        let wanted = earlier(REQUESTED_AGE).map_or(&[][..], |it| &it.1);
        Script::new(self.stage, (name.id, blake3::hash(bytes)), &sets, wanted, buffer)
    }

    /// Opens a script's account, gives each sender its part, and returns the bytes that those share.
    fn share_out(
        &self,
        Script { account, bytes, sends }: Script,
        queues: &[mpsc::Sender<Part>],
    ) -> Arc<Vec<u8>> {
        let mut tally = self.accounts.tally();
        tally.packets_in += sends.iter().map(|it| it.bytes.len() / it.datagram_len).sum::<usize>();
        tally.bytes_in += bytes.len();
        drop(tally);
        let (account, bytes) = (Arc::new(account), Arc::new(bytes));
        self.accounts.open(account.clone());
        let mut shares = vec![Vec::new(); queues.len()];
        for (number, send) in sends.into_iter().enumerate().rev() {
            shares[send.from.get() % queues.len()].push((number, send));
        }
        for (queue, sends) in queues.iter().zip(shares).filter(|(_, sends)| !sends.is_empty()) {
            // A sender that has failed gives its error when it is joined.
            if queue.send(Part { account: account.clone(), bytes: bytes.clone(), sends }).is_err() {
                self.stop.store(true, Relaxed);
            }
        }
        bytes
    }

    fn send(&self, queue: &mpsc::Receiver<Part>) -> io::Result<()> {
        let entry = |part: Part| Some(((part.sends.last()?.1.run(), part.account.id.slot()), part));
        let (mut parts, mut lateness, mut joined) = (BTreeMap::new(), Vec::new(), Vec::new());
        loop {
            parts.extend(queue.try_iter().filter_map(entry));
            if parts.is_empty() {
                let Ok(part) = queue.recv() else { return Ok(()) };
                parts.extend(entry(part));
            }
            let (beat, mut runs) = (now(), 0);
            while let Some(first) = parts.first_entry().filter(|it| it.key().0.0 <= beat) {
                let mut part = first.remove();
                let (number, send) = part.sends.pop().expect("no part is empty");
                // Read before the call, so the node is never credited with time that the sending took.
                lateness.push(*part.account.sent_at[number].get_or_init(now) - send.due);
                joined.extend_from_slice(&part.bytes[send.bytes.clone()]);
                parts.extend(entry(part));
                if !self.stage.gro || parts.keys().next().is_none_or(|it| it.0 != send.run()) {
                    self.stage.stamp(send.from, &mut joined, send.datagram_len);
                    for run in joined.chunks(GsoBatch::MAX_DATAGRAMS * send.datagram_len) {
                        self.peers.send(self.stage, send.from, run, send.datagram_len)?;
                        runs += 1;
                    }
                    joined.clear();
                }
            }
            if let Some(&last) = lateness.last() {
                self.stop.fetch_or(last > HOPELESSLY_LATE, Relaxed);
                let mut tally = self.accounts.tally();
                tally.runs_in += runs;
                tally.lateness.extend(lateness.drain(..));
            }
            thread::sleep(beat + BEAT - now());
        }
    }
}
