//! Reading a completed block from the store, a set at a time. Each set is checked against its
//! checksum before it is returned. A block that has moved to the archive is read from there.

use bytes::Bytes;
use kestrel_protocol::{BlockInfo, Protocol, Time};
use kestrel_shred::{BlockId, BlockRef, Lane, Lanes, PublicKey, Set, Slot};
use kestrel_store::{BlockSets, Error as StoreError, Reader};

use crate::block::{Block, stored_headers};
use crate::client::numbering::InSlots;
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;

/// A block of up to this size is read as it is opened, which costs less than waking the read thread again.
const SMALL_BLOCK_BYTES: u32 = 32 << 10;

/// What the protocol knows that the store does not, at the moment before a block is looked for.
pub(crate) struct Standing {
    /// Whether a block that the store lacks is known not to exist.
    can_deny: bool,
    /// The blocks that no longer count, although the store may still have them.
    voided: Vec<BlockRef>,
    /// If this is set, a block that another key signed counts only if it is rooted.
    signer: Option<PublicKey>,
}

impl Standing {
    /// The standing of a block that nothing can void, such as one on the rooted chain.
    pub(crate) const ROOTED: Self = Self { can_deny: false, voided: Vec::new(), signer: None };

    pub(crate) fn of(protocol: &Protocol, now: Time, slot: Slot, id: Option<BlockId>) -> Self {
        let voided = protocol.voided_blocks(slot);
        let signer = protocol.required_signer(slot, id);
        Self { can_deny: protocol.can_deny(now, slot, id), voided, signer }
    }
}

/// The bytes of a completed block. See [`Node::block`](crate::Node::block).
pub struct BlockReader {
    lanes: Lanes,
    info: BlockInfo,
    rooted: bool,
    is_archived: bool,
    /// Whether the node knew, before the block was looked for, that an absent one does not exist.
    can_deny: bool,
    reads: Reads,
    /// The sets that have been read from disk and not yet returned: at most 1 MiB.
    run: std::vec::IntoIter<Set>,
    /// How many sets have been returned.
    returned: usize,
    is_at_end: bool,
    ahead: Ahead,
}

/// How much one read takes from the store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Amount {
    Run,
    OneSet,
}

/// The read of the following sets.
enum Ahead {
    /// It has not been started. There are no sets if the block has moved to the archive.
    Idle(Option<BlockSets>),
    Local(Reply<(Ahead, Vec<Set>)>),
    Archived(Reply<Vec<Set>>),
    Finished,
    Failed(Error),
}

impl BlockReader {
    pub(crate) async fn open(
        reads: &Reads,
        lanes: Lanes,
        slot: Slot,
        id: Option<BlockId>,
        standing: Standing,
    ) -> Result<Self, Error> {
        let can_deny = standing.can_deny;
        let found = reads.start(move |reader| {
            let (info, sets, rooted) = find(reader, slot, id, &standing)?;
            let is_archived = sets.as_ref().is_none_or(BlockSets::has_moved);
            let begin = |sets| match info.len <= SMALL_BLOCK_BYTES && !is_archived {
                true => or_failed(read_local(sets, Amount::Run), can_deny),
                false => (Ahead::Idle(Some(sets)), Vec::new()),
            };
            Ok((info, sets.map(begin), rooted, is_archived))
        });
        let (info, local, rooted, is_archived) =
            found.await.map_err(|error| claim(error, can_deny).in_slots(lanes))?;
        let (ahead, run) = match local {
            Some(begun) => begun,
            None => {
                let run = reads
                    .start_archived(info.block, 0, 1)
                    .await
                    .map_err(|it| it.in_slots(lanes))?;
                (after_archived(&run), run)
            }
        };
        let (run, reads) = (run.into_iter(), reads.clone());
        Ok(Self {
            lanes,
            info,
            rooted,
            is_archived,
            can_deny,
            reads,
            run,
            returned: 0,
            is_at_end: false,
            ahead,
        })
    }

