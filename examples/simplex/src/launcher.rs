//! Runs the validators' processes, and checks that they all finalize the same blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{env, fs, process, thread};

use anyhow::{Context, Result, ensure};
use kestrel_node::BlockId;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::epoch::Epoch;
use crate::{Briefing, VALIDATORS};

const SECOND: Duration = Duration::from_secs(1);

/// The ledger counts as running once each validator has had two turns to lead, and as stuck if
/// that takes this long.
const BLOCKS_TO_RESUME: usize = 2 * VALIDATORS as usize;
const STUCK_AFTER: Duration = Duration::from_secs(60);

/// Ends a validator's process when its launcher has gone, however that happened.
pub fn exit_with_launcher() {
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(0);
    });
}

pub struct Ledger {
    /// The processes of the live validators.
    live: BTreeMap<u16, Child>,
    /// The slots of the blocks that each validator has finalized, or need not since it joined late.
    finalized: BTreeMap<u16, BTreeSet<u64>>,
    /// The id of the block that was finalized in each slot.
    chain: BTreeMap<u64, String>,
    sender: Sender<(u16, String)>,
    lines: Receiver<(u16, String)>,
    folder: TempDir,
}

impl Ledger {
    pub fn new() -> Result<Self> {
        let (folder, (sender, lines)) = (tempfile::tempdir()?, mpsc::channel());
        let (live, finalized, chain) = Default::default();
        Ok(Self { live, finalized, chain, sender, lines, folder })
    }

    /// Starts a validator, on the folder that it had before if it has run before.
    pub fn start(&mut self, index: u16, briefing: Briefing) -> Result<()> {
        let Briefing { floor, new_disk, new_ledger, handover, start } = briefing;
        let mut child = Command::new(env::current_exe()?)
            .args(env::args_os().skip(1))
            .args(floor.map(|slot| format!("--floor={slot}")))
            .args(new_disk.then_some("--new-disk"))
            .args(new_ledger.then_some("--new-ledger"))
            .args(handover.map(|id| format!("--handover={id}")))
            .args(start.map(|id| format!("--start={id}")))
            .args(["--index", &index.to_string(), "--folder"])
            .arg(self.folder.path().join(index.to_string()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (output, sender) = (BufReader::new(child.stdout.take().unwrap()), self.sender.clone());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send((index, line)))
        });
        let skipped = self.chain.range(..start.map_or(0, |id| id.slot().0)).map(|(&slot, _)| slot);
        self.finalized.entry(index).or_default().extend(skipped);
        self.live.insert(index, child);
        Ok(())
    }

    /// How many blocks the slowest live validator has finalized.
    fn height(&self) -> usize {
        self.live.keys().map(|index| self.finalized[index].len()).min().unwrap_or(0)
    }

    /// Takes in what the validators finalize in the coming `span`.
    pub fn listen(&mut self, span: Duration) -> Result<()> {
        let end = Instant::now() + span;
        while let Some(left) = end.checked_duration_since(Instant::now())
            && let Ok((index, line)) = self.lines.recv_timeout(left)
        {
            let (slot, id) = line.split_once(' ').context("a validator printed something else")?;
            let slot = slot.parse()?;
            let agreed = self.chain.entry(slot).or_insert_with(|| id.into());
            ensure!(agreed == id, "the validators finalized both {agreed} and {id} in slot {slot}");
            self.finalized.entry(index).or_default().insert(slot);
        }
        for child in self.live.values_mut() {
            ensure!(child.try_wait()?.is_none(), "a validator has exited");
        }
        Ok(())
    }

    /// Prints a line each second. Returns how many blocks a second every validator finalized.
    pub fn watch(&mut self, span: Duration) -> Result<f64> {
        let (began, first) = (Instant::now(), self.height());
        while began.elapsed() < span {
            let before = self.height();
            self.listen(SECOND)?;
            let (slot, id) = self.chain.last_key_value().context("nothing has been finalized")?;
            println!(
                "{:4} more blocks finalized, up to {id:.16} in slot {slot}",
                self.height() - before
            );
        }
        Ok((self.height() - first) as f64 / began.elapsed().as_secs_f64())
    }

    /// The latest block that any validator has finalized.
    pub fn latest(&self) -> Result<BlockId> {
        Ok(self.chain.values().next_back().context("nothing has been finalized")?.parse()?)
    }

    /// Listens until the ledger `has` what it should, and says how long that took.
    fn wait(&mut self, what: &str, has: impl Fn(&Self) -> bool) -> Result<()> {
        let began = Instant::now();
        while !has(self) {
            ensure!(began.elapsed() < STUCK_AFTER, "the ledger is stuck, and never got {what}");
            self.listen(SECOND / 10)?;
        }
        println!("{:4.1} s for {what}", began.elapsed().as_secs_f64());
        Ok(())
    }

    /// Waits until every live validator has finalized several blocks that none had before.
    pub fn await_new_blocks(&mut self, after: &str) -> Result<()> {
        let goal = self.chain.len() + BLOCKS_TO_RESUME;
        self.wait(&format!("{BLOCKS_TO_RESUME} new blocks after {after}"), |it| it.height() >= goal)
    }

    /// Waits until a new block that this validator led has been finalized.
    pub fn await_block_of(&mut self, index: u16, epoch: &Epoch) -> Result<()> {
        let from = self.latest()?.slot().next().0;
        self.wait(&format!("a block that validator {index} led"), |it| {
            it.chain.range(from..).any(|(&slot, _)| epoch.leader(slot) == index)
        })
    }

    /// Waits until every live validator has finalized the epoch's last block, and returns that.
    pub fn await_end_of(&mut self, epoch: &Epoch) -> Result<BlockId> {
        self.wait("the last block of the epoch", |it| {
            it.finalized.values().all(|slots| slots.iter().any(|&slot| epoch.ends_with(slot)))
        })?;
        let last = self.chain.iter().find(|&(&slot, _)| epoch.ends_with(slot));
        Ok(last.expect("it has been finalized").1.parse()?)
    }

    /// Kills a validator, and deletes its blocks and its votes.
    pub fn wipe(&mut self, index: u16) -> Result<()> {
        self.kill(index)?;
        // What it printed before it died must not count for its next life.
        self.listen(SECOND / 10)?;
        self.finalized.remove(&index);
        Ok(fs::remove_dir_all(self.folder.path().join(index.to_string()))?)
    }

    /// Kills a validator. It stays in the order of leaders, so every fourth view then times out.
    pub fn kill(&mut self, index: u16) -> Result<()> {
        let mut child = self.live.remove(&index).context("the validator is not running")?;
        child.kill()?;
        child.wait()?;
        Ok(())
    }

    /// Freezes every validator for `span`.
    pub fn halt(&mut self, span: Duration) -> Result<()> {
        println!("halting every validator for {span:?}");
        self.signal(Signal::STOP)?;
        self.listen(span)?;
        self.signal(Signal::CONT)
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        let mut processes = self.live.values().map(Pid::from_child);
        Ok(processes.try_for_each(|process| kill_process(process, signal))?)
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        (0..=VALIDATORS).for_each(|index| _ = self.kill(index));
    }
}
