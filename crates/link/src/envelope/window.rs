//! Which of the latest numbers of one class have come (W4).

/// How many numbers up to the highest are remembered.
const NUMBERS: u64 = 256;

/// A number that is further ahead than this begins a new count, and shows no loss.
pub(super) const LONGEST_GAP: u64 = 1 << 20;

/// No more datagrams than this wait for one thread. So a longer stretch of skipped numbers is no burst, and one that is this far
/// behind gives way to a shorter one.
const LONGEST_BURST: u64 = 1 << 14;

/// A path that lets a datagram be overtaken by this many is likely to pass [`NUMBERS`] in a longer burst.
const DEEP_REORDERING: u64 = NUMBERS / 4;

#[derive(Clone, Default)]
pub(super) struct Window {
    /// One more than the highest number, or 0 if none has come.
    end: u64,
    /// A ring with a bit for each number.
    seen: [u64; NUMBERS as usize / 64],
    /// The ends of a stretch of numbers that were skipped at once, and of which none has come. A whole burst is overtaken like
    /// that if it waits for one thread, at either end, while later datagrams pass another.
    skipped: (u64, u64),
    /// Only a class that has been deeply reordered has this, since it would cost every other line a cache miss.
    gaps: Option<Box<Gaps>>,
}

/// A ring with a bit for each of the latest numbers that is known not to have come.
#[derive(Clone)]
struct Gaps([u64; Self::NUMBERS as usize / 64]);

impl Gaps {
    const NUMBERS: u64 = 4096;

    /// Returns what the bit was.
    fn replace(&mut self, number: u64, is_gap: bool) -> bool {
        let (word, bit) = (&mut self.0[(number % Self::NUMBERS / 64) as usize], 1 << (number % 64));
        let old = std::mem::replace(word, if is_gap { *word | bit } else { *word & !bit });
        old & bit != 0
    }

    /// Notes `number` in a window whose numbers end at `end`, and returns whether it has filled a gap.
    fn note(&mut self, number: u64, end: u64) -> bool {
        let is_gap = number.saturating_sub(end) <= LONGEST_BURST;
        for skipped in end.max(number.saturating_sub(Self::NUMBERS))..number {
            self.replace(skipped, is_gap);
        }
        number + Self::NUMBERS >= end && self.replace(number, false) && number < end
    }
}

fn place(number: u64) -> (usize, u64) {
    ((number % NUMBERS / 64) as usize, 1 << (number % 64))
}

impl Window {
    /// Notes `number`, and returns by how much it has raised the highest; `None` if it is a repeat.
    #[inline]
    pub(super) fn note(&mut self, number: u64) -> Option<u64> {
        let fills_gap = self.gaps.as_mut().is_some_and(|it| it.note(number, self.end));
        let (word, bit) = place(number);
        let rise = (number + 1).saturating_sub(self.end);
        if rise != 1 {
            let was_skipped = self.note_out_of_order(number, rise);
            if rise == 0 && self.end - number > NUMBERS {
                return (was_skipped || fills_gap).then_some(0);
            }
        }
        if rise == 0 && self.seen[word] & bit != 0 {
            return None;
        } else if rise >= NUMBERS {
            self.seen.fill(0);
        } else {
            (self.end..number).map(place).for_each(|(word, bit)| self.seen[word] &= !bit);
        }
        self.seen[word] |= bit;
        if self.end > number + DEEP_REORDERING && self.gaps.is_none() {
            self.widen();
        }
        let begins_count = self.end == 0 || rise > LONGEST_GAP;
        self.end += rise;
        Some(if begins_count { 1 } else { rise })
    }

    #[cold]
    fn widen(&mut self) {
        let (mut gaps, oldest) = (Gaps([0; _]), self.end.saturating_sub(Gaps::NUMBERS));
        let latest = self.end.saturating_sub(NUMBERS)..self.end;
        let unseen = latest.filter(|&it| self.seen[place(it).0] & place(it).1 == 0);
        for number in unseen.chain(self.skipped.0.max(oldest)..self.skipped.1) {
            gaps.replace(number, true);
        }
        self.gaps = Some(Box::new(gaps));
    }

    /// Returns whether `number` is of the stretch that was skipped.
    fn note_out_of_order(&mut self, number: u64, rise: u64) -> bool {
        let (start, end) = self.skipped;
        if (start..end).contains(&number) {
            self.skipped.0 = number + 1;
            return true;
        }
        let is_burst = self.end > 0 && (1..=LONGEST_BURST).contains(&rise);
        if is_burst && (rise > end - start || self.end - end > LONGEST_BURST) {
            self.skipped = (self.end, number);
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_number_is_never_taken_twice_and_always_if_it_is_new_and_among_the_latest() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut window, mut seen) = (Window::default(), BTreeSet::from([0u64]));
        assert_eq!(window.note(0), Some(1));
        for _ in 0..100_000 {
            let (highest, reach) = (*seen.last().unwrap(), [3, 300][usize::from(rng.bool())]);
            let number = rng.u64(highest.saturating_sub(2 * reach)..highest + reach);
            match window.note(number) {
                Some(rise) => {
                    assert!(seen.insert(number) && rise == number.saturating_sub(highest))
                }
                None => assert!(number + NUMBERS <= highest || seen.contains(&number)),
            }
        }
    }

    // Bug 2705.
    #[test]
    fn a_path_that_has_reordered_deeply_has_each_number_of_a_shuffled_burst_taken_once() {
        let (mut rng, mut window) = (fastrand::Rng::with_seed(1), Window::default());
        for burst in [0..200, 200..4000, 4000..8000, 8000..9000] {
            let mut twice = Vec::from_iter(burst.clone().chain(burst.clone()));
            rng.shuffle(&mut twice);
            twice.retain(|&it| window.note(it).is_some());
            twice.sort_unstable();
            assert_eq!(twice, Vec::from_iter(burst));
        }
        assert!((0..9000).all(|it| window.note(it).is_none()));
    }

    // Bug 2380.
    #[test]
    fn of_older_numbers_only_a_burst_that_was_overtaken_as_a_whole_is_taken_and_only_once() {
        let mut window = Window::default();
        let mut taken =
            |numbers: Vec<u64>| numbers.into_iter().filter(|&it| window.note(it).is_some()).count();
        let lossy =
            |numbers: std::ops::Range<u64>| Vec::from_iter(numbers.filter(|it| it % 10 != 5));
        assert_eq!(taken([lossy(0..100), lossy(3100..4000)].concat()), 900);
        assert_eq!([(); 2].map(|()| taken(lossy(100..3000))), [2610, 0]);
        assert_eq!(taken(Vec::from_iter((0..3000).chain(3100..3700))), 0);
        assert_eq!(taken([lossy(4000..20_000), lossy(3000..3100)].concat()), 14_400);
    }

    #[test]
    fn numbers_far_below_a_long_leap_are_repeats_as_those_of_a_restored_process_must_be() {
        let mut window = Window::default();
        assert_eq!(
            [0, 100_000, 1].map(|number| window.note(number).is_some()),
            [true, true, false]
        );
    }

    #[test]
    fn the_first_number_and_one_far_ahead_show_no_loss() {
        let mut window = Window::default();
        let rises = [5000, 5010, 5011 + LONGEST_GAP].map(|number| window.note(number));
        assert_eq!(rises, [Some(1), Some(10), Some(1)]);
    }
}
