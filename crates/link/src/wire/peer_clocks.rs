//! How this node's own nonces cross the wire (T4).
//!
//! The parts of the protocol make nonces from monotonic time, and time their round trips by them. A
//! peer judges a nonce by its own clock, so it is converted as it leaves and returns: to the clock that
//! the peer has told, or else to wall time. A message that draws a `Clock` is sent once more.
//!
//! A vote is sent once more only if it went by wall time, which no process takes (V2). Any other may have been
//! delivered, and a replay may have drawn the `Clock`. This node's own clocks cannot rule that out, since they may stand
//! still while a virtual machine is suspended.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::cluster::Cluster;
use crate::cluster::epoch::ValidatorIndex;
use crate::io::env::Env;
use crate::time::{Time, WallOffset, ms};
use crate::wire::message::Message;
use crate::wire::nonce::{Nonce, ProcessClock, ProcessId};
use crate::wire::packet::Body;

/// A `Clock` is taken for this long after the message that drew it, and for so many of the latest messages.
pub(crate) const LONGEST_ROUND_TRIP: Duration = ms(5000);
const MAX_UNANSWERED: usize = 8192;
/// Only the type, the nonce and the process are kept of a vote that is never sent again.
const FINAL_BYTES: usize = 1 + 8 + 8;

/// The clocks that peers have told: at most one for each validator and guest.
#[derive(Clone, Default)]
pub(crate) struct ToldClocks(FxHashMap<ValidatorIndex, ProcessClock>);

impl ToldClocks {
    /// The nonce of this node that went to `peer` as `nonce`.
    pub(crate) fn own_nonce(
        &self,
        cluster: &Cluster,
        peer: ValidatorIndex,
        nonce: Nonce,
    ) -> Option<Nonce> {
        match nonce.is_wall_time() {
            true => Some(Nonce::at(dithered(cluster.clock().wall).to_monotonic(nonce.time()))),
            false => self.0.get(&peer)?.time(nonce).map(Nonce::at),
        }
    }
}

#[derive(Default)]
pub struct PeerClocks {
    pub(crate) clocks: ToldClocks,
    /// The messages that may yet draw a `Clock`, as they were made, by their nonces on the wire.
    unanswered: FxHashMap<(ValidatorIndex, Nonce), Bytes>,
    /// When each of those, and of some that have been answered, was sent; the oldest first. Votes have the
    /// second queue, since they can be so many that they would push the others out.
    sent: [VecDeque<(Time, (ValidatorIndex, Nonce))>; 2],
    /// When the latest vote was sent that has been pushed out.
    votes_lost_until: Time,
}

impl PeerClocks {
    /// Converts the nonce of a probe, a request, a vote or a `Follow`. Any other body stays as it is.
    #[inline]
    pub(crate) fn leave(&mut self, env: &Env, to: ValidatorIndex, body: Body) -> Body {
        self.leave_as(env, to, body, false)
    }

    /// The same for a vote that only asks for the clock of a peer that has not told it. It is neither taken nor sent again.
    pub(crate) fn leave_to_ask(&mut self, env: &Env, to: ValidatorIndex, vote: Body) -> Body {
        assert!(!self.knows(to), "V2: the vote would be delivered");
        self.leave_as(env, to, vote, true)
    }

    pub(crate) fn knows(&self, peer: ValidatorIndex) -> bool {
        self.clocks.0.contains_key(&peer)
    }

    #[inline]
    fn leave_as(&mut self, env: &Env, to: ValidatorIndex, body: Body, only_asks: bool) -> Body {
        let Body::Message(bytes) = &body else { return body };
        let Some(own) = Message::asking_nonce(bytes) else { return body };
        let nonce = self.convert(env, to, own);
        let is_final = only_asks || (body.is_vote() && !nonce.is_wall_time());
        let kept =
            if is_final { Bytes::copy_from_slice(&bytes[..FINAL_BYTES]) } else { bytes.clone() };
        self.unanswered.insert((to, nonce), kept);
        self.sent[usize::from(body.is_vote())].push_back((env.now, (to, nonce)));
        self.sweep(env.now);
        if nonce == own { body } else { Message::with_nonce(bytes, nonce, self.process(to)) }
    }

