//! Votes: the client's small messages to one member or to all (V1 to V3).
//!
//! A vote is one datagram, which the hop's MAC authenticates. It waits for nothing but the link and earlier votes.
//! It is never acknowledged or relayed. `wire::freshness` refuses its copies.
//!
//! A sender has one *share* for its votes to all, and one for its votes to each single member. So a member that
//! draws many answers cannot use up what the others need. A receiver holds each sender to the sum of the two.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kestrel_shred::PublicKey;
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::{IP_UDP_BYTES, Outputs, Priority};
use crate::rate_limiter::{Rate, RateLimiter};
use crate::time::{Time, ms};
use crate::wire::message::Message;
use crate::wire::nonce::ProcessId;
use crate::wire::packet::Body;
use crate::wire::vote::{MAX_VOTE_BYTES, Topic, VOTE_OVERHEAD_BYTES, VoteBody};

/// A share is at most this fast, which is 4,000 short votes a second.
const LARGEST_SHARE: Rate = Rate::mbit(8);

/// One share for each other member takes at most a fifth of the sender's link, or of a link of this speed.
const FASTEST_LINK_MBIT: u32 = 1000;
const PARTS_OF_LINK: u64 = 5;

/// A shorter datagram is charged as this long, since it costs as much processor time.
const LEAST_CHARGED_BYTES: usize = 250;

/// A sender may use this much of a share at once.
const SENDERS_BURST: Duration = ms(250);

/// A receiver takes more at once, since a pause on either side bunches the votes of an honest sender.
const RECEIVERS_BURST: Duration = ms(1000);

/// Why a vote was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum VoteError {
    #[error(
        "the vote is {0} bytes, and may be at most {MAX_VOTE_BYTES}; send it as a message instead"
    )]
    TooLong(usize),
    #[error("{0} is not a member; add the epoch that lists it")]
    NotMember(PublicKey),
    #[error("this node has spent its share of votes; send again in {} ms", .0.as_millis() + 1)]
    OverShare(Duration),
}

/// A vote for this node's client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceivedVote {
    /// The validator that sent it.
    pub from: PublicKey,
    /// Its topic.
    pub topic: Topic,
    /// The sender's bytes.
    pub bytes: Bytes,
}

/// The votes that are on their way out of this node, or to its client.
#[derive(Default)]
pub struct Votes {
    to_all: RateLimiter,
    /// These two have at most one entry for each validator.
    to_one: FxHashMap<ValidatorIndex, RateLimiter>,
    from_one: FxHashMap<ValidatorIndex, RateLimiter>,
    /// The datagrams that wait for the link. The shares bound them, since they add up to less than it carries.
    waiting: VecDeque<(ValidatorIndex, Body)>,
    link_is_free_at: Time,
    /// The driver drains this after each batch of inputs.
    received: VecDeque<ReceivedVote>,
}

impl Votes {
    /// Sends a vote to the validator `to`, or else to every other member of the running epoch.
    pub fn send(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        to: Option<PublicKey>,
        vote: VoteBody,
    ) -> Result<(), VoteError> {
        if vote.bytes.len() > MAX_VOTE_BYTES {
            return Err(VoteError::TooLong(vote.bytes.len()));
        }
        let me = index_of(env, env.public_key)?;
        let to = to.map(|key| index_of(env, key)).transpose()?;
        let share = to.map_or(&mut self.to_all, |peer| self.to_one.entry(peer).or_default());
        if !share.admit(env.now, cost(env, me, &vote), SENDERS_BURST) {
            out.count(Counter::VotesOverShare);
            return Err(VoteError::OverShare(share.drains_to(SENDERS_BURST) - env.now));
        }
        if to == Some(me) {
            self.deliver(env, out, me, vote);
            return Ok(());
        }
        // Each receiver's process is filled in as its copy leaves.
        let body = Message::Vote(out.nonce(env), ProcessId::default(), vote).encode();
        match to {
            Some(peer) => self.waiting.push_back((peer, body)),
            None => {
                // Each vote starts at another member, so that none is always last, or hears everyone at once.
                let members = env.cluster.epoch_at(env.now).members();
                let (last, first) = members.split_at(out.rng.usize(..members.len()));
                let others = first.iter().chain(last).filter(|member| member.index != me);
                self.waiting.extend(others.map(|member| (member.index, body.clone())));
            }
        }
        self.tick(env, out);
        Ok(())
    }

    /// Takes a vote that is authentic and fresh.
    pub fn receive(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        vote: VoteBody,
    ) -> Result<(), DropReason> {
        let both_shares = self.from_one.entry(from).or_default();
        if !both_shares.admit(env.now, cost(env, from, &vote) / 2, RECEIVERS_BURST) {
            return Err(DropReason::OverBudget);
        }
        self.deliver(env, out, from, vote);
        Ok(())
    }

    fn deliver(&mut self, env: &Env, out: &mut Outputs, from: ValidatorIndex, vote: VoteBody) {
        out.count(Counter::VotesReceived);
        let (from, VoteBody { topic, bytes }) = (*env.cluster.key(from), vote);
        self.received.push_back(ReceivedVote { from, topic, bytes });
    }

    /// The next vote for the client.
    pub fn poll(&mut self) -> Option<ReceivedVote> {
        self.received.pop_front()
    }

    /// When [`Self::tick`] is next needed.
    pub fn wake_at(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.link_is_free_at }
    }

    /// Sends the votes that wait, until the link is busy.
    pub fn tick(&mut self, env: &Env, out: &mut Outputs) {
        while let Some((peer, body)) = self.waiting.pop_front() {
            if let Some(free_at) = out.link_busy_until(env, Priority::Vote) {
                self.link_is_free_at = free_at;
                return self.waiting.push_front((peer, body));
            }
            out.count(Counter::VotesSent);
            out.send(env, peer, body);
        }
    }

    /// Wipes what is kept by the index `peer`.
    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.to_one.remove(&peer);
        self.from_one.remove(&peer);
        self.waiting.retain(|&(to, _)| to != peer);
    }
}

/// The index of a validator that is a member, will be one, or has only just left.
fn index_of(env: &Env, key: PublicKey) -> Result<ValidatorIndex, VoteError> {
    let index = env.cluster.index_of(&key).filter(|&index| env.cluster.hears(index, env.now));
    index.ok_or(VoteError::NotMember(key))
}

/// How long `vote` takes at the rate of one of its sender's shares.
fn cost(env: &Env, sender: ValidatorIndex, vote: &VoteBody) -> Duration {
    let epoch = env.cluster.epoch_at(env.now);
    let declared = epoch.member(sender).map(|member| member.link_mbit).filter(|&mbit| mbit > 0);
    let link = Rate::mbit(declared.unwrap_or(u32::MAX).min(FASTEST_LINK_MBIT).into());
    let others = (epoch.members().len() as u64 - 1).max(1);
    let share = Rate(link.0 / PARTS_OF_LINK / others).min(LARGEST_SHARE);
    let bytes = IP_UDP_BYTES + VOTE_OVERHEAD_BYTES + vote.bytes.len();
    share.time_for(bytes.max(LEAST_CHARGED_BYTES))
}
