//! The greeting, by which a follower and an upstream learn each other's keys and addresses (F1).
//!
//! It is the only datagram whose source address counts, and the only one without an envelope. Its
//! three steps are equally long, so that an answer is never larger than what caused it.

use bytes::{Buf, BufMut};
use kestrel_shred::{ClusterId, PublicKey, SecretKey, Signature};

use crate::wire::packet::{GREETING, WIRE_VERSION};

/// Which of the three datagrams of a greeting one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GreetingStep {
    /// The follower names its key, a path and a challenge, and signs them.
    Hello = 1,
    /// The upstream names its key, repeats the rest, and adds a cookie.
    Cookie = 2,
    /// The follower repeats the cookie, with a MAC under the key of the path.
    Join = 3,
    /// No part of a greeting: it carries a [`Move`](crate::wire::moves::Move) between two members.
    Move = 4,
}

/// One datagram of a greeting. The fields that its step does not use are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// The step.
    pub step: GreetingStep,
    /// The sender's key.
    pub key: PublicKey,
    /// The follower's number for the way by which it has sent the `Hello`. Each path makes a guest of its own.
    pub path: u64,
    /// Higher in each `Hello` of the follower. Only a later greeting moves a path to another address.
    pub serial: u64,
    /// Shows the follower that the answer is from whoever got its `Hello`.
    pub challenge: u64,
    /// Shows the upstream that the follower receives at its source address.
    pub cookie: u64,
    /// Shows the upstream that the follower holds its key. A `Hello` has one only between validators that list each other.
    pub tag: u64,
    /// Shows that a `Hello` is from the holder of its key. A `Join` has the tags of its sender's own addresses here.
    pub signature: Signature,
}

impl Greeting {
    /// The length of every greeting.
    pub const BYTES: usize = 3 + 32 + 5 * 8 + 64;

    /// The `Hello` of the holder of `own`.
    pub fn hello(
        cluster: ClusterId,
        own: &SecretKey,
        path: u64,
        serial: u64,
        challenge: u64,
    ) -> Self {
        let (step, key, signature) = (GreetingStep::Hello, own.public(), [0; 64]);
        let hello = Self { step, key, path, serial, challenge, cookie: 0, tag: 0, signature };
        Self { signature: own.sign(&hello.signed_message(cluster)), ..hello }
    }

    /// The `Cookie` with which the holder of `key` answers this `Hello`.
    pub fn answer(&self, key: PublicKey, cookie: u64) -> Self {
        Self { step: GreetingStep::Cookie, key, cookie, tag: 0, signature: [0; 64], ..*self }
    }

    pub fn is_signed(&self, cluster: ClusterId) -> bool {
        self.key.verify(&self.signed_message(cluster), &self.signature).is_ok()
    }

    fn signed_message(&self, cluster: ClusterId) -> Vec<u8> {
        let [path, serial, challenge] =
            [self.path, self.serial, self.challenge].map(u64::to_le_bytes);
        [b"kestrel v4 hello".as_slice(), &cluster.0, &path, &serial, &challenge].concat()
    }

    /// Reads a datagram; `None` if it is not a greeting.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let &[WIRE_VERSION, GREETING, step, ref rest @ ..] =
            <&[u8; Self::BYTES]>::try_from(datagram).ok()?
        else {
            return None;
        };
        let steps =
            [GreetingStep::Hello, GreetingStep::Cookie, GreetingStep::Join, GreetingStep::Move];
        let step = steps.into_iter().find(|&it| it as u8 == step)?;
        let (&key, mut words) = rest.split_first_chunk()?;
        let [path, serial, challenge, cookie, tag] = [(); 5].map(|()| words.get_u64_le());
        let (key, signature) = (PublicKey(key), words.try_into().ok()?);
        Some(Self { step, key, path, serial, challenge, cookie, tag, signature })
    }

    /// The whole datagram.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = vec![WIRE_VERSION, GREETING, self.step as u8];
        bytes.put_slice(&self.key.0);
        for word in [self.path, self.serial, self.challenge, self.cookie, self.tag] {
            bytes.put_u64_le(word);
        }
        bytes.put_slice(&self.signature);
        bytes
    }
}
