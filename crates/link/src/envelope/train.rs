//! Datagrams that are packed and numbered, and are sealed only as they are written out.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use crate::cluster::epoch::ValidatorIndex;
use crate::cluster::path_keys::Sealer;
use crate::envelope::halves;
use crate::envelope::layout::{Laid, Load, Piece};
use crate::wire::class::Class;
use crate::wire::datagram::{Cover, Datagram, Frame, HEAD_BYTES, Head};
use crate::wire::message::Batching;
use crate::wire::packet::Body;

/// The order in which datagrams should leave if they have to queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Rank {
    /// Votes and bookings.
    Vote,
    Urgent,
    /// Many that fell due at once.
    Bulk,
}

/// Datagrams for one peer that the kernel takes in one send: all of one length, but that the last may be shorter.
/// Any thread can write them out. As an iterator it gives them one by one.
#[derive(Clone)]
pub struct Train {
    /// The receiver, as in a [`Transmit`](crate::io::outputs::Transmit).
    pub to: ValidatorIndex,
    pub rank: Rank,
    pub batching: Batching,
    /// The `from`, `to` and `time` of their heads.
    pub(super) stamp: [u32; 3],
    pub(super) load: Arc<Load>,
    pub(super) datagrams: Range<usize>,
}

impl Train {
    /// As many datagrams of an ordinary path as the kernel takes in one send, and the most bytes in one.
    pub const MAX_DATAGRAMS: usize = 44;
    pub const MAX_BYTES: usize = 65_000;

    fn laid(&self) -> &[Laid] {
        &self.load.datagrams[self.datagrams.clone()]
    }

    /// How many datagrams it has.
    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    /// The class of its first datagram. Others differ only if both ends have one shard.
    pub fn class(&self) -> Class {
        self.laid().first().map_or(Class::MESSAGES, |it| it.class)
    }

    /// The length of its first datagram.
    pub fn datagram_len(&self) -> usize {
        self.laid().first().map_or(0, |it| it.len)
    }

    /// The length of all its datagrams together.
    pub fn bytes(&self) -> usize {
        self.laid().last().map_or(0, |last| (self.len() - 1) * self.datagram_len() + last.len)
    }

    /// What its datagrams carry, in all or in part. In each, shreds come before messages.
    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        self.laid().iter().flat_map(|it| self.load.pieces_of(it)).map(|it| self.load.body(it))
    }

    /// Takes off its first datagram, and copies none of its bytes.
    pub fn split_first(&mut self) -> Option<Self> {
        let first = self.datagrams.next()?;
        Some(Self { load: self.load.clone(), datagrams: first..first + 1, ..*self })
    }

    /// The first body and the length of each datagram.
    pub fn outlines(&self) -> impl Iterator<Item = (&Body, usize)> {
        self.laid().iter().map(|it| (self.load.body(&self.load.pieces_of(it)[0]), it.len))
    }

    /// Some of its datagrams, without a copy of their bytes.
    pub fn part(&self, datagrams: Range<usize>) -> Self {
        assert!(datagrams.end <= self.len(), "the train is shorter");
        let first = self.datagrams.start;
        let datagrams = first + datagrams.start..first + datagrams.end;
        Self { load: self.load.clone(), datagrams, ..*self }
    }

    /// Appends its datagrams, end to end.
    pub fn write_to(&self, out: &mut Vec<u8>) {
        for laid in self.laid() {
            let (sealer, head) = self.head(laid);
            let (mut cover, start) = (Cover::new(&sealer.key, &head), out.len());
            out.extend_from_slice(&[0; HEAD_BYTES]);
            for piece in self.load.pieces_of(laid) {
                let (tag, body) = self.frame(sealer, piece);
                body.write_frame(tag, out);
                cover.add_body(tag, &body);
            }
            let head = Head { tag: cover.finish(), ..head };
            out[start..][..HEAD_BYTES].copy_from_slice(&head.to_bytes());
        }
    }

    /// The head of a datagram, but for its tag.
    fn head(&self, laid: &Laid) -> (&Sealer, Head) {
        let sealer = &self.load.parcels[laid.sealed_by as usize].sealer;
        let ([from, to, time], &Laid { class, number, .. }) = (self.stamp, laid);
        (sealer, Head { class, sender: sealer.sender, from, to, number, time, tag: 0 })
    }

    #[inline]
    fn frame(&self, sealer: &Sealer, piece: &Piece) -> (u64, Cow<'_, Body>) {
        let body = self.load.body(piece);
        let tag = sealer.frame_tag(body);
        match piece.half {
            None => (tag, Cow::Borrowed(body)),
            Some(kind) => (0, Cow::Owned(halves::cut(kind, tag, body))),
        }
    }
}

impl Iterator for Train {
    type Item = Datagram;

    fn next(&mut self) -> Option<Datagram> {
        let laid = &self.load.datagrams[self.datagrams.next()?];
        let (sealer, head) = self.head(laid);
        let frames = self.load.pieces_of(laid).iter().map(|piece| {
            let (tag, body) = self.frame(sealer, piece);
            // A driver that takes single datagrams may keep them, as a simulated receiver does.
            Frame { tag, body: body.into_owned().detached() }
        });
        Some(sealer.seal_head(Datagram { head, frames: frames.collect() }))
    }
}
