//! The stand-in consensus at one node: a client of the node's public API that records every call
//! and event.
//!
//! This client timestamps events as they arrive, and hashes the bytes that it reads back. No
//! verdict depends on the node's own clock or hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use kestrel_api::client::{Event, Subscription, TimedEvent};
use kestrel_api::{Client, Code, Status, Target};
use kestrel_protocol::Time;
use kestrel_scenario::digest::Digest;
use kestrel_scenario::record::{Entry, ReadReason, RecordEvent, Stages};
use kestrel_scenario::script::ScriptedFault;
use kestrel_scenario::time::{MILLI, Micros};
use kestrel_scenario::to_record_event;
use kestrel_shred::{BlockRef, Lane, Lanes, Slot};
use tokio::sync::{RwLock, mpsc, watch};
use tokio::time::{sleep, timeout};

use super::clock::unix_now;
use super::run::Run;

/// The pause before something that failed is tried again.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A node that takes longer than this to return a block is treated as not answering.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// Small blocks that wait to be read are asked for together, up to so many and so many bytes. Their calls then share the
/// wake-ups and the system calls at both ends.
const READS_AT_ONCE: usize = 64;
const BYTES_AT_ONCE: usize = 1 << 20;

/// A block that completes later than this after its slot's end is taken as a sign of a busy disk.
const LATE: Micros = 300 * MILLI;

/// An event, without the details that a replay may have forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Complete(BlockRef),
    Connected(BlockRef),
    Rooted(BlockRef),
    Pruned(BlockRef),
    Missing(Slot),
    Invalid(Slot),
    Equivocation(Slot),
    FirstWave(Slot),
    Sent(Slot),
}

impl Fact {
    fn of(event: &RecordEvent) -> Option<Self> {
        Some(match *event {
            RecordEvent::Complete { block, .. } => Self::Complete(block),
            RecordEvent::Connected { block } => Self::Connected(block),
            RecordEvent::Rooted { root } => Self::Rooted(root),
            RecordEvent::Pruned { block } => Self::Pruned(block),
            RecordEvent::Missing { slot } => Self::Missing(slot),
            RecordEvent::Invalid { slot } => Self::Invalid(slot),
            RecordEvent::Equivocation { slot, .. } => Self::Equivocation(slot),
            RecordEvent::FirstWave { slot, .. } => Self::FirstWave(slot),
            RecordEvent::Sent { slot } => Self::Sent(slot),
            _ => return None,
        })
    }
}

/// Puts places in an event of `lane`, for the record, where the API gives slots. They are not taken from
/// the blocks' ids, so that the checker sees it if a node gives a wrong slot or lane.
fn name_places(event: &mut RecordEvent, lanes: Lanes, lane: Lane) {
    use RecordEvent::*;
    let (slot, parent) = match event {
        Complete { block, parent, .. } => (&mut block.slot, parent.as_mut()),
        Connected { block } | Pruned { block } | Voided { block } => (&mut block.slot, None),
        Rooted { root } | RootRefused { root, .. } => (&mut root.slot, None),
        Missing { slot } | Invalid { slot } | FirstWave { slot, .. } | Sent { slot } => {
            (slot, None)
        }
        Equivocation { slot, .. } | UnconfirmedProof { slot } => (slot, None),
        _ => return,
    };
    for slot in std::iter::once(slot).chain(parent.map(|it| &mut it.slot)) {
        *slot = lanes.place(*slot, lane);
    }
}

/// The events that a node has reported, and when it last reported each. This outlives the node's
/// processes, and holds a few entries for each slot.
#[derive(Debug, Default)]
pub(super) struct SeenEvents {
    facts: BTreeMap<Fact, Micros>,
    /// When the node last lost its disk. Earlier events describe data that it no longer has.
    disk_since: Option<Micros>,
}

