//! The calls that join simplex to a running Kestrel node. A view is a slot, and a digest is a block's id.

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::View;
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::{ed25519, sha256::Digest};
use commonware_utils::channel::oneshot;
use kestrel_node::{BlockId, BlockRef, EpochSpec, Error, Node, PublicKey, Slot};

use crate::Settings;
use crate::epoch::{Epoch, GENESIS, slots_of};
use crate::validator::{Scheme, kestrel_key, kestrel_validators};

type Proposal = Context<Digest, ed25519::PublicKey>;

#[derive(Clone)]
pub struct Glue {
    node: Node,
    epoch: Epoch,
    block_bytes: usize,
}

/// The block that a proposal must build on.
fn parent(Context { parent: (_, digest), .. }: &Proposal) -> Option<BlockRef> {
    (*digest != GENESIS).then(|| BlockId(digest.0).into())
}

/// Runs `work` until it ends or simplex loses interest. A failure makes the view time out.
fn answer<T: Send + 'static>(
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> oneshot::Receiver<T> {
    let (mut sender, receiver) = oneshot::channel();
    tokio::spawn(async move {
        tokio::select! {
            Ok(value) = work => drop(sender.send(value)),
            () = sender.closed() => {}
        }
    });
    receiver
}

impl Glue {
    /// Gives the node the epoch's validator set. Giving one that it has already changes nothing.
    pub async fn new(node: Node, epoch: Epoch, settings: &Settings) -> Result<Self, Error> {
        let validators = kestrel_validators(settings, epoch.number);
        node.add_epoch(EpochSpec::new(slots_of(epoch.number), validators)).await?;
        Ok(Self { node, epoch, block_bytes: settings.block_bytes })
    }

    fn slot_and_leader(&self, view: View) -> (Slot, PublicKey) {
        let slot = self.epoch.slot(view);
        (Slot(slot), kestrel_key(self.epoch.leader(slot)).public())
    }

    /// The epoch's last block, if the chain has reached it. Nothing else may then be proposed.
    fn last_block(&self, proposal: &Proposal) -> Option<BlockRef> {
        parent(proposal).filter(|parent| self.epoch.ends_with(parent.slot.0))
    }
}

impl Automaton for Glue {
    type Context = Proposal;
    type Digest = Digest;

    async fn propose(&mut self, proposal: Proposal) -> oneshot::Receiver<Digest> {
        let glue = self.clone();
        answer(async move {
            if let Some(last) = glue.last_block(&proposal) {
                return Ok(Digest(last.id.0));
            }
            let (slot, leader) = glue.slot_and_leader(proposal.round.view());
            glue.node.open_slot(slot, leader).await?;
            let transactions = slot.0.to_le_bytes().repeat(glue.block_bytes / 8);
            Ok(Digest(glue.node.publish(slot, parent(&proposal), transactions).await?.id.0))
        })
    }

    async fn verify(&mut self, proposal: Proposal, digest: Digest) -> oneshot::Receiver<bool> {
        let glue = self.clone();
        answer(async move {
            if let Some(last) = glue.last_block(&proposal) {
                return Ok(digest.0 == last.id.0);
            }
            let (slot, leader) = glue.slot_and_leader(proposal.round.view());
            // Once this returns, the leader's block is on disk. A real ledger would now execute it.
            let block =
                glue.node.await_proposal(slot, leader, parent(&proposal), BlockId(digest.0));
            Ok(block.await?.is_some())
        })
    }
}

impl CertifiableAutomaton for Glue {}

impl Relay for Glue {
    type Digest = Digest;
    type PublicKey = ed25519::PublicKey;
    type Plan = Plan<ed25519::PublicKey>;

    /// Publishing has already broadcast the block.
    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Glue {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (ended, finalized) = match activity {
            Activity::Notarization(it) => (it.proposal.round, None),
            Activity::Nullification(it) => (it.round, None),
            Activity::Finalization(it) => (it.proposal.round, Some(it.proposal.payload)),
            _ => return Feedback::Ok,
        };
        let (node, (slot, leader)) = (self.node.clone(), self.slot_and_leader(ended.view().next()));
        tokio::spawn(async move {
            // Opening the next slot now lets this node relay its shreds before the proposal comes.
            let _ = node.open_slot(slot, leader).await;
            // The node fetches whatever it lacks up to this block, which is all that catching up takes.
            if let Some(digest) = finalized
                && let Err(error) = node.set_root_by_id(BlockId(digest.0)).await
            {
                eprintln!("cannot root a finalized block: {error}");
            }
        });
        Feedback::Ok
    }
}
