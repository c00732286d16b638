//! `kestrel cluster` and `kestrel report`, on real processes, and `kestrel sweep`.
//!
//! A busy machine makes blocks late, so no test here asks for timeliness. Slots are long, because
//! a leader that misses its slot altogether fails the whole run.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const SMALL: &str = r#"
    slots = 8
    slot_ms = 800
    validators.count = 9
    blocks.size = ["0B", "30kB", "300kB"]
    blocks.finalize_after = 2
    network = { latency = "10ms", loss = 0.05, duplicate = 0.01, corrupt = 0.01 }
"#;

/// A folder for one test's scenario, records and nodes.
struct Bench(TempDir);

impl Bench {
    fn new(faults: &str) -> Self {
        let bench = Self(TempDir::new().unwrap());
        fs::write(bench.path("scenario.toml"), format!("{SMALL}\n{faults}")).unwrap();
        fs::create_dir(bench.path("events")).unwrap();
        bench
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn kestrel(&self, args: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
        command.current_dir(self.0.path()).args(args.split_whitespace());
        command
    }

    fn cluster(&self, more: &str) -> Command {
        self.kestrel(&format!(
            "cluster --scenario scenario.toml --data data --events events {more}"
        ))
    }

    /// The report that `command` writes.
    fn report(&self, mut command: Command) -> Value {
        let output = command.args(["--report", "report.json"]).output().unwrap();
        println!("{}", text(&output));
        let report: Value =
            serde_json::from_slice(&fs::read(self.path("report.json")).unwrap()).unwrap();
        let held = report["promises"].as_object().unwrap().values().all(|held| held == true);
        assert!(!held || report["finding_counts"].get("answers").is_none(), "{report:#}");
        let fell_short = report["finding_counts"].get("shortfall").is_some();
        assert_eq!(output.status.code(), Some(i32::from(!held || fell_short)));
        report
    }

    /// The states of the processes whose command lines name this test's data folder.
    fn processes(&self) -> Vec<char> {
        let data = self.path("data").canonicalize().unwrap().display().to_string();
        let ours = |process: &Path| {
            fs::read_to_string(process.join("cmdline")).ok().filter(|line| line.contains(&data))?;
            fs::read_to_string(process.join("stat")).ok()?.rsplit(") ").next()?.chars().next()
        };
        fs::read_dir("/proc").unwrap().filter_map(|entry| ours(&entry.ok()?.path())).collect()
    }

    fn is_clean(&self) -> bool {
        self.processes().is_empty() && fs::read_dir(self.path("data")).unwrap().next().is_none()
    }
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned()
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    assert!((0..6000).any(|_| holds() || (sleep(Duration::from_millis(20)), false).1), "{what}");
}

fn signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_child(child), signal).unwrap();
}

fn assert_safe(report: &Value) {
    for promise in ["integrity", "immutability", "durability"] {
        assert_eq!(report["promises"][promise], true, "{promise}: {:#}", report["findings"]);
    }
}

#[test]
fn a_sweep_gives_each_seed_the_report_that_the_simulator_gives_it() {
    let bench = Bench::new("");
    let sweep = "sweep scenario.toml scenario.toml --seeds 2 --seed 7 --slots 3 --json sweep.json";
    let output = bench.kestrel(sweep).output().unwrap();
    assert!(output.status.success(), "{}", text(&output));
    let table: Value =
        serde_json::from_slice(&fs::read(bench.path("sweep.json")).unwrap()).unwrap();
    let alone = bench.report(bench.kestrel("sim --scenario scenario.toml --seed 8 --slots 3"));
    assert_eq!([&table["rows"][0]["runs"][1], &table["rows"][1]["runs"][1]], [&alone; 2]);
}

