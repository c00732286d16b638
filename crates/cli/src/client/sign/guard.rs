//! The signer's own guard against equivocation, which trusts nothing that the node says.
//!
//! It signs each slot's sets only as one chain in one lane, from set 0 on, so no two of them can conflict. It
//! remembers its latest slots in memory, and only the highest on disk. Whatever it has forgotten, it
//! refuses.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use kestrel_shred::{ClusterId, Header, Lanes, PublicKey, SignRequest, Slot};

use super::records::Records;

/// A node may be publishing several slots at once, and need not begin them in order.
const REMEMBERED_SLOTS: usize = 256;

pub(super) struct Guard {
    cluster: ClusterId,
    lanes: Lanes,
    key: PublicKey,
    pub(super) records: Records,
    /// The slots up to this one may have been signed, and are not in `latest`.
    forgotten: Option<Slot>,
    /// The latest header signed in each slot since.
    latest: BTreeMap<Slot, Header>,
}

impl Guard {
    pub(super) fn new(records: Records, cluster: ClusterId, lanes: Lanes, key: PublicKey) -> Self {
        Self { cluster, lanes, key, forgotten: records.highest(), records, latest: BTreeMap::new() }
    }

    /// Counts `request` as signed, on disk if need be, or says why it must not be signed.
    pub(super) fn admit(&mut self, request: &SignRequest) -> Result<()> {
        let SignRequest { cluster, header } = *request;
        let (slot, number) = (self.lanes.slot_of(header.slot), header.number);
        ensure!(cluster == self.cluster, "the request is for another cluster, {cluster}");
        ensure!(header.signer == self.key, "the request is for another key, {}", header.signer);
        self.check_not_forgotten(slot)?;
        let continues = |latest: &Header| {
            latest.slot == header.slot
                && number.checked_sub(1) == Some(latest.number)
                && latest.conflict(&header).is_none()
        };
        ensure!(
            self.latest.get(&slot).map_or(number == 0, continues),
            "set {number} does not continue what has been signed of slot {slot}"
        );
        if number == 0 {
            self.forgotten = self.forgotten.max(self.records.claim(slot)?);
            self.check_not_forgotten(slot)?;
        }
        self.latest.insert(slot, header);
        if self.latest.len() > REMEMBERED_SLOTS {
            self.forgotten = self.forgotten.max(self.latest.pop_first().map(|(slot, _)| slot));
        }
        Ok(())
    }

    fn check_not_forgotten(&self, slot: Slot) -> Result<()> {
        ensure!(Some(slot) > self.forgotten, "slot {slot} may have been signed already");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use kestrel_shred::{CodingRule, UnsignedShredder};
    use tempfile::TempDir;

    use super::super::records::note_new_key;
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

    fn folder_with_a_new_key() -> TempDir {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("key"), "").unwrap();
        note_new_key(&folder.path().join("key"), KEY).unwrap();
        folder
    }

    fn open(folder: &TempDir) -> Result<Guard> {
        open_with(folder, "key", "record")
    }

    fn open_with(folder: &TempDir, key: &str, record: &str) -> Result<Guard> {
        let [key, record] = [key, record].map(|name| folder.path().join(name));
        Ok(Guard::new(Records::open(&key, KEY, &record, CLUSTER)?, CLUSTER, Lanes::ONE, KEY))
    }

    #[test]
    fn slots_may_interleave_but_each_is_signed_as_one_chain() {
        let folder = folder_with_a_new_key();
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
    fn only_one_lane_of_a_slot_is_signed_and_the_record_counts_slots() {
        let folder = folder_with_a_new_key();
        let open = || Guard { lanes: Lanes::new(4).unwrap(), ..open(&folder).unwrap() };
        let mut guard = open();
        guard.admit(&block(9, 1)[0]).unwrap();
        assert!(block(10, 1).iter().all(|other_lane| guard.admit(other_lane).is_err()));
        assert_eq!(guard.records.highest(), Some(Slot(2)));
        drop(guard);
        assert_eq!([11, 12].map(|place| open().admit(&block(place, 1)[0]).is_ok()), [false, true]);
    }

    #[test]
    fn a_slot_that_has_been_forgotten_is_refused_also_after_a_restart() {
        let folder = folder_with_a_new_key();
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
        let folder = folder_with_a_new_key();
        let (mut guard, request) = (open(&folder).unwrap(), block(1, 1)[0]);
        assert!(guard.admit(&SignRequest { cluster: ClusterId([9; 32]), ..request }).is_err());
        let header = Header { signer: PublicKey([9; 32]), ..request.header };
        assert!(guard.admit(&SignRequest { header, ..request }).is_err());
    }

    #[test]
    fn a_lost_record_is_made_again_from_the_shared_one_and_that_only_on_the_operators_word() {
        let folder = folder_with_a_new_key();
        open(&folder).unwrap().admit(&block(7, 1)[0]).unwrap();
        for lost in ["record".into(), format!("key.slots/{KEY}/{CLUSTER}"), "record".into()] {
            let path = folder.path().join(&lost);
            fs::remove_file(&path).unwrap();
            if lost != "record" {
                assert!(open(&folder).is_err());
                fs::write(path, "none\n").unwrap();
            }
            assert!(open(&folder).unwrap().admit(&block(7, 2)[0]).is_err());
        }
        open(&folder).unwrap().admit(&block(8, 1)[0]).unwrap();
    }

    #[test]
    fn two_signers_of_one_key_file_never_both_sign_a_slot() {
        let folder = folder_with_a_new_key();
        std::os::unix::fs::symlink("key", folder.path().join("link")).unwrap();
        let mut guards = [open(&folder).unwrap(), open_with(&folder, "link", "other").unwrap()];
        let mut signers = BTreeMap::new();
        let turns =
            [(0, 5), (1, 5), (1, 8), (0, 7), (1, 7), (0, 8), (0, 9), (1, 9), (1, 6), (0, 6)];
        for (signer, slot) in turns {
            if guards[signer].admit(&block(slot, signer as u8)[0]).is_ok() {
                assert_eq!(signers.insert(slot, signer), None, "slot {slot}");
            }
        }
        assert_eq!(signers, BTreeMap::from([(5, 0), (7, 1), (8, 1), (9, 0)]));
    }

    #[test]
    fn no_slot_is_begun_while_the_shared_record_is_garbled() {
        let folder = folder_with_a_new_key();
        let mut guard = open(&folder).unwrap();
        guard.admit(&block(20, 1)[0]).unwrap();
        fs::write(folder.path().join(format!("key.slots/{KEY}/{CLUSTER}")), "").unwrap();
        assert!(guard.admit(&block(21, 1)[0]).is_err());
    }

    #[test]
    fn no_slot_is_begun_while_the_record_is_not_where_the_next_start_would_look() {
        let folder = folder_with_a_new_key();
        let mut guard = open(&folder).unwrap();
        let [path, away] = ["record", "away"].map(|name| folder.path().join(name));
        fs::rename(&path, &away).and_then(|()| fs::copy(&away, &path)).unwrap();
        assert!(guard.admit(&block(1, 1)[0]).is_err());
        fs::rename(&away, &path).unwrap();
        guard.admit(&block(2, 1)[0]).unwrap();
    }
}
