//! The calls that are waiting for an event, and how each is answered.
//!
//! There is one entry for each call in progress. Entries whose callers have stopped waiting are
//! removed within a second.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_protocol::{Event, ForgetCall, Protocol, PublishError, Time};
use kestrel_shred::{BlockRef, Lanes, Slot};

use crate::client::open_calls::OpenCalls;
use crate::client::stopped_lanes::StoppedLanes;
use crate::error::Error;
use crate::reply::Replier;

/// A host hears of a later term within a round of notices and three round trips (M3).
const CONTEST: Duration = Duration::from_secs(1);

/// What a call waits for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Awaited {
    Ready,
    Current,
    Rooted(BlockRef),
    /// The epoch with this first and last slot is on disk.
    EpochSaved(Slot, Slot),
    /// The client's instructions are on disk.
    InstructionsSaved,
    /// The term of this number is on disk, and the members have had [`CONTEST`] to tell of a later one.
    Uncontested(u64),
    /// This call to forget has ended. A disk fault does not end it, since it may be what frees the disk.
    Forgotten(ForgetCall),
    /// The block is complete, or can no longer be rooted.
    Block(BlockRef),
}

/// One attempt at publishing a slot. A slot may be begun again if nothing was signed, so a late
/// command from an earlier attempt must not affect the current one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Attempt {
    pub(crate) slot: Slot,
    /// No two attempts in one process have the same number.
    pub(crate) number: u64,
}

/// One of this node's own blocks. Its publisher is answered once the block is both sent and stored.
struct Publishing {
    attempt: Attempt,
    /// Who waits for the block to be signed, once it has been finished.
    signed: Option<Replier<BlockRef>>,
    /// The block, once its last set has gone to the signer. Another process with this key may sign a rival.
    name: Option<BlockRef>,
    sent: Option<BlockRef>,
    stored: Vec<BlockRef>,
    /// Whether the root has reached the block's slot. A block that is not stored by then never will
    /// be.
    overtaken: bool,
    replier: Replier<BlockRef>,
}

#[derive(Default)]
pub(crate) struct Waiters {
    calls: OpenCalls<Awaited, ()>,
    /// These wait like [`Awaited::Block`], but are answered `false` if the block is outside the rule.
    proposals: OpenCalls<BlockRef, bool>,
    /// The awaited blocks that have been completed in this turn.
    completed: Vec<BlockRef>,
    stopped_lanes: StoppedLanes,
    blocks: BTreeMap<Slot, Publishing>,
    /// The error of the write with which the disk fault began, while there is one.
    pub(crate) failed_write: String,
}

impl Waiters {
    pub(crate) fn new(protocol: &Protocol) -> Self {
        Self { stopped_lanes: StoppedLanes::new(protocol), ..Self::default() }
    }

    pub(crate) fn add(&mut self, awaited: Awaited, replier: Replier<()>) {
        self.calls.add(awaited, replier);
    }

    pub(crate) fn fail(&mut self, awaited: Awaited, error: Error) {
        self.calls.answer(awaited, Err(error));
    }

    pub(crate) fn add_proposal(&mut self, block: BlockRef, replier: Replier<bool>) {
        self.proposals.add(block, replier);
    }

    pub(crate) fn begin_block(&mut self, attempt: Attempt, replier: Replier<BlockRef>) {
        let own = Publishing {
            attempt,
            signed: None,
            name: None,
            sent: None,
            stored: Vec::new(),
            overtaken: false,
            replier,
        };
        self.blocks.insert(attempt.slot, own);
    }

    pub(crate) fn is_publishing(&self, attempt: Attempt) -> bool {
        self.blocks.get(&attempt.slot).is_some_and(|block| block.attempt == attempt)
    }

    pub(crate) fn finish_block(&mut self, attempt: Attempt, signed: Replier<BlockRef>) {
        if let Some(own) = self.blocks.get_mut(&attempt.slot).filter(|it| it.attempt == attempt) {
            own.signed = Some(signed);
        }
    }

    /// Notes that this process has asked for the signature that ends `block`.
    pub(crate) fn note_signing(&mut self, block: BlockRef) {
        self.advance(block.slot, |own| own.name = Some(block));
    }

    /// Notes a block that bears this node's signature.
    pub(crate) fn note_signed(&mut self, block: BlockRef) {
        let own = self.blocks.get_mut(&block.slot).filter(|own| own.name == Some(block));
        if let Some(signed) = own.and_then(|own| own.signed.take()) {
            let _ = signed.send(Ok(block));
        }
    }

