//! Closing the store at a stop, which finishes the queued writes and syncs the latest witnesses.
//!
//! Nobody has been told that those are saved, so a stop does not wait long for them. A sync that takes
//! longer goes on in its own thread. It keeps the folder locked, so that it cannot spoil a later node's.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};

use crate::joiner::Joiner;

/// How long a stop waits for its store to close.
const PATIENCE: Duration = Duration::from_secs(1);

/// The folders whose stores have outlasted their stops, each with a channel that closes when its
/// store has. A folder has at most one, since it is locked until then.
static LATE: Mutex<Vec<(PathBuf, Receiver<()>)>> = Mutex::new(Vec::new());

/// The threads that read and write a folder. Dropping this waits for them, but no longer than [`PATIENCE`].
pub(super) struct FolderThreads {
    pub(super) threads: Joiner,
    pub(super) folder: PathBuf,
}

impl Drop for FolderThreads {
    fn drop(&mut self) {
        let (alive, ended) = crossbeam_channel::bounded::<()>(0);
        let in_order = (std::mem::take(&mut self.threads), alive);
        // If no thread can be had, this one waits.
        let _ = thread::Builder::new().name("kestrel-close".into()).spawn(|| drop(in_order));
        if ended.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
            tracing::warn!("the disk is slow; stopping before its last reads and writes are done");
            let mut late = LATE.lock().unwrap_or_else(PoisonError::into_inner);
            late.retain(|(_, ended)| ended.try_recv().is_err_and(|it| it.is_empty()));
            late.push((self.folder.clone(), ended));
        }
    }
}

/// Waits until no earlier node of this process is using `folder`.
pub(crate) fn wait_for(folder: &Path) {
    let late = LATE.lock().unwrap_or_else(PoisonError::into_inner).clone();
    late.iter().filter(|it| it.0 == folder).for_each(|(_, ended)| _ = ended.recv());
}
