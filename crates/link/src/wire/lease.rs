//! The messages by which a follower keeps its place at an upstream, asks for a feed (F3), and learns where one comes from (F9).

use bytes::{Buf, BufMut};

use crate::wire::class::Width;

/// A node that is this many feeds away from the members offers nothing, which ends any loop.
pub const MAX_DEPTH: u8 = 16;

/// What a follower tells an upstream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Follow {
    /// Whether the follower wants this upstream to feed it.
    pub wants_feed: bool,
    /// How many shards it has, by which its shreds are classed (W2).
    pub width: Width,
    /// The share of its feed's shreds that have lately arrived, up to 100.
    pub delivery_percent: u8,
    /// The upstream's latest challenge.
    pub echo: u64,
}

/// What an upstream answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// How many feeds lie between the members and the upstream, below [`MAX_DEPTH`]; `None` if the
    /// upstream has no feed to pass on.
    pub depth: Option<u8>,
    /// Whether it feeds this follower, or would.
    pub place: FeedPlace,
    /// A number for the follower to repeat, which shows that it is still at its address.
    pub challenge: u64,
}

/// What a follower sends up the feeds from one of its upstreams. If it comes back, that upstream is below the follower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trace {
    /// A number that only the first sender can make or recognize.
    pub token: u64,
    /// How many nodes have passed it on, below [`MAX_DEPTH`].
    pub hops: u8,
}

/// Whether an upstream has a place for a follower among its feeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedPlace {
    /// It has none.
    Full = 0,
    /// It would begin a feed if it were asked to.
    Free = 1,
    /// It is feeding the follower.
    Held = 2,
}

impl Follow {
    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.echo);
        let flags = u8::from(self.wants_feed) + 2 * self.width.get().ilog2() as u8;
        out.put_slice(&[flags, self.delivery_percent]);
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let echo = rest.try_get_u64_le().ok()?;
        let flags = rest.try_get_u8().ok()?;
        let (wants_feed, width) =
            (flags % 2 == 1, Width::new(1usize.checked_shl((flags / 2).into())?)?);
        let delivery_percent = rest.try_get_u8().ok().filter(|&percent| percent <= 100)?;
        Some(Self { wants_feed, width, delivery_percent, echo })
    }
}

impl Trace {
    /// The trace as a node passes it on, unless it has gone far enough.
    pub fn passed_on(self) -> Option<Self> {
        Some(Self { hops: self.hops + 1, ..self }).filter(|it| it.hops < MAX_DEPTH)
    }

    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.token);
        out.put_u8(self.hops);
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let token = rest.try_get_u64_le().ok()?;
        Some(Self { token, hops: rest.try_get_u8().ok().filter(|&hops| hops < MAX_DEPTH)? })
    }
}

impl Offer {
    pub(super) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_u64_le(self.challenge);
        out.put_slice(&[self.place as u8, self.depth.unwrap_or(MAX_DEPTH)]);
    }

    pub(super) fn read(rest: &mut &[u8]) -> Option<Self> {
        let challenge = rest.try_get_u64_le().ok()?;
        let places = [FeedPlace::Full, FeedPlace::Free, FeedPlace::Held];
        let place = *places.get(usize::from(rest.try_get_u8().ok()?))?;
        let depth = rest.try_get_u8().ok().filter(|&depth| depth <= MAX_DEPTH)?;
        Some(Self { depth: (depth < MAX_DEPTH).then_some(depth), place, challenge })
    }
}
