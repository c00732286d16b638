//! The arguments that the test subcommands share: which scenario to run, and where its report goes.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use kestrel_check::html;
use kestrel_scenario::record::Record;
use kestrel_scenario::scenario::{Overrides, Scenario, ScenarioError, Size};

use crate::Outcome;

#[derive(clap::Args)]
pub struct ScenarioArgs {
    /// The scenario file, or `demo` for the built-in one [default: 20 nodes, 25 blocks of 1 MB, no faults]
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    #[command(flatten)]
    changes: ChangeArgs,
    /// Replaces the seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
}

impl ScenarioArgs {
    pub fn load(&self) -> Result<Scenario, ScenarioError> {
        let scenario = self.scenario.as_deref().map(load_scenario).transpose()?;
        self.changes.apply(scenario.unwrap_or_default(), self.seed)
    }
}

/// Reads a scenario. The demo is built in, so that an installed command has it. A file of that name is `./demo`.
pub fn load_scenario(path: &Path) -> Result<Scenario, ScenarioError> {
    match path.as_os_str() == "demo" {
        true => Scenario::parse(include_str!("demo.toml")),
        false => Scenario::load(path),
    }
}

#[derive(clap::Args)]
pub struct ChangeArgs {
    /// Replaces the number of validators
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// Replaces the size of the blocks, as in 250kB or 8MB
    #[arg(long, value_name = "SIZE")]
    block_size: Option<Size>,
    /// Replaces the number of slots
    #[arg(long, value_name = "N")]
    slots: Option<u64>,
    /// Replaces any key of the scenario, as in network.link_mbit=2000; may be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

impl ChangeArgs {
    pub fn apply(&self, scenario: Scenario, seed: Option<u64>) -> Result<Scenario, ScenarioError> {
        let Self { nodes, block_size, slots, .. } = *self;
        let scenario = scenario.with(Overrides { nodes, block_size, slots, seed })?;
        self.set.iter().try_fold(scenario, |scenario, set| scenario.set(set))
    }
}

#[derive(clap::Args)]
pub struct ReportArgs {
    /// Write the report to this file, as JSON
    #[arg(long, value_name = "OUT.json")]
    report: Option<PathBuf>,
    /// Write the report to this file, as one self-contained web page
    #[arg(long, value_name = "OUT.html")]
    html: Option<PathBuf>,
    /// Also print where the time went, for a run of real processes
    #[arg(long)]
    breakdown: bool,
}

impl ReportArgs {
    /// Checks the record, prints the summary, and writes the reports that were asked for.
    pub fn judge(&self, record: &Record) -> Outcome {
        let report = kestrel_check::check(record);
        if let Some(breakdown) = report.breakdown.as_ref().filter(|_| self.breakdown) {
            confirm!("{breakdown}");
        }
        confirm!("{report}");
        if let Some(path) = &self.report {
            report.write_json(path).with_context(|| format!("cannot write {}", path.display()))?;
        }
        if let Some(path) = &self.html {
            std::fs::write(path, html::page(record, &report))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(ExitCode::from(report.exit_code()))
    }
}

pub fn progress_bar(length: u64, template: &str) -> anyhow::Result<ProgressBar> {
    Ok(ProgressBar::new(length).with_style(ProgressStyle::with_template(template)?))
}
