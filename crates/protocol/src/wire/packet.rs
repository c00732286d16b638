//! A datagram: an envelope that names and authenticates the sender, around a shred or a message.

use arrayvec::ArrayVec;
use bytes::Bytes;
use kestrel_shred::{PublicKey, Shred, Unhashed};

use crate::wire::relay_map::RelayMapId;

/// No datagram is longer, so none is fragmented on a 1,500-byte path, over IPv4 or IPv6.
pub const MAX_DATAGRAM_BYTES: usize = 1452;

/// The length of the envelope: version, kind, sender and tag.
pub const ENVELOPE_BYTES: usize = 18;

/// The version of the wire format, and the first byte of every datagram.
pub const WIRE_VERSION: u8 = 1;

const _: () = assert!(ENVELOPE_BYTES + Shred::MAX_BYTES <= MAX_DATAGRAM_BYTES);

// The kinds below these are tree shreds, and give the number of their relay map.
const REPAIR: u8 = 0x10;
const EVIDENCE: u8 = 0x11;
const MESSAGE: u8 = 0x20;

/// The first 8 bytes of a key, by which a packet names its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyPrefix(pub u64);

impl From<&PublicKey> for KeyPrefix {
    fn from(key: &PublicKey) -> Self {
        Self(u64::from_le_bytes(key.0.as_chunks().0[0]))
    }
}

/// Why a shred was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// It is on its way down its tree under this relay map.
    Tree(RelayMapId),
    /// It answers a request.
    Repair,
    /// It is for comparing: half of a proof, or the end of a block that the sender completed.
    Evidence,
}

/// What a packet carries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// A shred.
    Shred(Route, Shred),
    /// An encoded [`Message`](crate::Message). It is parsed only once it has been authenticated.
    Message(Bytes),
}

impl Body {
    /// The bytes that follow the envelope.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Shred(_, shred) => shred.as_bytes(),
            Self::Message(bytes) => bytes,
        }
    }

    pub(crate) fn kind(&self) -> u8 {
        match self {
            Self::Shred(Route::Tree(map_id), _) => map_id.get() as u8,
            Self::Shred(Route::Repair, _) => REPAIR,
            Self::Shred(Route::Evidence, _) => EVIDENCE,
            Self::Message(_) => MESSAGE,
        }
    }
}

/// Why a datagram is not a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPacket {
    /// It is of another version of the protocol, or not of this protocol at all.
    #[error("wire version {0} is unknown; this node speaks version {WIRE_VERSION}")]
    UnknownVersion(u8),
    /// It is not in the format.
    #[error("malformed datagram")]
    Malformed,
}

/// One well-formed datagram, which may or may not be authentic. Clones share the body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    /// Who it claims to be from.
    pub sender: KeyPrefix,
    /// The MAC, under the key that the sender shares with the receiver.
    pub tag: u64,
    /// The contents.
    pub body: Body,
}

/// As many as are hashed together.
pub(crate) type Batch<T> = ArrayVec<T, { Shred::BATCH }>;

/// A well-formed datagram on which no hashing has been spent yet.
pub(crate) struct UnhashedPacket<'a> {
    sender: KeyPrefix,
    tag: u64,
    body: UnhashedBody<'a>,
}

enum UnhashedBody<'a> {
    Shred(Route, Unhashed<'a>),
    Message(&'a [u8]),
}

impl<'a> UnhashedPacket<'a> {
    pub(crate) fn parse(datagram: &'a [u8]) -> Result<Self, BadPacket> {
        let (&[version, kind, ref words @ ..], body) =
            datagram.split_first_chunk::<ENVELOPE_BYTES>().ok_or(BadPacket::Malformed)?;
        if version != WIRE_VERSION {
            return Err(BadPacket::UnknownVersion(version));
        }
        let shred = |route| Some(UnhashedBody::Shred(route, Unhashed::parse(body).ok()?));
        let body = match kind {
            _ if datagram.len() > MAX_DATAGRAM_BYTES => None,
            MESSAGE => Some(UnhashedBody::Message(body)),
            REPAIR => shred(Route::Repair),
            EVIDENCE => shred(Route::Evidence),
            map_id => RelayMapId::new(map_id).map(Route::Tree).and_then(shred),
        };
        let word = |at: usize| u64::from_le_bytes(words.as_chunks().0[at]);
        let body = body.ok_or(BadPacket::Malformed)?;
        Ok(Self { sender: KeyPrefix(word(0)), tag: word(1), body })
    }

    pub(crate) fn shred(&self) -> Option<(Route, &Unhashed<'a>)> {
        match &self.body {
            UnhashedBody::Shred(route, shred) => Some((*route, shred)),
            UnhashedBody::Message(_) => None,
        }
    }

    /// Makes packets of them.
    pub(crate) fn finish_each(batch: &Batch<Self>) -> impl Iterator<Item = Packet> {
        let unhashed =
            Batch::from_iter(batch.iter().filter_map(|unhashed| Some(*unhashed.shred()?.1)));
        let mut shreds = Batch::new();
        Unhashed::hash_each(&unhashed, |shred| shreds.push(shred));
        let mut shreds = shreds.into_iter();
        batch.iter().map(move |&Self { sender, tag, ref body }| {
            let body = match *body {
                UnhashedBody::Shred(route, _) => {
                    Body::Shred(route, shreds.next().expect("one each"))
                }
                UnhashedBody::Message(bytes) => Body::Message(Bytes::copy_from_slice(bytes)),
            };
            Packet { sender, tag, body }
        })
    }
}

impl Packet {
    /// Reads one datagram.
    pub fn parse(datagram: &[u8]) -> Result<Self, BadPacket> {
        Self::parse_each(&[datagram]).remove(0)
    }

    /// Reads many datagrams, several times faster than one by one.
    pub fn parse_each(datagrams: &[&[u8]]) -> Vec<Result<Self, BadPacket>> {
        let mut parsed = Vec::with_capacity(datagrams.len());
        for some in datagrams.chunks(Shred::BATCH) {
            let mut batch = Batch::new();
            let unhashed =
                |datagram| UnhashedPacket::parse(datagram).map(|unhashed| batch.push(unhashed));
            let outcomes = Batch::from_iter(some.iter().copied().map(unhashed));
            let mut packets = UnhashedPacket::finish_each(&batch);
            let mut finish = |()| packets.next().expect("one for each draft");
            parsed.extend(outcomes.into_iter().map(|outcome| outcome.map(&mut finish)));
        }
        parsed
    }

    /// The start of the datagram. [`Body::as_bytes`] is the rest.
    pub fn envelope(&self) -> [u8; ENVELOPE_BYTES] {
        let mut envelope = [WIRE_VERSION; ENVELOPE_BYTES];
        envelope[1] = self.body.kind();
        envelope[2..10].copy_from_slice(&self.sender.0.to_le_bytes());
        envelope[10..].copy_from_slice(&self.tag.to_le_bytes());
        envelope
    }

    /// The whole datagram.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.envelope(), self.body.as_bytes()].concat()
    }

    /// The datagram's length.
    pub fn wire_len(&self) -> usize {
        ENVELOPE_BYTES + self.body.as_bytes().len()
    }
}
