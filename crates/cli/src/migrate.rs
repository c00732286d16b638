//! `kestrel migrate`.

use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_migrate::Migration;
use kestrel_store::FORMAT;

use crate::Outcome;
use crate::config::NodeFile;

/// Bring a stopped node's data folder, and its archived blocks, from an earlier release's format.
///
/// Run it as the user who runs the node. It needs room for a second copy of the local blocks, and writes the archived
/// ones to the archive again. It can be interrupted, and goes on when it is run again. The earlier release opens the
/// folder until the last step, and never afterwards.
#[derive(clap::Args)]
pub struct Args {
    /// The node's config, which names the folder and the archive.
    #[arg(long, value_name = "FILE", env = "KESTREL_CONFIG")]
    config: PathBuf,
}

pub fn run(args: Args) -> Outcome {
    let config = NodeFile::read(&args.config)?.node()?;
    let mut migration = Migration::new(config.folder()?);
    migration.archive = config.history.map(|it| (it.archive, it.local_limit_bytes));
    let folder = config.data_dir.display();
    let Some(report) = migration.run(crate::progress::lines("copied", "rooted blocks"))? else {
        confirm!("{folder} is in format {FORMAT} already.");
        return Ok(ExitCode::SUCCESS);
    };
    for block in &report.damaged_forks {
        say!(
            "warning: block {block} was damaged and is not rooted; the node will fetch it if it needs it"
        );
    }
    let root = report.root.map_or("genesis".into(), |root| root.to_string());
    confirm!("Brought {folder} from format {} to {FORMAT}, with the root {root}.", report.format);
    Ok(ExitCode::SUCCESS)
}
