//! Ed25519 key pairs, and the secrets that are derived from them.
//!
//! A validator's signing key signs headers. Its transport key, which may be the same, signs relay maps
//! and derives a shared secret with each peer.

use std::fmt;
use std::sync::Arc;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::ids::PublicKey;
use crate::verifier::Verifier;

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// A signature that the expected key did not make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature is not the leader's")]
pub struct BadSignature;

/// A validator's secret key. Clones share one copy of the secret, which is wiped when the last of them
/// is dropped.
#[derive(Clone)]
pub struct SecretKey(Arc<SigningKey>);

impl SecretKey {
    /// The key with this 32-byte seed, which must be random and kept secret.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Arc::new(SigningKey::from_bytes(&Zeroizing::new(seed))))
    }

    /// The seed, for writing to a key file.
    pub fn seed(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// The key that the validator file lists.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `message`. Start each kind of message with its own label, so that a signature for one
    /// kind cannot be used for another.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.0.sign(message).to_bytes()
    }

    /// The X25519 secret that only this key and `peer` can compute; `None` if `peer` is unusable.
    pub fn agree(&self, peer: &PublicKey) -> Option<Secret<32>> {
        let scalar = Zeroizing::new(self.0.to_scalar_bytes());
        let shared = Zeroizing::new(peer.point()?.to_montgomery().mul_clamped(*scalar));
        Some(Secret::from(shared.to_bytes()))
    }
}

/// Secret bytes. They are wiped when dropped, and never printed.
#[derive(Clone)]
pub struct Secret<const N: usize>(Zeroizing<[u8; N]>);

impl<const N: usize> Secret<N> {
    /// The first bytes of BLAKE3's key derivation over `material`, joined.
    pub fn derive(context: &str, material: &[&[u8]]) -> Self {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(context));
        material.iter().for_each(|part| _ = hasher.update(part));
        let mut secret = Self::from([0; N]);
        Zeroizing::new(hasher.finalize_xof()).fill(&mut *secret.0);
        secret
    }

    /// The bytes.
    pub fn expose(&self) -> &[u8; N] {
        &self.0
    }
}

impl<const N: usize> From<[u8; N]> for Secret<N> {
    fn from(bytes: [u8; N]) -> Self {
        Self(Zeroizing::new(bytes))
    }
}

impl<const N: usize> fmt::Debug for Secret<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

// This fails to compile if a change of features stops the signing key from being wiped.
const _: () = {
    const fn is_wiped_on_drop<T: ZeroizeOnDrop>() {}
    is_wiped_on_drop::<SigningKey>()
};

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {:.8})", self.public())
    }
}

impl PublicKey {
    /// Whether these bytes are a curve point for which signatures cannot be forged.
    pub fn is_usable(&self) -> bool {
        self.point().is_some()
    }

    /// Checks a signature under Ed25519's strict rules, so that all implementations accept the same
    /// signatures.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), BadSignature> {
        let verifier = Verifier::of(self).ok_or(BadSignature)?;
        if verifier.accepts(message, signature) { Ok(()) } else { Err(BadSignature) }
    }

    pub(crate) fn point(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())
    }
}
