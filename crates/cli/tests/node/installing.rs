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

// Bug 1430. Under `ProtectSystem=strict`, a node can write only where the unit says.
#[test]
fn the_systemd_unit_lets_the_node_write_its_data_folder_and_the_copy_of_its_terms() {
    let unit = include_str!("../../../../deploy/kestrel.service");
    let config: toml::Table = include_str!("../../../../deploy/node.toml").parse().unwrap();
    let names = unit.lines().filter_map(|it| it.strip_prefix("StateDirectory="));
    let writable =
        Vec::from_iter(names.flat_map(str::split_whitespace).map(|it| format!("/var/lib/{it}")));
    let data_dir = config["data_dir"].as_str().unwrap();
    assert_eq!(writable, [data_dir.into(), format!("{data_dir}.terms")]);
}
