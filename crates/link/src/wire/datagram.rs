//! A datagram: a head that names its sender, and numbers and times it, and then one or more frames.
//!
//! The head's tag covers every message, and of a shred only that shred's own tag. So it is cheap enough to check for every
//! datagram, and a shred can still be vetted long after its datagram has gone.

use std::hash::Hasher;

use arrayvec::ArrayVec;
use bytes::{Buf, BufMut};
use kestrel_shred::Shred;
use siphasher::sip::SipHasher24;
use smallvec::SmallVec;

use crate::paths::sizes::GREATEST_SIZE;
use crate::time::Time;
use crate::wire::class::Class;
use crate::wire::packet::{
    BadPacket, Batch, Body, KeyPrefix, Packet, PairKey, Route, UnhashedPacket, WIRE_VERSION,
};

/// The length of a datagram's head.
pub const HEAD_BYTES: usize = TAGGED_HEAD_BYTES + TAG_BYTES;
const TAGGED_HEAD_BYTES: usize = 28;
pub(crate) const TAG_BYTES: usize = 8;

/// What stands before each frame's type.
pub(crate) const LENGTH_BYTES: usize = 2;

/// A frame of this type or a higher one begins with a tag of its own.
pub(crate) const FIRST_TAGGED_TYPE: u8 = 0x80;

/// What every datagram begins with, after the version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub class: Class,
    /// Who it claims to be from.
    pub sender: KeyPrefix,
    /// The short id of the sender's process, or 0 if the datagram is not numbered.
    pub from: u32,
    /// That of the receiver's as the sender knows it, or 0.
    pub to: u32,
    /// It has 48 bits.
    pub number: u64,
    /// When the datagram was owed, as [`Self::time_of`] gives it.
    pub time: u32,
    /// The MAC, under the key that the sender shares with the receiver.
    pub tag: u64,
}

impl Head {
    /// A time as datagrams carry it: in wrapping microseconds, from any start.
    pub fn time_of(now: Time) -> u32 {
        (now.0 / 1000) as u32
    }

    #[inline]
    fn to_bytes(self) -> [u8; HEAD_BYTES] {
        let mut bytes = [0; HEAD_BYTES];
        let mut out = bytes.as_mut_slice();
        out.put_slice(&[WIRE_VERSION, self.class.get()]);
        out.put_u64_le(self.sender.0);
        out.put_u32_le(self.from);
        out.put_u32_le(self.to);
        out.put_uint_le(self.number, 6);
        out.put_u32_le(self.time);
        out.put_u64_le(self.tag);
        bytes
    }

    #[inline]
    fn read(&[_, class, ref rest @ ..]: &[u8; HEAD_BYTES]) -> Option<Self> {
        let mut rest = rest.as_slice();
        Some(Self {
            class: Class::new(class)?,
            sender: KeyPrefix(rest.get_u64_le()),
            from: rest.get_u32_le(),
            to: rest.get_u32_le(),
            number: rest.get_uint_le(6),
            time: rest.get_u32_le(),
            tag: rest.get_u64_le(),
        })
    }

    /// Appends a datagram with this head, the frames that `write_frames` appends, and the tag that fits them.
    pub(crate) fn seal_into(
        self,
        key: &PairKey,
        out: &mut Vec<u8>,
        write_frames: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = out.len();
        out.extend_from_slice(&[0; HEAD_BYTES]);
        write_frames(out);
        self.seal_over(key, &mut out[start..]);
    }

    /// Writes it over the head of a well-formed `datagram`, with the tag that fits.
    #[inline]
    pub(crate) fn seal_over(self, key: &PairKey, datagram: &mut [u8]) {
        datagram[..HEAD_BYTES].copy_from_slice(&self.to_bytes());
        let tag = RawDatagram { head: self, bytes: datagram }.tag_under(key);
        datagram[TAGGED_HEAD_BYTES..HEAD_BYTES].copy_from_slice(&tag.to_le_bytes());
    }
}

/// The head's tag, in the making. The hasher is slow to take short pieces, so those are gathered first.
struct Cover {
    hasher: SipHasher24,
    gathered: ArrayVec<u8, 128>,
}

impl Cover {
    #[inline]
    fn new(key: &PairKey, head: &[u8]) -> Self {
        let (hasher, gathered) = (SipHasher24::new_with_key(key.expose()), ArrayVec::new());
        let mut cover = Self { hasher, gathered };
        cover.write(&head[..TAGGED_HEAD_BYTES]);
        cover
    }

    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        if self.gathered.try_extend_from_slice(bytes).is_err() {
            self.hasher.write(&self.gathered.take());
            self.hasher.write(bytes);
        }
    }

    /// Takes a frame of `len` bytes that `begins` so.
    #[inline]
    fn add(&mut self, len: usize, begins: &[u8]) {
        self.write(&(len as u16).to_le_bytes());
        match begins.first_chunk::<{ 1 + TAG_BYTES }>() {
            Some(covered) if covered[0] >= FIRST_TAGGED_TYPE => self.write(covered),
            _ => self.write(begins),
        }
    }

    #[inline]
    fn finish(mut self) -> u64 {
        self.write(&[WIRE_VERSION, Class::MESSAGES.get()]);
        self.hasher.write(&self.gathered);
        self.hasher.finish()
    }
}

