//! The highest slot that a key has signed, on disk.
//!
//! A signer has a *record* of its own, and the key file has one for each cluster in the directory
//! `KEY_FILE.slots/PUBLIC_KEY`, which all its signers share. Only `kestrel keygen` and `kestrel init` make
//! that directory. So a key that lacks it has been parted from it, or is from a release whose nodes left
//! no note of signing, and is refused. So is a key that lies beside another key's records, and a record
//! that is not one whole line, and a key that has signed inside a node since. So is a copy of the
//! records, whether it was moved or restored, since the key may have signed after it was made, and so are
//! the records of a release that could not tell them from a copy.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kestrel_node::sync_name;
use kestrel_shred::{ClusterId, PublicKey, Slot};
use rustix::fs::{Access, access};

use super::entry::{Author, Entry, IN_A_NODE, REMEDY, parse_term};
use super::files::{OwnRecord, SharedRecord, if_found, name};
use super::unused::{UnusedNote, Word};

/// Notes that `key`, which has just been written to `key_file`, has signed nothing.
pub fn note_new_key(key_file: &Path, key: PublicKey) -> Result<()> {
    let dir = slots_dir(key_file).join(key.to_string());
    fs::create_dir_all(&dir).and_then(|()| sync_name(&dir)).with_context(|| name(&dir))?;
    UnusedNote::within(&dir).create()
}

/// Notes that `key` is about to sign inside a node, so that no signer goes by what its records say.
pub fn note_use_in_node(key_file: &Path, key: PublicKey, cluster: ClusterId) -> Result<()> {
    let dir = slots_dir(key_file).join(key.to_string());
    let path = dir.join(cluster.to_string());
    if !may_have_signer(key_file, &dir) {
        return Ok(());
    }
    let note = UnusedNote::within(&dir);
    let withdrawn = note.withdraw(cluster).or_else(|_| fs::remove_file(note.path()));
    // Whoever wrote this for a node that cannot has been told to remove the note.
    if says_in_a_node(&path) {
        return Ok(());
    }
    let write = || {
        withdrawn?;
        fs::create_dir_all(&dir)?;
        let mut file = File::create(&path)?;
        file.write_all(IN_A_NODE.as_bytes()).and_then(|()| file.sync_all())?;
        sync_name(&path)
    };
    write().with_context(|| cannot_note(&dir, &path))
}

/// Fails as [`note_use_in_node`] would for want of access. It changes nothing.
pub fn check_use_in_node(key_file: &Path, key: PublicKey, cluster: ClusterId) -> Result<()> {
    let dir = slots_dir(key_file).join(key.to_string());
    let path = dir.join(cluster.to_string());
    if !may_have_signer(key_file, &dir) || says_in_a_node(&path) {
        return Ok(());
    }
    let tried = || {
        if_found(File::options().write(true).open(&path))?;
        let nearest = dir.ancestors().find(|it| it.exists()).unwrap_or(".".as_ref());
        io::Result::Ok(access(nearest, Access::WRITE_OK)?)
    };
    tried().with_context(|| cannot_note(&dir, &path))
}

fn may_have_signer(key_file: &Path, dir: &Path) -> bool {
    // A directory that is closed to the node may be open to a signer.
    let is_closed = dir.metadata().is_err_and(|it| it.kind() == ErrorKind::PermissionDenied);
    is_closed || dir.is_dir() || default_record(key_file).exists()
}

fn says_in_a_node(record: &Path) -> bool {
    fs::read(record).is_ok_and(|line| line == IN_A_NODE.as_bytes())
}

fn cannot_note(dir: &Path, path: &Path) -> String {
    let (word, [dir, note, path]) =
        (IN_A_NODE.trim_end(), [dir, UnusedNote::within(dir).path(), path].map(name));
    format!(
        "the node cannot note that it signs with this key, which `kestrel sign` must know: \
         run `mkdir -p {dir} && rm -f {note} && echo {word} >{path}`, and let the node read that file"
    )
}

