//! The commands in the guides work: each guide's `sh` blocks are run, in order, as one script.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process_group};

use crate::devnet::{KESTREL, eventually, free_ports};

async fn follow(guide: &str) {
    let blocks = guide.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    // The guides use the default ports, on which the reader's own nodes may be running.
    let port = free_ports();
    let blocks = Vec::from_iter(blocks.map(|block| {
        block
            .replace("kestrel init ", &format!("kestrel init --port {port} "))
            .replace(":750", &format!(":{}", port / 10))
    }));
    assert!(blocks.concat().contains("kestrel node"));
    run_steps(&blocks).await;
}

async fn run(script: &str) {
    run_steps(&[script.into()]).await;
}

/// Runs the steps in one shell. Each is a wait of its own, so that a long guide is not taken for a hang.
async fn run_steps(steps: &[String]) {
    let dir = tempfile::tempdir().unwrap();
    let mark = |number| dir.path().join(format!("step-{number}-done"));
    let marked = |(number, step)| format!("{step}\n: >'{}'\n", mark(number).display());
    let script = &String::from_iter(steps.iter().enumerate().map(marked));
    let bin = Path::new(KESTREL).parent().unwrap().display();
    let mut bash = Command::new("bash");
    bash.args(["-euxo", "pipefail", "-c", script]).current_dir(&dir).process_group(0);
    bash.env_clear().env("PATH", format!("{bin}:{}", std::env::var("PATH").unwrap()));
    let log = std::fs::File::create(dir.path().join("transcript")).unwrap();
    let mut bash = bash.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
    let _nodes = Group(Pid::from_child(&bash));
    for done in (0..steps.len()).map(mark) {
        eventually(async || (done.exists() || bash.try_wait().unwrap().is_some()).then_some(()))
            .await;
    }
    let exit = eventually(async || bash.try_wait().unwrap()).await;
    assert!(exit.success(), "{}", std::fs::read_to_string(dir.path().join("transcript")).unwrap());
}

/// Kills the processes that a guide's script left running.
struct Group(Pid);

impl Drop for Group {
    fn drop(&mut self) {
        let _ = kill_process_group(self.0, Signal::KILL);
    }
}

#[tokio::test]
async fn the_commands_that_init_prints_work() {
    let port = free_ports();
    run(&format!("eval \"$(kestrel init net --port {port} | grep '^    kestrel')\"")).await;
}

#[tokio::test]
async fn the_commands_that_init_prints_for_remote_signers_work() {
    let init = format!("kestrel init net --nodes 2 --remote-signers --port {}", free_ports());
    run(&format!("eval \"$({init} | grep '^    kestrel')\"")).await;
}

#[tokio::test]
async fn the_commands_that_init_prints_for_nodes_without_a_ledger_work() {
    let init = format!("kestrel init net --nodes 2 --no-ledger --port {}", free_ports());
    run(&format!("eval \"$({init} | grep '^    kestrel')\"")).await;
}

#[tokio::test]
async fn the_transport_guide_works() {
    follow(include_str!("../../../../docs/transport.md")).await;
}

#[tokio::test]
async fn the_guide_to_messages_works() {
    follow(include_str!("../../../../docs/messages.md")).await;
}

#[tokio::test]
async fn the_integration_guide_works() {
    follow(include_str!("../../../../docs/integration.md")).await;
}

#[tokio::test]
async fn the_guide_to_changing_the_wire_format_works() {
    // A ledger moves long after its genesis, which the new cluster keeps (bug 170).
    let (guide, copy) = (include_str!("../../../../docs/stability.md"), "cp -r old new\n");
    assert!(guide.contains(copy));
    let an_hour_ago = "$(($(date +%s) - 3600))000";
    let age = format!("sed -i \"/^genesis_unix_ms/s/=.*/= {an_hour_ago}/\" new/validators.toml\n");
    follow(&guide.replace(copy, &format!("{copy}{age}"))).await;
}

#[tokio::test]
async fn the_guide_to_lanes_works() {
    follow(include_str!("../../../../docs/lanes.md")).await;
}

#[tokio::test]
async fn the_commands_that_init_prints_for_lanes_and_remote_signers_work() {
    let init =
        format!("kestrel init net --nodes 3 --lanes 2 --remote-signers --port {}", free_ports());
    run(&format!("eval \"$({init} | grep '^    kestrel')\"")).await;
}

#[tokio::test]
async fn the_operations_guide_works() {
    follow(include_str!("../../../../docs/operations.md")).await;
}
