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
use kestrel_shred::{BlockRef, CodedSet, SecretKey, Shredder, Slot};

use crate::cluster::epoch::ValidatorIndex;
use crate::io::action::Event;
use crate::io::counters::Counter;
use crate::io::env::Env;
use crate::io::errors::PublishError;
use crate::io::outputs::Outputs;
use crate::io::storage::{Write, WriteFailed};
use crate::leader::liveness::LivenessMonitor;
use crate::leader::send::batch::{Group, MIXED_SETS, Shortcut, Trees};
use crate::leader::send::queue::SendQueue;
use crate::rate_limiter::RateLimiter;
use crate::relay::maps::RelayMaps;
use crate::time::{Time, ms};
use crate::wire::nonce::Nonce;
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
    fn sign_next(&mut self, env: &Env, out: &mut Outputs) -> Option<Group> {
        let settings = env.cluster.settings();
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
        out.count_many(Counter::SignedSets, group.len());
        (!group.is_empty()).then_some(group)
    }

    /// Signs and sends what it can, and adds the new sets to `signed`. Returns when to go on.
    fn pump(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        pace: &mut RateLimiter,
        signed: &mut Vec<Arc<CodedSet>>,
    ) -> Option<Time> {
        let mut blocked = self.send_queue.send_first(env, out, pace);
        while self.send_queue.is_drained()
            && let Some(group) = self.sign_next(env, out)
        {
            self.send_queue.start(group.clone(), &self.trees);
            signed.extend(group);
            blocked = self.send_queue.send_first(env, out, pace);
        }
        if let Feed::Signed(block) = self.feed
            && self.send_queue.is_drained()
        {
            self.feed = Feed::Over;
            out.emit(Event::Sent(block));
            if let Some(shortcut) = &self.shortcut {
                self.send_queue.take_shortcut(env, out, shortcut);
            }
        }
        blocked
            .into_iter()
            .chain(self.send_queue.send_rest(env, out, pace, self.feed == Feed::Over))
            .min()
    }
}

pub(crate) struct Leader {
    key: SecretKey,
    /// A slot stays here until it is too late to begin it again.
    publications: BTreeMap<Slot, Publication>,
    pace: RateLimiter,
    liveness: LivenessMonitor,
    send_at: Time,
}

impl Leader {
    pub(crate) fn new(env: &Env, key: SecretKey) -> Self {
        Self {
            key,
            publications: BTreeMap::new(),
            pace: RateLimiter::default(),
            liveness: LivenessMonitor::new(env),
            send_at: Time::NEVER,
        }
    }

    /// The signing key, which a new epoch needs for agreeing pair keys.
    pub(crate) fn key(&self) -> &SecretKey {
        &self.key
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.send_at.min(self.liveness.wake_at)
    }

