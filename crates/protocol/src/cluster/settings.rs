//! The protocol's settings. They are part of the validator file, so that every node agrees on them.

use kestrel_shred::CodingRule;
use serde::{Deserialize, Serialize};

/// The `[protocol]` table of a validator file or a scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The number of relays in each shred's tree. It is raised to the square root of the number
    /// of validators, so that three layers always do; at their number, trees have two hops.
    pub fanout: u32,
    /// The data and recovery shreds in a full set.
    pub coding: CodingRule,
    /// Whether a relay sends on the shreds that it owed, never got, and rebuilt.
    pub relay_rebuilt: bool,
    /// Whether a leader spends spare capacity on sending each shred to its head a second time.
    pub second_copy: bool,
    /// Whether a leader probes the validators, and takes relay duty from those that are down.
    pub relay_maps: bool,
    /// The share of the stake, in percent, that a leader's relay map marks as far: those by way of
    /// whom its shreds would take longest. They relay only what the others cannot. Needs
    /// `relay_maps`.
    pub far_percent: u8,
    /// Whether a leader that is far from most validators sends its last sets once more, by a short
    /// way, to those that the ordinary trees reach last. Needs `relay_maps`.
    pub shortcut: bool,
    /// The most of all relay duty, in percent, that one validator carries. In a small cluster it
    /// is raised to one and a half times an equal share.
    pub duty_cap_percent: f64,
    /// The most of a validator's declared link, in percent, that relaying full blocks takes.
    pub link_cap_percent: u8,
    /// How many consecutive sets send the shred at one index down the same tree. Above 1, relays
    /// have several packets for one peer at a time, which the kernel sends more cheaply. The leader
    /// then waits until it has the bytes for all those sets.
    pub sets_per_tree: u16,
    /// Whether a node asks peers for what the trees did not bring.
    pub repair: bool,
    /// How long after a slot's end a node stops waiting for the trees and starts repair, in
    /// milliseconds.
    pub repair_delay_ms: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            fanout: 200,
            coding: CodingRule::default(),
            relay_rebuilt: true,
            second_copy: true,
            relay_maps: true,
            far_percent: 15,
            shortcut: true,
            duty_cap_percent: 2.0,
            link_cap_percent: 60,
            sets_per_tree: 1,
            repair: true,
            repair_delay_ms: 900,
        }
    }
}

/// Why a `[protocol]` table cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BadSettings {
    /// A key is unknown, or its value has the wrong type.
    #[error("in [protocol]: {0}")]
    Key(String),
    /// No preset has that name.
    #[error("in [protocol]: unknown preset {0}; the presets are {names:?}", names = Settings::PRESETS)]
    Preset(String),
    /// A value is out of range.
    #[error("in [protocol]: {0}")]
    Range(&'static str),
}

impl Settings {
    /// The names that the `preset` key takes.
    pub const PRESETS: [&str; 3] = ["default", "agave-shape", "rotor-shape"];

    /// The preset called `name`. `agave-shape` and `rotor-shape` copy the trees and code rates of
    /// Agave's Turbine and Alpenglow's Rotor, for comparison. They are not those projects' code,
    /// and say nothing about its speed.
    pub fn preset(name: &str) -> Option<Self> {
        let agave = Self {
            coding: CodingRule::new(32, 32).ok()?,
            second_copy: false,
            relay_maps: false,
            far_percent: 0,
            shortcut: false,
            duty_cap_percent: 100.0,
            ..Self::default()
        };
        match name {
            "default" => Some(Self::default()),
            "agave-shape" => Some(agave),
            "rotor-shape" => Some(Self { fanout: u32::MAX, relay_rebuilt: false, ..agave }),
            _ => None,
        }
    }

    /// Reads a `[protocol]` table: an optional `preset`, and any keys that override it.
    pub fn from_table(mut table: toml::Table) -> Result<Self, BadSettings> {
        let name = table.remove("preset").unwrap_or("default".into());
        let preset = name.as_str().and_then(Self::preset);
        let preset = preset.ok_or_else(|| BadSettings::Preset(name.to_string()))?;
        let mut merged = toml::Table::try_from(preset).expect("settings are plain values");
        merged.extend(table);
        let settings: Self =
            merged.try_into().map_err(|error| BadSettings::Key(error.to_string()))?;
        settings.check()?;
        Ok(settings)
    }

    /// For `#[serde(deserialize_with)]`: reads the table as [`Self::from_table`] does.
    pub fn deserialize_table<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_table(toml::Table::deserialize(from)?).map_err(serde::de::Error::custom)
    }

    pub(crate) fn check(&self) -> Result<(), BadSettings> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(BadSettings::Range(rule));
        require(self.fanout > 0, "fanout must be at least 1")?;
        require(self.far_percent <= 50, "far_percent must be at most 50")?;
        require(self.sets_per_tree > 0, "sets_per_tree must be at least 1")?;
        require((1..=100).contains(&self.link_cap_percent), "link_cap_percent must be 1 to 100")?;
        require((0.0..=100.0).contains(&self.duty_cap_percent), "duty_cap_percent must be 0 to 100")
    }
}
