//! A vote as it travels: sealed, so that only its receiver can read it (V4).

use bytes::{Buf, BufMut, Bytes};
use kestrel_shred::{PublicKey, Secret};
use ring::aead::{self, Aad, CHACHA20_POLY1305, LessSafeKey, UnboundKey};

use crate::wire::nonce::ProcessId;
use crate::wire::packet::PairKey;

/// The most bytes in a vote.
pub const MAX_VOTE_BYTES: usize = 16 << 10;

/// What is sealed besides the client's bytes: the topic, and whether the vote went to all.
const HEAD_BYTES: usize = 4 + 1;
const TAG_BYTES: usize = 16;

/// A number of the client's choice, which sorts votes into streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Topic(pub u32);

/// What a vote says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoteBody {
    /// Its topic.
    pub topic: Topic,
    /// Whether it was sent to every member.
    pub is_to_all: bool,
    /// The client's bytes.
    pub bytes: Bytes,
}

/// The rest of a [`Message::Vote`](crate::wire::message::Message::Vote).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealedVote {
    /// The sender's process. Each has keys of its own, so a restart repeats no nonce under one key.
    process: ProcessId,
    /// The cipher's nonce, which that process uses once.
    number: u64,
    sealed: Bytes,
}

fn key(pair: &PairKey, sender: &PublicKey, process: ProcessId) -> LessSafeKey {
    let material = [&pair.expose()[..], &sender.0, &process.0.to_le_bytes()];
    let key = Secret::<32>::derive("kestrel turbine v7 vote key", &material);
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key.expose()).expect("it has 32 bytes"))
}

fn nonce(number: u64) -> aead::Nonce {
    let mut bytes = [0; aead::NONCE_LEN];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    aead::Nonce::assume_unique_for_key(bytes)
}

impl VoteBody {
    /// Seals it for the validator with which `sender` shares the key `pair`. `process` must not use `number` again.
    pub fn seal(
        &self,
        pair: &PairKey,
        sender: &PublicKey,
        (process, number): (ProcessId, u64),
    ) -> SealedVote {
        let mut bytes = Vec::with_capacity(HEAD_BYTES + self.bytes.len() + TAG_BYTES);
        bytes.put_u32_le(self.topic.0);
        bytes.put_u8(self.is_to_all.into());
        bytes.put_slice(&self.bytes);
        key(pair, sender, process)
            .seal_in_place_append_tag(nonce(number), Aad::empty(), &mut bytes)
            .expect("a vote is far shorter than the cipher's limit");
        SealedVote { process, number, sealed: bytes.into() }
    }
}

impl SealedVote {
    /// What it says; `None` unless `sender` has sealed it under the key `pair`.
    pub fn open(self, pair: &PairKey, sender: &PublicKey) -> Option<VoteBody> {
        let (key, mut bytes) = (key(pair, sender, self.process), Vec::from(self.sealed));
        let len = key.open_in_place(nonce(self.number), Aad::empty(), &mut bytes).ok()?.len();
        let mut bytes = Bytes::from(bytes).slice(..len);
        let (topic, audience) = (Topic(bytes.try_get_u32_le().ok()?), bytes.try_get_u8().ok()?);
        (audience <= 1).then_some(VoteBody { topic, is_to_all: audience == 1, bytes })
    }

    /// How many of the client's bytes it holds.
    pub(crate) fn client_bytes(&self) -> usize {
        self.sealed.len() - HEAD_BYTES - TAG_BYTES
    }

    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.process.0);
        out.put_u64_le(self.number);
        out.put_slice(&self.sealed);
    }

    pub(crate) fn read(mut rest: &[u8]) -> Option<Self> {
        let (process, number) =
            (ProcessId(rest.try_get_u64_le().ok()?), rest.try_get_u64_le().ok()?);
        let fits = rest.len().checked_sub(HEAD_BYTES + TAG_BYTES)? <= MAX_VOTE_BYTES;
        fits.then(|| Self { process, number, sealed: Bytes::copy_from_slice(rest) })
    }
}
