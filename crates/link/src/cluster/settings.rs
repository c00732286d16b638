//! The protocol's settings. They are part of the validator file, so that every node agrees on them.

use kestrel_shred::{CodingRule, Lanes};
use serde::{Deserialize, Serialize};

/// The `[protocol]` table of a validator file or a scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The most nodes that a head sends a shred to. A cluster that is no larger, up to 128 members,
    /// needs no relays. A larger one uses about the square root of its size, which makes
    /// the fewest packets cross an ocean. Without `relay_maps` there are this many relays, or the
    /// square root if that is more, so that three layers always do.
    pub fanout: u32,
    /// The data and recovery shreds in a full set.
    pub coding: CodingRule,
    /// How many shreds of each full set the first wave sends. With 0 that follows the measured loss.
    ///
    /// A fixed rate absorbs a sudden crash of relays without later waves. Among 2,000 validators at
    /// 15% loss, 256 left no node needing one, against 0.14%, and gave a p99 of 176 ms, against
    /// 179. It is off because it took 2.26 bytes on the wire for each byte, against 1.72. Set it if
    /// links have room to spare and many nodes may fail at once. See `journal/two-waves.md`.
    pub shreds_per_set: u16,
    /// The sets sent this long before a block's end are given extra shreds, in ms.
    pub tail_ms: u32,
    /// Whether most shreds travel their last hop bare: without header, signature and Merkle path.
    pub bare_shreds: bool,
    /// Whether a leader sends a block straight to every member, if its link does that sooner than relays would.
    pub direct: bool,
    /// Whether a relay sends on the shreds that it owed, never got, and rebuilt.
    pub relay_rebuilt: bool,
    /// Whether shreds are sent twice to their heads and relays when the network is lossy.
    pub second_copy: bool,
    /// Whether first waves go by stripes, which cost nothing for each block, and not by relay maps. All nodes must agree
    /// on it. Unless it is set, they do if there are several lanes.
    ///
    /// With one lane they keep a leader from aiming relays at a victim, and among 500 validators the busiest sent 1,800
    /// control packets a second, against 6,800. They are off there because the p99 was 210 ms, against 202, and a
    /// block that a crash struck took up to 60 ms longer. Turn them on if hostile leaders matter more than that, or
    /// slots are short. See `journal/shared-map.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stripes: Option<bool>,
    /// Whether a leader probes the validators and announces a relay map. Without one, the first wave
    /// sends every shred down trees that are drawn by stake alone.
    pub relay_maps: bool,
    /// Whether heads are near the leader, and each leaf's relays near the leaf. Needs `relay_maps`.
    pub zones: bool,
    /// Whether anything makes up for the first wave unasked: partners' pushes, and a leader's top-ups and laps.
    pub later_waves: bool,
    /// Whether nodes send statuses. Turning it off shows what happens when every status is lost: the leader
    /// sends laps of every set to everyone.
    pub acknowledge: bool,
    /// The most of a recipient's shreds, in percent, that depend on one head or relay. Where there
    /// are few of those, it is raised to one and a half times an equal share.
    pub duty_cap_percent: f64,
    /// The most of a validator's declared link, in percent, that relaying full blocks takes.
    pub link_cap_percent: u8,
    /// How many consecutive sets of a first wave send the shred at one index the same way. Relays
    /// then have several packets for one peer at a time, which the kernel sends more cheaply. With
    /// 1, a leader holds no set back. See `journal/runs.md`.
    pub sets_per_tree: u16,
    /// Whether a node asks peers for what the trees did not bring.
    pub repair: bool,
    /// How long after a slot's end, and after the last useful shred of its trees, a node stops waiting
    /// for them and starts repair, in milliseconds.
    pub repair_delay_ms: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            fanout: 200,
            coding: CodingRule::default(),
            shreds_per_set: 0,
            tail_ms: 40,
            bare_shreds: true,
            direct: true,
            relay_rebuilt: true,
            second_copy: true,
            stripes: None,
            relay_maps: true,
            zones: true,
            later_waves: true,
            acknowledge: true,
            duty_cap_percent: 2.0,
            link_cap_percent: 40,
            sets_per_tree: 16,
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
            direct: false,
            second_copy: false,
            relay_maps: false,
            bare_shreds: false,
            later_waves: false,
            acknowledge: false,
            duty_cap_percent: 100.0,
            sets_per_tree: 1,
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

    /// Whether a first wave among this many members has a layer of relays even if they are all in
    /// one zone.
    pub fn uses_relays(&self, members: usize) -> bool {
        const MOST_SERVED_BY_HEADS: usize = 128;
        members - 1 > (self.fanout as usize).min(MOST_SERVED_BY_HEADS)
    }

    /// Whether a cluster with these `lanes` uses stripes.
    pub fn uses_stripes(&self, lanes: Lanes) -> bool {
        self.stripes.unwrap_or(lanes.count() > 1)
    }

    /// Whether the first wave's recipients are sorted into zones.
    pub fn uses_zones(&self) -> bool {
        self.relay_maps && self.zones
    }

    /// `duty_cap_percent` as the trees use it: out of 2^32, rounded down.
    pub fn duty_cap(&self) -> u64 {
        (self.duty_cap_percent / 100.0 * 2f64.powi(32)) as u64
    }

    pub(crate) fn check(&self) -> Result<(), BadSettings> {
        let require = |holds: bool, rule| holds.then_some(()).ok_or(BadSettings::Range(rule));
        require(self.fanout > 0, "fanout must be at least 1")?;
        require(self.sets_per_tree > 0, "sets_per_tree must be at least 1")?;
        require((1..=100).contains(&self.link_cap_percent), "link_cap_percent must be 1 to 100")?;
        require((0.0..=100.0).contains(&self.duty_cap_percent), "duty_cap_percent must be 0 to 100")
    }
}
