//! Reading and writing a keeper's file, so that damage, a copy or a changed mount never passes unnoticed.
//!
//! Its *head* is a [`Record`] beside it, which has the length and the hash of all that any answer has rested on. So a crash
//! can tear only what lies beyond that length. While the file is being replaced, the head names both versions.
//!
//! Release 0.3.0 rewrites the file without its heading, and leaves the head as it is. So each version ends with a *mark*,
//! which that release keeps, and the head has the heading that goes with the mark.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use kestrel_protocol::{Doubt, KeeperTask, KeptLine, PageName};
use kestrel_shred::{PublicKey, Slot};

use super::lines::{parse_all, parse_bar, text};
use crate::files::sync_name;
use crate::record::{Origin, Record};
use crate::stamp::replace_stamped;

/// The most versions that a head names, after replacements that have failed.
const MOST_VERSIONS: usize = 8;

/// A mark is a bar for this key, which is nobody's.
const MARKED: PageName = PageName { key: PublicKey([0xff; 32]), is_of_first_epoch: true };

pub(super) struct Writer {
    pub(super) path: PathBuf,
    /// The directory that the path first led to.
    folder: Option<File>,
    /// It keeps out another node on this host, and this one's predecessor if that is still writing.
    lock: Option<File>,
    /// The file and the hash of its text, once this process has replaced it.
    file: Option<(File, blake3::Hasher)>,
    /// The head's line for each sound version that may be at the path.
    versions: Vec<String>,
    /// The head's lines for the mark and the heading of the latest version.
    legacy: String,
}

impl Writer {
    pub(super) fn new(path: PathBuf) -> Self {
        Self {
            path,
            folder: None,
            lock: None,
            file: None,
            versions: Vec::new(),
            legacy: String::new(),
        }
    }

    pub(super) fn run(&mut self, task: KeeperTask) -> io::Result<Vec<KeptLine>> {
        self.open_folder()?;
        match task {
            KeeperTask::Read => return self.read(),
            KeeperTask::Append(lines) => self.append(&text(&lines))?,
            KeeperTask::Replace(lines) => self.replace(&lines)?,
        }
        // The next start would not find a file that has been removed, replaced or unmounted meanwhile.
        match self.file.as_ref().map(|(file, _)| leads_to(&self.path, file)).transpose()? {
            Some(true) => Ok(Vec::new()),
            _ => Err(io::Error::other("another file has taken its place")),
        }
    }

    /// Makes and locks the directory. It is made again only if it has been removed, since no older file can then return.
    fn open_folder(&mut self) -> io::Result<()> {
        let dir = self.path.parent().filter(|it| *it != "").unwrap_or(".".as_ref());
        match &self.folder {
            Some(folder) if leads_to(dir, folder)? => {}
            Some(folder) if folder.metadata()?.nlink() > 0 => {
                let why =
                    "its directory has been unmounted or moved; put it back, or restart the node";
                return Err(io::Error::other(why));
            }
            _ => {
                fs::create_dir_all(dir)?;
                (self.folder, self.lock) = (Some(File::open(dir)?), None);
            }
        }
        let path = self.path.with_added_extension("lock");
        if self.lock.is_none() || !path.exists() {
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

    fn read(&mut self) -> io::Result<Vec<KeptLine>> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => Some(bytes?),
        };
        let (mut lines, doubt) = judge(bytes.as_deref(), Record::read_at(&self.head())?);
        self.legacy = legacy(&lines);
        lines.retain(|it| !is_mark(it));
        let path = self.path.display();
        match doubt {
            None | Some(Doubt::New) => {
                self.versions =
                    vec![version(blake3::Hasher::new().update(&bytes.unwrap_or_default()))]
            }
            Some(Doubt::Damaged) => tracing::warn!(%path, "the file of bookings is damaged"),
            Some(_) => tracing::warn!(%path, "the file of bookings is lost, or is a copy"),
        }
        Ok(lines.into_iter().chain(doubt.map(KeptLine::Found)).collect())
    }

    fn append(&mut self, text: &str) -> io::Result<()> {
        let (file, hash) = self.file.as_mut().ok_or(io::ErrorKind::NotFound)?;
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        self.versions = vec![version(hash.update(text.as_bytes()))];
        self.write_head()
    }

