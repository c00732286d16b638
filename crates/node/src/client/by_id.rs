//! The calls that name a block by its id alone.
//!
//! The protocol knows the ids of the recent blocks, and can ask peers for a block's slot. Older
//! blocks are found only by reading the rooted chain, which is tried when the rest has failed.

use std::time::Duration;

use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::client::command::Command;
use crate::client::mailbox::Mailer;
use crate::client::searches::{Goal, Search};
use crate::disk::reads::Reads;
use crate::error::Error;

/// How long a block's slot stays unknown before the rooted chain is searched for it.
const CHAIN_SEARCH_DELAY: Duration = Duration::from_secs(2);

/// The rooted blocks that are looked through at a time, so that other reads can run in between.
const BLOCKS_PER_READ: usize = 4096;

/// Waits until the block with this id has reached `goal`.
pub(crate) async fn search(
    mailer: &Mailer,
    reads: &Reads,
    id: BlockId,
    goal: Goal,
) -> Result<BlockRef, Error> {
    let wait = |patience| {
        mailer.call(move |reply| Command::SearchForBlock(Search { id, goal, patience }, reply))
    };
    if let Some(block) = wait(CHAIN_SEARCH_DELAY).await? {
        return Ok(block);
    }
    match find_on_chain(reads, id).await? {
        Some(block) => Ok(block),
        None => wait(Duration::MAX).await?.ok_or(Error::UnknownId(id)),
    }
}

/// Looks for the block with this id, without asking peers or waiting for it.
pub(crate) async fn find_locally(
    mailer: &Mailer,
    reads: &Reads,
    id: BlockId,
) -> Result<Option<BlockRef>, Error> {
    match mailer.call(|reply| Command::FindBlock(id, reply)).await? {
        Some(block) => Ok(Some(block)),
        None => find_on_chain(reads, id).await,
    }
}

async fn find_on_chain(reads: &Reads, id: BlockId) -> Result<Option<BlockRef>, Error> {
    let mut first = Slot(0);
    loop {
        let page = reads.start(move |reader| Ok(reader.chain(first.., BLOCKS_PER_READ)?)).await?;
        let found = page.iter().map(|info| info.block).find(|block| block.id == id);
        match page.last() {
            Some(last) if found.is_none() => first = last.block.slot.next(),
            _ => return Ok(found),
        }
    }
}
