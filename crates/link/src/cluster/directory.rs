//! Which key holds which validator index.
//!
//! The node keeps its tables by index, so indices are reused, or the tables would grow with every key
//! that the ledger has ever had. An index goes round in three steps:
//!
//! ```text
//! free ── enrol ──► held ── release ──► released ── free ──► free
//! ```
//!
//! Nothing is accepted from a released index, but it still stands for its last holder, so that work
//! which is under way can end. `protocol/on_peers.rs` frees it after that.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use kestrel_shred::{PublicKey, Slot};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::cluster::epoch::{Validator, ValidatorIndex};
use crate::wire::packet::KeyPrefix;

/// What is known of the latest holder of an index, besides its key.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    /// Its address in the latest epoch that lists it.
    pub(super) address: SocketAddr,
    /// The address that it has announced and answered at, which goes before any listed one.
    pub(super) found_at: Option<SocketAddr>,
    /// Its transport key in the latest epoch that lists it.
    pub(super) latest_transport_key: PublicKey,
    /// The transport key by which its packets are authenticated now.
    pub(super) transport_key: PublicKey,
    /// A transport key that is listed for it, and a later epoch's under which it has answered instead (M7).
    pub(super) found_under: Option<(PublicKey, PublicKey)>,
}

/// There are as many indices as were ever held or released at one time.
#[derive(Clone, Debug, Default)]
pub(super) struct Directory {
    /// By index: the key of its latest holder.
    keys: Vec<PublicKey>,
    holders: Vec<Holder>,
    /// The first slot from which it is in no epoch, if it has left. Every datagram reads this, so it is kept dense.
    left_at: Vec<Option<Slot>>,
    /// The indices that are held.
    indices: BTreeMap<PublicKey, ValidatorIndex>,
    /// The holders whose transport keys start with each prefix, in order of taking them. There is one,
    /// unless somebody has listed another's key, or one that is made to look like it.
    senders: FxHashMap<KeyPrefix, SmallVec<[ValidatorIndex; 1]>>,
    free: BTreeSet<ValidatorIndex>,
}

impl Directory {
    /// Gives the entry's key the lowest free index, unless it holds one already.
    pub(super) fn enrol(&mut self, entry: &Validator) -> ValidatorIndex {
        let (key, address, transport_key) = (entry.key, entry.address, entry.transport_key());
        let holder = Holder {
            address,
            found_at: None,
            latest_transport_key: transport_key,
            transport_key,
            found_under: None,
        };
        if let Some(&index) = self.indices.get(&key) {
            let known = &mut self.holders[index.get()];
            *known = Holder {
                transport_key: known.transport_key,
                found_at: known.found_at,
                found_under: known.found_under,
                ..holder
            };
            self.left_at[index.get()] = None;
            return index;
        }
        let index = self.free.pop_first().unwrap_or_else(|| {
            self.keys.push(key);
            self.holders.push(holder);
            self.left_at.push(None);
            ValidatorIndex(self.keys.len() as u32 - 1)
        });
        (self.keys[index.get()], self.holders[index.get()]) = (key, holder);
        self.left_at[index.get()] = None;
        self.indices.insert(key, index);
        self.add_sender(index);
        index
    }

    /// Puts another transport key in force for a held index.
    pub(super) fn set_transport_key(&mut self, index: ValidatorIndex, transport_key: PublicKey) {
        self.remove_sender(index);
        self.holders[index.get()].transport_key = transport_key;
        self.add_sender(index);
    }

    pub(super) fn relocate(&mut self, index: ValidatorIndex, to: Option<SocketAddr>) {
        self.holders[index.get()].found_at = to;
    }

    pub(super) fn set_found_under(
        &mut self,
        index: ValidatorIndex,
        keys: Option<(PublicKey, PublicKey)>,
    ) {
        self.holders[index.get()].found_under = keys;
    }

    pub(super) fn replace_address(&mut self, old: SocketAddr, new: SocketAddr) {
        self.holders.iter_mut().filter(|it| it.address == old).for_each(|it| it.address = new);
    }

    fn add_sender(&mut self, index: ValidatorIndex) {
        let (key, transport_key) = (self.keys[index.get()], self.holder(index).transport_key);
        if key.is_usable() && (transport_key == key || transport_key.is_usable()) {
            self.senders.entry((&transport_key).into()).or_default().push(index);
        }
    }

    fn remove_sender(&mut self, index: ValidatorIndex) {
        let prefix = KeyPrefix::from(&self.holder(index).transport_key);
        let namesakes = self.senders.entry(prefix).or_default();
        namesakes.retain(|&mut namesake| namesake != index);
        if namesakes.is_empty() {
            self.senders.remove(&prefix);
        }
    }

    /// Notes that everyone has left by `slot`, except for those who are enrolled again after this.
    pub(super) fn note_all_left(&mut self, slot: Slot) {
        for left_at in &mut self.left_at {
            *left_at = Some(left_at.map_or(slot, |earlier| earlier.min(slot)));
        }
    }

    /// Takes a held index from its key.
    pub(super) fn release(&mut self, index: ValidatorIndex) {
        let key = self.keys[index.get()];
        assert_eq!(self.indices.remove(&key), Some(index), "only a held index is released");
        self.remove_sender(index);
    }

    /// Lets a released index be given to another key.
    pub(super) fn free(&mut self, index: ValidatorIndex) {
        assert_ne!(self.index_of(&self.keys[index.get()]), Some(index), "the index is held");
        self.free.insert(index);
    }

    pub(super) fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    pub(super) fn holder(&self, index: ValidatorIndex) -> &Holder {
        &self.holders[index.get()]
    }

    pub(super) fn left_at(&self, index: ValidatorIndex) -> Option<Slot> {
        self.left_at[index.get()]
    }

    /// The indices that are held, in the order of their keys.
    pub(super) fn held(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.indices.values().copied()
    }

    pub(super) fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.indices.get(key).copied()
    }

    pub(super) fn senders(&self, prefix: KeyPrefix) -> &[ValidatorIndex] {
        self.senders.get(&prefix).map_or(&[], SmallVec::as_slice)
    }
}
