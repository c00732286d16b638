//! `kestrel plan`, as someone launching a ledger uses it.

use std::path::Path;
use std::process::Command;

fn kestrel(dir: &Path, args: &str) -> (Option<i32>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    let output = command.current_dir(dir).args(args.split(' ')).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn it_plans_for_each_validator_of_a_validator_file() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(kestrel(dir.path(), "init . --nodes 20").0, Some(0));
    let (code, json) = kestrel(dir.path(), "plan validators.toml --json");
    assert_eq!(code, Some(0), "{json}");
    let plan: serde_json::Value = serde_json::from_str(&json).unwrap();
    assert_eq!(plan["traffic"]["validators"].as_array().unwrap().len(), 20);
}

#[test]
fn it_exits_with_1_for_slow_links_or_late_blocks_and_with_2_for_bad_input() {
    for (args, code, says) in [
        ("plan --nodes 50 --link-mbit 100", 1, "TOO SLOW"),
        // The first wave fits, but the later wave after a sudden outage does not fit beside the next.
        ("plan --nodes 20 --link-mbit 380", 1, "TOO SLOW"),
        ("plan --nodes 20 --link-mbit 500", 0, "within the target"),
        ("plan --nodes 50 --loss 0.6", 1, "TOO RISKY"),
        ("plan --nodes 50 --loss 15", 2, "`loss`"),
        ("plan --nodes 50 --set colour=red", 2, "colour"),
        ("plan absent.toml", 2, "absent.toml"),
    ] {
        let (exit, text) = kestrel(Path::new("."), args);
        assert!(exit == Some(code) && text.contains(says), "{args}: {text}");
    }
}

/// The row of the documents' table of withholding, for this many validators.
fn withholding_row(nodes: &str) -> String {
    let count = nodes.replace(',', "");
    let args = format!("plan --nodes {count} --link-mbit 1000 --top-link-mbit 10000 --json");
    let plan: serde_json::Value = serde_json::from_str(&kestrel(Path::new("."), &args).1).unwrap();
    let stake = &plan["withholding"]["random_stake_percent"];
    let mut row = format!("| {nodes} | {}% / {}% |", stake["safe"], stake["fatal"]);
    for attacker in plan["withholding"]["attackers"].as_array().unwrap() {
        row += &format!(" {} / {} |", attacker["keys"]["safe"], attacker["keys"]["fatal"]);
    }
    row
}

#[test]
fn the_threat_model_gives_the_withholding_that_the_planner_works_out() {
    let rows = ["20", "100", "2,000"].map(withholding_row);
    let text = include_str!("../../../../docs/threat-model.md");
    let is_current = rows.iter().all(|row| text.contains(row));
    assert!(is_current, "the document must have these rows:\n{}", rows.join("\n"));
}
