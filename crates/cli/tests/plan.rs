//! `kestrel plan`, as someone launching a ledger uses it.

use std::path::Path;
use std::process::Command;

fn kestrel(dir: &Path, args: &str) -> (Option<i32>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    let output = command.current_dir(dir).args(args.split(' ')).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn the_advised_table_can_be_pasted_into_the_validator_file() {
    let dir = tempfile::tempdir().unwrap();
    assert_eq!(kestrel(dir.path(), "init . --nodes 20").0, Some(0));
    let (code, text) = kestrel(dir.path(), "plan validators.toml");
    assert_eq!(code, Some(0), "{text}");

    let path = dir.path().join("validators.toml");
    let mut file: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    file.extend(text[text.find("\n#").unwrap()..].parse::<toml::Table>().unwrap());
    std::fs::write(&path, file.to_string()).unwrap();
    let (_, json) = kestrel(dir.path(), "plan validators.toml --json");
    let advice: serde_json::Value = serde_json::from_str(&json).unwrap();
    assert_eq!(advice["given"], advice["advised"]);
    assert_eq!(advice["given"]["validators"].as_array().unwrap().len(), 20);
}

#[test]
fn it_exits_with_1_for_slow_links_and_with_2_for_bad_input() {
    for (args, code, says) in [
        ("plan --nodes 50 --link-mbit 100", 1, "TOO SLOW"),
        ("plan --nodes 50 --loss 15", 2, "`loss`"),
        ("plan --nodes 50 --set colour=red", 2, "colour"),
        ("plan absent.toml", 2, "absent.toml"),
    ] {
        let (exit, text) = kestrel(Path::new("."), args);
        assert!(exit == Some(code) && text.contains(says), "{args}: {text}");
    }
}

#[test]
fn the_readme_gives_the_withholding_stake_that_the_planner_works_out() {
    let survived = |nodes: usize| {
        let (_, text) = kestrel(Path::new("."), &format!("plan --nodes {nodes}"));
        let rows = text.lines().filter_map(|line| line.split_once("placed by an adversary"));
        Vec::from_iter(rows.map(|(_, row)| row.split_whitespace().next().unwrap().to_string()))
    };
    let (small, large) = (survived(100), survived(2000));
    let readme = Vec::from_iter(include_str!("../../../README.md").split_whitespace()).join(" ");
    for claim in [
        format!("100 validators survive {} of the stake", small[0]),
        format!("2,000 validators survive {}.", large[0]),
        format!("they survive {} and {}.", small[1], large[1]),
    ] {
        assert!(readme.contains(&claim), "the README does not say: {claim}");
    }
}
