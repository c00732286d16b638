//! `kestrel archive`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use kestrel_store::{Reader, Store};

use crate::Outcome;
use crate::config::NodeFile;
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
    /// This is for when the node's own archive is lost for good; a full copy needs no such step. The
    /// blocks that have moved and are not in this archive then count as damaged: each is fetched
    /// from peers when it is read, and is lost if they lack it. Run this as the node's user.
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
        Command::Adopt { config } => {
            let config = NodeFile::read(&config)?.node()?;
            let history = config.history.as_ref().context("the config has no [history] table")?;
            // Unlike a store, a reader does not create a data folder that is absent.
            let cluster = Reader::open(config.folder()?)?.cluster();
            Store::open(config.folder()?, cluster)?.0.adopt_archive(&*history.archive)?
        }
    };
    writeln!(Output, "{id}")?;
    Ok(ExitCode::SUCCESS)
}
