//! The records that forget blocks, and those that let their segments go.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_protocol::EpochSpec;
use kestrel_shred::Slot;

use crate::error::Result;
use crate::format::entry::{Key, Table};
use crate::format::epoch::StoredEpoch;
use crate::format::folder::Name;
use crate::format::forgotten::KeptFrom;
use crate::format::frame::Cursor;
use crate::format::record::Record;
use crate::read::reader::Reader;
use crate::read::replay::{Frames, ReadAhead};
use crate::write::runs::Sieve;

/// A read serves several small frames, and takes in little of a large one.
const RECORDS_AHEAD: usize = 32 << 10;

/// The records that forget each lane's slots before `before` and before its root. There are none if that is no news.
pub fn to_forget(reader: &Reader, before: Slot) -> Result<Vec<Record>> {
    let (lanes, old) = (reader.lanes(), reader.shared.state.lock().forgotten.clone());
    let mut new = old.clone();
    for root in reader.cut().into_iter().flatten() {
        let slot = before.min(root.slot);
        if slot > old.kept_from(root.slot) {
            let first = reader.lane_links_from(lanes.lane_of(root.slot), slot, 1)?.pop();
            let first =
                first.ok_or_else(|| reader.shared.folder.needs_recovery(Name::Checkpoint))?;
            new.raise(lanes, KeptFrom { slot, first: first.info });
        }
    }
    if new == old {
        return Ok(Vec::new());
    }
    // A rooted block has shown who led its slot, which a proof needs for ever.
    let mut records = Vec::new();
    for (slot, _) in
        reader.proofs().into_iter().filter(|it| new.has_slot(it.0) && !old.has_slot(it.0))
    {
        let signer = reader.rooted(slot)?.map(|info| Bytes::copy_from_slice(&info.signer.0));
        records.extend(signer.map(|it| Record::Entry(Table::Notes.key(slot, [0; 32]), it)));
    }
    records.push(Record::Forgotten(new));
    Ok(records)
}

/// What a segment says that is not forgotten. A recovery must find it in the log, whatever else is lost.
#[derive(Default)]
pub struct Remains {
    pub segment: u32,
    /// The slots of the blocks that it is about. It stays until they are forgotten.
    pub blocks: BTreeSet<Slot>,
    /// These are written to the log again.
    entries: BTreeSet<Key>,
    epochs: BTreeSet<Slot>,
    /// About how much of the segment they take, and its length.
    pub bytes: usize,
    len: usize,
}

impl Remains {
    pub fn read(reader: &Reader, sieve: &Sieve, segment: u32) -> Result<Self> {
        let (folder, mut remains) = (&reader.shared.folder, Self { segment, ..Self::default() });
        let (mut end, mut has_gap, mut is_sealed) = (Cursor::first_of(segment), false, false);
        let source = ReadAhead::by(folder, RECORDS_AHEAD);
        let mut frames = Frames::new(folder, &source, segment);
        while !is_sealed && let Some(frame) = frames.next().transpose()? {
            has_gap |= !frame.follows(end);
            (end, is_sealed) = (end.past(frame.shape), frame.seals());
            for record in &frame.records {
                let slot = record.block().map(|block| block.slot);
                remains.blocks.extend(slot.filter(|&it| !sieve.forgotten.has_slot(it)));
                match record {
                    Record::Entry(key, value)
                        if sieve.keeps(key) && remains.entries.insert(*key) =>
                    {
                        remains.bytes += 2 * (size_of_val(key) + value.len())
                    }
                    Record::Epoch(epoch) => remains.add_epoch(reader, epoch),
                    _ => {}
                }
            }
        }
        remains.len = end.at.offset as usize;
        // The lost records may have been of any proof or epoch.
        if has_gap || !is_sealed {
            let keys = |(slot, signer): (_, kestrel_shred::PublicKey)| {
                [Table::Proofs.key(slot, signer.0), Table::Notes.key(slot, [0; 32])]
            };
            remains.entries.extend(reader.proofs().into_iter().flat_map(keys));
            remains.epochs.extend(reader.shared.state.lock().epochs.keys());
        }
        Ok(remains)
    }

    /// An epoch that a recovery has repeated has no pages of its own.
    fn add_epoch(&mut self, reader: &Reader, epoch: &StoredEpoch) {
        let state = reader.shared.state.lock();
        let kept = state.epochs.get(&epoch.first_slot);
        if kept.is_some_and(|kept| kept.pages == epoch.pages || epoch.pages.len == 0) {
            self.epochs.insert(epoch.first_slot);
            self.bytes += epoch.pages.len as usize;
        }
    }

    /// Whether over half of the segment would have to be written again. If such segments went, those that took their
    /// place would go next, without end.
    pub fn is_most_of_segment(&self) -> bool {
        2 * self.bytes > self.len
    }
}

/// The epochs and the records after which the log needs none of these segments. Hold the writer until they are
/// durable, since they repeat the present state.
pub fn to_remove(reader: &Reader, all: &[&Remains]) -> Result<(Vec<Arc<EpochSpec>>, Vec<Record>)> {
    let mut records = Vec::new();
    for &key in BTreeSet::from_iter(all.iter().flat_map(|it| &it.entries)) {
        records.extend(reader.value(key)?.map(|value| Record::Entry(key, value)));
    }
    let state = reader.shared.state.lock();
    let mut forgotten = state.forgotten.clone();
    forgotten.add_segments(all.iter().map(|it| (it.segment, it.segment)));
    records.extend([
        Record::Led(state.led.clone()),
        Record::Instructions(state.instructions.clone()),
        Record::ForgetEpochs(state.epochs_kept_from),
        Record::Forgotten(forgotten),
    ]);
    let epochs = BTreeSet::from_iter(all.iter().flat_map(|it| &it.epochs)).into_iter();
    Ok((epochs.filter_map(|slot| state.epochs.get(slot)?.spec.clone()).collect(), records))
}
