//! `kestrel verify-proof`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use kestrel_node::{FileProblem, read_validator_file};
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
    let bytes = decode(read(&args.proof)?).with_context(|| args.proof.display().to_string())?;
    let (verdict, code) = match check(&cluster, &bytes) {
        Ok(finding) => (format!("valid: {finding}"), ExitCode::SUCCESS),
        Err(why) => (format!("not valid: {why:#}"), ExitCode::FAILURE),
    };
    writeln!(Output, "{verdict}")?;
    Ok(code)
}

/// A file's proof. Text that is not hexadecimal is an error, since it says nothing of the proof that it may hold.
fn decode(file: Vec<u8>) -> Result<Vec<u8>> {
    ensure!(!matches!(file[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..]), FileProblem::NotUtf8);
    let Ok(text) = str::from_utf8(&file) else { return Ok(file) };
    let text = String::from_iter(text.trim_start_matches('\u{feff}').split_whitespace());
    if text.contains(char::is_control) {
        return Ok(file);
    }
    let digits = ["0x", "0X"].iter().find_map(|it| text.strip_prefix(it)).unwrap_or(&text);
    hex::decode(digits).context("this text is not hexadecimal")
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

#[cfg(test)]
mod tests {
    use super::decode;

    // Bug 872.
    #[test]
    fn hexadecimal_is_read_as_common_tools_write_it_and_other_text_is_no_verdict() {
        for text in ["02ab\n", "02\nAB\n", "0x02ab", "\u{feff}02ab\r\n", " 02 ab"] {
            assert_eq!(decode(text.into()).unwrap(), [2, 0xab]);
        }
        assert_eq!(decode(vec![2, 0]).unwrap(), [2, 0]);
        assert!(decode("Aqs=".into()).is_err());
    }
}
