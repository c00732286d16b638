//! The bytes of a block that have no header yet, in a piece for each set.
//!
//! A piece is coded when its set is due. Under load, the next pieces are coded ahead of that by [jobs](crate::jobs).

use std::collections::VecDeque;

use kestrel_link::time::Time;
use kestrel_shred::{CodingRule, EncodedSet, PAYLOAD_BYTES, SetBytes};

use crate::jobs::{Jobs, Work};

/// How many of the next pieces may be coded ahead. It is two long batches, and bounds the parity that waits to 4 MB.
const AHEAD: usize = 32;

/// Names a job that codes a piece. A slot and a number would not, since an aborted block may be begun again.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Ticket(u64);

enum Piece {
    Uncoded(SetBytes),
    HandedOut(Ticket),
    Coded(EncodedSet),
}

/// The limit on a block's size bounds them.
#[derive(Default)]
pub(super) struct Pieces {
    /// Only the last may be short.
    queue: VecDeque<Piece>,
    bytes: usize,
    /// How many of the first have been offered as jobs, whether or not they were handed out.
    offered: usize,
}

impl Pieces {
    pub(super) fn append(&mut self, rule: CodingRule, mut bytes: &[u8]) {
        self.bytes += bytes.len();
        while !bytes.is_empty() {
            match self.queue.back_mut() {
                Some(Piece::Uncoded(last)) if !last.is_full() => bytes = last.fill(bytes),
                _ => self.queue.push_back(Piece::Uncoded(SetBytes::new(rule))),
            }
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
        self.bytes + self.queue.range(..self.offered).map(recovery).sum::<usize>() * PAYLOAD_BYTES
    }

    /// Offers `jobs` each of the next pieces, once it can grow no more. `latest` is the last ticket that was used.
    pub(super) fn offer(
        &mut self,
        now: Time,
        is_closed: bool,
        jobs: &mut Jobs,
        latest: &mut Ticket,
    ) {
        for piece in self.queue.iter_mut().take(AHEAD).skip(self.offered) {
            if !is_closed && matches!(piece, Piece::Uncoded(last) if !last.is_full()) {
                break;
            }
            self.offered += 1;
            if jobs.hands_out(now) {
                latest.0 += 1;
                let Piece::Uncoded(bytes) = std::mem::replace(piece, Piece::HandedOut(*latest))
                else {
                    unreachable!("a piece is offered once")
                };
                jobs.push(Work::Code(*latest, bytes));
            }
        }
    }

    /// Takes the result of a job. Gives it back if it is not one of these pieces.
    pub(super) fn put_back(&mut self, ticket: Ticket, set: EncodedSet) -> Option<EncodedSet> {
        let is_out = |piece: &&mut Piece| matches!(piece, Piece::HandedOut(out) if *out == ticket);
        let Some(piece) = self.queue.range_mut(..self.offered).find(is_out) else {
            return Some(set);
        };
        *piece = Piece::Coded(set);
        None
    }

    /// Whether none of the next `count` pieces is with a job.
    pub(super) fn are_at_hand(&self, count: usize) -> bool {
        !self.queue.iter().take(count).any(|piece| matches!(piece, Piece::HandedOut(_)))
    }

    /// The next piece, coded. It must be [at hand](Self::are_at_hand). If none is left, that is an empty set.
    pub(super) fn pop(&mut self, rule: CodingRule) -> EncodedSet {
        self.bytes = self.bytes.saturating_sub(rule.set_bytes());
        self.offered = self.offered.saturating_sub(1);
        match self.queue.pop_front() {
            Some(Piece::Uncoded(bytes)) => bytes.encode(),
            Some(Piece::HandedOut(_)) => unreachable!("the piece is at hand"),
            Some(Piece::Coded(set)) => set,
            None => EncodedSet::new(rule, &[]),
        }
    }
}
