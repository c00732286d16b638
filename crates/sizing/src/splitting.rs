//! What an attacker gains by splitting its stake into many keys, where the cluster uses stripes.
//!
//! Duty goes by stake only up to a cap for each key, which falls as the rate rises. At a high rate the large
//! validators are at their caps, so the rest falls to whichever keys have room, however little stake they have.

use std::iter::successors;

use kestrel_protocol::{Layout, MAX_BLOCK_BYTES, ValidatorFile};
use serde::Serialize;

use crate::sample::epoch;
use crate::withholding::{ATTACKER_STAKE_PERCENTS, infiltrate};

/// A limit on blocks at which the caps are at their highest.
const SMALL_BLOCK_BYTES: usize = 1000;

/// How duty follows keys rather than stake.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Splitting {
    /// The keys into which stake is split: a third of the cluster's.
    pub keys: usize,
    /// From this limit on blocks on, those keys get half of the duty that an even split would give them, with
    /// only 1% of the stake. It is `None` if no limit does that.
    pub even_from_block_bytes: Option<usize>,
    /// What several shares of the stake get.
    pub stakes: Vec<SplitStake>,
}

/// The shares of all duty that some stake gets.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SplitStake {
    /// Its share of all stake, in percent.
    pub stake_percent: u32,
    /// If one key has it.
    pub in_one_key: f64,
    /// If it is split into [`Splitting::keys`].
    pub split: f64,
    /// The same, if blocks were small.
    pub split_at_a_low_rate: f64,
}

impl Splitting {
    pub(crate) fn new(file: &ValidatorFile) -> Option<Self> {
        let keys = Some(file.validators.len() / 3).filter(|&keys| keys > 1)?;
        let limits = successors(Some(SMALL_BLOCK_BYTES), |bytes| Some(bytes + bytes / 50));
        let limits = Vec::from_iter(limits.take_while(|&bytes| bytes <= MAX_BLOCK_BYTES));
        let even = keys as f64 / file.validators.len() as f64;
        let uneven = limits.partition_point(|&bytes| duty(file, bytes, keys, 1) < even / 2.0);
        let stakes = ATTACKER_STAKE_PERCENTS.map(|stake_percent| SplitStake {
            stake_percent,
            in_one_key: duty(file, file.max_block_bytes, 1, stake_percent),
            split: duty(file, file.max_block_bytes, keys, stake_percent),
            split_at_a_low_rate: duty(file, SMALL_BLOCK_BYTES, keys, stake_percent),
        });
        Some(Self {
            keys,
            even_from_block_bytes: limits.get(uneven).copied(),
            stakes: stakes.into(),
        })
    }
}

fn duty(file: &ValidatorFile, max_block_bytes: usize, keys: usize, stake_percent: u32) -> f64 {
    let file = ValidatorFile { max_block_bytes, ..file.clone() };
    let (cluster, is_attacker) = infiltrate(&file, keys, stake_percent);
    let layout = Layout::new(&cluster, epoch(&cluster));
    (0..is_attacker.len()).filter(|&rank| is_attacker[rank]).map(|rank| layout.share(rank)).sum()
}
