//! The upstream's end of a greeting (F1).
//!
//! A `Hello` costs one MAC and leaves nothing behind. The key agreement, which costs 40 µs, is done only
//! for a sender that has shown that it receives at its source address, and within a budget.
//!
//! A validator is answered whatever the policy (T5), but anyone can name a validator's key. So such a `Hello`
//! must come from the validator's listed address, or else be tagged or signed, and have a serial that it has not used.
//! Forged `Hello`s can use up the checks of signatures, but not those of tags, nor the budget of the `Hello`s that pass.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use kestrel_link::cluster::auth::PathKeys;
use kestrel_link::cluster::guests::{Guest, Precedence, Serials};
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::IP_UDP_BYTES;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::greeting::Greeting;
use kestrel_link::wire::packet::PairKey;
use kestrel_shred::{PublicKey, SecretKey};

use crate::leases::Leases;
use crate::secrets::{Secrets, pair_key};
use kestrel_link::io::outputs::Outputs;

/// A cookie is good in the period in which it was made, and in the next.
const COOKIE_PERIOD: Duration = ms(2000);

/// Cookies take at most this share of the link for each budget, however many greetings a flood brings.
const COOKIES_LINK_SHARE: f64 = 0.02 / Standing::ALL.len() as f64;
const COOKIES_BURST: Duration = ms(100);

/// For each budget a node agrees on 200 keys a second, and on 20 in a burst. It checks as many signatures.
const AGREEMENT_COST: Duration = ms(5);
const AGREEMENT_BURST: Duration = ms(100);

/// How long a network counts as a source of forged `Hello`s.
const FORGER_REMEMBERED: Duration = ms(10_000);

/// The most guests with one key. That is more paths than hosts which pass greetings on can have an honest node open.
const MAX_PATHS: usize = 64;

/// The most ranges in which one validator's serials are remembered.
const SERIAL_RANGES: usize = 4;

/// Ranges, in rising order, that cover all the serials which a validator is known to have used. The highest serial
/// alone would not do: one process that started with a fast clock would shut out all the later ones.
#[derive(Default)]
struct UsedSerials(Vec<RangeInclusive<u64>>);

impl UsedSerials {
    fn has(&self, serial: u64) -> bool {
        self.0.iter().any(|range| range.contains(&serial))
    }

    fn add(&mut self, serial: u64) {
        if self.has(serial) {
            return;
        }
        let ranges = &mut self.0;
        let place = ranges.partition_point(|range| *range.end() < serial);
        ranges.insert(place, serial..=serial);
        // The narrowest gap is closed, but not the one in which the validator's next serials will be.
        let gaps = (0..ranges.len() - 1).filter(|&gap| gap != place);
        let narrowest = gaps.min_by_key(|&gap| ranges[gap + 1].start() - ranges[gap].end());
        if let Some(gap) = narrowest.filter(|_| ranges.len() > SERIAL_RANGES) {
            let above = ranges.remove(gap + 1);
            ranges[gap] = *ranges[gap].start()..=*above.end();
        }
    }
}

/// Why a `Hello` is answered. Each reason has a budget of its own, for the cookie and for the `Join` that returns it.
#[derive(Clone, Copy, Hash)]
enum Standing {
    /// A validator has tagged or signed it.
    Validator,
    /// It names a validator, and comes from that one's listed address, which anyone can forge.
    AtListedAddress,
    /// The policy allows the key that it names.
    Allowed,
}

impl Standing {
    const ALL: [Self; 3] = [Self::Validator, Self::AtListedAddress, Self::Allowed];
}

#[derive(Default)]
struct Budget {
    cookies: RateLimiter,
    agreements: RateLimiter,
}

#[derive(Default)]
pub(crate) struct Admission {
    /// The pair keys of the listed followers, which therefore need nothing from the budget that
    /// strangers can use up. They are by the follower's key and this node's.
    listed: BTreeMap<(PublicKey, PublicKey), PairKey>,
    /// By [`Standing`].
    budgets: [Budget; 3],
    signature_checks: RateLimiter,
    /// When a forged `Hello` last came from each network. The budget for checks bounds it.
    forgers: BTreeMap<IpAddr, Time>,
    /// By the validators' transport keys.
    serials: BTreeMap<PublicKey, UsedSerials>,
}

impl Admission {
    pub(crate) fn expect(&mut self, env: &Env, secrets: &Secrets, listed: &[PublicKey]) {
        let pairs = listed.iter().flat_map(|&key| secrets.keys().map(move |own| (key, own)));
        self.listed =
            pairs.map(|(key, own)| ((key, own.public()), pair_key(env, own, key))).collect();
    }

    /// Answers with a cookie, unless the sender would be refused anyway.
    pub(crate) fn hello(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        leases: &Leases,
        from: SocketAddr,
        hello: Greeting,
    ) -> Result<(), DropReason> {
        let standing =
            self.standing(env, out, leases, from, &hello).ok_or(DropReason::GuestRefused)?;
        let cost = env.link_rate.times(COOKIES_LINK_SHARE).time_for(Greeting::BYTES + IP_UDP_BYTES);
        if !self.budgets[standing as usize].cookies.admit(env.now, cost, COOKIES_BURST) {
            return Err(DropReason::GuestRefused);
        }
        let own = secrets.key_for(hello.tag).public();
        let cookie = cookie(secrets, (from, standing, own), &hello, env.now);
        out.greet(env, from, hello.answer(own, cookie));
        Ok(())
    }

