//! Checking leaders' signatures, within a budget of failures for each peer.
//!
//! A check is the costliest thing that one packet can cause. An honest peer never passes on a bad
//! signature, so only failed checks are charged, and only to the peer that sent the signature.

use std::time::Duration;

use kestrel_shred::{BadSignature, SignedHeader, VerifiedHeader};
use rustc_hash::FxHashMap;

use crate::cluster::epoch::ValidatorIndex;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::port::Port;
use crate::rate_limiter::RateLimiter;
use crate::time::ms;

/// A peer may waste ten checks a second, and ten more in a burst.
const FORGERY_COST: Duration = ms(100);
const FORGERY_BURST: Duration = ms(1000);

#[derive(Default)]
pub struct SignatureBudget {
    /// The peers that have sent a forgery, so at most one entry for each validator.
    forgeries: FxHashMap<ValidatorIndex, RateLimiter>,
}

impl SignatureBudget {
    /// Checks the signature of a header that `from` sent. Whether its signer had the right to sign it is
    /// for the caller to decide (I2).
    pub fn verify_header(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        from: ValidatorIndex,
        header: &SignedHeader,
    ) -> Result<VerifiedHeader, DropReason> {
        self.check(env, out, from, || env.compute.verify(header, env.cluster.id(), &header.signer))
    }

    /// Whether `peer` has ever sent a bad signature.
    pub fn has_forged(&self, peer: ValidatorIndex) -> bool {
        self.forgeries.contains_key(&peer)
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.forgeries.remove(&peer);
    }

    /// Runs `verify` unless `from` has sent too many forgeries, and charges `from` for a failure.
    pub fn check<T>(
        &mut self,
        env: &Env,
        out: &mut dyn Port,
        from: ValidatorIndex,
        verify: impl FnOnce() -> Result<T, BadSignature>,
    ) -> Result<T, DropReason> {
        if self.forgeries.get(&from).is_some_and(|spent| spent.backlog(env.now) > FORGERY_BURST) {
            return Err(DropReason::OverBudget);
        }
        out.count(Counter::SignatureChecks);
        verify().map_err(|BadSignature| {
            self.forgeries.entry(from).or_default().charge(env.now, FORGERY_COST);
            DropReason::BadSignature
        })
    }
}
