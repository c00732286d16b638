//! The bound on *orphans*, which are held blocks that do not connect to the root (D8).
//!
//! A store that cannot make room gives them a number of bytes. Once they have taken those, the node stores a block only
//! if it would connect, or if the client has asked for it. Any other is left to the peers until one of those holds, so
//! a gap is then traced by its headers, and fetched forwards. No held block is dropped.

use std::collections::BTreeSet;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{BlockRef, Header, Slot};

use crate::chain::forks::{Forks, LaneForks};

/// A descent that has got no further for this long gives way to another, since a leader can make up its chain.
const PATIENCE: Duration = ms(5000);

#[derive(Default)]
pub struct Orphans {
    /// What they may take; `None` while the store can make room. With 0, not even a named root vouches for one.
    pub most_bytes: Option<u64>,
    /// What the blocks that are fetched at once on the way to a root may take, if the store bounds that. They come in any order.
    pub room_ahead: Option<u64>,
    /// The slots of the blocks that the latest round has wanted whole. The steps of a round bound it.
    pub wanted: BTreeSet<Slot>,
    /// The slots in memory of which a set has been kept from the store. Their waves will not bring it again.
    pub declined: BTreeSet<Slot>,
    descent: Option<Descent>,
}

/// The way down a gap that has more headers than one walk visits.
struct Descent {
    /// Where its next walk begins.
    from: BlockRef,
    /// The oldest block that its latest walk reached, and since when that has been so.
    reached: BlockRef,
    since: Time,
}

/// How far back one walk through the headers of lacking blocks has got.
pub struct Walk {
    pub from: BlockRef,
    pub reached: BlockRef,
    /// Whether only its length has ended it.
    pub is_cut_short: bool,
}

impl Orphans {
    pub fn are_full(&self, forks: &Forks) -> bool {
        let bytes = || forks.values().map(LaneForks::orphan_bytes).sum::<u64>();
        self.most_bytes.is_some_and(|most| bytes() >= most)
    }

    /// The slot of a named root, unless there is no room even for the blocks that it will connect.
    pub fn anchoring(&self, named: Option<Slot>) -> Option<Slot> {
        named.filter(|_| self.most_bytes != Some(0))
    }

    /// Whether a set is kept from the store. Its lane is catching up to a root in the slot `named`.
    pub fn bars(&self, env: &Env, forks: &Forks, named: Option<Slot>, header: &Header) -> bool {
        let (lane, named) = (&forks[header.slot], self.anchoring(named));
        // Only the first set names the parent, and no block is made without that set.
        let may_connect = || match header.parent_slot {
            _ if header.number == 0 => is_anchor(lane, named, header.parent()),
            None => lane.root().is_none(),
            Some(slot) => {
                Some(slot) <= named
                    || lane.root().is_some_and(|root| root.slot == slot)
                    || lane.in_slots(slot..=slot).any(|it| is_anchor(lane, named, Some(it.block)))
            }
        };
        self.must_connect(env, forks, header) && !may_connect()
    }

    /// Whether a block is stored only if it would connect. Only its first set shows that it would.
    pub fn must_connect(&self, env: &Env, forks: &Forks, header: &Header) -> bool {
        self.are_full(forks)
            && header.signer != env.public_key
            && !self.wanted.contains(&header.slot)
    }

    /// Where the descent's next walk begins, unless it is over.
    pub fn descent(&mut self, now: Time, forks: &Forks) -> Option<BlockRef> {
        self.descent.take_if(|it| now >= it.since + PATIENCE || !forks.lacks(it.from));
        self.descent.as_ref().map(|it| it.from)
    }

    /// Moves the descent on, or begins one where this walk was cut short.
    pub fn note_walk(&mut self, now: Time, Walk { from, reached, is_cut_short }: Walk) {
        let has_progress = match &self.descent {
            Some(it) => it.from == from && (is_cut_short || it.reached != reached),
            None => is_cut_short,
        };
        if has_progress {
            let from = if is_cut_short { reached } else { from };
            self.descent = Some(Descent { from, reached, since: now });
        }
    }
}

/// Whether a child of `parent` connects now, or will be connected or pruned by the root in the slot `named`.
pub fn is_anchor(lane: &LaneForks, named: Option<Slot>, parent: Option<BlockRef>) -> bool {
    lane.is_connected(parent)
        || parent.and_then(|it| lane.first_lacking(it)).is_some_and(|it| Some(it.slot) <= named)
}
