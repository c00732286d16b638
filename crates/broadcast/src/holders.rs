//! Finding a peer that has verified all of one of this node's blocks.
//!
//! No disk has such a block, so it is lost with its leader until a peer has it. The leader asks one peer after another
//! for the headers of that peer's block of the slot, which a node gives only for a whole block. The echo would not
//! do, since a status names no version, and says the same of a block that its sender has given up.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_link::Link;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::{Time, ms};
use kestrel_link::wire::message::{ANY_SET, Message, Request};
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::{BlockRef, Header, SetId, Slot};

/// How long the leader goes on asking after its last shred, or after a peer has last gained shreds by repair. That leaves peers the time to repair a wave that was lost.
const PATIENCE: Duration = ms(3000);

/// Relays may be far behind the leader, so twice the time that the network needs for the block is added, up to this.
const MOST_FOR_RELAYS: Duration = ms(60_000);

/// The pause after a request is half of the time waited so far, within these bounds. That makes 41 requests in 3 s.
const SHORTEST_PAUSE: Duration = ms(1);
const LONGEST_PAUSE: Duration = ms(100);

/// Every other request goes to one of so many nearest peers, and the rest to any.
const NEAREST: usize = 4;

/// So many requests are remembered, to which answers may still come.
const MOST_REQUESTS: usize = 4096;

struct Search {
    nearest: Vec<ValidatorIndex>,
    turns: usize,
    /// The sum of the pauses. The time for which this process does not run is not held against the peers.
    waited: Duration,
    patience: Duration,
    /// The value of `waited` when a peer last got nearer to the block.
    gained_at: Duration,
    /// The most shreds that each peer has held of each of the block's sets, when it asked this node for more.
    held: BTreeMap<(ValidatorIndex, SetId), usize>,
    ask_at: Time,
}

#[derive(Default)]
pub(crate) struct Holders {
    /// One for each block that this node has sent, until a peer has it or it is given up.
    searches: BTreeMap<BlockRef, Search>,
    requests: BTreeMap<Nonce, (ValidatorIndex, BlockRef)>,
    /// The blocks that a peer has, and the slots of those that were given up. They are taken after each input.
    outcomes: VecDeque<Result<BlockRef, Slot>>,
}

impl Holders {
    /// Begins to ask for a block that the network carries in this `time`. A node that is the only member of the
    /// block's epoch has nobody to wait for.
    pub(crate) fn seek(&mut self, Link { env, out, .. }: &Link, block: BlockRef, time: Duration) {
        let epoch = env.cluster.epoch(block.slot);
        let members = epoch.members().iter().zip(out.peers.observations(env.now, epoch));
        let mut peers =
            Vec::from_iter(members.filter(|(member, _)| Some(member.index) != env.me).map(
                |(it, seen)| (!seen.is_up, seen.round_trip.unwrap_or(Duration::MAX), it.index),
            ));
        if peers.is_empty() {
            return self.outcomes.push_back(Ok(block));
        }
        peers.sort_unstable();
        let nearest = peers.iter().take(NEAREST).map(|&(.., peer)| peer).collect();
        let patience = PATIENCE + (2 * time).min(MOST_FOR_RELAYS);
        let (waited, held, ask_at) = (Duration::ZERO, BTreeMap::new(), env.now);
        let search =
            Search { nearest, turns: 0, waited, patience, gained_at: waited, held, ask_at };
        self.searches.insert(block, search);
    }

    /// Notes that `peer` asks for more of a set that this node has, and `held` so many of its shreds. Repair gets only a part
    /// of a link, and may take many times the block's own time. A peer that gains nothing cannot prolong the search.
    pub(crate) fn note_repair(
        &mut self,
        peer: ValidatorIndex,
        slot: Slot,
        set: SetId,
        held: usize,
    ) {
        for (_, search) in self.searches.iter_mut().filter(|(block, _)| block.slot == slot) {
            if search.held.get(&(peer, set)).is_none_or(|&most| most < held) {
                search.held.insert((peer, set), held);
                search.gained_at = search.waited;
            }
        }
    }

    pub(crate) fn next_deadline(&self) -> Time {
        self.searches.values().map(|it| it.ask_at).fold(Time::NEVER, Time::min)
    }

    /// Sends the requests that are due, and gives up the searches that have lasted long enough.
    pub(crate) fn tick(&mut self, Link { env, out, .. }: &mut Link) {
        let is_over = |_: &_, it: &mut Search| {
            it.ask_at <= env.now && it.waited >= it.gained_at + it.patience
        };
        self.outcomes
            .extend(self.searches.extract_if(.., is_over).map(|(block, _)| Err(block.slot)));
        for (&block, search) in self.searches.iter_mut().filter(|(_, it)| it.ask_at <= env.now) {
            let near = search.nearest[search.turns / 2 % search.nearest.len()];
            let peer = if search.turns % 2 == 0 { near } else { out.any_peer(env).unwrap_or(near) };
            let (nonce, slot) = (out.nonce(env), block.slot);
            let request = Request::Headers { slot, set: ANY_SET, oldest: slot };
            out.send_message(env, peer, &Message::Request(nonce, request));
            if self.requests.len() == MOST_REQUESTS {
                self.requests.pop_first();
            }
            self.requests.insert(nonce, (peer, block));
            let pause = (search.waited / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            search.turns += 1;
            (search.waited, search.ask_at) = (search.waited + pause, env.now + pause);
        }
    }

    /// Takes an authentic message that nothing else awaits, and returns whether it answers one of the requests.
    pub(crate) fn take_answer(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        bytes: &[u8],
    ) -> bool {
        if self.requests.is_empty() {
            return false;
        }
        let (nonce, held) = match link.out.read_reply(&link.env, from, bytes) {
            Some(Message::Headers(nonce, headers)) => {
                (nonce, headers.first().and_then(Header::block))
            }
            Some(Message::Nothing(nonce) | Message::Forgotten(nonce)) => (nonce, None),
            _ => return false,
        };
        let Some(&(_, block)) = self.requests.get(&nonce).filter(|it| it.0 == from) else {
            return false;
        };
        if held == Some(block) && self.searches.remove(&block).is_some() {
            self.outcomes.push_back(Ok(block));
        }
        true
    }

    /// The next search that has ended.
    pub(crate) fn poll(&mut self) -> Option<Result<BlockRef, Slot>> {
        self.outcomes.pop_front()
    }
}
