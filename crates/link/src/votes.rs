//! Votes: the client's small messages to one member or to all (V1 to V4).
//!
//! A vote is sealed for each receiver as it leaves, and waits for nothing but the link and earlier votes. Long votes
//! take only half of the link, and short ones pass them. A vote is never acknowledged or relayed. `wire::freshness` refuses its copies.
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
use crate::io::outputs::{Outputs, Priority};
use crate::rate_limiter::{Rate, RateLimiter};
use crate::time::{Time, ms};
use crate::wire::message::Message;
use crate::wire::nonce::ProcessId;
use crate::wire::vote::{MAX_VOTE_BYTES, SealedVote, Topic, VoteBody};

/// A share is at most this fast, which is 4,000 short votes a second.
const LARGEST_SHARE: Rate = Rate::mbit(8);

/// One share for each other member takes at most a fifth of the sender's link, or of a link of this speed.
const FASTEST_LINK_MBIT: u32 = 1000;
const PARTS_OF_LINK: u64 = 5;

/// A vote is charged as its length and this much more.
const CHARGED_OVERHEAD_BYTES: usize = 67;
/// A shorter vote is charged as this long, since it costs as much processor time.
const LEAST_CHARGED_BYTES: usize = 250;

/// A sender may use this much of a share at once.
const SENDERS_BURST: Duration = ms(250);

/// A receiver takes more at once, since a pause on either side bunches the votes of an honest sender.
const RECEIVERS_BURST: Duration = ms(1000);

/// A vote of more bytes than this is *long*.
const LONGEST_SHORT_VOTE: usize = 1392;

/// Long votes may have the whole link for this long, and then have half of it.
const LONG_VOTES_BURST: Duration = ms(5);

/// The shares leave out recovery payloads, and so do not bound what waits. No vote joins a queue that has stood for this long.
const LONGEST_WAIT: Duration = ms(1000);

/// With each vote to one member, a node looks at this many others for clocks that it has yet to be told.
const CLOCKS_LOOKED_AT: usize = 16;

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
    /// Whether it was sent to every member. Any other vote was meant for this node alone.
    pub is_to_all: bool,
    /// The sender's bytes.
    pub bytes: Bytes,
}

/// One receiver's copy of a vote, which waits for the link.
struct Waiting {
    to: ValidatorIndex,
    vote: VoteBody,
    since: Time,
}

/// The votes that are on their way out of this node, or to its client.
#[derive(Default)]
pub struct Votes {
    process: ProcessId,
    to_all: RateLimiter,
    /// These two have at most one entry for each validator.
    to_one: FxHashMap<ValidatorIndex, RateLimiter>,
    from_one: FxHashMap<ValidatorIndex, RateLimiter>,
    /// The shares and [`LONGEST_WAIT`] bound these two.
    short: VecDeque<Waiting>,
    long: VecDeque<Waiting>,
    /// How far long votes have filled their half of the link.
    half_link: RateLimiter,
    link_is_free_at: Time,
    /// The rank of the member whose clock was last looked at.
    looked_at: usize,
    /// The driver drains this after each batch of inputs.
    received: VecDeque<ReceivedVote>,
}

impl Votes {
    /// The votes of this `process`.
    pub fn new(process: ProcessId) -> Self {
        Self { process, ..Self::default() }
    }

    /// Sends a vote to the validator `to`, or else to every other member of the running epoch.
    pub fn send(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        to: Option<PublicKey>,
        topic: Topic,
        bytes: Bytes,
    ) -> Result<(), VoteError> {
        if bytes.len() > MAX_VOTE_BYTES {
            return Err(VoteError::TooLong(bytes.len()));
        }
        let me = index_of(env, env.public_key)?;
        let to = to.map(|key| index_of(env, key)).transpose()?;
        let queue = if bytes.len() > LONGEST_SHORT_VOTE { &mut self.long } else { &mut self.short };
        let is_stuck = queue.front().is_some_and(|it| env.now > it.since + LONGEST_WAIT);
        let share = to.map_or(&mut self.to_all, |peer| self.to_one.entry(peer).or_default());
        if is_stuck || !share.admit(env.now, cost(share_of(env, me), bytes.len()), SENDERS_BURST) {
            out.count(Counter::VotesOverShare);
            let least = if is_stuck { SENDERS_BURST } else { Duration::ZERO };
            return Err(VoteError::OverShare(least.max(share.drains_to(SENDERS_BURST) - env.now)));
        }
        let vote = VoteBody { topic, is_to_all: to.is_none(), bytes };
        let copy = |to| Waiting { to, vote: vote.clone(), since: env.now };
        match to {
            Some(peer) if peer == me => self.deliver(env, out, me, vote),
            Some(peer) => queue.push_back(copy(peer)),
            None => {
                // Each vote starts at another member, so that none is always last, or hears everyone at once.
                let members = env.cluster.epoch_at(env.now).members();
                let (last, first) = members.split_at(out.rng.usize(..members.len()));
                let others = first.iter().chain(last).filter(|member| member.index != me);
                queue.extend(others.map(|member| copy(member.index)));
            }
        }
        self.tick(env, out);
        if to.is_some_and(|peer| peer != me) {
            self.ask_for_clocks(env, out, to);
        }
        Ok(())
    }

