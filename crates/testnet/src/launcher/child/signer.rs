//! The node's own key, which tells the launcher of each slot that it begins to sign.

use kestrel_node::{PendingSignature, Signer};
use kestrel_shred::{PublicKey, SecretKey, SignRequest, VerifiedHeader};
use tokio::sync::mpsc::UnboundedSender;

use super::ChildMessage;

pub(super) struct WatchedKey {
    pub key: SecretKey,
    pub notes: UnboundedSender<ChildMessage>,
}

impl Signer for WatchedKey {
    fn public_key(&self) -> PublicKey {
        self.key.public()
    }

    fn sign(&self, pending: PendingSignature) {
        Signer::sign(&self.key, pending);
    }

    fn sign_at_once(&self, request: &SignRequest) -> Option<VerifiedHeader> {
        if request.header.number == 0 {
            _ = self.notes.send(ChildMessage::Signed(request.header.slot));
        }
        self.key.sign_at_once(request)
    }
}