/// Brings over the records of an earlier release. They may be a copy, and its nodes may have left
/// no note of signing, so the operator must say what the key has signed `elsewhere`. Returns the highest slot.
pub fn migrate_record(
    key_file: &Path,
    key: PublicKey,
    own_path: Option<PathBuf>,
    cluster: ClusterId,
    elsewhere: Option<Slot>,
) -> Result<Option<Slot>> {
    let own_path = own_path.unwrap_or(default_record(key_file));
    let (own, slots) = (OwnRecord::open(&own_path)?, slots_dir(key_file));
    ensure!(
        own.is_some() || slots.exists(),
        "{} is absent: name the signer's record with --record",
        name(&own_path)
    );
    let highest = match &own {
        // A release without shared records left this one empty until it first signed.
        Some(own) if slots.exists() || !own.is_empty()? => own.read()?.0.highest.max(elsewhere),
        _ => elsewhere,
    };
    if !slots.exists() {
        // An empty directory would say that the key has never signed, so it gets its name last.
        let scratch = slots.with_added_extension(format!("new-{}", std::process::id()));
        let dir = scratch.join(key.to_string());
        let shared = dir.join(cluster.to_string());
        let make = || -> Result<()> {
            fs::create_dir_all(&dir)?;
            SharedRecord(shared.clone()).write(Entry { highest, ..Entry::default() })?;
            sync_name(&shared)?;
            Ok(fs::rename(&scratch, &slots).and_then(|()| sync_name(&slots))?)
        };
        make().with_context(|| name(&slots))?;
    }
    let shared = SharedRecord(slots.join(key.to_string()).join(cluster.to_string()));
    let write_shared = || {
        let _lock = shared.lock()?;
        let entry = match shared.read()? {
            Some((entry, Author::EarlierRelease)) => entry,
            Some(found) => unless_copied(found, &shared.0)?,
            None => Entry::default(),
        };
        shared.write(Entry { highest: entry.highest.max(highest), ..entry })
    };
    match write_shared() {
        // A key on a read-only path has only the signer's own record.
        Err(error) if is_read_only(&error) && own.is_some() && !shared.0.exists() => {}
        written => written?,
    }
    own.map_or(Ok(()), |own| own.write(highest))?;
    Ok(Records::open(key_file, key, &own_path, cluster)?.highest())
}

pub(super) fn default_record(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("signed")
}

fn slots_dir(key_file: &Path) -> PathBuf {
    key_file.canonicalize().unwrap_or(key_file.into()).with_added_extension("slots")
}

pub(super) struct Records {
    own: OwnRecord,
    /// Absent if the key is kept where nothing can be written.
    shared: Option<SharedRecord>,
    /// What this signer last read or wrote.
    highest: Option<Slot>,
}

impl Records {
    /// Opens both records, makes them if need be, and locks the signer's own.
    pub(super) fn open(
        key_file: &Path,
        key: PublicKey,
        own_path: &Path,
        cluster: ClusterId,
    ) -> Result<Self> {
        let slots = slots_dir(key_file);
        let dir = slots.join(key.to_string());
        ensure!(
            dir.is_dir() || !slots.exists(),
            "{} was made for another key, so what this one has signed is not known: put this key's own in \
             its place; or remove it, and open {}: {REMEDY}",
            slots.display(),
            own_path.display()
        );
        let shared = SharedRecord(dir.join(cluster.to_string()));
        let own = OwnRecord::open(own_path)?;
        ensure!(
            own.is_some() || dir.is_dir(),
            "neither {} nor {} exists, so what the key has signed is not known: move the record to \
             the first; or, if it is lost, {REMEDY}",
            own_path.display(),
            dir.display()
        );
        let own_entry = own.as_ref().map(OwnRecord::read).transpose()?;
        ensure!(
            dir.is_dir(),
            "{} is absent, so a node may have signed with this key and left no note: stop any other \
             signer of the key, make that directory, and open {}: {REMEDY}; if the key's path is \
             read-only, write that line to {} instead. After an upgrade, `kestrel migrate --signer` does this",
            dir.display(),
            shared.0.display(),
            own_path.display()
        );
        let note = UnusedNote::within(&dir);
        let joined = join(&shared, own_entry, || note.word_on(cluster));
        let (shared, highest) = match (joined, own_entry) {
            (Err(error), Some(own)) if is_read_only(&error) && !shared.0.try_exists()? => {
                (None, unless_copied(own, own_path)?.highest)
            }
            (joined, _) => (Some(shared), joined?.highest),
        };
        note.withdraw(cluster).with_context(|| {
            let note = name(note.path());
            format!("{note} says that the key has never signed, and cannot be changed: remove it")
        })?;
        let mut own = own.map_or_else(|| OwnRecord::create(own_path, highest), Ok)?;
        if shared.is_some() { own.write(highest) } else { own.replace(highest) }?;
        Ok(Self { own, shared, highest })
    }

