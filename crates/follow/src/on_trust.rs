//! A trusted upstream in the place of a consensus client: what an upstream tells, and what its follower takes (F8).

use kestrel_link::Link;
use kestrel_link::cluster::epoch::{EpochSpec, ValidatorIndex};
use kestrel_link::io::outcome::DropReason;
use kestrel_link::time::Time;
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::trust::{
    AskEpoch, Decided, EPOCHS_BESIDE_TIPS, EPOCHS_PER_MESSAGE, EpochName, EpochPart,
    TIPS_PER_MESSAGE, UpstreamRoot,
};
use kestrel_shred::{BlockRef, Lane, Slot};

use crate::trust::Tips;
use crate::trust::epochs::is_news;
use crate::{Follow, Told};

impl Follow {
    /// Takes the roots and epochs of the upstream with this `number` from now on.
    pub fn trust_upstream(&mut self, now: Time, number: usize) {
        self.upstreams.trust(number);
        self.trust.begin(now);
    }

    /// Whether the node trusts some upstreams, and none of those answers with its pinned key.
    pub fn trusts_in_vain(&self, now: Time) -> bool {
        self.upstreams.trusts_any() && self.upstreams.trusted(now).next().is_none()
    }

    /// The next thing that a trusted upstream has decided. Drain these after each message.
    pub fn poll(&mut self) -> Option<Told> {
        self.told.pop_front()
    }

    /// Notes that the node has taken a root that it was [told](Told::Root).
    pub fn note_taken(&mut self, tips: Tips) {
        self.trust.taken.extend(tips.into_iter().filter_map(|(lane, tip)| Some((lane, tip?))));
    }

    /// Has the upstreams' tips [told](Told::Root) again, although the node has taken them before.
    pub fn forget_taken(&mut self) {
        self.trust.taken.clear();
    }

    /// Notes for the operator why the node has refused what it was [told](Told).
    pub fn note_refusal(&mut self, now: Time, why: impl ToString) {
        self.trust.note_refusal(now, why);
    }

    /// Takes one probe's worth from the budget of `peer`, which must be one of this node's followers.
    fn admit_follower(&mut self, link: &mut Link, peer: ValidatorIndex) -> Result<(), DropReason> {
        self.leases.has(peer).then_some(()).ok_or(DropReason::Unsolicited)?;
        link.admit_probe(peer).then_some(()).ok_or(DropReason::OverBudget)
    }

    /// Tells a follower this node's `root`, and its epochs from that of the root `on_disk` on.
    pub fn tell_decided(
        &mut self,
        link: &mut Link,
        to: ValidatorIndex,
        nonce: Nonce,
        root: UpstreamRoot,
        on_disk: Option<BlockRef>,
    ) -> Result<(), DropReason> {
        self.admit_follower(link, to)?;
        let from = link.env.lanes().slot_of(on_disk.map_or(Slot(0), |root| root.slot));
        let names = link.env.cluster.epochs().iter().map(|epoch| {
            let EpochSpec { first_slot, last_slot, .. } = *epoch.spec();
            EpochName { first_slot, last_slot, digest: epoch.short_digest() }
        });
        let (parts, most_epochs) = match root {
            UpstreamRoot::Tips(_, cut, age) => {
                let firsts = link.env.lanes().iter().step_by(TIPS_PER_MESSAGE);
                let parts = firsts.zip(cut.chunks(TIPS_PER_MESSAGE));
                (
                    parts
                        .map(|(first, tips)| UpstreamRoot::Tips(first, tips.into(), age))
                        .collect(),
                    EPOCHS_BESIDE_TIPS,
                )
            }
            root => (vec![root], EPOCHS_PER_MESSAGE),
        };
        let epochs = Vec::from_iter(names.filter(|it| it.last_slot >= from).take(most_epochs));
        for root in parts {
            let decided = Decided { root, epochs: epochs.clone() };
            link.out.send_message(&link.env, to, &Message::Decided(nonce, decided));
        }
        Ok(())
    }

