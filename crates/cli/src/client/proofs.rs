//! `kestrel proofs`.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use kestrel_shred::{EquivocationProof, Slot};

use super::Connection;
use crate::Outcome;

/// List a node's proofs of equivocation, and save them for `kestrel verify-proof`.
#[derive(clap::Args)]
pub struct Args {
    /// List only the proofs for this slot and later ones.
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from: u64,
    /// Save each proof in this folder, as SLOT.proof.
    #[arg(short, long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    node: Connection,
}

pub async fn run(args: Args) -> Outcome {
    let proofs = args.node.open().await?.proofs(Slot(args.from)).await?;
    if proofs.is_empty() {
        eprintln!("the node holds no proofs");
    }
    for proof in proofs {
        if let Some(dir) = &args.out {
            let path = dir.join(format!("{}.proof", proof.slot()));
            let saved = fs::create_dir_all(dir).and_then(|()| fs::write(&path, proof.to_bytes()));
            saved.with_context(|| path.display().to_string())?;
        }
        println!("slot {}: {}", proof.slot(), finding(&proof));
    }
    Ok(ExitCode::SUCCESS)
}

/// What a proof shows, for people to read.
pub fn finding(proof: &EquivocationProof) -> String {
    let (conflict, signer) = (proof.conflict(), proof.signer());
    if proof.is_leader_unknown() {
        format!("{conflict}; signed by {signer}, who is not known to have led the slot")
    } else {
        conflict.to_string()
    }
}
