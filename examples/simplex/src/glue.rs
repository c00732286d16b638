//! Everything that joins simplex to Kestrel. A view is a slot, and a digest is a block's id.

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::{Round, View};
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::{ed25519, sha256::Digest};
use commonware_utils::channel::oneshot;
use kestrel_node::{BlockId, BlockRef, Error, Node, Slot};

use crate::validator::{Leaders, Scheme};

type Proposal = Context<Digest, ed25519::PublicKey>;

#[derive(Clone)]
pub struct Glue {
    pub node: Node,
    pub leaders: Leaders,
    pub block_bytes: usize,
}

fn block(view: View, digest: Digest) -> BlockRef {
    BlockRef { slot: Slot(view.get()), id: BlockId(digest.0) }
}

/// The block that a proposal must build on. View 0 is genesis.
fn parent(Context { parent: (view, digest), .. }: &Proposal) -> Option<BlockRef> {
    (view.get() > 0).then(|| block(*view, *digest))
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
    async fn open(&self, round: Round) -> Result<Slot, Error> {
        let slot = Slot(round.view().get());
        self.node.open_slot(slot, self.leaders.of(round)).await.map(|()| slot)
    }
}

impl Automaton for Glue {
    type Context = Proposal;
    type Digest = Digest;

    async fn propose(&mut self, proposal: Proposal) -> oneshot::Receiver<Digest> {
        let glue = self.clone();
        answer(async move {
            let slot = glue.open(proposal.round).await?;
            let transactions = slot.0.to_le_bytes().repeat(glue.block_bytes / 8);
            Ok(Digest(glue.node.publish(slot, parent(&proposal), transactions).await?.id.0))
        })
    }

    async fn verify(&mut self, proposal: Proposal, digest: Digest) -> oneshot::Receiver<bool> {
        let glue = self.clone();
        answer(async move {
            let slot = glue.open(proposal.round).await?;
            // The block is on disk once this returns. A real ledger would now read and execute it.
            let info = glue.node.await_block(BlockId(digest.0)).await?.info();
            Ok(info.block.slot == slot && info.parent == parent(&proposal))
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
        let glue = self.clone();
        tokio::spawn(async move {
            // Opening the next slot now lets this node relay its shreds before the proposal comes.
            let _ = glue.open(Round::new(ended.epoch(), ended.view().next())).await;
            if let Some(digest) = finalized {
                // This is refused if a later block has been rooted first, which roots this one too.
                let _ = glue.node.set_root(block(ended.view(), digest)).await;
            }
        });
        Feedback::Ok
    }
}
