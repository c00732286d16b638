//! The summary of a *sweep*: several scenarios, each run on many seeds.

use std::fmt::{Display, Formatter, Result};

use serde::Serialize;

use crate::report::{BlockReport, Concern, Report};

/// How many late slots of one run the summary lists.
const LISTED_SLOTS: usize = 12;

/// A row for each scenario. Its `Display` is a table, followed by the runs that were late or failed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sweep {
    /// The scenarios, in the order in which they were given.
    pub rows: Vec<Row>,
}

/// One scenario's runs. The waits are from the last byte. A mean is over the runs, and is `None` if
/// any run lacks the figure, as when a percentile falls on a pair that never completed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Row {
    /// The scenario's name.
    pub name: String,
    /// Blocks before this slot count neither as late nor as a run's worst block.
    pub from_slot: u64,
    /// The seeds on which the run exits with 1.
    pub failed_seeds: Vec<u64>,
    /// The seeds with a [late](BlockReport::is_late) block.
    pub late_seeds: Vec<u64>,
    /// How many blocks were within the bounds of the timeliness promise, in all runs.
    pub judged_blocks: usize,
    /// The mean of the runs' median waits.
    pub mean_p50_ms: Option<f64>,
    /// The mean of the runs' 99th percentiles.
    pub mean_p99_ms: Option<f64>,
    /// The highest of the runs' 99th percentiles.
    pub worst_p99_ms: Option<f64>,
    /// `mean_p99_ms`, divided by the same mean for one direct packet.
    pub p99_over_direct: Option<f64>,
    /// `mean_p99_ms`, divided by the same mean for [the floor](Report::floor_ms).
    pub p99_over_floor: Option<f64>,
    /// The mean of the 99th percentile of each run's slowest block.
    pub mean_worst_block_p99_ms: Option<f64>,
    /// The same for each run's slowest lane.
    pub mean_worst_lane_p99_ms: Option<f64>,
    /// The same for each run's slowest region.
    pub mean_worst_region_p99_ms: Option<f64>,
    /// The mean of the control packets that a live node sent in a second.
    pub control_packets_per_second: Option<f64>,
    /// The mean of the bytes sent to a live node for each byte of block.
    pub wire_bytes_per_block_byte: Option<f64>,
    /// The share of all pairs that the first wave alone did not complete.
    pub later_wave_share: Option<f64>,
    /// How many pairs needed repair, in all runs.
    pub repaired: usize,
    /// The report of each run, in order of seed.
    pub runs: Vec<Report>,
}

impl Row {
    /// Sums up the runs of the scenario `name`.
    pub fn new(name: String, mut runs: Vec<Report>, from_slot: u64) -> Self {
        runs.sort_by_key(|run| run.seed);
        let seeds = |chosen: &dyn Fn(&Report) -> bool| {
            runs.iter().filter(|run| chosen(run)).map(|run| run.seed).collect()
        };
        let total = |count: fn(&Report) -> usize| runs.iter().map(count).sum::<usize>();
        let mean = |figure: &dyn Fn(&Report) -> Option<f64>| {
            ratio(runs.iter().map(figure).sum(), Some(runs.len() as f64))
        };
        let mean_p99_ms = mean(&|run| run.after_last_byte_ms.p99);
        let worst_block = |run: &Report| highest(blocks_from(run, from_slot).map(|it| it.p99_ms));
        Self {
            name,
            from_slot,
            failed_seeds: seeds(&|run| !run.passed()),
            late_seeds: seeds(&|run| blocks_from(run, from_slot).any(BlockReport::is_late)),
            judged_blocks: total(|run| run.judged_blocks),
            mean_p50_ms: mean(&|run| run.after_last_byte_ms.p50),
            mean_p99_ms,
            worst_p99_ms: highest(runs.iter().map(|run| run.after_last_byte_ms.p99)),
            p99_over_direct: ratio(mean_p99_ms, mean(&|run| run.direct_ms.p99)),
            p99_over_floor: ratio(mean_p99_ms, mean(&|run| run.floor_ms.p99)),
            mean_worst_block_p99_ms: mean(&worst_block),
            mean_worst_lane_p99_ms: mean(&|run| run.worst_lane.as_ref()?.after_last_byte_ms.p99),
            mean_worst_region_p99_ms: mean(&|run| {
                run.worst_region.as_ref()?.after_last_byte_ms.p99
            }),
            control_packets_per_second: mean(&|run| {
                Some(run.costs.control_packets_per_second.mean)
            }),
            wire_bytes_per_block_byte: mean(&|run| run.costs.wire_bytes_per_block_byte),
            later_wave_share: ratio(
                Some(total(|run| run.later_wave_pairs) as f64),
                Some(total(|run| run.pairs) as f64),
            ),
            repaired: total(|run| run.repaired),
            runs,
        }
    }

