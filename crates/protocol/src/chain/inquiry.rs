//! Finding out whether a named root exists, so that a mistyped one can be given up (T3).
//!
//! Silence proves nothing, and nor do a few refusals: the peers in reach may be busy, or behind
//! too. But over a third of the stake holds a final block. So the node asks every member for the
//! root's header and for its own tip, until two thirds of the others' stake have *denied* the root.
//! A follower has only its upstreams to go by, and needs all of them to deny it.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::Forks;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::readiness::survey::NO_PROOFS;
use crate::time::{Time, ms};
use crate::wire::message::{Message, Request};
use crate::wire::nonce::Nonce;

/// In each period, at most this many of the peers that have not denied the root are asked.
const PERIOD: Duration = ms(1000);
const PEERS_PER_PERIOD: usize = 256;
/// The slot from which a peer is asked for its proofs. It is too late to have any, and is not that of a
/// survey, whose answers leave out the blocks of equivocated slots.
const PROOFS_FROM: Slot = Slot(NO_PROOFS.0 - 1);

/// The latest questions to one peer, and what it has answered so far.
#[derive(Default)]
struct Witness {
    asked_at: Time,
    header_nonce: Nonce,
    tip_nonce: Nonce,
    lacks_header: bool,
    /// Whether its tip shows that it would have had the root, and that the root is not on its chain.
    has_other_chain: bool,
}

impl Witness {
    fn denies(&self) -> bool {
        self.lacks_header && self.has_other_chain
    }
}

pub(crate) struct Inquiry {
    pub(crate) root: BlockRef,
    /// The node's own root when the inquiry began. A peer that has not got that far knows nothing.
    reached: Option<Slot>,
    /// At most one for each member and each upstream.
    witnesses: BTreeMap<ValidatorIndex, Witness>,
    ask_at: Time,
}

impl Inquiry {
    pub(crate) fn new(root: BlockRef, forks: &Forks) -> Self {
        let reached = forks.root().map(|root| root.slot);
        Self { root, reached, witnesses: BTreeMap::new(), ask_at: Time(0) }
    }

    /// The peers whose word counts, each with its stake.
    fn peers(&self, env: &Env, out: &Outputs) -> Vec<(ValidatorIndex, u128)> {
        if let Some(upstreams) = &out.upstreams {
            return upstreams.iter().map(|&peer| (peer, 0)).collect();
        }
        let members = env.cluster.epoch(self.root.slot).members().iter();
        let others = members.filter(|member| Some(member.index) != env.me);
        others.map(|member| (member.index, member.stake.into())).collect()
    }

    fn is_denied_by(&self, peer: ValidatorIndex) -> bool {
        self.witnesses.get(&peer).is_some_and(Witness::denies)
    }

    /// Whether enough peers have denied the root. If none of them has stake, that takes them all.
    pub(crate) fn is_denied(&self, env: &Env, out: &Outputs) -> bool {
        let peers = self.peers(env, out);
        let (denying, others): (Vec<_>, Vec<_>) =
            peers.into_iter().partition(|&(peer, _)| self.is_denied_by(peer));
        let stake = |peers: &[(_, u128)]| peers.iter().map(|(_, stake)| stake).sum::<u128>();
        match stake(&denying) + stake(&others) {
            0 => others.is_empty() && !(denying.is_empty() && out.is_following()),
            _ => stake(&denying) >= 2 * stake(&others),
        }
    }

    /// Asks the peers whose turn it is.
    pub(crate) fn ask(&mut self, env: &Env, out: &mut Outputs) {
        if env.now < self.ask_at {
            return;
        }
        self.ask_at = env.now + PERIOD;
        let mut peers = Vec::from_iter(self.peers(env, out).into_iter().map(|(peer, _)| peer));
        peers.retain(|&peer| !self.is_denied_by(peer));
        peers.sort_by_key(|peer| self.witnesses.get(peer).map(|witness| witness.asked_at));
        let BlockRef { slot, id } = self.root;
        for peer in peers.into_iter().take(PEERS_PER_PERIOD) {
            let mut send = |request| {
                let nonce = out.nonce(env);
                out.send_message(env, peer, &Message::Request(nonce, request));
                nonce
            };
            let header_nonce = send(Request::Headers { slot, set: id.into(), oldest: slot });
            let tip_nonce = send(Request::Status { from: PROOFS_FROM, proofs: Vec::new() });
            let witness = self.witnesses.entry(peer).or_default();
            *witness = Witness { asked_at: env.now, header_nonce, tip_nonce, ..*witness };
        }
    }

    /// Notes `message` if it is an answer to this inquiry, and returns whether it is.
    pub(crate) fn note(&mut self, forks: &Forks, from: ValidatorIndex, message: &Message) -> bool {
        let Some(witness) = self.witnesses.get_mut(&from) else { return false };
        match *message {
            Message::Nothing(nonce) if nonce == witness.header_nonce => witness.lacks_header = true,
            Message::Tip(nonce, tip, is_ready, ..) if nonce == witness.tip_nonce => {
                // A busy peer refuses requests too, so its tip must show that the root is not behind it.
                let slot = tip.map(|tip| tip.slot);
                let lacks_root = slot < Some(self.root.slot) || forks.is_connected(tip);
                // Members may all have been given the same wrong root, and then none of them is ready.
                let is_informed = slot >= self.reached && (is_ready || !from.is_guest());
                witness.has_other_chain = lacks_root && is_informed;
            }
            _ => return false,
        }
        true
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.witnesses.remove(&peer);
    }
}
