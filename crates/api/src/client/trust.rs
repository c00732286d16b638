//! Which TLS certificates a client takes for its node's.

use std::sync::Arc;

use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

use crate::pem::unmarked;

/// Takes a certificate that one in `pem` has issued for the node's name, or the very first one in `pem`. Only the holder
/// of that one's key can show it, so its issuer, names and dates do not matter.
pub(super) fn verifier(pem: &[u8]) -> Arc<dyn ServerCertVerifier> {
    let certificates = || CertificateDer::pem_slice_iter(unmarked(pem)).map_while(Result::ok);
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(certificates());
    #[allow(deprecated, reason = "tonic uses ring too, and one provider is enough")]
    let algorithms = crypto::ring::default_provider().signature_verification_algorithms;
    Arc::new(Trust { pinned: certificates().next(), authorities, algorithms })
}

#[derive(Debug)]
struct Trust {
    pinned: Option<CertificateDer<'static>>,
    authorities: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.pinned.as_ref() != Some(own) {
            let (own, algorithms) = (ParsedCertificate::try_from(own)?, self.algorithms.all);
            verify_server_cert_signed_by_trust_anchor(
                &own,
                &self.authorities,
                chain,
                now,
                algorithms,
            )?;
            verify_server_name(&own, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
