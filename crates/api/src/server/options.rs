//! Where a node's API listens, and who may do what there.
//!
//! | listener      | may read                      | may change the node                  |
//! | ------------- | ----------------------------- | ------------------------------------ |
//! | Unix socket   | its owner and group           | the same                             |
//! | loopback      | anyone                        | the token's holders, if there is one |
//! | anywhere else | the token's holders, over TLS | the same                             |

use std::fmt;
use std::net::SocketAddr;

use tonic::Status;
use tonic::metadata::MetadataMap;

use super::remote_signer::RemoteSigner;
use crate::address::Address;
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
pub struct Tls(pub(super) tonic::transport::Identity);

impl Tls {
    /// The identity with this certificate chain and private key.
    pub fn from_pem(certificate: &[u8], key: &[u8]) -> Self {
        Self(tonic::transport::Identity::from_pem(certificate, key))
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
    Tls(#[source] tonic::transport::Error),
    /// The process could not set up its runtime or signal handlers.
    #[error("cannot set up the API's runtime")]
    Runtime(#[source] std::io::Error),
    /// The node stopped, and nobody had asked it to.
    #[error("the node stopped by itself; its log says why")]
    NodeStopped,
}

impl Options {
    /// Refuses options that would expose the node. [`Server::bind`](super::Server::bind) does too.
    pub fn check(&self) -> Result<(), ServeError> {
        self.listen.iter().try_for_each(|address| self.access(address).map(drop))
    }

    pub(super) fn access(&self, address: &Address) -> Result<Access, ServeError> {
        let &Address::Tcp(address) = address else { return Ok(Access::Open) };
        match self.token.clone() {
            token if address.ip().to_canonical().is_loopback() => Ok(Access::OpenToRead(token)),
            Some(token) if self.tls.is_some() => Ok(Access::Closed(token)),
            _ => Err(ServeError::Exposed(address)),
        }
    }
}

/// Who may call at one listener.
#[derive(Clone, Debug)]
pub(super) enum Access {
    /// Anyone who can connect may make any call.
    Open,
    /// Anyone may read. Changing the node needs the token, and is impossible if there is none.
    OpenToRead(Option<Token>),
    /// Every call needs the token.
    Closed(Token),
}

impl Access {
    /// Whether a call may change the node. Such a caller is exempt from the limits on anonymous
    /// clients.
    pub(super) fn trusts(&self, metadata: &MetadataMap) -> bool {
        self.check_change(metadata).is_ok()
    }

    pub(super) fn check_read(&self, metadata: &MetadataMap) -> Result<(), Status> {
        match self {
            Self::Open | Self::OpenToRead(_) => Ok(()),
            Self::Closed(token) => require(token, metadata),
        }
    }

    pub(super) fn check_change(&self, metadata: &MetadataMap) -> Result<(), Status> {
        match self {
            Self::Open => Ok(()),
            Self::OpenToRead(Some(token)) | Self::Closed(token) => require(token, metadata),
            Self::OpenToRead(None) => Err(Status::permission_denied(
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
