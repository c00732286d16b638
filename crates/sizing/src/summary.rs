//! The advice as a person reads it in a terminal.

use std::fmt::{Display, Formatter, Result};

use kestrel_scenario::scenario::Size;

use crate::advice::{Advice, Forecast};
use crate::conditions::{CALM_LOSS, Conditions};
use crate::links::Need;

/// The links that are too slow which the summary lists. The JSON has all.
const LISTED: usize = 5;

/// The model is not to be believed below this.
const LEAST_CHANCE: f64 = 1e-12;

impl Display for Advice {
    fn fmt(&self, f: &mut Formatter<'_>) -> Result {
        let Conditions { block_bytes, loss, down, withholding, target } = self.conditions;
        let (nodes, size) = (self.given.validators.len(), Size(block_bytes as u64));
        writeln!(f, "{nodes} validators, a block of {size} every {} ms", self.slot_ms)?;
        let [loss, down, withholding] = [loss, down, withholding].map(percent);
        writeln!(
            f,
            "{loss} loss, {down} of the nodes down, {withholding} of the stake withholding"
        )?;
        self.write_comparison(f)?;
        self.write_bandwidth(f)?;
        let (miss, target) = (self.advised.miss_chance.worst(), chance(target));
        if miss <= self.conditions.target {
            writeln!(
                f,
                "\n# The cheapest settings that safely keep the chance of a miss within {target}."
            )?;
            writeln!(f, "# Less parity means longer waits, which `kestrel sim` can measure.")?;
        } else {
            writeln!(
                f,
                "\n# NO SETTINGS keep the chance of a miss within {target}. These come nearest."
            )?;
            writeln!(f, "# Try smaller blocks, longer slots or faster links.")?;
        }
        let table = toml::to_string(&self.advised.protocol).expect("settings are plain values");
        write!(f, "[protocol]\n{table}")
    }
}

impl Advice {
    fn write_comparison(&self, f: &mut Formatter<'_>) -> Result {
        writeln!(f, "\n{:<50}{:>12}{:>12}", "", "as given", "advised")?;
        let mut row = |label: &str, of: &dyn Fn(&Forecast) -> String| {
            let line = format!("{label:<50}{:>12}{:>12}", of(&self.given), of(&self.advised));
            writeln!(f, "{}", line.trim_end())
        };
        let blank = &|_: &Forecast| String::new();
        row("coding rule", &|it| it.protocol.coding.to_string())?;
        row("bytes to a node, for each byte of a block", &|it| {
            format!("{:.2}", it.wire_bytes_per_block_byte)
        })?;
        row("links that are too slow", &|it| it.slow_links().count().to_string())?;
        row("chance that a block misses the promise", blank)?;
        row("  if random nodes are down", &|it| chance(it.miss_chance.random))?;
        row("  if they fail all at once, while it is in flight", &|it| {
            chance(it.miss_chance.sudden)
        })?;
        row("  if those with most stake are down", &|it| chance(it.miss_chance.heaviest))?;
        let whole = |stake: f64| format!("{}%", (stake * 100.0).floor());
        row("withholding stake that it survives", blank)?;
        row("  in random nodes", &|it| whole(it.withholding.random))?;
        row("  placed by an adversary", &|it| whole(it.withholding.adversarial))?;
        row(&format!("the same at {} loss, with nobody down", percent(CALM_LOSS)), blank)?;
        row("  in random nodes", &|it| whole(it.calm_withholding.random))?;
        row("  placed by an adversary", &|it| whole(it.calm_withholding.adversarial))
    }

    fn write_bandwidth(&self, f: &mut Formatter<'_>) -> Result {
        let title = "Mbit/s that a validator needs, as advised";
        writeln!(f, "\n{title:<44}{:>10}{:>10}{:>10}", "smallest", "median", "largest")?;
        let mut row = |label: &str, of: fn(&Need) -> f64| {
            let mut all = Vec::from_iter(self.advised.validators.iter().map(of));
            all.sort_by(f64::total_cmp);
            let [least, median, most] = [0, all.len() / 2, all.len() - 1].map(|place| all[place]);
            writeln!(f, "  {label:<42}{least:>10.1}{median:>10.1}{most:>10.1}")
        };
        row("in", |need| need.in_mbit)?;
        row("out, usually", |need| need.out_mbit)?;
        row("out, at worst", |need| need.peak_out_mbit)?;
        row("out, as leader (twice for second copies)", |need| need.leading_mbit)?;
        for need in self.advised.slow_links().take(LISTED) {
            let (key, has, needs) = (need.key, need.link_mbit, need.most_mbit());
            writeln!(f, "TOO SLOW: {key} has {has} Mbit/s, and needs {needs:.0}")?;
        }
        match self.advised.slow_links().count() {
            count if count > LISTED => writeln!(f, "and {} more: see --json", count - LISTED),
            _ => Ok(()),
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
