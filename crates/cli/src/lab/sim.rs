//! `kestrel sim`: runs a scenario in virtual time, or searches random ones for a broken promise.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_scenario::time::MILLI;
use kestrel_sim::explore::{self, Failure};

use super::experiment::{ReportArgs, ScenarioArgs, progress_bar};
use crate::Outcome;

/// Run a scenario in virtual time, on the node's own protocol code
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    #[command(flatten)]
    output: ReportArgs,
    /// Write the record of every call, event and fault to this file
    #[arg(long, value_name = "OUT.jsonl")]
    events: Option<PathBuf>,
    /// Also print the protocol's counters, added up over the nodes
    #[arg(long)]
    counters: bool,
    /// The number of threads, which does not change the result [default: up to one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Try N small random scenarios from --seed on, and print a scenario file for each that fails
    #[arg(long, value_name = "N")]
    #[arg(conflicts_with_all = ["scenario", "nodes", "block_size", "slots", "set", "report", "html", "events"])]
    explore: Option<u32>,
}

pub fn run(args: Args) -> Outcome {
    match args.explore {
        Some(count) => search(count.into(), &args),
        None => simulate(args),
    }
}

fn simulate(args: Args) -> Outcome {
    let Args { threads, events, .. } = args;
    let scenario = args.scenario.load()?;
    let bar = progress_bar(0, "{bar:40} {pos} of {len} simulated ms, {elapsed}")?;
    let run = kestrel_sim::run(scenario, &kestrel_sim::Options { threads, events }, |now, end| {
        bar.set_length((end.max(now) / MILLI) as u64);
        bar.set_position((now.max(0) / MILLI) as u64);
    });
    bar.finish_and_clear();
    let run = run?;

    if args.counters {
        let counted = run.counters.iter().filter(|&(_, &count)| count > 0);
        counted.for_each(|(name, count)| confirm!("{name:<28}{count:>14}"));
        confirm!("");
    }
    args.output.judge(&run.record)
}

fn search(count: u64, args: &Args) -> Outcome {
    let first = args.scenario.seed.unwrap_or(0);
    anyhow::ensure!(first <= i64::MAX as u64 - count, "--seed is too large");
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let bar = progress_bar(count, "{bar:40} {pos} of {len} scenarios, {elapsed}")?;
    let failures = explore::explore(first..first + count, threads, |failure| {
        if let Some(failure) = failure {
            bar.suspend(|| print_failure(failure));
        }
        bar.inc(1);
    });
    bar.finish_and_clear();
    say!("{} of {count} scenarios failed, from seed {first} on", failures.len());
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print_failure(Failure { scenario, findings }: &Failure) {
    confirm!(
        "# {} fails. Save this as FILE, and run `kestrel sim --scenario FILE`.",
        scenario.name
    );
    for finding in findings.iter().take(5) {
        confirm!("#   {}: {finding}", finding.concern.name());
    }
    confirm!("{}", scenario.to_toml().expect("a scenario that ran can be written"));
}
