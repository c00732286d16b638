//! Runs the validators' processes, and checks that they all finalize the same blocks.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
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
    /// Each live validator's process, and how many blocks it has finalized.
    validators: Vec<(Child, usize)>,
    lines: Receiver<(usize, String)>,
    /// The id of the block that was finalized in each slot.
    chain: BTreeMap<u64, String>,
    _folder: TempDir,
}

impl Ledger {
    pub fn start() -> Result<Self> {
        let (folder, (sender, lines)) = (tempfile::tempdir()?, mpsc::channel());
        let path = folder.path().to_owned();
        let mut ledger =
            Self { validators: Vec::new(), lines, chain: BTreeMap::new(), _folder: folder };
        for index in 0..usize::from(VALIDATORS) {
            let mut child = Command::new(env::current_exe()?)
                .args(env::args_os().skip(1))
                .args(["--index", &index.to_string(), "--folder"])
                .arg(path.join(index.to_string()))
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()?;
            let (output, sender) = (BufReader::new(child.stdout.take().unwrap()), sender.clone());
            thread::spawn(move || {
                output.lines().map_while(Result::ok).try_for_each(|line| sender.send((index, line)))
            });
            ledger.validators.push((child, 0));
        }
        Ok(ledger)
    }

    /// How many blocks the slowest live validator has finalized.
    fn height(&self) -> usize {
        self.validators.iter().map(|(_, finalized)| *finalized).min().unwrap_or(0)
    }

    /// Takes in what the validators finalize in the coming `span`.
    fn listen(&mut self, span: Duration) -> Result<()> {
        let end = Instant::now() + span;
        while let Some(left) = end.checked_duration_since(Instant::now())
            && let Ok((index, line)) = self.lines.recv_timeout(left)
        {
            let (slot, id) = line.split_once(' ').context("a validator printed something else")?;
            let agreed = self.chain.entry(slot.parse()?).or_insert_with(|| id.into());
            ensure!(agreed == id, "the validators finalized both {agreed} and {id} in slot {slot}");
            if let Some((_, finalized)) = self.validators.get_mut(index) {
                *finalized += 1;
            }
        }
        for (child, _) in &mut self.validators {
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
    pub fn kill_one(&mut self) -> Result<()> {
        let (mut child, _) = self.validators.pop().context("no validator is left")?;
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
        let mut processes = self.validators.iter().map(|(child, _)| Pid::from_child(child));
        Ok(processes.try_for_each(|process| kill_process(process, signal))?)
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        while self.kill_one().is_ok() {}
    }
}