/// A datagram in either of its forms.
pub trait Enveloped {
    fn head(&self) -> &Head;
    /// Its length, without the IP and UDP headers.
    fn wire_len(&self) -> usize;
    /// Whether it begins with a shred that answers a request.
    fn is_repair(&self) -> bool;
    /// The tag that its head must have.
    fn tag_under(&self, key: &PairKey) -> u64;
}

/// The bytes of a datagram whose frames end where it does. It may or may not be authentic.
#[derive(Clone, Copy)]
pub struct RawDatagram<'a> {
    head: Head,
    bytes: &'a [u8],
}

impl<'a> RawDatagram<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, BadPacket> {
        if let Some(&version) = bytes.first().filter(|&&it| it != WIRE_VERSION) {
            return Err(BadPacket::UnknownVersion(version));
        }
        let read = || {
            let (head, mut rest) = bytes.split_first_chunk()?;
            let head = Head::read(head).filter(|_| bytes.len() <= GREATEST_SIZE)?;
            loop {
                let frame = next_frame(&mut rest)?;
                if *frame.first()? >= FIRST_TAGGED_TYPE && frame.len() <= TAG_BYTES {
                    return None;
                } else if rest.is_empty() {
                    return Some(Self { head, bytes });
                }
            }
        };
        read().ok_or(BadPacket::Malformed)
    }

    /// Its frames, each from its type on.
    #[inline]
    pub fn frames(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let mut rest = &self.bytes[HEAD_BYTES..];
        std::iter::from_fn(move || next_frame(&mut rest))
    }
}

#[inline]
fn next_frame<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = rest.try_get_u16_le().ok()?;
    rest.split_off(..usize::from(len))
}

impl Enveloped for RawDatagram<'_> {
    fn head(&self) -> &Head {
        &self.head
    }

    fn wire_len(&self) -> usize {
        self.bytes.len()
    }

    fn is_repair(&self) -> bool {
        self.frames().next().is_some_and(UnhashedPacket::is_repair)
    }

    #[inline]
    fn tag_under(&self, key: &PairKey) -> u64 {
        let mut cover = Cover::new(key, self.bytes);
        self.frames().for_each(|frame| cover.add(frame.len(), frame));
        cover.finish()
    }
}

/// One frame of a [`Datagram`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// A shred's own MAC. A message has none, and 0 here.
    pub tag: u64,
    /// A frame of any type but a shred's is a [`Body::Message`].
    pub body: Body,
}

/// A well-formed datagram whose shreds have been hashed. It may or may not be authentic. Clones share the bodies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub head: Head,
    pub frames: SmallVec<[Frame; 1]>,
}

impl Datagram {
    /// Reads one datagram. Unlike a node, it refuses all of it for one malformed shred.
    pub fn parse(bytes: &[u8]) -> Result<Self, BadPacket> {
        Self::parse_each(&[bytes]).remove(0)
    }

    /// Reads many datagrams, several times faster than one by one.
    pub fn parse_each(datagrams: &[&[u8]]) -> Vec<Result<Self, BadPacket>> {
        let mut unhashed = Vec::with_capacity(datagrams.len());
        let heads = Vec::from_iter(datagrams.iter().map(|bytes| {
            let raw = RawDatagram::parse(bytes)?;
            let packets = raw.frames().map(|it| UnhashedPacket::parse(raw.head.sender, it));
            let packets = packets.collect::<Result<SmallVec<[_; 1]>, _>>()?;
            let count = packets.len();
            unhashed.extend(packets);
            Ok((raw.head, count))
        }));
        let mut frames = unhashed.chunks(Shred::BATCH).flat_map(|some| {
            let packets = UnhashedPacket::finish_each(some);
            Batch::from_iter(packets.map(|Packet { tag, body, .. }| Frame { tag, body }))
        });
        let mut finish = |(head, count)| Self { head, frames: (&mut frames).take(count).collect() };
        heads.into_iter().map(|head| head.map(&mut finish)).collect()
    }

    /// What its frames carry.
    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        self.frames.iter().map(|frame| &frame.body)
    }

    /// Its frames, as a receiver keeps them.
    pub fn into_packets(self) -> impl Iterator<Item = Packet> {
        let sender = self.head.sender;
        self.frames.into_iter().map(move |Frame { tag, body }| Packet { sender, tag, body })
    }

    /// Appends all its bytes.
    pub fn write_to(&self, out: &mut impl BufMut) {
        out.put_slice(&self.head.to_bytes());
        self.frames.iter().for_each(|frame| frame.body.write_frame(frame.tag, out));
    }

    /// All its bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.wire_len());
        self.write_to(&mut bytes);
        bytes
    }

    /// Its length, without the IP and UDP headers.
    pub fn wire_len(&self) -> usize {
        HEAD_BYTES + self.bodies().map(Body::frame_len).sum::<usize>()
    }
}

impl Enveloped for Datagram {
    fn head(&self) -> &Head {
        &self.head
    }

    fn wire_len(&self) -> usize {
        self.wire_len()
    }

    fn is_repair(&self) -> bool {
        matches!(self.bodies().next(), Some(Body::Shred(Route::Repair, _)))
    }

    fn tag_under(&self, key: &PairKey) -> u64 {
        let mut cover = Cover::new(key, &self.head.to_bytes());
        for Frame { tag, body } in &self.frames {
            let len = body.frame_len() - LENGTH_BYTES;
            match body {
                Body::Message(bytes) => cover.add(len, bytes),
                shred => cover.add(len, &shred.frame_start(*tag)),
            }
        }
        cover.finish()
    }
}
