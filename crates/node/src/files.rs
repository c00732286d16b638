//! Key files and validator files.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use kestrel_protocol::{BadCluster, Cluster, Unresolved, ValidatorFile};
use kestrel_shred::SecretKey;
use serde::Deserialize;
use toml::de::{DeTable, DeValue, Deserializer};
use zeroize::Zeroizing;

use crate::net::host_name::resolve_address;
use crate::net::listed_names::resolve_entries;

/// No more than this is read of a key file.
const MAX_KEY_FILE_BYTES: usize = 1024;

/// A file that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub problem: FileProblem,
}

/// What is wrong with a file.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum FileProblem {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the file exists, and a key is never overwritten")]
    Exists,
    #[error("other users can access this key (mode {0:03o}); run `chmod 600` on it")]
    Exposed(u32),
    #[error("a key file holds 64 hexadecimal digits")]
    NotAKey,
    #[error("this is not text in UTF-8; save it as that")]
    NotUtf8,
    #[error(transparent)]
    Syntax(#[from] Box<toml::de::Error>),
    #[error(transparent)]
    Cluster(#[from] BadCluster),
    #[error("this is not TOML; it is not quoted, since it may be a key or a token")]
    NotToml,
}

impl FileProblem {
    /// The problem of a `text` that has given this `error`. It quotes the text only if some line of that sets a value.
    pub fn of_toml(text: &str, error: toml::de::Error) -> Self {
        let sets_value = |line| DeTable::parse(line).is_ok_and(|it| !it.get_ref().is_empty());
        match text.lines().any(|line| line.contains(" = ") || sets_value(line)) {
            true => Self::Syntax(error.into()),
            false => Self::NotToml,
        }
    }
}

fn with_file<T>(
    path: &Path,
    work: impl FnOnce() -> Result<T, FileProblem>,
) -> Result<T, FileError> {
    work().map_err(|problem| FileError { path: path.into(), problem })
}

/// A new key, from the operating system's randomness.
///
/// # Panics
/// If the operating system has no source of randomness.
pub fn generate_key() -> SecretKey {
    SecretKey::from_seed(random())
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("every supported system has a source of randomness");
    bytes
}

/// Durably writes `key` to a new file that only its owner can read. It never overwrites a file.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    with_file(path, || {
        let mut file = match OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)
        {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Err(FileProblem::Exists)?,
            opened => opened?,
        };
        let mut line = Zeroizing::new([b'\n'; 65]);
        hex::encode_to_slice(key.seed(), &mut line[..64]).expect("a byte takes two digits");
        file.write_all(&*line)?;
        file.sync_all()?;
        Ok(sync_name(path)?)
    })
}

/// Makes the name of a new file or directory durable, and those of the directories that lead to it,
/// which may be just as new. Any but the nearest may refuse, as those of other users do.
pub fn sync_name(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    let refusals = [PermissionDenied, ReadOnlyFilesystem, InvalidInput, Unsupported];
    for (distance, dir) in path.canonicalize()?.ancestors().enumerate().skip(1) {
        match File::open(dir).and_then(|dir| dir.sync_all()) {
            Err(error) if distance > 1 && refusals.contains(&error.kind()) => {}
            synced => synced?,
        }
    }
    Ok(())
}

/// Makes everything durable that has been written to the file system of `dir`, if that exists.
pub(crate) fn sync_file_system(dir: &Path) -> io::Result<()> {
    match File::open(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        #[cfg(target_os = "linux")]
        dir => dir.and_then(|dir| past_old_failure(|| Ok(rustix::fs::syncfs(&dir)?))),
        #[cfg(not(target_os = "linux"))]
        dir => dir.map(|_| rustix::fs::sync()),
    }
}

/// Linux reports, once, a failure of any program's write since the file system was mounted.
#[cfg(target_os = "linux")]
fn past_old_failure(mut sync: impl FnMut() -> io::Result<()>) -> io::Result<()> {
    sync().or_else(|error| {
        tracing::warn!(%error, "a write to the data disk has failed; if the folder was just copied, copy it again");
        sync()
    })
}

/// Reads a key that [`write_key_file`] wrote. It refuses one that other users can access.
pub fn read_key_file(path: &Path) -> Result<SecretKey, FileError> {
    with_file(path, || {
        let file = File::open(path)?;
        let mode = file.metadata()?.permissions().mode() & 0o777;
        if mode & 0o077 != 0 {
            return Err(FileProblem::Exposed(mode));
        }
        // A buffer that grew would leave a copy behind.
        let mut text = Zeroizing::new(Vec::with_capacity(2 * MAX_KEY_FILE_BYTES));
        file.take(MAX_KEY_FILE_BYTES as u64).read_to_end(&mut text)?;
        let mut seed = Zeroizing::new([0; 32]);
        let text = str::from_utf8(&text).or(Err(FileProblem::NotUtf8))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        let digits = text.strip_prefix("0x").unwrap_or(text);
        hex::decode_to_slice(digits, &mut *seed).or(Err(FileProblem::NotAKey))?;
        Ok(SecretKey::from_seed(*seed))
    })
}

/// Reads and checks a [`ValidatorFile`], written as TOML. It [looks up](resolve_address) any host names.
/// One that does not resolve is [noted](Cluster::unresolved), and a node goes on looking it up.
pub fn read_validator_file(path: &Path) -> Result<Cluster, FileError> {
    let (file, unresolved) = parse_and_resolve(path)?;
    with_file(path, || Ok(Cluster::new(file)?.with_unresolved(unresolved)))
}

/// Like [`read_validator_file`], but does not check that the file makes a cluster.
pub fn parse_validator_file(path: &Path) -> Result<ValidatorFile, FileError> {
    parse_and_resolve(path).map(|(file, _)| file)
}

fn parse_and_resolve(path: &Path) -> Result<(ValidatorFile, Vec<Unresolved>), FileError> {
    with_file(path, || {
        let text = String::from_utf8(fs::read(path)?).or(Err(FileProblem::NotUtf8))?;
        let mut table = DeTable::parse(&text).map_err(|it| FileProblem::of_toml(&text, it))?;
        let unresolved = resolve_host_names(table.get_mut())?;
        ValidatorFile::deserialize(Deserializer::from(table))
            .map_err(|mut error| {
                error.set_input(Some(&text));
                Box::new(error).into()
            })
            .map(|file| (file, unresolved))
    })
}

fn resolve_host_names(file: &mut DeTable) -> io::Result<Vec<Unresolved>> {
    let Some(DeValue::Array(entries)) = file.get_mut("validator").map(|it| it.get_mut()) else {
        return Ok(Vec::new());
    };
    let texts = Vec::from_iter(entries.iter_mut().filter_map(|entry| {
        let DeValue::Table(entry) = entry.get_mut() else { return None };
        let DeValue::String(text) = entry.get_mut("address")?.get_mut() else { return None };
        Some(text)
    }));
    let written = Vec::from_iter(texts.iter().map(|it| &***it));
    let (addresses, unresolved) = resolve_entries(&written, resolve_address)?;
    for (text, address) in texts.into_iter().zip(addresses) {
        *text = address.to_string().into();
    }
    Ok(unresolved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn only_a_sync_that_fails_twice_stops_a_start() {
        for (failures, is_ok) in [(0, true), (1, true), (2, false)] {
            let mut errors = (0..failures).map(|_| io::ErrorKind::StorageFull.into());
            assert_eq!(past_old_failure(|| errors.next().map_or(Ok(()), Err)).is_ok(), is_ok);
        }
    }
}
