//! Simplex with no blocks at all, as the yardstick for the ledger's rate.

use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::types::{Activity, Context};
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::{ed25519, sha256::Digest};
use commonware_utils::channel::oneshot;

use crate::validator::Scheme;

#[derive(Clone)]
pub struct BareDigests;

fn at_once<T>(value: T) -> oneshot::Receiver<T> {
    let (sender, receiver) = oneshot::channel();
    let _ = sender.send(value);
    receiver
}

impl Automaton for BareDigests {
    type Context = Context<Digest, ed25519::PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, _: Self::Context) -> oneshot::Receiver<Digest> {
        at_once(Digest(std::array::from_fn(|_| fastrand::u8(..))))
    }

    async fn verify(&mut self, _: Self::Context, _: Digest) -> oneshot::Receiver<bool> {
        at_once(true)
    }
}

impl CertifiableAutomaton for BareDigests {}

impl Relay for BareDigests {
    type Digest = Digest;
    type PublicKey = ed25519::PublicKey;
    type Plan = Plan<ed25519::PublicKey>;

    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for BareDigests {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        if let Activity::Finalization(it) = activity {
            println!("{} {}", it.proposal.round.view().get(), it.proposal.payload);
        }
        Feedback::Ok
    }
}