    pub(super) fn highest(&self) -> Option<Slot> {
        self.highest
    }

    /// Durably counts `slot` as signed. If another signer of the key file has signed since the last
    /// call, this returns the highest slot of theirs, and only later ones are this signer's to sign.
    pub(super) fn claim(&mut self, slot: Slot) -> Result<Option<Slot>> {
        let _lock = self.shared.as_ref().map(SharedRecord::lock).transpose()?;
        let entry = self.read()?;
        let others = entry.highest.filter(|_| entry.highest > self.highest);
        let highest = entry.highest.max(self.highest).max(Some(slot));
        if let Some(shared) = &self.shared {
            if highest > self.highest {
                self.own.write(highest)?;
            }
            // Even an entry that is unchanged may not be durable, if its writer failed or was killed.
            shared.write(Entry { highest, ..entry })?;
        } else if highest > self.highest {
            self.own.replace(highest)?;
        }
        self.highest = highest;
        Ok(others)
    }

    /// What the key's record says at this moment.
    pub(super) fn read(&self) -> Result<Entry> {
        let Some(shared) = &self.shared else {
            return Ok(Entry { highest: self.highest, ..Entry::default() });
        };
        let found = shared.read()?.with_context(|| {
            format!(
                "the record {} has been moved: put it back, or restart the signer",
                name(&shared.0)
            )
        })?;
        unless_copied(found, &shared.0)
    }
}

/// Brings the shared record up to a starting signer's `own`, and stamps it.
fn join(
    shared: &SharedRecord,
    own: Option<(Entry, Author)>,
    read_note: impl FnOnce() -> Result<Word>,
) -> Result<Entry> {
    let _lock = shared.lock()?;
    // What a signer has written to its own record lacks the other signers' slots.
    let found = match shared.read()?.or(own.filter(|it| it.1 != Author::Signer)) {
        Some(found) => found,
        None => match read_note()? {
            Word::Unused => (Entry::default(), Author::Signer),
            Word::Copied => (Entry::default(), Author::Copier),
            // Earlier releases gave a new key only an empty directory, which looks like a lost record.
            Word::Unknown => (Entry::default(), Author::EarlierRelease),
        },
    };
    let mut entry = unless_copied(found, &shared.0)?;
    entry.highest = entry.highest.max(own.and_then(|it| it.0.highest));
    // An earlier release kept the term in a file of its own.
    let term_file = shared.0.with_added_extension("term");
    if let Some(line) =
        if_found(fs::read_to_string(&term_file)).with_context(|| name(&term_file))?
    {
        let term = parse_term(&line).with_context(|| {
            format!(
                "{} is garbled: write one line there, with the term's number and its holder, as \
                 `kestrel status` shows them at the validator",
                name(&term_file)
            )
        })?;
        entry.term = entry.term.max(Some(term));
    }
    shared.write(entry)?;
    sync_name(&shared.0).with_context(|| name(&shared.0))?;
    if_found(fs::remove_file(&term_file)).with_context(|| name(&term_file))?;
    Ok(entry)
}

fn unless_copied((entry, author): (Entry, Author), path: &Path) -> Result<Entry> {
    ensure!(
        author != Author::Copier,
        "the key's records are a copy, and it may have signed since that was made: stop the signers of \
         every other copy for good, and open {}: in place of any first line, {REMEDY}",
        name(path)
    );
    ensure!(
        author != Author::EarlierRelease,
        "the key's records are lost, or from an earlier release, whose backups look the same: stop all \
         its signers, and run `kestrel migrate --signer KEY_FILE --cluster ID --signed-elsewhere SLOT`, \
         with any --record of this signer; SLOT is the present slot, or `none` if no record has been \
         lost or restored"
    );
    Ok(entry)
}

