//! Measures Agave and Kestrel by turns, on the same work, and prints the two side by side.

mod kestrel;
mod table;

use std::io::{Write};
use std::path::{PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::{Parser, value_parser};
use kestrel_scenario::scenario::{Scenario};
use kestrel_scenario::world::{World};
use peer_work::{Relay, Stages, Work};
use serde::{Serialize};
use serde::de::{DeserializeOwned};

const VALIDATORS: usize = 2000;

/// Measure Agave and Kestrel by turns. The table goes to stdout, and each run's figures to stderr
#[derive(Parser)]
struct Args {
    /// The `peer-agave` program
    #[arg(long)]
    agave: PathBuf,
    /// The `kestrel` program
    #[arg(long)]
    kestrel: PathBuf,
    /// A folder on the disk that is to be measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// How many times to measure each side
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(1..))]
    runs: u64,
    /// The 8 MB blocks in each measurement
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u64).range(1..=100))]
    blocks: u64,
}

/// One side's figures in one run.
#[derive(Serialize)]
struct Side {
    stages: Stages,
    median: Relay,
    top: Relay,
}

/// Both sides, one straight after the other.
#[derive(Serialize)]
struct Run {
    /// With the validator's default thread pools.
    agave: Side,
    /// The median and the top node again, with small pools.
    agave_lean: [Relay; 2],
    kestrel: Side,
    /// The machine's load average before the run.
    load: f64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let mut scenario = Scenario::default();
    scenario.validators.count = VALIDATORS;
    let stakes = World::new(&scenario, 1)?.nodes.iter().map(|node| node.stake).collect();
    let median = Work { stakes, node: VALIDATORS / 2, blocks: args.blocks };
    let top = Work { node: 0, ..median.clone() };

    let mut runs = Vec::new();
    for _ in 0..args.runs {
        let run = run(&args, &median, &top)?;
        eprintln!("{}", serde_json::to_string(&run)?);
        runs.push(run);
    }
    table::print(&runs);
    Ok(())
}

fn run(args: &Args, median: &Work, top: &Work) -> Result<Run> {
    let load = std::fs::read_to_string("/proc/loadavg")?;
    let load = load.split(' ').next().unwrap_or_default().parse()?;
    let agave = |job| {
        let mut command = Command::new(&args.agave);
        command.arg(job).arg(&args.dir);
        command
    };
    let relay = |work, pools| ask(agave("relay").arg(pools), work);
    // With one worker, none of the shredder's time is spent in spinning.
    let stages = ask(agave("stages").env("SOLANA_RAYON_THREADS", "1"), median)?;
    Ok(Run {
        agave: Side { stages, median: relay(median, "default")?, top: relay(top, "default")? },
        agave_lean: [relay(median, "lean")?, relay(top, "lean")?],
        kestrel: kestrel::measure(&args.kestrel, &args.dir, median)?,
        load,
    })
}

/// Gives `work` to `peer-agave`, and reads its answer.
fn ask<T: DeserializeOwned>(command: &mut Command, work: &Work) -> Result<T> {
    let started = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
    let mut process = started.with_context(|| format!("cannot start {command:?}"))?;
    writeln!(process.stdin.take().expect("it is piped"), "{}", serde_json::to_string(work)?)?;
    let output = process.wait_with_output()?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(serde_json::from_slice(&output.stdout)?)
}
