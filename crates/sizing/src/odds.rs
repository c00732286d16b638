//! The probability that the planner needs. Tails are calculated, so a chance of one in a trillion
//! costs no more than a chance of one in ten.

use std::f64::consts::TAU;

use statrs::function::beta::beta_reg;

/// A variance below this counts as none.
const TINY: f64 = 1e-9;

/// The chance that an event happens in at least one of `trials` independent trials.
pub(crate) fn any_of(trials: usize, chance: f64) -> f64 {
    if trials == 0 { 0.0 } else { -(trials as f64 * (-chance.min(1.0)).ln_1p()).exp_m1() }
}

/// The chance that at least one of two independent events happens.
pub(crate) fn either(a: f64, b: f64) -> f64 {
    a + b - a * b
}

/// The chance that an event happens in more than `most` of `trials` independent trials.
pub(crate) fn more_than(most: usize, trials: usize, chance: f64) -> f64 {
    if trials <= most {
        return 0.0;
    }
    beta_reg((most + 1) as f64, (trials - most) as f64, chance.clamp(0.0, 1.0))
}

/// The chance that a count of successes is below `needed`. The trials may have unequal chances, so
/// the count is taken to be the binomial that has this mean and variance.
pub(crate) fn falls_short(needed: usize, mean: f64, variance: f64) -> f64 {
    if variance < TINY || mean < TINY {
        return f64::from(mean + 0.5 < needed as f64);
    }
    let failure = (variance / mean).min(0.99);
    let spare = mean / (1.0 - failure) - needed as f64 + 1.0;
    if spare <= 0.0 { 1.0 } else { beta_reg(spare, needed as f64, failure) }
}

/// Values of a standard normal variable, each with the chance of the interval around it.
pub(crate) fn normal_values() -> impl Iterator<Item = (f64, f64)> {
    const STEP: f64 = 0.25;
    let values = (-32..=32).map(|step| f64::from(step) * STEP);
    values.map(|value| (value, STEP * (-value * value / 2.0).exp() / TAU.sqrt()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tails_of_a_hundred_coins_are_exact_however_small() {
        let is_close = |chance: f64, ways: f64| (chance / ways * 2f64.powi(100) - 1.0).abs() < 1e-6;
        assert!(is_close(falls_short(2, 50.0, 25.0), 101.0));
        assert!(is_close(more_than(99, 100, 0.5), 1.0));
        assert_eq!((falls_short(5, 5.0, 0.0), falls_short(102, 50.0, 25.0)), (0.0, 1.0));
    }
}
