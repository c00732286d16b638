//! Time in an experiment. This is *true time*, which no node sees, because each node's own clock
//! may be skewed.

/// Microseconds since genesis, or a duration in microseconds. Nodes start before genesis, at
/// negative times.
pub type Micros = i64;

/// One millisecond.
pub const MILLI: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;
/// A time later than the end of any run. It is small enough that adding to it does not overflow.
pub const NEVER: Micros = Micros::MAX / 4;

/// Converts milliseconds, which scenarios use, to microseconds.
pub fn from_ms(ms: f64) -> Micros {
    (ms * MILLI as f64).round() as Micros
}

/// Converts microseconds to milliseconds, which reports use.
pub fn to_ms(micros: Micros) -> f64 {
    micros as f64 / MILLI as f64
}

/// The time from `from` up to, but not including, `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Span {
    /// The first instant.
    pub from: Micros,
    /// The first instant after the span, or [`NEVER`].
    pub until: Micros,
}

impl Span {
    /// The span between two instants.
    pub fn new(from: Micros, until: Micros) -> Self {
        Self { from, until }
    }

    /// Whether `at` lies within the span.
    pub fn contains(self, at: Micros) -> bool {
        self.from <= at && at < self.until
    }

    /// Whether the two spans share an instant.
    pub fn overlaps(self, other: Self) -> bool {
        self.from < other.until && other.from < self.until
    }
}
