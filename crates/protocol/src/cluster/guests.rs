//! The table of *guests*: the peers that a greeting has introduced, and no epoch need list.
//!
//! A guest has a peer index like any member, so MACs, requests, budgets and repair work for it
//! unchanged. Its index is from a range that no epoch uses, so it is in no tree and has no stake. An
//! index is not given out again until two billion others have been, so nothing that was kept or queued
//! for one guest can reach the next.
//!
//! A member may be a guest as well, as an upstream usually is. It is then two peers, with two pair keys and
//! two addresses, so a greeting changes nothing about the member.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, RwLock};

use kestrel_shred::{ClusterId, PublicKey, Secret, SecretKey};
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::wire::packet::{KeyPrefix, PairKey};

const FIRST_GUEST: u32 = 1 << 31;
const UNPOISONED: &str = "no holder panics";

impl ValidatorIndex {
    /// Whether this is the index of a guest: a follower or an upstream that a greeting has introduced.
    /// [`Protocol::guest_address`](crate::Protocol::guest_address) says where a guest is.
    pub fn is_guest(self) -> bool {
        self.0 >= FIRST_GUEST
    }
}

/// The key that a follower shares with an upstream, by their transport keys. If `peer` is not a usable key,
/// nobody else knows it.
pub fn guest_pair_key(cluster: ClusterId, own: &SecretKey, peer: &PublicKey) -> PairKey {
    let secret = own.agree(peer).unwrap_or_else(|| Secret::from(*own.seed()));
    let (low, high) = (own.public().min(*peer), own.public().max(*peer));
    let material = [&cluster.0[..], &low.0, &high.0, secret.expose()];
    Secret::derive("kestrel turbine v4 guest pair key", &material)
}

#[derive(Clone)]
pub(crate) struct Guest {
    pub(crate) index: ValidatorIndex,
    pub(crate) key: PublicKey,
    pub(crate) pair_key: PairKey,
    pub(crate) address: SocketAddr,
}

/// Clones share the table, so that the threads which filter a flood see guests come and go. The
/// operator's list of upstreams and feed policy bound its size.
#[derive(Clone, Default)]
pub(crate) struct Guests(Arc<RwLock<Table>>);

#[derive(Default)]
struct Table {
    guests: FxHashMap<ValidatorIndex, Guest>,
    by_key: BTreeMap<PublicKey, ValidatorIndex>,
    admissions: u32,
}

impl Guests {
    pub(crate) fn get(&self, index: ValidatorIndex) -> Option<Guest> {
        self.0.read().expect(UNPOISONED).guests.get(&index).cloned()
    }

    pub(crate) fn with_key(&self, key: &PublicKey) -> Option<Guest> {
        let table = self.0.read().expect(UNPOISONED);
        table.by_key.get(key).map(|index| table.guests[index].clone())
    }

    /// The guest whose key starts with `prefix`, and whose pair key `fits`. Several may have one prefix,
    /// since an upstream that is not pinned can claim any key.
    pub(crate) fn find(
        &self,
        prefix: KeyPrefix,
        fits: impl Fn(&PairKey) -> bool,
    ) -> Option<ValidatorIndex> {
        let (table, mut least) = (self.0.read().expect(UNPOISONED), PublicKey([0; 32]));
        least.0[..8].copy_from_slice(&prefix.0.to_le_bytes());
        let namesakes = table.by_key.range(least..).take_while(|&(key, _)| prefix == key.into());
        namesakes.map(|(_, &index)| index).find(|index| fits(&table.guests[index].pair_key))
    }

    /// Adds a guest, or moves a known one to `address`.
    pub(crate) fn admit(
        &self,
        key: PublicKey,
        pair_key: PairKey,
        address: SocketAddr,
    ) -> ValidatorIndex {
        let Table { guests, by_key, admissions } = &mut *self.0.write().expect(UNPOISONED);
        let index = *by_key.entry(key).or_insert_with(|| {
            loop {
                *admissions = admissions.wrapping_add(1);
                let index = ValidatorIndex(FIRST_GUEST | *admissions);
                if !guests.contains_key(&index) {
                    break index;
                }
            }
        });
        guests.insert(index, Guest { index, key, pair_key, address });
        index
    }

    /// Removes the guests that are no longer `needed`, and returns them.
    pub(crate) fn dismiss(&self, needed: impl Fn(ValidatorIndex) -> bool) -> Vec<ValidatorIndex> {
        let Table { guests, by_key, .. } = &mut *self.0.write().expect(UNPOISONED);
        by_key.retain(|_, index| needed(*index));
        guests.extract_if(|&index, _| !needed(index)).map(|(index, _)| index).collect()
    }
}
