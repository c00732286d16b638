//! A host's record of the members that have moved, so that it finds them again after a restart (M5).
//!
//! It holds only hints. A node that cannot read or write it learns of moves from its peers alone.

use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use kestrel_protocol::{Link, Moved, Time};

use crate::stamp::replace_stamped;

/// How long after a failed write the next is tried.
const RETRY_PERIOD: Duration = Duration::from_secs(60);

pub(crate) struct MovesRecord {
    path: Option<PathBuf>,
    /// The moves that were read at the start, and that wait for the epochs in which they were made.
    recalled: Vec<Moved>,
    /// What the file should hold, and what it holds once `writer` has ended.
    wanted: String,
    written: Option<String>,
    writer: Option<JoinHandle<io::Result<()>>>,
    retry_at: Time,
}

impl MovesRecord {
    pub(crate) fn read(path: Option<PathBuf>) -> Self {
        let text = path.as_ref().and_then(|it| fs::read_to_string(it).ok()).unwrap_or_default();
        let recalled = text.lines().filter_map(parse).collect();
        Self {
            path,
            recalled,
            wanted: text.clone(),
            written: Some(text),
            writer: None,
            retry_at: Time(0),
        }
    }

    /// Call this whenever an address may have changed.
    pub(crate) fn follow(&mut self, link: &mut Link) {
        self.recalled.retain(|&moved| !link.recall_move(moved));
        let moves = link.moves();
        self.recalled.retain(|old| moves.iter().all(|new| new.key != old.key));
        let line = |Moved { key, listed, address }: &Moved| format!("{key} {listed} {address}\n");
        self.wanted = moves.iter().chain(&self.recalled).map(line).collect();
    }

    /// Has the file brought up to date, by a thread of its own, since the disk may block.
    pub(crate) fn poll(&mut self, now: Time) {
        if let Some(Ok(Err(error))) = self.writer.take_if(|it| it.is_finished()).map(|it| it.join())
        {
            tracing::warn!(%error, path = ?self.path, "cannot record where validators have moved");
            (self.written, self.retry_at) = (None, now + RETRY_PERIOD);
        }
        let is_due = self.writer.is_none() && now >= self.retry_at;
        if let Some(path) = self.path.as_ref().filter(|_| is_due)
            && self.written.as_ref() != Some(&self.wanted)
        {
            let (path, text) = (path.clone(), self.written.insert(self.wanted.clone()).clone());
            let thread = thread::Builder::new().name("kestrel-moves".into());
            self.writer = thread.spawn(move || write(&path, text)).ok();
        }
    }
}

fn parse(line: &str) -> Option<Moved> {
    let [key, listed, address] = Vec::from_iter(line.split(' '))[..] else { return None };
    Some(Moved {
        key: key.parse().ok()?,
        listed: listed.parse().ok()?,
        address: address.parse().ok()?,
    })
}

fn write(path: &Path, text: String) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    replace_stamped(path, |_| text).map(drop)
}
