//! Answering peers when there is no ledger: from memory, or else from the client's own store.
//!
//! One thread does it, since an answer means coding a set again. It never waits for the client. A request that needs
//! the client's store is set aside until the blocks come, so a slow store delays no other.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Asked, BlockSource, Cluster, Compute, Excerpt, Reply, Uncached};
use kestrel_shred::{BlockId, ClusterId, Lane, Lanes, Set, SetId, SignedHeader, Slot};
use lru::LruCache;
use tokio::sync::mpsc;

use crate::block::Block;
use crate::error::Error;

/// The most slots for which the client's answer is awaited. So many requests of peers may wait with them, beyond one
/// for each. Others are refused, which leaves the node's budget of open requests to those that memory can answer.
pub const MAX_OPEN_BLOCK_REQUESTS: usize = 16;

/// How long the client has to answer, and for how long its answer is then used. A peer asks for each set apart.
const PATIENCE: Duration = Duration::from_secs(1);

/// A client that answers in order may take any time, unless it gives no answer at all for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

/// For how many slots an answer is kept, and how many of the latest blocks of each.
const KEPT_SLOTS: usize = 8;
const KEPT_COPIES: usize = 64;

/// The answers that are kept take at most this much, unless they are only so few.
const KEPT_BYTES: usize = 64 << 20;
const FEWEST_KEPT: usize = 2;

/// An answer is in use for this long after a peer has asked for it. The client is not asked for what would push it out.
const IN_USE: Duration = Duration::from_millis(200);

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
    jobs: Sender<Job>,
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

    /// Adds a block to an answer that has been given or is overdue.
    pub fn add(&self, block: Block) {
        let _ = self.jobs.send(Job::Found(block.sets[0].header().slot, vec![block]));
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
        let server = Server::new(cluster.id(), cluster.lanes(), jobs.clone(), Box::new(report));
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
        BlockRequests { queue, end: Error::Stopped, jobs: self.0.clone() }
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        let _ = self.0.send(Job::Stop);
    }
}

struct Open {
    asked_at: Instant,
    /// Whether the client has answered a later request, and so may have passed over this one.
    is_overtaken: bool,
    /// The peers' requests that wait for the answer. After [`PATIENCE`] only the latest does.
    waiting: Vec<Asked>,
}

struct Server {
    cluster: ClusterId,
    lanes: Lanes,
    jobs: Sender<Job>,
    client: Option<Client>,
    /// The slots for which the client has been asked, and has yet to answer.
    open: BTreeMap<Slot, Open>,
    /// When it last answered.
    heard_at: Instant,
    found: LruCache<Slot, Found>,
    /// The size of the latest answer that had blocks, which the next ones are expected to have too.
    usual_bytes: usize,
    report: Box<dyn Fn(Reply) + Send>,
}

impl Server {
    fn new(
        cluster: ClusterId,
        lanes: Lanes,
        jobs: Sender<Job>,
        report: Box<dyn Fn(Reply) + Send>,
    ) -> Self {
        let found = LruCache::new(KEPT_SLOTS.try_into().expect("it is not zero"));
        let (open, heard_at) = (BTreeMap::new(), Instant::now());
        Self { cluster, lanes, jobs, client: None, open, heard_at, found, usual_bytes: 0, report }
    }

