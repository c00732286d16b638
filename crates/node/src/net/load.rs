//! What a sending socket has been given, and what that shows about why it is full.

use std::net::SocketAddr;

/// The bytes that one socket has taken since it was opened.
#[derive(Debug, Default)]
pub(super) struct Load {
    bytes: usize,
    /// The peer that has most of those bytes, if any has, and its lead in a Boyer-Moore majority vote.
    busiest: (Option<SocketAddr>, usize),
}

impl Load {
    pub(super) fn add(&mut self, peer: SocketAddr, bytes: usize) {
        self.bytes = self.bytes.saturating_add(bytes);
        self.busiest = match self.busiest {
            (busiest, lead) if busiest == Some(peer) => (busiest, lead.saturating_add(bytes)),
            (busiest, lead) if lead >= bytes => (busiest, lead - bytes),
            (_, lead) => (Some(peer), bytes - lead),
        };
    }

    /// Whether a socket that is still charged `queued_bytes` has met a queue that its peers share: nothing has
    /// passed, and it was not nearly all for one peer.
    pub(super) fn waits_as_a_whole(&self, queued_bytes: usize) -> bool {
        queued_bytes >= self.bytes && self.busiest.1 <= self.bytes / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load of 100 datagrams of 1,000 bytes, whose peers `port` picks.
    fn load(port: fn(u16) -> u16) -> Load {
        let mut load = Load::default();
        (0..100).for_each(|nth| load.add(([127, 0, 0, 1], port(nth)).into(), 1000));
        load
    }

    #[test]
    fn a_queue_is_shared_only_if_it_holds_back_every_datagram() {
        assert!(load(|nth| nth / 20).waits_as_a_whole(100_000));
        assert!(!load(|nth| nth / 20).waits_as_a_whole(80_000));
    }

    #[test]
    fn a_burst_for_one_peer_says_nothing_of_the_others() {
        assert!(!load(|nth| if nth % 10 == 0 { nth } else { 1 }).waits_as_a_whole(100_000));
    }
}
