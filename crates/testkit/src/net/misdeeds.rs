//! What hostile members do in the tests of more than one layer.

use std::ops::Range;

use kestrel_protocol::Validator;
use kestrel_shred::PublicKey;

use crate::net::traffic::wave_shred;
use crate::net::{Net, file, key, validator};

/// Three layers, and no repair to hide behind.
pub fn unaided(stakes: impl IntoIterator<Item = u64>) -> Net {
    let mut file = file(stakes);
    (file.protocol.fanout, file.protocol.repair) = (8, false);
    Net::new(file)
}

pub fn withhold(net: &mut Net, withholders: Range<usize>) {
    net.meddler = Box::new(move |from, _, body| {
        (!withholders.contains(&from) || wave_shred(&body).is_none()).then_some(body)
    });
}

/// Entries whose keys are usable, and start with the same 8 bytes as that of `node`.
pub fn namesakes(node: usize, stake: u64) -> impl Iterator<Item = Validator> {
    let genuine = key(node).public();
    let keys = (0..=u16::MAX).map(move |number| {
        let mut bytes = genuine.0;
        bytes[8..10].copy_from_slice(&number.to_le_bytes());
        PublicKey(bytes)
    });
    let keys = keys.filter(move |key| key.is_usable() && *key != genuine);
    keys.zip(100..).map(move |(key, n)| Validator { key, ..validator(n, stake) })
}
