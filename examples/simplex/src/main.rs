//! A ledger of four processes, in which Commonware's simplex votes on ids and Kestrel Turbine
//! carries the blocks. Read [`glue`] first.

mod bare;
mod glue;
mod launcher;
mod validator;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;

use crate::launcher::Ledger;

const VALIDATORS: u16 = 4;
const HALT: Duration = Duration::from_secs(15);

/// Starts four validators on this machine, and shows the blocks that they finalize.
#[derive(Parser)]
struct Settings {
    /// The size of each block, up to 8,000,000.
    #[arg(long, default_value_t = 100_000)]
    block_bytes: usize,
    /// The share of Kestrel's packets to drop, such as 0.15.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Finalize bare digests, without Kestrel, for comparison.
    #[arg(long)]
    bare: bool,
    /// How many seconds to measure for.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Then kill a validator, and later halt the others for 15 s. Finalizing must resume each time.
    #[arg(long)]
    faults: bool,
    /// The first of four ports, for both TCP and UDP.
    #[arg(long, default_value_t = 7600)]
    port: u16,
    /// The launcher gives these two to each validator's process.
    #[arg(long, hide = true, requires = "folder")]
    index: Option<u16>,
    #[arg(long, hide = true)]
    folder: Option<PathBuf>,
}

fn main() -> Result<()> {
    let settings = Settings::parse();
    if let (Some(index), Some(folder)) = (settings.index, &settings.folder) {
        launcher::exit_with_launcher();
        return validator::run(&settings, index, folder);
    }
    let mut ledger = Ledger::start()?;
    ledger.await_new_blocks("the start")?;
    let rate = ledger.watch(Duration::from_secs(settings.seconds))?;
    println!("finalized {rate:.1} blocks a second");
    if settings.faults {
        ledger.kill_one()?;
        ledger.await_new_blocks("a validator was killed")?;
        ledger.halt(HALT)?;
        ledger.await_new_blocks("the halt")?;
    }
    Ok(())
}
