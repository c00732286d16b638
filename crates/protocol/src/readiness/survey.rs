//! One round of asking a sample of the validators for their tips, and adding up the answers.
//!
//! Each staked peer is drawn with a chance that grows with its stake and has a floor. Large
//! validators are therefore always asked, as is everyone in a cluster of up to 32, and small ones
//! are still represented when all the large ones are down. A peer that was drawn with chance `p`
//! stands for `1 / p` peers like it, so the sums estimate the whole cluster's stake and head count.
//!
//! When nobody can vouch, a node goes on to ask all the other members. They have no weight, but one may hold
//! the only copy of the chain. A follower asks its upstreams instead, and weighs them alike.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::Forks;
use crate::cluster::epoch::ValidatorIndex;
use crate::follow::upstreams::Upstreams;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::message::{Message, PeerState, Request};
use crate::wire::nonce::Nonce;

/// How many peers are drawn for their stake, and how many regardless of it, on average.
const DRAWN_BY_STAKE: u32 = 96;
const DRAWN_BY_HEAD: u32 = 32;

/// Silent peers are asked again after `RETRY_PER_PEER` for each of them, which bounds a sample to
/// about 330 requests a second, but within the least and the greatest period.
const RETRY_PER_PEER: Duration = ms(3);
const MIN_RETRY_PERIOD: Duration = ms(100);
const MAX_RETRY_PERIOD: Duration = ms(500);

/// A page of proofs that starts after every slot asks for none, which marks a request as a survey's.
pub(crate) const NO_PROOFS: Slot = Slot(u64::MAX);

/// What a peer says of itself.
#[derive(Clone, Copy)]
pub(crate) struct Answer {
    /// The latest block that this node lacks of the chain that ends in the peer's tip.
    pub(crate) lacking: Option<BlockRef>,
    pub(crate) state: PeerState,
    /// The depth that the peer offers, if it is an upstream.
    pub(crate) depth: Option<u8>,
}

impl Answer {
    pub(crate) fn is_ready(&self) -> bool {
        self.state == PeerState::Ready
    }
}

/// A peer in the sample, with the stake and the number of validators that it stands for.
struct Sampled {
    stake: f64,
    heads: f64,
    answer: Option<Answer>,
}

impl Sampled {
    fn new(stake: f64, heads: f64) -> Self {
        Self { stake, heads, answer: None }
    }

    /// Whether the peer is to be asked, or asked again. An upstream that is not ready may only lack its
    /// latest root for a moment, and a follower may have no other to vouch for it.
    fn is_awaited(&self, is_upstream: bool, awaits_informed: bool) -> bool {
        self.answer.is_none_or(|it| {
            let may_be_informed =
                awaits_informed && self.stake > 0.0 && it.state == PeerState::Uninformed;
            it.lacking.is_none() && ((is_upstream && !it.is_ready()) || may_be_informed)
        })
    }
}

pub(crate) struct Survey {
    pub(crate) started: Time,
    /// When the silent peers are next asked.
    pub(crate) ask_at: Time,
    /// Whether the node was following when it drew the sample.
    pub(crate) is_of_upstreams: bool,
    /// Whether the node waits for more of the sample to be informed, and so asks the others again.
    pub(crate) awaits_informed: bool,
    own_stake: f64,
    /// Until when the members outside the sample are waited for, if they have been added.
    widened_until: Option<Time>,
    /// About 160 peers at most, until then.
    peers: BTreeMap<ValidatorIndex, Sampled>,
    /// The nonces of the first and the latest request. An answer to an earlier survey is ignored.
    nonces: RangeInclusive<Nonce>,
}

/// A survey's answers so far, in estimated stake.
pub(crate) struct Tally {
    /// The whole sample, and this node.
    pub(crate) sampled: f64,
    /// The peers that have answered, and this node. Its own stake counts for at most a third of
    /// the sum, or a very large validator with an empty disk would outweigh all who correct it.
    pub(crate) answering: f64,
    /// The peers whose tips this node has not connected, whether or not they are ready.
    pub(crate) ahead: f64,
    /// The peers that are ready, and are not ahead.
    pub(crate) vouching: f64,
    /// This node, and the peers that are ready or informed, and are not ahead.
    pub(crate) level: f64,
    /// Whether an upstream vouches that is at least as near to the validators as all that are ahead.
    pub(crate) nearest_vouches: bool,
    /// Whether every peer in the sample has answered.
    pub(crate) is_complete: bool,
    /// The share of the cluster that has answered, this node included: by stake or by head count,
    /// whichever is greater. So neither a few large validators nor many small ones can stop the
    /// rest by being down. It is 0 if no peer has answered.
    heard_share: f64,
    /// The same for this node and the peers that are ready or informed.
    informed_share: f64,
}

