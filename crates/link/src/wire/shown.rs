//! The message that carries signed headers, so that versions meet and proofs travel (E4).

use std::hash::Hasher;

use bytes::{Buf, BufMut};
use kestrel_shred::{SetId, SignedHeader, Slot};
use siphasher::sip::SipHasher24;

use crate::cluster::auth::Authenticator;
use crate::cluster::epoch::ValidatorIndex;
use crate::wire::fields::{number, put_number};
use crate::wire::packet::WIRE_VERSION;

/// The most headers that fit one [`Shown::Headers`].
pub const SHOWN_PER_MESSAGE: usize = 7;

/// The most places that one message names. With their fingerprints they fit the narrowest path, however far apart they are.
pub const PLACES_PER_MESSAGE: usize = 80;

/// Stands for a set between two nodes. It is made with their key, so no leader can make two versions that share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint(pub u32);

impl Fingerprint {
    /// Makes the fingerprints that this node and `peer` use.
    pub fn for_peer(auth: &Authenticator, peer: ValidatorIndex) -> impl Fn(SetId) -> Self + use<> {
        let key = auth.sealer(peer).key;
        move |set| {
            let mut mac = SipHasher24::new_with_key(key.expose());
            mac.write(&set.0);
            mac.write(&[WIRE_VERSION, super::message::SHOWN]);
            Self(mac.finish() as u32)
        }
    }
}

/// What one node shows another. Places come in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Shown {
    /// I have these sets. If you have one that conflicts, send me your half of the proof.
    Headers(Vec<SignedHeader>),
    /// This header and my next shred of this set are half of a proof.
    Half(Box<SignedHeader>, SetId),
    /// You have shown me this set, which ends a block that I lack. Send me a shred of it.
    Lacking(SetId),
    /// I have completed the blocks that end in these sets.
    Fingerprints(Vec<(Slot, Fingerprint)>),
    /// I have no set with your fingerprint in these places. Send me its header.
    AskHeaders(Vec<Slot>),
    /// The same, for a shred of it.
    AskShreds(Vec<Slot>),
}

const HEADERS: u64 = 0;
const HALF: u64 = 1;
const LACKING: u64 = 2;
const FINGERPRINTS: u64 = 3;
const ASK_HEADERS: u64 = 4;
const ASK_SHREDS: u64 = 5;

impl Shown {
    /// The word that follows the message's type.
    pub(crate) fn word(&self) -> u64 {
        match self {
            Self::Headers(_) => HEADERS,
            Self::Half(..) => HALF,
            Self::Lacking(_) => LACKING,
            Self::Fingerprints(_) => FINGERPRINTS,
            Self::AskHeaders(_) => ASK_HEADERS,
            Self::AskShreds(_) => ASK_SHREDS,
        }
    }

    /// Whether the bytes that follow a message's type are those of a list of places.
    pub(crate) fn lists_places(mut bytes: &[u8]) -> bool {
        matches!(bytes.try_get_u64_le(), Ok(FINGERPRINTS | ASK_HEADERS | ASK_SHREDS))
    }

    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        let mut before = Slot(0);
        let mut put_place = |out: &mut Vec<u8>, place: Slot| {
            put_number(out, (place.0 - std::mem::replace(&mut before, place).0).into());
        };
        match self {
            Self::Headers(headers) => {
                out.extend(headers.iter().flat_map(SignedHeader::to_signed_bytes))
            }
            Self::Half(header, set) => out.extend(header.to_signed_bytes().iter().chain(&set.0)),
            Self::Lacking(set) => out.put_slice(&set.0),
            Self::Fingerprints(prints) => prints.iter().for_each(|&(place, print)| {
                put_place(out, place);
                out.put_u32_le(print.0);
            }),
            Self::AskHeaders(places) | Self::AskShreds(places) => {
                places.iter().for_each(|&place| put_place(out, place))
            }
        }
    }

    pub(crate) fn read(word: u64, bytes: &[u8]) -> Option<Self> {
        let header = |bytes| SignedHeader::from_signed_bytes(bytes).ok();
        match (word, bytes.as_chunks()) {
            (HEADERS, (headers, [])) if (1..=SHOWN_PER_MESSAGE).contains(&headers.len()) => {
                headers.iter().map(header).collect::<Option<_>>().map(Self::Headers)
            }
            (HALF, ([one], set)) => {
                Some(Self::Half(Box::new(header(one)?), SetId(set.try_into().ok()?)))
            }
            (LACKING, ([], set)) => Some(Self::Lacking(SetId(set.try_into().ok()?))),
            (FINGERPRINTS, _) => {
                let entry = |place, rest: &mut &[u8]| {
                    Some((place, Fingerprint(rest.try_get_u32_le().ok()?)))
                };
                read_places(bytes, entry).map(Self::Fingerprints)
            }
            (ASK_HEADERS, _) => read_places(bytes, |place, _| Some(place)).map(Self::AskHeaders),
            (ASK_SHREDS, _) => read_places(bytes, |place, _| Some(place)).map(Self::AskShreds),
            _ => None,
        }
    }
}

/// Reads one or more entries, each of which begins with its place's distance from the one before.
fn read_places<T>(
    mut rest: &[u8],
    entry: impl Fn(Slot, &mut &[u8]) -> Option<T>,
) -> Option<Vec<T>> {
    let (mut entries, mut place) = (Vec::new(), 0u64);
    while entries.len() < PLACES_PER_MESSAGE {
        place = place.checked_add(number(&mut rest)?)?;
        entries.push(entry(Slot(place), &mut rest)?);
        if rest.is_empty() {
            return Some(entries);
        }
    }
    None
}
