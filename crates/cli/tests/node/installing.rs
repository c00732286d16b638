//! The command, away from the repository.

use std::process::Command;

use crate::devnet::{KESTREL, Ran};

#[test]
fn the_command_from_a_package_runs_the_demo_outside_the_repository() {
    let folder = tempfile::tempdir().unwrap();
    let run = |program: &str, args: &[&str]| {
        Ran::of(Command::new(program).args(args).current_dir(&folder))
    };
    run(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/pack"), &[KESTREL, "kestrel.tar"]).ok();
    run("tar", &["-xf", "kestrel.tar"]).ok();
    assert!(folder.path().join("share/kestrel/kestrel.service").exists());
    let installed = folder.path().join("bin/kestrel");
    run(installed.to_str().unwrap(), &["sim", "--scenario", "demo"]).says(0, "demo (seed 1): 12");
}
