//! A map by slot whose copies share all that has not changed since.
//!
//! Every shard, and every call in flight, holds a copy of the openings, and the next opening must not change that.
//! The entries are kept in small runs, so a change copies one run and the list of them.

use std::sync::Arc;

use kestrel_shred::Slot;

/// The most entries in one run. A run of openings is then about as large as the list of all runs.
const RUN: usize = 64;

#[derive(Clone, Debug)]
pub(super) struct SlotMap<V> {
    /// In order, and none is empty.
    runs: Vec<Arc<Vec<(Slot, V)>>>,
    len: usize,
}

impl<V> Default for SlotMap<V> {
    fn default() -> Self {
        Self { runs: Vec::new(), len: 0 }
    }
}

impl<V: Clone> SlotMap<V> {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// The run in which `slot` is or would be, and its place in that.
    fn locate(&self, slot: Slot) -> (usize, Result<usize, usize>) {
        let run = match self.runs.last() {
            // Nearly every look-up is of a recent slot.
            Some(last) if last[0].0 <= slot => self.runs.len() - 1,
            _ => self.runs.partition_point(|it| it[0].0 <= slot).saturating_sub(1),
        };
        (run, self.runs.get(run).map_or(Err(0), |it| it.binary_search_by_key(&slot, |it| it.0)))
    }

    pub(super) fn get(&self, slot: Slot) -> Option<&V> {
        let (run, place) = self.locate(slot);
        place.ok().map(|place| &self.runs[run][place].1)
    }

    /// This copies a run if that is shared, so call it only to change the entry.
    pub(super) fn get_mut(&mut self, slot: Slot) -> Option<&mut V> {
        let (run, place) = self.locate(slot);
        place.ok().map(|place| &mut Arc::make_mut(&mut self.runs[run])[place].1)
    }

    /// Adds an entry, unless `slot` has one.
    pub(super) fn insert(&mut self, slot: Slot, value: V) {
        let (run, Err(place)) = self.locate(slot) else { return };
        self.len += 1;
        if self.runs.is_empty() || (place == RUN && run + 1 == self.runs.len()) {
            return self.runs.push(Arc::new(vec![(slot, value)]));
        }
        let entries = Arc::make_mut(&mut self.runs[run]);
        entries.insert(place, (slot, value));
        if entries.len() > RUN {
            let rest = entries.split_off(RUN / 2);
            self.runs.insert(run + 1, Arc::new(rest));
        }
    }

    pub(super) fn remove(&mut self, slot: Slot) {
        let (run, Ok(place)) = self.locate(slot) else { return };
        self.len -= 1;
        match self.runs[run].len() {
            1 => _ = self.runs.remove(run),
            _ => _ = Arc::make_mut(&mut self.runs[run]).remove(place),
        }
    }

    /// The entries from `first` on, in order.
    pub(super) fn onward(&self, first: Slot) -> impl Iterator<Item = &(Slot, V)> {
        let (run, Ok(place) | Err(place)) = self.locate(first);
        let begun = self.runs.get(run).map_or(&[][..], |it| &it[place..]);
        begun.iter().chain(self.runs.iter().skip(run + 1).flat_map(|it| it.iter()))
    }

    /// The last entry before `slot`.
    pub(super) fn before(&self, slot: Slot) -> Option<&(Slot, V)> {
        match self.locate(slot) {
            (run, Ok(0) | Err(0)) => self.runs[run.checked_sub(1)?].last(),
            (run, Ok(place) | Err(place)) => Some(&self.runs[run][place - 1]),
        }
    }

    pub(super) fn first(&self) -> Option<&(Slot, V)> {
        self.runs.first()?.first()
    }

    pub(super) fn last(&self) -> Option<&(Slot, V)> {
        self.runs.last()?.last()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_answers_like_an_ordinary_map_and_no_change_reaches_a_copy() {
        let (mut map, mut model) = (SlotMap::default(), BTreeMap::new());
        let (mut rng, mut copies) = (fastrand::Rng::with_seed(1), Vec::new());
        for step in 0..20_000 {
            let slot = Slot(if rng.bool() { step / 8 } else { rng.u64(..3000) });
            match rng.u8(..4) {
                0 => {
                    map.remove(slot);
                    model.remove(&slot);
                }
                1 => [map.get_mut(slot), model.get_mut(&slot)]
                    .into_iter()
                    .flatten()
                    .for_each(|it| *it += 1),
                _ => {
                    map.insert(slot, step);
                    model.entry(slot).or_insert(step);
                }
            }
            let (asked, pair) = (Slot(rng.u64(..3000)), |(&slot, &value)| (slot, value));
            assert_eq!((map.get(asked), map.len()), (model.get(&asked), model.len()));
            assert_eq!(map.before(asked).copied(), model.range(..asked).next_back().map(pair));
            assert!(
                map.onward(asked).copied().take(70).eq(model.range(asked..).map(pair).take(70))
            );
            copies.extend((step % 1000 == 0).then(|| (map.clone(), model.clone())));
        }
        assert!(copies.into_iter().all(|(map, model)| map.onward(Slot(0)).copied().eq(model)));
    }
}
