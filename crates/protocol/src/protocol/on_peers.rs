//! Giving validator indices to new keys, and taking them back from the keys that have gone.
//!
//! Nothing that was learned of one holder of an index, or begun for it, may reach the next. So a
//! released index rests until the work that is under way for it has ended, and then everything
//! that the node keeps by that index is wiped.

use std::sync::Arc;
use std::time::Duration;

use kestrel_link::cluster::Cluster;
use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::{Time, ms};

use crate::protocol::Protocol;

/// A released index rests for the length of a slot and this long. That outlasts any broadcast whose
/// trees have its holder, and any packet that waits in the driver.
const REST_BEFORE_REUSE: Duration = ms(3000);

impl Protocol {
    /// Switches to a cluster that may have enrolled more keys, and puts the running epoch's addresses and
    /// transport keys in force.
    ///
    /// A transport key may have been replaced because it was stolen, so nothing that was done under the
    /// old one is held against its validator, or believed of it.
    pub(super) fn adopt_cluster(&mut self, cluster: Arc<Cluster>) {
        let new = cluster.with_transport_keys_at(self.env.now).map_or(cluster, Arc::new);
        let old = self.env.cluster.clone();
        let is_held = |peer: ValidatorIndex| old.keys().get(peer.get()) == Some(new.key(peer));
        let is_known = |peer| is_held(peer) && old.transport_key(peer) == new.transport_key(peer);
        let changed = Vec::from_iter(new.indices().filter(|&peer| !is_known(peer)));
        changed.iter().filter(|&&peer| is_held(peer)).for_each(|&peer| self.forget_peer(peer));
        if !changed.is_empty() {
            let pair_keys = self.env.compute.pair_keys(&new, &self.keys, &changed);
            self.out.set_pair_keys(&changed, &pair_keys);
        }
        self.env.set_cluster(new);
        self.out.peers.follow_addresses(&self.env.cluster, self.env.now);
    }

    /// Takes the time of an input, by which another epoch may have begun to run.
    pub(super) fn advance_to(&mut self, now: Time) {
        self.env.now = now;
        self.follow_running_epoch();
    }

    /// Puts the addresses and transport keys of the running epoch in force, if another has begun to run.
    ///
    /// The driver sends to that epoch's addresses at once. So this must follow every change of the time or of
    /// the openings, or a challenge for one address would go to another (T4).
    pub(super) fn follow_running_epoch(&mut self) {
        let running = self.env.cluster.epoch_at(self.env.now).spec().first_slot;
        if std::mem::replace(&mut self.addressed_by, running) != running {
            self.adopt_cluster(self.env.cluster.clone());
            self.update_readiness();
        }
    }

    /// Stops hearing `peer`, whom no kept epoch may list. Its index is reused a few seconds later.
    pub(super) fn release_peer(&mut self, peer: ValidatorIndex) {
        let rest = self.env.cluster.clock().slot_len + REST_BEFORE_REUSE;
        self.released.push((peer, self.env.now + rest));
        Arc::make_mut(&mut self.env.cluster).release(peer);
    }

    /// Frees the released indices that have rested, and for which the store has no query left.
    pub(super) fn free_released_indices(&mut self) {
        let is_done = |&mut (peer, rests_until): &mut _| {
            self.env.now >= rests_until && !self.server.has_open_queries(peer)
        };
        for (peer, _) in Vec::from_iter(self.released.extract_if(.., is_done)) {
            self.forget_peer(peer);
            self.out.peers.forget_address(peer);
            Arc::make_mut(&mut self.env.cluster).free(peer);
        }
    }

    /// Wipes what the node keeps by the index `peer`, but for its address's allowance. The pair key is replaced when the
    /// index gets another holder, or its holder another transport key.
    pub(super) fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.out.forget_peer(peer);
        self.relay_maps.record.forget_peer(peer);
        self.signatures.forget_peer(peer);
        self.relay.forget_peer(peer);
        self.ingest.forget_peer(peer);
        self.feedback.forget_peer(peer);
        self.partners.forget_peer(peer);
        self.halves.forget_peer(peer);
        self.fetcher.forget_peer(peer);
        self.server.forget_peer(peer);
        self.freshness.forget_peer(self.env.now, peer);
        self.status_poller.forget_peer(peer);
        self.paths.forget_peer(peer);
        self.votes.forget_peer(peer);
        self.readiness.forget_peer(peer);
        self.following.trust.forget_peer(peer);
    }
}
