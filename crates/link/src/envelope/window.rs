//! Which of the latest numbers of one class have come (W4).

/// How many numbers up to the highest are remembered.
const NUMBERS: u64 = 256;

/// A number that is further ahead than this begins a new count, and shows no loss.
pub(super) const LONGEST_GAP: u64 = 1 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct Window {
    /// One more than the highest number, or 0 if none has come.
    end: u64,
    /// A ring with a bit for each number.
    seen: [u64; NUMBERS as usize / 64],
}

impl Window {
    /// Notes `number`, and returns by how much it has raised the highest; `None` if it is a repeat.
    #[inline]
    pub(super) fn note(&mut self, number: u64) -> Option<u64> {
        let place = |number: u64| ((number % NUMBERS / 64) as usize, 1 << (number % 64));
        let (word, bit) = place(number);
        let rise = (number + 1).saturating_sub(self.end);
        if rise == 0 && (self.end - number > NUMBERS || self.seen[word] & bit != 0) {
            return None;
        } else if rise >= NUMBERS {
            self.seen.fill(0);
        } else {
            (self.end..number).map(place).for_each(|(word, bit)| self.seen[word] &= !bit);
        }
        self.seen[word] |= bit;
        let begins_count = self.end == 0 || rise > LONGEST_GAP;
        self.end += rise;
        Some(if begins_count { 1 } else { rise })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_number_is_taken_once_and_only_among_the_latest() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut window, mut seen) = (Window::default(), BTreeSet::from([0u64]));
        assert_eq!(window.note(0), Some(1));
        for _ in 0..100_000 {
            let (highest, reach) = (*seen.last().unwrap(), [3, 300][usize::from(rng.bool())]);
            let number = rng.u64(highest.saturating_sub(2 * reach)..highest + reach);
            let is_new = number + NUMBERS > highest && seen.insert(number);
            assert_eq!(window.note(number), is_new.then(|| number.saturating_sub(highest)));
        }
    }

    #[test]
    fn the_first_number_and_one_far_ahead_show_no_loss() {
        let mut window = Window::default();
        let rises = [5000, 5010, 5011 + LONGEST_GAP].map(|number| window.note(number));
        assert_eq!(rises, [Some(1), Some(10), Some(1)]);
    }
}
