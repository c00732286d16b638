//! The figures of one lane, or of one region.

use serde::Serialize;

use super::Percentiles;

/// The [`Report`](super::Report)'s figures of the same names, over the pairs of one lane's blocks or of
/// one region's nodes.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[expect(missing_docs, reason = "the report explains the figures")]
pub struct Group {
    /// The lane's number, or the region's name.
    pub name: String,
    pub pairs: usize,
    pub after_last_byte_ms: Percentiles,
    pub after_last_shred_ms: Percentiles,
    pub connected_ms: Percentiles,
    pub direct_ms: Percentiles,
    pub floor_ms: Percentiles,
    pub next_leader_ms: Percentiles,
    pub next_leader_direct_ms: Percentiles,
    /// The share of the pairs that were on time.
    pub on_time: f64,
    pub within_1s_share: f64,
}

impl Group {
    /// The one of `groups` with the highest p99 of `figure`. A wait that never ended is the highest.
    pub(crate) fn worst<'a>(
        groups: impl IntoIterator<Item = &'a Self>,
        figure: impl Fn(&Self) -> Percentiles,
    ) -> Option<&'a Self> {
        let p99 = |group| figure(group).p99.unwrap_or(f64::INFINITY);
        groups.into_iter().max_by(|a, b| p99(a).total_cmp(&p99(b)))
    }
}
