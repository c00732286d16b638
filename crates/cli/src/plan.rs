//! `kestrel plan`: the bandwidth and the risks of a ledger that is about to be launched.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use kestrel_protocol::{Settings, ValidatorFile};
use kestrel_scenario::scenario::{Scenario, Size, Stake, Validators};
use kestrel_sizing::{Conditions, Plan};

use crate::Outcome;
use crate::verdict::Output;

/// Work out a ledger's bandwidth, the chance of a late block, and what withholding it survives
///
/// It exits with 1 if late blocks are likelier than --target, or if a validator's link is too slow.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("who").required(true))]
pub struct Args {
    /// A validator file, with its stakes, links and settings
    #[arg(group = "who", value_name = "VALIDATORS.toml")]
    file: Option<PathBuf>,
    /// Plan for this many validators, instead of those in a file
    #[arg(long, group = "who", value_name = "N")]
    nodes: Option<usize>,
    /// The stakes for --nodes: mainnet, equal, zipf:EXPONENT or file:PATH
    #[arg(long, default_value = "mainnet", conflicts_with = "file", value_name = "MODEL")]
    stake: Stake,
    /// The capacity of each link for --nodes, in each direction; 0 is unlimited
    #[arg(long, default_value_t = 0, conflicts_with = "file", value_name = "MBIT")]
    link_mbit: u32,
    /// The capacity of the links of the tenth of the nodes with most stake
    #[arg(long, conflicts_with = "file", value_name = "MBIT")]
    top_link_mbit: Option<u32>,
    /// The largest block [default: the file's, or 8MB]
    #[arg(long, value_name = "SIZE")]
    block_size: Option<Size>,
    /// How many validators lead each slot, each with a block of that size [default: the file's, or 1]
    #[arg(long, value_name = "N")]
    lanes: Option<u64>,
    /// The length of a slot [default: the file's, or 400]
    #[arg(long, value_name = "MS")]
    slot_ms: Option<u32>,
    /// The chance that a link loses a packet
    #[arg(long, default_value_t = 0.15, value_name = "SHARE")]
    loss: f64,
    /// The share of the nodes that are down
    #[arg(long, default_value_t = 0.1, value_name = "SHARE")]
    down: f64,
    /// The share of the stake that looks alive but relays nothing, held by random validators
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    withholding: f64,
    /// The largest acceptable chance that a block is late at more than 1% of the live nodes
    #[arg(long, default_value = "1e-6", value_name = "CHANCE")]
    target: f64,
    /// Change one of the protocol's settings, as in zones=false; may be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Print everything as one JSON object, with each validator's bandwidth
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Outcome {
    let mut file = args.validators()?;
    file.lanes = args.lanes.map_or(Ok(file.lanes), TryInto::try_into)?;
    file.slot_ms = args.slot_ms.unwrap_or(file.slot_ms);
    file.max_block_bytes = args.block_size.map_or(file.max_block_bytes, |size| size.0 as usize);
    file.protocol = args.settings(&file.protocol)?;
    let Args { loss, down, withholding, target, .. } = args;
    let block_bytes = file.max_block_bytes;
    let plan = Plan::new(file, Conditions { block_bytes, loss, down, withholding, target })?;
    let text = if args.json { serde_json::to_string_pretty(&plan)? } else { plan.to_string() };
    writeln!(Output, "{}", text.trim_end())?;
    Ok(if plan.feasible { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    fn validators(&self) -> anyhow::Result<ValidatorFile> {
        if let Some(path) = &self.file {
            return Ok(kestrel_node::parse_validator_file(path)?);
        }
        let count = self.nodes.context("give a validator file, or --nodes")?;
        let validators = Validators { count, stake: self.stake.clone(), ..Validators::default() };
        let mut scenario = Scenario { validators, ..Scenario::default() };
        scenario.network.link_mbit = self.link_mbit;
        scenario.network.top_link_mbit = self.top_link_mbit;
        Ok(kestrel_sizing::made_up_file(&scenario)?)
    }

    fn settings(&self, given: &Settings) -> anyhow::Result<Settings> {
        let mut table = toml::Table::try_from(given)?;
        for assignment in &self.set {
            let (key, value) = assignment.split_once('=').context("--set takes KEY=VALUE")?;
            if key == "preset" {
                table.clear();
            }
            table.insert(key.into(), value.parse().unwrap_or_else(|_| value.into()));
        }
        Ok(Settings::from_table(table)?)
    }
}
