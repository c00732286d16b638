//! Running several shards on the core's own thread, as if they were on others. Drivers in virtual time use this, so that
//! one seed still gives one trace.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::time::Time;
use kestrel_link::wire::class::Width;
use kestrel_plane::{Delivery, Remote, Reports};

use crate::broadcast::Broadcast;

/// How such shards behave.
#[derive(Clone, Copy, Debug)]
pub struct Stepping {
    /// How many there are.
    pub width: Width,
    /// How long each order and each report is under way. Datagrams overtake the orders. With no delay, each input has had
    /// all its effects when its call returns.
    pub delay: Duration,
    /// The share of the datagrams with shreds that reach a shard at random.
    pub astray: f64,
    /// If given, the node goes from these to one shard and back, again and again, after this long on average.
    pub swing: Option<Duration>,
}

pub(super) struct Stepped {
    how: Stepping,
    /// There are none while the node has one shard.
    shards: Vec<Remote>,
    swing_at: Time,
    rng: fastrand::Rng,
    /// Each with when it arrives, the earliest first.
    deliveries: VecDeque<(Time, usize, Delivery)>,
    reports: VecDeque<(Time, Reports)>,
}

impl Stepped {
    fn send(&mut self, now: Time, nth: usize, delivery: Delivery) {
        if matches!(delivery, Delivery::Link(_) | Delivery::Order(_)) {
            return self.deliveries.push_back((now + self.how.delay, nth, delivery));
        }
        let is_astray = self.rng.f64() < self.how.astray;
        let nth = if is_astray { self.rng.usize(..self.shards.len()) } else { nth };
        self.give(now, nth, delivery);
    }

    fn give(&mut self, now: Time, nth: usize, delivery: Delivery) {
        self.shards[nth].take(now, delivery);
        self.tick(now, nth);
    }

    fn tick(&mut self, now: Time, nth: usize) {
        self.shards[nth].send(now);
        self.reports.extend(self.shards[nth].tick(now).map(|it| (now + self.how.delay, it)));
    }

    fn run_due(&mut self, now: Time) {
        while let Some((_, nth, delivery)) = self.deliveries.pop_front_if(|it| it.0 <= now) {
            self.give(now, nth, delivery);
        }
        for nth in 0..self.shards.len() {
            if self.shards[nth].wake_at() <= now {
                self.tick(now, nth);
            }
        }
    }

    fn wake_at(&self) -> Time {
        let arrivals = self.deliveries.front().map(|it| it.0);
        let arrivals = arrivals.into_iter().chain(self.reports.front().map(|it| it.0));
        self.shards.iter().map(Remote::wake_at).chain(arrivals).fold(self.swing_at, Time::min)
    }
}

impl Broadcast {
    /// Gives all sets to shards that this broadcast runs by itself.
    pub fn split_in_place(&mut self, link: &mut Link, how: Stepping) {
        let (shards, deliveries, reports) = Default::default();
        let (rng, swing_at) = (link.out.rng.fork(), Time::NEVER);
        let mut stepped = Stepped { how, shards, swing_at, rng, deliveries, reports };
        self.swing(link, &mut stepped);
        self.stepped = Some(stepped.into());
    }

    /// Takes the sets back from those shards, for good.
    pub fn merge_in_place(&mut self, link: &mut Link) {
        if let Some(mut stepped) = self.stepped.take().filter(|it| !it.shards.is_empty()) {
            self.swing(link, &mut stepped);
        }
    }

    /// Goes from one shard to several, or back. What is under way then arrives at once.
    fn swing(&mut self, link: &mut Link, stepped: &mut Stepped) {
        let (now, how) = (link.env.now, stepped.how);
        if stepped.shards.is_empty() {
            stepped.shards = self.split(link, how.width, false);
            if how.delay.is_zero() {
                stepped.shards.iter_mut().for_each(|it| it.progress_period = Duration::ZERO);
            }
        } else {
            while let Some((_, nth, delivery)) = stepped.deliveries.pop_front() {
                stepped.give(now, nth, delivery);
            }
            stepped.reports.drain(..).for_each(|(_, reports)| self.hear(link, reports));
            self.merge(link, std::mem::take(&mut stepped.shards));
        }
        let wait = how.swing.map(|mean| mean.mul_f64(0.1 + 1.8 * stepped.rng.f64()));
        stepped.swing_at = wait.map_or(Time::NEVER, |it| now + it);
    }

    /// When [`step_shards`](Self::step_shards) is next needed.
    pub(super) fn step_at(&self, link: &Link) -> Time {
        match &self.stepped {
            None => Time::NEVER,
            Some(_) if self.has_deliveries(link) => link.env.now,
            Some(stepped) => stepped.wake_at(),
        }
    }

    pub(super) fn step_shards(&mut self, link: &mut Link) {
        let Some(mut stepped) = self.stepped.take() else { return };
        let now = link.env.now;
        if now >= stepped.swing_at {
            self.swing(link, &mut stepped);
        }
        loop {
            stepped.run_due(now);
            while let Some((_, reports)) = stepped.reports.pop_front_if(|it| it.0 <= now) {
                self.hear(link, reports);
            }
            self.take_deliveries(link, |nth, all| {
                all.into_iter().for_each(|delivery| stepped.send(now, nth, delivery));
            });
            if stepped.wake_at() > now {
                break;
            }
        }
        self.stepped = Some(stepped);
    }
}
