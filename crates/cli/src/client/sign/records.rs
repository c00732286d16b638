//! The highest slot that a key has signed, on disk.
//!
//! A signer has a *record* of its own, and the key file has one for each cluster in the directory
//! `KEY_FILE.slots/PUBLIC_KEY`, which all its signers share. Only `kestrel keygen` and `kestrel init` make
//! that directory. So a key that lacks it has been parted from it, or is from a release whose nodes left
//! no note of signing, and is refused. So is a key that lies beside another key's records, and a record
//! that is not one whole line, and a key that has signed inside a node since.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kestrel_node::{Term, sync_name};
use kestrel_shred::{ClusterId, PublicKey, Slot};

use super::fence::Fence;

/// Every line is written at this length and lies in one sector, so it is written all or nothing.
const LINE_BYTES: usize = 21;

/// How long a lock is waited for. Another signer holds the shared record's for a few syncs at a time.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

const REMEDY: &str = "write one line there, with the highest slot that the key may have signed, \
                      or `none` if it has never signed";

/// What the shared record holds once the key has signed inside a node.
const IN_A_NODE: &str = "in a node\n";

/// Notes that `key`, which has just been written to `key_file`, has signed nothing.
pub fn note_new_key(key_file: &Path, key: PublicKey) -> Result<()> {
    let dir = slots_dir(key_file).join(key.to_string());
    let made = fs::create_dir_all(&dir).and_then(|()| sync_name(&dir));
    made.with_context(|| dir.display().to_string())
}

/// Notes that `key` is about to sign inside a node, so that no signer goes by what its records say.
pub fn note_use_in_node(key_file: &Path, key: PublicKey, cluster: ClusterId) -> Result<()> {
    let dir = slots_dir(key_file).join(key.to_string());
    let path = dir.join(cluster.to_string());
    let has_records = dir.is_dir() || default_record(key_file).exists();
    if !has_records || fs::read(&path).is_ok_and(|line| line == IN_A_NODE.as_bytes()) {
        return Ok(());
    }
    let write = || {
        fs::create_dir_all(&dir)?;
        let mut file = File::create(&path)?;
        file.write_all(IN_A_NODE.as_bytes()).and_then(|()| file.sync_all())?;
        sync_name(&path)
    };
    write().with_context(|| {
        let (word, dir, path) = (IN_A_NODE.trim_end(), name(&dir), name(&path));
        format!(
            "the node cannot note that it signs with this key, which `kestrel sign` must know: \
             run `mkdir -p {dir} && echo {word} >{path}`, and let the node read that file"
        )
    })
}

/// Gives a key from a release that had only the signer's own record its shared one. Nodes of that release left
/// no note of signing, so the operator must say what the key has signed `elsewhere`. Returns the highest slot.
pub fn migrate_record(
    key_file: &Path,
    key: PublicKey,
    own_path: Option<PathBuf>,
    cluster: ClusterId,
    elsewhere: Option<Slot>,
) -> Result<Option<Slot>> {
    let own_path = own_path.unwrap_or(default_record(key_file));
    let own = Record::open(&own_path)?.with_context(|| {
        format!("{} is absent: name the signer's record with --record", name(&own_path))
    })?;
    // That release left the record empty until it first signed.
    let is_unused = own.file.metadata()?.len() == 0 && !slots_dir(key_file).exists();
    let highest = if is_unused { elsewhere } else { own.read()?.max(elsewhere) };
    let slots = slots_dir(key_file);
    if !slots.exists() {
        // An empty directory would say that the key has never signed, so it gets its name last.
        let scratch = slots.with_added_extension(format!("new-{}", std::process::id()));
        let dir = scratch.join(key.to_string());
        let shared = dir.join(cluster.to_string());
        let make = || {
            fs::create_dir_all(&dir)?;
            create(&shared, highest).and_then(|()| sync_name(&shared))?;
            fs::rename(&scratch, &slots).and_then(|()| sync_name(&slots))
        };
        make().with_context(|| name(&slots))?;
    }
    own.write(highest)?;
    drop(own);
    Ok(Records::open(key_file, key, &own_path, cluster)?.highest())
}

pub(super) fn default_record(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("signed")
}

fn slots_dir(key_file: &Path) -> PathBuf {
    key_file.canonicalize().unwrap_or(key_file.into()).with_added_extension("slots")
}