#[test]
fn nodes_come_back_from_every_disk_and_hold_the_chain() {
    let crash = |disk| {
        format!("[[fault]]\nfrom_slot = 5.5\nuntil_slot = 6.5\ncount = 1\ndisk = '{disk}'\n")
    };
    let others =
        |kind| format!("[[fault]]\nkind = '{kind}'\nfrom_slot = 5.5\nuntil_slot = 7\ncount = 1\n");
    let faults = ["kept", "empty", "old", "corrupt"].map(crash).concat();
    let bench = Bench::new(&(faults + &["pause", "disk-full", "cut"].map(others).concat()));
    let report = bench.report(bench.cluster(""));
    assert_safe(&report);
    let blocks = report["per_block"].as_array().unwrap();
    assert!(blocks.iter().any(|it| it["zone_sizes"][0] == 8 && it["rate"].as_f64() > Some(1.0)));
    assert!(report["cpu_ms_per_node_per_mb"].as_f64().unwrap() > 0.0);
    assert!(report["measured_loss"].as_f64().unwrap() > 0.01);
    assert!(report["control_packets_per_second"]["mean"].as_f64().unwrap() > 1.0);
    assert!(bench.is_clean());

    let record = fs::read_to_string(bench.path("events/host-0.jsonl")).unwrap();
    assert!(record.contains(r#""what":"disk_fault""#) && record.contains(r#""restarted""#));
    assert_eq!(bench.report(bench.kestrel("report events")), report);
}

#[test]
fn each_lane_keeps_its_chain_through_an_empty_disk_and_an_equivocation() {
    let bench = Bench::new(
        "lanes = { count = 3, slots_per_leader = 0, skew = 1.0 }
         fault = [{ from_slot = 5.5, until_slot = 6.5, pick = 'nodes:7', disk = 'empty' },
                  { kind = 'equivocate', lanes = [2], from_slot = 3, until_slot = 4 }]",
    );
    let report = bench.report(bench.cluster(""));
    assert_safe(&report);
    assert_eq!(report["per_lane"].as_array().unwrap().len(), 3);
    assert_eq!(report["equivocations"]["slots"], 1);
    assert_eq!(report["equivocations"]["false_reports"], 0);
    assert_eq!(bench.report(bench.kestrel("report events")), report);
}

#[test]
fn a_node_that_is_cut_off_until_it_asks_to_be_fed_survives_and_catches_up() {
    let bench = Bench::new("[[fault]]\nkind = 'cut'\nfrom_slot = 2\nuntil_slot = 16\ncount = 1\n");
    assert_safe(&bench.report(bench.cluster("--slots 18")));
}

/// The report of a run in which eight nodes come back at the very end, with empty disks and slow links.
fn end_while_catching_up(block_size: &str, link_mbit: u32) -> Value {
    let bench = Bench::new("");
    let scenario = format!(
        "slots = 100
        slot_ms = 200
        settle_s = 0
        validators.count = 20
        blocks = {{ size = '{block_size}', finalize_after = 1 }}
        [[fault]]
        kind = 'slow'
        pick = 'nodes:12,13,14,15,16,17,18,19'
        link_mbit = {link_mbit}
        from_slot = 100
        [[fault]]
        pick = 'nodes:12,13,14,15,16,17,18,19'
        disk = 'empty'
        from_slot = 99.5
        until_slot = 100"
    );
    fs::write(bench.path("scenario.toml"), scenario).unwrap();
    bench.report(bench.cluster(""))
}

#[test]
fn nodes_that_are_still_catching_up_when_the_run_ends_have_not_lost_data() {
    // These links need 80 s for the chain, so the nodes are still behind even if the launcher is slow.
    let report = end_while_catching_up("100kB", 1);
    assert!(report["not_caught_up"].as_u64() >= Some(8));
    assert_eq!(report["data_lost"], false);
}

#[test]
fn blocks_that_complete_during_the_last_reads_are_not_taken_for_lost() {
    // These links bring many blocks a second, so a node may or may not catch up before it has been read.
    assert_eq!(end_while_catching_up("20kB", 2)["data_lost"], false);
}

#[test]
fn nodes_come_back_from_wrong_clocks_and_hold_the_chain() {
    let clock = |(node, step_ms)| {
        format!(
            "[[fault]]\nkind = 'clock'\nstep_ms = {step_ms}\npick = 'nodes:{node}'\n\
             from_slot = 2\nuntil_slot = 7\n"
        )
    };
    let clocks = [(5, 3_600_000), (6, -3_600_000), (7, 3_600_000)].map(clock).concat();
    let reboot = "[[fault]]\npick = 'nodes:7'\nfrom_slot = 2.5\nuntil_slot = 3\n";
    let bench = Bench::new(&(clocks + reboot));
    let report = bench.report(bench.cluster(""));
    assert_safe(&report);
    assert!(!report["findings"].to_string().contains("before they had begun"), "{report}");
}

#[test]
fn cheats_are_acted_out_and_even_a_dishonest_nodes_blocks_are_read_at_the_end() {
    let leaders =
        ["equivocate", "bad-code", "truncate"].into_iter().zip(1..).map(|(kind, slot)| {
            format!("[[fault]]\nkind = '{kind}'\nfrom_slot = {slot}\nuntil_slot = {}\n", slot + 1)
        });
    let flood = "[[fault]]\nkind = 'flood'\npick = 'nodes:8'\npps = 1000";
    let bench = Bench::new(&(String::from_iter(leaders) + flood));
    let report = bench.report(bench.cluster(""));
    assert_safe(&report);
    assert_eq!(report["equivocations"]["slots"], 1);

    let record = fs::read_to_string(bench.path("events/host-0.jsonl")).unwrap();
    assert!(record.lines().any(|line| line.contains(r#""node":8,"#) && line.contains("final")));
}

#[test]
fn lying_sybils_and_leaders_that_hoard_or_jam_are_acted_out() {
    let bench = Bench::new(
        "[[fault]]\nkind = 'withhold'\npick = 'sybils'\nfrom_slot = 4\nevery = 2\nlie = true
        [[fault]]\nkind = 'hoard'\nfrom_slot = 1\nuntil_slot = 2
        [[fault]]\nkind = 'jam'\nfrom_slot = 3\nuntil_slot = 4",
    );
    let report = bench.report(bench.cluster("--set validators.sybils=2"));
    assert_safe(&report);
    let record = fs::read_to_string(bench.path("events/host-0.jsonl")).unwrap();
    assert_eq!(record.lines().filter(|line| line.contains("cheated")).count(), 2);
}

/// Starts a long run, and returns once one of its nodes is frozen.
fn launch_with_a_frozen_node(bench: &Bench) -> Child {
    fs::create_dir(bench.path("data")).unwrap();
    let launcher = bench.cluster("--slots 500 --block-size 1kB").spawn().unwrap();
    eventually("a node is frozen", || bench.processes().contains(&'T'));
    launcher
}

const FREEZE: &str = "[[fault]]\nkind = 'pause'\nfrom_slot = 1\ncount = 1";

#[test]
fn ctrl_c_leaves_no_process_and_no_data() {
    let bench = Bench::new(FREEZE);
    let mut launcher = launch_with_a_frozen_node(&bench);
    signal(&launcher, Signal::INT);
    assert_eq!(launcher.wait().unwrap().code(), Some(130));
    assert!(bench.is_clean());
    assert_eq!(bench.report(bench.kestrel("report events"))["whole"], false);
}

#[test]
fn a_launcher_that_is_killed_leaves_no_process_and_no_data() {
    let bench = Bench::new(FREEZE);
    let mut launcher = launch_with_a_frozen_node(&bench);
    signal(&launcher, Signal::KILL);
    launcher.wait().unwrap();
    eventually("all is gone", || bench.is_clean());
}

#[test]
fn a_machine_that_is_too_small_says_so_before_it_starts_anything() {
    let bench = Bench::new("");
    let script = "ulimit -n 100; exec \"$0\" cluster --nodes 50 --slots 1 --data data";
    let mut shell = Command::new("sh");
    shell.current_dir(bench.0.path()).args(["-c", script, env!("CARGO_BIN_EXE_kestrel")]);
    let output = shell.output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(text(&output).contains("file descriptors"), "{}", text(&output));
    assert!(bench.is_clean());
}

#[test]
fn a_scenario_with_epochs_is_refused_before_anything_starts() {
    let bench = Bench::new("[[epoch]]\nfirst_slot = 4");
    let output = bench.cluster("").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(text(&output).contains("only `kestrel sim` can run"), "{}", text(&output));
    assert!(!bench.path("data").exists());
}

#[test]
fn a_client_that_reacts_is_refused_before_anything_starts() {
    let bench = Bench::new("");
    let output = bench.cluster("--set blocks.client=heeding").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(text(&output).contains("`blocks.client`"), "{}", text(&output));
    assert!(!bench.path("data").exists());
}

#[test]
fn a_run_that_has_collapsed_ends_soon_after_its_deadline() {
    // To ask the last node for each of these blocks would take minutes. The deadline is at 6 s.
    let collapse = "
        slots = 150
        slot_ms = 20
        settle_s = 1
        validators = { count = 4, stake = 'equal' }
        lanes = { count = 3, slots_per_leader = 0 }
        blocks = { size = '20kB', feed = 'burst' }
        network.latency = '1ms'
        fault = [{ kind = 'slow', pick = 'nodes:3', cpu_share = 0.001, link_mbit = 1 }]";
    let bench = Bench::new("");
    fs::write(bench.path("scenario.toml"), collapse).unwrap();
    let report = bench.report(bench.cluster(""));
    assert_ne!(report["not_caught_up"], 0);
    let record = fs::read_dir(bench.path("events")).unwrap().next().unwrap().unwrap().path();
    let record = fs::read_to_string(record).unwrap();
    let end: Value = serde_json::from_str(record.lines().last().unwrap()).unwrap();
    assert!(end["at"].as_i64().unwrap() < 40_000_000, "{end}");
    assert!(bench.is_clean());
}

#[test]
fn three_hosts_make_one_run_and_one_of_them_rejoins_it() {
    let power_cut = "settle_s = 15\n[[fault]]\npick = 'hosts:2'\nfrom_slot = 6\nuntil_slot = 9\n\
                     external = true\nmargin_ms = 2000";
    let bench = Bench::new(power_cut);
    // A loopback address that no other run has.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let hosts = [1, 2, 3].map(|n| format!("127.{}.{middle}.{low}:{n}0100", 128 + high)).join(",");
    let start_at = UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(6);
    let start = |index| {
        let at = start_at.as_secs_f64();
        bench.cluster(&format!("--hosts {hosts} --host-index {index} --start-at {at}")).spawn()
    };
    let wait_for_slot = |slot: u32| {
        let time = start_at + slot * Duration::from_millis(800);
        sleep(time.saturating_sub(UNIX_EPOCH.elapsed().unwrap()));
    };
    let mut launchers = [0, 1, 2].map(|index| start(index).unwrap());
    wait_for_slot(6);
    signal(&launchers[2], Signal::KILL);
    launchers[2].wait().unwrap();
    wait_for_slot(9);
    launchers[2] = start(2).unwrap();
    for launcher in &mut launchers {
        assert!(launcher.wait().unwrap().success());
    }
    assert!(bench.is_clean());

    let report = bench.report(bench.kestrel("report events"));
    assert_safe(&report);
    assert_eq!(report["clock_offsets_ms"].as_object().unwrap().len(), 3);
    assert!(fs::read_to_string(bench.path("events/host-2.jsonl")).unwrap().contains("restarted"));

    let record = fs::read(bench.path("events/host-1.jsonl")).unwrap();
    fs::write(bench.path("events/host-1.jsonl"), &record[..record.len() - 100]).unwrap();
    let findings = || bench.report(bench.kestrel("report events"))["findings"].to_string();
    assert!(findings().contains("host 1 has a record that is cut short"));
    fs::remove_file(bench.path("events/host-1.jsonl")).unwrap();
    assert!(findings().contains("host 1 has no record"));
}

#[test]
fn a_kept_devnet_takes_a_file_within_two_slots_at_a_fixed_address_and_its_root_moves() {
    let bench = Bench::new("");
    let mut devnet = bench.cluster("--slots 1 --keep --set validators.stake=equal");
    let mut launcher = devnet.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(launcher.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut printed = |command: &str| {
        let line = lines.find(|line| line.contains(&format!("kestrel {command} "))).unwrap();
        line.rsplit_once("kestrel ").unwrap().1.to_owned()
    };
    let (publish, get) = (printed("publish"), printed("get"));
    assert!(publish.ends_with("/data/kestrel-run-devnet/api.sock FILE"), "{publish}");
    let status = || -> Value {
        let mut status = bench.kestrel("status --json --api unix:data/kestrel-run-devnet/api.sock");
        serde_json::from_slice(&status.output().unwrap().stdout).unwrap()
    };
    let led: Vec<u64> = serde_json::from_value(status()["next_leader_slots"].take()).unwrap();
    assert!(led.len() > 8 && led.windows(2).all(|pair| pair[1] - pair[0] <= 2), "{led:?}");

    let second = bench.kestrel("cluster --nodes 2 --slots 1 --keep --data data").output().unwrap();
    assert!(text(&second).contains("another devnet"), "{}", text(&second));

    let file = "a block of the user's own\n".repeat(1000);
    fs::write(bench.path("FILE"), &file).unwrap();
    let published = bench.kestrel(&publish).output().unwrap();
    assert!(published.status.success(), "{}", text(&published));

    let shown = lines.find(|line| line.contains(&format!(" {} bytes", file.len()))).unwrap();
    let slot: u64 = shown.split_whitespace().nth(1).unwrap().parse().unwrap();
    let get = get.replace("SLOT", &slot.to_string());
    eventually("another node has it", || {
        bench.kestrel(&get).output().unwrap().stdout == file.as_bytes()
    });
    eventually("the root passes it", || {
        let root = status()["root"].as_str().and_then(|it| it.split_once('/')?.0.parse().ok());
        root >= Some(slot)
    });
    signal(&launcher, Signal::INT);
    lines.for_each(drop);
    launcher.wait().unwrap();
    assert!(bench.is_clean());
}

#[test]
fn a_kept_devnet_with_lanes_takes_a_file_and_the_root_of_each_lane_moves() {
    let bench = Bench::new("");
    let mut devnet =
        bench.cluster("--slots 1 --keep --set lanes.count=2 --set lanes.slots_per_leader=0");
    let mut launcher = devnet.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(launcher.stdout.take().unwrap()).lines().map(Result::unwrap);
    let publish = lines.find(|line| line.contains("kestrel publish ")).unwrap();

    let file = "a block of the user's own\n".repeat(1000);
    fs::write(bench.path("FILE"), &file).unwrap();
    let published = bench.kestrel(publish.rsplit_once("kestrel ").unwrap().1).output().unwrap();
    assert!(published.status.success(), "{}", text(&published));
    let shown = lines.find(|line| line.contains(&format!(" {} bytes", file.len()))).unwrap();
    let slot: u64 = shown.split_whitespace().nth(1).unwrap().parse().unwrap();
    eventually("each lane's root passes it", || {
        let mut status = bench.kestrel("status --json --api unix:data/kestrel-run-devnet/api.sock");
        let status: Value = serde_json::from_slice(&status.output().unwrap().stdout).unwrap();
        let root =
            |lane: usize| status["lanes"][lane]["root"].as_str()?.split_once('/')?.0.parse().ok();
        root(0).min(root(1)) >= Some(slot)
    });
    signal(&launcher, Signal::INT);
    lines.for_each(drop);
    launcher.wait().unwrap();
    assert!(bench.is_clean());
}

// Bug 3404.
#[test]
fn a_block_that_was_signed_and_then_failed_is_not_counted_as_refused() {
    let bench = Bench::new("");
    // No link carries a streamed block of this size in its time.
    let scenario = "slots = 1\nslot_ms = 1500\nsettle_s = 0\nvalidators.count = 3
        blocks.size = '8MB'\nnetwork = { latency = '1ms', link_mbit = 5 }";
    fs::write(bench.path("scenario.toml"), scenario).unwrap();
    for command in [bench.cluster(""), bench.kestrel("sim --scenario scenario.toml")] {
        let report = bench.report(command);
        assert!(report["findings"].to_string().contains("could not publish"), "{report:#}");
        assert_eq!([&report["outcomes"]["refused"], &report["outcomes"]["late"]], [0, 1]);
    }
}
