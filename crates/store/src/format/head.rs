//! The head: how far the log is known to be durable.
//!
//! It is overwritten after a commit has been synced, and is synced itself only after a checkpoint, a floor or a term, and
//! when the node is idle. So it may lag, but is never ahead: a log that ends before its head has lost something that no
//! crash could have taken. It lies within one sector, so a power cut leaves each copy either old or new.

use crate::error::{Error, Result};
use crate::format::codec::{Codec, fields};
use crate::format::folder::{Folder, Name};
use crate::format::segment::Position;
use crate::io::buffer::{Buffer, PAGE};
use crate::io::disk::Access;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// Everything before this has been synced. It is all zeros until a store has opened the folder.
    pub synced: Position,
    /// A checkpoint that covers the segments before this one is durable.
    pub checkpointed: u32,
    /// Whether a recovery has begun and has not ended. No node starts meanwhile.
    pub is_recovering: bool,
}
fields!(Head: synced, checkpointed, is_recovering);

impl Head {
    pub fn load(folder: &Folder) -> Result<Self> {
        let payload = folder.read_page(Name::Head, [0, PAGE as u64])?;
        Self::decode(&payload).ok_or_else(|| Error::UnknownRecord(folder.path_of(Name::Head)))
    }

    pub fn create(&self, folder: &Folder) -> Result<()> {
        folder.create(Name::Head, &self.page(folder))
    }

    pub fn overwrite(&self, folder: &Folder) -> Result<()> {
        let pages = Buffer::copy_of([self.page(folder); 2].as_flattened());
        folder.with(Name::Head, Access::Update, |file| file.write_at(&pages, 0))
    }

    /// Overwrites the head, and syncs it.
    pub fn save(&self, folder: &Folder) -> Result<()> {
        self.overwrite(folder)?;
        folder.with(Name::Head, Access::Update, |file| file.sync())
    }

    fn page(&self, folder: &Folder) -> [u8; PAGE] {
        folder.key(Name::Head).seal(&self.encode())
    }
}
