//! `kestrel bench`: one node's real cost, compared with the least that any node could cost.

use std::env::current_exe;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::value_parser;
use kestrel_protocol::Settings;
use kestrel_testnet::bench::{self, Options};

use crate::Outcome;

/// Measure the cost of one real node process among 2,000 validators
///
/// The result is compared with the node's floor: the system calls, coding and hashing that no node
/// can avoid. The benchmark takes about two minutes, and needs a quiet machine with 8 cores or
/// more. It exits with 1 if the node fails to complete or acknowledge a block, or to relay its
/// shreds. A missed target is only shown.
#[derive(clap::Args)]
pub struct Args {
    /// Print the figures as one JSON object
    #[arg(long)]
    json: bool,
    /// The number of validators
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u16).range(2..=20_000))]
    nodes: u16,
    /// The number of 8 MB blocks in each trial
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u64).range(1..=250))]
    slots: u64,
    /// The share of packets that each hop loses, from 0 to 0.5. Leaders choose their rate by it
    #[arg(long, default_value_t = 0.15, value_parser = parse_loss)]
    loss: f64,
    /// Change a protocol setting, as in `sets_per_tree=4`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Skip the search for the highest block rate that the node sustains
    #[arg(long)]
    no_rate: bool,
    /// A folder on the disk that is to be measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

fn parse_loss(text: &str) -> Result<f64, &'static str> {
    let loss = text.parse().ok().filter(|loss| (0.0..=0.5).contains(loss));
    loss.ok_or("expected a share from 0 to 0.5, as in 0.01 for 1%")
}

pub fn run(args: Args) -> Outcome {
    let settings = args.settings.join("\n").parse().context("--set takes KEY=VALUE, as in TOML")?;
    let options = Options {
        program: current_exe()?,
        dir: std::path::absolute(args.dir)?,
        validators: args.nodes.into(),
        blocks: args.slots,
        loss: args.loss,
        settings: Settings::from_table(settings)?,
        seek_rate: !args.no_rate,
    };
    let figures = bench::run(&options, |step| say!("measuring {step}"))?;
    if args.json {
        confirm!("{}", serde_json::to_string_pretty(&figures)?);
    } else {
        confirm!("\n{}", figures.to_string().trim_end());
    }
    Ok(if figures.right { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The node that `kestrel bench` starts.
#[derive(clap::Args)]
pub struct NodeArgs {
    config: PathBuf,
}

pub fn run_node(args: NodeArgs) -> Outcome {
    Err(bench::become_node(&current_exe()?, &args.config).into())
}
