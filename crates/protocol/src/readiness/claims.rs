//! The chains that peers have named and that this node lacks, and how long each keeps it from being ready.
//!
//! After most nodes have lost their disks, a small minority may hold the only copy of the chain. But a
//! minority may also name a chain that does not exist. Only consensus can tell, so every chain is awaited
//! until two thirds are informed. A client may itself be behind, so even then there is a wait, and
//! it grows with what has come of the chain, since a liar can sign only the slots that it has led:
//!
//! | what has come | the chain is waited for |
//! | --- | --- |
//! | no block | until no shred has come for [`UNSEEN_TIMEOUT`], or ten times that if the node has no chain at all |
//! | some blocks | for [`PATIENCE`], and for longer with each block |
//! | blocks of leaders with over a third of the stake | until the client names a root, unless the node is a member and has been ready |
//!
//! A claim outlives its survey, so it stands although its peer falls silent. A leader that is ready without
//! the chain does not count for it, since it may know that the chain has lost.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kestrel_shred::{BlockRef, Slot};

use crate::chain::forks::Forks;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::time::{Time, ms};

/// How long a chain of which nothing comes is waited for. The first is the time that repair is promised to
/// need. The second is for a node without any chain, whose peers may all be asking the one holder too.
const UNSEEN_TIMEOUT: Duration = ms(3000);
const UNSEEN_TIMEOUT_IF_EMPTY: Duration = ms(30_000);

/// The longest wait for a chain, apart from the time that its blocks earn.
const PATIENCE: Duration = ms(60_000);

/// A block earns this long, and the time that it takes at this share of the node's link. That is several
/// times what repair needs, since the one holder may have many nodes to serve.
const TIME_PER_BLOCK: Duration = ms(3000);
const LINK_SHARE: f64 = 1.0 / 16.0;

/// The chain that ends in a peer's tip.
struct Claim {
    /// The latest block of it that the node lacks.
    lacking: BlockRef,
    /// When the claim was made, or a shred of the slot of `lacking` last came.
    heard_at: Time,
    /// Who led the blocks of it that the node holds, and their stakes.
    leaders: BTreeMap<ValidatorIndex, u64>,
    /// The sum of those stakes, without the leaders that vouch.
    leaders_stake: u128,
    /// The time that those blocks have earned.
    earned: Duration,
}

impl Claim {
    /// Whether an honest leader has built on the block that is lacking, and the client has not named a root
    /// since that block was due. If it has, the chain may be a fork that it knows to have lost.
    fn is_proven(&self, env: &Env, root_named_at: Option<Time>) -> bool {
        3 * self.leaders_stake > env.cluster.epoch_at(env.now).total_stake()
            && root_named_at < Some(env.schedule().end(self.lacking.slot))
    }

    /// Moves on past the blocks that have come, and returns whether any is still lacking. Slots that
    /// start after `since` earn nothing, or a leader could prolong the wait with each new slot.
    fn advance(
        &mut self,
        env: &Env,
        forks: &Forks,
        since: Time,
        vouching: &BTreeSet<ValidatorIndex>,
    ) -> bool {
        let Some(lacking) = forks.first_lacking(self.lacking) else { return false };
        for info in forks.ancestry(self.lacking).filter_map(|block| forks.info(block)) {
            let leader = env.cluster.leader(info.block.slot);
            let member = env.cluster.epoch_at(env.now).member(leader);
            let stake = member.filter(|_| !vouching.contains(&leader)).map_or(0, |it| it.stake);
            if let Entry::Vacant(entry) = self.leaders.entry(leader) {
                self.leaders_stake += u128::from(*entry.insert(stake));
            }
            if env.schedule().start(info.block.slot) < since {
                self.earned +=
                    TIME_PER_BLOCK + env.link_rate.times(LINK_SHARE).time_for(info.len as usize);
            }
        }
        self.lacking = lacking;
        true
    }
}

