//! The greeting, by which a follower and an upstream learn each other's keys and addresses (F1).
//!
//! It is the only datagram whose source address counts, and the only one without an envelope. Its
//! three steps are equally long, so that an answer is never larger than what caused it.

use bytes::{Buf, BufMut};
use kestrel_shred::PublicKey;

use crate::wire::packet::{GREETING, WIRE_VERSION};

/// Which of the three datagrams of a greeting one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GreetingStep {
    /// The follower names its key, and a challenge.
    Hello = 1,
    /// The upstream names its key, repeats the challenge, and adds a cookie.
    Cookie = 2,
    /// The follower repeats the cookie, with a MAC under their pair key.
    Join = 3,
}

/// One datagram of a greeting. The fields that its step does not use are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// The step.
    pub step: GreetingStep,
    /// The sender's key.
    pub key: PublicKey,
    /// Shows the follower that the answer is from whoever got its `Hello`.
    pub challenge: u64,
    /// Shows the upstream that the follower receives at its source address.
    pub cookie: u64,
    /// Shows the upstream that the follower holds its key.
    pub tag: u64,
}

impl Greeting {
    /// The length of every greeting.
    pub const BYTES: usize = 3 + 32 + 3 * 8;

    /// Reads a datagram; `None` if it is not a greeting.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let &[WIRE_VERSION, GREETING, step, ref rest @ ..] =
            <&[u8; Self::BYTES]>::try_from(datagram).ok()?
        else {
            return None;
        };
        let steps = [GreetingStep::Hello, GreetingStep::Cookie, GreetingStep::Join];
        let step = steps.into_iter().find(|&it| it as u8 == step)?;
        let (&key, mut words) = rest.split_first_chunk()?;
        let [challenge, cookie, tag] = [(); 3].map(|()| words.get_u64_le());
        Some(Self { step, key: PublicKey(key), challenge, cookie, tag })
    }

    /// The whole datagram.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![WIRE_VERSION, GREETING, self.step as u8];
        bytes.put_slice(&self.key.0);
        [self.challenge, self.cookie, self.tag].into_iter().for_each(|it| bytes.put_u64_le(it));
        bytes
    }
}
