//! A cache of what never changes, which forgets the oldest first.

use std::collections::{BTreeMap, VecDeque};

/// Holds about `BYTES` at most.
#[derive(Debug)]
pub struct Cache<K, V, const BYTES: usize> {
    values: BTreeMap<K, V>,
    /// Each key and the size of its value, oldest first.
    order: VecDeque<(K, usize)>,
    bytes: usize,
}

impl<K, V, const BYTES: usize> Default for Cache<K, V, BYTES> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), order: VecDeque::new(), bytes: 0 }
    }
}

impl<K: Copy + Ord, V: Clone, const BYTES: usize> Cache<K, V, BYTES> {
    pub fn get(&self, key: K) -> Option<V> {
        self.values.get(&key).cloned()
    }

    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        if self.values.insert(key, value).is_some() {
            return;
        }
        self.bytes += bytes;
        while let Some((oldest, bytes)) = self.order.pop_front_if(|_| self.bytes > BYTES) {
            self.values.remove(&oldest);
            self.bytes -= bytes;
        }
        self.order.push_back((key, bytes));
    }
}
