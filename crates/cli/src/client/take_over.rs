//! `kestrel take-over`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use kestrel_api::{Client, Target};
use kestrel_shred::Slot;

use super::{Connection, Deadline, NotConnected, allow_signing, target};
use crate::Outcome;
use crate::config::{NodeFile, read, read_token};

/// Make a hot spare the validator.
///
/// The old host may be running, dead or cut off. The validator must book its slots (`books_slots`), so that no slot is
/// signed by both. If the command is interrupted, or a host has been wiped or restored, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// The config of the old host, which then stands by at once, and not only when it hears this one.
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// That node's HOST:PORT or unix:PATH, instead of its config.
    #[arg(long, value_name = "ADDRESS", conflicts_with = "from")]
    from_api: Option<String>,
    /// The file with that node's token.
    #[arg(long, value_name = "FILE", requires = "from_api")]
    from_token_file: Option<PathBuf>,
    /// Use TLS to that node, and trust this PEM certificate.
    #[arg(long, value_name = "FILE", requires = "from_api")]
    from_ca_file: Option<PathBuf>,
    /// Give a floor too. Only this makes a host without `spare_key_file` the validator again. There you promise that every other
    /// host is a spare or stays off. If that or --floor is false, and the validator does not book, a slot can be signed twice.
    #[arg(long, requires = "floor")]
    force: bool,
    /// With --force: the slot after the last that any host may have signed.
    #[arg(long, value_name = "SLOT", requires = "force")]
    floor: Option<u64>,
    /// Give that floor although it is over an hour ahead. A floor never falls.
    #[arg(long, requires = "force")]
    far_ahead: bool,
    /// Give up if a node has not answered after this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    Deadline::after(Some(args.wait)).call(take_over(&args)).await?;
    Ok(ExitCode::SUCCESS)
}

async fn take_over(args: &Args) -> Result<()> {
    let spare = args.node.open().await?;
    if let Some(floor) = args.floor {
        allow_signing::check_distance(&spare.status().await?, Slot(floor), args.far_ahead)?;
    }
    let mut ticket = spare.bid().await?;
    if let Some(old) = args.old_host()? {
        let old = Client::connect(&old).await.context(NotConnected)?;
        ticket = old.hand_over(ticket).await.context("the old host has not handed over")?;
    }
    let term = match args.floor.map(Slot) {
        Some(floor) => spare.force_take_over(ticket, floor).await?.number,
        None => spare.take_over(ticket).await?.number,
    };
    let signs = allow_signing::describe(&spare.status().await?);
    confirm!("the node is the validator, in term {term}, and signs {signs}");
    Ok(())
}

impl Args {
    fn old_host(&self) -> Result<Option<Target>> {
        let Some(address) = &self.from_api else {
            return self.from.as_ref().map(|config| target(&NodeFile::read(config)?)).transpose();
        };
        let token = self.from_token_file.as_deref().map(read_token).transpose()?;
        let authority = self.from_ca_file.as_deref().map(read).transpose()?;
        Ok(Some(Target { token, authority, ..Target::new(address) }))
    }
}
