//! A whole shred on a path that is too narrow for it: cut into two frames, and joined again (W10).
//!
//! Both halves are messages, so the head's tag covers them. The shred's own tag is in both, and pairs them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::BufMut;
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::paths::sizes::LEAST_SIZE;
use crate::time::{Time, ms};
use crate::wire::datagram::{HEAD_BYTES, LENGTH_BYTES, TAG_BYTES};
use crate::wire::packet::{Body, IP_UDP_BYTES, MAX_DATAGRAM_BYTES, WHOLE};

/// The types of the two frames.
pub(crate) const FRONT: u8 = 0x7e;
pub(crate) const BACK: u8 = 0x7f;

/// The back has the shred's last so many bytes, which nearly fill the narrowest datagram. So the front is short, and
/// can go twice.
const BACK_BYTES: usize = 1184;
pub(super) const BACK_FRAME_BYTES: usize = LENGTH_BYTES + 1 + TAG_BYTES + BACK_BYTES;

const _: () = assert!(HEAD_BYTES + BACK_FRAME_BYTES <= LEAST_SIZE);

/// How long a half waits for the other.
const LONGEST_WAIT: Duration = ms(1000);

/// The most halves of one peer that wait.
const MOST_OF_A_PEER: usize = 1024;

/// While so many wait in all, which is 10 MB, a peer that has `FEW` waiting makes room among its own.
const MANY: usize = 8192;
const FEW: usize = 64;

/// The length of the front's frame, for a whole shred that does not fit [`LEAST_SIZE`].
pub(super) fn front_frame_len(shred: &Body) -> usize {
    shred.frame_len() - BACK_BYTES
}

/// About how many bytes `body` takes of a path of this `size`, with one IP and UDP header left out.
#[inline]
pub(crate) fn wire_len_on(size: usize, body: &Body) -> usize {
    match body {
        // The two fronts share their datagrams with others.
        Body::Shred(..) if body.wire_len() > size => {
            let fronts = 2 * front_frame_len(body) + (HEAD_BYTES + IP_UDP_BYTES) / 2;
            HEAD_BYTES + BACK_FRAME_BYTES + fronts
        }
        _ => body.wire_len(),
    }
}

/// The half of this `kind` of a whole shred that has this `tag`.
pub(super) fn cut(kind: u8, tag: u64, shred: &Body) -> Body {
    let mut whole = Vec::with_capacity(shred.frame_len());
    shred.write_frame(tag, &mut whole);
    let (front, back) = whole.split_at(whole.len() - BACK_BYTES);
    let rest = if kind == FRONT { &front[LENGTH_BYTES + 1 + TAG_BYTES..] } else { back };
    Body::Message([&[kind][..], &tag.to_le_bytes(), rest].concat().into())
}

/// The waiting halves of one peer, by their tags.
#[derive(Default)]
struct Waiting {
    /// The peer chooses the tags, and could make them collide in a table with a known hash.
    halves: BTreeMap<u64, (u8, Box<[u8]>)>,
    /// The oldest first. It keeps the tags of those that have been joined.
    order: VecDeque<(Time, u64)>,
}

impl Waiting {
    fn drop_oldest(&mut self) {
        self.order.pop_front().map(|(_, tag)| self.halves.remove(&tag));
    }
}

/// A half was malformed.
pub(super) struct BadHalf;

#[derive(Default)]
pub(super) struct Halves {
    peers: FxHashMap<ValidatorIndex, Waiting>,
    /// The length of every [`Waiting::order`] together.
    count: usize,
    sweep_at: Time,
}

impl Halves {
    /// Takes the frame of a half. If the other has come, returns the frame of the whole shred, from its type on.
    pub(super) fn join(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        frame: &[u8],
    ) -> Result<Option<Vec<u8>>, BadHalf> {
        let (&[kind, ref tag @ ..], rest) = frame.split_first_chunk::<9>().ok_or(BadHalf)?;
        let lengths = match kind {
            FRONT => 0..=MAX_DATAGRAM_BYTES - BACK_BYTES,
            _ => BACK_BYTES..=BACK_BYTES,
        };
        lengths.contains(&rest.len()).then_some(()).ok_or(BadHalf)?;
        if now >= self.sweep_at {
            self.sweep(now);
        }
        let (waiting, tag) = (self.peers.entry(from).or_default(), u64::from_le_bytes(*tag));
        match waiting.halves.remove(&tag) {
            Some((other_kind, other)) if other_kind != kind => {
                let mut whole = vec![WHOLE];
                whole.put_u64_le(tag);
                let parts = if kind == FRONT { [rest, &other] } else { [&other, rest] };
                parts.iter().for_each(|part| whole.put_slice(part));
                return Ok(Some(whole));
            }
            Some(_) => {}
            None => {
                let most = if self.count >= MANY { FEW } else { MOST_OF_A_PEER };
                match waiting.order.len() >= most {
                    true => waiting.drop_oldest(),
                    false => self.count += 1,
                }
                waiting.order.push_back((now, tag));
            }
        }
        waiting.halves.insert(tag, (kind, rest.into()));
        Ok(None)
    }

    fn sweep(&mut self, now: Time) {
        self.sweep_at = now + LONGEST_WAIT / 4;
        self.peers.retain(|_, waiting| {
            while waiting.order.front().is_some_and(|&(at, _)| now >= at + LONGEST_WAIT) {
                waiting.drop_oldest();
            }
            !waiting.order.is_empty()
        });
        self.count = self.peers.values().map(|it| it.order.len()).sum();
    }
}