    /// A vote to a member whose clock is unknown takes a round trip longer (V2). So a node that votes to one member after
    /// another asks the next ones for theirs beforehand.
    fn ask_for_clocks(&mut self, env: &Env, out: &mut Outputs, sent_to: Option<ValidatorIndex>) {
        let members = env.cluster.epoch_at(env.now).members();
        for _ in 0..CLOCKS_LOOKED_AT.min(members.len()) {
            self.looked_at = (self.looked_at + 1) % members.len();
            let peer = members[self.looked_at].index;
            if ![env.me, sent_to].contains(&Some(peer)) && !out.clocks.knows(peer) {
                let blank = VoteBody { topic: Topic(0), is_to_all: false, bytes: Bytes::new() };
                let message = self.seal(env, out, peer, blank);
                out.ask_for_clock(env, peer, &message);
            }
        }
    }

    /// Takes a vote that is authentic and fresh.
    pub fn receive(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        vote: SealedVote,
    ) -> Result<(), DropReason> {
        let (share, both_shares) = (share_of(env, from), self.from_one.entry(from).or_default());
        // On a slow link, one long vote takes more than the usual burst.
        let burst = RECEIVERS_BURST.max(cost(share, MAX_VOTE_BYTES));
        if !both_shares.admit(env.now, cost(share, vote.client_bytes()) / 2, burst) {
            return Err(DropReason::OverBudget);
        }
        let vote = vote.open(out.authenticator().pair_key(from), env.cluster.key(from));
        self.deliver(env, out, from, vote.ok_or(DropReason::Malformed)?);
        Ok(())
    }

    fn deliver(&mut self, env: &Env, out: &mut Outputs, from: ValidatorIndex, vote: VoteBody) {
        out.count(Counter::VotesReceived);
        let (from, VoteBody { topic, is_to_all, bytes }) = (*env.cluster.key(from), vote);
        self.received.push_back(ReceivedVote { from, topic, is_to_all, bytes });
    }

    /// The next vote for the client.
    pub fn poll(&mut self) -> Option<ReceivedVote> {
        self.received.pop_front()
    }

    /// When [`Self::tick`] is next needed.
    pub fn wake_at(&self) -> Time {
        match (self.short.is_empty(), self.long.is_empty()) {
            (true, true) => Time::NEVER,
            (true, false) => self.link_is_free_at.max(self.long_is_due_at()),
            (false, _) => self.link_is_free_at,
        }
    }

    fn long_is_due_at(&self) -> Time {
        self.half_link.drains_to(LONG_VOTES_BURST)
    }

    /// Sends the votes that wait, until the link is busy.
    pub fn tick(&mut self, env: &Env, out: &mut Outputs) {
        while !self.short.is_empty() || (!self.long.is_empty() && self.long_is_due_at() <= env.now)
        {
            if let Some(free_at) = out.link_busy_until(env, Priority::Vote) {
                self.link_is_free_at = free_at;
                return;
            }
            if let Some(copy) = self.short.pop_front() {
                self.transmit(env, out, copy);
            } else if let Some(copy) = self.long.pop_front() {
                let before = out.counters()[Counter::SentBytes];
                self.transmit(env, out, copy);
                let bytes = (out.counters()[Counter::SentBytes] - before) as usize;
                self.half_link.charge(env.now, env.link_rate.time_for(2 * bytes));
            }
        }
    }

    fn transmit(&self, env: &Env, out: &mut Outputs, Waiting { to, vote, .. }: Waiting) {
        let message = self.seal(env, out, to, vote);
        out.count(Counter::VotesSent);
        out.send_message(env, to, &message);
    }

    fn seal(&self, env: &Env, out: &mut Outputs, to: ValidatorIndex, vote: VoteBody) -> Message {
        let nonce = out.nonce(env);
        let pair_key = out.authenticator().pair_key(to);
        let sealed = vote.seal(pair_key, &env.public_key, (self.process, nonce.0));
        // The receiver's process is filled in as the vote leaves.
        Message::Vote(nonce, ProcessId::default(), sealed)
    }

    /// Wipes what is kept by the index `peer`.
    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.to_one.remove(&peer);
        self.from_one.remove(&peer);
        self.short.retain(|it| it.to != peer);
        self.long.retain(|it| it.to != peer);
    }
}

/// The index of a validator that is a member, will be one, or has only just left.
fn index_of(env: &Env, key: PublicKey) -> Result<ValidatorIndex, VoteError> {
    let index = env.cluster.index_of(&key).filter(|&index| env.cluster.hears(index, env.now));
    index.ok_or(VoteError::NotMember(key))
}

/// How long a vote of so many `bytes` takes at the rate of `share`.
fn cost(share: Rate, bytes: usize) -> Duration {
    share.time_for((CHARGED_OVERHEAD_BYTES + bytes).max(LEAST_CHARGED_BYTES))
}

/// The rate of each of the shares of `sender`.
fn share_of(env: &Env, sender: ValidatorIndex) -> Rate {
    let epoch = env.cluster.epoch_at(env.now);
    let declared = epoch.member(sender).map(|member| member.link_mbit).filter(|&mbit| mbit > 0);
    let link = Rate::mbit(declared.unwrap_or(u32::MAX).min(FASTEST_LINK_MBIT).into());
    let others = (epoch.members().len() as u64 - 1).max(1);
    Rate(link.0 / PARTS_OF_LINK / others).min(LARGEST_SHARE)
}
