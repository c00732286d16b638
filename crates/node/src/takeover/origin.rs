//! Telling a data folder from its backups by its files' times, since `f09f8360` left no [stamp](crate::stamp).

use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

/// Whether a node has written `folder` where it is. That is `false` if the file system keeps no times of birth.
///
/// A node writes `head` and a segment by turns. A copier finishes one file before it makes the next, or else sets their
/// times back to before their births.
pub(crate) fn was_written_here(folder: &Path) -> bool {
    let check = || -> io::Result<bool> {
        let (identity, head) = (life(&folder.join("identity"))?, life(&folder.join("head"))?);
        let segments = folder.join("segments").read_dir()?;
        let mut lives = segments.filter_map(|it| life(&it.ok()?.path()).ok());
        Ok(identity.start <= identity.end
            && lives.any(|it| it.start < head.end && head.start < it.end))
    };
    check().unwrap_or(false)
}

/// From a file's birth to its last write.
fn life(file: &Path) -> io::Result<Range<SystemTime>> {
    let found = file.metadata()?;
    Ok(found.created()?..found.modified()?)
}
