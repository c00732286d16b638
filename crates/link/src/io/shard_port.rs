//! The [`Port`] of a shard on another thread. It goes by a copy of what the link knows, and sums up what the link must learn.
//!
//! Only the pacer, the guests and the datagrams' numbers are shared. A run for an address that may be a stranger's is left to the link, which alone
//! keeps the allowances (T4).

use std::sync::Arc;

use rustc_hash::FxHashSet;

use crate::Link;
use crate::cluster::auth::Authenticator;
use crate::cluster::epoch::ValidatorIndex;
use crate::envelope::{Notice, Packer, Train, Unpacker};
use crate::io::counters::{Counter, Counters};
use crate::io::env::Env;
use crate::io::outputs::{IP_UDP_BYTES, Priority};
use crate::io::pacer::Pacer;
use crate::io::port::Port;
use crate::io::run::{Parcel, Run};
use crate::peers::RENEWAL_LEAD;
use crate::rate_limiter::Rate;
use crate::time::Time;

/// The link counts as busy while this many packets wait to be flushed. They take about a millisecond to send, after which
/// their thread should look at its socket again.
const MOST_PACKED: usize = 1024;

/// What the link knew at one moment.
#[derive(Clone)]
pub struct LinkView {
    env: Env,
    auth: Authenticator,
    pacer: Arc<Pacer>,
    upstreams: Option<Vec<ValidatorIndex>>,
    link_rate: Rate,
    shreds_in_a_datagram: usize,
    nothing_spare_until: Option<Time>,
    sheds: bool,
    /// By validator index, for the addresses of that moment.
    paths: Arc<[Path]>,
}

#[derive(Clone, Copy)]
struct Path {
    confirmed_until: Time,
    size: u16,
    /// Whether the link should see some of its traffic, so that it renews the confirmation or tries a jumbo size.
    is_watched: bool,
}

impl LinkView {
    pub fn of(link: &Link) -> Self {
        let Link { env, out, .. } = link;
        let path = |(peer, confirmed_until)| Path {
            confirmed_until,
            size: out.sizes.of(peer) as u16,
            is_watched: env.now + RENEWAL_LEAD >= confirmed_until || out.sizes.awaits_traffic(peer),
        };
        Self {
            env: env.clone(),
            auth: out.authenticator().clone(),
            pacer: out.pacer.clone(),
            upstreams: out.upstreams.clone(),
            link_rate: out.link_rate(env),
            shreds_in_a_datagram: out.sizes.shreds_in_a_datagram(),
            nothing_spare_until: out.has_nothing_spare_until(env),
            sheds: out.lags.stands_out(env.now),
            paths: (0..).map(ValidatorIndex).zip(out.peers.confirmed_until()).map(path).collect(),
        }
    }

    pub fn made_at(&self) -> Time {
        self.env.now
    }

    /// Whether it is still right about who is who. Its measurements and confirmations grow old in any case.
    pub fn is_current(&self, link: &Link) -> bool {
        let (old, new) = (&self.env, &link.env);
        let running = |env: &Env| env.cluster.epoch_at(env.now).spec().first_slot;
        Arc::ptr_eq(&old.cluster, &new.cluster)
            && (old.me, old.first_known_slot) == (new.me, new.first_known_slot)
            && (old.link_rate, running(old)) == (new.link_rate, running(new))
            && self.auth.has_keys_of(link.authenticator())
            && self.upstreams == link.out.upstreams
    }
}

/// What a port has gathered for the link.
#[derive(Default)]
pub struct Tally {
    counters: Counters,
    /// The datagrams that it has sent itself, and their length.
    sent: (usize, usize),
    /// The bytes that have come, and those of them that were answers to requests.
    received: (u64, u64),
    heard: Option<(ValidatorIndex, Time)>,
    notices: Vec<Notice>,
    /// Those that the link is to send. The pacer has been charged for them.
    runs: Vec<(ValidatorIndex, Run, bool)>,
}

impl Tally {
    /// How many things it has that should not wait.
    pub fn errands(&self) -> usize {
        self.runs.len() + self.notices.len()
    }

    pub fn add_to(self, link: &mut Link) {
        let Link { env, out, .. } = link;
        self.counters.iter().for_each(|(counter, n)| out.count_many(counter, n as usize));
        out.note_sent(env, self.sent.0, self.sent.1);
        out.law.traffic.received += self.received.0;
        out.law.traffic.repaired += self.received.1;
        self.heard.into_iter().for_each(|(from, at)| out.note_heard(env, from, at));
        self.notices.into_iter().for_each(|notice| out.take_notice(env, notice));
        for (to, run, is_bulk) in self.runs {
            out.pacer.refund(env, bytes_on_link(&run));
            out.send_run(env, to, &run, is_bulk);
        }
    }
}

fn bytes_on_link(run: &Run) -> usize {
    run.wire_len() + run.len() * IP_UDP_BYTES
}

