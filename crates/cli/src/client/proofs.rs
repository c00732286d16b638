//! `kestrel proofs`.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use kestrel_shred::{EquivocationProof, Slot};

use super::{LaneConnection, in_lane};
use crate::Outcome;
use crate::verdict::Output;

/// List a node's proofs of equivocation, and save them for `kestrel verify-proof`.
#[derive(clap::Args)]
pub struct Args {
    /// List only the proofs for this slot and later ones.
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    from: u64,
    /// Save each proof in this folder, as SLOT.proof, or as SLOT-SIGNER.proof if its slot has several.
    /// With several lanes, SLOT.LANE stands for SLOT.
    #[arg(short, long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    node: LaneConnection,
}

pub async fn run(args: Args) -> Outcome {
    let mut proofs = Vec::new();
    let listed = args.node.open().await?.read_proofs(Slot(args.from), &mut proofs).await;
    if proofs.is_empty() && listed.is_ok() {
        say!("the node holds no proofs");
    }
    let slots = proofs.chunk_by(|one, next| one.slot() == next.slot());
    for (proof, is_alone) in slots.flat_map(|all| all.iter().map(|it| (it, all.len() == 1))) {
        if let Some(dir) = &args.out {
            let signer = if is_alone { String::new() } else { format!("-{}", proof.signer()) };
            let slot = proof.lanes().show(proof.lanes().place(proof.slot(), proof.lane()));
            let path = dir.join(format!("{slot}{signer}.proof"));
            let saved = fs::create_dir_all(dir).and_then(|()| fs::write(&path, proof.to_bytes()));
            saved.with_context(|| path.display().to_string())?;
        }
        let lane = in_lane(proof.lanes(), Some(proof.lane()));
        writeln!(
            Output,
            "slot {}{lane}: {}",
            proof.slot(),
            finding(proof, proof.leader_confirmed)
        )?;
    }
    listed?;
    Ok(ExitCode::SUCCESS)
}

/// What a proof shows, for people to read.
pub fn finding(proof: &EquivocationProof, leader_confirmed: bool) -> String {
    let (conflict, signer) = (proof.conflict(), proof.signer());
    if !leader_confirmed {
        format!("{conflict}; signed by {signer}, who is not known to have led the slot")
    } else {
        conflict.to_string()
    }
}
