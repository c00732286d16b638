//! What the layer above may ask the [`Fetcher`](super::Fetcher) for, and what it can read back.

use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_shred::{BlockRef, Header, Slot};

/// The most versions of a slot that are fetched on [hearsay](Trust::Hearsay).
pub const MAX_VERSIONS: usize = 4;

/// Whose word there is for a set, from the weakest up (I2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    /// Its slot is overdue, or a peer has named it or a descendant.
    #[default]
    Hearsay,
    /// It is of the parent of a held block.
    Parent,
    /// The same, of a block that the client has awaited, or of one that singles its parent out among rivals.
    Backed,
    /// The client awaits or fetches the set's block. That stands in for a leader who is not known.
    Asked,
    /// The set's block is final. That also outweighs the leader that the client has named, but no epoch.
    Final,
}

impl Trust {
    /// Whether an id from the client leads to the set.
    pub fn is_named(self) -> bool {
        self >= Self::Asked
    }

    /// Whether the signer of a set with this header counts.
    pub fn admits(self, env: &Env, header: &Header) -> bool {
        match self {
            Self::Final => !env.cluster.epoch_bars(header.slot, &header.signer),
            Self::Asked => {
                !env.cluster.governs(header.slot)
                    || env.cluster.may_lead(header.slot, &header.signer)
            }
            _ => env.signer(header.slot) == Ok(header.signer),
        }
    }

    /// Whether a set with this header keeps the coding rule. While no known epoch governs its slot,
    /// a named set is held only to the absolute limit on a block's size.
    pub fn is_within_rule(self, env: &Env, header: &Header) -> bool {
        let limit = match self.is_named() {
            true => env.cluster.length_limit(header.slot),
            false => env.cluster.max_block_bytes(header.slot),
        };
        env.cluster.allows(header, limit)
    }

    /// A set is fetched only while the node has fewer versions of it, finished or not, since each takes memory and disk.
    /// A held block's parent has places that a peer cannot use up by naming versions and never sending them.
    pub(super) fn most_versions(self) -> usize {
        match self {
            Self::Hearsay => MAX_VERSIONS,
            Self::Parent => 2 * MAX_VERSIONS,
            _ => usize::MAX,
        }
    }
}

/// Which pace a block is fetched at. Either class takes what the other leaves unused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Consensus may be waiting for the block. Half of the pace is kept for these, and they go first.
    Live,
    /// The block is part of catching up.
    Bulk,
}

/// One block to fetch.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    pub block: BlockRef,
    pub trust: Trust,
    pub class: Class,
    /// Since when the client has named the block or a descendant; [`Time::NEVER`] if it has not.
    pub named_at: Time,
    /// Whether to ask at once. Otherwise the block is left to the trees for as long as they may bring it.
    pub is_overdue: bool,
    /// Whether to fetch the shreds too, and not only the headers.
    pub with_shreds: bool,
    /// Whether the block gets only what all others leave over.
    pub is_last_in_line: bool,
    /// Peers that send the block's headers add those of its ancestors, back to this slot.
    pub headers_from: Slot,
}

impl Want {
    /// Wants the whole of `block`, and nothing of its ancestors.
    pub fn new(block: BlockRef, trust: Trust, class: Class, named_at: Time) -> Self {
        Self {
            block,
            trust,
            class,
            named_at,
            is_overdue: false,
            with_shreds: true,
            is_last_in_line: false,
            headers_from: block.slot,
        }
    }
}

/// Everything that is wanted. The default is to repair the live places, and nothing else.
#[derive(Default)]
pub struct Plan {
    /// The blocks that are wanted by id, most important first.
    pub wants: Vec<Want>,
    /// The live places to repair, the latest first, if not all are. A block of any other is wanted only by its id.
    pub places: Option<Vec<(Slot, Class)>>,
    /// The places of the blocks that everything else waits for. A busy peer's refusals do not make the requests for
    /// them rare.
    pub blocking: Vec<Slot>,
    /// When a round is due even if no request is.
    pub renew_at: Option<Time>,
}

impl Plan {
    /// The live places to repair, the latest first.
    pub(super) fn places(&self, env: &Env) -> Vec<(Slot, Class)> {
        self.places.clone().unwrap_or_else(|| {
            let live = env.cluster.open_places(env.now, |_| false);
            live.into_iter().map(|slot| (slot, Class::Live)).collect()
        })
    }
}

/// What the headers of a block show.
#[derive(Clone, Copy, Default)]
pub struct Outline {
    /// `None` for genesis.
    pub parent: Option<BlockRef>,
    pub bytes: u64,
    pub sets: usize,
    /// Whether one of its sets is badly coded, or no peer seems to have it.
    pub is_hopeless: bool,
}

/// How far a follower's feed has got with a place.
#[derive(Clone, Copy, PartialEq)]
pub struct Fed {
    /// From when the feed is not expected to bring any more of it.
    pub passed_at: Time,
    /// The feed is not expected to bring any more of the sets that have a lower number than this.
    pub reached_set: Option<u16>,
    /// Whether an upstream's tip has reached the place, and the feed has not.
    pub is_behind: bool,
}

impl Default for Fed {
    fn default() -> Self {
        Self { passed_at: Time::NEVER, reached_set: None, is_behind: false }
    }
}
