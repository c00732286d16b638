//! How many validators must answer probes but relay nothing, to make an honest leader's block late.
//!
//! The figures are for the first blocks of an attack, before the other validators have voted the
//! withholders out, and they count all laps and pushes.
//!
//! No key gets more than a small share of the duty, and no key gets much more than its stake
//! warrants, so an attacker needs both keys and stake. It does best to split its stake evenly,
//! declare the fastest links, and choose where its keys stand. Next to the leader they become the
//! first wave's heads. In a cluster with zones they can instead become all the relays of one zone,
//! whose honest members then have only laps and their partners.
//!
//! The model has no queues. A leader on an ordinary link that has two slots in a row sends the second
//! one's laps slowly, and then less withholding than this makes that block late.

use std::cmp::Reverse;
use std::convert::identity;
use std::sync::Arc;

use kestrel_protocol::{Cluster, ValidatorFile};
use rayon::prelude::*;
use serde::Serialize;

use crate::conditions::Conditions;
use crate::delivery::{Rounds, Waves, outcome};
use crate::sample::{Sample, Trouble, epoch, mean};

/// The shares of all stake, in percent, for which an attacker's keys are counted.
pub(crate) const ATTACKER_STAKE_PERCENTS: [u32; 4] = [1, 5, 20, 33];

/// The largest share of the stake, in percent, that is tried for random validators.
const MOST_STAKE_PERCENT: usize = 90;

/// The attacker's keys are counted in steps of one part in this many of the validators.
const KEY_STEPS: usize = 200;

/// The chance of a late block that counts as nearly certain.
const FATAL_CHANCE: f64 = 0.99;

/// Where withholding begins to make blocks late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Threshold {
    /// Up to this much, the chance of a late block stays within the target.
    pub safe: usize,
    /// From this much on, nearly every block is late; `None` if no amount does that.
    pub fatal: Option<usize>,
}

/// An attacker who chooses its keys, their links and their places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Attacker {
    /// Its share of all stake, in percent.
    pub stake_percent: u32,
    /// How many of the cluster's keys it must hold.
    pub keys: Threshold,
}

/// The withholding that a cluster survives, on top of the loss and of the nodes that are down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Withholding {
    /// If random validators withhold: their share of all stake, in percent. This covers only the
    /// sampled draws, so an unlucky one can do more harm.
    pub random_stake_percent: Threshold,
    /// If one attacker does, for several shares of the stake.
    pub attackers: Vec<Attacker>,
}

impl Withholding {
    pub(crate) fn new(
        file: &ValidatorFile,
        cluster: &Arc<Cluster>,
        conditions: &Conditions,
    ) -> Self {
        let conditions = &Conditions { withholding: 0.0, ..*conditions };
        let late_chance = |percent: usize, waves| {
            let conditions = Conditions { withholding: percent as f64 / 100.0, ..*conditions };
            let samples = Sample::draw_all(cluster, &conditions, Trouble::None);
            mean(&samples, |sample| outcome(cluster, sample, conditions.loss, waves).late)
        };
        // Random validators may or may not take over a zone, and each figure must hold either way.
        let random_stake_percent = Threshold::find(
            MOST_STAKE_PERCENT,
            conditions.target,
            |percent| late_chance(percent, Waves::reliable(cluster, percent > 0)),
            |percent| late_chance(percent, Waves::All(Rounds::Usual)),
        );
        let attackers = ATTACKER_STAKE_PERCENTS
            .par_iter()
            .map(|&percent| Attacker::new(file, conditions, percent));
        Self { random_stake_percent, attackers: attackers.collect() }
    }
}

impl Attacker {
    fn new(file: &ValidatorFile, conditions: &Conditions, stake_percent: u32) -> Self {
        // The leader and one other validator stay honest and up, or there is nobody to be late.
        let count = file.validators.len();
        let most = count.saturating_sub(2 + (conditions.down * count as f64).round() as usize);
        let step = count.div_ceil(KEY_STEPS);
        let late_chance = |steps: usize, adjust: fn(Waves) -> Waves| {
            let (cluster, is_attacker) = infiltrate(file, steps * step, stake_percent);
            let waves = adjust(Waves::reliable(&cluster, steps > 0));
            let samples = Sample::draw_all(&cluster, conditions, Trouble::Attack(&is_attacker));
            mean(&samples, |sample| outcome(&cluster, sample, conditions.loss, waves).late)
        };
        let Threshold { safe, fatal } = Threshold::find(
            most / step,
            conditions.target,
            |steps| late_chance(steps, identity),
            |steps| late_chance(steps, Waves::at_best),
        );
        Self {
            stake_percent,
            keys: Threshold { safe: safe * step, fatal: fatal.map(|it| it * step) },
        }
    }
}

impl Threshold {
    /// Searches the amounts up to `most`. The chance of a late block rises with the amount, and lies
    /// between `at_worst` and `at_best`.
    fn find(
        most: usize,
        target: f64,
        at_worst: impl Fn(usize) -> f64 + Sync,
        at_best: impl Fn(usize) -> f64 + Sync,
    ) -> Self {
        let amounts = Vec::from_iter(0..=most);
        let (risky, fatal) = rayon::join(
            || amounts.partition_point(|&amount| at_worst(amount) <= target),
            || amounts.partition_point(|&amount| at_best(amount) <= FATAL_CHANCE),
        );
        Self { safe: risky.saturating_sub(1), fatal: (fatal <= most).then_some(fatal) }
    }
}

/// The cluster in which an attacker holds `keys` of the file's keys, and which ranks those are.
///
/// The keys are taken evenly from large validators and small, so that the honest stakes keep their
/// proportions. The largest validator stays honest.
pub(crate) fn infiltrate(
    file: &ValidatorFile,
    keys: usize,
    stake_percent: u32,
) -> (Arc<Cluster>, Vec<bool>) {
    const ALL_STAKE: f64 = 1e15;
    let mut file = ValidatorFile { leaders: Vec::new(), ..file.clone() };
    file.validators.sort_by_key(|validator| Reverse(validator.stake));
    let count = file.validators.len();
    let is_taken = |place: usize| (place + 1) * keys / count > place * keys / count;
    let honest = (0..count).filter(|&place| !is_taken(place));
    let honest_stake: f64 = honest.map(|place| file.validators[place].stake as f64).sum();
    let (share, mut taken) = (f64::from(stake_percent) / 100.0, Vec::new());
    for (place, validator) in file.validators.iter_mut().enumerate() {
        let new_share = if is_taken(place) {
            validator.link_mbit = 0;
            taken.push(validator.key);
            share / keys as f64
        } else {
            (1.0 - share) * validator.stake as f64 / honest_stake
        };
        validator.stake = (new_share * ALL_STAKE).ceil() as u64;
    }
    let cluster =
        Cluster::new(file).expect("only the stakes and links of a valid file were changed");
    taken.sort_unstable();
    let members = epoch(&cluster).members().iter();
    let is_attacker =
        members.map(|it| taken.binary_search(cluster.key(it.index)).is_ok()).collect();
    (Arc::new(cluster), is_attacker)
}