#[derive(Default)]
pub(super) struct Claims {
    /// At most one for each member and upstream.
    open: BTreeMap<ValidatorIndex, Claim>,
    /// The peers that have been ready with a tip that is connected.
    vouching: BTreeSet<ValidatorIndex>,
    /// Since when only these claims have kept the node from being ready.
    since: Option<Time>,
    /// When the client last named a root.
    pub(super) root_named_at: Option<Time>,
}

impl Claims {
    /// Notes a peer's tip, if that is not connected. Any other answer withdraws the peer's claim.
    pub(super) fn note(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        tip: Option<BlockRef>,
        is_ready: bool,
    ) {
        let Some(lacking) = tip else {
            self.open.remove(&from);
            if is_ready && self.vouching.insert(from) {
                for claim in self.open.values_mut() {
                    let stake = claim.leaders.get_mut(&from).map_or(0, std::mem::take);
                    claim.leaders_stake -= u128::from(stake);
                }
            }
            return;
        };
        let (leaders, leaders_stake, earned) = Default::default();
        let new = Claim { lacking, heard_at: now, leaders, leaders_stake, earned };
        let claim = self.open.entry(from).or_insert(new);
        if claim.leaders.is_empty() {
            claim.lacking = lacking;
        }
    }

    /// Notes that repair has brought a verified shred of `slot`.
    pub(super) fn note_shred(&mut self, now: Time, slot: Slot) {
        // Before the wait has begun there is nothing to prolong, and most shreds come then.
        if self.since.is_some() {
            let of_slot = self.open.values_mut().filter(|claim| claim.lacking.slot == slot);
            of_slot.for_each(|claim| claim.heard_at = now);
        }
    }

    /// Closes the claims whose chains have been connected, or have lost to the root.
    pub(super) fn advance(&mut self, env: &Env, forks: &Forks) {
        let since = self.since.unwrap_or(env.now);
        self.open.retain(|_, claim| claim.advance(env, forks, since, &self.vouching));
    }

    /// Has the wait begin anew, since the node could not have fetched the chains meanwhile.
    pub(super) fn restart_wait(&mut self) {
        self.since = None;
    }

    /// Forgets the claims, since the node is ready.
    pub(super) fn clear(&mut self) {
        *self = Self { root_named_at: self.root_named_at, ..Self::default() };
    }

    pub(super) fn is_any_proven(&self, env: &Env) -> bool {
        self.open.values().any(|claim| claim.is_proven(env, self.root_named_at))
    }

    /// The same for a chain with a gap, behind which a claim cannot see: it goes by all the blocks that are not
    /// connected, and whose slots ended after the client last named a root.
    pub(super) fn is_any_proven_behind_a_gap(&self, env: &Env, forks: &Forks) -> bool {
        if self.open.is_empty() {
            return false;
        }
        let held = forks.in_slots(Slot(0)..=Slot(u64::MAX)).map(|info| info.block);
        let unconnected = held.filter(|&block| {
            !forks.is_connected(Some(block))
                && self.root_named_at < Some(env.schedule().end(block.slot))
        });
        let leaders = BTreeSet::from_iter(unconnected.map(|block| env.cluster.leader(block.slot)));
        let epoch = env.cluster.epoch_at(env.now);
        let members = leaders.difference(&self.vouching).filter_map(|&it| epoch.member(it));
        3 * members.map(|it| u128::from(it.stake)).sum::<u128>() > epoch.total_stake()
    }

    /// Whether any chain is still within its time. The wait begins with the first call.
    pub(super) fn is_any_awaited(&mut self, env: &Env, has_chain: bool) -> bool {
        let since = *self.since.get_or_insert(env.now);
        let timeout = if has_chain { UNSEEN_TIMEOUT } else { UNSEEN_TIMEOUT_IF_EMPTY };
        let is_awaited = |claim: &Claim| {
            let is_coming =
                !claim.leaders.is_empty() || env.now < claim.heard_at.max(since) + timeout;
            is_coming && env.now < since + PATIENCE + claim.earned
        };
        self.open.values().any(is_awaited)
    }
}
