//! What the node would receive in a real cluster, sent to it on time.
//!
//! Each block has fresh contents. Its sets leave the leader evenly over the slot; each shred then
//! takes its own time to arrive, sealed by the node's parent in that shred's tree, or is lost.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use kestrel_node::net::{BATCH, GsoBatch, Socket};
use kestrel_protocol::{
    Body, Message, Nonce, RelayMapId, Request, Route, ShredBitmap, SignedRelayMap, SlotTrees, Time,
    ValidatorIndex,
};
use kestrel_scenario::rng;
use kestrel_shred::{BlockRef, CodedSet, MAX_SHREDS, SetId, Shred, Shredder, Slot};

use super::stage::{Stage, now};
use super::{BLOCK_BYTES, LOSS};

/// How long a shred takes from the leader to the node, in microseconds.
const JOURNEY_US: Range<u64> = 20_000..120_000;

/// Slots overlap, and each is played by one thread from its start to its last packet.
const PLAYERS: usize = 8;

/// How often a player sends what is due.
const BEAT: Duration = Duration::from_micros(200);

/// The repair requests in each slot of a trial that has them, and the shreds that each asks for.
const REQUESTS: u32 = 50;
const REQUESTED_SHREDS: u8 = 32;

/// Names a shred by all its bytes.
pub(super) fn fingerprint(shred: &Shred) -> u64 {
    u64::from_le_bytes(shred.digest().as_chunks().0[0])
}

/// A shred that the node must relay.
pub(super) struct Duty {
    pub shred: u64,
    pub children: Vec<ValidatorIndex>,
    /// When it was sent to the node; `None` if it was lost, and must be rebuilt.
    pub sent: Option<Time>,
}

/// One slot, as it was played.
pub(super) struct Played {
    pub block: BlockRef,
    pub hash: blake3::Hash,
    pub packets: usize,
    pub duties: Vec<Duty>,
    /// When the packet was sent with which the node had enough for every set.
    pub last_needed: Time,
    /// The most that any packet was sent behind its time.
    pub lateness: Duration,
}

/// A block, shredded.
struct Block {
    sets: Vec<CodedSet>,
    hash: blake3::Hash,
    /// The sets of an earlier block, for peers to ask for.
    wanted: Vec<(Slot, SetId)>,
}

/// One datagram of a slot's script.
struct Cue {
    due: Time,
    from: ValidatorIndex,
    bytes: Vec<u8>,
    /// For a shred: the number of its set, and its place among the duties if it is one.
    shred: Option<(usize, Option<usize>)>,
}

/// Plays `slots` slots at the node, with repair requests or without.
pub(super) fn play(stage: &Stage, slots: u64, requests: bool) -> io::Result<Vec<Played>> {
    let socket = &Socket::bind(SocketAddr::new(stage.address.ip(), 0), 4 << 20, true)?;
    thread::scope(|scope| {
        let start_player = |_| {
            let (queue, blocks) = mpsc::sync_channel(0);
            let play = move |block| perform(stage, socket, block);
            (queue, scope.spawn(move || Vec::from_iter(blocks.into_iter().map(play))))
        };
        let (queues, players): (Vec<_>, Vec<_>) = (0..PLAYERS).map(start_player).unzip();
        for (block, queue) in blocks(stage, slots, requests).zip(queues.iter().cycle()) {
            queue.send(block).expect("a player lasts as long as its queue");
        }
        drop(queues);
        let played = players.into_iter().flat_map(|player| player.join().expect("no panics"));
        let mut played = played.collect::<io::Result<Vec<_>>>()?;
        played.sort_by_key(|played| played.block);
        Ok(played)
    })
}

/// A chain of blocks, one for each slot.
fn blocks(stage: &Stage, slots: u64, requests: bool) -> impl Iterator<Item = Block> {
    let Stage { cluster, cast, .. } = stage;
    let mut history: Vec<Vec<(Slot, SetId)>> = Vec::new();
    let (mut parent, mut bytes) = (None, vec![0; BLOCK_BYTES]);
    (0..slots).map(Slot).map(move |slot| {
        rng::stream(stage.file.genesis_unix_ms, "bench block", slot.0).fill(&mut bytes);
        let (leader, rule) = (&cast.keys[cluster.leader(slot).get()], cluster.settings().coding);
        let shredder = Shredder::new(cluster.id(), leader.clone(), rule, slot, parent);
        let sets = Vec::from_iter(shredder.sets(&bytes));
        parent = sets.last().and_then(|set| set.header().block());
        history.push(sets.iter().map(|set| (slot, set.header().id())).collect());
        let wanted = history.iter().nth_back(2).filter(|_| requests).cloned().unwrap_or_default();
        Block { sets, hash: blake3::hash(&bytes), wanted }
    })
}

impl Cue {
    fn new(stage: &Stage, due: Time, from: ValidatorIndex, body: Body) -> Self {
        Self { due, from, bytes: stage.link(from).seal(body).to_bytes(), shred: None }
    }

    /// Whether the two would have left their sender in one batch.
    fn joins(&self, other: &Self) -> bool {
        (self.due, self.from, self.bytes.len()) == (other.due, other.from, other.bytes.len())
    }
}

