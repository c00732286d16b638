//! Drives the node as the real driver does, and shows everything that the node does to the judge.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use kestrel_protocol::{
    Action, Body, Cluster, Compute, Identity, Message, NodeKeys, PairKey, Protocol, Query,
    Stepping, Time, TreeCompute, Uncached, ValidatorIndex, Write, WriteFailed,
};
use kestrel_shred::{BlockRef, SignRequest};
use kestrel_store::Store;

use super::judge::Judge;
use super::ms;
use crate::cast::{AUTHENTICATORS, CLUSTER, KEYS, Path};
use crate::folder::Folder;

/// The most packets and actions that one input or one tick may cause.
const MAX_OUTPUTS: usize = 2000;

/// How many of the node's latest requests, probes and wishes the peers remember.
const MAX_HEARD: usize = 32;

/// Computes the node's pair keys once, instead of for every input.
struct CachedPairKeys;

impl TreeCompute for CachedPairKeys {}

impl Compute for CachedPairKeys {
    fn pair_keys(&self, _: &Cluster, _: &NodeKeys, peers: &[ValidatorIndex]) -> Arc<[PairKey]> {
        static ALL: LazyLock<Arc<[PairKey]>> = LazyLock::new(|| {
            let own = NodeKeys::from(KEYS[0].clone());
            CLUSTER.indices().map(|peer| own.pair_key(&CLUSTER, peer)).collect()
        });
        peers.iter().map(|peer| ALL[peer.get()].clone()).collect()
    }
}

pub struct Rig {
    pub now: Time,
    pub node: Protocol,
    pub judge: Judge,
    pub folder: Folder,
    pub slow_disk: bool,
    pub heard: Vec<(ValidatorIndex, Message)>,
    shards: Option<Stepping>,
    store: Store,
    writes: VecDeque<Write>,
    queries: Vec<Query>,
    sign_requests: Vec<SignRequest>,
}

impl Rig {
    pub fn new(path: Path, shards: Option<Stepping>) -> Self {
        Self::boot(CLUSTER.clock().genesis - ms(1), Folder::default(), Judge::new(path), shards)
    }

    fn boot(now: Time, folder: Folder, mut judge: Judge, shards: Option<Stepping>) -> Self {
        let (store, recovered) = folder.open_store().unwrap();
        judge.started(&recovered);
        let identity = Identity::with_one_key(KEYS[0].clone(), 0);
        let node = Protocol::new(
            judge.path.cluster().clone(),
            identity,
            recovered,
            Arc::new(CachedPairKeys),
            now,
        );
        let (heard, writes, queries, sign_requests) = Default::default();
        let mut node = node.unwrap();
        shards.into_iter().for_each(|how| node.split_in_place(how));
        // This floor rules nothing out, so the disk's record alone must keep a slot from being signed twice.
        node.allow_signing_from(kestrel_shred::Slot(0));
        node.set_last_cut(now, &node.cut()).unwrap();
        Self {
            now,
            node,
            judge,
            folder,
            slow_disk: false,
            heard,
            shards,
            store,
            writes,
            queries,
            sign_requests,
        }
    }

    /// Kills the node, which loses the writes that were still queued, and starts it again.
    pub fn restart(&mut self, empty_disk: bool) {
        if empty_disk {
            self.folder = Folder::default();
            self.judge.lost_disk();
        }
        *self =
            Self::boot(self.now, self.folder.clone(), std::mem::take(&mut self.judge), self.shards);
    }

    pub fn deliver(&mut self, from: ValidatorIndex, body: Body) {
        let packet = AUTHENTICATORS[from.get()].seal(ValidatorIndex(0), body);
        self.receive(&[&packet.to_bytes()]);
    }

    pub fn receive(&mut self, datagrams: &[&[u8]]) {
        self.node.receive_datagrams(self.now, datagrams);
        self.drain();
    }

    pub fn run_until(&mut self, end: Time) {
        while let due = self.node.next_deadline()
            && due <= end
        {
            self.now = self.now.max(due);
            self.node.tick(self.now);
            // After a long pause the deadline may need several ticks to pass `now`. One tick can leave
            // work for the same instant, but the next must move the deadline forward.
            if self.node.next_deadline() <= due {
                self.node.tick(self.now);
            }
            assert!(self.node.next_deadline() > due, "the driver would spin");
            self.drain();
        }
        self.now = end;
    }

    /// Damages the first byte of a stored block, and reads the block so that the store notices.
    pub fn damage(&mut self, block: BlockRef) {
        if let Some((path, range)) = self.store.reader().locate(block).into_iter().flatten().next()
        {
            self.folder.disk.machine().image.edit(&path, |file| file[range.start as usize] ^= 1);
            self.judge.damaged(block.slot);
            _ = self.store.reader().read_block(block);
        }
    }

    /// Applies up to `most` of the queued writes, oldest first.
    pub fn write(&mut self, most: usize) {
        let writes = Vec::from_iter(self.writes.drain(..most.min(self.writes.len())));
        let results = self.store.apply(&writes);
        for (write, result) in writes.into_iter().zip(results) {
            self.judge.written(&write, result.is_ok());
            self.node.handle_write_result(self.now, write, result.or(Err(WriteFailed::Full)));
        }
    }

    /// Has the signer answer up to `most` of the requests that wait, newest first.
    pub fn sign(&mut self, most: usize) {
        for _ in 0..most {
            let Some(request) = self.sign_requests.pop() else { return };
            self.node.handle_signature(self.now, &request, Ok(request.sign(&KEYS[0])));
        }
    }

    /// Carries out what the node asks for, until it asks for no more.
    pub fn drain(&mut self) {
        let last_slot = self.node.cluster().epochs().last().unwrap().spec().last_slot;
        self.judge.epochs_end = self.judge.path.lanes().last_place(last_slot);
        let mut outputs = 0;
        loop {
            for block in self.store.reader().take_damaged() {
                self.node.handle_damage(self.now, block);
            }
            outputs += self.take_actions() + self.take_transmits();
            assert!(outputs <= MAX_OUTPUTS, "one input led to {outputs} outputs");
            let waiting = self.writes.len() + self.queries.len() + self.sign_requests.len();
            if self.slow_disk || waiting == 0 {
                return;
            }
            self.sign(usize::MAX);
            self.write(usize::MAX);
            for query in self.queries.drain(..) {
                self.node
                    .handle_answer(self.now, query.answer(&mut self.store.reader(), &Uncached));
            }
        }
    }

    fn take_actions(&mut self) -> usize {
        let actions = std::iter::from_fn(|| self.node.poll_action());
        let taken = actions.map(|action| match action {
            Action::Event(event) => self.judge.told(event, &self.store.reader()),
            Action::Query(query) => self.queries.push(query),
            Action::Sign(request) => {
                self.judge.asked_to_sign(self.now, request.header);
                self.sign_requests.push(request);
            }
            Action::Write(write) => {
                self.judge.asked_to_write(&write);
                self.writes.push_back(write);
            }
        });
        taken.count()
    }

    fn take_transmits(&mut self) -> usize {
        let transmits = std::iter::from_fn(|| self.node.poll_transmit());
        let taken = transmits.map(|transmit| {
            self.judge.sent(self.now, &transmit);
            if let Body::Message(bytes) = transmit.body {
                let message = Message::parse(&bytes).expect("a node's own messages parse");
                if matches!(message, Message::Request(..) | Message::Probe(..) | Message::Wish(..))
                {
                    self.heard.push((transmit.to, message));
                }
            }
        });
        let count = taken.count();
        self.heard.drain(..self.heard.len().saturating_sub(MAX_HEARD));
        count
    }
}
