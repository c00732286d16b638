//! The benchmark's results, as JSON and as a table that shows each target.

use std::fmt;

use serde::Serialize;

use super::{Floor, Trial};

/// The trials of one node, and that node's floor.
#[derive(Clone, Debug, Serialize)]
pub struct Role {
    /// The trial in which the node receives, relays and stores blocks.
    pub plain: Trial,
    /// The same trial, while peers also ask the node for repair.
    pub serving: Trial,
    /// The floor of the plain trial.
    pub floor: Floor,
}

/// The benchmark's result. CPU times are user plus system time, in milliseconds for each block.
#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    /// The CPU time of the node of median stake.
    pub median_node_ms: f64,
    /// That node's floor.
    pub median_floor_ms: f64,
    /// The CPU time of the node with the most stake.
    pub top_node_ms: f64,
    /// That node's floor.
    pub top_floor_ms: f64,
    /// The CPU time that a leader spends on coding and signing.
    pub leader_ms: f64,
    /// The CPU time that the median node spends on computing relay trees.
    pub tree_ms: f64,
    /// The same figure in a cluster of 10,000 validators.
    pub tree_ms_at_10000: f64,
    /// The time from a shred's arrival until it is relayed: the worst p99 of the four trials.
    pub relay_p99_ms: f64,
    /// The time from the last needed packet to `Complete`: the worst p99 of the four trials.
    pub complete_p99_ms: f64,
    /// The highest block rate that the median node kept up with, or `None` if it kept up with none.
    pub sustained_mb_s: Option<f64>,
    /// Whether, in all four trials, the node completed and acknowledged every block, and relayed
    /// exactly what it owed.
    pub right: bool,
    /// The details for the node of median stake.
    pub median: Role,
    /// The details for the node with the most stake.
    pub top: Role,
}

impl Figures {
    pub(super) fn new(
        median: Role,
        top: Role,
        leader_ms: f64,
        [tree_ms, tree_ms_at_10000]: [f64; 2],
        sustained_mb_s: Option<f64>,
    ) -> Self {
        let trials = [&median.plain, &median.serving, &top.plain, &top.serving];
        let worst = |figure: fn(&Trial) -> f64| trials.map(figure).into_iter().fold(0.0, f64::max);
        Self {
            median_node_ms: median.plain.cpu_ms,
            median_floor_ms: median.floor.total_ms(),
            top_node_ms: top.plain.cpu_ms,
            top_floor_ms: top.floor.total_ms(),
            leader_ms,
            tree_ms,
            tree_ms_at_10000,
            relay_p99_ms: worst(|trial| trial.relay_ms.p99),
            complete_p99_ms: worst(|trial| trial.complete_ms.p99),
            sustained_mb_s,
            right: trials.iter().all(|trial| trial.is_right()),
            median,
            top,
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [
            ("node of median stake, CPU", self.median_node_ms, 1.4 * self.median_floor_ms),
            ("node of largest stake, CPU", self.top_node_ms, 1.4 * self.top_floor_ms),
            ("leader's coding and signing, CPU", self.leader_ms, 15.0),
            ("relay trees, CPU", self.tree_ms, 3.0),
            ("relay trees among 10,000 nodes, CPU", self.tree_ms_at_10000, 2.0 * self.tree_ms),
            ("packet in to packet out, p99", self.relay_p99_ms, 3.0),
            ("last needed packet to Complete, p99", self.complete_p99_ms, 15.0),
        ];
        let verdict = |met| if met { "met" } else { "MISSED" };
        writeln!(f, "{:<38}{:>9}{:>9}", "for each 8 MB block", "ms", "target")?;
        for (name, ms, target) in rows {
            writeln!(f, "{name:<38}{ms:>9.2}{target:>9.2}  {}", verdict(ms <= target))?;
        }
        if let Some(rate) = self.sustained_mb_s {
            let name = "highest block rate, MB/s";
            writeln!(f, "{name:<38}{rate:>9.0}{:>9}  {}", 80, verdict(rate >= 80.0))?;
        }
        write!(f, "\nmedian stake: {}\nlargest stake: {}", self.median, self.top)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { plain, serving, floor } = self;
        let (total, ratio) = (floor.total_ms(), plain.cpu_ms / floor.total_ms());
        writeln!(
            f,
            "{} packets in and {} out for each block ({:.2} and {:.2} copies of it), {:.0} MB of memory, \
             {ratio:.2} times the floor",
            plain.packets_in,
            plain.packets_out,
            plain.copies_in,
            plain.copies_out,
            plain.max_rss_mb
        )?;
        writeln!(
            f,
            "  floor (unavoidable CPU) {total:.1} ms = receive {:.1} + send {:.1} + coding {:.1} + hashing {:.1} \
             + signatures {:.1} + write {:.1}",
            floor.receive_ms,
            floor.send_ms,
            floor.coding_ms,
            floor.hashing_ms,
            floor.signatures_ms,
            floor.write_ms
        )?;
        for trial in [plain, serving].into_iter().filter(|trial| !trial.is_right()) {
            let Trial { failed_blocks, misacknowledged_blocks, unrelayed, wrong_packets, .. } =
                trial;
            writeln!(
                f,
                "  FAILED: {failed_blocks} blocks late or wrong, {misacknowledged_blocks} wrongly \
                 acknowledged, {unrelayed} shreds not relayed, {wrong_packets} packets sent in error"
            )?;
        }
        Ok(())
    }
}
