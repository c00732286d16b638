//! The trial in which the node leads: it takes its blocks through gRPC, probes, plans, codes, signs, sends and stores.
//!
//! The played validators answer as late and as seldom as real ones would, and those of the echo confirm each block.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Mutex;
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use kestrel_api::{Client, Status as Failure};
use kestrel_protocol::{
    BlockStatus, Body, Cluster, Errand, Message, RelayMap, RelayMapId, RelayMapPart, Route,
    ShredBitmap, Status, Time, ValidatorIndex, WaveTrees, default_map, echo,
};
use kestrel_shred::{BlockRef, Lane, SetId, Shredder, Slot};
use serde::Serialize;
use tokio::time::sleep;

use super::Bench;
use super::client::ROOT_LAG;
use super::peers::{Arrival, Content, Peers};
use super::stage::{Stage, now};
use super::trial::SETTLE_DELAY;
use super::waits::{Histogram, Waits};

/// The echo goes on for this long after a block's last shred has left, which is about until everyone has the block.
const ECHO_LASTS: Duration = Duration::from_millis(200);

/// The results of the trial in which the node leads every slot. Counts and CPU times are for each block.
#[derive(Clone, Debug, Serialize)]
pub struct Leading {
    /// The node's CPU time, user and system, over all its threads.
    pub cpu_ms: f64,
    /// The same by the names of the threads.
    pub threads_ms: BTreeMap<String, f64>,
    /// The node's peak resident memory.
    pub max_rss_mb: f64,
    /// The number of shreds that it sent, with second copies.
    pub shreds_out: usize,
    /// The number of parts of relay maps that it sent.
    pub maps_out: usize,
    /// The number of other packets that it sent, which are mostly probes.
    pub messages_out: usize,
    /// The mean number of packets that reached a peer joined.
    pub run_out: f64,
    /// The time from the client's last byte until the block's last shred had left.
    pub last_shred_ms: Waits,
    /// The number of blocks that had a wrong id, or of which too few shreds were sent to rebuild them.
    pub failed_blocks: usize,
    /// The number of datagrams that were malformed, or had a shred of no block.
    pub wrong_packets: usize,
}

impl Leading {
    /// Whether the node sent every block, and nothing wrong.
    pub fn is_right(&self) -> bool {
        self.failed_blocks + self.wrong_packets == 0
    }
}

/// What the played validators have heard of one block.
#[derive(Default)]
struct Wave {
    map_parts: BTreeMap<u8, RelayMapPart>,
    near_panel: BTreeSet<ValidatorIndex>,
    last_shred_at: Option<Time>,
}

impl Wave {
    fn seat_panel(&mut self, cluster: &Cluster, slot: Slot, id: RelayMapId, map: &RelayMap) {
        let trees = WaveTrees::new(cluster, slot, id, map);
        self.near_panel
            .extend(cluster.indices().filter(|&it| echo::is_on_near_panel(cluster, &trees, it)));
    }
}

/// All that they have heard.
#[derive(Default)]
struct Audience {
    waves: BTreeMap<Slot, Wave>,
    sets: HashMap<SetId, ShredBitmap>,
    shreds: usize,
    maps: usize,
    messages: usize,
    bad: usize,
}

impl Audience {
    fn hear(&mut self, stage: &Stage, Arrival { to, at, content }: &Arrival) {
        match content {
            Content::Shred(body) => {
                let (set, index) = match body {
                    Body::Shred(_, shred) => (shred.signed_header().id(), shred.index()),
                    Body::Bare(_, shred) => (shred.place().set, shred.place().index),
                    Body::Message(_) => return,
                };
                self.shreds += 1;
                self.sets.entry(set).or_default().insert(index);
                let wave = self.waves.entry(set.slot()).or_default();
                if wave.last_shred_at.is_none()
                    && matches!(body, Body::Shred(Route::Tree(RelayMapId::DEFAULT), _))
                {
                    let map = default_map(&stage.cluster, set.slot());
                    wave.seat_panel(&stage.cluster, set.slot(), RelayMapId::DEFAULT, &map);
                }
                wave.last_shred_at = wave.last_shred_at.max(Some(*at));
                if let Body::Shred(Route::Head(Errand::Spread { echo: true, .. }), _) = body {
                    wave.near_panel.insert(*to);
                }
            }
            Content::Message(Message::RelayMap(part)) => self.note_map(stage, part),
            Content::Message(_) => self.messages += 1,
            Content::Bad => self.bad += 1,
        }
    }

    fn note_map(&mut self, Stage { cluster, .. }: &Stage, part: &RelayMapPart) {
        self.maps += 1;
        let wave = self.waves.entry(part.slot).or_default();
        if part.id == RelayMapId::FIRST_WAVE
            && wave.map_parts.insert(part.number, part.clone()).is_none()
            && let Some(map) = RelayMap::from_parts(wave.map_parts.values(), cluster.keys().len())
        {
            wave.seat_panel(cluster, part.slot, part.id, &map);
        }
    }

