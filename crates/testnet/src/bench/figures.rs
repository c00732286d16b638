//! The benchmark's results, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::{Floor, Leading, Search, Trial};

/// The counters that may explain a failed trial have one of these in their names.
const LOSSES: [&str; 7] = ["drops", "full", "unrelayed", "unstored", "budget", "late", "repair"];

/// The trials of one node, and that node's floor.
#[derive(Clone, Debug, Serialize)]
pub struct Role {
    /// The trial in which the node receives, relays and stores blocks.
    pub plain: Trial,
    /// The same trial where every packet arrives by itself, at the node and at its peers.
    pub without_gro: Trial,
    /// The plain trial, while peers also ask the node for repair.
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
    /// The CPU time of a node that leads, from taking the block through gRPC to sending and storing it.
    pub leader_ms: f64,
    /// The CPU time that the median node spends on computing relay trees.
    pub tree_ms: f64,
    /// The same figure in a cluster of 10,000 validators.
    pub tree_ms_at_10000: f64,
    /// The time from a shred's arrival until it is relayed: the worst p99 of the six trials.
    pub relay_p99_ms: f64,
    /// The time from the last needed packet to `Complete`: the worst p99 of the six trials.
    pub complete_p99_ms: f64,
    /// The search for the highest rate.
    #[serde(flatten)]
    pub search: Search,
    /// Whether, in every trial but those of that search, the node did all its work and nothing else.
    pub right: bool,
    /// The details for the node of median stake.
    pub median: Role,
    /// The details for the node with the most stake.
    pub top: Role,
    /// The details for the leader.
    pub leader: Leading,
    /// The same where every packet arrives by itself.
    pub leader_without_gro: Leading,
}

