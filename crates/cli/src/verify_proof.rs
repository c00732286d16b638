//! `kestrel verify-proof`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use kestrel_node::read_validator_file;
use kestrel_protocol::Cluster;
use kestrel_shred::EquivocationProof;

use crate::Outcome;
use crate::config::{read, with_epochs};
use crate::verdict::Output;

/// Check a proof of equivocation, without a running node. Exits with 1 if the proof is not valid.
#[derive(clap::Args)]
pub struct Args {
    /// The file with the proof, as bytes or as hexadecimal text.
    proof: PathBuf,
    /// The cluster's validator file.
    #[arg(long, value_name = "FILE")]
    validators: PathBuf,
    /// The file of a later epoch, as given to `add-epoch`. Repeat this for each epoch up to the
    /// proof's slot.
    #[arg(long, value_name = "FILE")]
    epoch: Vec<PathBuf>,
}

pub fn run(args: Args) -> Outcome {
    let cluster = with_epochs(read_validator_file(&args.validators)?, &args.epoch)?;
    let bytes = read(&args.proof)?;
    let bytes = hex::decode(bytes.trim_ascii()).unwrap_or(bytes);
    let (verdict, code) = match check(&cluster, &bytes) {
        Ok(finding) => (format!("valid: {finding}"), ExitCode::SUCCESS),
        Err(why) => (format!("not valid: {why:#}"), ExitCode::FAILURE),
    };
    writeln!(Output, "{verdict}")?;
    Ok(code)
}

fn check(cluster: &Cluster, bytes: &[u8]) -> Result<String> {
    let proof = EquivocationProof::from_bytes(bytes)?.in_lanes(cluster.lanes());
    let cluster = cluster.lane(proof.lane()).expect("every place is in a lane");
    let lane = crate::client::in_lane(proof.lanes(), Some(proof.lane()));
    let (slot, signer) = (proof.slot(), proof.signer());
    ensure!(cluster.governs(slot), "no epoch that was given governs slot {slot}");
    let epoch = cluster.epoch(slot).spec().first_slot;
    let finding =
        format!("{signer} signed two versions of slot {slot}{lane}: {}", proof.conflict());
    let Some(leader) = cluster.signer(slot) else {
        ensure!(
            cluster.may_lead(slot, &signer),
            "{signer} has no stake in the epoch that starts at slot {epoch}"
        );
        proof.verify(cluster.id(), &signer)?;
        return Ok(format!(
            "{finding}\nThe epoch lists no leaders, so only your ledger can tell whether that key led the slot."
        ));
    };
    proof.verify(cluster.id(), leader).with_context(|| {
        format!("by the epoch that starts at slot {epoch}, {leader} leads slot {slot}{lane}")
    })?;
    Ok(finding)
}
