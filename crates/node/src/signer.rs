//! The signer, which holds the validator's signing key in the node's place.
//!
//! The signing key signs set headers and nothing else, so only publishing ever waits for a signer.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::{fmt, io, thread};

use crossbeam_channel::{Receiver, Sender};
use kestrel_protocol::{Cluster, SignerFault};
use kestrel_shred::{PublicKey, SecretKey, SignRequest, Signature, Slot, VerifiedHeader};

use crate::client::mailbox::Mailer;
use crate::config::Config;
use crate::layers::Layers;
use crate::takeover::Tenure;

/// The most requests that may wait for the signer's thread. The largest block makes 257 with the
/// default coding rule.
const MAX_QUEUED_REQUESTS: usize = 4096;

/// Signs a validator's set headers. It may be slow, remote or down. A [`SecretKey`] is a signer too.
///
/// ```
/// use kestrel_node::{PendingSignature, PublicKey, SecretKey, Signer};
///
/// struct Vault(SecretKey);
///
/// impl Signer for Vault {
///     fn public_key(&self) -> PublicKey {
///         self.0.public()
///     }
///
///     fn sign(&self, pending: PendingSignature) {
///         // A real signer sends the request away here, and answers from whichever thread hears back.
///         let signature = self.0.sign(&pending.request().message());
///         pending.answer(signature);
///     }
/// }
/// ```
pub trait Signer: Send + Sync {
    /// The validator's key, as the validator set lists it. The node asks once, when it starts.
    fn public_key(&self) -> PublicKey;

    /// Takes a request, and answers it now or later, from any thread.
    ///
    /// The node calls this on a thread that does nothing else, for each block's sets in order. So it
    /// may block, but then each set waits for the one before. A remote signer should return as soon as
    /// the request is on its way: a block is then delayed by one round trip, however many sets it has.
    fn sign(&self, pending: PendingSignature);

    /// Whether the signer knows that it cannot sign now. [`Transport::status`](crate::Transport::status) asks, so
    /// that an operator can learn of it before a slot is lost.
    fn is_down(&self) -> bool {
        false
    }

    /// Signs on the packet thread, if the key is in this process. Other signers keep the default.
    fn sign_at_once(&self, _request: &SignRequest) -> Option<VerifiedHeader> {
        None
    }
}

impl Signer for SecretKey {
    fn public_key(&self) -> PublicKey {
        self.public()
    }

    fn sign(&self, pending: PendingSignature) {
        let signature = SecretKey::sign(self, &pending.request().message());
        pending.answer(signature);
    }

    fn sign_at_once(&self, request: &SignRequest) -> Option<VerifiedHeader> {
        Some(request.sign(self))
    }
}

/// A signer's answer, on its way to the packet thread.
pub(crate) struct Answer {
    pub(crate) request: SignRequest,
    pub(crate) result: Result<VerifiedHeader, SignerFault>,
}

type Report = Arc<dyn Fn(Answer) + Send + Sync>;

/// A request that a [`Signer`] has yet to answer. Dropping it fails the block that it is for.
pub struct PendingSignature {
    request: SignRequest,
    /// It is `None` once the answer has been given.
    report: Option<Report>,
    /// It can be upgraded for as long as the block waits for a signature.
    block: Weak<()>,
}

impl PendingSignature {
    /// What is to be signed.
    pub fn request(&self) -> &SignRequest {
        &self.request
    }

    /// Whether the node still waits for the answer. It does not once it has given up the block.
    pub fn is_wanted(&self) -> bool {
        self.block.strong_count() > 0
    }

    /// Gives the Ed25519 signature of the request's [message](SignRequest::message). The signature is
    /// verified here, on the caller's thread, and a wrong one fails the block.
    pub fn answer(mut self, signature: Signature) {
        self.report(self.request.verify(signature).or(Err(SignerFault::BadSignature)));
    }

    /// Fails the block. The publisher, the log and the node's status are given `reason`.
    pub fn fail(mut self, reason: impl ToString) {
        self.report(Err(SignerFault::Failed(reason.to_string())));
    }

    fn report(&mut self, result: Result<VerifiedHeader, SignerFault>) {
        if let Some(report) = self.report.take() {
            report(Answer { request: self.request, result });
        }
    }
}

impl Drop for PendingSignature {
    fn drop(&mut self) {
        if self.report.is_some() {
            self.report(Err(SignerFault::Failed("the request was dropped".into())));
        }
    }
}

impl fmt::Debug for PendingSignature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("PendingSignature").field(&self.request).finish()
    }
}

