//! The file in which a node keeps the bookings of other validators' slots, if slots follow consensus (B5).
//!
//! It has one line of text for each fact. A crash can tear only lines that no answer has rested on, so a line that makes no
//! sense is skipped. A thread of its own does the work, since the disk may block.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use crossbeam_channel::Sender;
use kestrel_protocol::{KeeperTask, KeptLine, PageName, Reference};
use kestrel_shred::Slot;

use crate::client::mailbox::{Mail, Mailer};
use crate::files::sync_name;
use crate::stamp::replace_stamped;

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

    fn queue(&mut self) -> Result<&Sender<KeeperTask>, String> {
        if let Some(tasks) = self.tasks.take() {
            return Ok(self.tasks.insert(tasks));
        }
        let (path, mailer) = (self.path.clone().ok_or(NO_DIRECTORY)?, self.mailer.clone());
        // The keeper gives out one task at a time.
        let (sender, tasks) = crossbeam_channel::unbounded();
        let work = move || {
            let mut writer = Writer { path, lock: None, file: None };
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

struct Writer {
    path: PathBuf,
    /// It keeps out another node on this host, and this one's predecessor if that is still writing.
    lock: Option<File>,
    /// The file, once this process has replaced it.
    file: Option<File>,
}

impl Writer {
    fn run(&mut self, task: KeeperTask) -> io::Result<Vec<KeptLine>> {
        let text = |lines: Vec<KeptLine>| String::from_iter(lines.into_iter().map(line));
        match task {
            KeeperTask::Read => {
                self.lock()?;
                return read(&self.path);
            }
            KeeperTask::Append(lines) => {
                let mut file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
                file.write_all(text(lines).as_bytes())?;
                file.sync_data()?;
                // The next start would not find a file that has been removed or replaced meanwhile.
                if fs::metadata(&self.path)?.ino() != file.metadata()?.ino() {
                    return Err(io::Error::other("another file has taken its place"));
                }
            }
            KeeperTask::Replace(lines) => {
                self.lock()?;
                self.file = Some(replace_stamped(&self.path, |_| text(lines))?);
            }
        }
        Ok(Vec::new())
    }

    fn lock(&mut self) -> io::Result<()> {
        let path = self.path.with_added_extension("lock");
        if self.lock.is_none() || !path.exists() {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let lock = File::create(&path)?;
            lock.try_lock().map_err(|error| match error {
                fs::TryLockError::WouldBlock => io::Error::other("another node has it open"),
                fs::TryLockError::Error(error) => error,
            })?;
            sync_name(&path)?;
            self.lock = Some(lock);
        }
        Ok(())
    }
}

fn read(path: &Path) -> io::Result<Vec<KeptLine>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).lines().filter_map(parse).collect()),
    }
}

fn line(line: KeptLine) -> String {
    let name = |it: PageName| {
        format!("{} {}", it.key, if it.is_of_first_epoch { "first" } else { "later" })
    };
    match line {
        KeptLine::Booked(page, slot, reference) => {
            format!("booked {} {slot} {}\n", name(page), reference.0)
        }
        KeptLine::Barred(page, slot) => format!("barred {} {slot}\n", name(page)),
        KeptLine::Forgotten(slot) => format!("forgotten {slot}\n"),
    }
}

fn parse(line: &str) -> Option<KeptLine> {
    let number = |word: &str| word.parse().ok();
    let page = |key: &str, epochs| {
        Some(PageName { key: key.parse().ok()?, is_of_first_epoch: epochs == "first" })
    };
    Some(match Vec::from_iter(line.split_whitespace())[..] {
        ["booked", key, epochs, slot, reference] => {
            KeptLine::Booked(page(key, epochs)?, Slot(number(slot)?), Reference(number(reference)?))
        }
        ["barred", key, epochs, slot] => KeptLine::Barred(page(key, epochs)?, Slot(number(slot)?)),
        ["forgotten", slot] => KeptLine::Forgotten(Slot(number(slot)?)),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use kestrel_shred::PublicKey;

    use super::*;

    fn writer(dir: &Path) -> Writer {
        Writer { path: dir.join("terms/own.bookings"), lock: None, file: None }
    }

    fn page(is_of_first_epoch: bool) -> PageName {
        PageName { key: PublicKey([7; 32]), is_of_first_epoch }
    }

    fn booked(slot: u64) -> KeptLine {
        KeptLine::Booked(page(slot == 5), Slot(slot), Reference(u64::MAX))
    }

    #[test]
    fn the_next_process_reads_all_that_was_written_despite_a_torn_end() {
        let dir = tempfile::tempdir().unwrap();
        let mut first = writer(dir.path());
        assert_eq!(first.run(KeeperTask::Read).unwrap(), []);
        let barred = KeptLine::Barred(page(true), Slot(4));
        let lines = vec![KeptLine::Forgotten(Slot(3)), barred, booked(5), booked(6)];
        first.run(KeeperTask::Replace(lines[..3].to_vec())).unwrap();
        first.run(KeeperTask::Append(vec![booked(6)])).unwrap();
        first.file.as_ref().unwrap().write_all(b"booked 07\0\xff").unwrap();

        let refusal = writer(dir.path()).run(KeeperTask::Read).unwrap_err();
        assert_eq!(refusal.to_string(), "another node has it open");
        drop(first);
        assert_eq!(writer(dir.path()).run(KeeperTask::Read).unwrap(), lines);
    }

    #[test]
    fn a_write_fails_if_the_directory_has_been_removed_and_the_next_makes_it_again() {
        let dir = tempfile::tempdir().unwrap();
        let mut writer = writer(dir.path());
        writer.run(KeeperTask::Replace(vec![booked(5)])).unwrap();
        fs::remove_dir_all(dir.path().join("terms")).unwrap();
        assert!(writer.run(KeeperTask::Append(vec![booked(6)])).is_err());
        writer.run(KeeperTask::Replace(vec![booked(5), booked(6)])).unwrap();
        assert_eq!(read(&writer.path).unwrap(), [booked(5), booked(6)]);
    }
}
