//! The keys of greetings.

use std::hash::{Hash, Hasher};

use kestrel_link::io::env::Env;
use kestrel_link::wire::packet::PairKey;
use kestrel_shred::{PublicKey, Secret, SecretKey};
use siphasher::sip::SipHasher24;

/// What both ends need for a greeting.
pub(crate) struct Secrets {
    /// The transport key.
    pub(crate) key: SecretKey,
    /// Known to this process alone. Cookies and challenges are MACs under it.
    pub(crate) mac_key: Secret<16>,
}

impl Secrets {
    pub(crate) fn mac(&self, value: impl Hash) -> u64 {
        let mut mac = SipHasher24::new_with_key(self.mac_key.expose());
        value.hash(&mut mac);
        mac.finish()
    }

    pub(crate) fn pair_key(&self, env: &Env, peer: PublicKey) -> PairKey {
        env.compute.guest_pair_key(env.cluster.id(), &self.key, &peer)
    }
}
