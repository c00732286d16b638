//! Bounded amounts that peers share, and for which they wait in turn.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::Bound;

pub const NEVER_CLOSED: &str = "no semaphore is closed";

/// The same amount for each key. Only the keys that hold or await some take memory.
pub struct Shares<K> {
    each: usize,
    by_key: Mutex<HashMap<K, Weak<Semaphore>>>,
}

impl<K: Eq + Hash> Shares<K> {
    pub fn new(each: usize) -> Self {
        Self { each, by_key: Mutex::default() }
    }

    fn of(&self, key: K) -> Arc<Semaphore> {
        let mut by_key = self.by_key.lock();
        by_key.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            if by_key.len() == by_key.capacity() {
                by_key.retain(|_, share| share.strong_count() > 0);
            }
            let share = Arc::new(Semaphore::new(self.each));
            by_key.insert(key, Arc::downgrade(&share));
            share
        })
    }

    pub async fn take(&self, key: K, amount: usize) -> OwnedSemaphorePermit {
        self.of(key).acquire_many_owned(amount as u32).await.expect(NEVER_CLOSED)
    }

    pub fn try_take_one(&self, key: K) -> Option<OwnedSemaphorePermit> {
        self.of(key).try_acquire_owned().ok()
    }
}

/// A part of a pool, which goes back when this is dropped.
pub struct Held {
    _parts: [OwnedSemaphorePermit; 2],
}

/// An amount of which each key may hold only a share.
pub struct Pool<K> {
    shares: Shares<K>,
    all: Arc<Semaphore>,
}

impl<K: Eq + Hash> Pool<K> {
    /// A pool of which nothing is held.
    pub fn new(Bound { each, all }: Bound) -> Self {
        Self { shares: Shares::new(each), all: Semaphore::new(all).into() }
    }

    /// The share comes first, so that one key cannot fill the line for the whole.
    pub async fn take(&self, key: K, amount: usize) -> Held {
        self.take_beside(self.take_share(key, amount).await, amount).await
    }

    pub(crate) async fn take_share(&self, key: K, amount: usize) -> OwnedSemaphorePermit {
        self.shares.take(key, amount).await
    }

    pub(crate) async fn take_beside(&self, share: OwnedSemaphorePermit, amount: usize) -> Held {
        let all = self.all.clone().acquire_many_owned(amount as u32).await.expect(NEVER_CLOSED);
        Held { _parts: [share, all] }
    }

    /// Takes one, unless that would have to wait.
    pub fn try_take_one(&self, key: K) -> Option<Held> {
        Some(Held {
            _parts: [self.shares.try_take_one(key)?, self.all.clone().try_acquire_owned().ok()?],
        })
    }
}

/// The turns of calls that may stall. A key's first ones come from a pool of their own, so that keys which have stalled
/// with many calls leave some for every other.
pub struct Turns<K> {
    first: Pool<K>,
    further: Pool<K>,
}

impl<K: Eq + Hash + Clone> Turns<K> {
    /// Turns of which none is taken.
    pub fn new(first: Bound, further: Bound) -> Self {
        Self { first: Pool::new(first), further: Pool::new(further) }
    }

    /// Waits for a turn. As one of the further ones, it counts as `weight`.
    pub async fn take(&self, key: K, weight: usize) -> Held {
        tokio::select! {
            biased;
            held = self.first.take(key.clone(), 1) => held,
            held = self.further.take(key, weight) => held,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_hold_nothing_are_forgotten() {
        let shares = Shares::new(1);
        let _held = shares.try_take_one(0).unwrap();
        (1..100_000).for_each(|key| drop(shares.try_take_one(key).unwrap()));
        assert!(shares.by_key.lock().len() < 16 && shares.try_take_one(0).is_none());
    }
}