    fn standing(
        &mut self,
        env: &Env,
        out: &Outputs,
        leases: &Leases,
        from: SocketAddr,
        hello: &Greeting,
    ) -> Option<Standing> {
        let is_new = env.cluster.hears_key(&hello.key, env.now)
            && self.serials.get(&hello.key).is_none_or(|used| !used.has(hello.serial));
        if !is_new || !out.authenticator().is_tagged(&env.cluster, env.now, hello) {
            if env.cluster.lists_at(&hello.key, from, env.now) {
                return Some(Standing::AtListedAddress);
            } else if leases.may_follow(&hello.key) {
                return Some(Standing::Allowed);
            } else if !is_new || !self.is_signed(env, from, hello) {
                return None;
            }
        }
        self.serials.entry(hello.key).or_default().add(hello.serial);
        Some(Standing::Validator)
    }

    /// Checks the signature, within the budget. A network that has lately sent a forgery leaves half of the burst to others.
    fn is_signed(&mut self, env: &Env, from: SocketAddr, hello: &Greeting) -> bool {
        let network = match from.ip().to_canonical() {
            IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() >> 64 << 64).into()),
            ip => ip,
        };
        let burst = AGREEMENT_BURST / if self.forgers.contains_key(&network) { 2 } else { 1 };
        if !self.signature_checks.admit(env.now, AGREEMENT_COST, burst) {
            return false;
        }
        let is_signed = hello.is_signed(env.cluster.id());
        self.forgers.extend((!is_signed).then_some((network, env.now)));
        is_signed
    }

    /// Admits the sender as a guest at `from`.
    pub(crate) fn join(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        secrets: &Secrets,
        leases: &mut Leases,
        (from, asked_at): (SocketAddr, Option<IpAddr>),
        join: Greeting,
    ) -> Result<(), DropReason> {
        let Greeting { key, path, serial, .. } = join;
        let is_its_cookie = |&(standing, own): &(Standing, &SecretKey)| {
            let made_at = |time| cookie(secrets, (from, standing, own.public()), &join, time);
            [env.now, env.now - COOKIE_PERIOD].map(made_at).contains(&join.cookie)
        };
        let mut answers = secrets.keys().flat_map(|own| Standing::ALL.map(|it| (it, own)));
        let (standing, own) = answers.find(is_its_cookie).ok_or(DropReason::Unauthenticated)?;
        let is_validator = env.cluster.hears_key(&key, env.now);
        if !is_validator && !leases.may_follow(&key) {
            return Err(DropReason::GuestRefused);
        }
        let paths = out.guests().with_key(key);
        let pair_key = match paths.first() {
            Some(known) => known.pair_key.clone(),
            None => self.agree(env, &secrets.key, standing, key)?,
        };
        // A guest keeps the pair key of this node's first key, which its other paths may need.
        let of_path = match own.public() == secrets.key.public() {
            true => pair_key.clone(),
            false => self.agree(env, own, standing, key)?,
        };
        let path_keys = PathKeys::new(&of_path, &key, &own.public(), path);
        let is_bound = path_keys.is_bound(&join, from);
        if !is_bound && join.tag != path_keys.join(key, &join).tag {
            return Err(DropReason::Unauthenticated);
        }
        let path_keys = path_keys.reversed();
        let (serials, has_moved) = match out.guests().find(path_keys.peer) {
            None if paths.len() >= MAX_PATHS => return Err(DropReason::GuestRefused),
            None => (Serials::default(), true),
            Some((_, known)) => (known.serials, known.address != from),
        };
        let serials = serials.after(serial, is_bound).ok_or(DropReason::Replayed)?;
        if is_validator {
            self.serials.entry(key).or_default().add(serial);
        }
        let precedence = match (self.listed.contains_key(&(key, own.public())), is_validator) {
            (true, _) => Precedence::Listed,
            (false, true) => Precedence::Validator,
            (false, false) => Precedence::Stranger,
        };
        let guest =
            Guest { key, pair_key, path, path_keys, address: from, asked_at, serials, precedence };
        leases.open(env, secrets, (out.guests().admit(guest), key), has_moved);
        Ok(())
    }

    fn agree(
        &mut self,
        env: &Env,
        own: &SecretKey,
        standing: Standing,
        key: PublicKey,
    ) -> Result<PairKey, DropReason> {
        if let Some(listed) = self.listed.get(&(key, own.public())) {
            return Ok(listed.clone());
        }
        let budget = &mut self.budgets[standing as usize].agreements;
        let is_admitted = budget.admit(env.now, AGREEMENT_COST, AGREEMENT_BURST);
        is_admitted.then(|| pair_key(env, own, key)).ok_or(DropReason::GuestRefused)
    }

    pub(crate) fn sweep(&mut self, env: &Env) {
        self.serials.retain(|key, _| env.cluster.hears_key(key, env.now));
        self.forgers.retain(|_, &mut at| env.now < at + FORGER_REMEMBERED);
    }
}

/// It covers the challenge, so that nobody can get one for a `Hello` before that has been sent.
fn cookie(
    secrets: &Secrets,
    ends: (SocketAddr, Standing, PublicKey),
    greeting: &Greeting,
    now: Time,
) -> u64 {
    let Greeting { key, path, serial, challenge, .. } = greeting;
    let period = now.0 / COOKIE_PERIOD.as_nanos() as u64;
    secrets.mac(("cookie", ends, key, path, serial, challenge, period))
}
