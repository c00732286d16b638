//! One block of this node's: its bytes as the client hands them over, and its sets as they are coded
//! and signed.
//!
//! The signer may take a while. A set's id does not depend on its signature, so later sets are coded
//! and requested while earlier ones wait, and a block is delayed only once. A request counts as a
//! signature for every rule against signing a slot twice, since nobody can take it back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{
    BlockRef, CodedSet, Header, PAYLOAD_BYTES, SignRequest, UnsignedSet, UnsignedShredder,
    VerifiedHeader,
};

use super::outlook::Outlook;
use super::pieces::Pieces;
use crate::leader::notice::Notice;
use crate::tree::pace::batch_room;

/// While sets are coded ahead of the first wave, the node does its other work for this long between
/// two batches.
const CODING_PAUSE: Duration = ms(1);

/// A batch of direct sets has one set for every so many before it. The link then never waits long for the coder, and a long
/// block still takes few turns.
const DIRECT_BATCH_ONE_IN: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Feed {
    /// The client may add more bytes.
    Open,
    /// The client has given them all.
    Closed,
    /// The signer has been asked to sign the last set.
    Requested,
    /// The last set has been signed, and given to the first wave.
    Signed(BlockRef),
    /// The first wave has been sent, or the block has been given up.
    Over,
}

/// A set that the signer has been asked to sign.
struct Requested {
    set: UnsignedSet,
    asked_at: Time,
    signed: Option<VerifiedHeader>,
}

pub(super) struct Publication {
    shredder: UnsignedShredder,
    pub(super) feed: Feed,
    pub(super) pieces: Pieces,
    /// The sets that the first wave has yet to take, in order. The limit on block size bounds them.
    requested: VecDeque<Requested>,
    /// Whether the signer has ever left a request of this block unanswered until a later time.
    is_signer_slow: bool,
    /// All the bytes that the client has given.
    pub(super) len: usize,
    /// All the bytes that the client has said that it will give.
    pub(super) stated_len: Option<usize>,
    /// Whether that size was refused, which leaves the slot free for a smaller block.
    pub(super) is_size_refused: bool,
    /// Whether the store has confirmed that this node leads the slot (L1).
    pub(super) is_recorded: bool,
    /// The block, once its first wave has been sent.
    pub(super) sent: Option<BlockRef>,
    /// The members that the client wants served first.
    pub(super) served_first: Vec<ValidatorIndex>,
}

impl Publication {
    pub(super) fn new(shredder: UnsignedShredder) -> Self {
        Self {
            shredder,
            feed: Feed::Open,
            pieces: Pieces::default(),
            requested: VecDeque::new(),
            is_signer_slow: false,
            len: 0,
            stated_len: None,
            is_size_refused: false,
            is_recorded: false,
            sent: None,
            served_first: Vec::new(),
        }
    }

    pub(super) fn append(&mut self, env: &Env, bytes: Bytes) {
        self.len += bytes.len();
        self.pieces.append(env.cluster.settings().coding, bytes);
    }

    /// The memory that the bytes and the sets take which the first wave has not been given.
    pub(super) fn held_bytes(&self) -> usize {
        let shreds: usize = self.requested.iter().map(|it| it.set.header().shape.total()).sum();
        self.pieces.held_bytes() + shreds * PAYLOAD_BYTES
    }

    /// Whether the signer may have been asked to sign any of the block.
    pub(super) fn may_have_signed(&self) -> bool {
        self.len > self.pieces.bytes() || !matches!(self.feed, Feed::Open | Feed::Closed)
    }

    /// Whether the client has given all the bytes, and the signer has not been asked for any.
    pub(super) fn is_whole_and_unsigned(&self) -> bool {
        self.feed == Feed::Closed && !self.may_have_signed()
    }

    /// Whether a request is still unanswered.
    pub(super) fn awaits_signer(&self) -> bool {
        self.unanswered_since().is_some()
    }

    /// When the oldest request that is still unanswered was made.
    pub(super) fn unanswered_since(&self) -> Option<Time> {
        self.requested.iter().find(|it| it.signed.is_none()).map(|it| it.asked_at)
    }

    /// Whether the slot is recorded on disk, and there are the bytes for a set.
    pub(super) fn is_ready_to_sign(&self, env: &Env) -> bool {
        self.is_recorded && (self.feed == Feed::Closed || self.waiting_sets(env) > 0)
    }

    /// What is to be expected of this block, where `usual` is expected of one that has not been begun.
    pub(super) fn outlook(&self, usual: Outlook) -> Outlook {
        match (self.feed, self.stated_len) {
            (Feed::Open, Some(len)) => Outlook { likely_bytes: len, most_bytes: len, ..usual },
            (Feed::Open, None) => {
                Outlook { likely_bytes: self.len.max(usual.likely_bytes), ..usual }
            }
            _ => Outlook { duty_bytes: usual.duty_bytes, ..Outlook::of_given(self.len) },
        }
    }

