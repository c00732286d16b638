//! What a node keeps of a set in order to prove later that its signer signed another version too.

use crate::coding::Shape;
use crate::header::SignedHeader;
use crate::malformed::Malformed;
use crate::shred::Shred;

/// The first byte of an encoded witness.
const HEADER: u8 = 1;
const SHRED: u8 = 2;

/// Where a shred's encoding gives the numbers of data and recovery shreds, which fix its length.
const SHAPE_AT: usize = 18;

/// A set's signed header, alone or as part of a whole shred.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "most witnesses are headers")]
pub enum Witness {
    /// The header is enough to find a conflict.
    Header(SignedHeader),
    /// A proof also takes one whole shred of each version.
    Shred(Shred),
}

impl Witness {
    /// The set's header.
    pub fn header(&self) -> &SignedHeader {
        match self {
            Self::Header(header) => header,
            Self::Shred(shred) => shred.signed_header(),
        }
    }

    /// The whole shred, if this is one.
    pub fn shred(&self) -> Option<&Shred> {
        match self {
            Self::Header(_) => None,
            Self::Shred(shred) => Some(shred),
        }
    }

    /// The encoding for a store. It leaves out the zeros that end a shred, so a small block's is small too.
    pub fn to_bytes(&self) -> Vec<u8> {
        match self {
            Self::Header(header) => [&[HEADER], header.to_signed_bytes().as_slice()].concat(),
            Self::Shred(shred) => {
                let bytes = shred.as_bytes();
                let zeros = bytes.iter().rev().take_while(|&&byte| byte == 0).count();
                [&[SHRED], &bytes[..bytes.len() - zeros]].concat()
            }
        }
    }

    /// Reads a witness. Its signature is not checked.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        match bytes.split_first().ok_or(Malformed)? {
            (&HEADER, header) => {
                let header = header.try_into().or(Err(Malformed))?;
                SignedHeader::from_signed_bytes(header).map(Self::Header)
            }
            (&SHRED, start) => {
                let shape = start.get(SHAPE_AT..SHAPE_AT + 2).ok_or(Malformed)?;
                let shape = Shape::new(shape[0].into(), shape[1].into()).ok_or(Malformed)?;
                let mut shred = start.to_vec();
                shred.resize(Shred::len_in_set_of(shape.total()).max(start.len()), 0);
                Shred::parse(&shred).map(Self::Shred)
            }
            _ => Err(Malformed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, CodingRule, SecretKey, Shredder, Slot};

    #[test]
    fn a_witness_of_a_small_block_is_small_and_reads_back() {
        let (cluster, key) = (ClusterId([1; 32]), SecretKey::from_seed([2; 32]));
        for len in [0, 100, 20_000] {
            let rule = CodingRule::default();
            let set =
                Shredder::new(cluster, key.clone(), rule, Slot(7), None).next_set(&vec![9; len]);
            let shreds = set.header().shape.indices().map(|index| Shred::from(set.shred(index)));
            for shred in shreds {
                for witness in [Witness::Header(*shred.signed_header()), Witness::Shred(shred)] {
                    let bytes = witness.to_bytes();
                    assert!(bytes.len() < 400 + len, "{} bytes for {len}", bytes.len());
                    assert_eq!(Witness::from_bytes(&bytes), Ok(witness));
                    assert_eq!(Witness::from_bytes(&bytes[..10]), Err(Malformed));
                }
            }
        }
    }
}
