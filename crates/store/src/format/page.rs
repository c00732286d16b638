//! A page that proves itself. Everything but the bytes of blocks is kept in such pages, each of
//! them twice.
//!
//! A page begins with a MAC, whose key is secret and belongs to one file. So no page of another
//! file can pass for one.

use std::fmt;

use crc_fast::CrcAlgorithm;

use crate::format::codec::fields;
use crate::io::buffer::PAGE;

const MAC: usize = 16;

/// The most bytes in a page, after its MAC and their length.
pub const PAYLOAD: usize = PAGE - MAC - 2;

/// The CRC-32C of some bytes.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct PageKey(pub [u8; 32]);
fields!(PageKey: 0);

impl PageKey {
    /// The key of one file. It tells nothing of this key, or of another file's.
    pub fn derive(&self, name: &str) -> Self {
        Self(blake3::keyed_hash(&self.0, name.as_bytes()).into())
    }

    pub fn seal(&self, payload: &[u8]) -> [u8; PAGE] {
        let mut page = [0; PAGE];
        let (mac, body) = page.split_at_mut(MAC);
        body[..2].copy_from_slice(&(payload.len() as u16).to_le_bytes());
        body[2..][..payload.len()].copy_from_slice(payload);
        mac.copy_from_slice(&blake3::keyed_hash(&self.0, body).as_bytes()[..MAC]);
        page
    }

    /// The payload of a page that this key has sealed. No payload is empty.
    pub fn open<'a>(&self, page: &'a [u8]) -> Option<&'a [u8]> {
        let (mac, body) = page.split_at_checked(MAC)?;
        let (len, rest) = body.split_first_chunk()?;
        let payload = rest.get(..u16::from_le_bytes(*len).into()).filter(|it| !it.is_empty())?;
        (blake3::keyed_hash(&self.0, body).as_bytes()[..MAC] == *mac).then_some(payload)
    }
}

impl fmt::Debug for PageKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PageKey")
    }
}
