//! Handing what the broadcast gives out to the ledger and to following.

use kestrel_broadcast::Output;
use kestrel_ledger::equivocation::Source;
use kestrel_ledger::equivocation::leaders::StoredLeader;
use kestrel_ledger::io::action::Event;
use kestrel_ledger::io::storage::Write;
use kestrel_link::Change;
use kestrel_link::io::outcome::Accepted;
use kestrel_link::time::Time;

use crate::protocol::Protocol;

impl Protocol {
    /// Takes the time of an input, by which another epoch may have begun to run.
    pub(super) fn advance_to(&mut self, now: Time) {
        self.broadcast.advance_to(&mut self.link, now);
        self.take_outputs();
    }

    /// This must follow every call that can make the broadcast give something out.
    pub(super) fn take_outputs(&mut self) {
        while let Some(output) = self.broadcast.poll() {
            self.handle_output(output);
        }
    }

    fn handle_output(&mut self, output: Output) {
        let now = self.link.env.now;
        match output {
            Output::SetSeen { shred, begins_version } => self.keep_witness(shred, begins_version),
            Output::Set(coded) => {
                self.feed(&coded);
                self.offer_set(coded.set());
            }
            Output::Whole(info) => self.store_block(info),
            Output::Invalid(slot) => {
                if self.deadlines.settle(slot) {
                    self.out.emit(Event::Invalid(slot));
                }
            }
            Output::Abandoned(slot) => {
                self.out.write(Write::Discard(slot));
                self.compare_witnessed(slot, 0);
            }
            Output::Conflict(proof) => {
                _ = self.consider(Source::Broadcast, proof, StoredLeader::UNASKED)
            }
            Output::Stray(from, stray) => self.handle_stray(from, stray),
            Output::ShownOn(shred) => self.keep_shown(shred),
            Output::ShownExpired(shred) => self.leave_shown_to_store(shred.signed_header()),
            Output::MaySign(slot) => {
                self.out.write(Write::Lead(slot));
                self.write_queue.note_lead(now);
            }
            Output::Sign(request) => self.out.request_signature(request),
            Output::Signed(block) => self.finality[block.slot].note_signed(now, block),
            Output::FirstWave(summary) => self.out.emit(Event::FirstWave(summary)),
            Output::Sent(block) => self.out.emit(Event::Sent(block)),
            Output::Retired(block) => self.fail_unless_stored(block, now),
            Output::Failed(slot, why) => self.out.emit(Event::PublishFailed(slot, why)),
            Output::Asked(asked) => self.out.query(asked.into()),
            Output::Message(from, message) => {
                let outcome = self.handle_message(from, message).map(|()| Accepted::Message);
                self.link.out.count_outcome(outcome);
            }
            Output::FromGuest(from, packet) => self.handle_guest(from, packet),
            Output::Received { from, route, shred, is_useful } => {
                self.note_reception(from, route, &shred, is_useful)
            }
            Output::Link(Change::EpochBegan) => self.update_readiness(),
            Output::Link(Change::PeerForgotten(peer)) => {
                self.status_poller.forget_peer(peer);
                self.readiness.forget_peer(peer);
                self.following.trust.forget_peer(peer);
            }
        }
    }
}