pub(super) struct Records {
    own: Record,
    /// Absent if the key is kept where nothing can be written.
    shared: Option<Record>,
    pub(super) fence: Fence,
    /// What this signer last read or wrote.
    highest: Option<Slot>,
}

impl Records {
    /// Opens both records, makes either from the other if need be, and locks the signer's own.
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
        let shared_path = dir.join(cluster.to_string());
        let (own, shared) = (Record::open(own_path)?, Record::open(&shared_path)?);
        ensure!(
            own.is_some() || dir.is_dir(),
            "neither {} nor {} exists, so what the key has signed is not known: move the record to \
             the first; or, if it is lost, {REMEDY}",
            own_path.display(),
            dir.display()
        );
        let read = |record: &Option<Record>| record.as_ref().map_or(Ok(None), Record::read);
        let highest = read(&own)?.max(read(&shared)?);
        ensure!(
            dir.is_dir(),
            "{} is absent, so a node may have signed with this key and left no note: stop any other \
             signer of the key, make that directory, and open {}: {REMEDY}; if the key's path is \
             read-only, write that line to {} instead. After an upgrade, `kestrel migrate --signer` does this",
            dir.display(),
            shared_path.display(),
            own_path.display()
        );
        let create_shared = || match create(&shared_path, highest) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            created => created,
        };
        let shared = match shared.is_none().then(create_shared) {
            None => shared,
            Some(Err(error)) if own.is_some() && is_read_only(&error) => None,
            Some(created) => Some(Record::open_created(&shared_path, created)?),
        };
        // Another signer may have made the shared record first, and have signed since.
        let highest = highest.max(read(&shared)?);
        let own = match own {
            Some(own) => own,
            None => Record::open_created(own_path, create(own_path, highest))?,
        };
        let mut records = Self { own, shared, fence: Fence::beside(&shared_path), highest: None };
        records.raise(highest)?;
        records.unlock_shared()?;
        Ok(records)
    }

    pub(super) fn highest(&self) -> Option<Slot> {
        self.highest
    }

    /// Durably counts `slot` as signed for `host`. If another signer of the key file has signed since the last
    /// call, this returns the highest slot of theirs, and only later ones are this signer's to sign.
    pub(super) fn claim(&mut self, slot: Slot, host: Option<PublicKey>) -> Result<Option<Slot>> {
        self.with_lock(|records, found| {
            records.fence.check(host)?;
            let others = found.filter(|_| found > records.highest);
            records.raise(Some(slot).max(others))?;
            Ok(others)
        })
    }

    /// Whether other signers of the key file would hear of a term that this one begins.
    pub(super) fn is_shared(&self) -> bool {
        self.shared.is_some()
    }

    /// The latest term, with a floor above all that has been signed by now.
    pub(super) fn term(&mut self) -> Result<Option<Term>> {
        let Some((number, holder)) = self.fence.read()? else { return Ok(None) };
        let signed = self.with_lock(|records, found| Ok(found.max(records.highest)))?;
        Ok(Some(Term { number, holder, floor: signed.map_or(Slot(0), Slot::next) }))
    }

    /// Durably fences every host but the holder of `claim`, unless a later term has begun.
    pub(super) fn begin_term(&mut self, claim: Term) -> Result<Term> {
        self.with_lock(|records, found| {
            let (number, holder) = records.fence.read()?.unwrap_or((0, claim.holder));
            ensure!(
                claim.number > number || (claim.number, claim.holder) == (number, holder),
                "the host {holder} has taken over since, in term {number}; to take over from it, begin again"
            );
            let signed = found.max(records.highest).max(claim.floor.0.checked_sub(1).map(Slot));
            records.shared.iter().try_for_each(|record| record.write(signed))?;
            records.fence.write(claim.number, claim.holder)?;
            Ok(Term { floor: signed.map_or(Slot(0), Slot::next), ..claim })
        })
    }

    /// Does `work` while the other signers of the key file wait. It is given the slot in the shared record.
    fn with_lock<T>(
        &mut self,
        work: impl FnOnce(&mut Self, Option<Slot>) -> Result<T>,
    ) -> Result<T> {
        self.shared.iter().try_for_each(Record::lock)?;
        let found = self.shared.as_ref().map_or(Ok(None), Record::read);
        let outcome = found.and_then(|found| work(self, found));
        self.unlock_shared()?;
        outcome
    }

    fn raise(&mut self, slot: Option<Slot>) -> Result<()> {
        if slot > self.highest {
            self.shared.iter().chain([&self.own]).try_for_each(|record| record.write(slot))?;
            self.highest = slot;
        }
        Ok(())
    }

    fn unlock_shared(&self) -> io::Result<()> {
        self.shared.iter().try_for_each(|record| record.file.unlock())
    }
}

