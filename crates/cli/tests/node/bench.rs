//! `kestrel bench`, at a size that any machine can run. How fast it is does not matter here.

use std::process::Command;

use serde_json::Value;

fn figures(args: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    command.args(["bench", "--json", "--nodes=30", "--set=fanout=6", "--dir"]).arg(dir.path());
    let output = command.args(args.split(' ')).output().unwrap();
    assert_eq!(dir.path().read_dir().unwrap().count(), 0, "it leaves nothing behind");
    let errors = String::from_utf8_lossy(&output.stderr);
    serde_json::from_slice(&output.stdout).expect(&errors)
}

#[test]
fn the_benchmark_prints_its_figures_and_sees_only_packets_that_were_owed() {
    let figures = figures("--slots=3 --no-rate");
    let roles = ["median_node_ms", "median_floor_ms", "top_node_ms", "top_floor_ms"];
    for key in roles.into_iter().chain(["leader_ms", "tree_ms", "relay_p99_ms"]) {
        assert!(figures[key].as_f64() > Some(0.0), "{key} in {figures:#}");
    }
    for role in ["median", "top"] {
        assert!(figures[role]["plain"]["packets_out"].as_u64() > Some(0), "{figures:#}");
        assert!(figures[role]["plain"]["acks"].as_f64() > Some(0.0), "{figures:#}");
        assert_eq!(figures[role]["plain"]["wrong_packets"], 0, "{figures:#}");
        assert_eq!(figures[role]["without_gro"]["wrong_packets"], 0, "{figures:#}");
    }
    assert!(figures["leader"]["shreds_out"].as_u64() > Some(0), "{figures:#}");
}

#[test]
fn the_benchmark_plays_lanes_by_stripes_and_sees_only_packets_that_were_owed() {
    let trial =
        figures("--only=top --lanes=4 --block-size=150kB --slot-ms=200 --slots=25 --warm-up=1");
    let packet_thread = |figure: &str| trial[figure]["kestrel-packets"].as_f64();
    for cost in
        [packet_thread("threads_ms"), packet_thread("threads_sleeps"), trial["syncs"].as_f64()]
    {
        assert!(cost > Some(0.0), "{trial:#}");
    }
    assert!(trial["packets_out"].as_u64() > Some(0), "{trial:#}");
    assert!(trial["failed_blocks"].as_u64() < trial["blocks"].as_u64(), "{trial:#}");
    assert_eq!(trial["wrong_packets"], 0, "{trial:#}");
}

#[test]
fn options_that_the_benchmark_cannot_follow_are_refused() {
    for (args, hint) in [
        ("--loss=15", "0.01 for 1%"),
        ("--rate=9000", "raise --lanes"),
        ("--block-size=0", "--block-size must be"),
        ("--lanes=16 --nodes=16", "more than --lanes"),
        ("--warm-up=10", "raise --slots"),
        ("--cores=100000", "cores of its own"),
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
        let output = command.arg("bench").args(args.split(' ')).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && errors.contains(hint), "{args}: {errors}");
    }
}
