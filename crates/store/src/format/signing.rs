//! What keeps a node from signing a slot twice: the slots that it has led, and its signing floor.
//!
//! An old copy of this record is worse than none, so a state file that was damaged must not be
//! mistaken for one whose last save was torn. The record therefore fits in one sector, which a
//! power cut leaves either old or new. A file in which it cannot be read has been damaged.

use bytes::{Buf, BufMut};
use kestrel_protocol::LedSlots;
use kestrel_shred::Slot;

use crate::io::page::{SECTOR, Salt};

const _: () = assert!(8 + 9 + 1 + 16 * LedSlots::MAX_RANGES + 4 <= SECTOR);

#[derive(Clone, Debug, Default)]
pub struct Signing {
    /// Rises with every save. The highest in either state file is the latest.
    pub sequence: u64,
    pub floor: Option<Slot>,
    pub led: LedSlots,
}

impl Signing {
    pub fn encode(&self, salt: Salt) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(SECTOR);
        bytes.put_u64_le(self.sequence);
        put_optional_slot(&mut bytes, self.floor);
        bytes.put_u8(self.led.ranges().len() as u8);
        for range in self.led.ranges() {
            bytes.put_u64_le(range.start().0);
            bytes.put_u64_le(range.end().0);
        }
        salt.seal(bytes, SECTOR)
    }

    pub fn decode(salt: Salt, sector: &[u8]) -> Option<Self> {
        let mut bytes = salt.unseal(sector)?;
        let sequence = bytes.try_get_u64_le().ok()?;
        let floor = get_optional_slot(&mut bytes)?;
        let led = (0..bytes.try_get_u8().ok()?)
            .map(|_| Some(Slot(bytes.try_get_u64_le().ok()?)..=Slot(bytes.try_get_u64_le().ok()?)))
            .collect::<Option<_>>()
            .and_then(LedSlots::from_ranges)?;
        Some(Self { sequence, floor, led })
    }
}

/// A client may name any number as a slot, so none of them can stand for `None`.
pub fn put_optional_slot(bytes: &mut Vec<u8>, slot: Option<Slot>) {
    bytes.put_u8(slot.is_some().into());
    bytes.put_u64_le(slot.unwrap_or_default().0);
}

/// Reads what [`put_optional_slot`] wrote. `None` if the bytes end too soon.
pub fn get_optional_slot(bytes: &mut &[u8]) -> Option<Option<Slot>> {
    let (is_some, slot) = (bytes.try_get_u8().ok()? == 1, bytes.try_get_u64_le().ok()?);
    Some(is_some.then_some(Slot(slot)))
}
