//! Hop authentication: each packet carries a MAC under a key that only its two ends know.
//!
//! The MAC has no nonce, so there is none to repeat after a restart. A replayed packet is
//! therefore authentic, and every handler must be safe against seeing it again.

use std::hash::Hasher;
use std::sync::Arc;

use kestrel_shred::{ClusterId, PublicKey, SecretKey};
use siphasher::sip::SipHasher24;

use crate::{Body, Cluster, Compute, KeyPrefix, Packet, Time, ValidatorIndex, WIRE_VERSION};

/// The key that two validators share.
pub type PairKey = [u8; 16];

/// The key that `own` shares with `peer`, who must be in a checked validator set.
pub fn pair_key(cluster: ClusterId, own: &SecretKey, peer: &PublicKey) -> PairKey {
    let secret = own.agree(peer).expect("validator keys are checked when they are enrolled");
    let (low, high) = (own.public().min(*peer), own.public().max(*peer));
    let material = [cluster.0, low.0, high.0, secret];
    blake3::derive_key("kestrel turbine v1 pair key", material.as_flattened()).as_chunks().0[0]
}

/// Seals the packets that one validator sends, and opens those that it receives.
#[derive(Clone)]
pub struct Authenticator {
    prefix: KeyPrefix,
    /// By validator index.
    keys: Arc<[PairKey]>,
}

impl Authenticator {
    /// Agrees on a key with everyone in `cluster`, at about 40 µs each.
    pub fn new(cluster: &Cluster, own: &SecretKey, compute: &dyn Compute) -> Self {
        let keys = compute.pair_keys(cluster.id(), own, cluster.keys());
        Self { prefix: (&own.public()).into(), keys }
    }

    /// The same, with keys for those who have joined `cluster` since.
    pub fn extended(&self, cluster: &Cluster, own: &SecretKey, compute: &dyn Compute) -> Self {
        let agreed = compute.pair_keys(cluster.id(), own, &cluster.keys()[self.keys.len()..]);
        Self { prefix: self.prefix, keys: [&*self.keys, &*agreed].concat().into() }
    }

    /// The packet that carries `body` to `to`.
    pub fn seal(&self, to: ValidatorIndex, body: Body) -> Packet {
        Packet { sender: self.prefix, tag: tag(&self.keys[to.get()], self.prefix, &body), body }
    }

    /// Who sealed `packet` for this validator, if any other member of `cluster` did.
    pub fn open(&self, cluster: &Cluster, now: Time, packet: &Packet) -> Option<ValidatorIndex> {
        let from = cluster.sender(packet.sender, now).filter(|_| packet.sender != self.prefix)?;
        let key = self.keys.get(from.get())?;
        (packet.tag == tag(key, packet.sender, &packet.body)).then_some(from)
    }
}

/// Covering the sender fixes the direction, so a packet cannot be reflected back at it.
fn tag(key: &PairKey, sender: KeyPrefix, body: &Body) -> u64 {
    let mut mac = SipHasher24::new_with_key(key);
    mac.write(&sender.0.to_le_bytes());
    mac.write(match body {
        Body::Shred(_, shred) => shred.digest(),
        Body::Message(bytes) => bytes,
    });
    mac.write(&[WIRE_VERSION, body.kind()]);
    mac.finish()
}
