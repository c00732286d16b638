//! Finding the right shard for the shreds of a sender that has yet to learn how many there are.
//!
//! A node widens when it is short of time, and for a round trip its peers go on putting all sets in one class. The shard of that class
//! would have to check each shred, and hand it over through the core. So it looks at a datagram's shred instead, and passes it on unopened.

use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::{Class, Cluster, Enveloped, RawDatagram, Time, UnhashedPacket, Width};
use rustc_hash::FxHashSet;

/// One datagram of each sender in this time is left to go the long way, since that makes the sender probe (W1).
const TELLING_PERIOD: Duration = Duration::from_millis(250);

/// Anyone can make up addresses. Beyond so many, all of a sender's datagrams go the long way.
const MOST_SENDERS: usize = 4096;

/// One shard's memory of such senders.
#[derive(Default)]
pub(super) struct Strays {
    /// The sender of the latest datagram, if that had the right class. The rest of its run is then not looked at.
    trusted: Option<SocketAddr>,
    told: FxHashSet<SocketAddr>,
    told_since: Time,
}

impl Strays {
    /// Call this before each batch of datagrams.
    pub(super) fn begin(&mut self, now: Time) {
        self.trusted = None;
        if now >= self.told_since + TELLING_PERIOD {
            self.told.clear();
            self.told_since = now;
        }
    }

    /// The shard that is to take a datagram whose class is of the shard `nth`.
    pub(super) fn shard_for(
        &mut self,
        cluster: &Cluster,
        (nth, width): (usize, Width),
        from: SocketAddr,
        datagram: &[u8],
    ) -> usize {
        if self.trusted == Some(from) {
            return nth;
        }
        let shard = class_of_only_shred(cluster, datagram).map_or(nth, |it| it.shard(width));
        if shard == nth {
            self.trusted = Some(from).filter(|it| !self.told.contains(it));
        } else if !self.told.contains(&from) {
            self.told.extend(Some(from).filter(|_| self.told.len() < MOST_SENDERS));
            return nth;
        }
        shard
    }
}

/// A datagram with further frames stays where it is. They may be of other sets, or halves that must meet.
fn class_of_only_shred(cluster: &Cluster, datagram: &[u8]) -> Option<Class> {
    let datagram = RawDatagram::parse(datagram).ok()?;
    let mut frames = datagram.frames();
    let frame = frames.next().filter(|_| frames.next().is_none())?;
    let (slot, number) = match UnhashedPacket::parse(datagram.head().sender, frame).ok()? {
        UnhashedPacket::Bare(bare) => (bare.shred.place.slot, bare.shred.place.number),
        UnhashedPacket::Shred { shred, .. } => (shred.place().0, shred.place().1),
        UnhashedPacket::Message { .. } => return None,
    };
    Some(Class::of_set(cluster, slot, number))
}