impl SeenEvents {
    /// Rebuilds the state from the entries that an earlier launcher of this host recorded for the
    /// node.
    pub fn recall<'a>(entries: impl Iterator<Item = &'a Entry>) -> Self {
        let facts = entries.filter_map(|entry| Some((Fact::of(&entry.event)?, entry.at)));
        Self { facts: facts.collect(), disk_since: None }
    }

    pub fn lose_disk(&mut self, at: Micros) {
        self.disk_since = Some(at);
    }

    pub fn has_completed(&self, block: BlockRef) -> bool {
        self.stands(Fact::Complete(block))
    }

    pub fn has_rooted(&self, block: BlockRef) -> bool {
        self.stands(Fact::Rooted(block))
    }

    fn stands(&self, fact: Fact) -> bool {
        self.facts.get(&fact).is_some_and(|&at| Some(at) >= self.disk_since)
    }

    /// Adds a fact, and returns whether the record lacks it. A resumed subscription repeats events
    /// that are already recorded.
    fn take(&mut self, fact: Fact, timed: &TimedEvent, at: Micros) -> bool {
        let stood = self.stands(fact);
        let known = self.facts.insert(fact, at).is_some();
        match timed {
            TimedEvent { replayed: false, .. } => true,
            // A replayed event without a time only describes what the disk holds or lacks now.
            TimedEvent { at: Time(0), .. } => !known && !matches!(fact, Fact::Missing(_)),
            _ => !stood,
        }
    }
}

/// The client of one node process. A restart gets a new one.
#[derive(Clone)]
pub(super) struct Consensus {
    run: Arc<Run>,
    node: usize,
    /// The script takes a pass over all its slots to tell.
    must_catch_up: bool,
    calls: Client,
    /// Reads have their own connection and threads, so that no event waits behind a block's bytes.
    reads: Client,
    /// A call with `last` holds this until it is answered, since it would take back a root that overtook it.
    last_root: Arc<RwLock<()>>,
    /// The slots of the node's own blocks that may not be signed yet. A root that builds on one waits.
    publishing: watch::Sender<BTreeSet<Slot>>,
}

impl Consensus {
    pub async fn connect(run: &Arc<Run>, node: usize) -> Result<Self, Status> {
        let target = Target::new(run.layout.api(node));
        let calls = Client::connect(&target).await?;
        let reads = run.readers.spawn(async move { Client::connect(&target).await });
        let reads = reads.await.map_err(|error| Status::cancelled(error.to_string()))??;
        Ok(Self {
            run: run.clone(),
            node,
            must_catch_up: run.script.must_catch_up(node),
            calls,
            reads,
            last_root: Arc::default(),
            publishing: Default::default(),
        })
    }

    /// Gives the process its floor.
    pub async fn give_floor(self) {
        let lowest = self.run.script.signing_floor(self.run.clock.now());
        // A floor that cannot be stored is in force all the same.
        _ = self.calls.allow_signing_from(lowest).await;
    }

    /// Hands the leader its block, in the pieces and at the times that the script gives.
    pub fn publish(self, slot: Slot) -> impl Future<Output = ()> {
        self.publishing.send_modify(|it| _ = it.insert(slot));
        async move {
            self.hand_over(slot).await;
            self.publishing.send_modify(|it| _ = it.remove(&slot));
        }
    }

    async fn hand_over(&self, slot: Slot) {
        let Self { run, node, calls, .. } = self;
        let scripted = run.script.slot(slot).expect("cues come from the plan");
        run.note(
            *node,
            RecordEvent::Publish { slot, parent: scripted.parent, len: scripted.len as u64 },
        );
        let lanes = run.script.lanes();
        let parent = scripted.parent.map(|it| BlockRef { slot: lanes.slot_of(it.slot), ..it });
        let mut publisher =
            calls.lane(lanes.lane_of(slot)).begin_block(lanes.slot_of(slot), parent);
        let (script, copy) = (run.script.clone(), scripted.clone());
        let make = move || script.contents(&copy, copy.finalized);
        let is_quick = scripted.len <= BYTES_AT_ONCE / 4;
        let made = if is_quick { Ok(make()) } else { tokio::task::spawn_blocking(make).await };
        let Ok(bytes) = made else { return };
        let published = async {
            for (due, piece) in run.script.feed(scripted) {
                if due > run.clock.now() {
                    run.clock.sleep_until(due).await;
                }
                publisher.append(bytes.slice(piece)).await?;
            }
            publisher.finish().await
        };
        let capacity = async {
            if let Ok(status) = calls.status().await {
                let bytes_per_second = status.capacity_bytes_per_second;
                run.note(*node, RecordEvent::Capacity { bytes_per_second });
            }
        };
        if let (Err(status), ()) = tokio::join!(published, capacity) {
            run.note(*node, RecordEvent::PublishFailed { slot, error: status.message().into() });
        }
    }

