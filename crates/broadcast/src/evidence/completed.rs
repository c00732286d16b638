//! Showing the blocks that complete (E4). Nearly every peer has the same ones, so it is sent only their fingerprints.

use std::collections::BTreeMap;
use std::time::Duration;

use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::shown::{Fingerprint, PLACES_PER_MESSAGE, SHOWN_PER_MESSAGE, Shown};
use kestrel_shred::{SignedHeader, Slot};

use super::spread::{SHOWN_TO, show_headers, some_peers};

/// Blocks that complete within this time share a message, so that many small blocks cost few packets.
const SHOWING_PAUSE: Duration = ms(100);

/// A peer can ask for the headers of this many of the latest places. That is 3 s of 320 blocks a second.
const MOST_KEPT: usize = 1024;

#[derive(Default)]
pub(crate) struct Completed {
    /// The last headers that are still to be shown, by fingerprint and whole. Each list is short of a full message.
    live: Vec<SignedHeader>,
    old: Vec<SignedHeader>,
    pause_ends: Time,
    /// The last headers whose fingerprints have been sent.
    kept: BTreeMap<Slot, SignedHeader>,
}

impl Completed {
    /// Peers have only live slots in memory. Of any other they would just ask for the header.
    pub(crate) fn add(&mut self, env: &Env, out: &mut Outputs, last: SignedHeader) {
        let is_live = env.schedule().live(last.slot).contains(&env.now);
        if is_live { &mut self.live } else { &mut self.old }.push(last);
        if env.now >= self.pause_ends || self.live.len() == PLACES_PER_MESSAGE {
            self.show(env, out);
        } else if self.old.len() == SHOWN_PER_MESSAGE {
            show_headers(env, out, std::mem::take(&mut self.old), SHOWN_TO);
        }
    }

    pub(crate) fn wake_at(&self) -> Time {
        if self.live.is_empty() && self.old.is_empty() { Time::NEVER } else { self.pause_ends }
    }

    pub(crate) fn show(&mut self, env: &Env, out: &mut Outputs) {
        self.pause_ends = env.now + SHOWING_PAUSE;
        show_headers(env, out, std::mem::take(&mut self.old), SHOWN_TO);
        if self.live.is_empty() {
            return;
        }
        while self.kept.len() + self.live.len() > MOST_KEPT {
            self.kept.pop_first();
        }
        self.live.sort_by_key(|header| header.slot);
        let ids = Vec::from_iter(self.live.iter().map(|it| it.id()));
        for peer in some_peers(env, out, SHOWN_TO) {
            let of = Fingerprint::for_peer(out.authenticator(), peer);
            let prints = ids.iter().map(|&id| (id.slot(), of(id))).collect();
            out.send_message(env, peer, &Message::Shown(Shown::Fingerprints(prints)));
        }
        self.kept.extend(self.live.drain(..).map(|header| (header.slot, header)));
    }

    /// The header whose fingerprint has been shown for `slot`.
    pub(crate) fn header(&self, slot: Slot) -> Option<&SignedHeader> {
        self.kept.get(&slot)
    }
}
