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
const LATE_BY: Duration = Duration::from_secs(5);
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
    /// Start a validator 5 s late, kill and restart it, kill another, and halt the rest for 15 s.
    /// Every live validator must have the whole chain after each.
    #[arg(long, conflicts_with = "bare")]
    faults: bool,
    /// The first of four ports, for both TCP and UDP.
    #[arg(long, default_value_t = 7600)]
    port: u16,
    /// The launcher gives these three to each validator's process.
    #[arg(long, hide = true, requires = "folder")]
    index: Option<u16>,
    #[arg(long, hide = true)]
    folder: Option<PathBuf>,
    #[arg(long, hide = true)]
    never_signed: bool,
}

fn main() -> Result<()> {
    let settings = Settings::parse();
    if let (Some(index), Some(folder)) = (settings.index, &settings.folder) {
        launcher::exit_with_launcher();
        return validator::run(&settings, index, folder);
    }
    let (mut ledger, last) = (Ledger::new()?, VALIDATORS - 1);
    (0..last).try_for_each(|index| ledger.start(index))?;
    if settings.faults {
        ledger.await_new_blocks("the start of three validators")?;
        ledger.listen(LATE_BY)?;
    }
    ledger.start(last)?;
    ledger.await_new_blocks("the start of the fourth validator")?;
    let rate = ledger.watch(Duration::from_secs(settings.seconds))?;
    println!("finalized {rate:.1} blocks a second");
    if settings.faults {
        ledger.kill(last)?;
        ledger.await_new_blocks("a validator was killed")?;
        ledger.start(last)?;
        ledger.await_new_blocks("its restart")?;
        // From here on there is no quorum without the validator that has restarted.
        ledger.kill(0)?;
        ledger.await_new_blocks("another was killed")?;
        ledger.halt(HALT)?;
        ledger.await_new_blocks("the halt")?;
    }
    Ok(())
}
