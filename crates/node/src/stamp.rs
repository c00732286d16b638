//! Telling a file from its copies.
//!
//! A file that names its own *stamp* is the one that was written. A copy or a restored backup names the stamp of
//! another file, and may be out of date. Only a snapshot of the whole file system keeps the stamps.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

/// One word, made of the file's inode and its time of birth. If the file system keeps no such time, the file's handle
/// tells it from the others that have had its inode.
pub fn stamp_of(file: &File) -> io::Result<String> {
    let found = file.metadata()?;
    let birth = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let birth = birth.unwrap_or_default().as_nanos();
    let handle = (birth == 0).then(|| handle_of(file)).flatten().map(|it| format!("-{it}"));
    Ok(format!("{:x}-{birth:x}{}", found.ino(), handle.unwrap_or_default()))
}

/// A digest of the name by which an NFS server would know the file, which has its inode's generation.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper has this call")]
fn handle_of(file: &File) -> Option<String> {
    use std::os::fd::AsRawFd;

    /// The kernel's `file_handle`, with room for the longest.
    #[repr(C)]
    struct Handle(u32, i32, [u8; 128]);
    let (mut handle, mut mount) = (Handle(128, 0, [0; 128]), 0_i32);
    let (call, fd) = (libc::SYS_name_to_handle_at, file.as_raw_fd());
    // SAFETY: the path is a C string, and the kernel writes one `int` and no more of the handle than its first field says.
    let status = unsafe {
        libc::syscall(call, fd, c"".as_ptr(), &raw mut handle, &raw mut mount, libc::AT_EMPTY_PATH)
    };
    (status == 0).then(|| blake3::hash(&handle.2).to_hex()[..16].into())
}

#[cfg(not(target_os = "linux"))]
fn handle_of(_: &File) -> Option<String> {
    None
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    // Bug 3566.
    #[test]
    fn files_that_take_turns_in_an_inode_have_different_handles() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("record");
        let handles = Vec::from_iter((0..6).filter_map(|_| {
            let made = handle_of(&replace_stamped(&path, |_| String::new()).unwrap());
            assert_eq!(made, handle_of(&File::open(&path).unwrap()));
            made
        }));
        assert_eq!(std::collections::BTreeSet::from_iter(&handles).len(), handles.len());
    }
}
