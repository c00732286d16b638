//! The node's client. It follows the events and moves the root, as a ledger would, and reads every block back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use kestrel_api::client::Event;
use kestrel_api::{Client, Status};
use kestrel_protocol::Time;
use kestrel_shred::{BlockId, Lanes, Slot};
use tokio::sync::{Mutex, mpsc, watch};

use super::accounts::Accounts;
use super::stage::now;
use super::waits::Histogram;

/// The number of slots by which the root trails the tip.
pub(super) const ROOT_LAG: usize = 4;

/// The blocks that are complete and have yet to be read, each with the hash that its bytes must have, and since when.
pub(super) type Unread = (BlockId, blake3::Hash, Time);

/// How far the client has got.
#[derive(Default)]
pub(super) struct Progress {
    pub completed: AtomicUsize,
    /// The blocks that have been asked for and answered, and those of them that had the right bytes.
    pub read: AtomicUsize,
    pub right: AtomicUsize,
    /// From `Complete` to the last byte.
    pub waits: std::sync::Mutex<Histogram>,
    /// What became of the first block that was not read back right.
    pub first_failure: OnceLock<String>,
}

impl Progress {
    fn note_read(&self, got: Result<blake3::Hash, Status>, (id, expected, since): Unread) {
        let failure = match got {
            Ok(hash) => (hash != expected).then(|| "other bytes".to_owned()),
            Err(status) => Some(status.to_string()),
        };
        let wait = now() - since;
        self.waits.lock().expect("no panics").extend([wait]);
        match failure {
            Some(why) => {
                _ = self
                    .first_failure
                    .set(format!("place {}, {wait:.1?} after Complete: {why}", id.slot()))
            }
            None => _ = self.right.fetch_add(1, Relaxed),
        }
        self.read.fetch_add(1, Relaxed);
    }

    /// How many blocks are complete and have yet to be read.
    pub fn unread(&self) -> usize {
        self.completed.load(Relaxed).saturating_sub(self.read.load(Relaxed))
    }
}

/// Notes when each block is complete, queues it to be read, and keeps the root [`ROOT_LAG`] slots behind.
pub(super) async fn follow(
    client: Client,
    lanes: Lanes,
    (accounts, progress): (Arc<Accounts>, Arc<Progress>),
    unread: mpsc::UnboundedSender<Unread>,
) -> Result<(), Status> {
    let mut events = client.subscribe(Some(Slot(0))).await?;
    let (cuts, latest_cut) = watch::channel(Vec::new());
    tokio::spawn(set_roots(client, latest_cut));
    let mut unrooted = BTreeMap::<Slot, Vec<Option<BlockId>>>::new();
    loop {
        let Event::Complete { info, .. } = events.next().await?.event else { continue };
        let id = info.block.id;
        let Some(hash) = accounts.note_complete(id, now()) else { continue };
        progress.completed.fetch_add(1, Relaxed);
        // The queue is closed only once the trial is over.
        let _ = unread.send((id, hash, now()));
        let cut = unrooted.entry(info.block.slot).or_insert_with(|| vec![None; lanes.count()]);
        cut[usize::from(lanes.lane_of_block(id).0)] = Some(id);
        while unrooted.len() > ROOT_LAG
            && let Some(cut) = unrooted.first_entry().filter(|it| !it.get().contains(&None))
        {
            cuts.send_replace(cut.remove());
        }
    }
}

async fn set_roots(client: Client, mut cuts: watch::Receiver<Vec<Option<BlockId>>>) {
    while cuts.changed().await.is_ok() {
        let cut = cuts.borrow_and_update().clone();
        // A cut that is refused has been overtaken by a later one.
        let _ = client.set_cut(&cut).await;
    }
}

/// Reads the queued blocks one after another, and checks their bytes.
pub(super) async fn read(
    client: Client,
    unread: Arc<Mutex<mpsc::UnboundedReceiver<Unread>>>,
    progress: Arc<Progress>,
) {
    loop {
        let Some(block) = unread.lock().await.recv().await else { return };
        progress.note_read(hash_of(&client, block.0).await, block);
    }
}

async fn hash_of(client: &Client, id: BlockId) -> Result<blake3::Hash, Status> {
    let (mut reader, mut hasher) = (client.block_by_id(id).await?, blake3::Hasher::new());
    while let Some(bytes) = reader.next().await? {
        hasher.update(&bytes);
    }
    Ok(hasher.finalize())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_right_only_if_its_own_bytes_are_read_back() {
        let [block, other] = [b"block", b"other"].map(|it| blake3::hash(it));
        for (got, right) in [(Ok(block), 1), (Ok(other), 0), (Err(Status::data_loss("")), 0)] {
            let progress = Progress::default();
            progress.note_read(got, (BlockId([0; 32]), block, now()));
            assert_eq!(progress.first_failure.get().is_none(), right == 1);
            assert_eq!([progress.read.into_inner(), progress.right.into_inner()], [1, right]);
        }
    }
}
