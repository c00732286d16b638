//! Runs the validators' processes, and checks that they all finalize the same blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{env, process, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::VALIDATORS;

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
    /// The slots of the blocks that each validator has finalized, if it has ever been started.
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
    pub fn start(&mut self, index: u16) -> Result<()> {
        let is_new = !self.finalized.contains_key(&index);
        let mut child = Command::new(env::current_exe()?)
            .args(env::args_os().skip(1))
            .args(is_new.then_some("--never-signed"))
            .args(["--index", &index.to_string(), "--folder"])
            .arg(self.folder.path().join(index.to_string()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (output, sender) = (BufReader::new(child.stdout.take().unwrap()), self.sender.clone());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send((index, line)))
        });
        self.finalized.entry(index).or_default();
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

    /// Waits until every live validator has finalized several blocks that none had before.
    pub fn await_new_blocks(&mut self, after: &str) -> Result<()> {
        let (began, goal) = (Instant::now(), self.chain.len() + BLOCKS_TO_RESUME);
        while self.height() < goal {
            ensure!(began.elapsed() < STUCK_AFTER, "the ledger is stuck after {after}");
            self.listen(SECOND / 10)?;
        }
        println!(
            "{BLOCKS_TO_RESUME} new blocks finalized within {:.1?} after {after}",
            began.elapsed()
        );
        Ok(())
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
        (0..VALIDATORS).for_each(|index| _ = self.kill(index));
    }
}
