//! How the disk threads tell the packet thread what they have done.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::{Answer, Write};
use kestrel_shred::{BlockRef, PublicKey, Slot};
use kestrel_store::{Reader, Rechecker};

/// What a disk thread reports to the packet thread.
pub(crate) enum DiskResult {
    /// A batch of writes has been applied. There is one result for each write, in order.
    Written { writes: Vec<Write>, results: Vec<Result<(), kestrel_store::Error>>, took: Duration },
    /// A peer's query has been answered.
    Answered(Answer),
    /// The scrub has checked this many more bytes.
    Scrubbed { bytes: u64 },
    /// A read has found a block damaged.
    Damaged(BlockRef),
    /// Such a block has been read whole after all.
    Sound(BlockRef),
    /// A read has found the proof of this slot and signer damaged.
    DamagedProof(Slot, PublicKey),
    /// What the blocks that do not connect may take from now on; `None` while the archive makes room.
    RoomForOrphans(Option<u64>),
    /// What the blocks that are fetched at once may take from now on.
    RoomAhead(u64),
    /// A thread has ended, perhaps by a panic. The node cannot go on without it.
    ThreadEnded,
}

/// One disk thread's way to the packet thread. Dropping it reports [`DiskResult::ThreadEnded`].
pub(crate) struct Reporter(pub(crate) Arc<dyn Fn(DiskResult) + Send + Sync>);

impl Reporter {
    pub(super) fn report(&self, result: DiskResult) {
        (self.0)(result);
    }

    pub(super) fn recheck(&self, rechecker: &mut Rechecker) {
        if let Some(block) = rechecker.step() {
            self.report(DiskResult::Sound(block));
        }
    }

    pub(super) fn report_damage(&self, reader: &Reader) {
        for block in reader.take_damaged() {
            tracing::warn!(block = %reader.lanes().show_block(block), "a stored block is damaged; fetching it again");
            self.report(DiskResult::Damaged(block));
        }
        for (slot, signer) in reader.take_damaged_proofs() {
            tracing::warn!(slot = %reader.lanes().show(slot), "a stored proof is damaged; fetching it again");
            self.report(DiskResult::DamagedProof(slot, signer));
        }
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        self.report(DiskResult::ThreadEnded);
    }
}
