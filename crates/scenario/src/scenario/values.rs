//! The values that a scenario writes as short strings, such as `"8MB"` and `"zipf:1.2"`.
//!
//! Each type's `Display` prints text that its `FromStr` reads back.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

pub use kestrel_protocol::Size;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::time::{self, Micros};

/// Makes serde read and write a type through its `FromStr` and `Display`.
macro_rules! serde_as_text {
    ($($name:ty),*) => {$(
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
            }
        }
    )*};
}

serde_as_text!(Stake, Latency, Region, Pick);

/// Parses a number followed by one of `units`, and returns it in the smallest unit.
fn quantity(text: &str, units: &[(&str, f64)]) -> Option<f64> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let (_, scale) = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit))?;
    let number: f64 = number.trim().parse().ok()?;
    (number >= 0.0).then_some((number * scale).round())
}

/// One size, or a list to draw from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Sizes(pub Vec<Size>);

impl<'de> Deserialize<'de> for Sizes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let sizes = match toml::Value::deserialize(deserializer)? {
            toml::Value::Array(many) => many,
            one => vec![one],
        };
        let sizes: Result<_, _> = sizes.into_iter().map(Size::deserialize).collect();
        sizes.map(Self).map_err(|error| de::Error::custom(error.message()))
    }
}

/// How stake is spread over the nodes.
#[derive(Clone, Debug, PartialEq)]
pub enum Stake {
    /// Stake is spread like a large public ledger's: a tenth of the nodes hold 69%.
    Mainnet,
    /// Every node has the same stake.
    Equal,
    /// The `k`th node's stake is proportional to `1 / k^exponent`.
    Zipf(f64),
    /// Stakes come from a CSV file with the column `stake`, and optionally `city` and `region`.
    File(PathBuf),
}

impl FromStr for Stake {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':') {
            None if text == "mainnet" => Ok(Self::Mainnet),
            None if text == "equal" => Ok(Self::Equal),
            Some(("file", path)) => Ok(Self::File(path.into())),
            Some(("zipf", exponent)) => match exponent.parse() {
                Ok(exponent @ 0.0..=10.0) => Ok(Self::Zipf(exponent)),
                _ => Err(format!("the exponent in `{text}` must be a number from 0 to 10")),
            },
            _ => Err(format!("`{text}` is not mainnet, equal, zipf:EXPONENT or file:PATH")),
        }
    }
}

impl fmt::Display for Stake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mainnet => f.write_str("mainnet"),
            Self::Equal => f.write_str("equal"),
            Self::Zipf(exponent) => write!(f, "zipf:{exponent}"),
            Self::File(path) => write!(f, "file:{}", path.display()),
        }
    }
}

/// How long a packet takes from one node to another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Latency {
    /// The time depends on the distance between the nodes' cities.
    World,
    /// Times come from a CSV file with the columns `from`, `to` and `rtt_ms`.
    File(PathBuf),
    /// The one-way time is the same between any two nodes.
    Fixed(Micros),
}

impl FromStr for Latency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':') {
            None if text == "world" => Ok(Self::World),
            Some(("file", path)) => Ok(Self::File(path.into())),
            _ => match quantity(text, &[("us", 1.0), ("ms", 1e3), ("s", 1e6)]) {
                Some(micros @ ..=60e6) => Ok(Self::Fixed(micros as Micros)),
                _ => Err(format!("`{text}` is not world, file:PATH or a time such as 40ms")),
            },
        }
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::World => f.write_str("world"),
            Self::File(path) => write!(f, "file:{}", path.display()),
            Self::Fixed(micros) => write!(f, "{}ms", time::to_ms(*micros)),
        }
    }
}

/// A part of the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Region {
    Europe,
    NorthAmerica,
    Asia,
    SouthAmerica,
    Africa,
}

impl Region {
    /// Every region.
    pub const ALL: [Self; 5] =
        [Self::Europe, Self::NorthAmerica, Self::Asia, Self::SouthAmerica, Self::Africa];
    const NAMES: [&str; 5] = ["europe", "north-america", "asia", "south-america", "africa"];
}

impl FromStr for Region {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let written = text.to_lowercase().replace([' ', '_'], "-");
        let index = Self::NAMES.iter().position(|&name| name == written);
        let unknown = || format!("`{text}` is not one of the regions {}", Self::NAMES.join(", "));
        index.map(|index| Self::ALL[index]).ok_or_else(unknown)
    }
}

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(Self::NAMES[*self as usize])
    }
}

/// Which nodes a fault chooses from, and in what order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Pick {
    /// Any nodes, in random order.
    #[default]
    Random,
    /// The nodes with most stake first.
    TopStake,
    /// The nodes that are nearest to the leaders first, by the mean distance to all stake.
    Nearest,
    /// Whoever leads the slot in which the fault begins.
    Leader,
    /// The keys of the attacker that `validators.sybils` describes.
    Sybils,
    /// Followers, in random order.
    Followers,
    /// The followers that those of a lower tier name as upstreams, in random order.
    Feeders,
    /// The nodes in one region.
    Region(Region),
    /// These nodes. Node 0 has most stake.
    Nodes(Vec<usize>),
    /// The nodes of these hosts.
    Hosts(Vec<usize>),
}

impl FromStr for Pick {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let list = |text: &str| {
            indices(text).ok_or_else(|| format!("`{text}` is not a list such as 0,3,7-9"))
        };
        match text.split_once(':') {
            None if text == "random" => Ok(Self::Random),
            None if text == "top-stake" => Ok(Self::TopStake),
            None if text == "nearest" => Ok(Self::Nearest),
            None if text == "leader" => Ok(Self::Leader),
            None if text == "sybils" => Ok(Self::Sybils),
            None if text == "followers" => Ok(Self::Followers),
            None if text == "feeders" => Ok(Self::Feeders),
            Some(("region", name)) => name.parse().map(Self::Region),
            Some(("nodes", text)) => list(text).map(Self::Nodes),
            Some(("hosts", text)) => list(text).map(Self::Hosts),
            _ => Err(format!(
                "`{text}` is not random, top-stake, nearest, leader, sybils, followers, feeders, region:NAME, nodes:LIST or hosts:LIST"
            )),
        }
    }
}

fn indices(list: &str) -> Option<Vec<usize>> {
    let mut all = Vec::new();
    for item in list.split(',') {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let (first, last): (u16, u16) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
        all.extend((first <= last).then_some(first..=last)?.map(usize::from));
    }
    Some(all)
}

impl fmt::Display for Pick {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |all: &[usize]| all.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
        match self {
            Self::Random => f.write_str("random"),
            Self::TopStake => f.write_str("top-stake"),
            Self::Nearest => f.write_str("nearest"),
            Self::Leader => f.write_str("leader"),
            Self::Sybils => f.write_str("sybils"),
            Self::Followers => f.write_str("followers"),
            Self::Feeders => f.write_str("feeders"),
            Self::Region(region) => write!(f, "region:{region}"),
            Self::Nodes(nodes) => write!(f, "nodes:{}", list(nodes)),
            Self::Hosts(hosts) => write!(f, "hosts:{}", list(hosts)),
        }
    }
}
