//! Making sure that a validator is at its listed address, before serving it much (T4).
//!
//! Answers go to the address that the asker has listed, and can be thousands of times larger than
//! the request. A validator could list a stranger's address and send requests from elsewhere. So
//! each validator is served a small allowance on trust, and more only once it has repeated a
//! challenge that was sent to its address. An honest asker does so while it is using the allowance.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_shred::SecretKey;
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::io::outputs::Outputs;
use crate::time::{Time, ms};
use crate::wire::message::{Message, Probe};

/// All the members together serve an unconfirmed address about this many bytes, unless that leaves
/// each of them less than the least allowance, which covers a request for a whole set and one more.
const CLUSTER_ALLOWANCE_BYTES: usize = 32 << 20;
const LEAST_ALLOWANCE_BYTES: usize = 256 << 10;

/// An asker is challenged once it has used one part in this many of its allowance.
const CHALLENGE_AFTER_ONE_IN: usize = 8;

/// The least time between two challenges to one asker. Each follows a request.
const CHALLENGE_PERIOD: Duration = ms(40);

#[derive(Default)]
struct Asker {
    /// The address at which it last received a challenge.
    confirmed: Option<SocketAddr>,
    /// What it has been served at other addresses since then.
    unconfirmed_bytes: usize,
    challenged_at: Time,
}

pub(crate) struct Addresses {
    challenge_key: [u8; 32],
    /// At most one entry for each validator. None is ever dropped, since that would renew an allowance.
    askers: FxHashMap<ValidatorIndex, Asker>,
}

impl Addresses {
    pub(super) fn new(key: &SecretKey) -> Self {
        let challenge_key =
            blake3::derive_key("kestrel turbine v2 address challenges", &key.seed());
        Self { challenge_key, askers: FxHashMap::default() }
    }

    /// Whether `peer` may be sent an answer of `bytes`. Challenges the peer if it is time to.
    pub(super) fn admit(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        peer: ValidatorIndex,
        bytes: usize,
    ) -> bool {
        let (address, asker) =
            (env.cluster.address(peer, env.now), self.askers.entry(peer).or_default());
        if asker.confirmed == Some(address) {
            return true;
        }
        let members = env.cluster.epoch_at(env.now).members().len();
        let allowance = (CLUSTER_ALLOWANCE_BYTES / members).max(LEAST_ALLOWANCE_BYTES);
        let is_allowed = asker.unconfirmed_bytes < allowance;
        if is_allowed {
            asker.unconfirmed_bytes += bytes;
        }
        if asker.unconfirmed_bytes >= allowance / CHALLENGE_AFTER_ONE_IN
            && env.now >= asker.challenged_at + CHALLENGE_PERIOD
        {
            asker.challenged_at = env.now;
            let probe = Probe { challenge: self.challenge(env, peer, address), report_for: None };
            let nonce = out.nonce(env);
            out.send_message(env, peer, &Message::Probe(nonce, probe));
        }
        is_allowed
    }

    /// Takes the answer to a probe, and returns whether it repeats the challenge for the address
    /// that `peer` has now.
    pub(crate) fn confirm(&mut self, env: &Env, peer: ValidatorIndex, echoed: u64) -> bool {
        let address = env.cluster.address(peer, env.now);
        let is_genuine = echoed == self.challenge(env, peer, address);
        if is_genuine {
            self.askers.insert(peer, Asker { confirmed: Some(address), ..Asker::default() });
        }
        is_genuine
    }

    /// It is never 0, which is the challenge of a probe to a landmark.
    fn challenge(&self, env: &Env, peer: ValidatorIndex, address: SocketAddr) -> u64 {
        let mut mac = blake3::Hasher::new_keyed(&self.challenge_key);
        mac.update(&env.cluster.key(peer).0).update(address.to_string().as_bytes());
        u64::from_le_bytes(mac.finalize().as_bytes().as_chunks().0[0]) | 1
    }
}
