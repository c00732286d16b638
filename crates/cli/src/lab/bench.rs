//! `kestrel bench`: one node's real cost, compared with the least that any node could cost.

use std::env::current_exe;
use std::fmt::Display;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::value_parser;
use kestrel_protocol::{MAX_BLOCK_BYTES, MIN_SLOT_MS, Settings, Width};
use kestrel_scenario::scenario::Size;
use kestrel_shred::Lanes;
use kestrel_testnet::bench::{self, Bench, Load, Options, Stake};
use serde::Serialize;

use crate::Outcome;

/// How long a rate must hold, unless `--seconds` says.
const RATE_TIME: Duration = Duration::from_secs(60);

/// Measure the cost of one real node process among 2,000 validators
///
/// The benchmark plays all the other validators, and checks every block and every packet. It
/// measures the nodes of median and of most stake, a leader, and the highest rate that the median
/// node sustains. That takes about six minutes, 3 GB of disk, and a quiet machine with 8 cores or
/// more; a rate of 1 GB/s needs about 24. It exits with 1 if the node fails to complete, acknowledge,
/// relay or send a block, or to sustain a rate that --rate names.
#[derive(clap::Args)]
pub struct Args {
    /// Print the figures as one JSON object
    #[arg(long)]
    json: bool,
    /// Measure only this
    #[arg(long, value_name = "WHAT")]
    only: Option<Part>,
    /// Run one trial at this many MB/s or a little more, in shorter slots, and then in larger blocks
    #[arg(long, value_name = "MB/S", value_parser = value_parser!(u32).range(1..), conflicts_with_all = ["slot_ms", "slots", "no_rate"])]
    rate: Option<u32>,
    /// How long a rate must hold [default: 60]
    #[arg(long, value_parser = value_parser!(u64).range(1..=3600), conflicts_with = "no_rate")]
    seconds: Option<u64>,
    /// Give the node this many cores to itself [default: it shares all with the benchmark]
    #[arg(long, value_name = "N")]
    cores: Option<NonZeroUsize>,
    /// Give it this many shards: 1, 2, 4, 8 or 16 [default: as many as it would take]
    #[arg(long, value_name = "N", value_parser = parse_width)]
    shards: Option<Width>,
    /// The number of validators
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u16).range(2..=20_000))]
    nodes: u16,
    /// The number of slots in each trial that is not of a rate
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u64).range(1..=10_000))]
    slots: u64,
    /// Leave this many of a receiver's first seconds out of its costs. A rate rises to its full height during them
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    warm_up: u16,
    /// How many validators lead each slot at once
    #[arg(long, value_name = "N", default_value_t = 1)]
    lanes: u64,
    /// The size of every block, as in 250kB
    #[arg(long, value_name = "SIZE", default_value = "8MB")]
    block_size: Size,
    /// The length of a slot
    #[arg(long, value_name = "MS", default_value_t = 400, value_parser = value_parser!(u32).range(i64::from(MIN_SLOT_MS)..=60_000))]
    slot_ms: u32,
    /// Hand each leader its block whole. With one lane the default is evenly over the slot
    #[arg(long)]
    whole: bool,
    /// Let every packet arrive by itself, as it does where receivers have no GRO
    #[arg(long)]
    no_gro: bool,
    /// The share of packets that each hop loses, from 0 to 0.5. Leaders choose their rate by it
    #[arg(long, default_value_t = 0.15, value_parser = parse_loss)]
    loss: f64,
    /// Change a protocol setting, as in `sets_per_tree=4`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Skip the search for the highest block rate that the node sustains
    #[arg(long, conflicts_with = "only")]
    no_rate: bool,
    /// A folder on the disk that is to be measured
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Part {
    /// The node of median stake
    Median,
    /// The node of most stake
    Top,
    /// A node that leads every slot
    Leader,
    /// The highest rate that the median node sustains
    Rate,
}

impl Args {
    fn load(&self) -> anyhow::Result<Load> {
        let (lanes, block_bytes) = (Lanes::new(self.lanes)?, self.block_size.0 as usize);
        ensure!(
            (1..=MAX_BLOCK_BYTES).contains(&block_bytes),
            "--block-size must be from 1 to {MAX_BLOCK_BYTES} bytes"
        );
        let load = Load {
            lanes,
            block_bytes,
            slot_ms: self.slot_ms,
            is_whole: self.whole || !lanes.is_one(),
        };
        let load = self.rate.map_or(Some(load), |rate| load.at_rate(rate));
        load.context("one lane cannot carry its share of that rate; raise --lanes")
    }
}

fn parse_width(text: &str) -> Result<Width, &'static str> {
    text.parse().ok().and_then(Width::new).ok_or("expected 1, 2, 4, 8 or 16")
}

fn parse_loss(text: &str) -> Result<f64, &'static str> {
    let loss = text.parse().ok().filter(|loss| (0.0..=0.5).contains(loss));
    loss.ok_or("expected a share from 0 to 0.5, as in 0.01 for 1%")
}

pub fn run(args: Args) -> Outcome {
    let settings = args.settings.join("\n").parse().context("--set takes KEY=VALUE, as in TOML")?;
    let (load, rate_time) = (args.load()?, args.seconds.map_or(RATE_TIME, Duration::from_secs));
    let options = Options {
        program: current_exe()?,
        dir: std::path::absolute(args.dir)?,
        validators: args.nodes.into(),
        cores: args.cores.map(usize::from),
        shards: args.shards,
        load,
        slots: if args.rate.is_some() { load.slots_in(rate_time) } else { args.slots },
        warm_up: Duration::from_secs(args.warm_up.into()),
        loss: args.loss,
        gro: !args.no_gro,
        settings: Settings::from_table(settings)?,
    };
    ensure!(
        load.slots_in(options.warm_up) < options.slots,
        "--warm-up leaves none of the {} slots to measure; raise --slots",
        options.slots
    );
    let (bench, progress) = (Bench::new(&options)?, |step: &str| say!("measuring {step}"));
    let stake = if args.only == Some(Part::Top) { Stake::Most } else { Stake::Median };
    match (args.only, args.rate) {
        (Some(Part::Leader), _) => show(args.json, bench.leading()?, |it| it.is_right()),
        (_, Some(_)) => show(args.json, bench.sustaining(stake)?, |it| it.is_sustained()),
        (Some(Part::Rate), None) => {
            show(args.json, bench.highest_rate(rate_time, progress)?, |it| {
                it.sustained_mb_s.is_some()
            })
        }
        (Some(_), None) => show(args.json, bench.receiving(stake)?, |it| it.is_right()),
        (None, None) => {
            show(args.json, bench.all((!args.no_rate).then_some(rate_time), progress)?, |it| {
                it.right
            })
        }
    }
}

fn show<T: Serialize + Display>(json: bool, figures: T, has_passed: fn(&T) -> bool) -> Outcome {
    if json {
        confirm!("{}", serde_json::to_string_pretty(&figures)?);
    } else {
        confirm!("{}", figures.to_string().trim_end());
    }
    Ok(if has_passed(&figures) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The node that `kestrel bench` starts.
#[derive(clap::Args)]
pub struct NodeArgs {
    config: PathBuf,
}

pub fn run_node(args: NodeArgs) -> Outcome {
    Err(bench::become_node(&current_exe()?, &args.config).into())
}
