//! `kestrel migrate`.

use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_migrate::Migration;
use kestrel_node::{ClusterId, Slot, read_key_file};
use kestrel_store::FORMAT;

use crate::Outcome;
use crate::client::sign::migrate_record;
use crate::config::NodeFile;

/// Bring a stopped node's data folder, and its archived blocks, from an earlier release's format.
///
/// Run it as the user who runs the node. It needs room for a second copy of the local blocks, and writes the archived
/// ones to the archive again. It can be interrupted, and goes on when it is run again. The earlier release opens the
/// folder until the last step, and never afterwards.
///
/// With --signer, it brings over the record of a stopped `kestrel sign` instead.
#[derive(clap::Args)]
pub struct Args {
    /// The node's config, which names the folder and the archive.
    #[arg(long, value_name = "FILE", env = "KESTREL_CONFIG", required_unless_present = "signer")]
    config: Option<PathBuf>,
    /// The key of a signer that has a record, and no directory KEY_FILE.slots.
    #[arg(long, value_name = "KEY_FILE", requires_all = ["cluster", "signed_elsewhere"])]
    signer: Option<PathBuf>,
    /// The id of the signer's cluster. Run the command once for each that the key has signed for.
    #[arg(long, value_name = "ID", requires = "signer")]
    cluster: Option<ClusterId>,
    /// The signer's record [default: KEY_FILE.signed].
    #[arg(long, value_name = "FILE", requires = "signer")]
    record: Option<PathBuf>,
    /// The highest slot that the key may have signed inside a node or by another signer, or `none`.
    #[arg(long, value_name = "SLOT", requires = "signer", value_parser = slot_or_none)]
    signed_elsewhere: Option<Highest>,
}

type Highest = Option<Slot>;

fn slot_or_none(word: &str) -> Result<Highest, std::num::ParseIntError> {
    (word != "none").then(|| word.parse().map(Slot)).transpose()
}

pub fn run(args: Args) -> Outcome {
    let (Some(key_file), Some(cluster), Some(elsewhere)) =
        (args.signer, args.cluster, args.signed_elsewhere)
    else {
        return migrate_folder(args.config.expect("it is required without --signer"));
    };
    let key = read_key_file(&key_file)?.public();
    match migrate_record(&key_file, key, args.record, cluster, elsewhere)? {
        Some(slot) => confirm!("The signer can start, and signs only the slots after {slot}."),
        None => confirm!("The signer can start, and its key has signed nothing yet."),
    }
    Ok(ExitCode::SUCCESS)
}

fn migrate_folder(config: PathBuf) -> Outcome {
    let config = NodeFile::read(&config)?.node()?;
    let mut migration = Migration::new(config.folder()?);
    migration.follows_consensus = config.cluster.schedule().is_opened_by_client();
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
