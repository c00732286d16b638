//! A ledger of four processes, in which Commonware's simplex votes on ids and Kestrel Turbine
//! carries the blocks and the votes. Read [`glue`] first.

mod bare;
mod epoch;
mod glue;
mod launcher;
mod validator;
mod votes;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Parser};
use commonware_cryptography::sha256::Digest;
use kestrel_node::BlockId;

use crate::epoch::Epoch;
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
    /// The share of all packets to drop, such as 0.15.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Finalize bare digests, with no blocks, for comparison.
    #[arg(long)]
    bare: bool,
    /// How many seconds to measure for.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// Start a validator 5 s late, kill and restart it, kill another, and halt the rest for 15 s.
    /// Every live validator must have the whole chain after each.
    #[arg(long, conflicts_with = "bare")]
    faults: bool,
    /// Replace a validator by a newcomer that joins late, and then wipe another's disk. Both must
    /// lead again, and make up the quorum.
    #[arg(long, conflicts_with_all = ["bare", "faults"])]
    changes: bool,
    /// The first of five UDP ports.
    #[arg(long, default_value_t = 7600)]
    port: u16,
    /// The launcher gives the rest to each validator's process.
    #[arg(long, hide = true, requires = "folder")]
    index: Option<u16>,
    #[arg(long, hide = true)]
    folder: Option<PathBuf>,
    #[command(flatten)]
    briefing: Briefing,
}

// What an operator tells a validator as it starts.
#[derive(Args, Default)]
struct Briefing {
    /// A slot above all that its key may have signed.
    #[arg(long, hide = true)]
    floor: Option<u64>,
    /// Whether its disk is new, and is to be formatted.
    #[arg(long, hide = true)]
    new_disk: bool,
    /// Whether no block is final yet.
    #[arg(long, hide = true)]
    new_ledger: bool,
    /// The last block of the first epoch, if that is over.
    #[arg(long, hide = true)]
    handover: Option<BlockId>,
    /// A final block to start from, if it is not to fetch the chain from genesis.
    #[arg(long, hide = true)]
    start: Option<BlockId>,
}

impl Briefing {
    /// For a key that has never signed.
    fn fresh() -> Self {
        Self { floor: Some(0), new_disk: true, ..Self::default() }
    }

    /// For a validator without which the others have gone on, so that they are past every view that it has reached.
    fn returning(ledger: &Ledger) -> Result<Self> {
        Ok(Self { floor: Some(ledger.latest()?.slot().next().0), ..Self::default() })
    }
}

fn main() -> Result<()> {
    let settings = Settings::parse();
    if let (Some(index), Some(folder)) = (settings.index, &settings.folder) {
        launcher::exit_with_launcher();
        return validator::run(&settings, index, folder);
    }
    let (mut ledger, last) = (Ledger::new()?, VALIDATORS - 1);
    for index in 0..last {
        ledger.start(index, Briefing { new_ledger: true, ..Briefing::fresh() })?;
    }
    if settings.faults {
        ledger.await_new_blocks("the start of three validators")?;
        ledger.listen(LATE_BY)?;
    }
    ledger.start(last, Briefing::fresh())?;
    ledger.await_new_blocks("the start of the fourth validator")?;
    if settings.changes {
        make_changes(&mut ledger, &settings)?;
    }
    let rate = ledger.watch(Duration::from_secs(settings.seconds))?;
    println!("finalized {rate:.1} blocks a second");
    if settings.faults {
        cause_faults(&mut ledger)?;
    }
    if settings.changes {
        ledger.kill(1)?;
        ledger.await_new_blocks("a kill that left both of them in the quorum")?;
    }
    Ok(())
}

fn cause_faults(ledger: &mut Ledger) -> Result<()> {
    let last = VALIDATORS - 1;
    ledger.kill(last)?;
    ledger.await_new_blocks("a validator was killed")?;
    ledger.start(last, Briefing::returning(ledger)?)?;
    ledger.await_new_blocks("its restart")?;
    // From here on there is no quorum without the validator that has restarted.
    ledger.kill(0)?;
    ledger.await_new_blocks("another was killed")?;
    ledger.halt(HALT)?;
    ledger.await_new_blocks("the halt")
}

fn make_changes(ledger: &mut Ledger, settings: &Settings) -> Result<()> {
    let (leaver, wiped, newcomer) = (0, VALIDATORS - 1, VALIDATORS);
    let last = ledger.await_end_of(&Epoch::first(settings))?;
    let (epoch, handover) = (Epoch::second(Digest(last.0)), Some(last));
    ledger.kill(leaver)?;
    ledger.await_new_blocks("the validator set changed")?;

    let start = Some(ledger.latest()?);
    ledger.start(newcomer, Briefing { handover, start, ..Briefing::fresh() })?;
    ledger.await_new_blocks("a newcomer joined late")?;
    ledger.await_block_of(newcomer, &epoch)?;

    ledger.wipe(wiped)?;
    ledger.await_new_blocks("a validator lost its disk")?;
    ledger.start(wiped, Briefing { new_disk: true, handover, ..Briefing::returning(ledger)? })?;
    ledger.await_new_blocks("it came back, and fetched the chain from genesis")?;
    ledger.await_block_of(wiped, &epoch)
}
