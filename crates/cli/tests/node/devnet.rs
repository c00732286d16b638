//! A cluster of `kestrel node` processes in a temporary folder, as `kestrel init` writes it.
//!
//! Nothing here depends on how fast the machine is: waits are for conditions, and [`HANG_TIMEOUT`]
//! only turns a hang into a failure.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use kestrel_api::client::{Event, Subscription};
use kestrel_api::{Client, Code, Status, Target};
use kestrel_node::{BlockRef, Slot};
use rustix::process::{Pid, Resource, Rlimit, Signal, WaitOptions, kill_process, prlimit, waitpid};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

pub const KESTREL: &str = env!("CARGO_BIN_EXE_kestrel");

const HANG_TIMEOUT: Duration = Duration::from_secs(90);

/// The first of twenty free ports, which is a multiple of ten. The ports lie below the kernel's
/// ephemeral range. They are not bound until a node starts, so other test processes are kept off them by
/// one more port, which this process holds until it ends.
pub fn free_ports() -> u16 {
    static TAKEN: AtomicU16 = AtomicU16::new(0);
    let is_free = |port| {
        TcpListener::bind(("127.0.0.1", port)).is_ok()
            && UdpSocket::bind(("127.0.0.1", port)).is_ok()
    };
    let own = (std::process::id() % 400) as u16 * 37;
    let next = || Some(10_000 + (own + TAKEN.fetch_add(1, Ordering::Relaxed)) % 400 * 20);
    let reserve = |first| UdpSocket::bind(("127.0.0.1", 9000 + first / 20)).map(std::mem::forget);
    let is_ours = |&first: &u16| reserve(first).is_ok() && (first..first + 20).all(is_free);
    std::iter::from_fn(next).find(is_ours).unwrap()
}

pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    timeout(HANG_TIMEOUT, work).await.expect("it never happened")
}

/// Calls `ask` repeatedly until it returns `Some`.
pub async fn eventually<T>(mut ask: impl AsyncFnMut() -> Option<T>) -> T {
    patiently(async {
        loop {
            match ask().await {
                Some(answer) => return answer,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    })
    .await
}

/// Skips events up to the first that is wanted.
pub async fn wait_for(events: &mut Subscription, wanted: impl Fn(&Event) -> bool) {
    patiently(async { while !wanted(&events.next().await.unwrap().event) {} }).await;
}

/// Returns a slot of the node's, at a time when it may be begun.
pub async fn own_slot(client: &Client) -> Slot {
    eventually(async || {
        let status = client.status().await.unwrap();
        let wait = |slot: &Slot| status.clock.start(*slot) - status.now;
        let mut slots = status.next_leader_slots.iter().copied();
        slots.find(|slot| (300..1200).contains(&wait(slot).as_millis()))
    })
    .await
}

/// Makes a call in one of the node's slots. If a busy machine slept through that slot, it tries
/// again in a later one.
pub async fn in_own_slot<T>(
    client: &Client,
    call: impl AsyncFn(Slot) -> Result<T, Status>,
) -> Result<T, Status> {
    eventually(async || match call(own_slot(client).await).await {
        Err(why) if overslept(&why) => None,
        outcome => Some(outcome),
    })
    .await
}

pub fn overslept(why: &Status) -> bool {
    why.code() == Code::FailedPrecondition && why.message().ends_with("is over")
}

pub async fn publish(client: &Client, parent: Option<BlockRef>, bytes: &[u8]) -> BlockRef {
    let call = async |slot| client.publish(slot, parent, bytes.to_vec()).await;
    in_own_slot(client, call).await.unwrap()
}

/// The block's bytes, once the node has them.
pub async fn read(client: &Client, block: BlockRef) -> Vec<u8> {
    let open = async || client.block(block.slot, Some(block.id)).await.ok();
    eventually(open).await.read_to_end().await.unwrap()
}

pub fn random_bytes(len: usize) -> Vec<u8> {
    std::iter::repeat_with(|| fastrand::u8(..)).take(len).collect()
}

pub fn resident_bytes(process: &Child) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS:")).unwrap();
    1024 * line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
}

/// What a command printed, on both its outputs, and how it exited.
#[derive(Debug)]
pub struct Ran {
    code: Option<i32>,
    pub stdout: String,
    stderr: String,
}

impl Ran {
    pub fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes).into();
        Self {
            code: output.status.code(),
            stdout: text(&output.stdout),
            stderr: text(&output.stderr),
        }
    }

    /// Asserts that the command succeeded, and returns its standard output.
    #[track_caller]
    pub fn ok(self) -> String {
        assert_eq!(self.code, Some(0), "{self:?}");
        self.stdout.trim_end().into()
    }

    pub fn mentions(&self, text: &str) -> bool {
        self.stdout.contains(text) || self.stderr.contains(text)
    }

    #[track_caller]
    pub fn says(self, code: i32, text: &str) {
        assert_eq!(self.code, Some(code), "{self:?}");
        assert!(self.mentions(text), "no {text:?} in {self:?}");
    }
}

pub struct Devnet {
    dir: TempDir,
    pub port: u16,
    count: u16,
    running: BTreeMap<u16, Child>,
}

impl Devnet {
    /// Writes the files, and starts nothing.
    pub fn init(nodes: u16, unstaked: u16) -> Self {
        Self::with_followers(nodes, unstaked, 0)
    }

