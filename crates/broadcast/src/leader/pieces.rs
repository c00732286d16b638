//! The bytes of a block that have no header yet, in a piece for each set.
//!
//! With one shard, a piece is coded when its set is due. Several shards code the next full pieces ahead of that.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use kestrel_plane::leading::{Ticket, Uncoded};
use kestrel_shred::{CodingRule, EncodedSet, PAYLOAD_BYTES, SetBytes};

/// How many of the next pieces may be coded ahead. A block of 8 MB is then coded while its slot is being recorded, and no
/// more parity than that waits.
const AHEAD: usize = 64;

enum Piece {
    Uncoded(Uncoded),
    HandedOut(Ticket),
    Coded(EncodedSet),
}

/// The limit on a block's size bounds them.
#[derive(Default)]
pub(super) struct Pieces {
    /// Only the last may be short.
    queue: VecDeque<Piece>,
    bytes: usize,
    /// How many of the first have been handed out.
    handed_out: usize,
}

impl Pieces {
    pub(super) fn append(&mut self, rule: CodingRule, mut bytes: Bytes) {
        self.bytes += bytes.len();
        while !bytes.is_empty() {
            let next = match self.queue.back_mut() {
                Some(Piece::Uncoded(Uncoded::Gathered(last))) if !last.is_full() => {
                    let left = last.fill(&bytes).len();
                    bytes.advance(bytes.len() - left);
                    continue;
                }
                _ if bytes.len() < rule.set_bytes() => Uncoded::Gathered(SetBytes::new(rule)),
                _ => Uncoded::Shared(rule, bytes.split_to(rule.set_bytes())),
            };
            self.queue.push_back(Piece::Uncoded(next));
        }
    }

    /// How many of the block's bytes they hold.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The memory that they take, with the parity of those that have been coded ahead.
    pub(super) fn held_bytes(&self) -> usize {
        let recovery =
            |piece: &Piece| if let Piece::Coded(set) = piece { set.shape().recovery() } else { 0 };
        self.bytes
            + self.queue.range(..self.handed_out).map(recovery).sum::<usize>() * PAYLOAD_BYTES
    }

    /// Gives `code` each of the next pieces that is full. A short one is not worth a wake-up. `latest` is the last ticket that was used.
    pub(super) fn hand_out(&mut self, latest: &mut Ticket, mut code: impl FnMut(Ticket, Uncoded)) {
        let next = self.queue.iter_mut().take(AHEAD).skip(self.handed_out);
        for piece in next.take_while(|it| matches!(it, Piece::Uncoded(bytes) if bytes.is_full())) {
            (self.handed_out, latest.0) = (self.handed_out + 1, latest.0 + 1);
            if let Piece::Uncoded(bytes) = std::mem::replace(piece, Piece::HandedOut(*latest)) {
                code(*latest, bytes);
            }
        }
    }

    /// Takes a set that a shard has coded. Gives it back if it is not one of these pieces.
    pub(super) fn put_back(&mut self, ticket: Ticket, set: EncodedSet) -> Option<EncodedSet> {
        let is_out = |piece: &&mut Piece| matches!(piece, Piece::HandedOut(out) if *out == ticket);
        let Some(piece) = self.queue.range_mut(..self.handed_out).find(is_out) else {
            return Some(set);
        };
        *piece = Piece::Coded(set);
        None
    }

    /// Whether none of the next `count` pieces is with a shard.
    pub(super) fn are_at_hand(&self, count: usize) -> bool {
        !self.queue.iter().take(count).any(|piece| matches!(piece, Piece::HandedOut(_)))
    }

    /// The next piece, coded. It must be [at hand](Self::are_at_hand). If none is left, that is an empty set.
    pub(super) fn pop(&mut self, rule: CodingRule) -> EncodedSet {
        self.bytes = self.bytes.saturating_sub(rule.set_bytes());
        self.handed_out = self.handed_out.saturating_sub(1);
        match self.queue.pop_front() {
            Some(Piece::Uncoded(bytes)) => bytes.encode(),
            Some(Piece::HandedOut(_)) => unreachable!("the piece is at hand"),
            Some(Piece::Coded(set)) => set,
            None => EncodedSet::new(rule, &[]),
        }
    }
}