fn is_read_only(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_from_a_release_whose_nodes_left_no_note_counts_only_once_it_has_been_checked() {
        let dir = tempfile::tempdir().unwrap();
        let (key_file, key) = (dir.path().join("key"), kestrel_node::generate_key().public());
        fs::write(default_record(&key_file), "5\n").unwrap();
        let open = || Records::open(&key_file, key, &default_record(&key_file), ClusterId([1; 32]));
        for _ in 0..2 {
            assert!(open().err().is_some_and(|it| it.to_string().contains("make that directory")));
        }
        fs::create_dir_all(slots_dir(&key_file).join(key.to_string())).unwrap();
        assert_eq!(open().unwrap().highest(), Some(Slot(5)));
    }

    #[test]
    fn the_remedy_for_a_key_without_its_directory_holds_for_a_signer_with_another_record_too() {
        let dir = tempfile::tempdir().unwrap();
        let (key_file, key) = (dir.path().join("key"), kestrel_node::generate_key().public());
        fs::write(default_record(&key_file), "5\n").unwrap();
        let open = |own: &Path| Records::open(&key_file, key, own, ClusterId([1; 32]));
        let refusal = open(&default_record(&key_file)).err().unwrap().to_string();
        fs::create_dir_all(refusal.split(' ').next().unwrap()).unwrap();
        if let Some((path, _)) = refusal.split_once("open ").and_then(|it| it.1.split_once(": ")) {
            fs::write(path, "5\n").unwrap();
        }
        assert_eq!(open(&dir.path().join("second")).unwrap().highest(), Some(Slot(5)));
    }

    #[test]
    fn a_signer_waits_for_another_that_is_writing_the_shared_record() {
        let dir = tempfile::tempdir().unwrap();
        let (key_file, cluster) = (dir.path().join("key"), ClusterId([1; 32]));
        let key = kestrel_node::generate_key().public();
        note_new_key(&key_file, key).unwrap();
        let open = |own: &str| Records::open(&key_file, key, &dir.path().join(own), cluster);
        let mut first = open("first").unwrap();
        let shared = first.shared.as_ref().unwrap().0.clone();
        let hold_briefly = || {
            let held = SharedRecord(shared.clone()).lock().unwrap();
            std::thread::spawn(move || {
                std::thread::sleep(std::time::Duration::from_millis(50));
                drop(held);
            })
        };
        hold_briefly();
        assert_eq!(first.claim(Slot(7)).unwrap(), None);
        hold_briefly();
        assert_eq!(open("second").unwrap().highest(), Some(Slot(7)));
        assert!(open("first").is_err(), "a signer's own record is its alone");
    }

    fn records_of_a_new_key(dir: &Path) -> Records {
        let (key_file, key) = (dir.join("key"), kestrel_node::generate_key().public());
        note_new_key(&key_file, key).unwrap();
        Records::open(&key_file, key, &dir.join("own"), ClusterId([1; 32])).unwrap()
    }

    // Bugs 1341 and 1342.
    #[test]
    fn neither_an_idle_signers_record_nor_the_note_of_a_new_key_stands_in_for_a_lost_shared_record()
    {
        let dir = tempfile::tempdir().unwrap();
        let (key_file, key) = (dir.path().join("key"), kestrel_node::generate_key().public());
        note_new_key(&key_file, key).unwrap();
        let open = |own: &str, cluster| {
            Records::open(&key_file, key, &dir.path().join(own), ClusterId([cluster; 32]))
        };
        let note = UnusedNote::within(&slots_dir(&key_file).join(key.to_string()));
        let backup = fs::read(note.path()).unwrap();
        let shared = open("idle", 1).unwrap().shared.unwrap();
        open("busy", 1).unwrap().claim(Slot(5)).unwrap();
        fs::remove_file(shared.0).unwrap();
        for cluster in 2..20 {
            assert_eq!(open(&cluster.to_string(), cluster).unwrap().highest(), None);
        }
        assert!(open("idle", 1).is_err() && open("new", 1).is_err());
        fs::write(note.path(), backup).unwrap();
        assert!(open("idle", 1).is_err() && open("new", 1).is_err());
    }

    // Bug 943.
    #[test]
    fn a_backup_that_is_written_over_a_signers_only_record_is_known_for_a_copy() {
        let dir = tempfile::tempdir().unwrap();
        let own = dir.path().join("own");
        let mut records = Records { shared: None, ..records_of_a_new_key(dir.path()) };
        let author = || Entry::read(&File::open(&own).unwrap(), &own).unwrap().1;
        records.claim(Slot(1)).unwrap();
        let backup = fs::read(&own).unwrap();
        records.claim(Slot(5)).unwrap();
        assert!(author() == Author::Signer && File::open(&own).unwrap().try_lock().is_err());
        fs::write(&own, backup).unwrap();
        assert!(author() == Author::Copier);
    }

    // Bug 3481.
    #[test]
    fn a_second_signer_does_not_start_on_a_record_whose_slot_has_lost_a_bit() {
        let dir = tempfile::tempdir().unwrap();
        let (key_file, key) = (dir.path().join("key"), kestrel_node::generate_key().public());
        note_new_key(&key_file, key).unwrap();
        let open =
            |own: &str| Records::open(&key_file, key, &dir.path().join(own), ClusterId([1; 32]));
        let mut first = open("first").unwrap();
        first.claim(Slot(125)).unwrap();
        let path = first.shared.unwrap().0;
        fs::write(&path, fs::read_to_string(&path).unwrap().replacen("125", "124", 1)).unwrap();
        assert!(open("second").err().is_some_and(|it| it.to_string().contains("garbled")));
    }

    // Bug 3484.
    #[test]
    fn a_signers_only_record_is_never_written_in_place() {
        let dir = tempfile::tempdir().unwrap();
        let mut records = Records { shared: None, ..records_of_a_new_key(dir.path()) };
        fs::create_dir(dir.path().join("own.new")).unwrap();
        let refusal = records.claim(Slot(1)).unwrap_err();
        assert!(refusal.to_string().contains("the key's only record"), "{refusal}");
    }

    #[test]
    fn a_shared_record_that_comes_back_from_a_backup_by_hard_links_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let mut records = records_of_a_new_key(dir.path());
        let (path, backup) =
            (records.shared.as_ref().unwrap().0.clone(), dir.path().join("backup"));
        fs::hard_link(&path, &backup).unwrap();
        records.claim(Slot(5)).unwrap();
        fs::rename(&backup, &path).unwrap();
        assert!(records.read().unwrap_err().to_string().contains("are a copy"));
    }

    #[test]
    fn the_lines_of_an_earlier_release_lose_neither_the_highest_slot_nor_the_takeover() {
        let dir = tempfile::tempdir().unwrap();
        let mut records = records_of_a_new_key(dir.path());
        let (path, holder) = (records.shared.as_ref().unwrap().0.clone(), PublicKey([1; 32]));
        let text = |stamp: &str| format!("125 {stamp}\nterm 2 {holder}\nserved\n");
        kestrel_node::replace_stamped(&path, text).unwrap();
        assert_eq!(records.claim(Slot(126)).unwrap(), Some(Slot(125)));
        let entry = Entry { highest: Some(Slot(126)), term: Some((2, holder)) };
        assert_eq!(records.read().unwrap(), entry);
    }

    // Bug 650.
    #[test]
    fn two_signers_of_a_new_key_may_start_at_once() {
        for _ in 0..10 {
            let dir = tempfile::tempdir().unwrap();
            let (key_file, key) = (dir.path().join("key"), kestrel_node::generate_key().public());
            note_new_key(&key_file, key).unwrap();
            let open =
                |own| Records::open(&key_file, key, &dir.path().join(own), ClusterId([1; 32]));
            std::thread::scope(|scope| {
                for own in ["first", "second"] {
                    // A slow disk may keep one waiting for the other's lock.
                    let is_busy = |it: &anyhow::Error| it.to_string().contains("is using");
                    scope.spawn(move || {
                        open(own).inspect_err(|it| assert!(is_busy(it), "{it:#}")).is_ok()
                    });
                }
            });
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_key_on_a_read_only_path_needs_the_directory_by_which_a_node_would_know_of_its_signer() {
        let dir = tempfile::tempdir().unwrap();
        let (record, key) = (dir.path().join("record"), kestrel_node::generate_key().public());
        fs::write(&record, "7\n").unwrap();
        // Not even root can make a directory there.
        let refusal = Records::open("/sys/key".as_ref(), key, &record, ClusterId([1; 32])).err();
        assert!(refusal.is_some_and(|it| it.to_string().contains("make that directory")));
    }
}
