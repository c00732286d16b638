//! A scenario's `[[epoch]]` tables: changes of the validator set.

use serde::{Deserialize, Serialize};

use super::{Scenario, within};

/// A new validator set, described by how it differs from the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EpochChange {
    /// The first slot that the new set governs.
    pub first_slot: u64,
    /// How many nodes join. The joiners of all epochs are the last nodes of `validators.count`.
    pub join: usize,
    /// How many members, picked at random, leave for good.
    pub leave: usize,
    /// Whether the members' stakes are shuffled among them, so that a joiner may become the
    /// largest.
    pub shuffle_stakes: bool,
    /// A removed key, which is read only to say so.
    #[serde(skip_serializing)]
    pub foretold: Option<bool>,
}

impl Scenario {
    /// How many nodes the validator file lists. The other nodes join in later epochs.
    pub fn first_members(&self) -> usize {
        self.epochs.iter().fold(self.validators.count, |left, it| left.saturating_sub(it.join))
    }

    pub(super) fn check_epochs(&self) -> Result<(), String> {
        let (mut members, mut previous_slot) = (self.first_members(), 0);
        if members < 2 {
            return Err("`join` leaves fewer than 2 of `validators.count` for slot 0".into());
        }
        for (number, epoch) in (1..).zip(&self.epochs) {
            if epoch.foretold.is_some() {
                return Err(format!(
                    "epoch {number}: remove `foretold`, since every epoch has an end"
                ));
            }
            // At least one member stays on, or nobody could give the joiners the earlier blocks.
            let most_leavers = (members - 1).min(members + epoch.join - 2);
            within("first_slot", epoch.first_slot, previous_slot + 1..=self.slots - 1)
                .and_then(|()| within("leave", epoch.leave, 0..=most_leavers))
                .map_err(|cause| format!("epoch {number}: {cause}"))?;
            (members, previous_slot) = (members + epoch.join - epoch.leave, epoch.first_slot);
        }
        Ok(())
    }
}
