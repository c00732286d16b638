//! A transport's own blocks, from the queueing of their last shreds until their publishers may be answered.
//!
//! A client may end the process as soon as it is told, and no disk has the block. So the block must be out of this
//! host: either the kernel holds none of the node's datagrams, or the leader's echo has confirmed the block. The first
//! is quicker, but may never come about at a busy relay, or while datagrams wait for a dead neighbour.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::{PublishError, Time};
use kestrel_shred::BlockRef;

use super::core::Host;
use crate::layers::Layers;
use crate::net::outbox::SendMark;

/// Shreds that a link has not taken for this long are as good as lost on it.
const LONGEST_TIME_TO_LEAVE: Duration = Duration::from_secs(2);

/// Neither a shard that sends nor the kernel wakes the packet thread, so it looks this often.
const LOOK_PERIOD: Duration = Duration::from_millis(1);

struct Queued {
    block: BlockRef,
    since: Time,
    /// It is dropped once the kernel is seen to have been given every shred.
    mark: Option<SendMark>,
}

#[derive(Default)]
pub(super) struct Leaving(VecDeque<Queued>);

impl Leaving {
    pub(super) fn push(&mut self, now: Time, block: BlockRef, mark: SendMark) {
        self.0.push_back(Queued { block, since: now, mark: Some(mark) });
    }

    /// How soon [`Self::next_outcome`] may have news.
    pub(super) fn look_in(&self) -> Duration {
        match self.0.front() {
            None => Duration::MAX,
            Some(Queued { mark: Some(mark), .. }) if mark.is_passed() => Duration::ZERO,
            Some(_) => LOOK_PERIOD,
        }
    }

    /// Takes the oldest block, if it has left or has failed to.
    pub(super) fn next_outcome(
        &mut self,
        now: Time,
        protocol: &Layers,
        host: &impl Host,
    ) -> Option<(BlockRef, Result<(), PublishError>)> {
        let Queued { block, since, mark } = self.0.front_mut()?;
        mark.take_if(|it| it.is_passed());
        let not_sent = Err(PublishError::NotSent(block.slot));
        let outcome = match mark {
            _ if protocol.broadcast().is_confirmed(block.slot) => Ok(()),
            None if host.has_dropped_wave(block.slot) => not_sent,
            None if host.is_kernel_empty() => Ok(()),
            _ if now - *since >= LONGEST_TIME_TO_LEAVE => not_sent,
            _ => return None,
        };
        Some((self.0.pop_front()?.block, outcome))
    }
}
