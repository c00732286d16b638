//! A small file that can tell whether it is the one that was last written. The files that guard signing rest on it.
//!
//! Its first line has one word of the caller's, then the file's [stamp](crate::stamp_of), and then a checksum of the
//! stamp and the whole text. The stamp shows a copy, and the checksum shows damage.
//!
//! ```text
//! 125 98c14b-18d8e7c4a1f3b202 5f0c2e9ab1d34477
//! ```

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use crate::stamp::{replace_stamped, stamp_of};

/// No more than this is read.
const MAX_BYTES: u64 = 1 << 16;

/// A record that is written in place is padded to this length, so that a longer first word does not lengthen it.
const PADDED_BYTES: usize = 80;

/// What a record has in place of its stamp once it has been replaced.
const REPLACED: &str = "replaced";

/// How a record's file has come to be as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It is the latest that was written here.
    Written,
    /// It has no stamp, so someone else has written it.
    Unstamped,
    /// It was copied or restored, and may be out of date.
    Copied,
    /// It is not as it was written.
    Damaged,
}

/// What has been read from a record's file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its text, without the stamp, the checksum and any padding.
    pub text: String,
    /// Whether the text can be trusted.
    pub origin: Origin,
}

impl Record {
    /// Reads a `file` that has just been opened, or has been read and written only by this type.
    pub fn read(mut file: &File) -> io::Result<Self> {
        let mut bytes = Vec::new();
        io::Seek::rewind(&mut file)?;
        file.take(MAX_BYTES).read_to_end(&mut bytes)?;
        let whole = str::from_utf8(&bytes).ok().filter(|it| it.ends_with('\n'));
        let Some((first, rest)) = whole.and_then(|it| it.split_once('\n')) else {
            return Ok(Self { text: String::new(), origin: Origin::Damaged });
        };
        let words = Vec::from_iter(first.trim().split(' '));
        let text = format!("{}\n{rest}", words[0]).trim_end().to_owned();
        let origin = match words[1..] {
            [] => Origin::Unstamped,
            [stamp, sum] if sum != checksum(stamp, &text) => Origin::Damaged,
            [stamp, _] if stamp == stamp_of(file)? => Origin::Written,
            // Release 0.3.0 wrote no checksum, and no third part of a stamp.
            [stamp] if stamp.split('-').eq(stamp_of(file)?.split('-').take(2)) => Origin::Written,
            [_] | [_, _] => Origin::Copied,
            _ => Origin::Damaged,
        };
        Ok(Self { text, origin })
    }

    /// The same for the file at `path`, if there is one.
    pub fn read_at(path: &Path) -> io::Result<Option<Self>> {
        match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => Self::read(&file?).map(Some),
        }
    }

    /// Durably replaces `path` by a new file, all or nothing, so that no backup of the old one passes for it. The first
    /// line of `text` must be one word. Only one caller at a time may replace a path.
    ///
    /// Returns the new file, which has been locked since before it had its name.
    pub fn replace(path: &Path, text: &str) -> io::Result<File> {
        let old = File::options().read(true).write(true).open(path);
        let new = replace_stamped(path, |stamp| seal(stamp, text))?;
        // A backup that was made by hard links is the old file itself, and would keep its stamp.
        if let Ok(old) = old
            && old.metadata()?.nlink() > 0
        {
            write_padded(&old, &seal(REPLACED, &Self::read(&old)?.text))?;
        }
        Ok(new)
    }

    /// Writes a short `text` in place, which is all or nothing, and needs no free space. A backup that is later
    /// copied over the file passes for it, so this is only for a record that another one stands behind.
    pub fn overwrite(file: &File, text: &str) -> io::Result<()> {
        write_padded(file, &seal(&stamp_of(file)?, text))
    }
}

fn write_padded(file: &File, sealed: &str) -> io::Result<()> {
    let len = PADDED_BYTES.max(file.metadata()?.len() as usize);
    file.write_all_at(format!("{:<1$}\n", sealed.trim_end(), len - 1).as_bytes(), 0)?;
    file.sync_data()
}

fn seal(stamp: &str, text: &str) -> String {
    let text = text.trim_end();
    let (word, rest) = text.split_at(text.find('\n').unwrap_or(text.len()));
    format!("{word} {stamp} {}{rest}\n", checksum(stamp, text))
}

fn checksum(stamp: &str, text: &str) -> String {
    blake3::hash(format!("{stamp} {text}").as_bytes()).to_hex()[..16].into()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn read(path: &Path) -> Record {
        Record::read_at(path).unwrap().unwrap()
    }

    #[test]
    fn no_flipped_bit_passes_another_text_for_the_one_that_was_written() {
        let dir = tempfile::tempdir().unwrap();
        let (path, text) = (dir.path().join("record"), "1205\nand 7 more");
        Record::replace(&path, text).unwrap();
        assert_eq!(read(&path), Record { text: text.into(), origin: Origin::Written });
        let sound = fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            assert!(matches!(read(&path).origin, Origin::Damaged | Origin::Copied), "bit {bit}");
        }
    }

    #[test]
    fn a_backup_is_known_for_one_whether_it_was_made_by_copying_or_by_hard_links() {
        let dir = tempfile::tempdir().unwrap();
        let [path, copy, link] = ["record", "copy", "link"].map(|it| dir.path().join(it));
        Record::replace(&path, "1").unwrap();
        fs::copy(&path, &copy).and_then(|_| fs::hard_link(&path, &link)).unwrap();
        Record::replace(&path, "2").unwrap();
        let old = Record { text: "1".into(), origin: Origin::Copied };
        fs::copy(&copy, &path).unwrap();
        assert_eq!(read(&path), old);
        fs::rename(&link, &path).unwrap();
        assert_eq!(read(&path), old);
    }
}