    /// Tells the node the root that consensus has `as_of` that time.
    pub fn set_root(self, as_of: Micros) -> impl Future<Output = ()> {
        let cut = self.run.script.cut_at(as_of);
        for &root in cut.iter().flatten() {
            self.run.note(self.node, RecordEvent::SetRoot { root });
        }
        async move {
            // Other failures are not recorded: the next root makes up for them, or the node shows
            // as lagging.
            let ids = Vec::from_iter(cut.iter().map(|tip| tip.map(|it| it.id)));
            drop(self.last_root.read().await);
            let is_signed =
                |own: &BTreeSet<_>| !own.iter().any(|&it| self.run.script.builds_on(&cut, it));
            drop(self.publishing.subscribe().wait_for(is_signed).await);
            let refusal = self.calls.set_cut(&ids).await.err();
            if let Some(refusal) = refusal.filter(|it| it.code() == Code::FailedPrecondition) {
                for root in cut.into_iter().flatten() {
                    let error = Some(refusal.message().into());
                    self.run.note(self.node, RecordEvent::RootRefused { root, error });
                }
            }
        }
    }

    /// Tells the node that there is no root yet. No root is named from now until the answer, however long that takes.
    /// If the call fails, the first root makes up for it.
    pub fn say_nothing_is_final(self) -> impl Future<Output = ()> {
        let no_other_root =
            self.last_root.clone().try_write_owned().expect("no root has been named");
        async move {
            _ = self.calls.set_last_cut(&vec![None; self.run.script.lanes().count()]).await;
            drop(no_other_root);
        }
    }

    /// Gives that answer some time to come, since the node leads no slot before it.
    pub async fn await_last_root(&self) {
        _ = timeout(READ_TIMEOUT, self.last_root.read()).await;
    }

    /// Records the node's events, and reads back each block that the node completes, for ever.
    pub async fn follow(self, seen_events: Arc<watch::Sender<SeenEvents>>) {
        // This queue is bounded by the script: it holds at most every version of every slot.
        let (completed, mut unread) = mpsc::unbounded_channel();
        let listen = async {
            loop {
                if let Ok(events) = self.calls.subscribe(Some(Slot(0))).await {
                    self.listen(events, &seen_events, &completed).await;
                }
                sleep(RETRY_DELAY).await;
            }
        };
        let read_back = async {
            let mut blocks = Vec::new();
            while unread.recv_many(&mut blocks, READS_AT_ONCE).await > 0 {
                self.clone().read_each(std::mem::take(&mut blocks), ReadReason::Completed).await;
            }
        };
        tokio::join!(listen, read_back);
    }

    async fn listen(
        &self,
        mut events: Subscription,
        seen_events: &watch::Sender<SeenEvents>,
        completed: &mpsc::UnboundedSender<BlockRef>,
    ) {
        // The script bounds this, since an entry stays only for a block that is never completed.
        let mut in_memory = BTreeMap::new();
        while let Ok(timed) = events.next().await {
            let measured = self.time_stages(&timed, &mut in_memory);
            let Some(mut event) = to_record_event!(Event, &timed.event) else { continue };
            if let RecordEvent::Complete { stages, .. } = &mut event {
                *stages = measured;
            }
            name_places(&mut event, self.run.script.lanes(), timed.lane.unwrap_or_default());
            let proof = match &timed.event {
                Event::Equivocation(proof) => Some(proof.to_bytes()),
                _ => None,
            };
            let at = self.run.clock.now();
            let mut is_new = true;
            if let Some(fact) = Fact::of(&event) {
                seen_events.send_modify(|seen_events| is_new = seen_events.take(fact, &timed, at));
            }
            if !is_new {
                continue;
            }
            if let RecordEvent::Complete { block, .. } = event
                && !self.leaves_for_the_end(block, at)
            {
                completed.send(block).expect("the reader lasts as long as the listener");
            }
            self.run.record_sender.note(Entry { at, node: self.node, event }, proof);
        }
    }

    /// Notes when a block came into the node's memory, and gives its stages once it is complete.
    fn time_stages(
        &self,
        timed: &TimedEvent,
        in_memory: &mut BTreeMap<BlockRef, Time>,
    ) -> Option<Stages> {
        match timed.event {
            _ if timed.replayed => None,
            Event::Verified(info) => in_memory.insert(info.block, timed.at).and(None),
            Event::Complete { info, .. } => {
                let (script, now) = (&self.run.script, self.run.clock.now());
                let ahead = script.world.nodes[self.node].clock_skew
                    + script.clock_step_ms(self.node, now) * MILLI;
                let micros = |time: Time| (time.0 / 1000) as Micros;
                Some(Stages {
                    storing: micros(timed.at) - micros(in_memory.remove(&info.block)?),
                    telling: unix_now().as_micros() as Micros + ahead - micros(timed.at),
                })
            }
            _ => None,
        }
    }

