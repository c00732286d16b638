//! What the packet thread does with each client's command, disk thread's result and signer's answer.

use std::time::Duration;

use kestrel_protocol::{Event, PublishError, RootStatus, Write, WriteFailed};
use kestrel_shred::{BlockRef, Slot};

use super::core::{Core, Host};
use crate::client::block::Standing;
use crate::client::byte_stream::ByteStream;
use crate::client::command::{Command, RootKind};
use crate::client::mailbox::Mail;
use crate::client::numbering::View;
use crate::client::replay::Replay;
use crate::client::subscription::Subscription;
use crate::client::waiters::{Attempt, Awaited};
use crate::disk::reporter::DiskResult;
use crate::error::Error;
use crate::reply::{Replier, Reply};
use crate::status::{Forks, Status};

/// Answers a call. Its caller may have stopped waiting, which is no error.
fn answer<T>(replier: Replier<T>, result: Result<T, Error>) {
    let _ = replier.send(result);
}

/// The most that a set takes in the store beyond its bytes.
const COMMIT_BYTES: usize = 3 * 4096;

impl<H: Host> Core<H> {
    pub(super) fn handle_mail(&mut self, mail: Mail) {
        match mail {
            Mail::Command(command, _place) => self.handle_command(command),
            Mail::Disk(result) => self.handle_disk_result(result),
            Mail::Signer(answer) => {
                self.protocol.handle_signature(self.now, &answer.request, answer.result)
            }
        }
    }

    fn handle_command(&mut self, command: Command) {
        let now = self.now;
        match command {
            Command::AwaitReady(reply) => match self.protocol.readiness(now) {
                Ok(()) => answer(reply, Ok(())),
                Err(_) => self.waiters.add(Awaited::Ready, reply),
            },
            Command::AwaitCurrent(reply) => match self.protocol.currency(now) {
                Ok(()) => answer(reply, Ok(())),
                Err(_) => self.waiters.add(Awaited::Current, reply),
            },
            Command::BeginBlock { attempt, parent, begun, outcome } => {
                answer(begun, self.begin_block(attempt, parent, outcome));
            }
            Command::AppendBlock(attempt, bytes) => {
                self.continue_block(attempt, |it| {
                    it.protocol.append_block(now, attempt.slot, bytes)
                });
            }
            Command::FinishBlock(attempt, signed) => {
                self.waiters.finish_block(attempt, signed);
                self.continue_block(attempt, |it| it.protocol.finish_block(now, attempt.slot));
            }
            Command::AbandonBlock(attempt) => self.abandon_block(attempt, Error::Stopped),
            Command::Subscribe(view, from, reply) => answer(reply, self.subscribe(view, &from)),
            Command::SubscribeToHealth(reply) => answer(reply, self.subscribe_to_health()),
            Command::FollowBytes(view, reply) => answer(reply, self.follow_bytes(view)),
            Command::ReadDeliveries(view, reply) => answer(reply, self.block_readers.add(view)),
            Command::GetStanding(slot, id, reply) => {
                answer(reply, Ok(Standing::of(&self.protocol, now, slot, id)))
            }
            Command::SetRoot(cut, kind, reply) => answer(reply, self.set_root(&cut, kind)),
            Command::Fetch(block, reply) => {
                self.protocol.fetch(now, block);
                answer(reply, Ok(()));
            }
            Command::OpenSlot(slot, _, None, reply) if self.protocol.is_old_slot(slot) => {
                answer(reply, Ok(false));
            }
            Command::OpenSlot(slot, leader, stored, reply) => {
                let opened = self.protocol.open_old_slot(now, slot, leader, stored);
                answer(reply, opened.map(|()| true).map_err(Error::from));
            }
            Command::AllowSigningFrom(lowest, reply) => {
                self.protocol.allow_signing_from(lowest);
                self.waiters.add(Awaited::InstructionsSaved, reply);
            }
            Command::AwaitProposal(block, reply) => self.waiters.add_proposal(block, reply),
            Command::AwaitBlock(block, reply) => self.waiters.add(Awaited::Block(block), reply),
            Command::FillFrom(slot, reply) => {
                self.protocol.fill_from(now, slot);
                self.waiters.add(Awaited::InstructionsSaved, reply);
            }
            Command::AddEpoch { spec, stored, reply } => {
                let first = spec.first_slot;
                match self.protocol.add_old_epoch(now, spec, stored) {
                    Ok(()) => {
                        let last = self.protocol.cluster().epoch_of_slot(first).spec().last_slot;
                        self.waiters.add(Awaited::EpochSaved(first, last), reply)
                    }
                    Err(refusal) => answer(reply, Err(refusal.into())),
                }
            }
            Command::SendVote(to, topic, bytes, reply) => {
                answer(reply, self.protocol.send_vote(now, to, topic, bytes).map_err(Error::from))
            }
            Command::ReadVotes(topic, reply) => answer(reply, self.vote_readers.add(topic)),
            Command::GetCluster(reply) => answer(reply, Ok(self.protocol.cluster().clone())),
            Command::GetForks(lane, reply) => answer(reply, Ok(Forks::of(&self.protocol, lane))),
            Command::GetStatus(key, view, reply) => {
                let address = self.host.address();
                let status = Status::of(&self.protocol, view, key, address, now, self.wall_time());
                answer(reply, Ok((status, self.protocol.cluster().clone())));
            }
            Command::GetPeers(reply) => answer(reply, Ok(self.protocol.peer_table(now))),
            Command::GetStats(reply) => answer(reply, Ok(self.snapshot_stats())),
            Command::Stop => self.running = false,
        }
    }

