//! The two distributions that the planner needs. Tails are computed, so one in a trillion costs
//! no more than one in ten.

use std::f64::consts::SQRT_2;
use std::ops::Add;

use statrs::function::{beta::beta_reg, gamma::gamma_ur};

/// A variance below this is none.
const TINY: f64 = 1e-12;

/// The chance that a standard normal variable is above `z`.
fn normal_above(z: f64) -> f64 {
    libm::erfc(z / SQRT_2) / 2.0
}

/// The chance that any of `trials` independent events happens, exact for the smallest chances.
pub(crate) fn any_of(trials: f64, chance: f64) -> f64 {
    if trials == 0.0 { 0.0 } else { -(trials * (-chance).ln_1p()).exp_m1() }
}

/// The chance that either of two independent events happens.
pub(crate) fn either(a: f64, b: f64) -> f64 {
    a + b - a * b
}

/// The successes among trials of unequal chances, as the binomial of that mean and variance.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Count {
    pub mean: f64,
    pub variance: f64,
}

impl Count {
    pub fn of(trials: f64, chance: f64) -> Self {
        Self { mean: trials * chance, variance: trials * chance * (1.0 - chance) }
    }

    /// The chances that the count is below `least`, and that it is not. Each is accurate when tiny.
    pub fn split_at(self, least: f64) -> (f64, f64) {
        if self.variance < TINY {
            return if self.mean + 1e-6 < least { (1.0, 0.0) } else { (0.0, 1.0) };
        }
        let failure = (self.variance / self.mean).min(0.999_999);
        let spare = self.mean / (1.0 - failure) - least + 1.0;
        if spare <= 0.0 {
            return (1.0, 0.0);
        }
        if self.mean < least {
            let enough = beta_reg(least, spare, 1.0 - failure);
            (1.0 - enough, enough)
        } else {
            let short = beta_reg(spare, least, failure);
            (short, 1.0 - short)
        }
    }

    /// The chance of at least `least`: fifty times as fast, but good only near the mean.
    pub fn roughly_reaches(self, least: f64) -> f64 {
        normal_above((least - 0.5 - self.mean) / self.variance.max(TINY).sqrt())
    }
}

impl Add for Count {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { mean: self.mean + other.mean, variance: self.variance + other.variance }
    }
}

/// A random share of all relay duty: the chance of each multiple of [`Share::STEP`], from 0.
#[derive(Clone, Debug)]
pub(crate) struct Share(Vec<f64>);

impl Share {
    pub const STEP: f64 = 0.005;
    pub const STEPS: usize = 200;

    /// A share that is split between the two nearest steps.
    pub fn exactly(share: f64) -> Self {
        let steps = share.clamp(0.0, 1.0) / Self::STEP;
        let mut chances = vec![0.0; steps as usize];
        chances.extend([1.0 - steps.fract(), steps.fract()]);
        Self(chances)
    }

    /// The share with these first three cumulants, cut off at `most`: a shifted gamma distribution,
    /// or a normal one if it does not lean to the right.
    pub fn with_cumulants([mean, variance, third]: [f64; 3], most: f64) -> Self {
        let deviation = variance.sqrt();
        if variance < TINY || deviation < Self::STEP / 2.0 {
            return Self::exactly(mean.min(most));
        }
        let skew = third / deviation.powi(3);
        let above = |share: f64| {
            let (z, shape) = ((share - mean) / deviation, 4.0 / (skew * skew));
            match shape + z * shape.sqrt() {
                _ if skew < 0.02 => normal_above(z),
                x if x > 0.0 => gamma_ur(shape, x),
                _ => 1.0,
            }
        };
        let last = (most.min(1.0) / Self::STEP).round() as usize;
        let between = (0..last).map(|step| above((step as f64 + 0.5) * Self::STEP));
        let tails = Vec::from_iter([1.0].into_iter().chain(between).chain([0.0]));
        Self(tails.windows(2).map(|pair| pair[0] - pair[1]).collect())
    }

    /// The sum of `count` of the `weights`, picked at random, and cut off at `most`.
    pub fn of_sample(weights: &[f64], count: usize, most: f64) -> Self {
        let all = weights.len() as f64;
        let (part, mean) = (count as f64 / all, weights.iter().sum::<f64>() / all);
        let moment = |power| weights.iter().map(|weight| (weight - mean).powi(power)).sum::<f64>();
        let spread = part * (1.0 - part) * all / (all - 1.0).max(1.0);
        let lean = (1.0 - 2.0 * part) * all / (all - 2.0).max(1.0);
        let cumulants = [count as f64 * mean, spread * moment(2), spread * lean * moment(3)];
        let mut heaviest = weights.to_vec();
        heaviest.sort_unstable_by(|a, b| b.total_cmp(a));
        Self::with_cumulants(cumulants, most.min(heaviest.iter().take(count).sum()))
    }

    /// The sum of two independent shares.
    pub fn plus(&self, other: &Self) -> Self {
        let mut sum = vec![0.0; Self::STEPS + 1];
        for (a, first) in self.0.iter().enumerate() {
            for (b, second) in other.0.iter().enumerate() {
                sum[(a + b).min(Self::STEPS)] += first * second;
            }
        }
        Self(sum)
    }

    /// The mean of a chance that rises with the step. Steps that cannot matter are not visited.
    pub fn mean_of(&self, mut chance_at: impl FnMut(usize) -> f64) -> f64 {
        let mut sum = 0.0;
        for (step, &weight) in self.0.iter().enumerate().rev().filter(|(_, it)| **it > 1e-16) {
            let chance = chance_at(step);
            sum += weight * chance;
            if chance < sum / 1000.0 {
                break;
            }
        }
        sum.min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_tails_of_a_count_are_exact_however_small() {
        let coins = Count::of(100.0, 0.5);
        let close = |chance: f64, ways: f64| (chance / ways * 2f64.powi(100) - 1.0).abs() < 1e-6;
        assert!(close(coins.split_at(2.0).0, 101.0) && close(coins.split_at(100.0).1, 1.0));
        assert_eq!(Count::of(5.0, 1.0).split_at(5.0), (0.0, 1.0));
        assert_eq!(coins.split_at(102.0), (1.0, 0.0));
    }

    #[test]
    fn the_tail_of_a_sample_is_that_of_drawing_it() {
        let weights = Vec::from_iter((0..200).map(|rank| if rank < 20 { 0.032 } else { 0.002 }));
        let is_large = |step| f64::from(step as f64 * Share::STEP > 0.205);
        let computed = Share::of_sample(&weights, 20, 1.0).mean_of(is_large);
        // Six or more of the twenty heavy ones, by the hypergeometric distribution.
        assert!((0.005..0.012).contains(&computed), "{computed}");
    }
}
