//! The `kestrel` command. Each subcommand is a module with its `Args` and a `run`.
//!
//! Every subcommand exits with 0 on success. It exits with 1 if it ran but the outcome is negative:
//! a promise was broken, a check failed, or the node refused. It exits with 2 if its input or
//! set-up is at fault, as when no node answers at the address that it was given.

// `json!` recurses for each key of the status.
#![recursion_limit = "256"]

/// Like `eprintln!`, but a full or closed standard error does not end the command half way.
macro_rules! say {
    ($($line:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($line)*);
    }};
}

/// Like `println!`, for what a command has done. If standard output cannot take the line, it goes to standard
/// error. The command does not fail for that, since it might then be run again.
macro_rules! confirm {
    ($($line:tt)*) => {{
        use std::io::Write;
        let line = format!($($line)*);
        if writeln!(crate::verdict::Output, "{line}").is_err() {
            say!("{line}");
        }
    }};
}

mod allocator;
mod archive;
mod client;
mod completions;
mod config;
mod doctor;
mod format;
mod help;
mod init;
mod inspect;
mod keygen;
#[cfg(feature = "lab")]
mod lab;
mod launch_note;
mod log;
mod log_queue;
mod migrate;
mod node;
mod plan;
mod progress;
mod recover;
mod reload;
mod systemd;
mod verdict;
mod verify_proof;

use std::io;
use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (wire, disk) = (kestrel_protocol::WIRE_VERSION, kestrel_store::FORMAT);
    format!("{} (wire format {wire}, disk format {disk})", env!("CARGO_PKG_VERSION"))
});

const HELP_WIDTH: usize = 100;

/// Coded block broadcast over relay trees.
#[derive(Parser)]
#[command(name = "kestrel", version = &**VERSION, max_term_width = HELP_WIDTH)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Plan(plan::Args),
    Init(init::Args),
    Keygen(keygen::Args),
    Format(format::Args),
    Doctor(doctor::Args),
    Node(node::Args),
    #[command(subcommand)]
    Archive(archive::Command),
    #[command(flatten)]
    Client(client::Command),
    VerifyProof(verify_proof::Args),
    Inspect(inspect::Args),
    Recover(recover::Args),
    Migrate(migrate::Args),
    Completions(completions::Args),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(lab::Command),
}

/// How a subcommand ended. `main` prints an error, and exits with 1 if it came from a node, and
/// otherwise with 2.
type Outcome = anyhow::Result<ExitCode>;

fn main() -> ExitCode {
    let matches = help::grouped(Cli::command()).get_matches();
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let outcome = match cli.command {
        Command::Plan(args) => plan::run(args),
        Command::Init(args) => init::run(args),
        Command::Keygen(args) => keygen::run(args),
        Command::Format(args) => format::run(args),
        Command::Doctor(args) => on_runtime(doctor::run(args)),
        Command::Node(args) => node::run(args),
        Command::Archive(command) => archive::run(command),
        Command::Client(command) => on_runtime(client::run(command)),
        Command::VerifyProof(args) => verify_proof::run(args),
        Command::Inspect(args) => inspect::run(args),
        Command::Recover(args) => recover::run(args),
        Command::Migrate(args) => migrate::run(args),
        Command::Completions(args) => completions::run(args, Cli::command()),
        #[cfg(feature = "lab")]
        Command::Lab(command) => lab::run(command),
    };
    outcome.unwrap_or_else(complain)
}

fn complain(error: anyhow::Error) -> ExitCode {
    if let Some(status) = error.downcast_ref::<kestrel_api::Status>() {
        // A node's own answer never has a source.
        if error.is::<client::NotConnected>() || std::error::Error::source(status).is_some() {
            say!("error: {}", status.message());
            return ExitCode::from(2);
        }
        say!("error: {} ({:?})", status.message(), status.code());
        return ExitCode::FAILURE;
    }
    // A broken pipe means that the reader of our output, such as `head`, has seen enough. A command that
    // has a verdict to give never ends here, since it writes to `verdict::Output`.
    if error.downcast_ref::<io::Error>().is_some_and(|io| io.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    say!("error: {error:#}");
    ExitCode::from(2)
}

/// The command's connections run on a second thread. So they answer the node's pings while the command waits for its
/// input, its output or a child.
fn on_runtime(command: impl Future<Output = Outcome>) -> Outcome {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(1).enable_all().build()?.block_on(command)
}
