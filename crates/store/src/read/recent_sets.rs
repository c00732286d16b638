//! A cache of the sets that were written in the last second.
//!
//! Writes bypass the page cache, and a client reads nearly every block as soon as it is complete.
//! Without this cache, every block would be read back from the disk just after it was written.

use std::time::{Duration, Instant};

use kestrel_shred::{Set, SetId};

use crate::read::cache::Cache;

/// How long a set stays in the cache. After that it is read from the disk, so that the cache cannot
/// hide damage there.
const LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct RecentSets {
    /// The sets, each with the time at which it expires. `None` if the cache is off.
    sets: Option<Cache<SetId, (Instant, Set)>>,
}

impl RecentSets {
    /// Keeps about `limit` bytes of data, and nothing if that is 0.
    pub fn new(limit: usize) -> Self {
        Self { sets: (limit > 0).then(|| Cache::new(limit)) }
    }

    pub fn keep(&mut self, now: Instant, set: &Set) {
        let Some(sets) = &mut self.sets else { return };
        while sets.forget_oldest_if(|(stale_at, _)| *stale_at <= now) {}
        sets.insert(set.header().id(), (now + LIFETIME, set.clone()), set.data().len());
    }

    pub fn get(&self, now: Instant, id: SetId) -> Option<Set> {
        let (stale_at, set) = self.sets.as_ref()?.peek(id)?;
        (now < stale_at).then_some(set)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{ClusterId, CodingRule, SecretKey, Shredder, Slot};

    use super::*;

    #[test]
    fn a_set_is_kept_until_it_is_stale_or_crowded_out() {
        let (cluster, key) = (ClusterId([1; 32]), SecretKey::from_seed([2; 32]));
        let sets = [0, 1, 2].map(|slot| {
            let rule = CodingRule::default();
            Shredder::new(cluster, key.clone(), rule, Slot(slot), None).next_set(&[0; 100]).set()
        });
        let (now, mut recent_sets) = (Instant::now(), RecentSets::new(250));
        sets.iter().for_each(|set| recent_sets.keep(now, set));
        let held = |at| sets.each_ref().map(|set| recent_sets.get(at, set.header().id()).is_some());
        assert_eq!(held(now), [false, true, true]);
        assert_eq!(held(now + LIFETIME), [false; 3]);
    }
}
