//! A cache of what never changes, which is bounded in bytes.

use std::hash::Hash;

use lru::LruCache;

/// Forgets first what was used longest ago.
#[derive(Debug)]
pub struct Cache<K: Hash + Eq, V> {
    /// Each value, and its size.
    values: LruCache<K, (V, usize)>,
    bytes: usize,
    /// A change takes effect with the next insertion.
    pub limit: usize,
}

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    /// Holds `limit` bytes at most, or else only the latest value.
    pub fn new(limit: usize) -> Self {
        Self { values: LruCache::unbounded(), bytes: 0, limit }
    }

    pub fn get(&mut self, key: K) -> Option<V> {
        self.values.get(&key).map(|(value, _)| value.clone())
    }

    /// Like [`Self::get`], but this does not count as a use.
    pub fn peek(&self, key: K) -> Option<V> {
        self.values.peek(&key).map(|(value, _)| value.clone())
    }

    pub fn insert(&mut self, key: K, value: V, bytes: usize) {
        self.bytes -= self.values.pop(&key).map_or(0, |(_, bytes)| bytes);
        while self.bytes + bytes > self.limit && self.forget_oldest_if(|_| true) {}
        self.bytes += bytes;
        self.values.put(key, (value, bytes));
    }

    /// Returns whether it has forgotten one.
    pub fn forget_oldest_if(&mut self, is_unwanted: impl Fn(&V) -> bool) -> bool {
        let oldest = self.values.peek_lru().filter(|(_, (value, _))| is_unwanted(value));
        let Some((_, &(_, bytes))) = oldest else { return false };
        self.bytes -= bytes;
        self.values.pop_lru().is_some()
    }
}
