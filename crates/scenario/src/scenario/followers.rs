//! A scenario's `[followers]` table.

use serde::{Deserialize, Serialize};

use super::{Scenario, within};

/// Nodes that no epoch lists, and that follow through upstreams.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Followers {
    /// How many there are. They are numbered after the validators.
    pub count: usize,
    /// How many upstreams each names in the tier above its own.
    pub upstreams: usize,
    /// How many more it names in its own tier.
    pub siblings: usize,
    /// How many followers a validator feeds at most.
    pub validator_feeds: usize,
    /// How many followers a follower feeds at most.
    pub feeds: usize,
}

impl Default for Followers {
    fn default() -> Self {
        Self { count: 20, upstreams: 6, siblings: 2, validator_feeds: 1, feeds: 3 }
    }
}

impl Followers {
    pub(super) fn check_ranges(&self, scenario: &Scenario) -> Result<(), String> {
        within("followers.count", self.count, 1..=65_535 - scenario.validators.count)?;
        within("followers.upstreams", self.upstreams, 1..=16)?;
        within("followers.siblings", self.siblings, 0..=16)?;
        within("followers.validator_feeds", self.validator_feeds, 1..=1000)?;
        within("followers.feeds", self.feeds, 1..=1000)
    }
}