impl Figures {
    pub(super) fn new(
        [median, top]: [Role; 2],
        [leader, leader_without_gro]: [Leading; 2],
        [tree_ms, tree_ms_at_10000]: [f64; 2],
        search: Search,
    ) -> Self {
        let trials = [&median, &top].map(|it| [&it.plain, &it.without_gro, &it.serving]).concat();
        let worst =
            |figure: fn(&Trial) -> f64| trials.iter().copied().map(figure).fold(0.0, f64::max);
        Self {
            median_node_ms: median.plain.cpu_ms,
            median_floor_ms: median.floor.total_ms(),
            top_node_ms: top.plain.cpu_ms,
            top_floor_ms: top.floor.total_ms(),
            leader_ms: leader.cpu_ms,
            tree_ms,
            tree_ms_at_10000,
            relay_p99_ms: worst(|trial| trial.relay_ms.p99),
            complete_p99_ms: worst(|trial| trial.complete_ms.p99),
            search,
            right: trials.iter().all(|trial| trial.is_right())
                && leader.is_right()
                && leader_without_gro.is_right(),
            median,
            top,
            leader,
            leader_without_gro,
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { median, top, leader, leader_without_gro, search, .. } = self;
        writeln!(f, "median stake\n{median}\nlargest stake\n{top}\nleader\n{leader}")?;
        if !leader_without_gro.is_right() {
            writeln!(f, "leader without GRO\n{leader_without_gro}")?;
        }
        if !search.rate_trials.is_empty() {
            writeln!(f, "{search}")?;
        }
        writeln!(
            f,
            "{:<24}{:>10}{:>10}{:>10}",
            "CPU ms for each block", "with GRO", "without", "floor"
        )?;
        for (name, Role { plain, without_gro, floor, .. }) in
            [("median stake", median), ("largest stake", top)]
        {
            writeln!(
                f,
                "{name:<24}{:>10.2}{:>10.2}{:>10.2}",
                plain.cpu_ms,
                without_gro.cpu_ms,
                floor.total_ms()
            )?;
        }
        writeln!(f, "{:<24}{:>10.2}{:>10.2}", "leader", leader.cpu_ms, leader_without_gro.cpu_ms)?;
        writeln!(f, "{:<24}{:>10.2}", "relay trees", self.tree_ms)?;
        writeln!(f, "{:<24}{:>10.2}", "the same among 10,000", self.tree_ms_at_10000)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Floor { receive_ms, send_ms, coding_ms, hashing_ms, signatures_ms, write_ms } =
            self.floor;
        writeln!(
            f,
            "{}  floor: {:.1} ms = receive {receive_ms:.1} + send {send_ms:.1} + coding {coding_ms:.1} + hashing \
             {hashing_ms:.1} + signatures {signatures_ms:.1} + write {write_ms:.1}",
            self.plain,
            self.floor.total_ms()
        )?;
        let others = [("without GRO", &self.without_gro), ("while serving repair", &self.serving)];
        let mut failed = others.into_iter().filter(|(_, trial)| !trial.is_right());
        failed.try_for_each(|(name, trial)| write!(f, "the same {name}\n{trial}"))
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { mb_s, seconds, blocks, max_rss_mb, packets_in, packets_out, .. } = self;
        let cores = self.cpu_ms * *blocks as f64 / 1e3 / seconds;
        let kilobytes = self.block_bytes as f64 / 1e3;
        let reading = if self.includes_reading { ", while a client reads every block" } else { "" };
        writeln!(
            f,
            "  {mb_s:.0} MB/s in blocks of {kilobytes} kB for {seconds:.1} s{reading}: {cores:.2} cores, {max_rss_mb:.0} MB of memory"
        )?;
        write_by_thread(f, "CPU ms", self.cpu_ms, &self.threads_ms)?;
        write_by_thread(f, "sleeps", self.threads_sleeps.values().sum(), &self.threads_sleeps)?;
        writeln!(f, "  syncs for each block: {:.2}", self.syncs)?;
        writeln!(
            f,
            "  packets for each block: {packets_in} in ({:.2} copies, runs of {:.1}), {packets_out} out ({:.2} copies, runs of {:.1})",
            self.copies_in, self.run_in, self.copies_out, self.run_out
        )?;
        writeln!(f, "  packet in to packet out: {}", self.relay_ms)?;
        writeln!(f, "  last needed packet to Complete: {}", self.complete_ms)?;
        if self.includes_reading {
            writeln!(f, "  Complete to read back: {}", self.read_ms)?;
        }
        if !self.is_right() {
            let Self { late_blocks, misacknowledged_blocks, unrelayed, wrong_packets, .. } = self;
            let misread = self.failed_blocks - late_blocks;
            writeln!(
                f,
                "  FAILED: of {blocks} blocks, {late_blocks} late, {misread} not read back and {misacknowledged_blocks} \
                 wrongly acknowledged; {unrelayed} shreds not relayed, {wrong_packets} packets sent in error"
            )?;
            let losses =
                self.counters.iter().filter(|(name, _)| LOSSES.iter().any(|it| name.contains(it)));
            let losses = Vec::from_iter(losses.map(|(name, count)| format!("{name} {count}")));
            writeln!(f, "  the node counted: {}", losses.join(", "))?;
        }
        if let Some(misread) = &self.first_misread {
            writeln!(f, "  the first block not read back: {misread}")?;
        }
        if let Some(seconds) = self.first_fault_seconds {
            writeln!(f, "  the first of those came after {seconds:.1} s")?;
        }
        if self.benchmark_was_late {
            writeln!(
                f,
                "  THE BENCHMARK WAS LATE: by {:.0} ms in sending and {:.0} ms in reading (p99). It needs more cores, or quieter ones",
                self.generator_lag_p99_ms, self.peers_lag_p99_ms
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Leading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            shreds_out, maps_out, messages_out, run_out, failed_blocks, wrong_packets, ..
        } = self;
        write_by_thread(f, "CPU ms", self.cpu_ms, &self.threads_ms)?;
        writeln!(
            f,
            "  packets for each block: {shreds_out} shreds, {maps_out} parts of maps and {messages_out} others out, in runs of {run_out:.1}"
        )?;
        writeln!(f, "  last byte in to last shred out: {}", self.last_shred_ms)?;
        if !self.is_right() {
            writeln!(
                f,
                "  FAILED: {failed_blocks} blocks wrong or short, {wrong_packets} packets sent in error"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Search {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let last =
            |is_sustained| self.rate_trials.iter().rfind(|it| it.is_sustained() == is_sustained);
        if let Some(trial) = last(false) {
            writeln!(f, "lowest rate that failed\n{trial}")?;
        }
        let at_least = if self.benchmark_was_the_limit { "at least " } else { "" };
        match self.sustained_mb_s.zip(last(true)) {
            Some((rate, trial)) => write!(f, "highest rate: {at_least}{rate:.0} MB/s\n{trial}"),
            None => writeln!(f, "highest rate: none was sustained"),
        }
    }
}

/// Threads that have under a hundredth of the total are left out.
fn write_by_thread(
    f: &mut fmt::Formatter<'_>,
    what: &str,
    total: f64,
    threads: &BTreeMap<String, f64>,
) -> fmt::Result {
    let busy = threads.iter().filter(|&(_, &ms)| ms >= total / 100.0);
    let busy = Vec::from_iter(
        busy.map(|(name, ms)| format!("{} {ms:.2}", name.trim_start_matches("kestrel-"))),
    );
    writeln!(f, "  {what} for each block: {total:.2} ({})", busy.join(", "))
}
