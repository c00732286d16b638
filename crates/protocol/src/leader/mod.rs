//! Leading: taking a block from the client, and signing and sending each set as its bytes arrive.
//!
//! An honest leader must never sign a slot twice. So a slot is recorded on disk before anything is
//! signed, is never signed before it starts, and is never signed if it began before this process
//! did. The last two hold even on an empty disk, unless the clock is stepped back across a restart.

mod liveness;
mod send;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use kestrel_shred::{BlockRef, CodedSet, Shredder, Slot};

use crate::io::action::Event;
use crate::io::context::Context;
use crate::io::counters::Counter;
use crate::io::errors::PublishError;
use crate::io::storage::{Write, WriteFailed};
use crate::leader::liveness::LivenessMonitor;
use crate::leader::liveness::probes::Probes;
use crate::leader::send::batch::{Group, MIXED_SETS, Shortcut, Trees};
use crate::leader::send::queue::SendQueue;
use crate::rate_limiter::RateLimiter;
use crate::time::{Time, ms};
use crate::wire::relay_map::{RelayMap, RelayMapId};

/// How long after its slot a block may still be begun, and by when it must have been sent.
const BEGIN_BY: Duration = ms(1000);
const SEND_BY: Duration = ms(2500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Feed {
    /// The client may add more bytes.
    Open,
    /// The client has given them all.
    Closed,
    /// The last set has been signed.
    Signed(BlockRef),
    /// The block has been sent, or given up.
    Over,
}

struct Publication {
    shredder: Shredder,
    feed: Feed,
    /// The bytes that are not yet in a set; the limit on block size bounds them.
    unsigned: BytesMut,
    len: usize,
    recorded: bool,
    trees: Trees,
    shortcut: Option<Shortcut>,
    send_queue: SendQueue,
}

impl Publication {
    fn has_signed(&self) -> bool {
        self.len > self.unsigned.len() || matches!(self.feed, Feed::Signed(_) | Feed::Over)
    }

    /// Signs the next few sets that it has the bytes for. Sets that share trees go together.
    fn sign_next(&mut self, cx: &mut Context) -> Option<Group> {
        let settings = cx.cluster.settings();
        let (full, shared) = (settings.coding.set_bytes(), usize::from(settings.sets_per_tree));
        let most = MIXED_SETS.next_multiple_of(shared);
        let count = match self.feed {
            Feed::Open => most.min(self.unsigned.len() / full / shared * shared),
            Feed::Closed => most,
            Feed::Signed(_) | Feed::Over => 0,
        };
        let mut group = Vec::new();
        while group.len() < count && !matches!(self.feed, Feed::Signed(_)) {
            let len = self.unsigned.len().min(full);
            let coded = self.shredder.next_set(&self.unsigned[..len]);
            self.unsigned.advance(len);
            if let Some(block) = coded.header().block() {
                (self.feed, self.unsigned) = (Feed::Signed(block), BytesMut::new());
            }
            group.push(Arc::new(coded));
        }
        cx.counters.add(Counter::SignedSets, group.len());
        (!group.is_empty()).then_some(group)
    }

    /// Signs and sends what it can, and adds the new sets to `signed`. Returns when to go on.
    fn pump(
        &mut self,
        cx: &mut Context,
        pace: &mut RateLimiter,
        signed: &mut Vec<Arc<CodedSet>>,
    ) -> Option<Time> {
        let mut blocked = self.send_queue.send_first(cx, pace);
        while self.send_queue.is_drained()
            && let Some(group) = self.sign_next(cx)
        {
            self.send_queue.start(group.clone(), &self.trees);
            signed.extend(group);
            blocked = self.send_queue.send_first(cx, pace);
        }
        if let Feed::Signed(block) = self.feed
            && self.send_queue.is_drained()
        {
            self.feed = Feed::Over;
            cx.emit(Event::Sent(block));
            if let Some(shortcut) = &self.shortcut {
                self.send_queue.take_shortcut(cx, shortcut);
            }
        }
        blocked
            .into_iter()
            .chain(self.send_queue.send_rest(cx, pace, self.feed == Feed::Over))
            .min()
    }
}

pub(crate) struct Leader {
    /// A slot stays here until it is too late to begin it again.
    publications: BTreeMap<Slot, Publication>,
    pace: RateLimiter,
    liveness: LivenessMonitor,
    send_at: Time,
}

impl Leader {
    pub(crate) fn new(cx: &Context) -> Self {
        Self {
            publications: BTreeMap::new(),
            pace: RateLimiter::default(),
            liveness: LivenessMonitor::new(cx),
            send_at: Time::NEVER,
        }
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.send_at.min(self.liveness.wake_at)
    }

    pub(crate) fn begin(
        &mut self,
        cx: &mut Context,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        let clock = cx.clock();
        if self.publications.contains_key(&slot) {
            return Err(PublishError::AlreadySigned(slot));
        } else if cx.now < clock.live(slot).start {
            return Err(PublishError::TooEarly(slot));
        } else if cx.now > clock.end(slot) + BEGIN_BY {
            return Err(PublishError::TooLate(slot));
        } else if clock.start(slot) <= cx.started {
            return Err(PublishError::BeforeStart(slot));
        }
        cx.expect_blocks();
        self.liveness.start(cx, slot);
        let rule = cx.cluster.settings().coding;
        let without_map = || Trees::new(cx, slot, RelayMapId::default(), &RelayMap::default());
        let publication = Publication {
            shredder: Shredder::new(cx.cluster.id(), cx.key.clone(), rule, slot, parent),
            feed: Feed::Open,
            unsigned: BytesMut::new(),
            len: 0,
            recorded: false,
            trees: self
                .liveness
                .routes(slot)
                .map_or_else(without_map, |routes| routes.trees.clone()),
            shortcut: None,
            send_queue: SendQueue::default(),
        };
        self.publications.insert(slot, publication);
        cx.write(Write::Lead(slot));
        Ok(())
    }

    fn open(&mut self, cx: &Context, slot: Slot) -> Result<&mut Publication, PublishError> {
        self.send_at = cx.now;
        let publication = self.publications.get_mut(&slot).filter(|p| p.feed == Feed::Open);
        publication.ok_or(PublishError::NotOpen(slot))
    }

    pub(crate) fn append(
        &mut self,
        cx: &Context,
        slot: Slot,
        bytes: &[u8],
    ) -> Result<(), PublishError> {
        let (publication, limit) = (self.open(cx, slot)?, cx.cluster.max_block_bytes());
        if publication.len + bytes.len() > limit {
            self.abort(slot);
            return Err(PublishError::TooLarge(limit));
        }
        publication.len += bytes.len();
        publication.unsigned.extend_from_slice(bytes);
        Ok(())
    }

    pub(crate) fn finish(&mut self, cx: &Context, slot: Slot) -> Result<(), PublishError> {
        self.open(cx, slot).map(|publication| publication.feed = Feed::Closed)
    }

    /// Gives up a block that is still open. If nothing was signed, the slot is free again.
    pub(crate) fn abort(&mut self, slot: Slot) {
        match self.publications.get_mut(&slot).filter(|p| p.feed == Feed::Open) {
            Some(open) if open.has_signed() => {
                (open.feed, open.unsigned) = (Feed::Over, BytesMut::new())
            }
            Some(_) => drop(self.publications.remove(&slot)),
            None => {}
        }
    }

    pub(crate) fn recorded(
        &mut self,
        cx: &mut Context,
        slot: Slot,
        result: Result<(), WriteFailed>,
    ) {
        let Some(publication) = self.publications.get_mut(&slot).filter(|p| !p.recorded) else {
            return;
        };
        publication.recorded = true;
        self.send_at = cx.now;
        if result.is_err() {
            self.publications.remove(&slot);
            cx.emit(Event::PublishFailed(slot, PublishError::DiskFault));
        }
    }

    pub(crate) fn probes(&mut self) -> &mut Probes {
        &mut self.liveness.probes
    }

    /// Signs no more for the slots that `lost` picks, since an epoch takes them from this node.
    pub(crate) fn resign(&mut self, cx: &mut Context, lost: impl Fn(Slot) -> bool) {
        for (&slot, publication) in self.publications.iter_mut().filter(|(slot, _)| lost(**slot)) {
            publication.unsigned = BytesMut::new();
            if std::mem::replace(&mut publication.feed, Feed::Over) != Feed::Over {
                cx.emit(Event::PublishFailed(slot, PublishError::Deposed(slot)));
            }
        }
    }

    /// A new epoch governs the slots from `first` on.
    pub(crate) fn reschedule(&mut self, first: Slot) {
        self.liveness.reschedule(first);
    }

    /// The wall clock has stepped. A block whose slot now lies too far ahead was begun by a wrong
    /// clock, and must not be signed when that slot really comes.
    pub(crate) fn follow_clock(&mut self, cx: &mut Context) {
        let (now, clock) = (cx.now, cx.clock());
        let is_premature = |&slot: &Slot, _: &mut _| now < clock.live(slot).start;
        for (slot, publication) in self.publications.extract_if(.., is_premature) {
            if publication.feed != Feed::Over {
                cx.emit(Event::PublishFailed(slot, PublishError::TooEarly(slot)));
            }
        }
        self.send_at = now;
        self.liveness.follow_clock(cx);
    }

    /// Probes, signs and sends whatever is due. Returns the sets that it signed.
    pub(crate) fn tick(&mut self, cx: &mut Context) -> Vec<Arc<CodedSet>> {
        let (now, clock) = (cx.now, cx.clock());
        let alarmed =
            if now >= self.liveness.wake_at { self.liveness.tick(cx) } else { Vec::new() };
        let expired = |&slot: &Slot, _: &mut _| now >= clock.end(slot) + SEND_BY;
        for (slot, publication) in self.publications.extract_if(.., expired) {
            if publication.feed != Feed::Over {
                cx.emit(Event::PublishFailed(slot, PublishError::TooLate(slot)));
            }
        }
        let mut signed = Vec::new();
        self.send_at = Time::NEVER;
        for (&slot, publication) in &mut self.publications {
            if let Some(routes) = self.liveness.routes(slot) {
                publication.trees = routes.trees.clone();
                publication.shortcut = routes.shortcut.clone();
            }
            if alarmed.contains(&slot) {
                publication.send_queue.resend(cx, &publication.trees);
            }
            let go_on = match publication.recorded {
                false => None,
                true if now < clock.start(slot) => Some(clock.start(slot)),
                true => publication.pump(cx, &mut self.pace, &mut signed),
            };
            self.send_at = self.send_at.min(go_on.unwrap_or(clock.end(slot) + SEND_BY));
        }
        signed
    }
}
