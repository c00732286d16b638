//! Answering peers when there is no ledger: from memory, or else from the client's own store.
//!
//! One thread does it, since an answer means coding a set again. It never waits for the client. A request that needs
//! the client's store is set aside until the blocks come, so a slow store delays no other.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Asked, BlockSource, Cluster, Excerpt, Reply, Uncached};
use kestrel_shred::{BlockId, ClusterId, Lane, Lanes, Set, SetId, SignedHeader, Slot};
use lru::LruCache;
use tokio::sync::mpsc;

use crate::block::Block;
use crate::error::Error;

/// The most requests of peers that wait for the client. Others are refused, which leaves the node's budget of open
/// requests to those that memory can answer.
pub const MAX_OPEN_BLOCK_REQUESTS: usize = 16;

/// How long the client has to answer, and for how long its answer is then used. A peer asks for each set apart.
const PATIENCE: Duration = Duration::from_secs(1);

/// For how many slots an answer is kept.
const KEPT_SLOTS: usize = 8;

/// Peers want the blocks of a slot. Dropping the request says that there are none.
#[derive(Debug)]
pub struct BlockRequest {
    lanes: Lanes,
    place: Slot,
    blocks: Vec<Block>,
    jobs: Sender<Job>,
}

impl BlockRequest {
    /// The slot.
    pub fn slot(&self) -> Slot {
        self.lanes.slot_of(self.place)
    }

    /// The lane.
    pub fn lane(&self) -> Lane {
        self.lanes.lane_of(self.place)
    }

    /// Gives every block that you hold of the slot and lane. One that is damaged is never served.
    pub fn answer(mut self, blocks: impl IntoIterator<Item = Block>) {
        self.blocks.extend(blocks);
    }
}

impl Drop for BlockRequest {
    fn drop(&mut self) {
        let _ = self.jobs.send(Job::Found(self.place, std::mem::take(&mut self.blocks)));
    }
}

/// What peers ask of the client's store. See [`Transport::block_requests`](crate::Transport::block_requests).
pub struct BlockRequests {
    queue: mpsc::Receiver<Result<BlockRequest, Error>>,
    end: Error,
}

impl BlockRequests {
    /// The next request. If the call is cancelled, none is lost.
    ///
    /// # Errors
    /// [`Error::Replaced`] once another caller serves the blocks, and [`Error::Stopped`].
    pub async fn next(&mut self) -> Result<BlockRequest, Error> {
        let next = self.queue.recv().await.unwrap_or_else(|| Err(self.end.clone()));
        next.inspect_err(|error| self.end = error.clone())
    }
}

type Client = mpsc::Sender<Result<BlockRequest, Error>>;

enum Job {
    Answer(Asked, Option<Excerpt>),
    Found(Slot, Vec<Block>),
    UseClient(Client),
    Stop,
}

/// The packet thread's end of the serving thread. No method waits.
pub(crate) struct Serving(Sender<Job>);

impl Serving {
    /// `report` must bring each reply to the packet thread.
    pub(crate) fn start(
        cluster: &Cluster,
        report: impl Fn(Reply) + Send + 'static,
    ) -> io::Result<Self> {
        let (jobs, queue) = crossbeam_channel::unbounded();
        let server = Server {
            cluster: cluster.id(),
            lanes: cluster.lanes(),
            jobs: jobs.clone(),
            client: None,
            waiting: BTreeMap::new(),
            found: LruCache::new(KEPT_SLOTS.try_into().expect("it is not zero")),
            report: Box::new(report),
        };
        thread::Builder::new().name("kestrel-serve".into()).spawn(|| server.run(queue))?;
        Ok(Self(jobs))
    }

    /// Answers from `excerpt`, or else from the client's store.
    pub(crate) fn answer(&self, asked: Asked, excerpt: Option<Excerpt>) {
        let _ = self.0.send(Job::Answer(asked, excerpt));
    }

    pub(crate) fn replace_client(&self) -> BlockRequests {
        // The extra place is for the error that ends the queue.
        let (client, queue) = mpsc::channel(MAX_OPEN_BLOCK_REQUESTS + 1);
        let _ = self.0.send(Job::UseClient(client));
        BlockRequests { queue, end: Error::Stopped }
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        let _ = self.0.send(Job::Stop);
    }
}

