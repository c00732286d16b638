//! A trusted upstream in the place of a consensus client: what an upstream tells, and what its follower takes (F8).

use kestrel_link::cluster::BadCluster;
use kestrel_link::cluster::epoch::{EpochSpec, ValidatorIndex};
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::Time;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::trust::{
    AskEpoch, Decided, EPOCHS_PER_MESSAGE, EpochName, EpochPart, UpstreamRoot,
};
use kestrel_shred::{BlockRef, PublicKey, Slot};

use crate::protocol::Protocol;
use crate::protocol::on_cut::Naming;

/// This many parts of an epoch take as much of a follower's budget as one probe.
const PARTS_PER_PROBE: usize = 8;

impl Protocol {
    /// Like [`add_upstream`](Self::add_upstream), and the node also takes that upstream's roots and epochs as if its
    /// own client had given them. It does so whether or not it follows at the time.
    pub fn add_trusted_upstream(&mut self, now: Time, key: PublicKey) -> usize {
        let number = self.add_upstream(now, Some(key));
        self.following.upstreams.trust(number);
        self.following.trust.begin(now);
        self.readiness.await_upstream();
        number
    }

    /// Takes one probe's worth from the budget of `peer`, which must be one of this node's followers.
    fn admit_follower(&mut self, peer: ValidatorIndex) -> Result<(), DropReason> {
        self.following.leases.has(peer).then_some(()).ok_or(DropReason::Unsolicited)?;
        self.link.admit_probe(peer).then_some(()).ok_or(DropReason::OverBudget)
    }

    /// Tells a follower this node's root and epochs.
    pub(super) fn tell_decided(
        &mut self,
        to: ValidatorIndex,
        nonce: Nonce,
    ) -> Result<(), DropReason> {
        self.admit_follower(to)?;
        let (now, from) = (self.link.env.now, self.root().map_or(Slot(0), |root| root.slot));
        let from = self.link.env.lanes().slot_of(from);
        let root = match self.root() {
            _ if !self.readiness.stands_by_root(now) => UpstreamRoot::Unknown,
            None => UpstreamRoot::Genesis,
            Some(root) => UpstreamRoot::Block(root, self.root_age(now)),
        };
        let names = self.link.env.cluster.epochs().iter().map(|epoch| {
            let EpochSpec { first_slot, last_slot, .. } = *epoch.spec();
            EpochName { first_slot, last_slot, digest: epoch.short_digest() }
        });
        let epochs = names.filter(|it| it.last_slot >= from).take(EPOCHS_PER_MESSAGE).collect();
        self.link.out.send_message(
            &self.link.env,
            to,
            &Message::Decided(nonce, Decided { root, epochs }),
        );
        Ok(())
    }

    /// Sends a follower the parts of an epoch that it has asked for.
    pub(super) fn tell_epoch(
        &mut self,
        to: ValidatorIndex,
        nonce: Nonce,
        ask: AskEpoch,
    ) -> Result<(), DropReason> {
        let epoch = self.link.env.cluster.epoch_of_slot(ask.first_slot).clone();
        let numbers = ask.parts().filter(|_| epoch.spec().first_slot == ask.first_slot);
        for (sent, number) in numbers.enumerate() {
            if sent % PARTS_PER_PROBE == 0 {
                self.admit_follower(to)?;
            }
            let Some(part) = EpochPart::of(epoch.spec(), epoch.short_digest(), number) else {
                break;
            };
            self.link.out.send_message(&self.link.env, to, &Message::EpochPart(nonce, part));
        }
        Ok(())
    }

    pub(super) fn handle_decided(
        &mut self,
        from: ValidatorIndex,
        nonce: Nonce,
        decided: Decided,
    ) -> Result<(), DropReason> {
        self.following.trust.answered(from, nonce)?;
        self.take_next_epoch(from, &decided.epochs);
        match decided.root {
            UpstreamRoot::Unknown => {}
            UpstreamRoot::Genesis => self.take_root(None, None),
            UpstreamRoot::Block(root, age) => {
                self.take_root(Some(root), age.map(|age| nonce.time() - age))
            }
        }
        Ok(())
    }

    pub(super) fn handle_epoch_part(
        &mut self,
        from: ValidatorIndex,
        part: EpochPart,
    ) -> Result<(), DropReason> {
        let digest = part.digest;
        if let Some(spec) = self.following.trust.add_part(self.link.env.now, from, part)? {
            // The upstream may have lost its disk between two parts, and been given its list in another order.
            let trial = self.link.env.cluster.with_epoch(spec.clone());
            if trial.is_ok_and(|it| it.epoch_of_slot(spec.first_slot).short_digest() != digest) {
                return Err(DropReason::Malformed);
            }
            self.take_epoch(spec);
        }
        Ok(())
    }

    /// Names a root once, and none before it, since upstreams hear of a root at different times.
    fn take_root(&mut self, root: Option<BlockRef>, dated: Option<Time>) {
        let (now, taken) = (self.link.env.now, self.following.trust.taken);
        if root >= self.root() && (root > taken || taken.is_none()) {
            match self.name_cut(now, &[root], Naming::Relayed(dated)) {
                Ok(_) => self.following.trust.taken = root,
                Err(refusal) => self.following.trust.note_refusal(now, refusal),
            }
        }
    }

    /// Extends or fetches the first of an upstream's epochs that goes beyond this node's.
    fn take_next_epoch(&mut self, from: ValidatorIndex, names: &[EpochName]) {
        let cluster = self.link.env.cluster.clone();
        let is_news = |name: &&EpochName| {
            name.first_slot >= cluster.kept_from() && !cluster.governs_slot(name.last_slot)
        };
        let Some(&name) = names.iter().find(is_news) else { return };
        let own = cluster.epoch_of_slot(name.first_slot);
        if (own.spec().first_slot, own.short_digest()) == (name.first_slot, name.digest) {
            self.take_epoch(EpochSpec { last_slot: name.last_slot, ..own.spec().clone() });
        } else {
            self.following.trust.fetch(&self.link.env, &mut self.link.out, from, name);
        }
    }

    fn take_epoch(&mut self, spec: EpochSpec) {
        // The upstream has compared the epoch with its stored chain, so the blocks in memory are enough here.
        let root = self.root().and_then(|root| self.forks.first_rooted_from(root.slot));
        match self.add_old_epoch(self.link.env.now, spec, root) {
            Ok(()) | Err(BadCluster::TooManyWaiting) => {}
            Err(refusal) => self.following.trust.note_refusal(self.link.env.now, refusal),
        }
    }
}