/// The packet thread's end of the way to the signer. No method waits.
pub(crate) struct Signing {
    pub(crate) tenure: Tenure,
    /// Why nothing more is signed in this term.
    pub(crate) stopped_by: Option<SignerFault>,
    pub(crate) twin: Option<Twin>,
    /// Whether the twin bars the running slot, of a known epoch. Otherwise only a refused block tells of it.
    pub(crate) is_twin_unguarded: bool,
    signer: Arc<dyn Signer>,
    queue: Sender<PendingSignature>,
    report: Report,
    /// An entry for each block that waits for a signature.
    blocks: BTreeMap<Slot, Arc<()>>,
}

/// Another process that has answered with this key, in the same term.
#[derive(Clone, Copy)]
pub(crate) struct Twin {
    pub(crate) address: SocketAddr,
    /// The first slot with bookings that has run since it last answered. It bars the earlier slots that have none.
    pub(crate) bars_before: Option<Slot>,
}

impl Twin {
    pub(crate) fn bars(self, cluster: &Cluster, key: &PublicKey, slot: Slot) -> bool {
        !cluster.books(slot, key) && self.bars_before.is_none_or(|end| slot < end)
    }
}

pub(crate) fn twin_fault(address: SocketAddr) -> SignerFault {
    SignerFault::KeyInUseTwice(format!("another node answers with it at {address}"))
}

impl Signing {
    /// Whatever the signer says is posted to `mailer`.
    pub(crate) fn new(config: &Config, tenure: Tenure, mailer: Mailer) -> (Self, SignerQueue) {
        let signer = config.signer();
        let report = Arc::new(mailer.for_signer());
        let (queue, requests) = crossbeam_channel::unbounded();
        let other_end = SignerQueue { signer: signer.clone(), requests };
        (
            Self {
                tenure,
                stopped_by: None,
                twin: None,
                is_twin_unguarded: false,
                signer,
                queue,
                report,
                blocks: BTreeMap::new(),
            },
            other_end,
        )
    }

    /// Why nothing is signed, as the status tells it.
    pub(crate) fn fault(&self) -> Option<SignerFault> {
        let twin = self.twin.filter(|_| self.is_twin_unguarded);
        self.stopped_by.clone().or_else(|| twin.map(|it| twin_fault(it.address)))
    }

    pub(crate) fn forget_twin(&mut self) {
        (self.twin, self.is_twin_unguarded) = (None, false);
    }

    /// Has nothing signed for as long as the node's port `is_taken`.
    pub(crate) fn wait_for_port(&mut self, is_taken: bool) {
        self.stopped_by.take_if(|it| *it == SignerFault::PortTaken);
        if is_taken {
            self.stopped_by.get_or_insert(SignerFault::PortTaken);
        }
    }

    /// Returns the signature, if the signer gives it at once. Otherwise the answer is reported later.
    pub(crate) fn request(
        &mut self,
        cluster: &Cluster,
        request: SignRequest,
    ) -> Option<VerifiedHeader> {
        let slot = cluster.lanes().slot_of(request.header.slot);
        let twin = self.twin.filter(|it| it.bars(cluster, &self.tenure.host.validator.key, slot));
        if let Some(fault) =
            self.stopped_by.clone().or_else(|| twin.map(|it| twin_fault(it.address)))
        {
            (self.report)(Answer { request, result: Err(fault) });
            return None;
        }
        if let Some(signed) = self.signer.sign_at_once(&request) {
            return Some(signed);
        }
        let block = Arc::downgrade(self.blocks.entry(request.header.slot).or_default());
        let pending = PendingSignature { request, report: Some(self.report.clone()), block };
        if self.queue.len() >= MAX_QUEUED_REQUESTS {
            pending.fail(format_args!("{MAX_QUEUED_REQUESTS} earlier requests are still waiting"));
        } else if let Err(unsent) = self.queue.send(pending) {
            unsent.0.fail("it has panicked");
        }
        None
    }

    /// Withdraws the requests of the blocks that have been given up.
    pub(crate) fn withdraw_unwanted(&mut self, protocol: &Layers) {
        self.blocks.retain(|&slot, _| protocol.broadcast().awaits_signer(slot));
    }
}

/// The requests that have yet to be handed to the signer.
pub(crate) struct SignerQueue {
    signer: Arc<dyn Signer>,
    requests: Receiver<PendingSignature>,
}

impl SignerQueue {
    /// Starts the signer's thread, which ends after the packet thread. Nothing waits for its end, so a
    /// signer that hangs cannot keep the node from stopping.
    pub(crate) fn start(self) -> io::Result<()> {
        let run = move || self.requests.iter().for_each(|pending| self.hand_over(pending));
        thread::Builder::new().name("kestrel-signer".into()).spawn(run).map(drop)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Hands over the first request, if there is one.
    pub(crate) fn step(&self) {
        self.requests.try_iter().take(1).for_each(|pending| self.hand_over(pending));
    }

    fn hand_over(&self, pending: PendingSignature) {
        if pending.is_wanted() {
            self.signer.sign(pending);
        }
    }
}