/// The messages of one slot: its leader's probe and relay map, and any requests for repair.
fn messages(stage: &Stage, slot: Slot, block: &Block) -> Vec<Cue> {
    let Stage { cluster, cast, node, .. } = stage;
    let (start, leader) = (cluster.clock().start(slot), cluster.leader(slot));
    let key = &cast.keys[leader.get()];
    let map = SignedRelayMap::new(cluster.id(), key, slot, announced(), cast.map(*node));
    let opening = [Message::Probe(Nonce::at(start)), Message::RelayMap(map)]
        .map(|first| (start, leader, first));

    let (mut rng, peers) = (rng::stream(0, "bench askers", slot.0), cast.keys.len() as u32);
    let requests = (0..REQUESTS).zip(&block.wanted).map(|(nth, &(slot, set))| {
        let due = start + cluster.clock().slot_len * nth / REQUESTS;
        let ask =
            Request::Shreds { slot, set, held: ShredBitmap::default(), count: REQUESTED_SHREDS };
        (
            due,
            ValidatorIndex((node.0 + rng.u32(1..peers)) % peers),
            Message::Request(Nonce::at(due), ask),
        )
    });
    let all = opening.into_iter().chain(requests);
    all.map(|(due, from, message)| Cue::new(stage, due, from, message.encode())).collect()
}

/// The relay map that every shred travels under.
fn announced() -> RelayMapId {
    RelayMapId::new(1).expect("a slot may have an announced view")
}

/// What the node is sent in one slot, in order, and what it owes in return.
fn script(stage: &Stage, slot: Slot, block: &Block) -> (Vec<Cue>, Vec<Duty>) {
    let Stage { cluster, cast, node, .. } = stage;
    let (start, slot_len) = (cluster.clock().start(slot), cluster.clock().slot_len);
    let slot_trees = SlotTrees::new(cluster, slot, &cast.map(*node));
    let (mut cues, mut duties) = (messages(stage, slot, block), Vec::new());
    let mut rng = rng::stream(0, "bench links", slot.0);
    // Sets that share their trees leave together, and their shreds of one index stay together.
    for group in block.sets.chunks(cluster.settings().sets_per_tree.into()) {
        let sets_so_far = u32::from(group[group.len() - 1].header().number) + 1;
        let left = start + slot_len * sets_so_far / block.sets.len() as u32;
        let dues = [(); MAX_SHREDS].map(|()| left + Duration::from_micros(rng.u64(JOURNEY_US)));
        for shred in group.iter().flat_map(CodedSet::shreds).map(Shred::from) {
            let (number, index) = (shred.signed_header().number, shred.index());
            let tree = slot_trees.tree(number, index);
            let children = Vec::from_iter(tree.children(*node));
            let duty = (!children.is_empty()).then_some(duties.len());
            duties.extend(duty.map(|_| Duty { shred: fingerprint(&shred), children, sent: None }));
            if rng.f64() >= LOSS {
                let from = tree.parent(*node).expect("the node does not lead");
                let body = Body::Shred(Route::Tree(announced()), shred);
                let cue = Cue::new(stage, dues[usize::from(index)], from, body);
                cues.push(Cue { shred: Some((number.into(), duty)), ..cue });
            }
        }
    }
    cues.sort_by_key(|cue| cue.due);
    (cues, duties)
}

/// Sends up to a batch of the cues that are due `at`, and says how many.
fn send(stage: &Stage, socket: &Socket, cues: &[Cue], at: Time) -> io::Result<usize> {
    let most = if socket.has_gso() { GsoBatch::MAX_DATAGRAMS } else { 1 };
    let runs = cues.chunk_by(Cue::joins).flat_map(|run| run.chunks(most));
    let runs = runs.take(BATCH).take_while(|run| run[0].due <= at);
    let join = |run: &[Cue]| Vec::from_iter(run.iter().map(|cue| &cue.bytes[..])).concat();
    let joined = Vec::from_iter(runs.map(|run| (join(run), run[0].bytes.len())));
    let batches =
        joined.iter().map(|(bytes, len)| GsoBatch { to: stage.address, bytes, datagram_len: *len });
    let batches = Vec::from_iter(batches);
    Ok(batches[..socket.send(&batches)?].iter().map(GsoBatch::datagrams).sum())
}

fn perform(stage: &Stage, socket: &Socket, block: Block) -> io::Result<Played> {
    let name = block.sets.last().and_then(|set| set.header().block()).expect("it has an end");
    let (cues, duties) = script(stage, name.slot, &block);
    let mut lacking = Vec::from_iter(block.sets.iter().map(|set| set.header().shape.data()));
    let (packets, last_needed, lateness) = (cues.len(), Time(0), Duration::ZERO);
    let mut played =
        Played { block: name, hash: block.hash, packets, duties, last_needed, lateness };
    drop(block);

    let mut cues = &cues[..];
    while let Some(first) = cues.first() {
        // Read before the call, so the node is never credited with time that the sending took.
        let at = now();
        if first.due > at {
            thread::sleep((first.due - at).max(BEAT));
            continue;
        }
        played.lateness = played.lateness.max(at - first.due);
        let sent;
        (sent, cues) = cues.split_at(send(stage, socket, cues, at)?);
        for (set, duty) in sent.iter().filter_map(|cue| cue.shred) {
            if let Some(duty) = duty {
                played.duties[duty].sent = Some(at);
            }
            if lacking[set] > 0 {
                lacking[set] -= 1;
                played.last_needed = at;
            }
        }
    }
    Ok(played)
}
