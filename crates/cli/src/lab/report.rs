//! `kestrel report`.

use std::path::PathBuf;

use kestrel_scenario::record::Record;

use super::experiment::ReportArgs;
use crate::Outcome;

/// Merge the event records of a run's hosts, and check them against the promises
///
/// Each host's times are corrected by its estimated clock offset. A record that is missing or cut
/// short fails the run, unless the scenario says that its host was killed.
#[derive(clap::Args)]
pub struct Args {
    /// Event records, or folders to search for .jsonl files
    #[arg(required = true, value_name = "DIR")]
    records: Vec<PathBuf>,
    #[command(flatten)]
    output: ReportArgs,
}

pub fn run(args: Args) -> Outcome {
    args.output.judge(&Record::read(&args.records)?)
}
