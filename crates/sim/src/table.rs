//! A table of results that all threads share.

use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, OnceLock, RwLock};

use rustc_hash::{FxBuildHasher, FxHashMap};

const UNPOISONED: &str = "nothing panics while it holds a table";

/// Even a reader writes to a lock, so one lock for all threads would pass from core to core. This is a
/// prime, so that the keys of one stripe still differ in the low bits of their hashes.
const STRIPES: usize = 61;

/// Values by key, each worked out once, by whichever thread asks first.
pub(crate) struct Table<K, V>(Vec<Stripe<K, V>>);

#[repr(align(128))]
struct Stripe<K, V>(RwLock<FxHashMap<K, Arc<OnceLock<V>>>>);

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self((0..STRIPES).map(|_| Stripe(RwLock::default())).collect())
    }
}

impl<K: Eq + Hash, V: Clone> Table<K, V> {
    pub fn known(&self, key: &K) -> Option<V> {
        self.stripe(key).0.read().expect(UNPOISONED).get(key)?.get().cloned()
    }

    pub fn get(&self, key: K, work: impl FnOnce() -> V) -> V {
        self.known(&key).unwrap_or_else(|| {
            let stripe = self.stripe(&key);
            let cell = stripe.0.write().expect(UNPOISONED).entry(key).or_default().clone();
            cell.get_or_init(work).clone()
        })
    }

    pub fn retain(&self, keep: impl Fn(&V) -> bool) {
        for stripe in &self.0 {
            stripe.0.write().expect(UNPOISONED).retain(|_, cell| cell.get().is_none_or(&keep));
        }
    }

    fn stripe(&self, key: &K) -> &Stripe<K, V> {
        &self.0[FxBuildHasher.hash_one(key) as usize % STRIPES]
    }
}
