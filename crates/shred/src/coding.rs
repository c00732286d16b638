//! The coding rule, which fixes how many data and recovery shreds each set has.

use serde::{Deserialize, Serialize};

/// The size of a shred's payload, which holds block bytes or parity.
pub const PAYLOAD_BYTES: usize = 1024;

/// The most shreds in a set, data and recovery together.
pub const MAX_SHREDS: usize = 256;

/// The number of recovery shreds that the shortest sets get. A short set needs a far higher ratio
/// than a full one, because random loss averages out over 256 shreds but not over 2.
const LEAST_RECOVERY: usize = 20;

/// A shred's payload.
pub type Payload = [u8; PAYLOAD_BYTES];

/// How many data and recovery shreds a set has: at least 1 of each, and at most [`MAX_SHREDS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    data: u8,
    recovery: u8,
}

impl Shape {
    /// The shape with these counts; `None` if they are out of range.
    pub fn new(data: usize, recovery: usize) -> Option<Self> {
        let possible = data > 0 && recovery > 0 && data.checked_add(recovery)? <= MAX_SHREDS;
        possible.then_some(Self { data: data as u8, recovery: recovery as u8 })
    }

    /// The number of data shreds, which is also how many shreds of any kind rebuild the set.
    pub fn data(self) -> usize {
        self.data.into()
    }

    /// The number of recovery shreds. They are numbered after the data shreds.
    pub fn recovery(self) -> usize {
        self.recovery.into()
    }

    /// The number of shreds.
    pub fn total(self) -> usize {
        self.data() + self.recovery()
    }

    /// Every shred's index.
    pub fn indices(self) -> impl DoubleEndedIterator<Item = u8> {
        0..=(self.total() - 1) as u8
    }

    /// How many of the code's points are set aside for the rarer kind of shred. The other kind's come after them.
    pub(crate) fn chunk(self) -> usize {
        self.data().min(self.recovery()).next_power_of_two()
    }

    /// The point at which the code's polynomials give the payload at `index`.
    pub(crate) fn point(self, index: u8) -> usize {
        let is_data = index < self.data;
        let offset = usize::from(if is_data { index } else { index - self.data });
        if is_data == (self.data <= self.recovery) { offset } else { self.chunk() + offset }
    }
}

/// The shape of a full set, from which the shape of a block's shorter last set is derived. It is
/// written as `"128:128"`, with the data shreds first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CodingRule(Shape);

/// The text or the counts are not a valid coding rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a coding rule is DATA:RECOVERY, each at least 1 and together at most {MAX_SHREDS}")]
pub struct BadRule;

impl CodingRule {
    /// The rule whose full sets have these counts.
    pub fn new(data: usize, recovery: usize) -> Result<Self, BadRule> {
        Shape::new(data, recovery).map(Self).ok_or(BadRule)
    }

    /// The shape of every set but a block's last.
    pub fn full(self) -> Shape {
        self.0
    }

    /// The number of block bytes in a full set. A block's last set always has fewer, and may have
    /// none.
    pub fn set_bytes(self) -> usize {
        self.0.data() * PAYLOAD_BYTES
    }

    /// The number of sets in a block of `len` bytes.
    pub fn sets(self, len: usize) -> usize {
        len / self.set_bytes() + 1
    }

    /// The shape of a set that holds `len` bytes.
    pub fn shape(self, len: usize) -> Shape {
        let (full_data, full_recovery) = (self.0.data(), self.0.recovery());
        let data = len.div_ceil(PAYLOAD_BYTES).clamp(1, full_data);
        let least = LEAST_RECOVERY.min(full_recovery);
        let recovery = least + ((full_recovery - least) * data).div_ceil(full_data);
        Shape { data: data as u8, recovery: recovery as u8 }
    }
}

impl Default for CodingRule {
    fn default() -> Self {
        Self(Shape { data: 128, recovery: 128 })
    }
}

impl std::fmt::Display for CodingRule {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}:{}", self.0.data, self.0.recovery)
    }
}

impl std::str::FromStr for CodingRule {
    type Err = BadRule;

    fn from_str(text: &str) -> Result<Self, BadRule> {
        let (data, recovery) = text.split_once(':').ok_or(BadRule)?;
        Self::new(data.parse().or(Err(BadRule))?, recovery.parse().or(Err(BadRule))?)
    }
}

impl TryFrom<String> for CodingRule {
    type Error = BadRule;

    fn try_from(text: String) -> Result<Self, BadRule> {
        text.parse()
    }
}

impl From<CodingRule> for String {
    fn from(rule: CodingRule) -> String {
        rule.to_string()
    }
}
