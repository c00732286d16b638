//! What the packet thread does with its mail, unless that is only for a ledger or only for a transport without one.

use kestrel_protocol::{Event, PublishError, ReceivedVote};
use kestrel_shred::BlockRef;

use super::core::{Core, Host};
use crate::client::command::Command;
use crate::client::mailbox::Mail;
use crate::client::numbering::View;
use crate::client::replay::{Replays, Resume};
use crate::client::subscription::Subscription;
use crate::client::waiters::{Attempt, Awaited};
use crate::error::Error;
use crate::layers::Layers;
use crate::reply::Replier;
use crate::status::Status;

/// Answers a call. Its caller may have stopped waiting, which is no error.
pub(super) fn answer<T>(replier: Replier<T>, result: Result<T, Error>) {
    let _ = replier.send(result);
}

impl<H: Host> Core<H> {
    pub(super) fn handle_mail(&mut self, mail: Mail) {
        match mail {
            Mail::Command(command, _place) => self.handle_command(command),
            Mail::Disk(result) => self.handle_disk_result(result),
            Mail::Served(reply) => self.protocol.alone().send_reply(self.now, reply),
            Mail::Kept(result) => {
                let fault = result.as_ref().err().cloned();
                self.protocol.end_keeper_task(self.now, result);
                self.warnings.note_keeper(self.now, &self.protocol, fault);
            }
            Mail::Signer(answer) => {
                self.protocol.handle_signature(self.now, &answer.request, answer.result)
            }
        }
    }

    fn handle_command(&mut self, command: Command) {
        let now = self.now;
        match command {
            Command::BeginBlock { attempt, parent, begun, outcome } => {
                answer(begun, self.begin_block(attempt, parent, outcome));
            }
            Command::StateSize(attempt, len, taken) => {
                self.continue_block(attempt, |it| {
                    it.protocol.state_size(now, attempt.slot, len).map(|()| answer(taken, Ok(())))
                });
            }
            Command::ServeFirst(attempt, keys, reply) => {
                let named = match self.waiters.is_publishing(attempt) {
                    true => self.protocol.serve_first(now, attempt.slot, &keys),
                    false => Err(PublishError::NotOpen(attempt.slot)),
                };
                answer(reply, named.map_err(Error::from));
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
            Command::ReadDeliveries(view, reply) => answer(reply, self.block_readers.add(view)),
            Command::OpenSlot(slot, leader, stored, reply) => {
                let opened = match &mut self.protocol {
                    Layers::Full(it) if stored.is_none() && it.is_old_slot(slot) => Ok(false),
                    Layers::Full(it) => it.open_old_slot(now, slot, leader, stored).map(|()| true),
                    Layers::Transport(it) => it.open_slot(now, slot, leader).map(|()| true),
                };
                self.host.note_members(now, &self.protocol);
                answer(reply, opened.map_err(Error::from));
            }
            Command::AllowSigningFrom(lowest, reply) => {
                self.protocol.follow_time(now);
                self.protocol.allow_signing_from(lowest);
                self.answer_once_saved(Awaited::InstructionsSaved, reply);
            }
            Command::ExpectSlot(slot, reply) => {
                answer(reply, self.protocol.expect_slot(now, slot).map_err(Error::from))
            }
            Command::CompareClocks(reply) => answer(reply, Ok(self.protocol.compare_clocks())),
            Command::AddEpoch { spec, compared, reply } => {
                let first = spec.first_slot;
                let added = match &mut self.protocol {
                    Layers::Full(it) => it.add_old_epoch(now, spec, &compared),
                    Layers::Transport(it) => it.add_epoch(now, spec),
                };
                self.host.note_members(now, &self.protocol);
                match added {
                    Ok(()) => {
                        let last = self.protocol.cluster().epoch_of_slot(first).spec().last_slot;
                        self.answer_once_saved(Awaited::EpochSaved(first, last), reply)
                    }
                    Err(refusal) => answer(reply, Err(refusal.into())),
                }
            }
            Command::SendVote(to, topic, bytes, reply) => {
                let sent = self.protocol.send_vote(now, to, topic, bytes.clone());
                self.has_voted = true;
                self.vote_readers.stats.note_sent(topic, sent.is_ok());
                if sent.is_ok() && to.is_none() {
                    let from = self.protocol.env.public_key;
                    self.host.note_vote(&ReceivedVote { from, topic, is_to_all: true, bytes });
                }
                answer(reply, sent.map_err(Error::from))
            }
            Command::ReadVotes(topic, reply) => answer(reply, self.vote_readers.add(topic)),
            Command::GetSchedule(reply) => {
                let cluster = self.protocol.cluster().clone();
                answer(reply, Ok((cluster.schedule().running_slot(now), cluster)));
            }
            Command::GetCluster(reply) => answer(reply, Ok(self.protocol.cluster().clone())),
            Command::GetStatus(key, view, reply) => {
                self.protocol.follow_time(now);
                let address = self.host.address();
                let status = Status::of(&self.protocol, view, key, address, now, self.wall_time());
                let signer_fault = self.signing.fault().or(status.signer_fault);
                let mut warnings = self.warnings.list(now);
                warnings.extend(self.tenure_warning());
                let status = Status { warnings, signer_fault, ..status };
                answer(reply, Ok((status, self.protocol.cluster().clone())));
            }
            Command::GetPeers(reply) => answer(reply, Ok(self.protocol.peers(now))),
            Command::GetStats(reply) => answer(reply, Ok(self.snapshot_stats())),
            Command::Stop => self.running = false,
            Command::FetchBlock(block, reply) => self.fetch_block(block, reply),
            Command::RecallBlock(block, reply) => answer(reply, Ok(self.recall_block(block))),
            Command::ServeBlocks(reply) => answer(reply, Ok(self.host.serving().replace_client())),
            Command::Ledger(command) => self.handle_ledger_command(command),
        }
    }

    fn answer_once_saved(&mut self, saved: Awaited, reply: Replier<()>) {
        match self.protocol {
            Layers::Full(_) => self.waiters.add(saved, reply),
            Layers::Transport(_) => answer(reply, Ok(())),
        }
    }

    fn begin_block(
        &mut self,
        attempt: Attempt,
        parent: Option<BlockRef>,
        outcome: Replier<BlockRef>,
    ) -> Result<(), Error> {
        if !self.signing.tenure.is_validator() {
            return Err(PublishError::StandsBy.into());
        } else if let Some(fault) = self.signing.stopped_by.clone() {
            return Err(PublishError::Signer(attempt.slot, fault).into());
        }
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

    fn subscribe(&mut self, view: View, from: &[Resume]) -> Result<Subscription, Error> {
        // The replay is made from the protocol's state, so the events that led to that state must
        // go out first. Otherwise the new subscriber would get them twice.
        self.drain();
        let live = self.subscribers.events.add(view.only)?;
        let recent = &self.subscribers.recent;
        let replays = match self.protocol.full() {
            Some(it) => {
                Replays::new(it, self.now, recent, &self.verdicts, &self.host.reads(), from)
            }
            None if from.is_empty() => Default::default(),
            None => return Err(Error::NoLedger),
        };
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
}
