//! The file that says what a folder is. Its envelope is the same in every format, so that any
//! version of the program can name the format of any folder.

use kestrel_shred::{ClusterId, Lanes};
use serde::{Deserialize, Serialize};

use crate::error::{Error, FORMAT, Result};
use crate::format::page::{PageKey, checksum};
use crate::io::buffer::PAGE;

/// The oldest format that `kestrel migrate` reads.
const OLDEST_FORMAT: u32 = 4;

const TRAILER: usize = 12;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Identity {
    pub format: u32,
    pub cluster: ClusterId,
    #[serde(default, skip_serializing_if = "Lanes::is_one")]
    pub lanes: Lanes,
    /// The key of every other file is derived from this one.
    pub secret: PageKey,
}

#[derive(Deserialize)]
struct Version {
    format: u32,
}

impl Identity {
    /// One of the file's two equal pages.
    pub fn page(&self) -> Vec<u8> {
        let mut page = serde_json::to_vec(self).expect("an identity is plain data");
        let trailer = trailer(&page);
        page.resize(PAGE - TRAILER, 0);
        [page, trailer].concat()
    }

    /// `None` if the page is damaged, and an error if it is of another format.
    pub fn from_page(page: &[u8]) -> Option<Result<Self>> {
        let (body, found) = page.split_last_chunk::<TRAILER>()?;
        let json = body.get(..u32::from_le_bytes(*found.first_chunk()?) as usize);
        let json = json.filter(|json| trailer(json) == found)?;
        Some(match serde_json::from_slice::<Version>(json).ok()?.format {
            FORMAT => Ok(serde_json::from_slice(json).ok()?),
            format @ OLDEST_FORMAT..FORMAT => Err(Error::OldFormat(format)),
            format => Err(Error::UnknownFormat(format)),
        })
    }
}

fn trailer(json: &[u8]) -> Vec<u8> {
    let len = (json.len() as u32).to_le_bytes();
    let sum = |bytes: &[u8]| checksum(&[&[0; 8], bytes].concat()).to_le_bytes();
    [len, sum(json), sum(&len)].concat()
}
