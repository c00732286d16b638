//! What the ledger does with each thing that the broadcast gives out.

use kestrel_broadcast::Broadcast;
use kestrel_broadcast::Output;
use kestrel_link::Change;
use kestrel_link::Link;

use crate::equivocation::Source;
use crate::equivocation::leaders::StoredLeader;
use crate::io::action::Event;
use crate::io::storage::Write;
use crate::ledger::Ledger;

impl Ledger {
    /// Takes an output of the broadcast. A message goes to [`handle_message`](Self::handle_message) instead.
    pub fn handle_output(&mut self, link: &mut Link, broadcast: &mut Broadcast, output: Output) {
        let now = link.env.now;
        match output {
            Output::SetSeen { shred, is_tied } => {
                self.keep_witness(link, broadcast, shred, is_tied)
            }
            Output::Set(coded) => self.offer_set(link, broadcast, coded.set()),
            Output::Whole(info) => self.store_block(link, broadcast, info),
            Output::Invalid(slot) => {
                if self.deadlines.settle(slot) {
                    self.out.emit(Event::Invalid(slot));
                }
            }
            Output::Abandoned(slot) => {
                self.out.write(Write::Discard(slot));
                self.write_queue.bulk.note_discard(slot);
                self.compare_witnessed(broadcast, slot, 0);
            }
            Output::Conflict(proof) => {
                _ = self.consider(link, broadcast, Source::Broadcast, proof, StoredLeader::UNASKED)
            }
            Output::Stray(from, stray) => self.handle_stray(link, broadcast, from, stray),
            Output::ShownOn(shred) => self.keep_shown(broadcast, shred),
            Output::ShownExpired(shred) => self.leave_shown_to_store(shred.signed_header()),
            Output::MaySign(slot) => {
                self.out.write(Write::Lead(slot));
                self.write_queue.note_lead(now);
            }
            Output::Sign(request) => self.out.request_signature(request),
            Output::Signed(block) => self.finality[block.slot].note_signed(now, block),
            Output::FirstWave(summary) => self.out.emit(Event::FirstWave(summary)),
            Output::Sent(block) => self.out.emit(Event::Sent(block)),
            Output::Retired(block) => self.fail_unless_stored(link, broadcast, block, now),
            Output::Failed(slot, why) => self.out.emit(Event::PublishFailed(slot, why)),
            Output::Asked(asked) => self.out.query(asked.into()),
            Output::Message(..) | Output::FromGuest(..) | Output::Received(_) => {}
            Output::Link(Change::EpochBegan) => self.update_readiness(link),
            Output::Link(Change::PeerForgotten(peer)) => {
                self.witnesses.unchecked.forget_peer(peer);
                self.status_poller.forget_peer(peer);
                self.readiness.agreement.forget_peer(peer);
            }
        }
    }
}
