//! The note by which `kestrel init` tells a node's first process that its key and its cluster are new.
//!
//! That is true only once. So the note is removed for good before it is acted on, and a copy of it does not count.
//! It is the directory `KEY_FILE.launch`, with an empty file and a stamp. The stamp names the key, the cluster, and
//! that file's inode and time of change, which no program that copies or restores files can reproduce. A snapshot
//! of the disk can, so the note also names the machine's boot, and in any other it does not vouch for the key.
//!
//! The cluster stops being new when any node has a root, perhaps long before another first starts. So that half of
//! the word is a file which the nodes share, `validators.toml.launch` in the folder that holds their folders. A node on
//! another machine cannot remove that file, so it counts only while every member has a loopback address.
//! A node that first starts outside that folder removes the file at once, since it will not when it has a root.

use std::ffi::OsStr;
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use kestrel_node::{Cluster, ClusterId, PublicKey, Slot, Transport};

const MARK: &str = "mark";
const STAMP: &str = "stamp";
const BOOT: &str = "boot";
const HOME: &str = "home";

/// Names the time from the machine's start to its end. It is empty where the system does not tell.
fn boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

pub struct LaunchNote {
    dir: PathBuf,
    validator: PublicKey,
    cluster: ClusterId,
}

impl LaunchNote {
    pub fn beside(key_file: &Path, validator: PublicKey, cluster: ClusterId) -> Self {
        Self { dir: key_file.with_added_extension("launch"), validator, cluster }
    }

    pub fn write(&self) -> io::Result<()> {
        fs::create_dir(&self.dir)?;
        fs::write(self.dir.join(MARK), "")?;
        fs::write(self.dir.join(BOOT), boot_id())?;
        fs::write(self.dir.join(HOME), self.home()?.as_os_str().as_bytes())?;
        fs::write(self.dir.join(STAMP), self.stamp()?)
    }

    /// Whether the machine has been running ever since the note was written.
    pub fn is_of_this_boot(&self) -> bool {
        fs::read_to_string(self.dir.join(BOOT)).is_ok_and(|it| it == boot_id())
    }

    /// Durably removes any note, and returns whether it was the one that was written for this node.
    pub fn take(&self) -> io::Result<bool> {
        if !self.dir.try_exists()? {
            return Ok(false);
        }
        self.withdraw_if_away()?;
        let stamps = self.stamp().ok().zip(fs::read_to_string(self.dir.join(STAMP)).ok());
        let parent = fs::File::open(self.dir.join(".."))?;
        let removed = fs::remove_dir_all(&self.dir).and_then(|()| parent.sync_all());
        // A copy may stay where it cannot be removed, since it will never count.
        match stamps {
            Some((found, written)) if found != written => Ok(false),
            _ => removed.map(|()| stamps.is_some()),
        }
    }

    pub fn path(&self) -> &Path {
        &self.dir
    }

    /// The folder that holds the nodes' folders.
    fn home(&self) -> io::Result<PathBuf> {
        self.dir.join("../..").canonicalize()
    }

    /// Removes the cluster's [`NoRootNote`] if this note has been copied or moved away from that.
    fn withdraw_if_away(&self) -> io::Result<()> {
        let Ok(home) = fs::read(self.dir.join(HOME)) else { return Ok(()) };
        let home = Path::new(OsStr::from_bytes(&home));
        let NoRootNote(path) = NoRootNote::in_folder(home);
        let is_own = fs::read_to_string(&path).is_ok_and(|it| it == self.cluster.to_string());
        if is_own && self.home()? != home {
            NoRootNote(path).remove();
        }
        Ok(())
    }

    fn stamp(&self) -> io::Result<String> {
        let (mark, Self { validator, cluster, .. }) = (self.dir.join(MARK).metadata()?, self);
        Ok(format!(
            "{validator} {cluster} {} {}.{:09}\n",
            mark.ino(),
            mark.ctime(),
            mark.ctime_nsec()
        ))
    }
}

/// Says that none of the nodes which were made together has had a root.
pub struct NoRootNote(PathBuf);

impl NoRootNote {
    pub fn in_folder(dir: &Path) -> Self {
        Self(dir.join("validators.toml.launch"))
    }

    /// A validator file may be a copy, but a key whose [`LaunchNote`] counts is not. So the key shows the way.
    pub fn shared_by(key_file: &Path) -> Self {
        Self::in_folder(&key_file.with_file_name(".."))
    }

    /// Whether a node of `cluster` can go by it.
    pub fn holds_for(&self, cluster: &Cluster) -> bool {
        let members = cluster.epoch_of_slot(Slot(0)).members();
        self.exists() && members.iter().all(|it| it.address.ip().to_canonical().is_loopback())
    }

    pub fn write(&self, cluster: ClusterId) -> io::Result<()> {
        fs::write(&self.0, cluster.to_string())
    }

    fn remove(&self) {
        if let Err(error) = fs::remove_file(&self.0)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, "remove {}, since a block may be final", self.0.display());
        }
    }

    fn exists(&self) -> bool {
        self.0.exists()
    }

    /// Removes the note as soon as `node` has a root. If a crash undoes that, the next process does it again.
    pub async fn remove_at_first_root(&self, node: &Transport) {
        let Some(node) = node.ledger().ok().filter(|_| self.exists()) else { return };
        let Ok(status) = node.status().await else { return };
        if status.root.is_some() || node.rooted_chain(Slot(0)).next().await.is_ok() {
            self.remove();
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_node::generate_key;
    use kestrel_protocol::{Validator, ValidatorFile};

    use super::*;

    // Bug 711.
    #[test]
    fn the_word_that_no_block_is_final_holds_only_on_one_machine() {
        let dir = tempfile::tempdir().unwrap();
        let note = NoRootNote::in_folder(dir.path());
        note.write(ClusterId([1; 32])).unwrap();
        let holds_with = |other: &str| {
            let validators = ["127.0.0.1:7500", other].map(|address| Validator {
                key: generate_key().public(),
                transport_key: None,
                stake: 1,
                address: address.parse().unwrap(),
                link_mbit: 0,
                books_slots: false,
            });
            let file = ValidatorFile::new(ClusterId([1; 32]), 1_800_000_000_000, validators.into());
            note.holds_for(&Cluster::new(file).unwrap())
        };
        assert_eq!(["127.0.0.1:7501", "192.0.2.1:7500"].map(holds_with), [true, false]);
    }
}