    /// Sends a follower the parts of epochs that it has asked for.
    pub(super) fn tell_epoch(
        &mut self,
        link: &mut Link,
        to: ValidatorIndex,
        nonce: Nonce,
        ask: AskEpoch,
    ) -> Result<(), DropReason> {
        let cluster = link.env.cluster.clone();
        let ended = cluster.epochs().partition_point(|it| it.spec().last_slot < ask.first_slot);
        let part = |mut number| {
            cluster.epochs()[ended..].iter().take(u32::BITS as usize).find_map(|epoch| {
                let part = EpochPart::of(epoch.spec(), epoch.short_digest(), number);
                number = number.saturating_sub(EpochPart::count_in(epoch.spec()));
                part
            })
        };
        for part in ask.parts().map_while(part) {
            self.leases.admit_part(link.env.now, to)?;
            link.out.send_message(&link.env, to, &Message::EpochPart(nonce, part));
        }
        Ok(())
    }

    pub(super) fn handle_decided(
        &mut self,
        link: &mut Link,
        from: ValidatorIndex,
        nonce: Nonce,
        decided: Decided,
    ) -> Result<(), DropReason> {
        let (mut tips, age) = match decided.root {
            UpstreamRoot::Unknown => (Vec::new(), None),
            UpstreamRoot::Genesis | UpstreamRoot::Block(..) if !link.env.lanes().is_one() => {
                return Err(DropReason::Malformed);
            }
            UpstreamRoot::Genesis => (vec![(Lane(0), None)], None),
            UpstreamRoot::Block(root, age) => (vec![(Lane(0), Some(root))], age),
            UpstreamRoot::Tips(first, tips, age) => {
                match self.trust.add_tips(&link.env, from, nonce, first, tips)? {
                    Some(cut) => (cut, age),
                    None => return Ok(()),
                }
            }
        };
        self.trust.answered(from, nonce)?;
        self.take_epochs(link, from, (&decided.epochs, nonce.time()))?;
        // A tip is given out once, and none before it, since upstreams hear of a root at different times.
        tips.retain(|(lane, tip)| self.trust.taken.get(lane).is_none_or(|&it| *tip > Some(it)));
        self.told.push_back(Told::Root(tips, age.map(|age| nonce.time() - age)));
        Ok(())
    }

    pub(super) fn handle_epoch_part(
        &mut self,
        link: &Link,
        from: ValidatorIndex,
        nonce: Nonce,
        part: EpochPart,
    ) -> Result<(), DropReason> {
        let digest = part.digest;
        if let Some(spec) = self.trust.epochs_from(from)?.add_part(&link.env, nonce, part)? {
            // The upstream may have lost its disk between two parts, and been given its list in another order.
            let trial = link.env.cluster.with_epoch(spec.clone());
            if trial.is_ok_and(|it| it.epoch_of_slot(spec.first_slot).short_digest() != digest) {
                return Err(DropReason::Malformed);
            }
            self.told.push_back(Told::Epoch(spec));
        }
        Ok(())
    }

    /// Extends or fetches those of an upstream's epochs that go beyond this node's.
    fn take_epochs(
        &mut self,
        Link { env, out, .. }: &mut Link,
        from: ValidatorIndex,
        answer @ (names, _): (&[EpochName], Time),
    ) -> Result<(), DropReason> {
        let mut lacking = Vec::new();
        for name in names.iter().filter(|it| is_news(&env.cluster, it.first_slot, it.last_slot)) {
            let own = env.cluster.epoch_of_slot(name.first_slot);
            if (own.spec().first_slot, own.short_digest()) == (name.first_slot, name.digest) {
                let extended = EpochSpec { last_slot: name.last_slot, ..own.spec().clone() };
                self.told.push_back(Told::Epoch(extended));
            } else {
                lacking.push(name.first_slot);
            }
        }
        self.trust.epochs_from(from)?.ask(env, out, from, answer, lacking);
        Ok(())
    }
}