impl Tally {
    pub(crate) fn hears_majority(&self) -> bool {
        self.heard_share > 0.5
    }

    pub(crate) fn hears_two_thirds(&self) -> bool {
        self.heard_share >= 2.0 / 3.0
    }

    /// Whether two thirds are informed, if this node is.
    pub(crate) fn are_two_thirds_informed(&self) -> bool {
        self.informed_share >= 2.0 / 3.0
    }
}

impl Survey {
    /// About how many peers a survey of the running epoch asks.
    pub(crate) fn usual_size(env: &Env) -> u32 {
        (env.cluster.epoch_at(env.now).staked().len() as u32).min(DRAWN_BY_STAKE + DRAWN_BY_HEAD)
    }

    /// Draws a sample from the running epoch. Nobody is asked until [`Self::ask`].
    pub(crate) fn draw(env: &Env, out: &mut Outputs) -> Self {
        let epoch = env.cluster.epoch_at(env.now);
        let staked = epoch.staked();
        let total: f64 = staked.iter().map(|member| member.stake as f64).sum();
        let floor = f64::from(DRAWN_BY_HEAD) / staked.len() as f64;
        let (mut own_stake, mut peers) = (0.0, BTreeMap::new());
        let is_of_upstreams = out.is_following();
        for member in if is_of_upstreams { &[] } else { staked } {
            let stake = member.stake as f64;
            let chance = (f64::from(DRAWN_BY_STAKE) * stake / total + floor).min(1.0);
            if Some(member.index) == env.me {
                own_stake = stake;
            } else if out.rng.f64() < chance {
                peers.insert(member.index, Sampled::new(stake / chance, 1.0 / chance));
            }
        }
        let (now, first) = (env.now, out.nonce(env));
        Self {
            started: now,
            ask_at: now,
            is_of_upstreams,
            awaits_informed: false,
            own_stake,
            widened_until: None,
            peers,
            nonces: first..=first,
        }
    }

    /// Adds the members that are not in the sample. Returns whether they have all answered, or have had
    /// `patience` to do so.
    pub(crate) fn ask_everyone(&mut self, env: &Env, patience: Duration) -> bool {
        if self.widened_until.is_none() {
            let members = env.cluster.epoch_at(env.now).members();
            for member in members.iter().filter(|it| Some(it.index) != env.me) {
                self.peers.entry(member.index).or_insert(Sampled::new(0.0, 0.0));
            }
            self.ask_at = env.now;
        }
        env.now >= *self.widened_until.get_or_insert(env.now + patience)
            || self.peers.values().all(|it| it.answer.is_some() || it.stake > 0.0)
    }

    /// When a survey that usually lasts for `duration` ends.
    pub(crate) fn ends_at(&self, duration: Duration) -> Time {
        (self.started + duration).max(self.widened_until.unwrap_or_default())
    }

    /// Asks the peers that have not answered, if that is due.
    pub(crate) fn ask(&mut self, env: &Env, out: &mut Outputs) {
        if env.now < self.ask_at {
            return;
        }
        for &upstream in out.upstreams.iter().flatten() {
            self.peers.entry(upstream).or_insert(Sampled::new(1.0, 1.0));
        }
        let (nonce, mut silent) = (out.nonce(env), 0);
        self.nonces = *self.nonces.start()..=nonce;
        let request = Request::Status { from: NO_PROOFS, proofs: Vec::new() };
        let request = Message::Request(nonce, request);
        for (&index, _) in self
            .peers
            .iter()
            .filter(|(_, it)| it.is_awaited(self.is_of_upstreams, self.awaits_informed))
        {
            out.send_message(env, index, &request);
            silent += 1;
        }
        self.ask_at = env.now + (RETRY_PER_PEER * silent).clamp(MIN_RETRY_PERIOD, MAX_RETRY_PERIOD);
    }

    /// Keeps an answer that was awaited. Returns whether it was, or `None` if it was not asked for.
    pub(crate) fn record(
        &mut self,
        from: ValidatorIndex,
        nonce: Nonce,
        answer: Answer,
    ) -> Option<bool> {
        let peer = self.peers.get_mut(&from).filter(|_| self.nonces.contains(&nonce))?;
        let is_awaited = peer.is_awaited(self.is_of_upstreams, self.awaits_informed);
        if is_awaited {
            peer.answer = Some(answer);
        }
        Some(is_awaited)
    }

