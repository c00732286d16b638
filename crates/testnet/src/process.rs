//! The launcher's child processes: starting, freezing and killing them, and what they cost.
//!
//! A child cannot outlive the launcher. In [`die_with_launcher`], the child asks the kernel to kill
//! it when the launcher exits. That works even on a frozen child, and needs no action from the
//! launcher.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

/// The environment variable that gives a child the id of the process that it must not outlive.
const LAUNCHER_PID: &str = "KESTREL_LAUNCHER_PID";

/// A running child process. Dropping this value kills the process.
pub(crate) struct Process {
    child: Child,
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// User and system time.
    pub cpu_us: u64,
    /// Peak resident memory.
    pub max_rss_bytes: u64,
}

impl Process {
    /// Starts `program`, with its standard error appended to `log`. Also returns the lines of its
    /// standard output.
    ///
    /// The kernel ties the child's life to the calling *thread*, so call this only on a thread
    /// that lasts as long as the run.
    pub fn start(
        program: &Path,
        args: &[&OsStr],
        log: &Path,
    ) -> io::Result<(Self, Lines<BufReader<ChildStdout>>)> {
        let mut child = Command::new(program)
            .args(args)
            .env(LAUNCHER_PID, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(log)?)
            // Only the launcher should get Ctrl-C. Otherwise it would see its nodes die, and record
            // that as a failure.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?;
        let output = child.stdout.take().expect("stdout is piped");
        Ok((Self { child }, BufReader::new(output).lines()))
    }

    /// The process's id, until it has been seen to exit.
    pub fn id(&self) -> Option<u32> {
        self.child.id()
    }

    /// Sends a signal, unless the process is gone.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.id().and_then(|id| Pid::from_raw(id as i32)) {
            // The id cannot be reused until the child has been waited for, so the signal cannot
            // reach another process.
            let _ = rustix::process::kill_process(pid, signal);
        }
    }

    /// Waits for the process to end.
    pub async fn exited(&mut self) -> io::Result<ExitStatus> {
        self.child.wait().await
    }

    /// Kills the process, and waits until its sockets and its data folder are free.
    pub async fn kill(mut self) {
        // Killing fails only if the process has already ended.
        let _ = self.child.kill().await;
    }

    /// Whether every thread is stopped or gone.
    pub fn is_still(&self) -> bool {
        let threads = self.inspect().and_then(|process| process.tasks().ok());
        let mut states = threads.into_iter().flatten().filter_map(|task| task.ok()?.stat().ok());
        states.all(|stat| matches!(stat.state, 'T' | 't' | 'Z' | 'X'))
    }

    /// What the process has used, as the kernel counts it; `None` once it has ended.
    pub fn usage(&self) -> Option<Usage> {
        let process = self.inspect()?;
        let stat = process.stat().ok()?;
        Some(Usage {
            cpu_us: (stat.utime + stat.stime) * 1_000_000 / procfs::ticks_per_second(),
            max_rss_bytes: process.status().ok()?.vmhwm? * 1024,
        })
    }

    /// The name of each running thread, the CPU time that it has used, and how often it has gone to sleep.
    pub fn threads(&self) -> impl Iterator<Item = (String, Duration, u64)> {
        let threads = self.inspect().and_then(|process| process.tasks().ok());
        threads.into_iter().flatten().flatten().filter_map(|task| {
            Some((
                task.stat().ok()?.comm,
                Duration::from_nanos(task.schedstat().ok()?.sum_exec_runtime),
                task.status().ok()?.voluntary_ctxt_switches?,
            ))
        })
    }

    fn inspect(&self) -> Option<procfs::process::Process> {
        procfs::process::Process::new(self.id()? as i32).ok()
    }
}

/// Asks the kernel to kill this process when the launcher ends. A child calls this before anything
/// else.
pub(crate) fn die_with_launcher() -> io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // The launcher may have ended before the request was made.
    let parent = std::os::unix::process::parent_id().to_string();
    if std::env::var(LAUNCHER_PID).is_ok_and(|launcher| launcher == parent) {
        Ok(())
    } else {
        Err(io::Error::other("this command is for `kestrel cluster` to run, and it is not running"))
    }
}

/// Makes the wake-ups of this thread, and of those that it starts, cheaper for a crowded machine.
/// A thread that wakes then lets the running one finish, and its timer may be a millisecond late,
/// so that one interrupt serves many. Nothing changes if the system refuses.
#[allow(unsafe_code, reason = "no safe wrapper sets the scheduling policy")]
pub(crate) fn wake_lazily() {
    let _ = rustix::thread::set_current_timer_slack(NonZeroU64::new(1_000_000));
    // SAFETY: the structure is made of integers, and the kernel only reads it. It asks for priority 0.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &std::mem::zeroed()) };
}

/// The number of cores that this process may use.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
