//! Telling a data folder from its backups by its files' times, since `f09f8360` left no [stamp](crate::stamp).

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use kestrel_store::Reader;

/// Returns whether the data `folder` may be a copy. If a copy has a term from `f09f8360`, this sets the time of its
/// `identity` back, so that it goes on looking like one. Call this before you write to a folder without starting a node on it.
pub fn mark_if_copied(folder: &Path) -> bool {
    let mark = || {
        let path = folder.join("identity");
        let (life, file) = (life(&path)?, File::open(&path)?);
        if life.start <= life.end && may_have_old_term(folder) {
            file.set_modified(life.start - Duration::from_secs(2))?;
            file.sync_all()?;
        }
        io::Result::Ok(())
    };
    let is_copy = !was_written_here(folder);
    if is_copy {
        // A folder without that file or its time of birth is taken for a copy anyway.
        let _ = mark();
    }
    is_copy
}

fn may_have_old_term(folder: &Path) -> bool {
    let Ok(found) = Reader::open(folder).and_then(|mut it| it.recovered()) else { return true };
    found.instructions.term.is_some() && found.instructions.term_of.is_none()
}

/// Whether a node has written `folder` where it is. That is `false` if the file system keeps no times of birth.
///
/// A node writes `head` and a segment by turns. A copier finishes one file before it makes the next, or else sets their
/// times back to before their births. One that copies in parallel makes the directories first, whereas a folder that is
/// formatted has its whole `identity` before those.
fn was_written_here(folder: &Path) -> bool {
    let check = || -> io::Result<bool> {
        let (identity, head) = (life(&folder.join("identity"))?, life(&folder.join("head"))?);
        let segments = folder.join("segments").read_dir()?;
        let mut lives = segments.filter_map(|it| life(&it.ok()?.path()).ok());
        Ok((identity.start..=life(&folder.join("segments"))?.start).contains(&identity.end)
            && lives.any(|it| it.start < head.end && head.start < it.end))
    };
    check().unwrap_or(false)
}

/// From a file's birth to its last write.
fn life(file: &Path) -> io::Result<Range<SystemTime>> {
    let found = file.metadata()?;
    Ok(found.created()?..found.modified()?)
}