    fn process(&self, peer: ValidatorIndex) -> ProcessId {
        self.clocks.0.get(&peer).map(|clock| clock.process).unwrap_or_default()
    }

    fn convert(&self, env: &Env, to: ValidatorIndex, own: Nonce) -> Nonce {
        let wall_time = || Nonce::at(dithered(env.cluster.clock().wall).to_wall(own.time()));
        self.clocks.0.get(&to).map_or_else(wall_time, |clock| clock.nonce(own.time()))
    }

    /// Puts the nonce that a reply repeats back into monotonic time. A reply to a request that was sent
    /// before a step of either clock then matches no request, and counts as lost.
    pub fn come_back(&mut self, env: &Env, from: ValidatorIndex, message: &mut Message) {
        let Some(nonce) = message.repeated_nonce() else { return };
        self.unanswered.remove(&(from, *nonce));
        *nonce = self.clocks.own_nonce(&env.cluster, from, *nonce).unwrap_or(*nonce);
    }

    /// Takes a `Clock`, and returns the message that it answers, ready for the wire, if that is to be sent again.
    pub(crate) fn told(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        refused: Nonce,
        reading: (Nonce, ProcessId),
    ) -> Option<Body> {
        let Some(bytes) = self.unanswered.remove(&(from, refused)) else {
            // A vote that was pushed out cannot be sent again, but the next ones must get through.
            let lost = env.now - LONGEST_ROUND_TRIP..=self.votes_lost_until;
            let own = self
                .clocks
                .own_nonce(&env.cluster, from, refused)
                .filter(|it| lost.contains(&it.time()))?;
            self.set_clock(env, from, (own, refused), reading);
            return None;
        };
        let own = Message::asking_nonce(&bytes)?;
        self.set_clock(env, from, (own, refused), reading);
        let again = Message::with_nonce(&bytes, self.convert(env, from, own), self.process(from));
        (!again.is_vote() || bytes.len() > FINAL_BYTES).then_some(again)
    }

    fn set_clock(
        &mut self,
        env: &Env,
        from: ValidatorIndex,
        (own, refused): (Nonce, Nonce),
        (reading, process): (Nonce, ProcessId),
    ) {
        // Several messages may have been refused. Only the first answer sets the clock, since the replies to
        // those that have been sent again depend on it.
        if self.convert(env, from, own) == refused {
            match reading.is_wall_time() {
                true => self.clocks.0.remove(&from),
                false => {
                    self.clocks.0.insert(from, ProcessClock::showing(env.now, reading, process))
                }
            };
        }
    }

    /// Goes back to wall times, after a step of the wall clock. Peers refuse those if it is far out.
    pub fn forget_clocks(&mut self) {
        self.clocks.0.clear();
    }

    pub(crate) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.clocks.0.remove(&peer);
        self.unanswered.retain(|&(to, _), _| to != peer);
    }

    pub fn sweep(&mut self, now: Time) {
        if let Some(&(at, _)) = self.sent[1].iter().nth_back(MAX_UNANSWERED) {
            self.votes_lost_until = at;
        }
        for sent in &mut self.sent {
            while let Some(&(at, message)) = sent.front()
                && (now > at + LONGEST_ROUND_TRIP || sent.len() > MAX_UNANSWERED)
            {
                sent.pop_front();
                self.unanswered.remove(&message);
            }
        }
    }
}

/// Adds less than a millisecond to an offset. After a step back the same wall times come round
/// again, and a node with a coarse clock and periodic timers would otherwise repeat its nonces
/// exactly.
fn dithered(wall: WallOffset) -> WallOffset {
    const PRIME_NANOS: i64 = 999_983;
    WallOffset(wall.0.saturating_add(wall.0.rem_euclid(PRIME_NANOS)))
}