    /// Opens a [lasting](super::lasting) block and reads all of it. Returns `None` for any other, or if anything goes wrong,
    /// since only the protocol can say what that means.
    pub(crate) async fn read_lasting(reads: &Reads, lanes: Lanes, id: BlockId) -> Option<Self> {
        let len = reads.lasting.len_of(id)?;
        if let Some((info, sets)) = reads.lasting.in_memory(id) {
            return Some(Self {
                lanes,
                info,
                rooted: false,
                is_archived: false,
                can_deny: false,
                reads: reads.clone(),
                run: sets.into_iter(),
                returned: 0,
                is_at_end: false,
                ahead: Ahead::Finished,
            });
        }
        (len <= SMALL_BLOCK_BYTES).then_some(())?;
        let reader = Self::open(reads, lanes, id.slot(), Some(id), Standing::ROOTED).await.ok()?;
        matches!(reader.ahead, Ahead::Finished).then_some(reader)
    }

    /// The block's name, its parent and its length.
    pub fn info(&self) -> BlockInfo {
        self.info.in_slots(self.lanes)
    }

    /// The block's lane.
    pub fn lane(&self) -> Lane {
        self.lanes.lane_of(self.info.block.slot)
    }

    /// Whether the block was on the rooted chain when it was opened.
    pub fn is_rooted(&self) -> bool {
        self.rooted
    }

    /// Whether any of the block had moved to the archive when it was opened.
    pub fn is_archived(&self) -> bool {
        self.is_archived
    }

    /// Whether the block's last part has been returned.
    pub fn is_at_end(&self) -> bool {
        self.is_at_end
    }

    /// The next part of the block, or `None` after the last. If the call is cancelled, no part is
    /// lost.
    ///
    /// # Errors
    /// [`Error::Damaged`] if a part is damaged on disk; the node then fetches the block again.
    /// [`Error::ArchiveDown`] if the part is in an archive that cannot be read now.
    /// [`Error::NotFound`] or [`Error::NotYetKnown`] if the block is pruned during the read, and
    /// [`Error::BeforeStart`] if it is forgotten. After
    /// an error, every later call returns the same error.
    pub async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        Ok(self.next_set().await?.map(|set| set.data().clone()))
    }

    async fn next_set(&mut self) -> Result<Option<Set>, Error> {
        let set = self.next_of(Amount::Run).await;
        self.start_read(Amount::Run);
        set
    }

    /// Like [`Self::next`], which keeps up to 2 MiB that it has read ahead. This is slower, and reads nothing ahead.
    pub async fn next_without_reading_ahead(&mut self) -> Result<Option<Bytes>, Error> {
        Ok(self.next_of(Amount::OneSet).await?.map(|set| set.data().clone()))
    }

    async fn next_of(&mut self, amount: Amount) -> Result<Option<Set>, Error> {
        loop {
            if let Some(set) = self.run.next() {
                self.returned += 1;
                self.is_at_end = set.header().last;
                return Ok(Some(set));
            }
            let read = match &mut self.ahead {
                Ahead::Idle(_) => {
                    self.start_read(amount);
                    continue;
                }
                Ahead::Local(reply) => reply.await,
                Ahead::Archived(reply) => reply.await.map(|run| (after_archived(&run), run)),
                Ahead::Finished => return Ok(None),
                Ahead::Failed(error) => return Err(error.clone().in_slots(self.lanes)),
            };
            let (ahead, run) = or_failed(read, self.can_deny);
            (self.run, self.ahead) = (run.into_iter(), ahead);
        }
    }

    /// Starts the read of the sets after `run`, unless that has been done.
    fn start_read(&mut self, amount: Amount) {
        let Ahead::Idle(sets) = &mut self.ahead else { return };
        self.ahead = match sets.take() {
            Some(sets) => Ahead::Local(self.reads.start(move |_| read_local(sets, amount))),
            None => {
                let most = if amount == Amount::Run { usize::MAX } else { 1 };
                let first = self.returned + self.run.len();
                Ahead::Archived(self.reads.start_archived(self.info.block, first, most))
            }
        };
    }

    /// Reads the whole block.
    ///
    /// # Panics
    /// If a part of it has been read already.
    pub async fn into_block(mut self) -> Result<Block, Error> {
        assert_eq!(self.returned, 0, "a part of the block has been read already");
        let mut sets = Vec::new();
        while let Some(set) = self.next_set().await? {
            sets.push(set);
        }
        Ok(Block { lanes: self.lanes, sets: sets.into() })
    }

    /// The [headers](Block::headers) of the parts that are left. It reads those, but keeps none.
    pub async fn into_headers(mut self) -> Result<Vec<u8>, Error> {
        let mut signed = Vec::new();
        while let Some(set) = self.next_set().await? {
            signed.extend(set.header().to_signed_bytes());
        }
        Ok(stored_headers(self.lanes, signed))
    }

    /// All the bytes that are left.
    pub async fn read_to_end(mut self) -> Result<Vec<u8>, Error> {
        let mut bytes = Vec::with_capacity(self.info.len as usize);
        while let Some(part) = self.next().await? {
            bytes.extend_from_slice(&part);
        }
        Ok(bytes)
    }
}

