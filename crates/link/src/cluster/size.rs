//! A number of bytes, as people write one in any file or argument.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::cluster::written::number_as_text;

/// A number of bytes, written as `8000000` or `"8MB"`. `kB` to `TB` are decimal; `KiB` to `TiB` are binary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size(pub u64);

const UNITS: [(&str, u64); 10] = [
    ("", 1),
    ("B", 1),
    ("kB", 1_000),
    ("MB", 1_000_000),
    ("GB", 1_000_000_000),
    ("TB", 1_000_000_000_000),
    ("KiB", 1 << 10),
    ("MiB", 1 << 20),
    ("GiB", 1 << 30),
    ("TiB", 1 << 40),
];

impl Size {
    /// For `#[serde(deserialize_with)]` on a `usize`, or an optional one.
    pub fn as_usize<'de, D: Deserializer<'de>, T: From<usize>>(from: D) -> Result<T, D::Error> {
        usize::try_from(Self::deserialize(from)?.0).map(T::from).map_err(de::Error::custom)
    }

    fn parse(text: &str) -> Option<Self> {
        let number = text.trim_end_matches(char::is_alphabetic);
        let unit = &text[number.len()..];
        let &(_, scale) = UNITS.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit))?;
        // In `250.000` the point may be meant to group the digits.
        let is_clear = scale > 1 || !number.contains('.');
        let bytes = number.trim().parse::<f64>().ok()? * scale as f64;
        (is_clear && (0.0..u64::MAX as f64).contains(&bytes)).then(|| Self(bytes.round() as u64))
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::parse(text.trim())
            .ok_or_else(|| format!("`{text}` is not a size such as 250000, 50kB, 8MB or 1GiB"))
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (scale, unit) = [(1_000_000, "MB"), (1_000, "kB")]
            .into_iter()
            .find(|&(scale, _)| self.0 > 0 && self.0.is_multiple_of(scale))
            .unwrap_or((1, "B"));
        f.pad(&format!("{}{unit}", self.0 / scale))
    }
}

impl Serialize for Size {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        number_as_text(from)?.parse().map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_size_is_a_number_or_a_text_with_a_unit() {
        let read = |text: &str| text.parse::<toml::Value>().unwrap().try_into::<Size>().ok();
        for text in ["8_000_000", "8e6", "'8MB'", "'8 mb'", "'0.008GB'", "'8000000'"] {
            assert_eq!(read(text), Some(Size(8_000_000)), "{text}");
        }
        assert_eq!(read("'2TiB'"), Some(Size(2 << 40)));
        for text in ["-1", "1.5", "inf", "'250.000'", "'8,5MB'", "'8M'", "'MB'", "true"] {
            assert_eq!(read(text), None, "{text}");
        }
    }
}