struct Server {
    cluster: ClusterId,
    lanes: Lanes,
    jobs: Sender<Job>,
    client: Option<Client>,
    /// The slots for which the client has been asked, each with when, and the requests that wait for it.
    waiting: BTreeMap<Slot, (Instant, Vec<Asked>)>,
    found: LruCache<Slot, Found>,
    report: Box<dyn Fn(Reply) + Send>,
}

impl Server {
    fn run(mut self, queue: Receiver<Job>) {
        loop {
            let is_idle = self.waiting.is_empty() && self.found.is_empty();
            match queue.recv_timeout(if is_idle { Duration::MAX } else { PATIENCE / 4 }) {
                Ok(Job::Answer(asked, Some(mut excerpt))) => {
                    (self.report)(asked.answer(&mut excerpt, &Uncached))
                }
                Ok(Job::Answer(asked, None)) => self.answer_from_client(asked),
                Ok(Job::Found(place, blocks)) => self.take_blocks(place, blocks),
                Ok(Job::UseClient(client)) => {
                    if let Some(former) = self.client.replace(client) {
                        let _ = former.try_send(Err(Error::Replaced));
                    }
                }
                Ok(Job::Stop) => return,
                Err(_timeout) => {}
            }
            self.expire();
        }
    }

    fn answer_from_client(&mut self, asked: Asked) {
        let place = asked.slot;
        let open: usize = self.waiting.values().map(|(_, requests)| requests.len()).sum();
        if let Some(found) = self.found.peek_mut(&place) {
            (self.report)(asked.answer(found, &Uncached));
        } else if open < MAX_OPEN_BLOCK_REQUESTS
            && (self.waiting.contains_key(&place) || self.ask_client(place))
        {
            self.waiting.entry(place).or_insert((Instant::now(), Vec::new())).1.push(asked);
        } else {
            (self.report)(asked.put_off());
        }
    }

    fn ask_client(&self, place: Slot) -> bool {
        let request = || BlockRequest {
            lanes: self.lanes,
            place,
            blocks: Vec::new(),
            jobs: self.jobs.clone(),
        };
        self.client
            .as_ref()
            .is_some_and(|it| it.capacity() > 1 && it.try_send(Ok(request())).is_ok())
    }

    /// A late answer is kept too, since the peer will ask again.
    fn take_blocks(&mut self, place: Slot, mut blocks: Vec<Block>) {
        blocks.retain(|block| block.sets[0].header().slot == place);
        let mut found = Found { cluster: self.cluster, at: Instant::now(), blocks };
        for asked in self.waiting.remove(&place).into_iter().flat_map(|(_, requests)| requests) {
            (self.report)(asked.answer(&mut found, &Uncached));
        }
        if !found.blocks.is_empty() {
            self.found.put(place, found);
        }
    }

    fn expire(&mut self) {
        for (_, (_, requests)) in self.waiting.extract_if(.., |_, it| it.0.elapsed() > PATIENCE) {
            requests.into_iter().for_each(|asked| (self.report)(asked.put_off()));
        }
        while self.found.peek_lru().is_some_and(|(_, found)| found.at.elapsed() > PATIENCE) {
            self.found.pop_lru();
        }
    }
}

/// The client's blocks of one slot.
struct Found {
    cluster: ClusterId,
    at: Instant,
    blocks: Vec<Block>,
}

impl Found {
    fn find(&self, id: SetId) -> Option<&Set> {
        self.blocks.iter().flat_map(|block| &*block.sets).find(|set| set.header().id() == id)
    }
}

impl BlockSource for Found {
    /// A peer would hold a bad signature against this node. The bytes are checked as the set is coded.
    fn set(&mut self, _: Slot, id: SetId) -> Option<Set> {
        self.find(id).filter(|set| set.header().verify(self.cluster).is_ok()).cloned()
    }

    fn header(&mut self, _: Slot, id: SetId) -> Option<SignedHeader> {
        self.find(id).map(|set| *set.header())
    }

    fn blocks(&mut self, _: Slot) -> Vec<BlockId> {
        self.blocks.iter().map(|block| block.info().block.id).collect()
    }
}
