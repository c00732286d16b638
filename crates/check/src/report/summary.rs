//! The report as a person reads it in a terminal.

use std::fmt::{Display, Formatter, Result};

use kestrel_scenario::record::Mode;

use super::{
    Concern, ControlRate, Costs, Equivocations, Finding, Followers, Report, SlowedNode, Verdict,
};

/// How many findings of each concern the summary lists. The JSON report has more.
const LISTED: usize = 5;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Self { name, seed, nodes, slots, blocks, judged_blocks, pairs, .. } = self;
        let kind = if self.mode == Mode::Sim { "simulated nodes" } else { "node processes" };
        let lanes =
            if self.lanes > 1 { format!(" of {} lanes", self.lanes) } else { String::new() };
        writeln!(f, "{name} (seed {seed}): {nodes} {kind}, {slots} slots{lanes}")?;
        writeln!(
            f,
            "measured {blocks} blocks and {pairs} pairs (a pair is one block at one live node)"
        )?;
        writeln!(
            f,
            "{judged_blocks} of the blocks were within the bounds of the timeliness promise\n"
        )?;
        if *pairs > 0 {
            self.write_waits(f)?;
        }
        self.write_figures(f)?;
        self.write_overload(f)?;
        self.write_findings(f)?;
        write!(f, "\n{} ({})", self.conclusion(), self.outcomes)
    }
}

impl Report {
    fn conclusion(&self) -> String {
        let is_broken = self.verdicts.values().any(|&verdict| verdict == Verdict::Broken);
        let has = |concern| self.finding_counts.contains_key(&concern);
        let text = match (self.passed(), &self.slow_disk) {
            (true, _) if self.judged_blocks == 0 => {
                "PASSED: four promises held, and timeliness was not tested"
            }
            (true, _) => "PASSED: all five promises held",
            (_, Some(why)) if !is_broken && !has(Concern::Answers) => {
                return format!("UNPROVEN: {why}; give --data a faster folder");
            }
            _ if !self.whole => "FAILED: the run did not follow its script, or its record has gaps",
            _ if self.pairs == 0 => "FAILED: no block was measured at any live node",
            _ if is_broken => "FAILED: a promise was broken",
            _ if has(Concern::Answers) => "FAILED: a node gave a wrong answer",
            _ if has(Concern::Durability) => "FAILED: leaders did not finish their blocks",
            _ => "FAILED: more blocks fell short than the scenario allows",
        };
        text.into()
    }

    fn write_waits(&self, f: &mut Formatter<'_>) -> Result {
        self.write_table_of_waits(f)?;
        writeln!(
            f,
            "\non time       {} of pairs for the worst block, {} for the worst node",
            percent(self.worst_block_on_time),
            percent(self.worst_node_on_time),
        )?;
        let prompt = percent(self.worst_block_within_1s_of_last_byte);
        writeln!(f, "              {prompt} for the worst block, when timed from its last byte")?;
        let within_1s = percent(self.within_1s_share);
        writeln!(
            f,
            "              {within_1s} of all pairs within 1 s of the last byte, with repair or without"
        )?;
        if let Some(Followers {
            count,
            worst_block_within_1s,
            worst_block_within_3s,
            repaired,
            ..
        }) = self.followers
        {
            let [soon, late] = [worst_block_within_1s, worst_block_within_3s].map(percent);
            writeln!(
                f,
                "followers     {soon} of {count} had the worst block within 1 s, and {late} within 3 s; \
                 {repaired} pairs needed repair"
            )?;
        }
        self.write_first_waves(f)?;
        let Self { later_wave_pairs, repaired, reported_missing, .. } = self;
        writeln!(
            f,
            "fallbacks     {later_wave_pairs} pairs needed a later wave, {repaired} needed repair, \
             {reported_missing} were reported missing"
        )
    }

    fn write_first_waves(&self, f: &mut Formatter<'_>) -> Result {
        let blocks = self.per_block.iter();
        let rates = range(blocks.clone().filter_map(|block| block.rate), 2);
        let zones = range(blocks.filter_map(|it| Some(it.zone_sizes.as_ref()?.len() as f64)), 0);
        let (Some(rates), Some(zones)) = (rates, zones) else { return Ok(()) };
        let noun = if zones == "1" { "zone" } else { "zones" };
        writeln!(f, "first wave    {rates} shreds for each data shred, in {zones} {noun}")
    }