    pub fn with_followers(nodes: u16, unstaked: u16, followers: u16) -> Self {
        let counts = format!("--nodes {nodes} --unstaked {unstaked} --followers {followers}");
        Self::with_options(nodes + unstaked + followers, &counts)
    }

    /// The files of the `count` nodes that `kestrel init` makes with these options.
    pub fn with_options(count: u16, options: &str) -> Self {
        let (dir, port) = (TempDir::new().unwrap(), free_ports());
        let net = Self { dir, port, count, running: BTreeMap::new() };
        net.run(&format!("init . {options} --port {port}")).ok();
        net
    }

    /// Starts every node, and returns once all are ready.
    pub async fn launch(mut self) -> (Self, Vec<Client>) {
        (0..self.count).for_each(|node| self.start(node));
        let mut clients = Vec::new();
        for node in 0..self.count {
            clients.push(self.ready(node).await);
        }
        (self, clients)
    }

    /// Has the validator file's epoch end with slot `last`.
    pub fn until(self, last: u64) -> Self {
        self.write(
            "validators.toml",
            format!("last_slot = {last}\n{}", self.text("validators.toml")),
        );
        self
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn text(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    #[track_caller]
    pub fn edit(&self, name: &str, old: &str, new: &str) {
        let text = self.text(name);
        assert!(text.contains(old), "no {old:?} in {text}");
        self.write(name, text.replace(old, new));
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(KESTREL);
        command.args(line.split(' ')).current_dir(&self.dir).env_clear();
        command
    }

    pub fn run(&self, line: &str) -> Ran {
        Ran::of(&mut self.command(line))
    }

    /// Runs a subcommand with the node's config.
    pub fn at(&self, node: u16, line: &str) -> Ran {
        self.run(&format!("{line} --config node-{node}/node.toml"))
    }

    pub fn start(&mut self, node: u16) {
        let log = File::create(self.path(&format!("node-{node}/log"))).unwrap();
        self.start_logging_to(node, log);
    }

    pub fn start_logging_to(&mut self, node: u16, log: impl Into<Stdio>) {
        let mut command = self.command(&format!("node --config node-{node}/node.toml"));
        self.start_as(node, command.stderr(log));
    }

    pub fn start_as(&mut self, node: u16, command: &mut Command) {
        self.running.insert(node, command.spawn().unwrap());
    }

    pub fn limit_descriptors(&self, node: u16, limit: u64) {
        let limit = Rlimit { current: Some(limit), maximum: Some(limit) };
        prlimit(Some(Pid::from_child(&self.running[&node])), Resource::Nofile, limit).unwrap();
    }

    pub fn open_descriptors(&self, node: u16) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.running[&node].id())).unwrap().count()
    }

    pub fn resident_bytes(&self, node: u16) -> usize {
        resident_bytes(&self.running[&node])
    }

    pub fn signal(&mut self, node: u16, signal: Signal) -> ExitStatus {
        let mut child = self.running.remove(&node).unwrap();
        kill_process(Pid::from_child(&child), signal).unwrap();
        child.wait().unwrap()
    }

    /// Stops a node, and returns once none of its threads runs.
    pub async fn pause(&self, node: u16) {
        let child = &self.running[&node];
        kill_process(Pid::from_child(child), Signal::STOP).unwrap();
        let stopped = WaitOptions::UNTRACED | WaitOptions::NOHANG;
        eventually(async || waitpid(Some(Pid::from_child(child)), stopped).unwrap()).await;
    }

    pub fn hang_up(&self, node: u16) {
        kill_process(Pid::from_child(&self.running[&node]), Signal::HUP).unwrap();
    }

    pub fn resume(&self, node: u16) {
        kill_process(Pid::from_child(&self.running[&node]), Signal::CONT).unwrap();
    }

    /// Waits until the node's log has `text`.
    pub async fn logs(&self, node: u16, text: &str) {
        let log = format!("node-{node}/log");
        eventually(async || self.text(&log).contains(text).then_some(())).await;
    }

    /// The node's TCP listener, with its token.
    pub fn target(&self, node: u16) -> Target {
        let token = self.text(&format!("node-{node}/api.token")).parse().ok();
        Target { token, ..Target::new(format!("127.0.0.1:{}", self.port + node)) }
    }

    pub async fn up(&self, node: u16) -> Client {
        eventually(async || Client::connect(&self.target(node)).await.ok()).await
    }

    /// Waits until the node is ready. If it awaits its client's word, it is told that its own root is the latest.
    pub async fn ready(&self, node: u16) -> Client {
        let client = self.up(node).await;
        eventually(async || {
            let status = client.status().await.unwrap();
            if status.not_ready == Some(kestrel_node::NotReady::Unconfirmed) {
                client.set_last_root(status.root).await.unwrap();
            }
            status.ready.then_some(())
        })
        .await;
        client
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        for (node, mut child) in std::mem::take(&mut self.running) {
            let exit = child.try_wait();
            let _ = child.kill().and_then(|()| child.wait());
            if std::thread::panicking() {
                let log = fs::read_to_string(self.path(&format!("node-{node}/log")));
                eprintln!(
                    "node {node}'s exit, if any: {exit:?}; its log:\n{}",
                    log.unwrap_or_default()
                );
            }
        }
    }
}
