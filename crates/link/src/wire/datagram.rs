//! A datagram: a head that names its sender, and numbers and times it, and then one or more frames.
//!
//! The head's tag covers every message, and of a shred only that shred's own tag. So it is cheap enough to check for every
//! datagram, and a shred can still be vetted long after its datagram has gone.

use std::hash::Hasher;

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
pub const HEAD_BYTES: usize = 28 + TAG_BYTES;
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

    /// Its first 24 bytes.
    #[inline]
    fn words(&self) -> [u64; 3] {
        let (sender, to) = (self.sender.0, u64::from(self.to));
        [
            u64::from(WIRE_VERSION) | u64::from(self.class.get()) << 8 | sender << 16,
            sender >> 48 | u64::from(self.from) << 16 | to << 48,
            to >> 16 | self.number << 16,
        ]
    }

    #[inline]
    pub(crate) fn to_bytes(self) -> [u8; HEAD_BYTES] {
        let mut bytes = [0; HEAD_BYTES];
        let mut out = bytes.as_mut_slice();
        out.put_slice(self.words().map(u64::to_le_bytes).as_flattened());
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

    /// The sender and the class that the bytes of a datagram name.
    #[inline]
    pub(crate) fn claim_in(datagram: &[u8]) -> Option<(KeyPrefix, Class)> {
        Self::read(datagram.first_chunk()?).map(|it| (it.sender, it.class))
    }

    /// Writes it over the head of a well-formed `datagram`, with the tag that fits.
    pub(crate) fn seal_over(self, key: &PairKey, datagram: &mut [u8]) {
        let tag = RawDatagram { head: self, bytes: datagram }.tag_under(key);
        datagram[..HEAD_BYTES].copy_from_slice(&Self { tag, ..self }.to_bytes());
    }
}

/// The head's tag, in the making. The hasher takes words several times faster than short slices.
pub(crate) struct Cover(SipHasher24);

impl Cover {
    #[inline(always)]
    pub(crate) fn new(key: &PairKey, head: &Head) -> Self {
        let mut hasher = SipHasher24::new_with_key(key.expose());
        head.words().into_iter().for_each(|word| hasher.write_u64(word.to_le()));
        hasher.write_u32(head.time.to_le());
        Self(hasher)
    }

    /// Takes a frame from its type on.
    #[inline(always)]
    fn add(&mut self, frame: &[u8]) {
        match frame.first_chunk::<{ 1 + TAG_BYTES }>() {
            Some(&[kind @ FIRST_TAGGED_TYPE..=u8::MAX, ref tag @ ..]) => {
                self.add_tagged(frame.len(), kind, u64::from_le_bytes(*tag))
            }
            _ => {
                self.0.write_u16((frame.len() as u16).to_le());
                self.0.write(frame);
            }
        }
    }

    #[inline(always)]
    fn add_tagged(&mut self, len: usize, kind: u8, tag: u64) {
        self.0.write_u16((len as u16).to_le());
        self.0.write_u8(kind);
        self.0.write_u64(tag.to_le());
    }

    /// Takes the frame of `body`, which has this `tag` if it is a shred.
    #[inline(always)]
    pub(crate) fn add_body(&mut self, tag: u64, body: &Body) {
        match body {
            Body::Message(bytes) => self.add(bytes),
            shred => {
                self.add_tagged(shred.frame_len() - LENGTH_BYTES, shred.frame_start(0)[0], tag)
            }
        }
    }

    #[inline(always)]
    pub(crate) fn finish(mut self) -> u64 {
        self.0.write_u16(u16::from_ne_bytes([WIRE_VERSION, Class::MESSAGES.get()]));
        self.0.finish()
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
        let mut cover = Cover::new(key, &self.head);
        for frame in self.frames() {
            cover.add(frame);
        }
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
        let mut cover = Cover::new(key, &self.head);
        self.frames.iter().for_each(|Frame { tag, body }| cover.add_body(*tag, body));
        cover.finish()
    }
}
