//! Sending each slot's [`Script`] to the node on time. Each block has fresh contents.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use kestrel_node::net::{BATCH, GsoBatch, Socket};
use kestrel_protocol::Time;
use kestrel_scenario::rng;
use kestrel_shred::{BlockRef, CodedSet, SetId, Shredder, Slot};

use super::BLOCK_BYTES;
use super::script::{Cue, Duty, Script};
use super::stage::{Stage, now};

/// Slots overlap, and each is played by one thread from its start to its last packet.
const PLAYERS: usize = 16;

/// How often a player sends what is due.
const BEAT: Duration = Duration::from_micros(200);

/// One slot, as it was played.
pub(super) struct Played {
    pub block: BlockRef,
    pub hash: blake3::Hash,
    /// The datagrams that the node was sent, and their bytes.
    pub packets: usize,
    pub bytes: usize,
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
    let Script { cues, duties } = Script::new(stage, name.slot, &block.sets, &block.wanted);
    let bytes = cues.iter().map(|cue| cue.bytes.len()).sum();
    let mut lacking = Vec::from_iter(block.sets.iter().map(|set| set.header().shape.data()));
    let (packets, last_needed, lateness) = (cues.len(), Time(0), Duration::ZERO);
    let mut played =
        Played { block: name, hash: block.hash, packets, bytes, duties, last_needed, lateness };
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