    /// Forgets what `peer` has said. It stays in the sample, or its silence would count for nothing.
    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.peers.entry(peer).and_modify(|peer| peer.answer = None);
    }

    /// Allows for the blocks that have come, and for the forks that have lost.
    pub(crate) fn advance(&mut self, forks: &Forks) {
        for answer in self.peers.values_mut().filter_map(|peer| peer.answer.as_mut()) {
            answer.lacking = answer.lacking.and_then(|block| forks.first_lacking(block));
        }
    }

    /// Takes the present depths of the upstreams that are level. One that has stalled with this node offers
    /// none from 1 s into its own survey, long before it stops being ready.
    pub(crate) fn update_depths(&mut self, now: Time, upstreams: &Upstreams) {
        for (&index, peer) in self.peers.iter_mut().filter(|_| self.is_of_upstreams) {
            if let Some(answer) = peer.answer.as_mut().filter(|it| it.lacking.is_none())
                && let Some(offer) = upstreams.offer_of(now, index)
            {
                answer.depth = offer.depth;
            }
        }
    }

    /// Adds up the answers.
    pub(crate) fn tally(&self) -> Tally {
        let own_heads = if self.own_stake > 0.0 { 1.0 } else { 0.0 };
        let (mut sampled, mut sampled_heads) = (self.own_stake, own_heads);
        let (mut heard, mut heard_heads, mut ahead, mut vouching) = (0.0, 0.0, 0.0, 0.0);
        let (mut informed, mut informed_heads) = (self.own_stake, own_heads);
        let mut level = self.own_stake;
        for peer in self.peers.values() {
            sampled += peer.stake;
            sampled_heads += peer.heads;
            let Some(answer) = peer.answer else { continue };
            heard += peer.stake;
            heard_heads += peer.heads;
            if answer.state != PeerState::Uninformed {
                informed += peer.stake;
                informed_heads += peer.heads;
                level += if answer.lacking.is_none() { peer.stake } else { 0.0 };
            }
            if answer.lacking.is_some() {
                ahead += peer.stake;
            } else if answer.is_ready() {
                vouching += peer.stake;
            }
        }
        let is_complete = self.peers.values().all(|peer| peer.answer.is_some());
        let heard_share = if self.peers.values().all(|it| it.answer.is_some() || it.stake == 0.0) {
            1.0
        } else if heard > 0.0 {
            ((heard + self.own_stake) / sampled).max((heard_heads + own_heads) / sampled_heads)
        } else {
            0.0
        };
        let answering = heard + self.own_stake.min(heard / 2.0);
        let nearest_vouches = self.nearest_vouches();
        let informed_share = (informed / sampled).max(informed_heads / sampled_heads);
        Tally {
            sampled,
            answering,
            ahead,
            vouching,
            level,
            nearest_vouches,
            is_complete,
            heard_share,
            informed_share,
        }
    }

    /// The block, if any, that this node lacks of the chains of over half of the other peers that have answered.
    pub(crate) fn lacking_of_most(&self) -> Option<BlockRef> {
        let mut stakes = BTreeMap::<_, f64>::new();
        for peer in self.peers.values() {
            if let Some(answer) = peer.answer {
                *stakes.entry(answer.lacking).or_default() += peer.stake;
            }
        }
        let heard: f64 = stakes.values().sum();
        stakes.into_iter().find(|&(_, stake)| stake > heard / 2.0)?.0
    }

    /// The peers that are ready, and are not ahead.
    pub(crate) fn vouchers(&self) -> Vec<ValidatorIndex> {
        let vouches = |it: Answer| it.is_ready() && it.lacking.is_none();
        let peers = self.peers.iter().filter(|(_, peer)| peer.answer.is_some_and(vouches));
        peers.map(|(&index, _)| index).collect()
    }

    fn nearest_vouches(&self) -> bool {
        let answers = self.peers.values().filter_map(|peer| peer.answer);
        let telling = answers.filter(|it| it.is_ready() || it.lacking.is_some());
        let nearest = telling.min_by_key(|it| (it.depth.unwrap_or(u8::MAX), it.lacking.is_some()));
        nearest.is_some_and(|it| it.lacking.is_none())
    }
}
