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

/// How many peers a version is shown to. One that every node shows on reaches 98% of them.
pub const SHOWN_TO: usize = 4;

/// Sends a new proof to enough peers for it to reach everyone (E1).
pub fn push(env: &Env, out: &mut Outputs, proof: &EquivocationProof) {
    // In a small cluster, one push to each peer could easily all be lost, so peers get several.
    let mut peers = Vec::from_iter(some_peers(env, out, PUSH_TO).into_iter().cycle().take(PUSH_TO));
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

pub(super) fn some_peers(env: &Env, out: &mut Outputs, count: usize) -> Vec<ValidatorIndex> {
    if let Some(upstreams) = out.upstreams.clone() {
        return out.rng.choose_multiple(upstreams, count);
    }
    let members = env.cluster.epoch_at(env.now).members().iter().map(|member| member.index);
    out.rng.choose_multiple(members.filter(|&peer| Some(peer) != env.me), count)
}