    fn set_root(
        &mut self,
        cut: &[Option<BlockRef>],
        kind: RootKind,
    ) -> Result<(RootStatus, Vec<Reply<()>>), Error> {
        // An event that answers an earlier call must not be taken for this one's.
        self.drain();
        let status = match kind {
            RootKind::Plain => self.protocol.set_cut(self.now, cut)?,
            RootKind::Start => self.protocol.start_from_cut(self.now, cut)?,
            RootKind::Last => self.protocol.set_last_cut(self.now, cut)?,
        };
        let roots = self.protocol.cluster().lanes().iter().map(|lane| self.protocol.root_of(lane));
        let unwritten = cut.iter().zip(roots).filter_map(|(&tip, root)| tip.filter(|_| tip > root));
        let awaited = match status {
            RootStatus::Writing => unwritten.map(Awaited::Rooted).collect(),
            RootStatus::Fetching if kind == RootKind::Start => vec![Awaited::InstructionsSaved],
            _ => Vec::new(),
        };
        let wait = |awaited| {
            let (replier, reply) = Reply::new();
            self.waiters.add(awaited, replier);
            reply
        };
        Ok((status, awaited.into_iter().map(wait).collect()))
    }

    fn begin_block(
        &mut self,
        attempt: Attempt,
        parent: Option<BlockRef>,
        outcome: Replier<BlockRef>,
    ) -> Result<(), Error> {
        // An event that ends an earlier attempt at this slot must not be taken for this one's.
        self.drain();
        self.protocol.begin_block(self.now, attempt.slot, parent)?;
        self.waiters.begin_block(attempt, outcome);
        Ok(())
    }

    /// Takes a step in publishing, unless the attempt has already ended. A failure ends it.
    fn continue_block(
        &mut self,
        attempt: Attempt,
        step: impl FnOnce(&mut Self) -> Result<(), PublishError>,
    ) {
        if self.waiters.is_publishing(attempt)
            && let Err(error) = step(self)
        {
            // If the protocol had already given the block up, its event has the better reason.
            self.drain();
            self.abandon_block(attempt, error.into());
        }
    }

    fn abandon_block(&mut self, attempt: Attempt, why: Error) {
        if self.waiters.is_publishing(attempt) {
            self.waiters.end_block(attempt.slot, Err(why));
            self.protocol.abort_block(attempt.slot);
        }
    }

    fn subscribe(&mut self, view: View, from: &[Slot]) -> Result<Subscription, Error> {
        // The replay is made from the protocol's state, so the events that led to that state must
        // go out first. Otherwise the new subscriber would get them twice.
        self.drain();
        let live = self.subscribers.events.add(view.only)?;
        let recent = &self.subscribers.recent;
        let replays = Replay::of_lanes(&self.protocol, self.now, recent, &self.host.reads(), from);
        Ok(Subscription { lanes: view.lanes, live, replays, owed: Default::default() })
    }

