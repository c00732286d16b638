//! Sealing datagrams, and the keys that a follower and an upstream do that with (F1).

use crate::wire::class::Class;
use crate::wire::datagram::{Datagram, Enveloped, Frame, Head};
use crate::wire::greeting::{Greeting, GreetingStep};
use crate::wire::moves::address_bytes;
use crate::wire::packet::{Body, GREETING, KeyPrefix, PairKey, WIRE_VERSION};
use kestrel_shred::{PublicKey, Secret};
use siphasher::sip::SipHasher24;
use std::hash::Hasher;
use std::net::SocketAddr;

/// A shred's own MAC; `None` for a message. It covers the sender's prefix, so a shred cannot be reflected back at its sender.
#[inline]
pub(super) fn shred_tag(key: &PairKey, sender: KeyPrefix, body: &Body) -> Option<u64> {
    let (digest, [kind, edition], frame) = body.covered()?;
    let ((words, rest), mut mac) = (digest.as_chunks(), SipHasher24::new_with_key(key.expose()));
    mac.write_u64(sender.0.to_le());
    words.iter().for_each(|&word| mac.write_u64(u64::from_ne_bytes(word)));
    rest.iter().for_each(|&byte| mac.write_u8(byte));
    mac.write_u32(u32::from_ne_bytes([kind, edition, WIRE_VERSION, frame]));
    Some(mac.finish())
}

/// Seals datagrams for one peer.
#[derive(Clone, Debug)]
pub(crate) struct Sealer {
    pub(crate) key: PairKey,
    pub(crate) sender: KeyPrefix,
}

impl Sealer {
    /// The datagram that carries `body` alone, and has no number.
    pub(crate) fn seal(&self, body: Body) -> Datagram {
        let class = if matches!(body, Body::Message(_)) { Class::MESSAGES } else { Class::FIRST };
        self.seal_as(class, body)
    }

    pub(crate) fn seal_as(&self, class: Class, body: Body) -> Datagram {
        let head = Head { class, sender: self.sender, from: 0, to: 0, number: 0, time: 0, tag: 0 };
        self.seal_head(Datagram {
            head,
            frames: [Frame { tag: self.frame_tag(&body), body }].into(),
        })
    }

    /// The tag of the [`Frame`] of `body`.
    #[inline]
    pub(crate) fn frame_tag(&self, body: &Body) -> u64 {
        shred_tag(&self.key, self.sender, body).unwrap_or(0)
    }

    /// Gives `datagram` the tag that fits the rest of it.
    pub(crate) fn seal_head(&self, mut datagram: Datagram) -> Datagram {
        datagram.head.tag = datagram.tag_under(&self.key);
        datagram
    }
}

/// One end's keys for one path between a follower and an upstream (F1).
#[derive(Clone)]
pub struct PathKeys {
    pub(super) key: PairKey,
    /// What each end's packets name as their sender. A key's prefix would not tell its paths apart.
    own: KeyPrefix,
    pub peer: KeyPrefix,
}

impl PathKeys {
    /// The follower's end. `pair_key` is the [`guest_pair_key`](crate::cluster::guests::guest_pair_key) of the two.
    pub fn new(pair_key: &PairKey, follower: &PublicKey, upstream: &PublicKey, path: u64) -> Self {
        let material = [&follower.0[..], &upstream.0, &path.to_le_bytes(), pair_key.expose()];
        let senders = Secret::<16>::derive("kestrel turbine v4 path senders", &material);
        let [own, peer] =
            [0, 1].map(|end| KeyPrefix(u64::from_le_bytes(senders.expose().as_chunks().0[end])));
        Self { key: Secret::derive("kestrel turbine v4 path key", &material), own, peer }
    }

    /// The keys of the other end.
    pub fn reversed(self) -> Self {
        Self { key: self.key, own: self.peer, peer: self.own }
    }

    /// The datagram that carries `body` alone to the other end.
    pub fn seal(&self, body: Body) -> Datagram {
        self.sealer().seal(body)
    }

    pub(super) fn sealer(&self) -> Sealer {
        Sealer { key: self.key.clone(), sender: self.own }
    }

    /// The `Join` with which this end, the holder of `key`, returns a `Cookie`.
    pub fn join(&self, key: PublicKey, cookie: &Greeting) -> Greeting {
        let words = [cookie.serial, cookie.challenge, cookie.cookie].map(u64::to_le_bytes);
        let tag = mac(&self.key, self.own, words.as_flattened(), GREETING);
        Greeting { step: GreetingStep::Join, key, tag, signature: [0; 64], ..*cookie }
    }

    /// Adds to `join` a tag for each of the first 8 of the follower's `own` addresses. Port 0 stands for any.
    pub fn bind(&self, mut join: Greeting, own: &[SocketAddr]) -> Greeting {
        let tags = Vec::from_iter(own.iter().map(|&address| self.address_tag(&join, address)));
        join.signature.as_chunks_mut().0.iter_mut().zip(tags).for_each(|(place, tag)| *place = tag);
        join
    }

    /// Whether the follower has made `join` for `source` as an address of its own.
    pub fn is_bound(&self, join: &Greeting, source: SocketAddr) -> bool {
        let tags = [source, SocketAddr::new(source.ip(), 0)].map(|it| self.address_tag(join, it));
        join.signature.as_chunks().0.iter().any(|tag| tags.contains(tag))
    }

    fn address_tag(&self, join: &Greeting, address: SocketAddr) -> [u8; 8] {
        let words = [join.serial, join.challenge, join.cookie].map(u64::to_le_bytes);
        let covered = [words.as_flattened(), &address_bytes(address)].concat();
        mac(&self.key, self.own, &covered, GREETING).to_le_bytes()
    }
}

pub(super) fn mac(key: &PairKey, sender: KeyPrefix, covered: &[u8], kind: u8) -> u64 {
    let mut mac = SipHasher24::new_with_key(key.expose());
    mac.write(&sender.0.to_le_bytes());
    mac.write(covered);
    mac.write(&[WIRE_VERSION, kind]);
    mac.finish()
}
