//! The lab's clock: true time, which no node sees, since each node's own clock may be skewed.

/// Microseconds since genesis, or a span of them. Nodes start before genesis, at negative times.
pub type Micros = i64;

/// One millisecond.
pub const MILLI: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;
/// Later than the end of any run, with room left to add to it.
pub const NEVER: Micros = Micros::MAX / 4;

/// Milliseconds, as scenarios give them, in microseconds.
pub fn from_ms(ms: f64) -> Micros {
    (ms * MILLI as f64).round() as Micros
}

/// Microseconds in milliseconds, as reports give them.
pub fn to_ms(micros: Micros) -> f64 {
    micros as f64 / MILLI as f64
}

/// The time from `from` up to, but not including, `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Span {
    /// The first instant.
    pub from: Micros,
    /// The first instant after it, or [`NEVER`].
    pub until: Micros,
}

impl Span {
    /// The span between two instants.
    pub fn new(from: Micros, until: Micros) -> Self {
        Self { from, until }
    }

    /// Whether `at` lies within it.
    pub fn contains(self, at: Micros) -> bool {
        self.from <= at && at < self.until
    }

    /// Whether the two share an instant.
    pub fn overlaps(self, other: Self) -> bool {
        self.from < other.until && other.from < self.until
    }
}
