//! A datagram: an envelope that names and authenticates the sender, around a shred or a message.

use bytes::Bytes;
use kestrel_shred::{PublicKey, Shred};

use crate::ViewNumber;

/// No datagram is longer, so none is fragmented on a 1,500-byte path, over IPv4 or IPv6.
pub const MAX_DATAGRAM_BYTES: usize = 1452;

/// The length of the envelope: version, kind, sender and tag.
pub const ENVELOPE_BYTES: usize = 18;

/// The version of the wire format, and the first byte of every datagram.
pub const WIRE_VERSION: u8 = 1;

const _: () = assert!(ENVELOPE_BYTES + Shred::MAX_BYTES <= MAX_DATAGRAM_BYTES);

// The kinds below these are tree shreds, and give the number of their view.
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
    /// It is on its way down its tree under this view.
    Tree(ViewNumber),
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
            Self::Shred(Route::Tree(view), _) => view.get() as u8,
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

/// A datagram whose envelope has been read. `route` is `None` for a message.
struct Opened<'a> {
    sender: KeyPrefix,
    tag: u64,
    route: Option<Route>,
    body: &'a [u8],
}

impl<'a> Opened<'a> {
    fn new(datagram: &'a [u8]) -> Result<Self, BadPacket> {
        let (&[version, kind, ref words @ ..], body) =
            datagram.split_first_chunk::<ENVELOPE_BYTES>().ok_or(BadPacket::Malformed)?;
        if version != WIRE_VERSION {
            return Err(BadPacket::UnknownVersion(version));
        }
        let route = match kind {
            _ if datagram.len() > MAX_DATAGRAM_BYTES => return Err(BadPacket::Malformed),
            MESSAGE => None,
            REPAIR => Some(Route::Repair),
            EVIDENCE => Some(Route::Evidence),
            view => Some(Route::Tree(ViewNumber::new(view).ok_or(BadPacket::Malformed)?)),
        };
        let word = |at: usize| u64::from_le_bytes(words.as_chunks().0[at]);
        Ok(Self { sender: KeyPrefix(word(0)), tag: word(1), route, body })
    }
}

impl Packet {
    /// Reads one datagram.
    pub fn parse(datagram: &[u8]) -> Result<Self, BadPacket> {
        Self::parse_each(&[datagram]).remove(0)
    }

    /// Reads many datagrams, several times faster than one by one.
    pub fn parse_each(datagrams: &[&[u8]]) -> Vec<Result<Self, BadPacket>> {
        let opened: Vec<_> = datagrams.iter().map(|datagram| Opened::new(datagram)).collect();
        let bodies = opened.iter().flatten().filter_map(|open| open.route.map(|_| open.body));
        let mut shreds = Vec::with_capacity(datagrams.len());
        shreds.extend(bodies);
        let mut shreds = Shred::parse_each(&shreds).into_iter();
        let finish = |opened: Result<Opened, BadPacket>| {
            let Opened { sender, tag, route, body } = opened?;
            let body = match route {
                Some(route) => {
                    let shred = shreds.next().and_then(Result::ok);
                    Body::Shred(route, shred.ok_or(BadPacket::Malformed)?)
                }
                None => Body::Message(Bytes::copy_from_slice(body)),
            };
            Ok(Self { sender, tag, body })
        };
        opened.into_iter().map(finish).collect()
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
