//! Where a node's API listens, and who may do what there.
//!
//! | listener      | may read                      | may change the node                  |
//! | ------------- | ----------------------------- | ------------------------------------ |
//! | Unix socket   | its owner and group           | the same                             |
//! | loopback      | anyone                        | the token's holders, if there is one |
//! | anywhere else | the token's holders, over TLS | the same                             |

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::BoxError;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tonic::Status;
use tonic::metadata::MetadataMap;
use zeroize::Zeroizing;

use super::credentials::Credentials;
use super::remote_signer::RemoteSigner;
use crate::address::Address;
use crate::pem::unmarked;
use crate::token::Token;

/// How to serve a node. The default listens nowhere.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Where to serve gRPC.
    pub listen: Vec<Address>,
    /// The token that a client must send over TCP. Without one, the node can be changed only
    /// through a Unix socket.
    ///
    /// It is off because the operator must make and hand out the secret. Set it if consensus or a
    /// signer connects over TCP. There is no figure for its gain. See `journal/api-limits.md`.
    pub token: Option<Token>,
    /// With this, every TCP listener speaks TLS. It is needed to listen beyond loopback.
    ///
    /// It is off because it needs a certificate, and a client on the same machine gains nothing.
    /// Set it for a client on another machine. Its gain and its cost were not measured. See
    /// `journal/api-limits.md`.
    pub tls: Option<Tls>,
    /// Where to serve `/metrics`, `/livez`, `/readyz` and `/ready` over plain HTTP.
    ///
    /// It is off because it opens a port that asks for no token. Set it for a monitor or a health
    /// check, on a network that you trust. There is no figure for its gain. See
    /// `journal/api-limits.md`.
    pub metrics: Option<SocketAddr>,
    /// The node's signer, if that is to be a client of the `Sign` call.
    ///
    /// `Config::signer` of `kestrel-node` says what that gains, why it is off and when to set it.
    /// See `journal/keys.md`.
    pub signer: Option<RemoteSigner>,
}

/// A server's TLS identity. Its key is never printed.
#[derive(Clone)]
pub struct Tls {
    certificate: Vec<u8>,
    key: Zeroizing<Vec<u8>>,
}

impl Tls {
    /// The identity with this certificate chain and private key.
    pub fn from_pem(certificate: &[u8], key: &[u8]) -> Self {
        Self { certificate: unmarked(certificate).to_vec(), key: unmarked(key).to_vec().into() }
    }

    pub(super) fn acceptor(&self) -> Result<TlsAcceptor, ServeError> {
        self.config().map(|config| Arc::new(config).into()).map_err(ServeError::Tls)
    }

    fn config(&self) -> Result<ServerConfig, BoxError> {
        let chain = CertificateDer::pem_slice_iter(&self.certificate).collect::<Result<_, _>>()?;
        let chosen = crypto::CryptoProvider::get_default().cloned();
        #[allow(deprecated, reason = "tonic uses ring too, and one provider is enough")]
        let provider = chosen.unwrap_or_else(|| crypto::ring::default_provider().into());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, PrivateKeyDer::from_pem_slice(&self.key)?)?;
        config.alpn_protocols = vec![b"h2".into()];
        Ok(config)
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Tls(..)")
    }
}

/// Why an API cannot be served.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ServeError {
    /// The address is beyond loopback, and TLS or the token is missing. Anyone on the network could
    /// then publish blocks or set the root.
    #[error("the API will not listen on {0}, which is beyond loopback, without TLS and a token")]
    Exposed(SocketAddr),
    /// An address is in use, or this process may not bind it.
    #[error("cannot listen on {0}")]
    Listen(Address, #[source] std::io::Error),
    /// The certificate or its key is unusable.
    #[error("cannot use the TLS certificate and key")]
    Tls(#[source] BoxError),
    /// [`Credentials::replace`] was given a TLS identity where there was none, or the reverse.
    #[error("turning TLS on or off needs a restart")]
    TlsSwitched,
    /// The process could not set up its runtime or signal handlers.
    #[error("cannot set up the API's runtime")]
    Runtime(#[source] std::io::Error),
    /// The node stopped, and nobody had asked it to.
    #[error("the node stopped by itself; its log says why")]
    NodeStopped,
}

impl Options {
    /// Refuses options that would expose the node, or whose TLS identity is unusable. [`Server::bind`](super::Server::bind) does too.
    pub fn check(&self) -> Result<(), ServeError> {
        self.tls.as_ref().map(Tls::acceptor).transpose()?;
        let is_guarded = self.token.is_some() && self.tls.is_some();
        self.listen.iter().try_for_each(|address| match *address {
            Address::Tcp(it) if !is_guarded && !is_loopback(it) => Err(ServeError::Exposed(it)),
            _ => Ok(()),
        })
    }
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

/// Who may call at one listener.
#[derive(Clone)]
pub(super) enum Access {
    /// Anyone who can connect may make any call.
    Open,
    /// Anyone may read. Changing the node needs the token, and is impossible if there is none.
    OpenToRead(Credentials),
    /// Every call needs the token.
    Closed(Credentials),
}

impl Access {
    pub(super) fn at(address: &Address, credentials: &Credentials) -> Self {
        match *address {
            Address::Unix(_) => Self::Open,
            Address::Tcp(address) if is_loopback(address) => Self::OpenToRead(credentials.clone()),
            Address::Tcp(_) => Self::Closed(credentials.clone()),
        }
    }

    /// Whether a call may change the node. Such a caller is exempt from the limits on anonymous
    /// clients.
    pub(super) fn trusts(&self, metadata: &MetadataMap) -> bool {
        self.check_change(metadata).is_ok()
    }

    pub(super) fn check_read(&self, metadata: &MetadataMap) -> Result<(), Status> {
        match self {
            Self::Open | Self::OpenToRead(_) => Ok(()),
            Self::Closed(_) => self.check_change(metadata),
        }
    }

    pub(super) fn check_change(&self, metadata: &MetadataMap) -> Result<(), Status> {
        let (Self::OpenToRead(credentials) | Self::Closed(credentials)) = self else {
            return Ok(());
        };
        match credentials.token() {
            Some(token) => require(&token, metadata),
            None => Err(Status::permission_denied(
                "this node has no token, so only its Unix socket takes calls that change it",
            )),
        }
    }
}

fn require(token: &Token, metadata: &MetadataMap) -> Result<(), Status> {
    token.is_attached_to(metadata).then_some(()).ok_or_else(|| {
        Status::unauthenticated(
            "this call needs the node's token, as `authorization: Bearer TOKEN`",
        )
    })
}