    fn subscribe_to_health(&mut self) -> Result<Subscription, Error> {
        let live = self.subscribers.events.add_for(None, |timed| {
            matches!(
                timed.event,
                Event::Ready
                    | Event::NotReady(_)
                    | Event::Current
                    | Event::NotCurrent(_)
                    | Event::DiskFault
                    | Event::DiskRecovered
            )
        })?;
        let lanes = self.protocol.cluster().lanes();
        Ok(Subscription { lanes, live, replays: Default::default(), owed: Default::default() })
    }

    fn follow_bytes(&mut self, view: View) -> Result<ByteStream, Error> {
        let set_bytes = self.protocol.cluster().settings().coding.set_bytes();
        // The events that are still queued are about what came before the stream.
        self.drain();
        Ok(ByteStream::new(
            self.subscribers.byte_streams.add(view.only)?,
            view.lanes,
            self.host.reads(),
            set_bytes,
        ))
    }

    fn handle_disk_result(&mut self, result: DiskResult) {
        match result {
            DiskResult::Written { writes, results, took } => {
                let is_urgent = self.needs_archiver(&writes, &results);
                self.handle_writes(writes, results, took);
                self.host.largest_block().follow(self.protocol.cluster());
                if is_urgent {
                    self.host.wake_archiver();
                }
            }
            DiskResult::Answered(answer) => self.protocol.handle_answer(self.now, answer),
            DiskResult::Scrubbed { bytes } => self.stats.disk.scrubbed_bytes += bytes,
            DiskResult::Damaged(block) => {
                self.stats.disk.damaged_blocks += 1;
                self.protocol.handle_damage(self.now, block);
            }
            DiskResult::DamagedProof(slot, signer) => {
                self.protocol.handle_damaged_proof(self.now, slot, signer)
            }
            DiskResult::ThreadEnded => self.running = false,
        }
    }

    /// Whether the archiver should not finish its rest, because the store has taken another full block's worth
    /// of bytes, or has just run out of room. A node that catches up stores blocks much faster than slots pass.
    fn needs_archiver(
        &mut self,
        writes: &[Write],
        results: &[Result<(), kestrel_store::Error>],
    ) -> bool {
        let stored =
            writes.iter().zip(results).filter_map(|(write, it)| write.set().filter(|_| it.is_ok()));
        self.stored_bytes += stored.map(|set| set.data().len() + COMMIT_BYTES).sum::<usize>();
        let is_full =
            results.iter().any(|it| matches!(it, Err(kestrel_store::Error::NoRoom { .. })));
        let enough = if is_full { 1 } else { self.protocol.cluster().largest_block_bytes() };
        let is_urgent = self.stored_bytes >= enough;
        if is_urgent {
            self.stored_bytes = usize::from(!is_full);
        }
        is_urgent
    }

    fn handle_writes(
        &mut self,
        writes: Vec<Write>,
        results: Vec<Result<(), kestrel_store::Error>>,
        took: Duration,
    ) {
        let disk = &mut self.stats.disk;
        let synced = writes.iter().any(|write| {
            !matches!(
                write,
                Write::Set(_)
                    | Write::BulkSet(_)
                    | Write::FinalSet(_)
                    | Write::Witness(_)
                    | Write::Discard(_)
            )
        });
        if synced { &mut disk.sync_time } else { &mut disk.write_time }.record(took);
        for (write, result) in writes.into_iter().zip(results) {
            if let (Write::BulkSet(set), Err(kestrel_store::Error::NoRoom { is_stuck })) =
                (&write, &result)
            {
                self.protocol.handle_no_room(self.now, set.clone(), *is_stuck);
                continue;
            }
            if let Err(error) = &result {
                disk.failed_writes += 1;
                if !self.protocol.has_disk_fault() {
                    tracing::error!(%error, "a write to the store failed");
                }
            }
            self.protocol.handle_write_result(self.now, write, result.or(Err(WriteFailed)));
        }
    }
}
