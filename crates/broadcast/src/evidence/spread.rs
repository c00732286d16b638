//! Whom a node sends its proofs, and shows its versions.

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::packet::Body;
use kestrel_link::wire::shown::{SHOWN_PER_MESSAGE, Shown};
use kestrel_shred::{EquivocationProof, SignedHeader};

use super::halves;

/// A new proof is pushed to this many random peers. With 15% loss and a tenth of the nodes down,
/// the pushes miss one node in a million.
const PUSH_TO: usize = 24;

/// It is also pushed to this many peers drawn by stake. Dishonest validators that do not pass
/// proofs on may be most of the nodes, but cannot hold most of the stake.
const PUSH_BY_STAKE: usize = 12;

/// It is pushed this many times to each follower that this node feeds, which may have no other source.
const PUSHES_TO_FOLLOWER: usize = 3;

/// The most proofs that are sent in answer to one status request.
pub const PROOFS_PER_STATUS: usize = 4;

/// How many peers a version is shown to. One that every node shows on reaches 98% of equal peers.
pub const SHOWN_TO: usize = 4;

/// A draw by stake that finds a peer which is silent or drawn already is made this many times in all.
const TRIES_BY_STAKE: usize = 4;

/// One showing in this many may go to peers that have stopped answering. Nothing may have probed them since they came back.
const SILENT_PEERS_TURN: u8 = 4;

/// Sends a new proof to enough peers for it to reach everyone (E1).
pub fn push(env: &Env, out: &mut Outputs, proof: &EquivocationProof) {
    // In a small cluster, one push to each peer could easily all be lost, so peers get several.
    let drawn = out.rng.choose_multiple(all_peers(env, out), PUSH_TO);
    let mut peers = Vec::from_iter(drawn.into_iter().cycle().take(PUSH_TO));
    peers.extend((0..PUSH_BY_STAKE).filter_map(|_| out.peer_by_stake(env)));
    peers.extend(out.fed.repeat(PUSHES_TO_FOLLOWER));
    for peer in peers {
        halves::proof_packets(proof).into_iter().for_each(|body| out.send(env, peer, body));
    }
}

/// Sends `evidence` to this many random peers, to be compared with what they have (E4).
pub fn show(env: &Env, out: &mut Outputs, evidence: Body, peers: usize) {
    for peer in some_peers(env, out, peers) {
        out.send(env, peer, evidence.clone());
    }
}

/// Shows headers. If they do not fit one message, it has the first and some of the others.
pub fn show_headers(env: &Env, out: &mut Outputs, mut headers: Vec<SignedHeader>, peers: usize) {
    if peers > 0
        && let [_, others @ ..] = &mut headers[..]
    {
        out.rng.shuffle(others);
        headers.truncate(SHOWN_PER_MESSAGE);
        headers.sort_by_key(|header| header.slot);
        show(env, out, Message::Shown(Shown::Headers(headers)).encode(), peers);
    }
}

/// Draws the peers that are to be shown a version. Half are drawn by stake, since silent keys cost next to nothing. The others
/// are drawn evenly, since a node without stake may have the other version.
pub fn some_peers(env: &Env, out: &mut Outputs, count: usize) -> Vec<ValidatorIndex> {
    let mut others = all_peers(env, out);
    if out.is_following() || others.len() <= count {
        return out.rng.choose_multiple(others, count);
    }
    let skips_silent = out.rng.u8(..SILENT_PEERS_TURN) > 0;
    let is_skipped =
        |out: &Outputs, peer| skips_silent && out.peers.contact(env.now, peer).is_up == Some(false);
    let mut drawn = Vec::with_capacity(count);
    for _ in 0..(count + usize::from(out.rng.bool())) / 2 {
        let peer = (0..TRIES_BY_STAKE).find_map(|_| {
            out.peer_by_stake(env).filter(|&it| !drawn.contains(&it) && !is_skipped(out, it))
        });
        drawn.extend(peer);
    }
    let mut silent = Vec::new();
    while drawn.len() < count && !others.is_empty() {
        let peer = others.swap_remove(out.rng.usize(..others.len()));
        if !drawn.contains(&peer) {
            if is_skipped(out, peer) { &mut silent } else { &mut drawn }.push(peer);
        }
    }
    drawn.into_iter().chain(silent).take(count).collect()
}

/// A follower's upstreams, or else the other members.
fn all_peers(env: &Env, out: &Outputs) -> Vec<ValidatorIndex> {
    let members = env.cluster.epoch_at(env.now).members().iter().map(|member| member.index);
    out.upstreams.clone().unwrap_or_else(|| members.filter(|&it| Some(it) != env.me).collect())
}