pub struct ShardPort {
    view: LinkView,
    rng: fastrand::Rng,
    /// Whether its thread has a socket. Otherwise the link sends all its runs.
    sends_itself: bool,
    /// The peers of which the link has been left a run under this view, since it watches their paths.
    shown: FxHashSet<ValidatorIndex>,
    packer: Packer,
    /// How many packets that has.
    packed: usize,
    unpacker: Unpacker,
    tally: Option<Box<Tally>>,
}

impl ShardPort {
    pub fn new(link: &mut Link, sends_itself: bool) -> Self {
        let (view, rng) = (LinkView::of(link), link.out.rng.fork());
        let lines = &link.out.lines;
        let (packer, unpacker) = (Packer::new(lines.clone()), Unpacker::new(lines.clone()));
        Self {
            view,
            rng,
            sends_itself,
            shown: FxHashSet::default(),
            packer,
            packed: 0,
            unpacker,
            tally: None,
        }
    }

    /// Goes by `view` from now on, and returns its `Env`.
    pub fn follow(&mut self, view: LinkView) -> Env {
        self.view = view;
        self.shown.clear();
        self.view.env.clone()
    }

    /// The `Env` of its view, whose time is that of the addresses which the view confirms.
    pub fn env(&self) -> &Env {
        &self.view.env
    }

    /// Gives `send` the datagrams for all its runs.
    pub fn flush(&mut self, env: &Env, send: impl FnMut(Train)) {
        self.packed = 0;
        self.packer.flush(&env.cluster, env.now, |_| None, send);
    }

    pub fn tally(&self) -> Option<&Tally> {
        self.tally.as_deref()
    }

    pub fn take_tally(&mut self) -> Option<Box<Tally>> {
        self.tally.take()
    }

    fn sums(&mut self) -> &mut Tally {
        self.tally.get_or_insert_default()
    }

    /// The size of the path to `to`, unless the link is to send this run.
    fn own_path(&mut self, now: Time, to: ValidatorIndex) -> Option<usize> {
        let path = self.view.paths.get(to.get()).filter(|_| self.sends_itself)?;
        let is_own = now < path.confirmed_until && !(path.is_watched && self.shown.insert(to));
        is_own.then_some(path.size.into())
    }
}

impl Port for ShardPort {
    fn authenticator(&self) -> &Authenticator {
        &self.view.auth
    }

    fn unpacker(&mut self) -> (&mut Unpacker, &Authenticator) {
        (&mut self.unpacker, &self.view.auth)
    }

    fn take_notices(&mut self, _: &Env) {
        let notices = self.unpacker.notices();
        if !notices.is_empty() {
            self.sums().notices.extend(notices);
        }
    }

    fn rng(&mut self) -> &mut fastrand::Rng {
        &mut self.rng
    }

    fn upstreams(&self) -> Option<&[ValidatorIndex]> {
        self.view.upstreams.as_deref()
    }

    fn link_rate(&self, _: &Env) -> Rate {
        self.view.link_rate
    }

    fn shreds_in_a_datagram(&self) -> usize {
        self.view.shreds_in_a_datagram
    }

    fn link_busy_until(&mut self, env: &Env, priority: Priority) -> Option<Time> {
        if self.packed >= MOST_PACKED {
            return Some(env.now);
        }
        let must_yield = |&until: &Time| priority == Priority::Spare && env.now < until;
        let yields_until = self.view.nothing_spare_until.filter(must_yield);
        yields_until.or_else(|| self.view.pacer.busy_until(env, priority))
    }

    fn send_run(&mut self, env: &Env, to: ValidatorIndex, run: &Run, is_bulk: bool) {
        if self.view.sheds && run.is_relayed(env) {
            return self.count_many(Counter::ShedShreds, run.len());
        }
        let Some(size) = self.own_path(env.now, to) else {
            self.view.pacer.charge(env, bytes_on_link(run));
            return self.sums().runs.push((to, run.clone(), is_bulk));
        };
        let (len, sent) = (run.wire_len_on(size), &mut self.sums().sent);
        *sent = (sent.0 + run.len(), sent.1 + len);
        self.view.pacer.charge(env, len + run.len() * IP_UDP_BYTES);
        self.packed += run.len();
        self.packer.push(Parcel::of_run(&self.view.auth, to, run, is_bulk, size));
    }

    fn note_received(&mut self, datagram_len: usize, is_repair: bool) {
        let (bytes, sums) = ((datagram_len + IP_UDP_BYTES) as u64, &mut self.sums().received);
        *sums = (sums.0 + bytes, sums.1 + if is_repair { bytes } else { 0 });
    }

    fn note_heard(&mut self, env: &Env, from: ValidatorIndex) {
        if env.cluster.epoch_at(env.now).member(from).is_some() {
            self.sums().heard = Some((from, env.now));
        }
    }

    fn count_many(&mut self, counter: Counter, amount: usize) {
        self.sums().counters.add(counter, amount);
    }
}
