//! The note by which `kestrel init` tells a node's first process that its key is new.
//!
//! That is true only once. So the note is removed for good before it is acted on, and a copy of it does not count.
//! It is the directory `KEY_FILE.launch`, with an empty file and a stamp. The stamp names the key, the cluster, and
//! that file's inode and time of change, which no program that copies or restores files can reproduce. A snapshot
//! of the disk can, so the note also names the machine's boot, and in any other it does not vouch for the key.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use kestrel_node::{ClusterId, PublicKey};

const MARK: &str = "mark";
const STAMP: &str = "stamp";
const BOOT: &str = "boot";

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
