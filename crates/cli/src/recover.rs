//! `kestrel recover`.

use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_node::Node;
use kestrel_store::RecoveryReport;

use crate::Outcome;
use crate::config::NodeFile;

/// Rebuild a stopped node's data folder from its segments and its archive.
///
/// Run it, as the user who runs the node, when the node refuses its folder and names this command, or to have the folder
/// accept a corrected validator file. It can be interrupted, and goes on when it is run again.
/// Never put it in a start-up script: what it accepts as lost might only have been left out of a copy.
#[derive(clap::Args)]
pub struct Args {
    /// The node's config, which names the folder and the archive.
    #[arg(long, value_name = "FILE", env = "KESTREL_CONFIG")]
    config: PathBuf,
    /// Look for no damage in the history that a sound checkpoint covers, which would read the whole archive.
    /// This is enough to correct a validator file.
    #[arg(long)]
    quick: bool,
}

pub fn run(args: Args) -> Outcome {
    let config = NodeFile::read(&args.config)?.node()?;
    let recover = if args.quick { Node::recover_quickly } else { Node::recover };
    let report = recover(&config, crate::progress::lines("read", "segments"))?;
    warn_of_losses(&report);
    let root = report.root.map_or("genesis".into(), |root| config.cluster.lanes().show_block(root));
    confirm!(
        "Recovered {}, with the root {root} and {} other blocks.\n\
         Start the node, and give it its epochs, its root and a true signing floor.",
        config.data_dir.display(),
        report.forks
    );
    Ok(ExitCode::SUCCESS)
}

pub fn warn_of_losses(report: &RecoveryReport) {
    for segment in &report.incomplete {
        say!(
            "warning: {} was missing or incomplete, now or at an earlier recovery, and what it had is lost",
            segment.display()
        );
    }
}