    fn replace(&mut self, lines: &[KeptLine]) -> io::Result<()> {
        let lines = [lines, &[new_mark()]].concat();
        let (text, mut hash) = (text(&lines), blake3::Hasher::new());
        let new = version(hash.update(text.as_bytes()));
        if self.versions.len() == MOST_VERSIONS {
            self.versions.remove(1);
        }
        self.versions.push(new.clone());
        self.write_head()?;
        self.file = Some((replace_stamped(&self.path, |_| text)?, hash));
        (self.versions, self.legacy) = (vec![new], legacy(&lines));
        self.write_head()
    }

    fn write_head(&self) -> io::Result<()> {
        let text = format!("head\n{}{}", self.legacy, self.versions.join("\n"));
        Record::replace(&self.head(), &text).map(drop)
    }

    fn head(&self) -> PathBuf {
        self.path.with_added_extension("head")
    }
}

/// It is the time, so that no earlier version has it. Its top bit is set, since 0.3.0 drops the bars that have passed.
fn new_mark() -> KeptLine {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    KeptLine::Barred(MARKED, Slot(time.as_nanos() as u64 | 1 << 63))
}

fn is_mark(line: &KeptLine) -> bool {
    matches!(line, KeptLine::Barred(MARKED, _))
}

fn is_heading(line: &KeptLine) -> bool {
    matches!(line, KeptLine::Heading(_))
}

fn legacy(lines: &[KeptLine]) -> String {
    text(&Vec::from_iter(lines.iter().copied().filter(|it| is_mark(it) || is_heading(it))))
}

/// The heading of the version from which 0.3.0 has made `lines`, if that was the last that `head` has seen.
fn inherited_heading(lines: &[KeptLine], head: &Record) -> Option<KeptLine> {
    let legacy = Vec::from_iter(parse_all(format!("{}\n", head.text).as_bytes()).flatten());
    let mark = legacy.iter().find(|it| is_mark(it))?;
    let is_heir = head.origin == Origin::Written && lines.contains(mark);
    legacy.into_iter().find(is_heading).filter(|_| is_heir)
}

fn version(hash: &blake3::Hasher) -> String {
    format!("{} {}", hash.count(), hash.finalize().to_hex())
}

fn leads_to(path: &Path, file: &File) -> io::Result<bool> {
    let id = |found: fs::Metadata| (found.dev(), found.ino());
    Ok(path.metadata().map(id).ok() == Some(id(file.metadata()?)))
}

/// The lines of a file that can be believed, and why there may have been more.
fn judge(file: Option<&[u8]>, head: Option<Record>) -> (Vec<KeptLine>, Option<Doubt>) {
    let bytes = file.unwrap_or_default();
    if let Some(slot) = parse_bar(bytes) {
        return (vec![KeptLine::Forgotten(slot)], None);
    }
    let sound_head =
        head.as_ref().filter(|it| matches!(it.origin, Origin::Written | Origin::Copied));
    if let Some(head) = sound_head
        && let Some(len) = head.text.lines().filter_map(|it| length_of(it, file)).max()
    {
        // The head may have been about to follow, and a leader does not wait for its own lines.
        let unanswered = parse_all(&bytes[len..]).map_while(|it| it);
        let lines = Vec::from_iter(parse_all(&bytes[..len]).flatten().chain(unanswered));
        // The first replacement of a file of 0.3.0 may have been cut off.
        let is_older = len > 0 && !lines.iter().any(|it| is_mark(it) || is_heading(it));
        let doubt = (head.origin == Origin::Copied).then_some(Doubt::Lost);
        return (lines, doubt.or(is_older.then_some(Doubt::New)));
    }
    let lines = Option::<Vec<_>>::from_iter(parse_all(bytes)).unwrap_or_default();
    let has_heading = lines.iter().any(is_heading);
    match (file, head) {
        (None, head) => (lines, head.map(|_| Doubt::Lost)),
        (Some(_), _) if lines.is_empty() || has_heading => (Vec::new(), Some(Doubt::Damaged)),
        // Release 0.3.0 wrote it. Only the peers can tell whether this is the upgrade, or a backup has come back.
        (Some(_), None) => (lines, Some(Doubt::New)),
        (Some(_), Some(head)) => match inherited_heading(&lines, &head) {
            Some(heading) => ([lines, vec![heading]].concat(), None),
            None => (lines, Some(Doubt::Lost)),
        },
    }
}

