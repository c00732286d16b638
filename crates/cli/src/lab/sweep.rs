//! `kestrel sweep`: simulates scenarios on many seeds each, and prints one table.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use kestrel_check::sweep::{Row, Sweep};
use kestrel_scenario::scenario::Scenario;
use kestrel_sim::sweep::{Resources, sweep};
use procfs::{Current, Meminfo};

use super::experiment::{ChangeArgs, progress_bar};
use crate::Outcome;

/// Simulate scenarios on many seeds each, and print a row of figures for each scenario
#[derive(clap::Args)]
pub struct Args {
    /// The scenario files
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// How many seeds each scenario is run on
    #[arg(long, value_name = "N", default_value = "10")]
    seeds: NonZeroU32,
    /// The first of those seeds [default: a random one, which is printed]
    #[arg(long, value_name = "FIRST")]
    seed: Option<u64>,
    #[command(flatten)]
    changes: ChangeArgs,
    /// Count a block as late, or as a run's worst, only from this slot on
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from_slot: u64,
    /// Write the table and the report of every run to this file
    #[arg(long, value_name = "OUT.json")]
    json: Option<PathBuf>,
    /// The number of cores to use, which does not change the result [default: all]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The memory to stay within, by an estimate of each run's [default: 3/4 of what is available]
    #[arg(long, value_name = "GB")]
    memory_gb: Option<f64>,
}

pub fn run(args: Args) -> Outcome {
    let first = args.seed.unwrap_or_else(|| fastrand::u64(..1_000_000_000));
    let seeds = first..first.saturating_add(args.seeds.get().into());
    let mut scenarios = Vec::new();
    for file in &args.files {
        let scenario =
            args.changes.apply(super::experiment::load_scenario(file)?, Some(seeds.end - 1))?;
        scenarios.extend(seeds.clone().map(|seed| Scenario { seed, ..scenario.clone() }));
    }

    let runs_of_each = args.seeds.get() as usize;
    let mut reports = vec![Vec::new(); args.files.len()];
    let bar = progress_bar(scenarios.len() as u64, "{bar:40} {pos} of {len} runs, {elapsed}")?;
    let swept = sweep(&scenarios, args.resources()?, |index, report| {
        reports[index / runs_of_each].push(report);
        bar.inc(1);
    });
    bar.finish_and_clear();
    swept?;

    let names = scenarios.iter().step_by(runs_of_each).map(|scenario| scenario.name.clone());
    let rows = names.zip(reports).map(|(name, runs)| Row::new(name, runs, args.from_slot));
    let table = Sweep { rows: rows.collect() };
    confirm!("seeds {first} to {}; waits are in ms from the last byte\n{table}", seeds.end - 1);
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_string(&table)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(if table.rows.iter().all(Row::is_clean) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    fn resources(&self) -> anyhow::Result<Resources> {
        let memory = match self.memory_gb {
            Some(gb) => (gb * 1e9) as u64,
            None => {
                let memory =
                    Meminfo::current().context("cannot tell the memory: use --memory-gb")?;
                memory.mem_available.unwrap_or(memory.mem_free) / 4 * 3
            }
        };
        let cores = self.threads.map_or_else(std::thread::available_parallelism, Ok)?;
        Ok(Resources { cores, memory })
    }
}
