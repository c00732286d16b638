//! `kestrel completions`.

use std::io::{self, Write};
use std::process::ExitCode;

use clap_complete::Shell;

use crate::Outcome;

/// Print a script that completes this command's subcommands and options in a shell
///
/// For bash, put `source <(kestrel completions bash)` in ~/.bashrc.
#[derive(clap::Args)]
pub struct Args {
    shell: Shell,
}

pub fn run(args: Args, mut command: clap::Command) -> Outcome {
    // The generator panics if a write fails, so it is not given the output itself.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "kestrel", &mut script);
    io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
