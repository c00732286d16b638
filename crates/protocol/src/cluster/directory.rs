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

use crate::cluster::epoch::ValidatorIndex;
use crate::wire::packet::KeyPrefix;

/// What is known of the latest holder of an index, besides its key.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    /// Its address in the latest epoch that lists it.
    pub(super) address: SocketAddr,
    /// The first slot from which it is in no epoch, if it has left.
    pub(super) left_at: Option<Slot>,
}

/// There are as many indices as were ever held or released at one time.
#[derive(Clone, Debug, Default)]
pub(super) struct Directory {
    /// By index: the key of its latest holder.
    keys: Vec<PublicKey>,
    holders: Vec<Holder>,
    /// The indices that are held.
    indices: BTreeMap<PublicKey, ValidatorIndex>,
    /// The usable keys that start with each prefix, in order of joining. There is one, unless
    /// somebody has listed a key that is made to look like another.
    senders: FxHashMap<KeyPrefix, Vec<ValidatorIndex>>,
    free: BTreeSet<ValidatorIndex>,
}

impl Directory {
    /// Gives `key` the lowest free index, unless it holds one already.
    pub(super) fn enrol(&mut self, key: PublicKey, address: SocketAddr) -> ValidatorIndex {
        let holder = Holder { address, left_at: None };
        if let Some(&index) = self.indices.get(&key) {
            self.holders[index.get()] = holder;
            return index;
        }
        let index = self.free.pop_first().unwrap_or_else(|| {
            self.keys.push(key);
            self.holders.push(holder);
            ValidatorIndex(self.keys.len() as u32 - 1)
        });
        (self.keys[index.get()], self.holders[index.get()]) = (key, holder);
        self.indices.insert(key, index);
        if key.is_usable() {
            self.senders.entry((&key).into()).or_default().push(index);
        }
        index
    }

    /// Notes that everyone has left by `slot`, except for those who are enrolled again after this.
    pub(super) fn note_all_left(&mut self, slot: Slot) {
        for Holder { left_at, .. } in &mut self.holders {
            *left_at = Some(left_at.map_or(slot, |earlier| earlier.min(slot)));
        }
    }

    /// Takes a held index from its key.
    pub(super) fn release(&mut self, index: ValidatorIndex) {
        let key = self.keys[index.get()];
        assert_eq!(self.indices.remove(&key), Some(index), "only a held index is released");
        let namesakes = self.senders.entry((&key).into()).or_default();
        namesakes.retain(|&namesake| namesake != index);
        if namesakes.is_empty() {
            self.senders.remove(&(&key).into());
        }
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

    /// The indices that are held, in the order of their keys.
    pub(super) fn held(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.indices.values().copied()
    }

    pub(super) fn index_of(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.indices.get(key).copied()
    }

    pub(super) fn senders(&self, prefix: KeyPrefix) -> &[ValidatorIndex] {
        self.senders.get(&prefix).map_or(&[], Vec::as_slice)
    }
}
