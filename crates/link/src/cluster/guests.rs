//! The table of *guests*: the peers that a greeting has introduced, and no epoch need list.
//!
//! A guest has a peer index like any member, so MACs, requests, budgets and repair work for it
//! unchanged. Its index is from a range that no epoch uses, so it is in no tree and has no stake. An
//! index is not given out again until two billion others have been, so nothing that was kept or queued
//! for one guest can reach the next.
//!
//! A member may be a guest as well, as an upstream usually is. It is then two peers, with two pair keys and
//! two addresses, so a greeting changes nothing about the member.
//!
//! In the same way a key is as many guests as there are *paths* to it: one for each address that this node has
//! greeted, and one for each path by which the key has greeted this node. So a host that passes a greeting on, or
//! claims another's key, adds a guest that is of no use, and changes nothing about any other.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, RwLock};

use kestrel_shred::{ClusterId, PublicKey, Secret, SecretKey};
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::path_keys::PathKeys;
use crate::wire::packet::{KeyPrefix, PairKey};

const FIRST_GUEST: u32 = 1 << 31;
const UNPOISONED: &str = "no holder panics";

impl ValidatorIndex {
    /// Whether this is the index of a guest: a follower or an upstream that a greeting has introduced.
    /// `Protocol::guest_address` says where a guest is.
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

/// Who yields to whom when a node cannot do all that its peers ask; the first to yield comes first (F7).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precedence {
    /// A follower in one of the places that are open to anyone.
    Stranger,
    /// A validator that has greeted this node.
    Validator,
    /// A follower whose key the policy lists.
    Listed,
    /// An upstream or a stand-in, which this node has greeted.
    Greeted,
    /// No guest.
    Member,
}

pub struct Guest {
    pub key: PublicKey,
    /// What all the paths to `key` derive their keys from.
    pub pair_key: PairKey,
    pub path: u64,
    pub path_keys: PathKeys,
    pub address: SocketAddr,
    /// The address of this machine that it has greeted, from which its packets must leave to pass its firewall.
    pub asked_at: Option<IpAddr>,
    pub serials: Serials,
    pub precedence: Precedence,
}

/// The serials that a `Join` must exceed on one path, by whether it comes from an address to which it is bound.
///
/// Whoever sees a `Hello` can get a cookie for its own address, and have the follower tag that too. So an unbound
/// `Join` never uses up a bound one's serial, and a bound one uses up those of the unbound ones that follow it closely.
#[derive(Clone, Copy, Default)]
pub struct Serials {
    unbound: Option<u64>,
    bound: Option<u64>,
}

impl Serials {
    /// In nanoseconds, as serials are. It is longer than a follower waits between two greetings of a silent upstream.
    const HELD: u64 = 3_000_000_000;

    /// The serials after one more `Join`; `None` if that comes too late.
    pub fn after(self, serial: u64, is_bound: bool) -> Option<Self> {
        let (held, serial) = (Some(serial.saturating_add(Self::HELD)), Some(serial));
        match is_bound {
            true => (serial > self.bound)
                .then_some(Self { unbound: self.unbound.max(held), bound: serial }),
            false => (serial > self.unbound).then_some(Self { unbound: serial, ..self }),
        }
    }
}

/// Clones share the table, so that the threads which filter a flood see guests come and go. The
/// operator's list of upstreams and feed policy bound its size, together with the limit on a key's paths.
#[derive(Clone, Default)]
pub struct Guests(Arc<RwLock<Table>>);

#[derive(Default)]
struct Table {
    guests: FxHashMap<ValidatorIndex, Arc<Guest>>,
    by_key: BTreeSet<(PublicKey, ValidatorIndex)>,
    by_sender: FxHashMap<KeyPrefix, ValidatorIndex>,
    admissions: u32,
    /// The challenges of this node's `Hello`s that may still be answered.
    challenges: BTreeSet<u64>,
}

impl Guests {
    pub fn get(&self, index: ValidatorIndex) -> Option<Arc<Guest>> {
        self.0.read().expect(UNPOISONED).guests.get(&index).cloned()
    }

    /// The guests that have `key`.
    pub fn with_key(&self, key: PublicKey) -> Vec<Arc<Guest>> {
        let table = self.0.read().expect(UNPOISONED);
        let range = (key, ValidatorIndex(0))..=(key, ValidatorIndex(u32::MAX));
        table.by_key.range(range).map(|(_, index)| table.guests[index].clone()).collect()
    }

    /// The guest whose packets name `sender`.
    pub fn find(&self, sender: KeyPrefix) -> Option<(ValidatorIndex, Arc<Guest>)> {
        let table = self.0.read().expect(UNPOISONED);
        table.by_sender.get(&sender).map(|index| (*index, table.guests[index].clone()))
    }

    pub fn precedence(&self, peer: ValidatorIndex) -> Precedence {
        match peer.is_guest() {
            true => self.get(peer).map_or(Precedence::Stranger, |guest| guest.precedence),
            false => Precedence::Member,
        }
    }

    /// Adds a guest, or replaces the one that is on the same path.
    pub fn admit(&self, guest: Guest) -> ValidatorIndex {
        let Table { guests, by_key, by_sender, admissions, .. } =
            &mut *self.0.write().expect(UNPOISONED);
        let index = *by_sender.entry(guest.path_keys.peer).or_insert_with(|| {
            loop {
                *admissions = admissions.wrapping_add(1);
                let index = ValidatorIndex(FIRST_GUEST | *admissions);
                if !guests.contains_key(&index) {
                    break index;
                }
            }
        });
        by_key.insert((guest.key, index));
        guests.insert(index, Arc::new(guest));
        index
    }

    /// Removes the guests that are no longer `needed`, and returns them.
    pub fn dismiss(&self, needed: impl Fn(ValidatorIndex) -> bool) -> Vec<ValidatorIndex> {
        let Table { guests, by_key, by_sender, .. } = &mut *self.0.write().expect(UNPOISONED);
        by_key.retain(|&(_, index)| needed(index));
        by_sender.retain(|_, index| needed(*index));
        guests.extract_if(|&index, _| !needed(index)).map(|(index, _)| index).collect()
    }

    pub fn await_cookies(&self, challenges: impl Iterator<Item = u64>) {
        self.0.write().expect(UNPOISONED).challenges = challenges.collect();
    }

    pub(crate) fn awaits_cookie(&self, challenge: u64) -> bool {
        self.0.read().expect(UNPOISONED).challenges.contains(&challenge)
    }
}
