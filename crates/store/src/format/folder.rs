//! A data folder: the path of each file in it, and the identity that ties it to a cluster and a
//! format.

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeBounds;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use kestrel_shred::{ClusterId, PublicKey, Slot};
use serde::{Deserialize, Serialize};

use crate::error::{At, Error, Result, if_found};
use crate::format::archive_record::ARCHIVE_RECORD;
use crate::format::buckets::Bucket;
use crate::io::disk::{Access, Disk, DiskFile};
use crate::io::files::Files;
use crate::io::page::{self, PAGE, PageReader, Pages, Salt};
use crate::version::{FORMAT, OLDEST_FORMAT};

pub const IDENTITY: &str = "identity";
pub const CHAIN: &str = "chain";
pub const EARLIER_CHAIN: &str = "earlier-chain";
pub const BLOCKS: &str = "blocks";
pub const PROOFS: &str = "proofs";
pub const WITNESSES: &str = "witnesses";
pub const OLDER_WITNESSES: &str = "older-witnesses";
pub const LATEST_LEADERS: &str = "latest-leaders";
pub const LEADERS: &str = "leaders";
pub const DROPPED: &str = "dropped";
pub const RESERVE: &str = "reserve";
pub const EPOCHS: &str = "epochs";
pub const EPOCH_LIST: &str = "epoch-list";

/// The secret under which a folder's manifests are authenticated. It never leaves the folder.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ManifestKey(pub [u8; 32]);

impl std::fmt::Debug for ManifestKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ManifestKey")
    }
}

#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    cluster: ClusterId,
    salt: u64,
    manifest_key: ManifestKey,
}

impl Identity {
    fn random(disk: &dyn Disk, cluster: ClusterId) -> io::Result<Self> {
        let (mut salt, mut manifest_key) = ([0; 8], ManifestKey::default());
        disk.fill_random(&mut salt)?;
        disk.fill_random(&mut manifest_key.0)?;
        Ok(Self { format: FORMAT, cluster, salt: u64::from_le_bytes(salt), manifest_key })
    }

    fn json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("an identity is plain data")
    }
}

/// The part of an [`Identity`] that every format will have.
#[derive(Deserialize)]
struct Version {
    format: u32,
}

/// What a folder has for a range of slots.
pub struct Listing {
    /// The slots that have a file, in order.
    pub slots: Vec<Slot>,
    /// The buckets that overlap the range, each after the one that holds it.
    pub buckets: Vec<Bucket>,
}

/// Whether there is no data folder at `path` of the real file system, so that opening would make a new one.
pub fn is_vacant(path: &Path) -> bool {
    [IDENTITY, BLOCKS].iter().all(|name| matches!(path.join(name).try_exists(), Ok(false)))
}

/// A folder whose identity has been read.
#[derive(Debug)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
    pub cluster: ClusterId,
    pub salt: Salt,
    pub manifest_key: ManifestKey,
    /// The format that the folder had when it was opened.
    pub format: u32,
}

impl Folder {
    /// Whether there is a data folder at `path`, even one that has lost its identity.
    pub fn exists(disk: &dyn Disk, path: &Path) -> Result<bool> {
        let names = if_found(disk.list(path)).at(path)?.unwrap_or_default();
        Ok(names.iter().any(|name| name == IDENTITY || name == BLOCKS))
    }

