//! The measured `kestrel node` process: its cores, its folder, and what it uses.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use kestrel_api::{Address, Client, Target};
use kestrel_protocol::MAX_DATAGRAM_BYTES;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;
use tokio::time::timeout;

use super::stage::Stage;
use crate::process::Process;

/// The most bytes of blocks that stay on the disk.
pub(super) const KEPT_BYTES: u64 = 2_000_000_000;

/// The cores of the node, and those of the benchmark itself.
pub(super) struct Cores {
    node: CpuSet,
    own: CpuSet,
}

impl Cores {
    pub fn of_node(&self) -> usize {
        self.node.count() as usize
    }

    /// Sets the last `count` cores aside for the node. This thread, and those that it starts, keep to the others.
    pub fn set_aside(count: Option<usize>) -> io::Result<Self> {
        let all = sched_getaffinity(None)?;
        let Some(count) = count else { return Ok(Self { node: all, own: all }) };
        if count >= all.count() as usize {
            let most = all.count() - 1;
            return Err(io::Error::other(format!(
                "--cores can be at most {most} here, since the benchmark needs cores of its own"
            )));
        }
        let mut cores = Self { node: CpuSet::new(), own: all };
        for core in (0..CpuSet::MAX_CPU).rev().filter(|&it| all.is_set(it)).take(count) {
            cores.node.set(core);
            cores.own.unset(core);
        }
        sched_setaffinity(None, &cores.own)?;
        Ok(cores)
    }
}

/// What the node has used.
pub(super) struct Used {
    pub cpu_ms: f64,
    /// By the name of the thread.
    pub threads_ms: BTreeMap<String, f64>,
    /// How often those threads have gone to sleep.
    pub threads_sleeps: BTreeMap<String, f64>,
    pub syncs: f64,
    pub max_rss_mb: f64,
}

impl Used {
    /// What has been used since `before`, for each of so many `blocks`.
    pub fn for_each(mut self, before: &Self, blocks: f64) -> Self {
        self.cpu_ms = (self.cpu_ms - before.cpu_ms) / blocks;
        self.syncs = (self.syncs - before.syncs) / blocks;
        for (sums, before) in [
            (&mut self.threads_ms, &before.threads_ms),
            (&mut self.threads_sleeps, &before.threads_sleeps),
        ] {
            sums.retain(|name, sum| {
                *sum = (*sum - before.get(name).unwrap_or(&0.0)) / blocks;
                *sum > 0.0
            });
        }
        self
    }
}

/// A running node with a fresh folder.
pub(super) struct Node {
    process: Process,
    pub client: Client,
    dir: TempDir,
}

impl Node {
    /// Starts the node of `stage` in a new folder in `parent`, for a trial of so many `slots`.
    pub async fn start(
        program: &Path,
        parent: &Path,
        cores: &Cores,
        stage: &Stage<'_>,
        slots: u64,
    ) -> io::Result<Self> {
        let dir = tempfile::Builder::new().prefix("").tempdir_in(parent)?;
        let path = |name| dir.path().join(name);
        let key = &stage.cast.keys[stage.node.get()];
        kestrel_node::write_key_file(&path("key"), key).map_err(io::Error::other)?;
        fs::write(
            path("validators.toml"),
            toml::to_string(&stage.file).map_err(io::Error::other)?,
        )?;
        let mut settings = toml::toml! {
            key_file = "key"
            validator_file = "validators.toml"
            data_dir = "data"
            api.listen = ["unix:api"]
        };
        if stage.is_width_fixed {
            settings.insert("shards".into(), (stage.width.get() as i64).into());
        }
        // Loopback would carry jumbo datagrams, which most validators' paths do not.
        settings.insert("max_datagram_bytes".into(), (MAX_DATAGRAM_BYTES as i64).into());
        if slots * stage.load.slot_bytes() > KEPT_BYTES {
            // The scrub would take the freed blocks for damage, and fetch them again.
            settings.insert("scrub_bytes_per_second".into(), 0.into());
        }
        fs::write(path("node.toml"), settings.to_string())?;
        crate::scratch::format(&path("data"), stage.file.cluster, stage.file.lanes)?;

        // A process starts on the cores of the thread that starts it.
        sched_setaffinity(None, &cores.node)?;
        let started = Process::start(
            program,
            &[super::NODE_COMMAND.as_ref(), path("node.toml").as_os_str()],
            &path("log"),
        );
        sched_setaffinity(None, &cores.own)?;
        let (mut process, _output) = started?;
        loop {
            if let Ok(client) = connect(dir.path()).await {
                return Ok(Self { process, client, dir });
            }
            if timeout(Duration::from_millis(20), process.exited()).await.is_ok() {
                let log = fs::read_to_string(path("log"))?;
                return Err(io::Error::other(format!("the node did not start: {log}")));
            }
        }
    }

