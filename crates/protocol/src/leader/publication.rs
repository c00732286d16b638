//! One block of this node's: its bytes as the client hands them over, and its sets as they are signed.

use std::sync::Arc;

use bytes::{Buf, BytesMut};
use kestrel_shred::{BlockRef, CodedSet, Shredder};

use super::outlook::Outlook;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outputs::Outputs;

/// How many sets' shreds are mixed on the leader's link, when it has the bytes for that many.
const MIXED_SETS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Feed {
    /// The client may add more bytes.
    Open,
    /// The client has given them all.
    Closed,
    /// The last set has been signed.
    Signed(BlockRef),
    /// The first wave has been sent, or the block has been given up.
    Over,
}

pub(super) struct Publication {
    shredder: Shredder,
    pub(super) feed: Feed,
    /// The bytes that are not yet in a set. The limit on block size bounds them.
    unsigned: BytesMut,
    /// All the bytes that the client has given.
    pub(super) len: usize,
    /// Whether the store has confirmed that this node leads the slot (L1).
    pub(super) is_recorded: bool,
    /// The block, once its first wave has been sent.
    pub(super) sent: Option<BlockRef>,
}

impl Publication {
    pub(super) fn new(shredder: Shredder) -> Self {
        Self {
            shredder,
            feed: Feed::Open,
            unsigned: BytesMut::new(),
            len: 0,
            is_recorded: false,
            sent: None,
        }
    }

    pub(super) fn append(&mut self, bytes: &[u8]) {
        self.len += bytes.len();
        self.unsigned.extend_from_slice(bytes);
    }

    pub(super) fn has_signed(&self) -> bool {
        self.len > self.unsigned.len() || matches!(self.feed, Feed::Signed(_) | Feed::Over)
    }

    /// Whether the slot is recorded on disk, and there are the bytes for a set.
    pub(super) fn is_ready_to_sign(&self, env: &Env) -> bool {
        self.is_recorded && (self.feed == Feed::Closed || self.waiting_sets(env) > 0)
    }

    /// What is to be expected of this block, where `usual` is expected of one that has not been begun.
    pub(super) fn outlook(&self, usual: Outlook) -> Outlook {
        match self.feed {
            Feed::Open => Outlook { likely_bytes: self.len.max(usual.likely_bytes), ..usual },
            _ => Outlook::of_given(self.len),
        }
    }

    /// Signs nothing more. Returns whether the client is still waiting to hear of the block.
    pub(super) fn give_up(&mut self) -> bool {
        self.unsigned = BytesMut::new();
        std::mem::replace(&mut self.feed, Feed::Over) != Feed::Over
    }

    /// How many full sets the unsigned bytes would make.
    pub(super) fn waiting_sets(&self, env: &Env) -> usize {
        self.unsigned.len() / env.cluster.settings().coding.set_bytes()
    }

    /// Signs the next few sets that it has the bytes for. Sets that share trees go together (L2).
    pub(super) fn sign_next(&mut self, env: &Env, out: &mut Outputs) -> Vec<Arc<CodedSet>> {
        let settings = env.cluster.settings();
        let shared = usize::from(settings.sets_per_tree);
        let most = MIXED_SETS.next_multiple_of(shared);
        let count = match self.feed {
            Feed::Open => most.min(self.waiting_sets(env) / shared * shared),
            Feed::Closed => most,
            Feed::Signed(_) | Feed::Over => 0,
        };
        let mut sets = Vec::new();
        while sets.len() < count && !matches!(self.feed, Feed::Signed(_)) {
            let len = self.unsigned.len().min(settings.coding.set_bytes());
            let coded = self.shredder.next_set(&self.unsigned[..len]);
            self.unsigned.advance(len);
            if let Some(block) = coded.header().block() {
                (self.feed, self.unsigned) = (Feed::Signed(block), BytesMut::new());
            }
            sets.push(Arc::new(coded));
        }
        out.count_many(Counter::SignedSets, sets.len());
        sets
    }
}
