//! The calls that join simplex to a running Kestrel node. A view is a slot, and a digest is a block's id.

use std::sync::{Arc, OnceLock};

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::types::View;
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::{ed25519, sha256::Digest};
use commonware_utils::channel::oneshot;
use kestrel_node::{BlockId, BlockRef, EpochSpec, Error, Node, PublicKey, Slot};
use tokio::sync::watch;

use crate::Settings;
use crate::epoch::{Epoch, GENESIS, slots_of};
use crate::validator::{Scheme, kestrel_key, kestrel_validators};

type Proposal = Context<Digest, ed25519::PublicKey>;

#[derive(Clone)]
pub struct Glue {
    node: Node,
    epoch: Epoch,
    block_bytes: usize,
    /// The first view in which a peer's proposal came to this process. Earlier decisions may be replays.
    live_from: Arc<OnceLock<View>>,
    latest: watch::Sender<Option<Decision>>,
}

#[derive(Clone, Copy)]
struct Decision {
    view: View,
    id: BlockId,
    is_new: bool,
}

/// Names the latest decision as the root, one call at a time, so that none takes back a later one.
/// The node fetches whatever it lacks up to that block, which is all that catching up takes.
async fn name_roots(node: Node, mut latest: watch::Receiver<Option<Decision>>) {
    while latest.changed().await.is_ok() {
        let Some(Decision { id, is_new, .. }) = *latest.borrow_and_update() else { continue };
        let named = match is_new {
            true => node.set_last_root(Some(id.into())).await,
            false => node.set_root_by_id(id).await,
        };
        if let Err(error) = named {
            eprintln!("cannot root a finalized block: {error}");
        }
    }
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
        let (latest, decisions) = watch::channel(None);
        tokio::spawn(name_roots(node.clone(), decisions));
        let block_bytes = settings.block_bytes;
        Ok(Self { node, epoch, block_bytes, live_from: Arc::default(), latest })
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
        self.live_from.get_or_init(|| proposal.round.view());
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
        let view = ended.view();
        if let Some(digest) = finalized {
            let is_new = self.live_from.get().is_some_and(|&first| first <= view);
            self.latest.send_if_modified(|latest| {
                let is_later = latest.is_none_or(|it| it.view < view);
                if is_later {
                    *latest = Some(Decision { view, id: BlockId(digest.0), is_new });
                }
                is_later
            });
        }
        let (node, (slot, leader)) = (self.node.clone(), self.slot_and_leader(view.next()));
        tokio::spawn(async move {
            // Opening the next slot now lets this node relay its shreds before the proposal comes.
            let _ = node.open_slot(slot, leader).await;
        });
        Feedback::Ok
    }
}