fn is_read_only(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

/// An open file that holds one line: a slot, or `none`.
struct Record {
    path: PathBuf,
    file: File,
}

impl Record {
    /// Opens and locks the record, if it exists.
    fn open(path: &Path) -> Result<Option<Self>> {
        let file = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file.and_then(|file| sync_name(path).map(|()| file)),
        };
        let record = Self { path: path.into(), file: file.with_context(|| name(path))? };
        record.lock().map(|()| Some(record))
    }

    fn open_created(path: &Path, created: io::Result<()>) -> Result<Self> {
        created.with_context(|| name(path))?;
        Self::open(path)?.with_context(|| format!("{} has just been removed", name(path)))
    }

    fn lock(&self) -> Result<()> {
        let taken = || format!("{}: another signer is using this record", name(&self.path));
        let deadline = Instant::now() + LOCK_PATIENCE;
        loop {
            match self.file.try_lock() {
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(1));
                }
                locked => return locked.with_context(taken),
            }
        }
    }

    fn read(&self) -> Result<Option<Slot>> {
        let mut bytes = [0; LINE_BYTES + 1];
        let len = self.file.read_at(&mut bytes, 0).with_context(|| name(&self.path))?;
        let line = bytes[..len].strip_suffix(b"\n").filter(|_| len <= LINE_BYTES);
        let word = line.and_then(|line| str::from_utf8(line.trim_ascii()).ok()).unwrap_or_default();
        match word.parse() {
            Ok(slot) => Ok(Some(Slot(slot))),
            _ if word == "none" => Ok(None),
            _ if word == IN_A_NODE.trim_end() => {
                bail!("{} says that the key has been used in a node: {REMEDY}", name(&self.path))
            }
            _ => bail!("the record {} is empty, cut short or garbled: {REMEDY}", name(&self.path)),
        }
    }

    fn write(&self, slot: Option<Slot>) -> Result<()> {
        let path = || name(&self.path);
        let id = |found: fs::Metadata| (found.dev(), found.ino());
        ensure!(
            self.path.metadata().map(id).ok() == Some(id(self.file.metadata()?)),
            "the record {} has been moved or replaced: put it back, or restart the signer",
            path()
        );
        let written = self.file.write_all_at(line(slot).as_bytes(), 0);
        written.and_then(|()| self.file.sync_data()).with_context(path)
    }
}

/// Makes a record, which has its whole line before it has its name. It never replaces another.
fn create(path: &Path, slot: Option<Slot>) -> io::Result<()> {
    // Signers in different containers may have the same process id.
    let scratch =
        path.with_added_extension(format!("new-{}", kestrel_node::generate_key().public()));
    let mut file = File::create(&scratch)?;
    let written = file.write_all(line(slot).as_bytes()).and_then(|()| file.sync_all());
    written.and_then(|()| fs::hard_link(&scratch, path)).and(fs::remove_file(&scratch))
}

fn line(slot: Option<Slot>) -> String {
    format!("{:<1$}\n", slot.map_or("none".into(), |slot| slot.0.to_string()), LINE_BYTES - 1)
}

fn name(path: &Path) -> String {
    path.display().to_string()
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
        let shared = first.shared.as_ref().unwrap().path.clone();
        let hold_briefly = || {
            let held = Record::open(&shared).unwrap();
            std::thread::spawn(move || {
                std::thread::sleep(Duration::from_millis(50));
                drop(held);
            })
        };
        hold_briefly();
        assert_eq!(first.claim(Slot(7), None).unwrap(), None);
        hold_briefly();
        assert_eq!(open("second").unwrap().highest(), Some(Slot(7)));
        assert!(open("first").is_err(), "a signer's own record is its alone");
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
