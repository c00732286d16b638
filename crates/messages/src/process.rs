//! Tells a peer's processes apart, by the connection id with which each of them begins its handshakes.
//!
//! The handshake authenticates that id. A node of an earlier release draws all of it at random, and ignores what it says.

use quinn::ConnectionId;
use ring::rand::{SystemRandom, generate};

const MARK: &[u8; 4] = b"kst1";

/// A number that a process draws when its messenger starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Process([u8; 8]);

fn random() -> [u8; 8] {
    generate(&SystemRandom::new()).expect("the system has randomness").expose()
}

impl Process {
    pub fn draw() -> Self {
        Self(random())
    }

    /// An id for one handshake, which nobody can foresee.
    pub fn first_id(self) -> ConnectionId {
        ConnectionId::new(&[&MARK[..], &self.0, &random()].concat())
    }

    pub fn of(first_id: &[u8]) -> Option<Self> {
        first_id.strip_prefix(MARK)?.first_chunk().copied().map(Self)
    }
}