    /// Asks for no more signatures, and uses none that is still to come. Returns whether the client is
    /// still waiting to hear of the block.
    pub(super) fn give_up(&mut self) -> bool {
        (self.pieces, self.requested) = Default::default();
        std::mem::replace(&mut self.feed, Feed::Over) != Feed::Over
    }

    /// How many sets the first wave has yet to take, of those for which there are the bytes.
    pub(super) fn waiting_sets(&self, env: &Env) -> usize {
        self.requested.len() + self.pieces.bytes() / env.cluster.settings().coding.set_bytes()
    }

    /// How long the link would take for those sets, at a nominal two bytes for each of theirs.
    pub(super) fn backlog(&self, env: &Env) -> Duration {
        let sets = if self.feed == Feed::Over { 0 } else { self.waiting_sets(env) };
        env.link_rate.time_for(2 * sets * env.cluster.settings().coding.set_bytes())
    }

    /// Codes the next few sets and asks for their signatures, if they are due. Returns when to go on.
    ///
    /// Coding takes time from sending. So for a signer that answers at once, sets are due only when the
    /// first wave has run out. For any other they are due as soon as there are the bytes. Direct sets share no trees, so
    /// they need not wait for a whole batch to be coded.
    pub(super) fn request(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        (is_idle, is_direct): (bool, bool),
        notices: &mut Vec<Notice>,
    ) -> Option<Time> {
        self.is_signer_slow |=
            self.requested.iter().any(|it| it.signed.is_none() && it.asked_at < env.now);
        if self.is_signer_slow || (is_idle && self.requested.is_empty()) {
            let coded =
                (self.len - self.pieces.bytes()) / env.cluster.settings().coding.set_bytes();
            let most = if is_direct { (coded / DIRECT_BATCH_ONE_IN).max(1) } else { usize::MAX };
            notices
                .extend((0..self.codable_sets(env).min(most)).map(|_| self.request_one(env, out)));
        }
        let codes_ahead = self.is_signer_slow || self.awaits_signer();
        (codes_ahead && self.codable_sets(env) > 0).then(|| env.now + CODING_PAUSE)
    }

    /// How many sets the next batch has. It has none while a shard has one of them.
    fn codable_sets(&self, env: &Env) -> usize {
        let set_bytes = env.cluster.settings().coding.set_bytes();
        let full = self.pieces.bytes() / set_bytes;
        let room = batch_room(&env.cluster, (self.len - self.pieces.bytes()) / set_bytes);
        let sets = match self.feed {
            Feed::Open => full.min(room),
            Feed::Closed => (full + 1).min(room),
            Feed::Requested | Feed::Signed(_) | Feed::Over => 0,
        };
        if self.pieces.are_at_hand(sets) { sets } else { 0 }
    }

    fn request_one(&mut self, env: &Env, out: &mut Outputs) -> Notice {
        let set = self.shredder.chain(self.pieces.pop(env.cluster.settings().coding));
        if set.header().last {
            self.feed = Feed::Requested;
        }
        out.count(Counter::SignatureRequests);
        let request = SignRequest { cluster: env.cluster.id(), header: *set.header() };
        self.requested.push_back(Requested { set, asked_at: env.now, signed: None });
        Notice::Sign(request)
    }

    /// Whether the request for `header` is still unanswered.
    pub(super) fn awaits(&self, header: &Header) -> bool {
        self.requested.iter().any(|it| it.signed.is_none() && it.set.header() == header)
    }

    /// Takes a signature that is [awaited](Self::awaits).
    pub(super) fn note_signed(&mut self, now: Time, signed: VerifiedHeader) {
        if let Some(it) = self.requested.iter_mut().find(|it| *it.set.header() == **signed) {
            it.signed = Some(signed);
            self.is_signer_slow |= it.asked_at < now;
        }
    }

    /// The next few sets for the first wave, as far as they have been signed, and no more than `most`.
    pub(super) fn take_signed(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        most: u16,
    ) -> Vec<Arc<CodedSet>> {
        let signed = self.requested.iter().take_while(|it| it.signed.is_some()).count();
        let room = self
            .requested
            .front()
            .map_or(0, |it| batch_room(&env.cluster, it.set.header().number.into()));
        let batch = self.requested.drain(..signed.min(room).min(most.into()));
        let sets = Vec::from_iter(
            batch.filter_map(|it| Some(Arc::new(it.set.with_signature(it.signed?)))),
        );
        if let Some(block) = sets.last().and_then(|set| set.header().block()) {
            self.feed = Feed::Signed(block);
        }
        out.count_many(Counter::SignedSets, sets.len());
        sets
    }
}
