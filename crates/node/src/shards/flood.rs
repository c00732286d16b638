//! Noticing a flood of junk, and keeping it away from the protocol.
//!
//! During a flood all shards read one socket, and forward only the packets whose MAC is a validator's. The protocol checks each MAC
//! again, so no safety property depends on this filter.
//!
//! Anyone can send a greeting, and perhaps become a guest. So those datagrams are forwarded only while
//! their thread keeps up, and they leave room for the feed and the answers that this node has asked for.
//! The same goes for what seems to be a recording, since its MACs are true.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::{
    Age, Ages, Authenticator, Cluster, Counter, Datagram, Enveloped, Greeting, Link, Precedence,
    RawDatagram, Time,
};

use super::repeats::Repeats;
use super::trays::QUEUED_DATAGRAMS;
use crate::net::socket::Inbox;

/// This many junk datagrams in one `WINDOW` are a flood. That is 50,000 a second.
const FLOOD_THRESHOLD: u64 = 5000;
const WINDOW: Duration = Duration::from_millis(100);

/// How long the filter stays on after a flood, in case it comes in bursts.
const LINGER: Duration = Duration::from_secs(5);

/// What counts toward a flood. Honest followers send a small part of that.
const JUNK: [Counter; 7] = [
    Counter::RepeatedDatagrams,
    Counter::FollowerPackets,
    Counter::PacketUnauthenticated,
    Counter::PacketGuestRefused,
    Counter::PacketGreeting,
    Counter::PacketMalformed,
    Counter::PacketUnknownVersion,
];

/// What becomes of a datagram.
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    /// It is dropped while this many wait.
    pub(super) queue_limit: usize,
    pub(super) dropped_as: Counter,
}

impl Verdict {
    pub(super) const PASS: Self =
        Self { queue_limit: QUEUED_DATAGRAMS, dropped_as: Counter::PacketQueueFull };
    const RECORDED: Self =
        Self { dropped_as: Counter::PacketReplayed, ..Self::of(Precedence::Stranger) };
    const UNDATED: Self = Self { queue_limit: QUEUED_DATAGRAMS / 4, ..Self::RECORDED };

    /// A stranger's limit is about 2 ms of work.
    const fn of(precedence: Precedence) -> Self {
        let queue_limit = match precedence {
            Precedence::Stranger => 512,
            Precedence::Validator => 768,
            Precedence::Listed => 1024,
            Precedence::Greeted => QUEUED_DATAGRAMS * 3 / 4,
            Precedence::Member => return Self::PASS,
        };
        Self { queue_limit, dropped_as: Counter::PacketGuestRefused }
    }

    fn at_most(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |it| it.queue_limit)
    }

    const fn junk(dropped_as: Counter) -> Self {
        Self { queue_limit: 0, dropped_as }
    }
}

#[derive(Default)]
pub(super) struct FloodWatch {
    /// When the current window began, and the total count of junk datagrams at that time.
    window: (Time, u64),
    lasts_until: Time,
    pub(super) is_on: bool,
}

impl FloodWatch {
    pub(super) fn is_due(&self, now: Time) -> bool {
        now >= self.window.0 + WINDOW
    }

    /// Ends a window, and finds whether there is a flood. The threads have `seen` so much junk in all.
    pub(super) fn judge(&mut self, now: Time, protocol: &Link, seen: u64) {
        let junk = JUNK.iter().map(|&outcome| protocol.counters()[outcome]).sum::<u64>() + seen;
        if junk - std::mem::replace(&mut self.window, (now, junk)).1 >= FLOOD_THRESHOLD {
            self.lasts_until = now + LINGER;
        }
        self.is_on = now < self.lasts_until;
    }
}

/// Accepts the validators that the protocol accepted when it was made.
pub(super) struct Filter {
    cluster: Arc<Cluster>,
    authenticator: Authenticator,
    ages: Ages,
    made_at: Time,
}

impl Filter {
    pub(super) fn new(made_at: Time, protocol: &Link) -> Self {
        Self {
            ages: protocol.ages(made_at),
            cluster: protocol.cluster().clone(),
            authenticator: protocol.authenticator().clone(),
            made_at,
        }
    }

    /// The verdict on each datagram.
    pub(super) fn judge(&self, inbox: &Inbox, repeats: &Repeats) -> Vec<Verdict> {
        let (mut verdicts, mut places, mut new) = (Vec::new(), Vec::new(), Vec::new());
        for (&source, datagram) in inbox.with_sources() {
            let (verdict, seems_new) = self.judge_head(source, datagram, repeats);
            if seems_new {
                places.push(verdicts.len());
                new.push(datagram);
            }
            verdicts.push(verdict);
        }
        // Only these are hashed. Copies with altered payloads must not be noted, or the true one would seem a repeat.
        for (place, datagram) in places.into_iter().zip(Datagram::parse_each(&new)) {
            let open = |it: &Datagram| self.authenticator.open(&self.cluster, self.made_at, it);
            verdicts[place] = match datagram {
                Err(why) => Verdict::junk(why.into()),
                Ok(it) if open(&it).is_none() => Verdict::junk(Counter::PacketUnauthenticated),
                Ok(it) if repeats.note(it.head.tag) => verdicts[place].at_most(Verdict::RECORDED),
                Ok(_) => continue,
            };
        }
        verdicts
    }

    /// The verdict that needs no hashing, and whether the datagram seems to be recent and no repeat.
    fn judge_head(
        &self,
        source: SocketAddr,
        datagram: &[u8],
        repeats: &Repeats,
    ) -> (Verdict, bool) {
        let Self { authenticator, cluster, ages, made_at } = self;
        let datagram = match RawDatagram::parse(datagram) {
            Ok(it) => it,
            Err(why) => {
                let precedence =
                    |it| authenticator.precedence_of_greeting(cluster, *made_at, source, &it);
                let greeting = Greeting::parse(datagram).map(precedence);
                return (greeting.map_or(Verdict::junk(why.into()), Verdict::of), false);
            }
        };
        let Some(sender) = authenticator.open_head(cluster, *made_at, &datagram) else {
            return (Verdict::junk(Counter::PacketUnauthenticated), false);
        };
        let by_sender = Verdict::of(authenticator.precedence(sender));
        match ages.of_datagram(sender, &datagram) {
            Age::Recent if !repeats.is_repeat(datagram.head().tag) => (by_sender, true),
            Age::Recent | Age::Old => (by_sender.at_most(Verdict::RECORDED), false),
            // These are not noted, or a long recording of them would push the recent ones out.
            Age::Unknown => (by_sender.at_most(Verdict::UNDATED), false),
        }
    }
}