    fn write_figures(&self, f: &mut Formatter<'_>) -> Result {
        let Costs { measured_loss, cpu_ms_per_node_per_mb, max_rss_mb, uninjected_drops, .. } =
            self.costs;
        let (wire, egress) =
            (self.costs.wire_bytes_per_block_byte, self.costs.max_egress_per_block_byte);
        let traffic = [
            wire.map(|bytes| format!("bytes per block byte: {bytes:.2} to a live node")),
            (self.costs.dead_node_bytes_per_block_byte)
                .map(|bytes| format!("{bytes:.2} to a dead node")),
            egress.map(|bytes| format!("{bytes:.2} from the busiest")),
        ];
        let ControlRate { mean, max, by_kind } = &self.costs.control_packets_per_second;
        let mut kinds = Vec::from_iter(by_kind.iter().filter(|(_, rate)| rate.max >= 1.0));
        kinds.sort_by(|(_, a), (_, b)| b.mean.total_cmp(&a.mean));
        let kinds = kinds.iter().map(|(kind, it)| format!("{kind} {:.0} ({:.0})", it.mean, it.max));
        let kinds = Vec::from_iter(kinds.map(Some));
        // On an external network nothing looks into the packets.
        let control = [(*max > 0.0).then(|| {
            format!("{mean:.0} packets a second from a live node, {max:.0} from the busiest")
        })];
        let packets = [self
            .costs
            .packets_per_block
            .map(|it| format!("{it:.1} from a live node for each block"))];
        let loss = [measured_loss.map(|loss| format!("{:.1}% of packets", loss * 100.0))];
        let processes = [
            cpu_ms_per_node_per_mb.map(|ms| format!("{ms:.1} ms of CPU per node per MB")),
            max_rss_mb.map(|mb| format!("at most {mb:.0} MB resident")),
            uninjected_drops.map(|drops| format!("{drops} packets hit full queues")),
        ];
        let offsets = self.clock_offsets_ms.values().copied();
        let range = offsets.clone().reduce(f64::min).zip(offsets.reduce(f64::max));
        let clocks = [range.map(|(least, most)| {
            format!("the hosts were {least:.1} to {most:.1} ms ahead of the median")
        })];
        let Equivocations { slots, unreported_pairs, .. } = self.equivocations;
        let cheats = [(slots > 0).then(|| {
            format!("leaders signed {slots} of the slots twice; {unreported_pairs} proofs were late or absent")
        })];
        for (label, parts) in [
            ("cheating", &cheats[..]),
            ("traffic", &traffic),
            ("packets", &packets),
            ("control", &control),
            ("  by kind", &kinds),
            ("loss", &loss),
            ("processes", &processes),
            ("clocks", &clocks),
        ] {
            let parts: Vec<&str> = parts.iter().flatten().map(String::as_str).collect();
            if !parts.is_empty() {
                writeln!(f, "{label:<14}{}", parts.join(", "))?;
            }
        }
        Ok(())
    }

    fn write_overload(&self, f: &mut Formatter<'_>) -> Result {
        let share = |it: &SlowedNode| it.completed as f64 / it.blocks as f64;
        if let Some(worst) = self.slowed_nodes.iter().min_by(|a, b| share(a).total_cmp(&share(b))) {
            let SlowedNode { completed, blocks, .. } = worst;
            write!(
                f,
                "slowed nodes  the worst completed {completed} of {blocks} blocks meanwhile"
            )?;
            let mut catch_ups = self.slowed_nodes.iter().map(|it| it.catch_up_ms);
            match catch_ups.try_fold(0.0, |longest, ms| Some(ms?.max(longest))) {
                Some(ms) => writeln!(f, "; all caught up within {ms:.0} ms")?,
                None => writeln!(f)?,
            }
        }
        if self.delivery.refused_blocks + self.delivery.shortened_blocks > 0 {
            writeln!(f, "bytes         {}", self.delivery)?;
        }
        for window in &self.windows {
            writeln!(f, "window        {}: {}", window.name, window.delivery)?;
        }
        // While nothing is overloaded, all leaders are told the same.
        if let Some(told) = self.capacity_bytes_per_second.filter(|it| it.min < it.max) {
            let [min, p50, max] = [told.min, told.p50, told.max].map(|bytes| bytes as f64 / 1e6);
            writeln!(
                f,
                "capacity      leaders were told {min:.1} to {max:.1} MB/s, {p50:.1} in the median"
            )?;
        }
        Ok(())
    }

    fn write_findings(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f)?;
        for (&promise, verdict) in &self.verdicts {
            let verdict = match verdict {
                Verdict::Held => "held",
                Verdict::NotTested => "not tested",
                Verdict::Unproven => "UNPROVEN",
                Verdict::Broken => "BROKEN",
            };
            let caveat = self.caveat(promise).map(|text| format!(" ({text})")).unwrap_or_default();
            writeln!(f, "{:<14}{verdict}{caveat}", promise.name())?;
            self.list(promise, f)?;
        }
        for (concern, heading) in [
            (Concern::Answers, "wrong answers"),
            (Concern::Shortfall, "blocks that fell short"),
            (Concern::Run, "gaps in the run"),
            (Concern::Note, "notes"),
        ] {
            if self.finding_counts.contains_key(&concern) {
                writeln!(f, "\n{heading}")?;
                self.list(concern, f)?;
            }
        }
        Ok(())
    }

    fn list(&self, concern: Concern, f: &mut Formatter<'_>) -> Result {
        for finding in self.findings.iter().filter(|it| it.concern == concern).take(LISTED) {
            writeln!(f, "  - {finding}")?;
        }
        match self.finding_counts.get(&concern) {
            Some(&count) if count > LISTED => writeln!(f, "  - and {} more", count - LISTED),
            _ => Ok(()),
        }
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let lane = self.lane.map(|lane| format!(", lane {lane}")).unwrap_or_default();
        match (self.node, self.slot) {
            (Some(node), Some(slot)) => write!(f, "node {node}, slot {slot}{lane}: ")?,
            (Some(node), None) => write!(f, "node {node}: ")?,
            (None, Some(slot)) => write!(f, "slot {slot}{lane}: ")?,
            (None, None) => {}
        }
        f.write_str(&self.why)
    }
}

/// Formats the least and the greatest of `values`, or just one number if they are the same.
fn range(values: impl Iterator<Item = f64> + Clone, decimals: usize) -> Option<String> {
    let ends = [values.clone().reduce(f64::min)?, values.reduce(f64::max)?];
    let [least, most] = ends.map(|value| format!("{value:.decimals$}"));
    Some(if least == most { least } else { format!("{least} to {most}") })
}

/// Formats a share as a percentage. It rounds down, so that only a share of exactly 1 reads as
/// 100%.
pub(super) fn percent(share: f64) -> String {
    format!("{}%", (share * 10_000.0 + 1e-9).floor() / 100.0)
}
