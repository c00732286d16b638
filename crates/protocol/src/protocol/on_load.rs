//! Feeding the [gauge](kestrel_link::gauge), and what a node tells its client of the network's capacity.

use kestrel_broadcast::leader::links::Links;
use kestrel_broadcast::tree::pace;
use kestrel_link::policy::LEAST_SHARE_OF_DECLARED;
use kestrel_link::time::Time;
use kestrel_link::wire::message::{Message, Probe};

use crate::protocol::Protocol;

impl Protocol {
    /// Says that the socket or the queue for sending has dropped packets since the last call, for want of room.
    pub fn note_overflow(&mut self) {
        self.out.gauge.note_overflow(self.env.now);
    }

    /// How many bytes of blocks a second the network is thought to carry (O2). A block of more than one slot's
    /// worth waits for those before it, and may be refused with
    /// [`PublishError::OverCapacity`](crate::PublishError::OverCapacity).
    pub fn capacity_bytes_per_second(&self, now: Time) -> u64 {
        let links = self.links(now);
        let failing = self.feedback.service.capacity(now, links.capacity);
        if links.is_limited() { links.capacity as u64 } else { failing as u64 }
    }

    /// Whether the network has lately been at its limit, so that [the capacity](Self::capacity_bytes_per_second)
    /// is a measurement. Otherwise it is only an upper bound.
    pub fn is_capacity_measured(&self, now: Time) -> bool {
        self.links(now).is_full
    }

    fn links(&self, now: Time) -> Links {
        let slot = self.env.lanes().first_place(self.env.cluster.epoch_at(now).spec().first_slot);
        Links::new(&self.env, &self.out, now, slot)
    }

    /// Sends the gauge's next probe, and has it judge the earlier ones.
    pub(super) fn tick_gauge(&mut self) {
        let (env, out) = (&self.env, &mut self.out);
        let slot = env.lanes().first_place(env.cluster.epoch_at(env.now).spec().first_slot);
        let seat = out.gauge.next_seat(env.now);
        if let Some(peer) = seat.and_then(|seat| out.panel_member(env, seat)) {
            let nonce = out.nonce(env);
            let probe = Probe {
                challenge: out.peers.gauge_challenge(peer, nonce),
                report_for: env.is_new().then_some(env.lanes().slot_of(slot)),
            };
            out.send_message(env, peer, &Message::Probe(nonce, probe));
            out.gauge.note_probe(nonce);
        }
        let declared = pace::common_link(&env.cluster, slot).min(env.link_rate);
        out.gauge
            .judge(env.now, declared.min(pace::FASTEST_USEFUL_LINK).times(LEAST_SHARE_OF_DECLARED));
    }
}
