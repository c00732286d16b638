//! A plan as a person reads it in a terminal.

use std::fmt::{Display, Formatter, Result};

use kestrel_scenario::scenario::Size;

use crate::conditions::Conditions;
use crate::plan::{Plan, Risk};
use crate::splitting::Splitting;
use crate::traffic::Bandwidth;
use crate::withholding::Threshold;

/// How many of the links that are too slow the summary lists. The JSON has them all.
const LISTED: usize = 5;

/// The model is not to be believed below this.
const LEAST_CHANCE: f64 = 1e-12;

impl Display for Plan {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Conditions { block_bytes, loss, down, withholding, .. } = self.conditions;
        let (nodes, size) = (self.traffic.validators.len(), Size(block_bytes as u64));
        let blocks =
            if self.lanes == 1 { "a block".into() } else { format!("{} blocks", self.lanes) };
        writeln!(f, "{nodes} validators, with {blocks} of {size} every {} ms", self.slot_ms)?;
        let [loss, down, withholding] = [loss, down, withholding].map(percent);
        writeln!(
            f,
            "{loss} loss, {down} of the nodes down, {withholding} of the stake withholding"
        )?;
        self.write_first_wave(f)?;
        self.write_bandwidth(f)?;
        self.write_risks(f)?;
        self.write_withholding(f)?;
        self.write_splitting(f)?;
        self.write_verdict(f)
    }
}

impl Plan {
    fn write_first_wave(&self, f: &mut Formatter<'_>) -> Result {
        let (traffic, shape) = (&self.traffic, self.protocol.coding.full());
        let (sent, total, data) = (traffic.shreds_per_set, shape.total(), shape.data());
        writeln!(
            f,
            "\nThe first wave sends {sent} of each set's {total} shreds, and any {data} rebuild the set."
        )?;
        writeln!(
            f,
            "It sends a node {:.2} bytes for each byte of a block.",
            traffic.wire_bytes_per_block_byte
        )?;
        let largest = traffic.largest_block_bytes as f64 / 1e6;
        let digits = if largest < 1.0 { 3 } else { 1 };
        writeln!(
            f,
            "The largest block that the links and the protocol carry is about {largest:.digits$} MB."
        )
    }

    fn write_bandwidth(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(
            f,
            "\n{:<50}{:>10}{:>10}{:>10}",
            "Mbit/s that a validator uses", "least", "median", "most"
        )?;
        let mut row = |label: &str, of: fn(&Bandwidth) -> f64| {
            let mut all = Vec::from_iter(self.traffic.validators.iter().map(of));
            all.sort_by(f64::total_cmp);
            let [least, median, most] = [0, all.len() / 2, all.len() - 1].map(|place| all[place]);
            writeln!(f, "  {label:<48}{least:>10.1}{median:>10.1}{most:>10.1}")
        };
        row("to receive", |it| it.in_mbit)?;
        row("to receive a block that is sent at once", |it| it.burst_mbit)?;
        row("to relay, in the mean", |it| it.out_mbit)?;
        row("to relay, in its busiest slots", |it| it.peak_out_mbit)?;
        row("to lead (twice this allows second copies)", |it| it.leading_mbit)?;
        row("more to lead or receive, after a sudden outage", |it| it.outage_mbit)
    }

    fn write_risks(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(
            f,
            "\n{:<48}{:>16}{:>16}",
            "Risks for one block, if the nodes that are down", "are known", "fail just then"
        )?;
        let mut row = |label: &str, of: fn(&Risk) -> f64| {
            let [steady, sudden] = [&self.steady, &self.sudden_outage].map(|risk| chance(of(risk)));
            writeln!(f, "  {label:<46}{steady:>16}{sudden:>16}")
        };
        row("chance that some node needs a later wave", |risk| risk.later_wave_chance)?;
        row("share of the nodes that need one", |risk| risk.later_wave_share)?;
        row("chance of being late at over 1% of the nodes", |risk| risk.late_chance)
    }

    fn write_withholding(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(
            f,
            "\n{:<40}{:>20}{:>20}",
            "Withholding, until it is demoted", "safe up to", "late from"
        )?;
        let mut row = |label: &str, threshold: Threshold, amount: &dyn Fn(usize) -> String| {
            let (safe, fatal) =
                (amount(threshold.safe), threshold.fatal.map_or("never".into(), amount));
            writeln!(f, "  {label:<38}{safe:>20}{fatal:>20}")
        };
        let stake = |percent: usize| format!("{percent}% of the stake");
        row("by random validators", self.withholding.random_stake_percent, &stake)?;
        let keys =
            |keys: usize| format!("{keys} keys ({}%)", 100 * keys / self.traffic.validators.len());
        for attacker in &self.withholding.attackers {
            row(
                &format!("by an attacker with {}", stake(attacker.stake_percent as usize)),
                attacker.keys,
                &keys,
            )?;
        }
        Ok(())
    }

    fn write_splitting(&self, f: &mut Formatter<'_>) -> Result {
        let Some(Splitting { keys, even_from_block_bytes, stakes }) = &self.splitting else {
            return Ok(());
        };
        let split = format!("in {keys} keys");
        writeln!(
            f,
            "\n{:<30}{:>14}{split:>16}{:>20}",
            "Share of all duty that goes to", "in one key", "same, at low rates"
        )?;
        for it in stakes {
            let label = format!("{}% of the stake", it.stake_percent);
            let [one, split, low] = [it.in_one_key, it.split, it.split_at_a_low_rate]
                .map(|share| format!("{:.1}%", 100.0 * share));
            writeln!(f, "  {label:<28}{one:>14}{split:>16}{low:>20}")?;
        }
        let Some(from) = *even_from_block_bytes else {
            return writeln!(f, "No size of block forces even duty on these links.");
        };
        writeln!(
            f,
            "The rate forces nearly even duty if blocks may have about {} kB or more.",
            from / 1000
        )?;
        if self.conditions.block_bytes >= from {
            writeln!(
                f,
                "These may, so keys count more than stake: the ledger must limit keys too."
            )?;
        }
        Ok(())
    }

    fn write_verdict(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f)?;
        for validator in self.slow_links().take(LISTED) {
            let (key, has, needs) = (validator.key, validator.link_mbit, validator.needed_mbit());
            writeln!(f, "TOO SLOW: {key} has {has} Mbit/s, and needs {needs:.0}")?;
        }
        if let more @ 1.. = self.slow_links().count().saturating_sub(LISTED) {
            writeln!(f, "So are {more} more links, which --json lists.")?;
        }
        let target = chance(self.conditions.target);
        if self.meets_target() {
            writeln!(f, "The chance of a late block is within the target of {target}.")
        } else {
            writeln!(f, "TOO RISKY: the chance of a late block is above the target of {target}.")?;
            writeln!(f, "Try smaller blocks, longer slots or faster links.")
        }
    }
}

fn percent(share: f64) -> String {
    format!("{}%", (share * 10_000.0).round() / 100.0)
}

fn chance(chance: f64) -> String {
    match chance {
        ..LEAST_CHANCE => format!("< {LEAST_CHANCE:e}"),
        ..0.01 => format!("{chance:.0e}"),
        _ => format!("{:.0}%", chance * 100.0),
    }
}