    /// Reads the identity of an existing folder.
    pub fn open(disk: Arc<dyn Disk>, path: &Path) -> Result<Self> {
        let (cluster, salt, manifest_key) = Default::default();
        let unsalted =
            Self { disk, path: path.into(), cluster, salt, manifest_key, format: FORMAT };
        let file = path.join(IDENTITY);
        let json = unsalted.document(&file)?.ok_or_else(|| Error::NoIdentity(path.into()))?;
        let damaged = |_| Error::DamagedFile(file.clone());
        let Version { format } = serde_json::from_slice(&json).map_err(damaged)?;
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
            return Err(Error::UnknownFormat(format));
        }
        let Identity { cluster, salt, manifest_key, .. } =
            serde_json::from_slice(&json).map_err(damaged)?;
        Ok(Self { cluster, salt: Salt(salt), manifest_key, format, ..unsalted })
    }

    /// Opens the folder for `cluster`, and gives it an identity if it is new. Also returns whether it was.
    pub fn open_or_create(
        files: &mut Files,
        path: &Path,
        cluster: ClusterId,
    ) -> Result<(Self, bool)> {
        let disk = files.disk().clone();
        // A folder that has blocks is never given a new identity. Its manifests would fail their
        // checks under the new salt, and recovery would delete the blocks.
        let is_new = || disk.list(&path.join(BLOCKS)).is_err();
        let (folder, is_new) = match Self::open(disk.clone(), path) {
            Err(Error::NoIdentity(_)) if is_new() => {
                let json = Identity::random(&*disk, cluster).at(path)?.json();
                files.replace(&path.join(IDENTITY), &Pages::twice(Salt::default(), &json))?;
                (Self::open(disk, path)?, true)
            }
            folder => (folder?, false),
        };
        if folder.cluster != cluster {
            return Err(Error::OtherCluster { found: folder.cluster, expected: cluster });
        }
        folder.renumber(files)?;
        Ok((folder, is_new))
    }

    /// Gives a folder of a former format the present number, so that a program which would misread
    /// what this one writes refuses it. That is done in place, since the disk may be full.
    fn renumber(&self, files: &mut Files) -> Result<()> {
        let (path, unsalted) = (self.path.join(IDENTITY), Salt::default());
        let damaged = || Error::DamagedFile(path.clone());
        let file = self.file(&path)?.ok_or_else(damaged)?;
        let read = page::last_record(&*file, unsalted, 0..file.size().at(&path)?).at(&path)?;
        let read = read.ok_or_else(damaged)?;
        let identity: Identity = serde_json::from_slice(&read.payload).map_err(|_| damaged())?;
        if identity.format != FORMAT {
            let mut copy = Pages::default();
            copy.push_record(unsalted, &Identity { format: FORMAT, ..identity }.json());
            // The copy that was read may be the only sound one, so it is written last.
            let other = if read.extent.start == 0 { PAGE as u64 } else { 0 };
            files.overwrite(&path, &copy, other)?;
            files.overwrite(&path, &copy, read.extent.start)?;
        }
        Ok(())
    }

    /// Fails unless a store that was opened now would find this very folder.
    pub fn check_place(&self) -> Result<()> {
        let is_in_place = self.disk.is_in_place().at(&self.path)?;
        match is_in_place && self.file(&self.path.join(IDENTITY))?.is_some() {
            true => Ok(()),
            false => Err(Error::Displaced(self.path.clone())),
        }
    }

    /// The directory of a bucket of blocks.
    pub fn bucket(&self, bucket: Bucket) -> PathBuf {
        self.bucket_in(BLOCKS, bucket)
    }

    /// The directory of a bucket in one of the folder's trees.
    pub fn bucket_in(&self, tree: &str, bucket: Bucket) -> PathBuf {
        self.path.join(tree).join(bucket.path()).components().collect()
    }

    /// Has the directories on the way to `slot` in `tree` synced with the next names. A process may have
    /// died between making them and syncing them, and opening a folder does not go through that tree.
    pub fn adopt_way_to(&self, files: &mut Files, tree: &str, slot: Slot) {
        let buckets = std::iter::successors(Some(Bucket::of(slot)), |it| it.parent());
        buckets.for_each(|bucket| files.adopt(&self.bucket_in(tree, bucket)));
    }

    /// The file that holds every version of a slot.
    pub fn slot_file(&self, slot: Slot) -> PathBuf {
        self.bucket(Bucket::of(slot)).join(slot.to_string())
    }

    /// The entry for `slot` in one of the folder's directories.
    pub fn numbered(&self, dir: &str, slot: Slot) -> PathBuf {
        self.path.join(dir).join(slot.to_string())
    }

    /// The file of a proof. Its name has the signer, so that opening a folder reads no proof.
    pub fn proof_file(&self, slot: Slot, signer: PublicKey) -> PathBuf {
        self.path.join(PROOFS).join(format!("{slot}-{signer}"))
    }

    /// The slot and the signer of each proof that has a file.
    pub fn proofs(&self) -> Result<BTreeSet<(Slot, PublicKey)>> {
        let parse = |name: &str| {
            let (slot, signer) = name.split_once('-')?;
            Some((Slot(slot.parse().ok()?), signer.parse().ok()?))
        };
        Ok(self.names(PROOFS)?.iter().filter_map(|name| parse(name)).collect())
    }

    /// The entries of one of the folder's directories; none if it does not exist.
    pub fn names(&self, dir: impl AsRef<Path>) -> Result<Vec<String>> {
        let dir = self.path.join(dir);
        Ok(if_found(self.disk.list(&dir)).at(&dir)?.unwrap_or_default())
    }

    /// The slots that have an entry in `dir`, in order.
    pub fn numbers(&self, dir: impl AsRef<Path>) -> Result<Vec<Slot>> {
        let names = self.names(dir)?;
        let mut slots = Vec::from_iter(names.iter().filter_map(|name| name.parse().ok().map(Slot)));
        slots.sort();
        Ok(slots)
    }

    /// The slots in `range` that have a file, in order.
    pub fn slots_in(&self, range: impl RangeBounds<Slot>) -> Result<Vec<Slot>> {
        Ok(self.list(range)?.slots)
    }

    /// Lists the buckets that may hold a slot of `range`, and no others.
    pub fn list(&self, range: impl RangeBounds<Slot>) -> Result<Listing> {
        self.list_in(BLOCKS, range)
    }

    /// The same in any of the folder's trees.
    pub fn list_in(&self, tree: &str, range: impl RangeBounds<Slot>) -> Result<Listing> {
        let (mut slots, mut buckets, mut listed) = (Vec::new(), vec![Bucket::TOP], 0);
        while let Some(&bucket) = buckets.get(listed) {
            let names = self.names(self.bucket_in(tree, bucket))?;
            let files = names.iter().filter_map(|name| name.parse().ok().map(Slot));
            slots.extend(files.filter(|slot| range.contains(slot)));
            let inner = names.iter().filter_map(|name| Bucket::named(name));
            buckets.extend(inner.filter(|it| it.parent() == Some(bucket) && it.overlaps(&range)));
            listed += 1;
        }
        slots.sort();
        Ok(Listing { slots, buckets })
    }

    /// The size of these slots' files.
    pub fn slot_bytes(&self, slots: &[Slot]) -> Result<u64> {
        let size = |path: PathBuf| self.file(&path)?.map_or(Ok(0), |file| file.size()).at(&path);
        slots.iter().map(|&slot| size(self.slot_file(slot))).sum()
    }

    /// Opens a file to read, if it exists.
    pub fn file(&self, path: &Path) -> Result<Option<Box<dyn DiskFile>>> {
        if_found(self.disk.open(path, Access::Read)).at(path)
    }

    /// Fails if not even the identity can be read. That tells a drive which is down from one that
    /// has a bad sector.
    pub fn check_drive(&self) -> Result<()> {
        let path = self.path.join(IDENTITY);
        let Some(file) = self.file(&path)? else { return Ok(()) };
        page::last_record(&*file, Salt::default(), 0..file.size().at(&path)?).map(drop).at(&path)
    }

    /// Reads a [document](Self::document) that can be made or fetched again. Returns `None` too if
    /// each copy is damaged, or cannot be read although the drive works.
    pub fn replaceable_document(&self, path: &Path) -> Result<Option<Bytes>> {
        let Some(file) = self.file(path)? else { return Ok(None) };
        let size = file.size().at(path)?;
        let read = || page::last_record(&*file, self.salt, 0..size);
        let record = read().or_else(|_| self.check_drive().map(|()| read().unwrap_or(None)))?;
        Ok(record.map(|record| record.payload))
    }

    /// The files that hold two copies of one record, apart from the proofs, each with its salt. Some may be absent.
    pub fn documents(&self) -> Result<Vec<(PathBuf, Salt)>> {
        let epochs = self.numbers(EPOCHS)?.into_iter().map(|slot| self.numbered(EPOCHS, slot));
        let salted = epochs.chain([EPOCH_LIST, ARCHIVE_RECORD].map(|name| self.path.join(name)));
        let identity = (self.path.join(IDENTITY), Salt::default());
        Ok(salted.map(|path| (path, self.salt)).chain([identity]).collect())
    }

    /// The sound copies of a document's record, if it has a file.
    pub fn copies(&self, path: &Path, salt: Salt) -> Result<Option<Vec<Bytes>>> {
        let Some(file) = self.file(path)? else { return Ok(None) };
        Ok(Some(PageReader::new(&*file).records(salt, 0..file.size().at(path)?)))
    }

    /// Reads a *document*, which is a file that holds two copies of one record. Returns `None` if
    /// the file does not exist.
    pub fn document(&self, path: &Path) -> Result<Option<Bytes>> {
        let Some(file) = self.file(path)? else { return Ok(None) };
        let record = page::last_record(&*file, self.salt, 0..file.size().at(path)?).at(path)?;
        Ok(Some(record.ok_or_else(|| Error::DamagedFile(path.into()))?.payload))
    }
}
