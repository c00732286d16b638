//! The `kestrel` command. Each subcommand is a module with its `Args` and a `run`.
//!
//! Every subcommand exits with 0 if all is well, with 1 if it ran and the answer is no (a promise
//! was broken, a check failed, the node refused), and with 2 if its input or set-up is at fault.

mod sim;
mod status;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Coded block broadcast over relay trees.
#[derive(Parser)]
#[command(name = "kestrel", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Status(status::Args),
    Sim(sim::Args),
}

/// How a subcommand ended. An error is printed, and exits with 2, or with 1 if it is a node's.
type Outcome = anyhow::Result<ExitCode>;

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Status(args) => on_runtime(status::run(args)),
        Command::Sim(args) => sim::run(args),
    };
    outcome.unwrap_or_else(|error| match error.downcast_ref::<kestrel_api::Status>() {
        Some(status) => {
            eprintln!("error: {} ({:?})", status.message(), status.code());
            ExitCode::FAILURE
        }
        None => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    })
}

fn on_runtime(command: impl Future<Output = Outcome>) -> Outcome {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
