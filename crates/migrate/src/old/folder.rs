//! An old folder's identity, and the records and cells that its files are made of.

use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, Digest};
use kestrel_shred::ClusterId;
use kestrel_store::{Disk, FORMAT};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::{Error, Result};
use crate::files::{self, PAGE};

pub const IDENTITY: &str = "identity";

/// Whether only the old formats have this name at the top of a folder.
fn is_old_name(name: &str) -> bool {
    let names = "blocks chain dropped earlier-chain epoch-list epochs latest-leaders leaders \
                 older-witnesses proofs reserve scratch state-a state-b witnesses";
    names.split(' ').any(|it| it == name) || (0..8).any(|it| name == format!("reserve.{it}"))
}

/// Whether an old release keeps files under this name at the top of a folder.
pub fn may_have_files(name: &str) -> bool {
    is_old_name(name) || name == "archive"
}

/// The files that an old release has made, but for the identity. An operator may keep others among them, even the
/// archive itself.
pub fn files(disk: &dyn Disk, folder: &Path) -> Result<Vec<PathBuf>> {
    let is_old = |name: &str| {
        let prefixes = ["from-", "doubted-", "later-"];
        let name = prefixes.iter().find_map(|it| name.strip_prefix(it)).unwrap_or(name);
        name.parse::<u64>().is_ok() || super::evidence::accusation(name).is_some()
    };
    let mut found = files::under(disk, folder, is_old_name)?;
    found.retain(|path| path.iter().skip(1).all(|name| is_old(&name.to_string_lossy())));
    let records = files::list(disk, &folder.join("archive"))?.into_iter();
    let records = records.filter(|name| ["before", "chain-ends", "unused"].contains(&&**name));
    found.extend(records.map(|name| Path::new("archive").join(name)));
    Ok(found)
}

pub struct OldFolder<'a> {
    pub(super) disk: &'a dyn Disk,
    pub(super) path: PathBuf,
    pub format: u32,
    pub cluster: ClusterId,
    /// Every checksum but the identity's covers this, XOR a number that says where its bytes belong.
    pub(super) salt: u64,
    pub(super) manifest_key: [u8; 32],
}

impl<'a> OldFolder<'a> {
    /// `None` if the folder has the present format.
    pub fn open(disk: &'a dyn Disk, path: &Path) -> Result<Option<Self>> {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Identity {
            format: u32,
            cluster: ClusterId,
            salt: u64,
            manifest_key: [u8; 32],
        }
        let with = |Identity { format, cluster, salt, manifest_key }| Self {
            disk,
            path: path.into(),
            format,
            cluster,
            salt,
            manifest_key,
        };
        if !files::list(disk, path)?.iter().any(|name| name == IDENTITY || is_old_name(name)) {
            Err(kestrel_store::Error::Unformatted(path.into()))?;
        }
        let folder = with(with(Identity::default()).json(&path.join(IDENTITY))?);
        match folder.format {
            4..=6 => Ok(Some(folder)),
            FORMAT => Ok(None),
            format => Err(kestrel_store::Error::UnknownFormat(format).into()),
        }
    }

    pub(super) fn read(&self, path: &Path) -> Result<Bytes> {
        files::read(self.disk, path)
    }

    pub(super) fn checksum(&self, place: u64, bytes: &[u8]) -> u32 {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&(self.salt ^ place).to_le_bytes());
        digest.update(bytes);
        digest.finalize() as u32
    }

    /// The payload of each sound record in `pages`, the last first.
    pub(super) fn records<'b>(
        &self,
        place: u64,
        pages: &'b [u8],
    ) -> impl Iterator<Item = &'b [u8]> {
        const TRAILER: usize = 12;
        (1..=pages.len() / PAGE).rev().filter_map(move |count| {
            let end = count * PAGE;
            let mut trailer = &pages[end - TRAILER..end];
            let [len, sum, mark] = [(); 3].map(|()| trailer.get_u32_le());
            (len > 0 && mark == self.checksum(place, &len.to_le_bytes())).then_some(())?;
            let start = end.checked_sub((len as usize + TRAILER).next_multiple_of(PAGE))?;
            Some(&pages[start..][..len as usize]).filter(|it| self.checksum(place, it) == sum)
        })
    }

    /// A cell without its checksum, if it is sound.
    pub(super) fn unseal<'b>(&self, place: u64, cell: &'b [u8]) -> Option<&'b [u8]> {
        let (payload, sum) = cell.split_last_chunk()?;
        (self.checksum(place, payload) == u32::from_le_bytes(*sum)).then_some(payload)
    }

    /// What `decode` makes of each sound cell of a file.
    pub(super) fn cells<T>(
        &self,
        path: &Path,
        size: usize,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<Vec<T>> {
        let file = self.read(path)?;
        let cells = file.chunks(size).zip(0..);
        Ok(cells.filter_map(|(cell, place)| decode(self.unseal(place, cell)?)).collect())
    }

    /// What `decode` makes of a file that holds one record twice.
    pub(super) fn document<T>(
        &self,
        path: &Path,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<T> {
        self.records(0, &self.read(path)?)
            .find_map(decode)
            .ok_or_else(|| Error::DamagedFile(path.into()))
    }

    pub(super) fn json<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        self.document(path, |json| serde_json::from_slice(json).ok())
    }
}
