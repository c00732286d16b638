//! `kestrel bench`, at a size that any machine can run. How fast it is does not matter here.

use std::process::Command;

#[test]
fn the_benchmark_prints_its_figures_and_sees_only_packets_that_were_owed() {
    let dir = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_kestrel"))
        .args([
            "bench",
            "--json",
            "--nodes=30",
            "--slots=3",
            "--no-rate",
            "--set=fanout=6",
            "--dir",
        ])
        .arg(dir.path())
        .output()
        .unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    let figures: serde_json::Value = serde_json::from_slice(&output.stdout).expect(&errors);

    let roles = ["median_node_ms", "median_floor_ms", "top_node_ms", "top_floor_ms"];
    for key in roles.into_iter().chain(["leader_ms", "tree_ms", "relay_p99_ms"]) {
        assert!(figures[key].as_f64() > Some(0.0), "{key} in {figures:#}");
    }
    for role in ["median", "top"] {
        assert!(figures[role]["plain"]["packets_out"].as_u64() > Some(0), "{figures:#}");
        assert!(figures[role]["plain"]["acks"].as_f64() > Some(0.0), "{figures:#}");
        assert_eq!(figures[role]["plain"]["wrong_packets"], 0, "{figures:#}");
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 0, "it leaves nothing behind");
}

#[test]
fn a_loss_that_is_not_a_share_is_refused() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    let output = command.args(["bench", "--loss=15"]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("0.01 for 1%"));
}
