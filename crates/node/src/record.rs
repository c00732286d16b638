//! A small file that can tell whether it is the one that was last written. The files that guard signing rest on it.
//!
//! Its first line has one word of the caller's, and then the file's [stamp](crate::stamp_of), which shows a copy.
//!
//! ```text
//! 125 98c14b-18d8e7c4a1f3b202
//! ```
//!
//! Its last line ends with a *seal*, which shows damage: 64 bits between two tabs, each written as a space or a tab.
//! Release 0.3.0 refuses any further word or line, but ignores blanks. So its signers can share these records.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use crate::stamp::{replace_stamped, stamp_of};

/// No more than this is read.
const MAX_BYTES: u64 = 1 << 16;

/// A record that is written in place is padded to this length, so that a longer first word does not lengthen it.
const PADDED_BYTES: usize = 128;

const SEAL_BYTES: usize = 66;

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
    /// Its text, without the stamp, the seal and any padding.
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
        let (own, last) =
            (stamp_of(file)?, rest.split_terminator('\n').next_back().unwrap_or(first));
        let origin = match words[1..] {
            // The space before a stamp may be what is damaged.
            [] if !words[0].contains('-') => Origin::Unstamped,
            [stamp] if last.contains('\t') => match unseal(last) {
                Some([of, sum]) if sum != checksum(of, stamp, &text) => Origin::Damaged,
                Some([of, _]) if stamp == shown(&own) && of == digest(&own) => Origin::Written,
                Some(_) => Origin::Copied,
                None => Origin::Damaged,
            },
            // Release 0.3.0 wrote no seal.
            [stamp] if stamp == shown(&own) => Origin::Written,
            // Release 0.4.0 wrote a checksum in its place.
            [stamp, sum] if *sum != hash(&format!("{stamp} {text}")).to_hex()[..16] => {
                Origin::Damaged
            }
            [stamp, _] if stamp == own => Origin::Written,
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
        let new = replace_stamped(path, |stamp| seal(stamp, text, 0))?;
        // A backup that was made by hard links is the old file itself, and would keep its stamp.
        if let Ok(old) = old
            && old.metadata()?.nlink() > 0
        {
            write_padded(&old, REPLACED, &Self::read(&old)?.text)?;
        }
        Ok(new)
    }

    /// Writes a short `text` in place, which is all or nothing, and needs no free space. A backup that is later
    /// copied over the file passes for it, so this is only for a record that another one stands behind.
    pub fn overwrite(file: &File, text: &str) -> io::Result<()> {
        write_padded(file, &stamp_of(file)?, text)
    }
}

fn write_padded(file: &File, stamp: &str, text: &str) -> io::Result<()> {
    let len = file.metadata()?.len() as usize;
    // A crash can keep new bytes and the old length, so the file first grows by a blank line.
    if (1..PADDED_BYTES).contains(&len) {
        file.write_all_at(format!("{:1$}\n", "", PADDED_BYTES - len - 1).as_bytes(), len as u64)?;
        file.sync_data()?;
    }
    file.write_all_at(seal(stamp, text, len.max(PADDED_BYTES)).as_bytes(), 0)?;
    file.sync_data()
}

/// The whole file, padded to `len` bytes.
fn seal(stamp: &str, text: &str, len: usize) -> String {
    let (text, shown, of) = (text.trim_end(), shown(stamp), digest(stamp));
    let (word, rest) = text.split_at(text.find('\n').unwrap_or(text.len()));
    let bits = format!("1{of:032b}{:032b}1", checksum(of, shown, text));
    let blanks = bits.replace('0', " ").replace('1', "\t");
    let width = len.saturating_sub(SEAL_BYTES + 1);
    format!("{:<width$}{blanks}\n", format!("{word} {shown}{rest}"))
}

/// The digest of the whole stamp, and the checksum.
fn unseal(line: &str) -> Option<[u32; 2]> {
    let (before, blanks) = line.split_at_checked(line.len().checked_sub(SEAL_BYTES)?)?;
    let blanks =
        blanks.strip_prefix('\t')?.strip_suffix('\t').filter(|_| !before.contains('\t'))?;
    let add = |bits: u64, blank| Some(bits << 1 | " \t".find(blank)? as u64);
    blanks.chars().try_fold(0, add).map(|bits| [(bits >> 32) as u32, bits as u32])
}

/// A stamp's third part, if it has one, is only in the seal.
fn shown(stamp: &str) -> &str {
    stamp.match_indices('-').nth(1).map_or(stamp, |(at, _)| &stamp[..at])
}

fn checksum(stamp_digest: u32, shown: &str, text: &str) -> u32 {
    digest(&format!("{stamp_digest} {shown} {text}"))
}

fn digest(text: &str) -> u32 {
    hash(text).as_bytes()[..4].iter().fold(0, |sum, &byte| sum << 8 | u32::from(byte))
}

fn hash(text: &str) -> blake3::Hash {
    blake3::hash(text.as_bytes())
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

    // Bug 3667.
    #[test]
    fn a_record_has_no_word_or_line_that_release_0_3_0_would_refuse() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("record");
        let lines = || {
            let text = fs::read_to_string(&path).unwrap();
            Vec::from_iter(text.lines().map(|it| it.trim().to_owned()))
        };
        let file = Record::replace(&path, "125\nhearsay\n").unwrap();
        let stamp = stamp_of(&file).unwrap();
        assert_eq!(lines(), [format!("125 {}", shown(&stamp)), "hearsay".into()]);
        Record::overwrite(&file, "126\n").unwrap();
        assert_eq!(lines(), [format!("126 {}", shown(&stamp))]);
        assert_eq!(read(&path), Record { text: "126".into(), origin: Origin::Written });
    }

    #[test]
    fn the_records_of_releases_0_3_0_and_0_4_0_open_and_take_a_longer_line_in_place() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("record");
        let releases: [fn(&str) -> String; 2] = [
            |stamp| format!("{:79}\n", format!("125 {}", shown(stamp))),
            |stamp| format!("125 {stamp} {:.16}\n", hash(&format!("{stamp} 125")).to_hex()),
        ];
        for text in releases {
            let file = replace_stamped(&path, text).unwrap();
            assert_eq!(read(&path), Record { text: "125".into(), origin: Origin::Written });
            Record::overwrite(&file, "126").unwrap();
            assert_eq!(read(&path), Record { text: "126".into(), origin: Origin::Written });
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
