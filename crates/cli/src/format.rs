//! `kestrel format`.

use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_node::Node;

use crate::Outcome;
use crate::config::NodeFile;

/// Make a node's data folder on a new disk. It never overwrites one.
///
/// Run it once, as the user who runs the node, with the disk mounted. Never put it in a start-up script: if the
/// disk were mounted late, the node would run on a second folder, which the mount then hides.
#[derive(clap::Args)]
pub struct Args {
    /// The node's config, which names the folder and the cluster.
    #[arg(long, value_name = "FILE", env = "KESTREL_CONFIG")]
    config: PathBuf,
}

pub fn run(args: Args) -> Outcome {
    let config = NodeFile::read(&args.config)?.node()?;
    Node::format(&config)?;
    confirm!("Made {} for cluster {}.", config.data_dir.display(), config.cluster.id());
    Ok(ExitCode::SUCCESS)
}
