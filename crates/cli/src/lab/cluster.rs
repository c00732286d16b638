//! `kestrel cluster`, and the hidden commands that it runs.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{anyhow, ensure};
use kestrel_scenario::record::Record;
use kestrel_scenario::script::Script;
use kestrel_testnet::launcher::{self, ClusterError, Options, Share};

use super::experiment::{ReportArgs, ScenarioArgs};
use crate::Outcome;
use crate::log::Log;

/// The exit code that shells use for a command that Ctrl-C ended.
const INTERRUPTED: u8 = 130;

/// Run a scenario on real node processes, and check the promises
///
/// To use several machines, give each the same scenario, --hosts and --start-at, and its own
/// --host-index. Then collect the event records, and merge them with `kestrel report`. If a machine
/// loses power, run the same command on it again to rejoin the run.
///
/// The nodes' keys follow from the scenario's seed. They are for tests only.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    #[command(flatten)]
    output: ReportArgs,
    /// Keep the record of every call, event and fault, in this file or folder [default with
    /// --hosts: the working directory]
    #[arg(long, value_name = "PATH")]
    events: Option<PathBuf>,
    /// The folder for the nodes' data during the run [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// After the scenario, leave the nodes running as a devnet until Ctrl-C
    #[arg(long, conflicts_with = "hosts")]
    keep: bool,
    /// The machines of the run, each as HOST or HOST:PORT. A machine uses that UDP port (9000 by
    /// default), and the following ports for its nodes
    #[arg(long, value_delimiter = ',', value_name = "A,B,C", requires_all = ["host_index", "start_at"])]
    hosts: Vec<String>,
    /// This machine's position in --hosts, counting from 0
    #[arg(long, value_name = "I", requires = "hosts")]
    host_index: Option<usize>,
    /// When slot 0 starts: seconds since the Unix epoch, or a time such as 2027-01-04T16:00:00Z
    #[arg(long, value_name = "TIME", requires = "hosts", value_parser = unix_ms)]
    start_at: Option<u64>,
}

#[derive(clap::Args)]
pub struct NodeArgs {
    folder: PathBuf,
    node: usize,
    /// If given, the allocator is tuned for this file's blocks, as that of `kestrel node` is.
    #[arg(long)]
    pub validator_file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct JanitorArgs {
    folder: PathBuf,
}

pub fn run(args: Args) -> Outcome {
    match play(&args) {
        Err(error) if matches!(error.downcast_ref(), Some(ClusterError::Interrupted)) => {
            say!("interrupted; the nodes are stopped and their data is removed");
            Ok(ExitCode::from(INTERRUPTED))
        }
        outcome => outcome,
    }
}

fn play(args: &Args) -> Outcome {
    let options = args.options()?;
    let mut cluster = launcher::launch(script(args, &options)?, &options)?;
    let record = cluster.play()?;
    if let (Some(path), 2..) = (&options.events, args.hosts.len()) {
        confirm!("This host's part of the run is done, and its record is {}.", path.display());
        confirm!("For the verdict, give all hosts' records to `kestrel report`.");
        return Ok(ExitCode::SUCCESS);
    }
    let verdict = args.output.judge(&record)?;
    if args.keep {
        cluster.keep()?;
    }
    Ok(verdict)
}

/// Works out the run's script. That takes seconds for a long run, so a host that rejoins takes the
/// script from its own record instead.
fn script(args: &Args, options: &Options) -> anyhow::Result<Arc<Script>> {
    let (scenario, hosts) = (args.scenario.load()?, args.hosts.len().max(1));
    let rejoins =
        args.start_at.is_some_and(|at| (UNIX_EPOCH + Duration::from_millis(at)).elapsed().is_ok());
    let earlier =
        options.events.as_ref().filter(|_| rejoins).and_then(|path| Record::read(&[path]).ok());
    match earlier.map(|record| record.script) {
        Some(script) if script.scenario == scenario && script.world.hosts == hosts => Ok(script),
        _ => Ok(Arc::new(Script::new(scenario, hosts)?)),
    }
}

impl Args {
    fn options(&self) -> anyhow::Result<Options> {
        let share = self.host_index.zip(self.start_at).map(|(index, genesis_unix_ms)| Share {
            hosts: self.hosts.clone(),
            index,
            genesis_unix_ms,
        });
        let (index, hosts) = (self.host_index.unwrap_or(0), self.hosts.len().max(1));
        ensure!(index < hosts, "--host-index is {index}, and must be below {hosts}");
        let events = self.events.clone().or(share.as_ref().map(|_| ".".into()));
        let in_folder = |path: PathBuf| path.join(format!("host-{index}.jsonl"));
        Ok(Options {
            program: std::env::current_exe()?,
            data: self.data.clone().unwrap_or_else(std::env::temp_dir),
            events: events.map(|path| if path.is_dir() { in_folder(path) } else { path }),
            share,
            devnet: self.keep,
        })
    }
}

fn unix_ms(text: &str) -> anyhow::Result<u64> {
    let since_epoch = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_rfc3339_weak(text)?.duration_since(UNIX_EPOCH)?,
    };
    Ok(since_epoch.as_millis().try_into()?)
}

pub fn run_node(args: NodeArgs) -> Outcome {
    Log::default().around(|_| {
        launcher::run_node(&args.folder, args.node).map_err(|error| anyhow!(error))?;
        Ok(ExitCode::SUCCESS)
    })
}

pub fn run_janitor(args: JanitorArgs) -> Outcome {
    launcher::janitor(&args.folder)?;
    Ok(ExitCode::SUCCESS)
}
