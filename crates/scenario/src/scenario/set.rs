//! `--set key=value`: changing any one key of a scenario from the command line.

use toml::{Table, Value};

use super::{Scenario, ScenarioError};

impl Scenario {
    /// The scenario with one key changed, as in `network.link_mbit=2000`, `protocol.coding=32:32`
    /// or `fault.0.share=0.2`. A value that is not TOML is taken as a string.
    pub fn set(&self, assignment: &str) -> Result<Self, ScenarioError> {
        let bad = |cause: &str| ScenarioError::Invalid(format!("in `{assignment}`: {cause}"));
        let (path, text) = assignment.split_once('=').ok_or_else(|| bad("expected key=value"))?;
        let mut file = Value::try_from(self).map_err(|error| bad(&error.to_string()))?;
        let place = path.trim().split('.').try_fold(&mut file, |parent, key| match parent {
            Value::Table(table) => Some(table.entry(key).or_insert(Table::new().into())),
            Value::Array(items) => items.get_mut(key.parse::<usize>().ok()?),
            _ => None,
        });
        *place.ok_or_else(|| bad("there is no such key"))? =
            text.trim().parse().unwrap_or_else(|_| text.trim().into());
        let changed: Self = file.try_into().map_err(|error| bad(error.to_string().trim()))?;
        changed.validate().map(|()| changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_key_can_be_set_and_an_unknown_one_is_named() {
        let scenario = Scenario::parse("[[fault]]\nshare = 0.1").unwrap();
        let assignments = [
            "network.link_mbit=2000",
            "protocol.coding=32:32",
            "blocks.size=2MB",
            "fault.0.share=0.2",
        ];
        let changed = assignments.iter().try_fold(scenario.clone(), |it, next| it.set(next));
        let expected = "network.link_mbit = 2000\nprotocol.coding = '32:32'\nblocks.size = '2MB'\n\
                        [[fault]]\nshare = 0.2";
        assert_eq!(changed.unwrap(), Scenario::parse(expected).unwrap());
        for wrong in ["network.colour=1", "fault.1.share=0.2", "network.loss=2"] {
            let key = wrong.split_once('=').unwrap().0;
            assert!(scenario.set(wrong).unwrap_err().to_string().contains(key));
        }
    }
}
