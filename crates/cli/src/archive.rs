//! `kestrel archive`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use kestrel_store::{ArchiveId, OsDisk, Reader, Recovery, Store};

use crate::Outcome;
use crate::config::NodeFile;
use crate::recover::warn_of_losses;
use crate::verdict::Output;

/// Make an archive for old blocks, or change which archive a node accepts.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an archive by giving it a random identity, and print the identity.
    ///
    /// A node uses no archive that lacks an identity. An archive that has one keeps it. Do this
    /// once, by hand: a start-up script that did it would make an archive of an empty mount point.
    Init {
        /// A folder that exists, or s3://BUCKET/PREFIX.
        location: String,
    },
    /// Make a stopped node accept the archive in its config, whatever that holds.
    ///
    /// This is for when the node's own archive, or a part of it, is lost for good; a full copy needs no such step. The
    /// blocks that have moved and are not in this archive then count as damaged: each is fetched
    /// from peers when it is read, and is lost if they lack it. A folder that needs `kestrel recover` is
    /// recovered too. Run this as the node's user.
    Adopt {
        /// The node's config.
        #[arg(long, value_name = "FILE", env = "KESTREL_CONFIG")]
        config: PathBuf,
    },
}

pub fn run(command: Command) -> Outcome {
    let id = match command {
        Command::Init { location } => {
            kestrel_archive::init_archive(&*kestrel_archive::open(&location)?)?
        }
        Command::Adopt { config } => adopt(&config)?,
    };
    writeln!(Output, "{id}")?;
    Ok(ExitCode::SUCCESS)
}

fn adopt(config: &Path) -> anyhow::Result<ArchiveId> {
    let config = NodeFile::read(config)?.node()?;
    let history = config.history.as_ref().context("the config has no [history] table")?;
    let archive = &history.archive;
    let mut recovery = Recovery::open(Arc::new(OsDisk), config.folder()?)?;
    // A lost archive lets the disk fill up, and only moves to the new one can empty it.
    if !recovery.has_room()? && Reader::open(config.folder()?).is_ok() {
        let cluster = recovery.cluster();
        drop(recovery);
        let id = Store::open(config.folder()?, cluster)?.0.adopt_archive(&**archive)?;
        say!(
            "warning: the disk is too full to copy into the log what only the index now knows: run \
             this command again once the node has made room"
        );
        return Ok(id);
    }
    let id = recovery.adopt_archive(archive.clone())?;
    recovery.set_local_limit(history.local_limit_bytes);
    warn_of_losses(&recovery.run(crate::progress::lines("read", "segments"))?);
    Ok(id)
}
