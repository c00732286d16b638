//! The keys of greetings.

use std::hash::{Hash, Hasher};

use kestrel_link::io::env::Env;
use kestrel_link::wire::packet::PairKey;
use kestrel_shred::{PublicKey, Secret, SecretKey};
use siphasher::sip::SipHasher24;

/// What both ends need for a greeting.
pub(crate) struct Secrets {
    /// The transport key, or a spare's own key.
    pub(crate) key: SecretKey,
    /// The transport key of a spare's validator, under which it answers the followers that expect that.
    pub(crate) second_key: Option<SecretKey>,
    /// Known to this process alone. Cookies and challenges are MACs under it.
    pub(crate) mac_key: Secret<16>,
}

impl Secrets {
    pub(crate) fn mac(&self, value: impl Hash) -> u64 {
        let mut mac = SipHasher24::new_with_key(self.mac_key.expose());
        value.hash(&mut mac);
        mac.finish()
    }

    /// The key under which to answer a `Hello` with this tag.
    pub(crate) fn key_for(&self, tag: u64) -> &SecretKey {
        let expects_another = tag != 0 && tag != hint(self.key.public());
        self.second_key.as_ref().filter(|_| expects_another).unwrap_or(&self.key)
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &SecretKey> {
        [&self.key].into_iter().chain(&self.second_key)
    }
}

pub(crate) fn pair_key(env: &Env, own: &SecretKey, peer: PublicKey) -> PairKey {
    env.compute.guest_pair_key(env.cluster.id(), own, &peer)
}

/// The tag of a `Hello` that expects `key`, and whose sender shares no pair key with that.
pub(crate) fn hint(key: PublicKey) -> u64 {
    u64::from_le_bytes(key.0.as_chunks().0[0])
}
