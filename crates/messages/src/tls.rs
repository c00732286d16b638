//! TLS 1.3 under the transport keys, which both ends show as raw public keys (RFC 7250).
//!
//! A handshake proves only that each end holds the key that it shows. The caller also checks that this is the key
//! which it expects, before it sends anything. Sessions are never resumed, so a replaced key is useless at once.

use std::fmt;
use std::sync::Arc;

use kestrel_node::quic::Roster;
use kestrel_node::{ClusterId, PublicKey, SecretKey};
use quinn::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{
    AlertDescription, CertificateError, DigitallySignedStruct, DistinguishedName, Error,
    SignatureAlgorithm, SignatureScheme,
};
use tokio::sync::watch;

use crate::peers::{Claim, spare_key};

/// What comes before an Ed25519 key in its DER form (RFC 8410).
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0];

const SUPPORTED: &str = "ring has TLS 1.3, and the cipher with which QUIC begins";

/// The alert with which a handshake ends if the other end shows a key that is not expected.
pub const WRONG_KEY: AlertDescription = AlertDescription::AccessDenied;

#[allow(deprecated, reason = "the gRPC API uses ring too, and one provider is enough")]
fn provider() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

/// It names the cluster, since one key may serve in several.
fn protocols(cluster: ClusterId) -> Vec<Vec<u8>> {
    vec![[b"kestrel-messages/1/", &cluster.0[..]].concat()]
}

/// For one connection to the holder of `expected`, or with `None` of any key.
pub fn client(roster: &Roster, expected: Option<PublicKey>) -> Arc<QuicClientConfig> {
    let own = AlwaysResolvesClientRawPublicKeys::new(shown(&roster.keys.transport_key));
    let mut config = rustls::ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier(expected)))
        .with_client_cert_resolver(Arc::new(own));
    (config.alpn_protocols, config.resumption) =
        (protocols(roster.cluster.id()), Resumption::disabled());
    Arc::new(config.try_into().expect(SUPPORTED))
}

pub fn server(rosters: watch::Receiver<Roster>) -> Arc<QuicServerConfig> {
    let cluster = rosters.borrow().cluster.id();
    let mut config = rustls::ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .with_client_cert_verifier(Arc::new(Verifier(None)))
        .with_cert_resolver(Arc::new(CurrentKey(rosters)));
    (config.alpn_protocols, config.send_tls13_tickets) = (protocols(cluster), 0);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Arc::new(config.try_into().expect(SUPPORTED))
}

/// What the caller of an accepted connection has claimed, and the key that it has proved.
pub fn caller(connection: &quinn::Connection) -> Option<(Claim, PublicKey)> {
    let name = connection.handshake_data()?.downcast::<HandshakeData>().ok()?.server_name?;
    Some((Claim::from_name(&name)?, proved_key(connection)?))
}

pub fn proved_key(connection: &quinn::Connection) -> Option<PublicKey> {
    key_in(connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)
}

fn key_in(der: &[u8]) -> Option<PublicKey> {
    Some(PublicKey(der.strip_prefix(&KEY_PREFIX)?.try_into().ok()?)).filter(PublicKey::is_usable)
}

fn shown(key: &SecretKey) -> Arc<CertifiedKey> {
    let der = [&KEY_PREFIX[..], &key.public().0].concat();
    Arc::new(CertifiedKey::new(vec![der.into()], Arc::new(OwnKey(key.clone()))))
}

#[derive(Clone, Debug)]
struct OwnKey(SecretKey);

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    /// What TLS signs begins with 64 spaces, and so is nothing else that a node signs.
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// Shows the key under which the node runs, which changes when a spare takes over, unless the caller wants its spare key.
struct CurrentKey(watch::Receiver<Roster>);

impl fmt::Debug for CurrentKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("CurrentKey")
    }
}

impl ResolvesServerCert for CurrentKey {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (claim, roster) = (Claim::from_name(hello.server_name()?)?, self.0.borrow().clone());
        Some(shown(spare_key(&roster, claim).unwrap_or(&roster.keys.transport_key)))
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

/// Accepts this key, or with `None` any.
#[derive(Debug)]
struct Verifier(Option<PublicKey>);

impl Verifier {
    fn check(&self, shown: &CertificateDer<'_>) -> Result<(), Error> {
        let key = key_in(shown).filter(|&key| self.0.is_none_or(|expected| key == expected));
        key.map(drop).ok_or(CertificateError::ApplicationVerificationFailure.into())
    }
}

/// The methods that the two kinds of verifier share.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = provider().signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signed, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(shown).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(shown).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}