    /// Makes one more connection to its API.
    pub async fn connect(&self) -> io::Result<Client> {
        connect(self.dir.path()).await
    }

    /// What it has used since it started.
    pub async fn used(&self) -> io::Result<Used> {
        let Some(usage) = self.process.usage() else {
            let log = fs::read_to_string(self.dir.path().join("log"))?;
            return Err(io::Error::other(format!("the node has died: {log}")));
        };
        let (mut threads_ms, mut threads_sleeps) = (BTreeMap::new(), BTreeMap::new());
        for (name, time, sleeps) in self.process.threads() {
            *threads_ms.entry(name.clone()).or_default() += time.as_secs_f64() * 1e3;
            *threads_sleeps.entry(name).or_default() += sleeps as f64;
        }
        let (cpu_ms, max_rss_mb) = (usage.cpu_us as f64 / 1e3, usage.max_rss_bytes as f64 / 1e6);
        let syncs = self.counters().await.get("disk_syncs").map_or(0.0, |&it| it as f64);
        Ok(Used { cpu_ms, threads_ms, threads_sleeps, syncs, max_rss_mb })
    }

    /// Those of its counters that have counted anything, or none if it does not answer.
    async fn counters(&self) -> BTreeMap<String, u64> {
        let status = timeout(Duration::from_secs(5), self.client.status()).await;
        let counters = status.into_iter().flatten().flat_map(|status| status.counters);
        counters.filter(|&(_, count)| count > 0).collect()
    }

    /// Frees the space of all but the latest [`KEPT_BYTES`] of its log. An archive would have the node copy every
    /// block, which by default it does not.
    pub fn free_old_blocks(&self) -> io::Result<()> {
        let entries = fs::read_dir(self.dir.path().join("data/segments"))?.flatten();
        let number = |it: &fs::DirEntry| it.file_name().to_str()?.parse::<u64>().ok();
        let segments = BTreeMap::from_iter(entries.filter_map(|it| Some((number(&it)?, it))));
        let mut later_bytes = 0;
        // The last two are being written and prepared, so their lengths say nothing.
        for segment in segments.values().rev().skip(2) {
            let metadata = segment.metadata()?;
            if later_bytes > KEPT_BYTES + KEPT_BYTES / 10 {
                if 2 * 512 * metadata.blocks() < metadata.len() {
                    break;
                }
                let file = File::options().write(true).open(segment.path())?;
                fallocate(
                    file,
                    FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                    0,
                    metadata.len(),
                )?;
            }
            later_bytes += metadata.len();
        }
        Ok(())
    }

    /// Kills it, and returns its counters.
    pub async fn stop(self) -> BTreeMap<String, u64> {
        let counters = self.counters().await;
        self.process.kill().await;
        counters
    }
}

async fn connect(dir: &Path) -> io::Result<Client> {
    Client::connect(&Target::new(Address::Unix(dir.join("api")))).await.map_err(io::Error::other)
}
