//! Everything that joins simplex to Kestrel. A view is a slot, and a digest is a block's id.

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::Round;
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

fn block(digest: Digest) -> BlockRef {
    BlockId(digest.0).into()
}

/// The block that a proposal must build on. View 0 is genesis.
fn parent(Context { parent: (view, digest), .. }: &Proposal) -> Option<BlockRef> {
    (view.get() > 0).then(|| block(*digest))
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
            if block(digest).slot != slot {
                return Ok(false);
            }
            // Once this returns, the leader's block is on disk. A real ledger would now execute it.
            let info = glue.node.await_block(block(digest).id).await?.info();
            Ok(info.parent == parent(&proposal))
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
                // The node fetches whatever it lacks up to this block, which is all that catching up takes.
                if let Err(error) = glue.node.set_root(block(digest)).await {
                    eprintln!("cannot root a finalized block: {error}");
                }
            }
        });
        Feedback::Ok
    }
}
