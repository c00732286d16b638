//! Comparing the fingerprints of a peer's blocks, and answering a peer that has found one of this node's strange (E4).
//!
//! Each further packet may be lost. So where the header would have drawn a shred, the shred goes or is asked for at once.

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::shown::{Fingerprint, SHOWN_PER_MESSAGE, Shown};
use kestrel_shred::Slot;

use crate::broadcast::Broadcast;

impl Broadcast {
    pub(super) fn compare_fingerprints(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        prints: Vec<(Slot, Fingerprint)>,
    ) {
        let (env, out) = (&link.env, &mut link.out);
        let of = Fingerprint::for_peer(out.authenticator(), from);
        let (mut shreds, mut headers) = (Vec::new(), Vec::new());
        for (slot, print) in prints {
            let ends = || self.witnesses(slot).filter(|it| it.signed_header().last);
            if self.held.in_slot(slot).iter().any(|it| of(it.block.id.into()) == print)
                || ends().any(|it| of(it.signed_header().id()) == print)
            {
                continue;
            }
            // Two last sets of one leader conflict, so either end can make the proof from the other's shred.
            let rival = ends().next().cloned();
            let takes_shred = self.evidence.takes_shown(env, slot) && env.signer(slot).is_ok();
            if takes_shred { &mut shreds } else { &mut headers }.push(slot);
            rival.into_iter().for_each(|it| self.server.send_evidence(env, out, from, it));
        }
        let asks = [
            (!shreds.is_empty()).then_some(Shown::AskShreds(shreds)),
            (!headers.is_empty()).then_some(Shown::AskHeaders(headers)),
        ];
        asks.into_iter().flatten().for_each(|it| self.evidence.ask(link, from, it));
    }

    /// Sends the last headers of these slots. Each message costs the asker as much as a probe.
    pub(super) fn send_shown_headers(&self, link: &mut Link, to: ValidatorIndex, slots: &[Slot]) {
        let headers = slots.iter().filter_map(|&slot| self.evidence.completed.header(slot));
        for headers in Vec::from_iter(headers.copied()).chunks(SHOWN_PER_MESSAGE) {
            if link.admit_probe(to) {
                let shown = Shown::Headers(headers.into());
                link.out.send_message(&link.env, to, &Message::Shown(shown));
            }
        }
    }

    /// Sends a shred of the last set of each of these slots, or else its header if the set has left memory.
    pub(super) fn send_shown_shreds(
        &mut self,
        link: &mut Link,
        to: ValidatorIndex,
        slots: &[Slot],
    ) {
        let mut gone = Vec::new();
        for &slot in slots {
            match self.evidence.completed.header(slot).and_then(|it| self.witness_of(it.id())) {
                Some(shred) => self.server.send_evidence(&link.env, &mut link.out, to, shred),
                None => gone.push(slot),
            }
        }
        self.send_shown_headers(link, to, &gone);
    }
}
