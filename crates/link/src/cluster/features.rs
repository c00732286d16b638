//! Later additions to the wire format, which nodes gain one by one and an epoch turns on (W13, W14).

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::cluster::epoch::{Epoch, ValidatorIndex};

/// A set of additions, each of which has a number from 0 to 63. A file lists their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u32>", into = "Vec<u32>")]
pub struct Features(pub u64);

impl Features {
    /// The empty set.
    pub const NONE: Self = Self(0);
    /// The node answers `Keeping` messages. No epoch needs to turn that on.
    pub const KEEPING: Self = Self(1);
    /// Those that this release has. A release that assigns a number adds it here, and to docs/protocol.md.
    pub const OWN: Self = Self::KEEPING;

    /// Whether the set has no feature.
    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    /// Those of its features that `others` lacks.
    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    /// The numbers of its features, rising.
    pub fn numbers(self) -> impl Iterator<Item = u32> {
        (0..u64::BITS).filter(move |number| self.0 >> number & 1 == 1)
    }
}

impl TryFrom<Vec<u32>> for Features {
    type Error = String;

    fn try_from(numbers: Vec<u32>) -> Result<Self, String> {
        numbers.into_iter().try_fold(Self::NONE, |set, number| match 1_u64.checked_shl(number) {
            Some(bit) => Ok(Self(set.0 | bit)),
            None => Err(format!("{number} is not a feature's number, which is from 0 to 63")),
        })
    }
}

impl From<Features> for Vec<u32> {
    fn from(features: Features) -> Self {
        features.numbers().collect()
    }
}

impl fmt::Display for Features {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbers = Vec::from_iter(self.numbers().map(|number| number.to_string()));
        write!(f, "feature{} {}", if numbers.len() == 1 { "" } else { "s" }, numbers.join(", "))
    }
}

/// Which features the members have, by their own word, as far as one node has heard.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FeatureReport {
    /// Those that the node's release has.
    pub own: Features,
    /// Those that the running epoch has turned on.
    pub in_force: Features,
    /// For each feature that some member has, the share of the stake that has it, from 0 to 1.
    pub stake_with: BTreeMap<u32, f64>,
    /// The share of the stake whose members have not said what they have.
    pub stake_unheard: f64,
}

// No share is NaN, since every epoch has stake.
impl Eq for FeatureReport {}

impl FeatureReport {
    /// The report on the members of the running `epoch`, if each has said what `told` gives for it.
    pub fn new(epoch: &Epoch, told: impl Fn(ValidatorIndex) -> Option<Features>) -> Self {
        let (mut with, mut unheard) = (BTreeMap::<_, u128>::new(), 0);
        for member in epoch.members() {
            let (stake, features) = (u128::from(member.stake), told(member.index));
            unheard += if features.is_none() { stake } else { 0 };
            let numbers = features.unwrap_or_default().numbers();
            numbers.for_each(|number| *with.entry(number).or_default() += stake);
        }
        let share = |stake: u128| stake as f64 / epoch.total_stake() as f64;
        Self {
            own: Features::OWN,
            in_force: epoch.spec().features,
            stake_with: with.into_iter().map(|(number, stake)| (number, share(stake))).collect(),
            stake_unheard: share(unheard),
        }
    }
}

impl fmt::Display for FeatureReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Nothing under all of the stake is shown as 100%.
        let percent = |share: f64| (share * 1000.0).floor() / 10.0;
        let each = self.stake_with.iter().map(|(&number, &share)| {
            let state =
                match [self.in_force, self.own].map(|set| set.numbers().any(|it| it == number)) {
                    [true, _] => "on",
                    [false, true] => "off",
                    [false, false] => "not in this release",
                };
            format!("{number} is {state}, and {}% of the stake has it", percent(share))
        });
        let unheard = format!("{}% has not said", percent(self.stake_unheard));
        match Vec::from_iter(each) {
            each if each.is_empty() => f.write_str("none"),
            each if self.stake_unheard > 0.0 => write!(f, "{}; {unheard}", each.join("; ")),
            each => f.write_str(&each.join("; ")),
        }
    }
}
