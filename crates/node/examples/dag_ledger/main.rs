//! A DAG ledger on seven processes: `cargo run -p kestrel-node --example dag_ledger`.
//!
//! Each validator proposes in its own lane, and Kestrel carries the blocks and the votes. One validator signs two
//! versions of each of its blocks. This file starts the processes, kills them, empties a disk, and fails unless they
//! all order the same blocks. Read `validator.rs` for the calls to Kestrel, and `votes.rs` and `dag.rs` for the consensus.
//!
//! A real ledger would have secret keys, forget old rounds, bound what a peer can make it fetch, and start from a snapshot.

mod dag;
mod validator;
mod votes;

use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, fs, io, thread};

use kestrel_node::protocol::Transmit;
use kestrel_node::{ClusterId, Config, Hook, Lanes, Node, SecretKey, Wire};
use kestrel_node::{Validator, ValidatorFile, read_validator_file};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// The equivocator is one. A validator that has lost its disk is the other, since it may vote twice.
const FAULTY: usize = 2;
const VALIDATORS: usize = 3 * FAULTY + 1;
const QUORUM: usize = VALIDATORS - FAULTY;
const EQUIVOCATOR: usize = 0;

/// A stage ends once every process has ordered this many new blocks of every live lane.
const BLOCKS_PER_STAGE: usize = 10;
const STAGE_DEADLINE: Duration = Duration::from_secs(60);

/// **For this example only:** anyone can work out these keys.
fn key(validator: usize) -> SecretKey {
    SecretKey::from_seed([validator as u8 + 1; 32])
}

/// Keeps the equivocator's second node signing, although it sees that its key is in use twice.
struct Accomplice;

impl Hook for Accomplice {
    fn shares_key(&self) -> bool {
        true
    }
}

/// Loses 15% of a node's packets, so that the validators see blocks and votes in different orders.
struct Lossy {
    equivocates: bool,
}

impl Hook for Lossy {
    fn shares_key(&self) -> bool {
        self.equivocates
    }

    fn outgoing(&mut self, wire: &mut Wire, transmit: Transmit) {
        if RandomState::new().hash_one(()) % 100 >= 15 {
            wire.send(transmit);
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    if let [_, folder, me] = &Vec::from_iter(env::args())[..] {
        // A validator ends with its launcher, which holds the other end of its input.
        thread::spawn(|| std::process::exit(io::stdin().lines().count() as i32));
        let folder = Path::new(folder);
        let cluster = read_validator_file(&folder.join("validators.toml"))?;
        return validator::run(me.parse()?, cluster, &folder.join(me)).await;
    }
    let folder = tempfile::tempdir()?;
    let mut run = Run::new(folder.path())?;
    (0..VALIDATORS).try_for_each(|it| run.empty_disk(it))?;
    run.stage("all seven propose, and 0 equivocates", None)?;
    run.stage("1 is killed", Some(1))?;
    run.stage("1 is back, and 2 is killed", Some(2))?;
    run.empty_disk(2)?;
    run.stage("2 is back with an empty disk", None)?;
    run.processes.clear();
    run.stage("all are killed at once, and are back", None)?;
    println!("Every process ordered the same blocks.");
    Ok(())
}

/// A validator's process. It prints its order from genesis, a block to a line. Dropping it kills it.
struct Process {
    validator: usize,
    child: Child,
    lines: Receiver<String>,
    ordered: usize,
    proofs: usize,
}

impl Process {
    fn start(folder: &Path, validator: usize) -> Result<Self> {
        let mut command = Command::new(env::current_exe()?);
        command.arg(folder).arg(validator.to_string());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("the output is piped"));
        let (sender, lines) = channel();
        thread::spawn(move || {
            output.lines().map_while(io::Result::ok).try_for_each(|it| sender.send(it))
        });
        Ok(Self { validator, child, lines, ordered: 0, proofs: 0 })
    }

    /// Checks its new lines against `order`, and adds those that it is the first to print.
    fn check(&mut self, order: &mut Vec<String>) -> Result<()> {
        for line in self.lines.try_iter() {
            if line == "proof" {
                self.proofs += 1;
                continue;
            }
            match order.get(self.ordered) {
                None => order.push(line),
                Some(agreed) if *agreed == line => {}
                Some(other) => Err(format!("{} ordered {line}, not {other}", self.validator))?,
            }
            self.ordered += 1;
        }
        match self.child.try_wait()? {
            Some(status) => Err(format!("validator {} ended with {status}", self.validator).into()),
            None => Ok(()),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

struct Run {
    folder: PathBuf,
    processes: Vec<Process>,
    /// The longest order that any process has printed. Every other must be a prefix of it.
    order: Vec<String>,
}

impl Run {
    fn new(folder: &Path) -> Result<Self> {
        let sockets = [(); VALIDATORS].map(|()| UdpSocket::bind("127.0.0.1:0"));
        let mut validators = Vec::new();
        for (validator, socket) in sockets.into_iter().enumerate() {
            validators.push(Validator::new(key(validator).public(), 1, socket?.local_addr()?));
        }
        let genesis_unix_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let mut file = ValidatorFile::new(ClusterId([3; 32]), genesis_unix_ms, validators);
        file.lanes = Lanes::new(VALIDATORS as u64)?;
        file.slots_per_leader = 0; // Each validator keeps the lane of its position in the list.
        fs::write(folder.join("validators.toml"), toml::to_string(&file)?)?;
        Ok(Self { folder: folder.into(), processes: Vec::new(), order: Vec::new() })
    }

    fn empty_disk(&self, validator: usize) -> Result<()> {
        let disk = self.folder.join(validator.to_string());
        if disk.exists() {
            fs::remove_dir_all(&disk)?;
        }
        fs::create_dir(&disk)?;
        let cluster = read_validator_file(&self.folder.join("validators.toml"))?;
        Ok(Node::format(&Config::new(cluster, key(validator), disk.join("blocks")))?)
    }

    /// Runs every validator but `dead`, until each has ordered new blocks of all of them and has caught the equivocator.
    fn stage(&mut self, name: &str, dead: Option<usize>) -> Result<()> {
        self.processes.retain(|it| Some(it.validator) != dead);
        let live = Vec::from_iter((0..VALIDATORS).filter(|&it| Some(it) != dead));
        for &validator in &live {
            if !self.processes.iter().any(|it| it.validator == validator) {
                self.processes.push(Process::start(&self.folder, validator)?);
            }
        }
        let (began, before) = (Instant::now(), self.order.len());
        loop {
            thread::sleep(Duration::from_millis(50));
            self.processes.iter_mut().try_for_each(|it| it.check(&mut self.order))?;
            let agreed = self.processes.iter().map(|it| it.ordered).min().unwrap_or(0);
            let new = &self.order[before..agreed.max(before)];
            let count = |lane| new.iter().filter(|it| it.starts_with(&format!("{lane} "))).count();
            let counts = Vec::from_iter(live.iter().map(count));
            let has_proof = |it: &Process| it.proofs > 0 || it.validator == EQUIVOCATOR;
            if counts.iter().all(|&it| it >= BLOCKS_PER_STAGE)
                && self.processes.iter().all(has_proof)
            {
                println!("{name}: {} processes agree on {agreed} blocks", live.len());
                return Ok(());
            } else if began.elapsed() > STAGE_DEADLINE {
                for Process { validator, ordered, proofs, .. } in &self.processes {
                    eprintln!("validator {validator} has {ordered} blocks and {proofs} proofs");
                }
                return Err(format!(
                    "{name}: stalled, with {counts:?} new blocks in lanes {live:?}"
                )
                .into());
            }
        }
    }
}
