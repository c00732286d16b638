//! `kestrel inspect`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use kestrel_protocol::{BlockInfo, Cluster};
use kestrel_shred::{Lanes, Slot};
use kestrel_store::{Error, Reader};

use crate::Outcome;
use crate::verdict::Output;

/// How many of the rooted chain's latest slots are listed when `--from` is not given.
const RECENT_SLOTS: u64 = 20;

/// List the rooted chain, forks and proofs in a data folder, and optionally verify them. The folder
/// is not changed.
#[derive(clap::Args)]
pub struct Args {
    /// A node's data folder.
    folder: PathBuf,
    /// List the rooted chain from this slot on, instead of only its last 20 slots.
    #[arg(long, value_name = "SLOT")]
    from: Option<u64>,
    /// Read everything back, and check it against the signed Merkle roots. The node may be running.
    #[arg(long)]
    verify: bool,
    /// The validator file. With it, each signer is also checked to be its slot's leader. For a
    /// rooted block, a mismatch is a flaw only if the block's epoch names its last slot.
    #[arg(long, value_name = "FILE", requires = "verify")]
    validators: Option<PathBuf>,
    /// The node's archive: a folder, or s3://BUCKET/PREFIX. With it, all that has moved
    /// there is checked too.
    #[arg(long, value_name = "LOCATION", requires = "verify")]
    archive: Option<String>,
}

pub fn run(args: Args) -> Outcome {
    let mut reader = match Reader::open(&args.folder) {
        Err(flaw @ (Error::NeedsRecovery(_) | Error::LostIdentity(_))) => {
            say!("error: {flaw}");
            return Ok(ExitCode::FAILURE);
        }
        reader => reader?,
    };
    if let Some(location) = &args.archive {
        reader.set_archive(kestrel_archive::open(location)?);
        reader = reader.with_archive();
    }
    let cluster = args.validators.map(|file| read_cluster(&file, &reader)).transpose()?;
    let out = &mut Output;
    let listed = list(out, &reader, args.from)?;
    let verified = !args.verify || verify(out, &reader, cluster.as_ref())?;
    Ok(if listed && verified { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The cluster as the folder's node knew it: the validator file, plus the epochs that are stored in
/// the folder.
fn read_cluster(file: &Path, reader: &Reader) -> anyhow::Result<Cluster> {
    let cluster = kestrel_node::read_validator_file(file)?;
    let (given, found) = (cluster.id(), reader.cluster());
    ensure!(given == found, "the validator file is for cluster {given}, the folder for {found}");
    let (given, found) = (cluster.lanes(), reader.lanes());
    ensure!(given == found, "the validator file has {given} lanes, and the folder {found}");
    let epochs = reader.epochs();
    let cluster = cluster.with_stored_epochs(&epochs)?;
    Ok(cluster.keeping_epochs_from(reader.epochs_kept_from()))
}

/// Prints the folder's contents, and returns whether the rooted chain could be read to its end.
fn list(out: &mut impl Write, reader: &Reader, from: Option<u64>) -> anyhow::Result<bool> {
    writeln!(out, "cluster {}", reader.cluster())?;
    let lanes = reader.lanes();
    for (lane, root) in lanes.iter().zip(reader.cut()) {
        writeln!(out, "root    {}", root.map_or("genesis".into(), |root| lanes.show_block(root)))?;
        if let Some(start) = reader.start(lane) {
            let why = match start.parent.is_some_and(|it| reader.has_forgotten(it.slot)) {
                true => "the node has forgotten the earlier blocks",
                false => "the node joined late, and lacks earlier blocks",
            };
            writeln!(out, "start   {}; {why}", lanes.show_block(start.block))?;
        }
    }
    let archived_before = lanes.slot_of(reader.archived_before());
    if archived_before > Slot(0) {
        writeln!(out, "the blocks before slot {archived_before} are in an archive")?;
    }

    let after_root = reader.root().map_or(0, |root| lanes.slot_of(root.slot).next().0);
    let first = Slot(from.unwrap_or(after_root.saturating_sub(RECENT_SLOTS)));
    writeln!(out, "\nrooted chain, from slot {first}:")?;
    let mut is_whole = true;
    for info in reader.walk_chain(lanes.first_place(first)) {
        is_whole &= info.is_ok();
        writeln!(
            out,
            "{}",
            info.map_or_else(|error| error.to_string(), |info| describe(lanes, info))
        )?;
    }

    let forks = reader.forks();
    writeln!(out, "\nblocks off the rooted chain: {}", forks.len())?;
    for info in forks {
        writeln!(out, "{}", describe(lanes, info))?;
    }

    let proofs = reader.proofs();
    writeln!(out, "\nproofs of equivocation: {}", proofs.len())?;
    for (slot, signer) in proofs {
        let conflict = reader
            .read_proof(slot, signer)
            .ok()
            .flatten()
            .map(|proof| proof.conflict().to_string());
        let slot = lanes.show(slot);
        writeln!(out, "{slot:>10}  {}  by {signer:.8}", conflict.as_deref().unwrap_or("damaged"))?;
    }
    Ok(is_whole)
}

fn describe(lanes: Lanes, BlockInfo { block, parent, len, signer }: BlockInfo) -> String {
    let parent = parent.map_or("genesis".into(), |parent| lanes.show_block(parent));
    let slot = lanes.show(block.slot);
    format!("{slot:>10}  {}  {len:>8} bytes  on {parent}  by {signer:.8}", block.id)
}

/// Verifies the folder, prints the result, and returns whether it has no flaws.
fn verify(out: &mut impl Write, reader: &Reader, cluster: Option<&Cluster>) -> io::Result<bool> {
    let verdict = reader.verify(&|slot| cluster?.signer(slot).copied());
    let signatures = match cluster {
        Some(_) => "and their signatures",
        None => "and their signatures, but not who leads (that takes --validators)",
    };
    let (blocks, bytes, proofs) = (verdict.blocks, verdict.bytes, verdict.proofs);
    writeln!(out, "\nchecked {blocks} blocks ({bytes} bytes) and {proofs} proofs, {signatures}")?;
    if verdict.archived > 0 {
        writeln!(out, "left out {} archived blocks (give --archive for those)", verdict.archived)?;
    }
    writeln!(out, "flaws: {}", verdict.flaws.len())?;
    verdict.flaws.iter().try_for_each(|flaw| writeln!(out, "  {flaw}"))?;
    Ok(verdict.flaws.is_empty())
}
