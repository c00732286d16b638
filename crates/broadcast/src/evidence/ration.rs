//! What each signer may make a node keep of the sets that the node does not take (E1).
//!
//! A set that is late, early or in a slot that is not open is evidence all the same. But its signer chooses how many
//! such sets there are, so each signer has a ration of its own. A set beyond it is never used or passed on, so its
//! signer gains no more than by not sending it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{PublicKey, SetId, SignedHeader, Slot};

/// A signer may have twenty sets a second checked and kept, and 1,024 in a burst: those of sixteen blocks of 8 MB.
const SET_COST: Duration = ms(50);
const SET_BURST: Duration = SET_COST.saturating_mul(1024);

/// Its sets in the slots that it has led are as many as it could have had stored in blocks. Nothing bounds the others,
/// so of those it may have 256 kept, and one more every ten minutes.
const UNEARNED_COST: Duration = ms(600_000);
const UNEARNED_BURST: Duration = UNEARNED_COST.saturating_mul(255);

/// How many of the latest admitted sets are remembered, so that their other shreds cost nothing.
const REMEMBERED_SETS: usize = 16_384;

#[derive(Clone, Copy, Default)]
struct Spent {
    sets: RateLimiter,
    unearned: RateLimiter,
    /// Beyond that it may have as many pairs of conflicting sets kept. So its honest blocks never keep out what convicts it.
    pairs: RateLimiter,
}

#[derive(Clone, Copy)]
struct Debt {
    signer: PublicKey,
    payer: PublicKey,
}

/// The rations of all signers.
#[derive(Default)]
pub struct Ration {
    /// The signers that have spent any of theirs. Each has led, or has had stake.
    spent: BTreeMap<PublicKey, Spent>,
    /// The remembered sets, each with when it came, and who owes for it if it is charged as unearned.
    admitted: BTreeMap<(Slot, SetId), (Time, Option<Debt>)>,
    order: VecDeque<SetId>,
}

impl Ration {
    /// Whether `set` has lately been admitted.
    pub fn has_admitted(&self, set: SetId) -> bool {
        self.admitted.contains_key(&(set.slot(), set))
    }

    /// When the first of the remembered sets of `slot` was admitted.
    pub fn first_admitted(&self, slot: Slot) -> Option<Time> {
        self.admitted.range(sets_of(slot..=slot)).map(|(_, &(at, _))| at).min()
    }

    /// Whether a set that `from` has sent is new, truly signed, and within the ration of `payer`. `has_led` says whether
    /// its slot is known to have taken place under its signer.
    pub fn admit(
        &mut self,
        Link { env, out, signatures, .. }: &mut Link,
        from: ValidatorIndex,
        header: &SignedHeader,
        payer: PublicKey,
        has_led: bool,
    ) -> bool {
        let fits_a_block = env.cluster.allows(header, env.cluster.largest_block_bytes());
        // The charge is made to a copy, so that forgeries cannot use up a signer's ration.
        let mut spent = self.spent.get(&payer).copied().unwrap_or_default();
        let is_admitted = !self.has_admitted(header.id())
            && spent.sets.admit(env.now, SET_COST, SET_BURST)
            && ((has_led && fits_a_block)
                || spent.unearned.admit(env.now, UNEARNED_COST, UNEARNED_BURST))
            && signatures.verify_header(env, out, from, header).is_ok();
        if is_admitted {
            self.spent.insert(payer, spent);
            let debt = (fits_a_block && !has_led).then_some(Debt { signer: header.signer, payer });
            self.remember(env.now, header.id(), debt);
        }
        is_admitted
    }

    /// The same for two conflicting sets, each with its sender, that [`admit`](Self::admit) has had no room for.
    pub fn admit_pair(
        &mut self,
        Link { env, out, signatures, .. }: &mut Link,
        pair: [(ValidatorIndex, &SignedHeader); 2],
        payer: PublicKey,
    ) -> bool {
        let mut spent = self.spent.get(&payer).copied().unwrap_or_default();
        let is_admitted = spent.pairs.admit(env.now, UNEARNED_COST, UNEARNED_BURST)
            && pair.iter().all(|&(from, it)| signatures.verify_header(env, out, from, it).is_ok());
        if is_admitted {
            self.spent.insert(payer, spent);
            pair.iter().for_each(|(_, header)| self.remember(env.now, header.id(), None));
        }
        is_admitted
    }

    fn remember(&mut self, now: Time, set: SetId, debt: Option<Debt>) {
        if let Entry::Vacant(place) = self.admitted.entry((set.slot(), set)) {
            place.insert((now, debt));
            self.order.push_back(set);
        }
        for oldest in self.order.drain(..self.order.len().saturating_sub(REMEMBERED_SETS)) {
            self.admitted.remove(&(oldest.slot(), oldest));
        }
    }

    /// Gives back what was charged for those sets of `slots` whose signer `has_led` after all. An honest leader's
    /// shreds often outrun the opening of their slot.
    pub fn refund(
        &mut self,
        slots: RangeInclusive<Slot>,
        has_led: impl Fn(Slot, PublicKey) -> bool,
    ) {
        for (&(slot, _), (_, debt)) in self.admitted.range_mut(sets_of(slots)) {
            if let Some(Debt { payer, .. }) = debt.take_if(|it| has_led(slot, it.signer)) {
                self.spent.entry(payer).and_modify(|spent| {
                    spent.sets.refund(SET_COST);
                    spent.unearned.refund(UNEARNED_COST);
                });
            }
        }
    }

    /// Forgets the signers whose rations are whole again.
    pub fn sweep(&mut self, now: Time) {
        self.spent.retain(|_, it| {
            [it.sets, it.unearned, it.pairs].iter().any(|it| !it.backlog(now).is_zero())
        });
    }
}

fn sets_of(slots: RangeInclusive<Slot>) -> RangeInclusive<(Slot, SetId)> {
    (*slots.start(), SetId::default())..=(*slots.end(), SetId([u8::MAX; 32]))
}
