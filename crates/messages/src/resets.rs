//! Stateless resets that say which datagram has drawn them.
//!
//! A process resets a connection that it does not know, as after a restart. Whatever was sent from that datagram on has not
//! reached the process before it, and so can be sent again. The reset has the datagram's [`Tail`] where an id would be.

use std::collections::VecDeque;

use parking_lot::Mutex;
use quinn::crypto::{CryptoError, HmacKey};
use ring::hmac;

use crate::header::{self, Id, Tail, Token};

/// So many datagrams of a [`Trail`] can be told apart. That is over twice what short messages may have under way.
const KEPT_TAILS: usize = 512;

/// A node has at most two connections with a peer, and a process may have had as many before.
const KEPT_TOKENS: usize = 4;

/// The key of the tokens. Quinn derives a reset's token and sends the reset before it does anything else.
pub struct Resetter {
    key: hmac::Key,
    /// The latest token that was derived, and its id.
    latest: Mutex<(Token, Id)>,
    /// The datagrams that quinn is handling.
    batch: Mutex<Vec<(Id, Tail)>>,
}

impl Resetter {
    pub fn new(secret: &[u8]) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        Self { key, latest: Mutex::default(), batch: Mutex::default() }
    }

    pub fn note_batch<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        let mut batch = self.batch.lock();
        batch.clear();
        batch.extend(datagrams.filter_map(|it| Some((header::short_id(it)?, header::tail(it)))));
    }

    /// What to send in place of `datagram`, if that is a reset.
    pub fn stamp(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        let (token, id) = *self.latest.lock();
        let (first, rest) = datagram.strip_suffix(&token)?.split_first()?;
        let (_, tail) = self.batch.lock().iter().copied().find(|it| it.0 == id)?;
        Some([&[*first][..], &tail, rest.get(tail.len()..)?, &token].concat())
    }
}

impl HmacKey for Resetter {
    fn sign(&self, id: &[u8], signature: &mut [u8]) {
        HmacKey::sign(&self.key, id, signature);
        if let (Some(&token), Ok(id)) = (signature.first_chunk(), id.try_into()) {
            *self.latest.lock() = (token, id);
        }
    }

    fn signature_len(&self) -> usize {
        self.key.signature_len()
    }

    fn verify(&self, id: &[u8], signature: &[u8]) -> Result<(), CryptoError> {
        HmacKey::verify(&self.key, id, signature)
    }
}

/// The datagrams that have left for a dialled address, and the resets that have come from there.
#[derive(Default)]
pub struct Trail {
    sent: u64,
    /// Those of the latest datagrams, the oldest first.
    tails: VecDeque<Tail>,
    /// Only the first reset with a token counts, since that ends its connection.
    tokens: VecDeque<Token>,
    /// How many datagrams had left before the one that drew a reset. The trail cannot tell whose a reset is, so this is the most.
    before_reset: Option<u64>,
}

impl Trail {
    pub fn sent(&self) -> u64 {
        self.sent
    }

    pub fn note_sent(&mut self, datagram: &[u8]) {
        if self.tails.len() == KEPT_TAILS {
            self.tails.pop_front();
        }
        self.tails.push_back(header::tail(datagram));
        self.sent += 1;
    }

    /// Takes a datagram that may be a reset. If it names no datagram, as that of an earlier release, the latest is assumed.
    pub fn note_reset(&mut self, datagram: &[u8]) {
        let (Some(named), Some(token)) = (header::short_id(datagram), datagram.last_chunk()) else {
            return;
        };
        if !self.tokens.contains(token) {
            self.tokens.truncate(KEPT_TOKENS - 1);
            self.tokens.push_front(*token);
            let later = self.tails.iter().rev().position(|&it| it == named).unwrap_or(0);
            let before = self.sent.saturating_sub(1 + later as u64);
            self.before_reset = self.before_reset.max(Some(before));
        }
    }

    /// Whether a connection that has been reset was unknown at the other end for all but the first `sent` datagrams.
    pub fn was_unknown_after(&self, sent: u64) -> bool {
        self.before_reset.is_some_and(|it| it <= sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of five datagrams, how many may have reached the old process, after these resets of (token, datagram named).
    fn doubtful(resets: &[(u8, u8)]) -> usize {
        let mut trail = Trail::default();
        (0..5).for_each(|it| trail.note_sent(&[it; 40]));
        for &(token, named) in resets {
            trail.note_reset(&[&[0x40][..], &[named; 8], &[token; 16]].concat());
        }
        (0..5).filter(|&it| !trail.was_unknown_after(it)).count()
    }

    #[test]
    fn only_the_datagrams_before_the_one_that_drew_a_reset_are_in_doubt() {
        assert_eq!([0, 2].map(|named| doubtful(&[(1, named), (1, 4)])), [0, 2]);
        assert_eq!(doubtful(&[]), 5);
        assert_eq!(doubtful(&[(1, 99)]), 4, "it names none");
        assert_eq!(doubtful(&[(1, 0), (2, 3), (3, 1)]), 3, "any of them may be the connection's");
    }
}
