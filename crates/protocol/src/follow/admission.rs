//! The upstream's end of a greeting (F1).
//!
//! A `Hello` costs one MAC and leaves nothing behind. The key agreement, which costs 40 µs, is done only
//! for a sender that has shown that it receives at its source address, and within a budget.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_shred::PublicKey;

use crate::cluster::auth;
use crate::follow::Secrets;
use crate::follow::leases::Leases;
use crate::io::env::Env;
use crate::io::outcome::DropReason;
use crate::io::outputs::{IP_UDP_BYTES, Outputs};
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};
use crate::wire::greeting::{Greeting, GreetingStep};
use crate::wire::packet::PairKey;

/// A cookie is good in the period in which it was made, and in the next.
const COOKIE_PERIOD: Duration = ms(2000);

/// Cookies take at most this share of the link, however many greetings a flood brings.
const COOKIES_LINK_SHARE: f64 = 0.02;
const COOKIES_BURST: Duration = ms(50);

/// A node agrees on 200 keys a second with strangers, and on 20 in a burst.
const AGREEMENT_COST: Duration = ms(5);
const AGREEMENT_BURST: Duration = ms(100);

#[derive(Default)]
pub(super) struct Admission {
    /// The pair keys of the listed followers, which therefore need nothing from the budget that
    /// strangers can use up.
    listed: BTreeMap<PublicKey, PairKey>,
    cookies: RateLimiter,
    agreements: RateLimiter,
}

impl Admission {
    pub(super) fn expect(&mut self, env: &Env, secrets: &Secrets, listed: &[PublicKey]) {
        self.listed = listed.iter().map(|&key| (key, secrets.pair_key(env, key))).collect();
    }

    /// Answers with a cookie, unless the sender would be refused anyway.
    pub(super) fn hello(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        leases: &Leases,
        from: SocketAddr,
        hello: Greeting,
    ) -> Result<(), DropReason> {
        if !leases.would_admit(env, &hello.key) {
            return Err(DropReason::GuestRefused);
        }
        let cost = env.link_rate.times(COOKIES_LINK_SHARE).time_for(Greeting::BYTES + IP_UDP_BYTES);
        if !self.cookies.admit(env.now, cost, COOKIES_BURST) {
            return Err(DropReason::GuestRefused);
        }
        let (key, challenge) = (secrets.key.public(), hello.challenge);
        let cookie = cookie(secrets, from, &hello.key, env.now);
        out.greet(
            env,
            from,
            Greeting { step: GreetingStep::Cookie, key, challenge, cookie, tag: 0 },
        );
        Ok(())
    }

    /// Admits the sender as a guest at `from`.
    pub(super) fn join(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        leases: &mut Leases,
        from: SocketAddr,
        join: Greeting,
    ) -> Result<(), DropReason> {
        let is_its_cookie = |made: Time| join.cookie == cookie(secrets, from, &join.key, made);
        if !is_its_cookie(env.now) && !is_its_cookie(env.now - COOKIE_PERIOD) {
            return Err(DropReason::Unauthenticated);
        } else if !leases.would_admit(env, &join.key) {
            return Err(DropReason::GuestRefused);
        }
        let known = out.guests().with_key(&join.key);
        let pair_key = match known.map(|it| it.pair_key).or(self.listed.get(&join.key).cloned()) {
            Some(pair_key) => pair_key,
            None if self.agreements.admit(env.now, AGREEMENT_COST, AGREEMENT_BURST) => {
                secrets.pair_key(env, join.key)
            }
            None => return Err(DropReason::GuestRefused),
        };
        if join.tag != auth::join_tag(&pair_key, &join.key, join.cookie) {
            return Err(DropReason::Unauthenticated);
        }
        let guest = out.guests().admit(join.key, pair_key, from);
        leases.open(env, secrets, guest, join.key);
        Ok(())
    }
}

fn cookie(secrets: &Secrets, address: SocketAddr, key: &PublicKey, now: Time) -> u64 {
    secrets.mac(("cookie", address, key, now.0 / COOKIE_PERIOD.as_nanos() as u64))
}
