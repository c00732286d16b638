//! `kestrel status`.

use std::process::ExitCode;

use kestrel_api::{Client, Target};

use crate::Outcome;

/// Describe a running node.
#[derive(clap::Args)]
pub struct Args {
    /// The node's API: HOST:PORT or unix:PATH.
    #[arg(long, default_value = "127.0.0.1:7500")]
    api: String,
}

pub async fn run(args: Args) -> Outcome {
    println!("{:#?}", Client::connect(&Target::new(args.api)).await?.status().await?);
    Ok(ExitCode::SUCCESS)
}