/// The length of the version that a head's `line` names, if the file begins with that. An absent file has the length 0.
fn length_of(line: &str, file: Option<&[u8]>) -> Option<usize> {
    let len = line.split_once(' ')?.0.parse().ok().filter(|&len| (len == 0) == file.is_none())?;
    (version(blake3::Hasher::new().update(file.unwrap_or_default().get(..len)?)) == line)
        .then_some(len)
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{Heading, Reference, Share};

    use super::*;

    const KEY: PublicKey = PublicKey([7; 32]);

    fn writer(dir: &Path) -> Writer {
        Writer::new(dir.join("terms/own.bookings"))
    }

    fn read(dir: &Path) -> Vec<KeptLine> {
        writer(dir).run(KeeperTask::Read).unwrap()
    }

    fn page(is_of_first_epoch: bool) -> PageName {
        PageName { key: KEY, is_of_first_epoch }
    }

    fn booked(slot: u64) -> KeptLine {
        KeptLine::Booked(page(slot == 5), Slot(slot), Reference(u64::MAX))
    }

    /// A writer that has written each kind of line, and those lines.
    fn written(dir: &Path) -> (Writer, Vec<KeptLine>) {
        let mut writer = writer(dir);
        assert_eq!(writer.run(KeeperTask::Read).unwrap(), []);
        let lines = vec![
            KeptLine::Forgotten(Slot(3)),
            KeptLine::Heading(Heading { id: 8, term: 2, doubt: None, is_first: true }),
            KeptLine::Met(KEY, [1, 9]),
            KeptLine::Barred(page(true), Slot(4)),
            booked(5),
            KeptLine::Released(page(true), Slot(5), Reference(1)),
            booked(6),
            KeptLine::Learnt(Share { leader: KEY, epoch: Slot(50) }),
            KeptLine::Word(Share { leader: KEY, epoch: Slot(90) }, PublicKey([9; 32])),
            KeptLine::Reach(KEY, Slot(99)),
            KeptLine::Rivals(
                PageName { key: KEY, is_of_first_epoch: true },
                Slot(7),
                [3, 4].map(Reference),
            ),
        ];
        writer.run(KeeperTask::Replace(lines[..5].to_vec())).unwrap();
        writer.run(KeeperTask::Append(lines[5..].to_vec())).unwrap();
        (writer, lines)
    }

    #[test]
    fn the_next_process_reads_all_that_was_written_despite_a_torn_end() {
        let dir = tempfile::tempdir().unwrap();
        let (mut first, lines) = written(dir.path());
        first.file.as_mut().unwrap().0.write_all(b"booked 07\0\xff\n\0").unwrap();

        let refusal = writer(dir.path()).run(KeeperTask::Read).unwrap_err();
        assert_eq!(refusal.to_string(), "another node has it open");
        drop(first);
        assert_eq!(read(dir.path()), lines);
    }

    #[test]
    fn a_write_fails_if_the_directory_has_been_removed_and_the_next_makes_it_again() {
        let dir = tempfile::tempdir().unwrap();
        let mut writer = writer(dir.path());
        writer.run(KeeperTask::Replace(vec![booked(5)])).unwrap();
        fs::remove_dir_all(dir.path().join("terms")).unwrap();
        assert!(writer.run(KeeperTask::Append(vec![booked(6)])).is_err());
        writer.run(KeeperTask::Replace(vec![booked(5), booked(6)])).unwrap();
        drop(writer);
        assert_eq!(read(dir.path()), [booked(5), booked(6)]);
    }

    // Bug 3480.
    #[test]
    fn nothing_is_believed_of_a_file_that_has_a_flipped_bit_or_is_cut_short() {
        let dir = tempfile::tempdir().unwrap();
        let (writer, _) = written(dir.path());
        let (sound, head) =
            (fs::read(&writer.path).unwrap(), Record::read_at(&writer.head()).unwrap());
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(judge(Some(&bytes), head.clone()), (Vec::new(), Some(Doubt::Damaged)));
            assert!(judge(Some(&sound[..bit / 8]), head.clone()).1.is_some());
        }
    }

    #[test]
    fn a_backup_that_comes_back_is_in_doubt_however_it_was_made() {
        type Transfer = fn(PathBuf, PathBuf) -> io::Result<()>;
        let (copy, link, rename): (Transfer, Transfer, Transfer) =
            (|from, to| fs::copy(from, to).map(drop), fs::hard_link, fs::rename);
        let both = ["own.bookings", "own.bookings.head"];
        let ways = [
            (copy, copy, &both[..]),
            (copy, rename, &both),
            (copy, copy, &both[..1]),
            (link, rename, &both),
        ];
        for (way, (back_up, restore, names)) in ways.into_iter().enumerate() {
            let dir = tempfile::tempdir().unwrap();
            let (live, backup) = (dir.path().join("terms"), dir.path());
            let (mut writer, mut lines) = written(dir.path());
            names.iter().for_each(|it| back_up(live.join(it), backup.join(it)).unwrap());
            lines.push(booked(7));
            writer.run(KeeperTask::Replace(lines)).unwrap();
            drop(writer);
            names.iter().for_each(|it| restore(backup.join(it), live.join(it)).unwrap());
            assert!(matches!(read(dir.path()).last(), Some(KeptLine::Found(_))), "way {way}");
        }
    }

    // Bug 3483.
    #[test]
    fn nothing_is_written_while_the_path_leads_to_another_directory() {
        let dir = tempfile::tempdir().unwrap();
        let (mut writer, lines) = written(dir.path());
        let [terms, away] = ["terms", "away"].map(|it| dir.path().join(it));
        fs::rename(&terms, &away).unwrap();
        let refusal = writer.run(KeeperTask::Replace(lines.clone())).unwrap_err();
        assert!(refusal.to_string().contains("unmounted") && !terms.exists(), "{refusal}");
        fs::rename(&away, &terms).unwrap();
        writer.run(KeeperTask::Replace(lines)).unwrap();
    }

    #[test]
    fn a_replacement_that_is_cut_off_leaves_the_old_file_sound() {
        let dir = tempfile::tempdir().unwrap();
        let (mut writer, lines) = written(dir.path());
        fs::create_dir(writer.path.with_added_extension("new")).unwrap();
        for slot in 0..20 {
            assert!(writer.run(KeeperTask::Replace(vec![booked(slot)])).is_err());
        }
        drop(writer);
        assert_eq!(read(dir.path()), lines);
    }

    #[test]
    fn a_file_of_release_0_3_0_opens_whole_unless_a_line_before_its_end_makes_no_sense() {
        let text = format!(
            "forgotten 3\nbarred {KEY} first 4\nbooked {KEY} first 5 {}\nbooked 07",
            u64::MAX
        );
        let lines =
            vec![KeptLine::Forgotten(Slot(3)), KeptLine::Barred(page(true), Slot(4)), booked(5)];
        assert_eq!(judge(Some(text.as_bytes()), None), (lines, Some(Doubt::New)));
        let damaged = text.replacen("booked", "cooked", 1);
        assert_eq!(judge(Some(damaged.as_bytes()), None), (Vec::new(), Some(Doubt::Damaged)));
    }

    // Bug 3665.
    #[test]
    fn a_file_keeps_its_heading_through_release_0_3_0_but_a_backup_from_that_time_is_in_doubt() {
        let dir = tempfile::tempdir().unwrap();
        let (first, lines) = written(dir.path());
        let path = first.path.clone();
        drop(first);
        let is_kept =
            |it: &&str| ["forgotten", "barred", "booked"].iter().any(|word| it.starts_with(word));
        let whole = fs::read_to_string(&path).unwrap();
        let old = String::from_iter(whole.split_inclusive('\n').filter(is_kept));
        fs::write(&path, &old).unwrap();
        let expected = [lines[0], lines[3], booked(5), booked(6), lines[1]];
        assert_eq!(read(dir.path()), expected);

        writer(dir.path()).run(KeeperTask::Replace(lines)).unwrap();
        fs::write(&path, old).unwrap();
        assert_eq!(read(dir.path()).last(), Some(&KeptLine::Found(Doubt::Lost)));
    }

    #[test]
    fn the_operator_may_name_a_slot_to_bar_in_place_of_the_file() {
        let dir = tempfile::tempdir().unwrap();
        let path = written(dir.path()).0.path;
        fs::write(path, "bar 120\n").unwrap();
        assert_eq!(read(dir.path()), [KeptLine::Forgotten(Slot(120))]);
    }
}