/// Turns "not held" into "not known yet", unless the protocol can rule the block out.
fn claim(error: Error, can_deny: bool) -> Error {
    match error {
        Error::NotFound(slot) if !can_deny => Error::NotYetKnown(slot),
        other => other,
    }
}

/// Opens the version of `slot` with this `id`, or else its rooted or only version. Also returns
/// whether that version is rooted. There are no sets if it has moved to the archive.
fn find(
    reader: &Reader,
    slot: Slot,
    id: Option<BlockId>,
    Standing { voided, signer, .. }: &Standing,
) -> Result<(BlockInfo, Option<BlockSets>, bool), Error> {
    // This is asked twice: a block that is absent below may be filled in just afterwards, or have just been forgotten.
    let start_after = || {
        let start = reader.start(reader.lanes().lane_of(slot));
        start.filter(|start| start.parent.is_some_and(|it| slot <= it.slot))
    };
    let later_start = start_after();
    let rooted = reader.rooted(slot)?.map(|info| info.block);
    let mut held = reader.blocks_at(slot)?;
    held.retain(|info| !voided.contains(&info.block));
    held.retain(|info| rooted == Some(info.block) || signer.is_none_or(|it| it == info.signer));
    if let Some(id) = id.or(rooted.map(|block| block.id)) {
        held.retain(|info| info.block.id == id);
    }
    // Any block before the start may be a loser, so it is returned only to a caller who names it.
    if let Some(start) =
        later_start.or_else(start_after).filter(|_| id.is_none() || held.is_empty())
    {
        return Err(Error::BeforeStart { slot, start: start.block });
    }
    match held[..] {
        [] => Err(Error::NotFound(slot)),
        [info] => Ok((info, if_local(reader.block_sets(info.block))?, rooted == Some(info.block))),
        _ => Err(Error::Ambiguous(slot, held.iter().map(|info| info.block.id).collect())),
    }
}

/// Reads the next of `sets`, and says what follows them.
fn read_local(mut sets: BlockSets, amount: Amount) -> Result<(Ahead, Vec<Set>), Error> {
    let run = match amount {
        Amount::Run => sets.next_run(),
        Amount::OneSet => sets.next().into_iter().collect(),
    };
    Ok(match if_local::<Vec<Set>>(run)? {
        Some(run) if is_last(&run) => (Ahead::Finished, run),
        Some(run) => (Ahead::Idle(Some(sets)), run),
        None => (Ahead::Idle(None), Vec::new()),
    })
}

fn or_failed(read: Result<(Ahead, Vec<Set>), Error>, can_deny: bool) -> (Ahead, Vec<Set>) {
    read.unwrap_or_else(|error| (Ahead::Failed(claim(error, can_deny)), Vec::new()))
}

fn is_last(run: &[Set]) -> bool {
    run.last().is_none_or(|set| set.header().last)
}

/// What follows a run from the archive.
fn after_archived(run: &[Set]) -> Ahead {
    if is_last(run) { Ahead::Finished } else { Ahead::Idle(None) }
}

/// Turns "moved to the archive" into `None`.
fn if_local<T>(read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match read {
        Err(StoreError::Archived(_)) => Ok(None),
        read => read.map(Some),
    }
}