    pub(crate) fn end_block(&mut self, slot: Slot, result: Result<BlockRef, Error>) {
        if let Some(block) = self.blocks.remove(&slot) {
            let _ = block.replier.send(result);
        }
    }

    /// Answers the calls that were waiting for `event`.
    pub(crate) fn observe(&mut self, now: Time, lanes: Lanes, event: &Event) {
        self.stopped_lanes.observe(now, lanes, event);
        match *event {
            Event::Ready => self.calls.answer(Awaited::Ready, Ok(())),
            Event::Current => self.calls.answer(Awaited::Current, Ok(())),
            Event::Rooted(block) => {
                self.calls.answer(Awaited::Rooted(block), Ok(()));
                let reached = self.blocks.range(..=block.slot).map(|(&slot, _)| slot);
                let lane = lanes.lane_of(block.slot);
                for slot in Vec::from_iter(reached.filter(|&it| lanes.lane_of(it) == lane)) {
                    self.advance(slot, |own| own.overtaken = true);
                }
            }
            Event::RootRefused(block) => {
                self.calls.answer(Awaited::Rooted(block), Err(Error::RootRefused(block)));
            }
            Event::Sent(block) => self.advance(block.slot, |own| own.sent = Some(block)),
            Event::Complete { info, .. } => {
                if self.calls.has(Awaited::Block(info.block)) || self.proposals.has(info.block) {
                    self.completed.push(info.block);
                }
                self.advance(info.block.slot, |own| own.stored.push(info.block));
            }
            Event::PublishFailed(slot, ref why) => self.end_block(slot, Err(why.clone().into())),
            _ => {}
        }
    }

    /// Answers the calls that wait for a state of the protocol rather than for an event. The protocol
    /// fetches an awaited block for as long as this goes on asking about it.
    pub(crate) fn poll(&mut self, protocol: &mut Protocol, now: Time) {
        for block in self.completed.drain(..) {
            if protocol.await_block(now, block) {
                self.calls.answer(Awaited::Block(block), Ok(()));
                self.proposals.answer(block, Ok(!protocol.is_outside_rule(block)));
            }
        }
        let has_disk_fault = protocol.has_disk_fault();
        self.calls.poll(now, |call, since| {
            let (is_over, awaits_write) = match call {
                // A lapse that ends within one turn causes no event.
                Awaited::Ready => (protocol.readiness(now).is_ok(), false),
                Awaited::Current => (protocol.currency(now).is_ok(), false),
                Awaited::Block(block) => (protocol.await_block(now, block), false),
                Awaited::InstructionsSaved => (protocol.has_saved_instructions(), true),
                Awaited::Uncontested(_) => {
                    (protocol.has_saved_instructions() && now >= since + CONTEST, true)
                }
                Awaited::EpochSaved(first, last) => (!protocol.is_saving_epoch(first..=last), true),
                Awaited::Rooted(_) => (false, true),
                Awaited::Forgotten(call) => {
                    let is_saved = protocol.has_forgotten_for(call)?;
                    let fault = || Error::DiskFault(self.failed_write.clone());
                    return Some(is_saved.then_some(()).ok_or_else(fault));
                }
            };
            let failure = (awaits_write && has_disk_fault)
                .then(|| Err(Error::DiskFault(self.failed_write.clone())));
            is_over.then_some(Ok(())).or(failure).or_else(|| {
                let Awaited::Block(block) = call else { return None };
                self.stopped_lanes.end_of_wait(protocol, now, block, since).map(Err)
            })
        });
        self.proposals.poll(now, |block, since| {
            let may_count = !protocol.is_outside_rule(block);
            (!may_count || protocol.await_block(now, block))
                .then_some(Ok(may_count))
                .or_else(|| self.stopped_lanes.end_of_wait(protocol, now, block, since).map(Err))
        });
        if has_disk_fault {
            for (slot, block) in self.blocks.extract_if(.., |_, block| block.sent.is_some()) {
                let _ = block.replier.send(Err(PublishError::NotStored(slot).into()));
            }
        }
    }

    fn advance(&mut self, slot: Slot, step: impl FnOnce(&mut Publishing)) {
        let Some(own) = self.blocks.get_mut(&slot) else { return };
        step(own);
        match own.sent {
            Some(block) if own.stored.contains(&block) => self.end_block(slot, Ok(block)),
            Some(_) if own.overtaken => {
                self.end_block(slot, Err(PublishError::TooLate(slot).into()))
            }
            _ => {}
        }
    }
}
