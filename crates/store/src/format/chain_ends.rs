//! A copy of the two ends of the rooted chain, for when the latest state is lost.
//!
//! Only the state says where the chain begins, and names the blocks that fill no whole page. Their own
//! files can stand in for it, but not once they have moved to the archive, which opening never calls.
//! So the archiver keeps this copy, and renews it before it removes the file of a block that is beyond it.
//! A rooted chain only grows, so an old copy is still true.

use bytes::{Buf, BufMut};

use crate::error::Result;
use crate::format::chain::{self, BLOCK_BYTES, Chain, PAGE_BLOCKS};
use crate::format::folder::Folder;
use crate::io::files::Files;
use crate::io::page::{self, Pages};

pub const CHAIN_ENDS: &str = "archive/chain-ends";

/// The counts, and the most links that the ends can have. Every record has this size, so that
/// overwriting one needs no free space.
const PAYLOAD_BYTES: usize = 8 + 8 + 3 + 2 * PAGE_BLOCKS * BLOCK_BYTES;

/// The longer of the sound copies, unless it has no root.
pub fn load(folder: &Folder) -> Result<Option<Chain>> {
    let copies = read(folder)?.into_iter().flatten().flatten();
    Ok(copies.filter(|it| it.root().is_some()).max_by_key(|it| (it.root(), it.filled_in())))
}

/// Durably saves the ends. The two copies are overwritten in turn, and one that is not sound goes
/// first, so at most one is ever torn.
pub fn save(chain: &Chain, folder: &Folder, files: &mut Files) -> Result<()> {
    let (path, payload) = (folder.path.join(CHAIN_ENDS), encode(chain));
    let Some([_, second]) = read(folder)? else {
        return files.replace(&path, &Pages::twice(folder.salt, &payload));
    };
    // An earlier process may have been killed before it synced the file's name.
    files.adopt(path.parent().expect("the file has a directory"));
    let mut copy = Pages::default();
    copy.push_record(folder.salt, &payload);
    let order = if second.is_some() { [0, 1] } else { [1, 0] };
    order.into_iter().try_for_each(|it| files.overwrite(&path, &copy, it * copy.len() as u64))
}

/// Each copy that is sound, or `None` if there is no such file.
pub fn read(folder: &Folder) -> Result<Option<[Option<Chain>; 2]>> {
    let Some(file) = folder.file(&folder.path.join(CHAIN_ENDS))? else { return Ok(None) };
    let size = page::record_bytes(PAYLOAD_BYTES);
    Ok(Some(
        [0, size].map(|at| {
            decode(&page::last_record(&*file, folder.salt, at..at + size).ok()??.payload)
        }),
    ))
}

fn encode(chain: &Chain) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u64_le(chain.pages);
    bytes.put_u64_le(chain.earlier_pages);
    for links in [&chain.recent, &chain.earliest, chain.start.as_slice()] {
        bytes.put_u8(links.len() as u8);
        bytes.extend(chain::encode(links));
    }
    bytes.resize(PAYLOAD_BYTES, 0);
    bytes
}

fn decode(mut bytes: &[u8]) -> Option<Chain> {
    let (pages, earlier_pages) = (bytes.try_get_u64_le().ok()?, bytes.try_get_u64_le().ok()?);
    let mut links = || {
        let len = usize::from(bytes.try_get_u8().ok()?) * BLOCK_BYTES;
        bytes.split_off(..len).map(chain::decode)
    };
    let (recent, earliest, start) = (links()?, links()?, links()?.pop());
    Some(Chain { pages, recent, start, earlier_pages, earliest })
}
