//! `kestrel keygen`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_node::{generate_key, read_key_file, write_key_file};

use crate::Outcome;
use crate::client::sign::note_new_key;
use crate::verdict::Output;

/// Write a new secret key, and print its public key for the validator file.
///
/// A signing key and a transport key are made alike, and one key may be both. The directory
/// FILE.slots is made too. It tells `kestrel sign` that the key is new, and has no other use.
#[derive(clap::Args)]
pub struct Args {
    /// The file to write. Only its owner can read it, and an existing file is never overwritten.
    file: PathBuf,
    /// Print the public key of the existing key in FILE, and write nothing.
    #[arg(long)]
    show: bool,
}

pub fn run(args: Args) -> Outcome {
    if !args.show {
        let key = generate_key();
        write_key_file(&args.file, &key)?;
        note_new_key(&args.file, key.public())?;
    }
    writeln!(Output, "{}", read_key_file(&args.file)?.public())?;
    Ok(ExitCode::SUCCESS)
}