    pub(crate) fn begin(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        parent: Option<BlockRef>,
    ) -> Result<(), PublishError> {
        let clock = env.clock();
        if self.publications.contains_key(&slot) {
            return Err(PublishError::AlreadySigned(slot));
        } else if env.now < clock.live(slot).start {
            return Err(PublishError::TooEarly(slot));
        } else if env.now > clock.end(slot) + BEGIN_BY {
            return Err(PublishError::TooLate(slot));
        } else if clock.start(slot) <= env.started {
            return Err(PublishError::BeforeStart(slot));
        }

        self.liveness.start(env, out, slot);
        let rule = env.cluster.settings().coding;
        let without_map = || Trees::new(env, slot, RelayMapId::default(), &RelayMap::default());
        let publication = Publication {
            shredder: Shredder::new(env.cluster.id(), self.key.clone(), rule, slot, parent),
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
        out.write(Write::Lead(slot));
        Ok(())
    }

    fn open(&mut self, env: &Env, slot: Slot) -> Result<&mut Publication, PublishError> {
        self.send_at = env.now;
        let publication = self.publications.get_mut(&slot).filter(|p| p.feed == Feed::Open);
        publication.ok_or(PublishError::NotOpen(slot))
    }

    pub(crate) fn append(
        &mut self,
        env: &Env,
        slot: Slot,
        bytes: &[u8],
    ) -> Result<(), PublishError> {
        let (publication, limit) = (self.open(env, slot)?, env.cluster.max_block_bytes());
        if publication.len + bytes.len() > limit {
            self.abort(slot);
            return Err(PublishError::TooLarge(limit));
        }
        publication.len += bytes.len();
        publication.unsigned.extend_from_slice(bytes);
        Ok(())
    }

    pub(crate) fn finish(&mut self, env: &Env, slot: Slot) -> Result<(), PublishError> {
        self.open(env, slot).map(|publication| publication.feed = Feed::Closed)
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
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        result: Result<(), WriteFailed>,
    ) {
        let Some(publication) = self.publications.get_mut(&slot).filter(|p| !p.recorded) else {
            return;
        };
        publication.recorded = true;
        self.send_at = env.now;
        if result.is_err() {
            self.publications.remove(&slot);
            out.emit(Event::PublishFailed(slot, PublishError::DiskFault));
        }
    }

    /// Signs no more for the slots that `lost` picks, since an epoch takes them from this node.
    pub(crate) fn resign(&mut self, out: &mut Outputs, lost: impl Fn(Slot) -> bool) {
        for (&slot, publication) in self.publications.iter_mut().filter(|(slot, _)| lost(**slot)) {
            publication.unsigned = BytesMut::new();
            if std::mem::replace(&mut publication.feed, Feed::Over) != Feed::Over {
                out.emit(Event::PublishFailed(slot, PublishError::Deposed(slot)));
            }
        }
    }

    /// Notes that `from` has answered the probe sent at `asked`.
    pub(crate) fn handle_alive(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        asked: Nonce,
        remoteness: Duration,
    ) {
        self.liveness.probes.answered(now, from, asked.time(), remoteness);
    }

    /// A new epoch governs the slots from `first` on.
    pub(crate) fn reschedule(&mut self, first: Slot) {
        self.liveness.reschedule(first);
    }

    /// The wall clock has stepped. A block whose slot now lies too far ahead was begun by a wrong
    /// clock, and must not be signed when that slot really comes.
    pub(crate) fn follow_clock(&mut self, env: &Env, out: &mut Outputs) {
        let (now, clock) = (env.now, env.clock());
        let is_premature = |&slot: &Slot, _: &mut _| now < clock.live(slot).start;
        for (slot, publication) in self.publications.extract_if(.., is_premature) {
            if publication.feed != Feed::Over {
                out.emit(Event::PublishFailed(slot, PublishError::TooEarly(slot)));
            }
        }
        self.send_at = now;
        self.liveness.follow_clock(env);
    }

    /// Probes, signs and sends whatever is due. Returns the sets that it signed.
    pub(crate) fn tick(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        maps: &mut RelayMaps,
    ) -> Vec<Arc<CodedSet>> {
        let (now, clock) = (env.now, env.clock());
        let alarmed = if now >= self.liveness.wake_at {
            self.liveness.tick(env, out, &self.key, maps)
        } else {
            Vec::new()
        };
        let expired = |&slot: &Slot, _: &mut _| now >= clock.end(slot) + SEND_BY;
        for (slot, publication) in self.publications.extract_if(.., expired) {
            if publication.feed != Feed::Over {
                out.emit(Event::PublishFailed(slot, PublishError::TooLate(slot)));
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
                publication.send_queue.resend(env, out, &publication.trees);
            }
            let go_on = match publication.recorded {
                false => None,
                true if now < clock.start(slot) => Some(clock.start(slot)),
                true => publication.pump(env, out, &mut self.pace, &mut signed),
            };
            self.send_at = self.send_at.min(go_on.unwrap_or(clock.end(slot) + SEND_BY));
        }
        signed
    }
}
