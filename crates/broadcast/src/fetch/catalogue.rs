//! The headers that peers have sent, and the way back through a block by them.
//!
//! Every set names the one before it, and a block's id names its last set. So everything that comes back is
//! checked against an id that was known beforehand, and a lying peer costs only time.

use std::num::NonZeroUsize;

use kestrel_link::cluster::MAX_BLOCK_BYTES;
use kestrel_link::io::env::Env;
use kestrel_shred::{BlockRef, Header, SetId, Slot};
use lru::LruCache;

use crate::fetch::stretches::Density;
use crate::fetch::want::Trust;
use crate::ingest::assembly::Assembly;

/// The most sets that one block can have, however small the coding rule makes them, and at least 512.
pub fn steps_per_walk(env: &Env) -> usize {
    env.cluster.settings().coding.sets(MAX_BLOCK_BYTES).max(512)
}

/// The most sets that all the walks of one round visit together.
pub fn steps_per_round(env: &Env) -> usize {
    8 * steps_per_walk(env)
}

/// A set that a walk visits.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub(super) slot: Slot,
    /// The set's number; `None` if it is only known to be the last set of its block.
    pub(super) number: Option<u16>,
    pub(super) set: SetId,
}

impl Step {
    pub(super) fn last_set_of(block: BlockRef) -> Self {
        Self { slot: block.slot, number: None, set: block.id.into() }
    }

    /// The set before this one in the same block.
    pub(super) fn before(header: &Header) -> Option<Self> {
        let number = Some(header.number.checked_sub(1)?);
        Some(Self { slot: header.slot, number, set: header.previous })
    }

    /// Whether `header`, which has this step's id, can be part of the block.
    pub(super) fn accepts(self, env: &Env, trust: Trust, header: &Header) -> bool {
        self.number.map_or(header.last, |number| number == header.number)
            && trust.is_within_rule(env, header)
            && trust.admits(env, header)
    }
}

/// The latest headers to have come, as many as one round can visit. They are keyed by their hashes, so the sender
/// need not be trusted. The cache's hasher is random, but no answer depends on it.
pub(super) struct Catalogue {
    headers: LruCache<SetId, Header>,
    pub(super) density: Density,
}

impl Default for Catalogue {
    fn default() -> Self {
        Self { headers: LruCache::unbounded(), density: Density::default() }
    }
}

impl Catalogue {
    pub(super) fn add(&mut self, env: &Env, headers: Vec<Header>) {
        self.headers.resize(NonZeroUsize::new(steps_per_round(env)).expect("a round has steps"));
        for header in headers {
            self.density.note(env, &header);
            self.headers.put(header.id(), header);
        }
    }

    pub(super) fn get(&self, set: SetId) -> Option<&Header> {
        self.headers.peek(&set)
    }

    /// The header of a set that is in memory, or that a peer has sent.
    pub(super) fn find(&self, assembly: &Assembly, step: Step) -> Option<Header> {
        let known = assembly.find(step.slot, step.number, step.set).map(|known| **known.header);
        known.or_else(|| self.get(step.set).copied())
    }

    /// The sets of `block`, last first, up to the first whose header is not known.
    pub(super) fn steps(
        &self,
        assembly: &Assembly,
        block: BlockRef,
    ) -> impl Iterator<Item = (Step, Option<Header>)> {
        let visit = move |step| (step, self.find(assembly, step));
        let last = visit(Step::last_set_of(block));
        let earlier = move |(_, header): &(_, Option<_>)| Step::before(header.as_ref()?).map(visit);
        std::iter::successors(Some(last), earlier).take(u16::MAX.into())
    }
}
