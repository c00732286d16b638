//! Telling a file from its copies.
//!
//! A file that names its own *stamp* is the one that was written. A copy or a restored backup names the stamp of
//! another file, and may be out of date. Only a snapshot of the whole file system keeps the stamps.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// One word, made of the file's inode and, where the file system keeps that, its time of birth.
pub fn stamp_of(file: &File) -> io::Result<String> {
    let found = file.metadata()?;
    let birth = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{:x}-{:x}", found.ino(), birth.unwrap_or_default().as_nanos()))
}

/// Durably replaces `path`, all or nothing, by a new file whose `text` is made from its stamp. Since every version is
/// a new file, an older one that is written over it does not pass either. Only one caller at a time may replace a path.
///
/// Returns the new file, which has been locked since before it had its name.
pub fn replace_stamped(path: &Path, text: impl FnOnce(&str) -> String) -> io::Result<File> {
    let scratch = path.with_added_extension("new");
    // One that a crash has left may be in a backup.
    let _ = fs::remove_file(&scratch);
    let mut file = File::create_new(&scratch)?;
    file.write_all(text(&stamp_of(&file)?).as_bytes())?;
    file.sync_all()?;
    file.lock()?;
    fs::rename(&scratch, path)?;
    File::open(path.parent().filter(|it| *it != "").unwrap_or(".".as_ref()))?.sync_all()?;
    Ok(file)
}