    /// Whether every run passed, and none had a late block.
    pub fn is_clean(&self) -> bool {
        self.failed_seeds.is_empty() && self.late_seeds.is_empty()
    }

    /// The row's cells, each with the heading of its column.
    fn cells(&self) -> [(&'static str, String); 16] {
        let show = |figure: Option<f64>, decimals: usize| {
            figure.map_or("-".into(), |value| format!("{value:.decimals$}"))
        };
        [
            ("runs", self.runs.len().to_string()),
            ("failed", self.failed_seeds.len().to_string()),
            ("judged", self.judged_blocks.to_string()),
            ("late", self.late_seeds.len().to_string()),
            ("p50", show(self.mean_p50_ms, 0)),
            ("p99", show(self.mean_p99_ms, 0)),
            ("max p99", show(self.worst_p99_ms, 0)),
            ("/direct", show(self.p99_over_direct, 2)),
            ("/floor", show(self.p99_over_floor, 2)),
            ("worst block", show(self.mean_worst_block_p99_ms, 0)),
            ("worst lane", show(self.mean_worst_lane_p99_ms, 0)),
            ("worst region", show(self.mean_worst_region_p99_ms, 0)),
            ("wire", show(self.wire_bytes_per_block_byte, 2)),
            ("control", show(self.control_packets_per_second, 0)),
            ("later %", show(self.later_wave_share.map(|share| share * 100.0), 1)),
            ("repaired", self.repaired.to_string()),
        ]
    }

    /// Writes a line if the run had late blocks, and another if it failed.
    fn write_troubles(&self, run: &Report, f: &mut Formatter<'_>) -> Result {
        let (name, seed) = (&self.name, run.seed);
        let late = Vec::from_iter(blocks_from(run, self.from_slot).filter(|it| it.is_late()));
        if !late.is_empty() {
            write!(f, "\n{name}, seed {seed}: late in slots")?;
        }
        for BlockReport { slot, lane, .. } in late.iter().take(LISTED_SLOTS) {
            if run.lanes > 1 { write!(f, " {slot}.{lane}") } else { write!(f, " {slot}") }?;
        }
        if late.len() > LISTED_SLOTS {
            write!(f, " and {} more", late.len() - LISTED_SLOTS)?;
        }
        match run.findings.iter().find(|finding| finding.concern != Concern::Note) {
            Some(first) => {
                write!(f, "\n{name}, seed {seed}: FAILED {}: {first}", first.concern.name())
            }
            None if !run.passed() => {
                write!(f, "\n{name}, seed {seed}: FAILED: nothing was measured")
            }
            None => Ok(()),
        }
    }
}

impl Display for Sweep {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Some(first) = self.rows.first() else { return Ok(()) };
        let headings = ("scenario", first.cells().map(|(heading, _)| heading.to_owned()));
        let rows = self.rows.iter().map(|row| (&*row.name, row.cells().map(|(_, cell)| cell)));
        let lines = Vec::from_iter([headings].into_iter().chain(rows));
        let name_width = lines.iter().map(|(name, _)| name.len()).fold(0, usize::max);
        for (name, cells) in &lines {
            write!(f, "{name:<name_width$}")?;
            for (column, cell) in cells.iter().enumerate() {
                let width = lines.iter().map(|(_, cells)| cells[column].len()).fold(0, usize::max);
                write!(f, "  {cell:>width$}")?;
            }
            writeln!(f)?;
        }
        for row in &self.rows {
            row.runs.iter().try_for_each(|run| row.write_troubles(run, f))?;
        }
        Ok(())
    }
}

fn blocks_from(run: &Report, first: u64) -> impl Iterator<Item = &BlockReport> {
    run.per_block.iter().filter(move |block| block.height >= first)
}

/// The highest wait, or `None` if there is none, or if one never ended.
fn highest(waits: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    waits.reduce(|a, b| Some(a?.max(b?)))?
}

fn ratio(numerator: Option<f64>, denominator: Option<f64>) -> Option<f64> {
    Some(numerator? / denominator?).filter(|ratio| ratio.is_finite())
}
