//! A cache of the sets that were written in the last second.
//!
//! Writes bypass the page cache, and a client reads nearly every block as soon as it is complete.
//! Without this cache, every block would be read back from the disk just after it was written.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kestrel_shred::{Set, SetId};

use crate::read::cache::Cache;

/// How long a set stays in the cache. After that it is read from the disk, so that the cache cannot
/// hide damage there.
const LIFETIME: Duration = Duration::from_secs(1);

/// The blocks of a fast stream arrive among each other, and each takes up to about this long. So there is room for all the live
/// sets of such a time. The node keeps most of them as long for its partners, and shares the bytes.
const ARRIVING_FOR: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct RecentSets {
    least_room: usize,
    /// When each live set of the last [`ARRIVING_FOR`] came and its length, and the sum of those.
    live: VecDeque<(Instant, usize)>,
    live_bytes: usize,
    /// The sets, each with the time at which it expires. `None` if the cache is off.
    sets: Option<Cache<SetId, (Instant, Set)>>,
}

impl RecentSets {
    /// Keeps about `limit` bytes of data, and nothing if that is 0.
    pub fn new(limit: usize) -> Self {
        Self { least_room: limit, sets: (limit > 0).then(|| Cache::new(limit)), ..Self::default() }
    }

    /// Makes room for a set of a block that is being broadcast, before it is kept.
    pub fn note_live(&mut self, now: Instant, set: &Set) {
        if self.sets.is_some() {
            self.live.push_back((now, set.data().len()));
            self.live_bytes += set.data().len();
        }
    }

    pub fn keep(&mut self, now: Instant, set: &Set) {
        let Some(sets) = &mut self.sets else { return };
        while let Some((_, bytes)) = self.live.pop_front_if(|it| it.0 + ARRIVING_FOR <= now) {
            self.live_bytes -= bytes;
        }
        sets.limit = self.least_room.max(self.live_bytes);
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

        for (gap, expected) in [(Duration::ZERO, [true; 3]), (ARRIVING_FOR, [false, true, true])] {
            let mut recent_sets = RecentSets::new(250);
            for (set, at) in sets.iter().zip([now, now + gap, now + gap]) {
                recent_sets.note_live(at, set);
                recent_sets.keep(at, set);
            }
            let is_held = |set: &Set| recent_sets.get(now + gap, set.header().id()).is_some();
            assert_eq!(
                sets.each_ref().map(is_held),
                expected,
                "a fast stream of live sets has more room"
            );
        }
    }
}
