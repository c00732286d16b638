//! The signer's own guard against equivocation, which trusts nothing that the node says.
//!
//! It signs each slot's sets only as one chain, from set 0 on, so no two of them can conflict. It
//! remembers its latest slots in memory, and only the highest on disk. Whatever it has forgotten, it
//! refuses.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kestrel_shred::{ClusterId, Header, PublicKey, SignRequest, Slot};

/// A node may be publishing several slots at once, and need not begin them in order.
const REMEMBERED_SLOTS: usize = 256;

pub(super) struct Guard {
    cluster: ClusterId,
    key: PublicKey,
    /// Holds the highest slot signed, as a line of digits.
    record: File,
    /// The slots up to this one may have been signed, and are not in `latest`.
    forgotten: Option<Slot>,
    /// The latest header signed in each slot since.
    latest: BTreeMap<Slot, Header>,
}

impl Guard {
    /// Opens or makes the record at `path`, and locks it against other signers.
    pub(super) fn open(path: &Path, cluster: ClusterId, key: PublicKey) -> Result<Self> {
        let mut record =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        record.try_lock().context("another signer is using this record")?;
        File::open(path.canonicalize()?.with_file_name(""))?.sync_all()?;
        let mut text = String::new();
        record.read_to_string(&mut text)?;
        let highest = (!text.is_empty()).then(|| text.trim().parse().map(Slot));
        let forgotten = highest.transpose().context("a record holds the number of one slot")?;
        Ok(Self { cluster, key, record, forgotten, latest: BTreeMap::new() })
    }

    /// Counts `request` as signed, on disk if need be, or says why it must not be signed.
    pub(super) fn admit(&mut self, request: &SignRequest) -> Result<()> {
        let SignRequest { cluster, header } = *request;
        let Header { slot, number, .. } = header;
        ensure!(cluster == self.cluster, "the request is for another cluster, {cluster}");
        ensure!(header.signer == self.key, "the request is for another key, {}", header.signer);
        ensure!(Some(slot) > self.forgotten, "slot {slot} may have been signed already");
        let continues = |latest: &Header| {
            number.checked_sub(1) == Some(latest.number) && latest.conflict(&header).is_none()
        };
        ensure!(
            self.latest.get(&slot).map_or(number == 0, continues),
            "set {number} does not continue what has been signed of slot {slot}"
        );
        if self.latest.range(slot..).next().is_none() {
            self.record_highest(slot).context("cannot write the record")?;
        }
        self.latest.insert(slot, header);
        if self.latest.len() > REMEMBERED_SLOTS {
            self.forgotten = self.latest.pop_first().map(|(slot, _)| slot);
        }
        Ok(())
    }

    /// The line always has the same length and lies in one sector, so it is written all or nothing.
    fn record_highest(&self, slot: Slot) -> std::io::Result<()> {
        self.record.write_all_at(format!("{:<20}\n", slot.0).as_bytes(), 0)?;
        self.record.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::{CodingRule, UnsignedShredder};

    use super::*;

    const CLUSTER: ClusterId = ClusterId([1; 32]);
    const KEY: PublicKey = PublicKey([2; 32]);

    /// The requests for a block of three sets, whose bytes are all `fill`.
    fn block(slot: u64, fill: u8) -> [SignRequest; 3] {
        let rule = CodingRule::new(1, 1).unwrap();
        let mut shredder = UnsignedShredder::new(KEY, rule, Slot(slot), None);
        [rule.set_bytes(), rule.set_bytes(), 1].map(|len| SignRequest {
            cluster: CLUSTER,
            header: *shredder.next_set(&vec![fill; len]).header(),
        })
    }

    fn open(folder: &tempfile::TempDir) -> Result<Guard> {
        Guard::open(&folder.path().join("record"), CLUSTER, KEY)
    }

    #[test]
    fn slots_may_interleave_but_each_is_signed_as_one_chain() {
        let folder = tempfile::tempdir().unwrap();
        let mut guard = open(&folder).unwrap();
        assert!(guard.admit(&block(7, 1)[1]).is_err());
        for number in 0..3 {
            for slot in [7, 6] {
                guard.admit(&block(slot, 1)[number]).unwrap();
                assert!(block(slot, 2).iter().all(|other| guard.admit(other).is_err()));
            }
        }
    }

    #[test]
    fn a_slot_that_has_been_forgotten_is_refused_also_after_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let mut guard = open(&folder).unwrap();
        for slot in (0..=REMEMBERED_SLOTS as u64).rev() {
            guard.admit(&block(slot, 1)[0]).unwrap();
        }
        assert!(guard.admit(&block(0, 2)[0]).is_err());
        assert!(open(&folder).is_err(), "the record is locked");
        drop(guard);
        let mut guard = open(&folder).unwrap();
        assert!(guard.admit(&block(REMEMBERED_SLOTS as u64, 2)[0]).is_err());
        guard.admit(&block(REMEMBERED_SLOTS as u64 + 1, 2)[0]).unwrap();
    }

    #[test]
    fn nothing_is_signed_for_another_cluster_or_key() {
        let folder = tempfile::tempdir().unwrap();
        let (mut guard, request) = (open(&folder).unwrap(), block(1, 1)[0]);
        assert!(guard.admit(&SignRequest { cluster: ClusterId([9; 32]), ..request }).is_err());
        let header = Header { signer: PublicKey([9; 32]), ..request.header };
        assert!(guard.admit(&SignRequest { header, ..request }).is_err());
    }
}
