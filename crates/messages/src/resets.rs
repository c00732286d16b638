//! Stateless resets that say which datagram has drawn them, and how old their process is.
//!
//! A process resets a connection that it does not know, as after a restart. A body has not reached the process before it if both
//! of these hold, and can then be sent again:
//!
//! - It was written after the new process had begun. That alone would not do if an address moves between two live hosts.
//! - It left no earlier than the datagram that drew the reset. That alone would not do if that datagram was overtaken.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::crypto::{CryptoError, HmacKey};
use ring::hmac;

use crate::header::{self, Id, Tail, Token};

/// So many datagrams of a [`Trail`] can be told apart. That is over twice what short messages may have under way.
const KEPT_TAILS: usize = 512;

/// A node has at most two connections with a peer, and a process may have had as many before.
const KEPT_TOKENS: usize = 4;

/// An age is three bytes of milliseconds, since the shortest reset has room for no more. This one stands for any greater.
const OLDEST_MS: u32 = 0xff_ffff;

/// The key of the tokens. Quinn derives a reset's token and sends the reset before it does anything else.
pub struct Resetter {
    key: hmac::Key,
    began: Instant,
    /// The latest token that was derived, and its id.
    latest: Mutex<(Token, Id)>,
    /// The datagrams that quinn is handling.
    batch: Mutex<Vec<(Id, Tail)>>,
}

impl Resetter {
    pub fn new(secret: &[u8]) -> Self {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        Self { key, began: Instant::now(), latest: Mutex::default(), batch: Mutex::default() }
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
        let age = self.began.elapsed().as_millis().min(OLDEST_MS.into()) as u32;
        let stamp = [&tail, &age.to_le_bytes()[..3]].concat();
        Some([&[*first][..], &stamp, rest.get(stamp.len()..)?, &token].concat())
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

/// A point in a [`Trail`].
#[derive(Clone, Copy)]
pub struct Mark {
    /// How many datagrams had left.
    sent: u64,
    at: Instant,
}

/// The datagrams that have left for a dialled address, and the resets that have come from there.
pub struct Trail {
    dialled_at: Instant,
    sent: u64,
    /// Those of the latest datagrams, the oldest first.
    tails: VecDeque<Tail>,
    /// Only the first reset with a token counts, since that ends its connection.
    tokens: VecDeque<Token>,
    /// From where on the connection was unknown at the other end. The trail cannot tell whose a reset is, so this is the latest.
    unknown_from: Option<Mark>,
}

impl Trail {
    pub fn new(dialled_at: Instant) -> Self {
        let (tails, tokens) = (VecDeque::new(), VecDeque::new());
        Self { dialled_at, sent: 0, tails, tokens, unknown_from: None }
    }

    pub fn mark(&self, at: Instant) -> Mark {
        Mark { sent: self.sent, at }
    }

    pub fn note_sent(&mut self, datagram: &[u8]) {
        if self.tails.len() == KEPT_TAILS {
            self.tails.pop_front();
        }
        self.tails.push_back(header::tail(datagram));
        self.sent += 1;
    }

    /// Takes a datagram that may be a reset.
    pub fn note_reset(&mut self, now: Instant, datagram: &[u8]) {
        let Some(token) = datagram.last_chunk().filter(|it| !self.tokens.contains(it)) else {
            return;
        };
        self.tokens.truncate(KEPT_TOKENS - 1);
        self.tokens.push_front(*token);
        // Without a restart that the reset shows, only a body in the very last datagram is sent again.
        let last = Mark { sent: self.sent.saturating_sub(1), at: self.dialled_at };
        let new = self.read_restart(now, datagram).unwrap_or(last);
        let old = self.unknown_from.unwrap_or(new);
        self.unknown_from = Some(Mark { sent: old.sent.max(new.sent), at: old.at.max(new.at) });
    }

    /// What a reset shows, if it is stamped and its process is younger than the connection.
    fn read_restart(&self, now: Instant, reset: &[u8]) -> Option<Mark> {
        let (named, &[a, b, c]) = (header::short_id(reset)?, reset.get(9..)?.first_chunk()?);
        let later = self.tails.iter().rev().position(|&it| it == named)?;
        let age = Some(u32::from_le_bytes([a, b, c, 0])).filter(|&it| it < OLDEST_MS)?;
        // The reset's way here only makes this later than the true start.
        let at = now.checked_sub(Duration::from_millis(age.into()))?;
        (at > self.dialled_at).then_some(Mark { sent: self.sent - 1 - later as u64, at })
    }

    /// Whether a connection that has been reset was unknown at the other end from this `mark` on.
    pub fn was_unknown_from(&self, mark: Mark) -> bool {
        self.unknown_from.is_some_and(|it| it.sent <= mark.sent && it.at <= mark.at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five datagrams leave 10 to 14 s after the dial, each with a body. Returns how many of those may have reached the old
    /// process, after these resets of (token, datagram named, age in seconds), which come at 20 s.
    fn doubtful(resets: &[(u8, u8, u32)]) -> usize {
        let start = Instant::now();
        let (mut trail, at) = (Trail::new(start), |it: u8| start + Duration::from_secs(it.into()));
        let marks = [0, 1, 2, 3, 4].map(|it| {
            let mark = trail.mark(at(10 + it));
            trail.note_sent(&[it; 40]);
            mark
        });
        for &(token, named, age) in resets {
            let age = (1000 * age).to_le_bytes();
            trail.note_reset(at(20), &[&[0x40][..], &[named; 8], &age[..3], &[token; 16]].concat());
        }
        marks.into_iter().filter(|&it| !trail.was_unknown_from(it)).count()
    }

    #[test]
    fn only_the_datagrams_before_the_one_that_drew_a_reset_are_in_doubt() {
        assert_eq!([0, 2].map(|named| doubtful(&[(1, named, 15), (1, 4, 15)])), [0, 2]);
        assert_eq!(doubtful(&[]), 5);
        assert_eq!(doubtful(&[(1, 99, 15)]), 4, "it names none");
        let three = [(1, 0, 15), (2, 3, 15), (3, 1, 15)];
        assert_eq!(doubtful(&three), 3, "any of them may be the connection's");
    }

    // Bug 3800.
    #[test]
    fn datagrams_that_may_have_overtaken_the_one_that_drew_a_reset_are_in_doubt() {
        assert_eq!([7, 1].map(|age| doubtful(&[(1, 0, age)])), [3, 5]);
        assert_eq!(
            doubtful(&[(1, 0, 60)]),
            4,
            "its process has run beside the old one, or is that"
        );
    }
}