    fn run(mut self, queue: Receiver<Job>) {
        loop {
            let is_idle = self.open.is_empty() && self.found.is_empty();
            match queue.recv_timeout(if is_idle { Duration::MAX } else { PATIENCE / 4 }) {
                Ok(Job::Answer(asked, Some(mut excerpt))) => {
                    (self.report)(asked.answer(&mut excerpt, &Uncached))
                }
                Ok(Job::Answer(asked, None)) => self.answer_from_client(asked),
                Ok(Job::Found(place, blocks)) => self.take_blocks(place, blocks),
                Ok(Job::UseClient(client)) => {
                    if let Some(former) = self.client.replace(client) {
                        let _ = former.try_send(Err(Error::Replaced));
                        self.give_up(|_| true);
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
        let waiting = self.open.values().map(|it| it.waiting.len());
        let waiting: usize = waiting.chain(self.found.iter().map(|it| it.1.waiting.len())).sum();
        let has_room = waiting < self.open.len() + MAX_OPEN_BLOCK_REQUESTS;
        if let Some(found) = self.found.peek_mut(&place) {
            found.used_at = Instant::now();
            (self.report)(asked.answer(found, &Uncached));
        } else if let Some(open) = self.open.get_mut(&place) {
            if has_room { open.waiting.push(asked) } else { (self.report)(asked.put_off()) }
        } else if self.may_ask_client() && self.ask_client(place) {
            let open = Open { asked_at: Instant::now(), is_overtaken: false, waiting: vec![asked] };
            self.open.insert(place, open);
        } else {
            (self.report)(asked.put_off());
        }
    }

    fn may_ask_client(&self) -> bool {
        let in_use = self.found.iter().filter(|(_, it)| it.used_at.elapsed() < IN_USE).count();
        let awaited = self.open.values().filter(|it| it.asked_at.elapsed() < PATIENCE).count();
        let busy = in_use + awaited;
        self.open.len() < MAX_OPEN_BLOCK_REQUESTS
            && (busy < FEWEST_KEPT || (busy + 1) * self.usual_bytes <= KEPT_BYTES)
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

    /// A late or further answer is kept too. An answer may come in several messages, and the peer may not ask again
    /// before it expires, so a request waits on while the blocks lack the set that it names.
    fn take_blocks(&mut self, place: Slot, mut blocks: Vec<Block>) {
        blocks.retain(|block| block.sets[0].header().slot == place);
        let (earlier, mut requests) =
            self.found.pop(&place).map(|it| (it.blocks, it.waiting)).unwrap_or_default();
        blocks.splice(..0, earlier);
        blocks.drain(..blocks.len().saturating_sub(KEPT_COPIES));
        let (cluster, now) = (self.cluster, Instant::now());
        let mut found = Found { cluster, came_at: now, used_at: now, blocks, waiting: Vec::new() };
        if let Some(Open { asked_at, waiting, .. }) = self.open.remove(&place) {
            self.heard_at = Instant::now();
            self.open.values_mut().for_each(|it| it.is_overtaken |= it.asked_at < asked_at);
            requests.extend(waiting);
        }
        for asked in requests {
            if found.blocks.is_empty() || asked.named_set().is_none_or(|id| found.has_sound(id)) {
                (self.report)(asked.answer(&mut found, &Uncached));
            } else {
                found.waiting.push(asked);
            }
        }
        if !found.blocks.is_empty() {
            self.keep(place, found);
        }
    }

    fn keep(&mut self, place: Slot, found: Found) {
        self.usual_bytes = found.bytes();
        while self.found.len() == KEPT_SLOTS
            || (self.found.len() >= FEWEST_KEPT && self.kept_bytes() + found.bytes() > KEPT_BYTES)
        {
            let idlest = self.found.iter().min_by_key(|it| it.1.used_at).map(|it| *it.0);
            let idlest = idlest.and_then(|it| self.found.pop(&it)).expect("some are kept");
            self.forget(idlest);
        }
        self.found.push(place, found);
    }

    fn kept_bytes(&self) -> usize {
        self.found.iter().map(|(_, it)| it.bytes()).sum()
    }

    fn forget(&self, mut found: Found) {
        for asked in std::mem::take(&mut found.waiting) {
            (self.report)(asked.answer(&mut found, &Uncached));
        }
    }

    fn expire(&mut self) {
        let is_overdue = |it: &Open| it.asked_at.elapsed() > PATIENCE;
        let heard_at = self.heard_at;
        self.give_up(|it| {
            (is_overdue(it) && it.is_overtaken)
                || it.asked_at.max(heard_at).elapsed() > LONGEST_SILENCE
        });
        for Open { waiting, .. } in self.open.values_mut().filter(|it| is_overdue(it)) {
            waiting.drain(..waiting.len() - 1).for_each(|asked| (self.report)(asked.put_off()));
        }
        while self.found.peek_lru().is_some_and(|(_, found)| found.came_at.elapsed() > PATIENCE) {
            let (_, oldest) = self.found.pop_lru().expect("it was just seen");
            self.forget(oldest);
        }
    }

    fn give_up(&mut self, is_lost: impl Fn(&Open) -> bool) {
        let lost = self.open.extract_if(.., |_, it| is_lost(it));
        lost.flat_map(|(_, it)| it.waiting).for_each(|asked| (self.report)(asked.put_off()));
    }
}

/// The client's blocks of one slot.
struct Found {
    cluster: ClusterId,
    came_at: Instant,
    used_at: Instant,
    blocks: Vec<Block>,
    /// The peers' requests that only a further message of the client can satisfy.
    waiting: Vec<Asked>,
}

impl Found {
    fn bytes(&self) -> usize {
        self.blocks.iter().map(|it| it.info().len as usize).sum()
    }

    fn has_sound(&self, id: SetId) -> bool {
        self.copies(id)
            .any(|set| set.header().verify(self.cluster).is_ok() && Uncached.encode(set).is_ok())
    }

    fn copies(&self, id: SetId) -> impl Iterator<Item = &Set> {
        self.blocks.iter().flat_map(|block| &*block.sets).filter(move |set| set.header().id() == id)
    }
}

impl BlockSource for Found {
    /// A peer would hold a bad signature against this node. The bytes are checked as the set is coded, so they are
    /// checked here only if there is another copy to turn to.
    fn set(&mut self, _: Slot, id: SetId) -> Option<Set> {
        let mut signed =
            self.copies(id).filter(|set| set.header().verify(self.cluster).is_ok()).peekable();
        while let Some(set) = signed.next() {
            if signed.peek().is_none() || Uncached.encode(set).is_ok() {
                return Some(set.clone());
            }
        }
        None
    }

    fn header(&mut self, _: Slot, id: SetId) -> Option<SignedHeader> {
        self.copies(id).next().map(|set| *set.header())
    }

    fn blocks(&mut self, _: Slot) -> Vec<BlockId> {
        self.blocks.iter().map(|block| block.info().block.id).collect()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{CodingRule, SecretKey, Shredder};

    use super::*;

    // Bug 3538.
    #[test]
    fn large_answers_of_a_store_are_kept_by_their_bytes() {
        let (cluster, jobs) = (ClusterId([1; 32]), crossbeam_channel::unbounded().0);
        let mut server = Server::new(cluster, Lanes::ONE, jobs, Box::new(drop));
        let bytes = bytes::Bytes::from(vec![7; 16_000_000]);
        for slot in (1..=6).map(Slot) {
            let key = SecretKey::from_seed([2; 32]);
            let shredder = Shredder::new(cluster, key, CodingRule::default(), slot, None);
            let headers = shredder.sets(&bytes).flat_map(|it| it.header().to_signed_bytes());
            let headers = Vec::from_iter([1, 0].into_iter().chain(headers));
            server.take_blocks(slot, vec![Block::from_parts(&headers, bytes.clone()).unwrap()]);
        }
        assert_eq!(server.kept_bytes(), 4 * bytes.len());
    }
}