    /// Whether to put off reading a block until the end of the run. A late block means that the
    /// disk, which all nodes here share, is busy, and a read now would make that worse. The read is
    /// put off only if the final read is sure to cover the block.
    fn leaves_for_the_end(&self, block: BlockRef, completed: Micros) -> bool {
        let script = &self.run.script;
        let will_lose = |(_, fault): (_, &ScriptedFault)| {
            fault.kind.loses_data() && completed < fault.reach().until
        };
        completed > script.span_of(block.slot).until + LATE
            && script.on_chain(block)
            && self.must_catch_up
            && !script.faults_of(self.node).any(will_lose)
    }

    /// Reads blocks that the node has completed, once each.
    pub async fn read_each(self, blocks: Vec<BlockRef>, occasion: ReadReason) {
        for blocks in self.in_batches(&blocks) {
            for (&block, hash) in blocks.iter().zip(self.read_all(blocks).await) {
                if let Some(hash) = hash {
                    self.run.note(self.node, RecordEvent::Read { block, hash, occasion });
                }
            }
        }
    }

    fn in_batches<'a>(&self, blocks: &'a [BlockRef]) -> impl Iterator<Item = &'a [BlockRef]> {
        let largest = blocks.iter().filter_map(|it| Some(self.run.script.slot(it.slot)?.len)).max();
        blocks.chunks((BYTES_AT_ONCE / largest.unwrap_or(0).max(1)).clamp(1, READS_AT_ONCE))
    }

    /// Reads the whole rooted chain. A block that the node lacks is asked for again until the
    /// deadline, because the node may still fetch it. Returns the blocks that it lacked.
    pub async fn read_final(&self) -> Vec<BlockRef> {
        let mut lacked = Vec::new();
        for blocks in self.in_batches(&self.run.script.chain) {
            let may_retry = || self.run.clock.now() < self.run.script.deadline();
            let asked_in_time = may_retry();
            for (&block, mut answer) in blocks.iter().zip(self.read_all(blocks).await) {
                let mut is_stale = asked_in_time;
                while answer.flatten().is_none() && (std::mem::take(&mut is_stale) || may_retry()) {
                    if may_retry() {
                        sleep(RETRY_DELAY).await;
                    }
                    answer = self.read_all(&[block]).await[0];
                }
                let (Some(hash), occasion) = (answer, ReadReason::Final) else { return lacked };
                self.run.note(self.node, RecordEvent::Read { block, hash, occasion });
                lacked.extend(hash.is_none().then_some(block));
            }
        }
        lacked
    }

    /// [Reads](Self::read) these blocks at once, on the readers' threads.
    async fn read_all(&self, blocks: &[BlockRef]) -> Vec<Option<Option<Digest>>> {
        let (this, wanted) = (self.clone(), blocks.to_vec());
        let reading = async move { join_all(wanted.iter().map(|&it| this.read(it))).await };
        self.run.readers.spawn(reading).await.unwrap_or_else(|_| vec![None; blocks.len()])
    }

    /// Reads and hashes a block. Returns `Some(None)` if the node says that it cannot give the
    /// block, and `None` if the node does not answer.
    async fn read(&self, block: BlockRef) -> Option<Option<Digest>> {
        let lanes = self.run.script.lanes();
        let client = self.reads.lane(lanes.lane_of(block.slot));
        let read = async move {
            let mut reader = client.block(lanes.slot_of(block.slot), Some(block.id)).await?;
            let mut hasher = blake3::Hasher::new();
            while let Some(bytes) = reader.next().await? {
                hasher.update(&bytes);
            }
            Ok::<Digest, Status>(hasher.finalize().into())
        };
        match timeout(READ_TIMEOUT, read).await.ok()? {
            Ok(hash) => Some(Some(hash)),
            // A status has a source only if the connection failed, in which case it is not the
            // node's answer.
            Err(status) if status.source().is_some() => None,
            Err(status) => match status.code() {
                Code::NotFound | Code::DataLoss => Some(None),
                // A node that is stopping says this to every call.
                Code::Unavailable => {
                    timeout(READ_TIMEOUT, self.calls.status()).await.ok()?.ok().map(|_| None)
                }
                _ => None,
            },
        }
    }
}
