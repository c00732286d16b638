//! The file in which a node keeps the bookings of other validators' slots, if slots follow consensus (B5).
//!
//! A thread of its own does the work, since the disk may block.

mod lines;
mod unused;
mod writer;

use std::path::PathBuf;
use std::thread;

use crossbeam_channel::Sender;
use kestrel_protocol::{KeeperTask, Reference};
use kestrel_shred::Slot;

use self::writer::Writer;
use crate::client::mailbox::{Mail, Mailer};

const NO_DIRECTORY: &str =
    "it has no `terms_dir` (Config::terms_dir) to write them in; give it one";

/// The packet thread's end. The thread is started for the first task.
pub(crate) struct KeeperFile {
    path: Option<PathBuf>,
    mailer: Mailer,
    tasks: Option<Sender<KeeperTask>>,
}

impl KeeperFile {
    pub(crate) fn new(path: Option<PathBuf>, mailer: Mailer) -> Self {
        Self { path, mailer, tasks: None }
    }

    /// Has the task done. Its result comes as mail.
    pub(crate) fn run(&mut self, task: KeeperTask) {
        if let Err(why) = self.queue().and_then(|it| it.send(task).map_err(|it| it.to_string())) {
            self.mailer.post(Mail::Kept(Err(why)));
        }
    }

    /// The bookings that an earlier process has left unused.
    pub(crate) fn read_unused(&self) -> Vec<(Slot, Reference)> {
        self.note().map(|it| unused::read(&it)).unwrap_or_default()
    }

    /// Leaves these to the next process. This one must never sign again.
    pub(crate) fn leave_unused(&self, bookings: &[(Slot, Reference)]) {
        if let Some(note) = self.note().filter(|_| !bookings.is_empty()) {
            unused::write(note, bookings);
        }
    }

    fn note(&self) -> Option<PathBuf> {
        Some(self.path.as_ref()?.with_extension("unused"))
    }

    fn queue(&mut self) -> Result<&Sender<KeeperTask>, String> {
        if let Some(tasks) = self.tasks.take() {
            return Ok(self.tasks.insert(tasks));
        }
        let (path, mailer) = (self.path.clone().ok_or(NO_DIRECTORY)?, self.mailer.clone());
        // The keeper gives out one task at a time.
        let (sender, tasks) = crossbeam_channel::unbounded();
        let work = move || {
            let mut writer = Writer::new(path);
            for task in tasks {
                let result =
                    writer.run(task).map_err(|it| format!("{}: {it}", writer.path.display()));
                mailer.post(Mail::Kept(result));
            }
        };
        thread::Builder::new()
            .name("kestrel-keeper".into())
            .spawn(work)
            .map_err(|it| it.to_string())?;
        Ok(self.tasks.insert(sender))
    }
}