    /// Has the panels of the blocks that are under way confirm them.
    fn echo(&self, stage: &Stage, peers: &Peers) {
        let is_under_way =
            |wave: &Wave| wave.last_shred_at.is_some_and(|at| now() < at + ECHO_LASTS);
        let (mut members, mut until) = (BTreeSet::new(), Slot(0));
        for (&place, wave) in self.waves.iter().filter(|(_, wave)| is_under_way(wave)) {
            members.extend(
                echo::world_panel(&stage.cluster, place).chain(wave.near_panel.iter().copied()),
            );
            until = place.next();
        }
        let blocks = vec![BlockStatus::Done(Slot(0)..until)];
        let status = Message::Status(Status { until, blocks, ..Status::default() });
        members.retain(|&it| it != stage.node && stage.cast.is_up(it, stage.node));
        for member in members.into_iter().filter(|_| fastrand::f64() >= stage.cast.loss) {
            peers.tell(stage, member, &status);
        }
    }

    /// Takes out the sets of the `published` blocks, and returns how many of those are not what the client gave.
    fn failed_blocks(&mut self, stage: &Stage, published: &[(BlockRef, Time)]) -> usize {
        let Stage { cluster, load, .. } = stage;
        let (key, mut parent) = (&stage.cast.keys[stage.node.get()], None);
        let is_wrong = |(block, _): &&(BlockRef, Time)| {
            let place = load.lanes.first_place(block.slot);
            let shredder =
                Shredder::new(cluster.id(), key.clone(), cluster.settings().coding, place, parent);
            let mut is_whole = true;
            for set in shredder.sets(&load.block(stage.file.genesis_unix_ms, place, Vec::new())) {
                let sent = self.sets.remove(&set.header().id()).unwrap_or_default();
                is_whole &= sent.count() >= set.header().shape.data();
                parent = set.header().block();
            }
            !is_whole || parent.map(|it| it.id) != Some(block.id)
        };
        published.iter().filter(is_wrong).count()
    }
}

impl Bench<'_> {
    /// Starts a fresh node, and has it lead `slots` slots.
    pub(super) fn lead(&self, stage: &Stage, slots: u64) -> io::Result<Leading> {
        let audience = Mutex::new(Audience::default());
        let lock = || audience.lock().expect("no panics");
        let hear = |arrivals: &[Arrival]| {
            let mut audience = lock();
            arrivals.iter().for_each(|it| audience.hear(stage, it));
        };
        let run = || {
            let node = self.start_node(stage, slots)?;
            self.runtime.block_on(prepare(&node.client, stage)).map_err(io::Error::other)?;
            thread::sleep(stage.cluster.clock().genesis - SETTLE_DELAY / 10 - now());
            let before = self.runtime.block_on(node.used())?;
            let attend = async {
                loop {
                    sleep(echo::period(&stage.cluster, Slot(0))).await;
                    lock().echo(stage, &self.peers);
                    node.free_old_blocks()?;
                }
            };
            let published = self.runtime.block_on(async {
                tokio::select! {
                    published = publish(&node.client, stage, slots) => published.map_err(io::Error::other),
                    failure = attend => failure,
                }
            })?;
            let used =
                self.runtime.block_on(node.used())?.for_each(&before, published.len() as f64);
            self.runtime.block_on(node.stop());
            Ok((published, used))
        };
        let ((published, used), heard) = self.peers.listen(stage, hear, run)?;

        let (mut audience, mut waits) = (lock(), Histogram::default());
        waits.extend(published.iter().filter_map(|&(block, given_at)| {
            Some(audience.waves.get(&block.id.slot())?.last_shred_at? - given_at)
        }));
        Ok(Leading {
            cpu_ms: used.cpu_ms,
            threads_ms: used.threads_ms,
            max_rss_mb: used.max_rss_mb,
            shreds_out: audience.shreds / published.len(),
            maps_out: audience.maps / published.len(),
            messages_out: audience.messages / published.len(),
            run_out: heard.mean_run(),
            last_shred_ms: waits.waits(),
            failed_blocks: audience.failed_blocks(stage, &published),
            wrong_packets: audience.bad
                + audience.sets.values().map(ShredBitmap::count).sum::<usize>(),
        })
    }
}

/// Tells the node that the ledger is new.
async fn prepare(client: &Client, stage: &Stage<'_>) -> Result<(), Failure> {
    client.set_last_cut(&vec![None; stage.load.lanes.count()]).await?;
    client.allow_signing_from(Slot(0)).await
}

/// Publishes a chain of blocks and roots them. Returns each with the time at which its last byte was given.
async fn publish(
    client: &Client,
    stage: &Stage<'_>,
    slots: u64,
) -> Result<Vec<(BlockRef, Time)>, Failure> {
    let Stage { cluster, load, file, .. } = stage;
    let (mut published, mut cut) = (Vec::<(BlockRef, Time)>::new(), vec![None; load.lanes.count()]);
    for slot in (0..slots).map(Slot) {
        let bytes =
            Bytes::from(load.block(file.genesis_unix_ms, load.lanes.first_place(slot), Vec::new()));
        let (start, mut given_at) = (cluster.clock().start(slot), Time(0));
        sleep(start - now()).await;
        let mut publisher = client.lane(Lane(0)).begin_block(slot, published.last().map(|it| it.0));
        for (elapsed, piece) in load.pieces(cluster.settings()) {
            if now() < start + elapsed {
                sleep(start + elapsed - now()).await;
            }
            given_at = now();
            publisher.append(bytes.slice(piece)).await?;
        }
        published.push((publisher.finish().await?, given_at));
        if let Some((root, _)) = published.iter().nth_back(ROOT_LAG) {
            cut[0] = Some(root.id);
            client.set_cut(&cut).await?;
        }
    }
    sleep((cluster.clock().start(Slot(slots)) - now()).max(SETTLE_DELAY)).await;
    Ok(published)
}
