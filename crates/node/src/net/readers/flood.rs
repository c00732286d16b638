//! Noticing a flood of junk, and keeping it away from the packet thread.
//!
//! During a flood the reader threads forward only the packets whose MAC is a validator's. The protocol checks each MAC
//! again, so no safety property depends on this filter.
//!
//! Anyone can send a greeting, and perhaps become a guest. So those datagrams are forwarded only while
//! the packet thread keeps up, and they leave room for the feed and the answers that this node has asked for.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::{Authenticator, Cluster, Counter, Greeting, Link, Packet, Precedence, Time};

use super::QUEUED_DATAGRAMS;
use crate::net::socket::Inbox;

/// This many junk datagrams in one `WINDOW` are a flood. That is 50,000 a second.
const FLOOD_THRESHOLD: u64 = 5000;
const WINDOW: Duration = Duration::from_millis(100);

/// How long the filter stays on after a flood, in case it comes in bursts.
const LINGER: Duration = Duration::from_secs(5);

/// What counts toward a flood. Honest followers send a small part of that.
const JUNK: [Counter; 6] = [
    Counter::FollowerPackets,
    Counter::PacketUnauthenticated,
    Counter::PacketGuestRefused,
    Counter::PacketGreeting,
    Counter::PacketMalformed,
    Counter::PacketUnknownVersion,
];

/// A datagram is dropped while this many wait. A stranger's limit is about 2 ms of work. A member's waits for room.
pub(super) fn queue_limit(precedence: Precedence) -> usize {
    match precedence {
        Precedence::Stranger => 512,
        Precedence::Validator => 768,
        Precedence::Listed => 1024,
        Precedence::Greeted => QUEUED_DATAGRAMS * 3 / 4,
        Precedence::Member => usize::MAX,
    }
}

#[derive(Default)]
pub(super) struct FloodWatch {
    /// When the current window began, and the total count of junk datagrams at that time.
    window: (Time, u64),
    lasts_until: Time,
}

impl FloodWatch {
    pub(super) fn is_due(&self, now: Time) -> bool {
        now >= self.window.0 + WINDOW
    }

    /// Ends a window, and returns whether there is a flood. The filter has `dropped` so many datagrams in all.
    pub(super) fn judge(&mut self, now: Time, protocol: &Link, dropped: u64) -> bool {
        let junk = JUNK.iter().map(|&outcome| protocol.counters()[outcome]).sum::<u64>() + dropped;
        if junk - std::mem::replace(&mut self.window, (now, junk)).1 >= FLOOD_THRESHOLD {
            self.lasts_until = now + LINGER;
        }
        now < self.lasts_until
    }
}

/// Accepts the validators that the protocol accepted when it was made.
pub(super) struct Filter {
    cluster: Arc<Cluster>,
    authenticator: Authenticator,
    made_at: Time,
}

impl Filter {
    pub(super) fn new(made_at: Time, protocol: &Link) -> Self {
        Self {
            cluster: protocol.cluster().clone(),
            authenticator: protocol.authenticator().clone(),
            made_at,
        }
    }

    /// Each datagram's precedence, or why it is junk.
    pub(super) fn judge(&self, inbox: &Inbox) -> Vec<Result<Precedence, Counter>> {
        let Self { authenticator, cluster, made_at } = self;
        let packets = Packet::parse_each(&Vec::from_iter(inbox.datagrams()));
        let judged = inbox.with_sources().zip(packets).map(|((&source, datagram), packet)| {
            match packet.map(|it| authenticator.open(cluster, *made_at, &it)) {
                Ok(Some(sender)) => Ok(authenticator.precedence(sender)),
                Ok(None) => Err(Counter::PacketUnauthenticated),
                Err(why) => Greeting::parse(datagram)
                    .map(|it| authenticator.precedence_of_greeting(cluster, *made_at, source, &it))
                    .ok_or(why.into()),
            }
        });
        judged.collect()
    }
}
