//! The token and the TLS identity of a server, which can be replaced while it runs.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_util::{Stream, StreamExt};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::KEEPALIVE;
use super::connections::{Connection, Connections};
use super::options::{Options, ServeError, Tls};
use crate::token::Token;

/// A handle on the token and the TLS identity of a [`Server`](super::Server).
#[derive(Clone)]
pub struct Credentials(Arc<Mutex<State>>);

struct State {
    options: Options,
    acceptor: Option<TlsAcceptor>,
    /// Those of each listener that asks for the token.
    connections: Vec<Connections>,
}

impl Credentials {
    pub(super) fn new(options: &Options) -> Result<Self, ServeError> {
        options.check()?;
        let acceptor = options.tls.as_ref().map(Tls::acceptor).transpose()?;
        let state = State { options: options.clone(), acceptor, connections: Vec::new() };
        Ok(Self(Arc::new(Mutex::new(state))))
    }

    /// Replaces both, or neither if there is an error. Open connections keep their TLS sessions. But if the token is
    /// another, those that have shown the old one are closed, so that no call outlives its token.
    pub fn replace(&self, token: Option<Token>, tls: Option<Tls>) -> Result<(), ServeError> {
        let acceptor = tls.as_ref().map(Tls::acceptor).transpose()?;
        let mut state = self.state();
        let options = Options { token, tls, ..state.options.clone() };
        options.check()?;
        if acceptor.is_some() != state.acceptor.is_some() {
            return Err(ServeError::TlsSwitched);
        }
        if options.token != state.options.token {
            state.connections.iter().for_each(Connections::close_trusted);
        }
        (state.options, state.acceptor) = (options, acceptor);
        Ok(())
    }

    pub(super) fn guard(&self, connections: Connections) {
        self.state().connections.push(connections);
    }

    pub(super) fn token(&self) -> Option<Token> {
        self.state().options.token.clone()
    }

    /// The connections whose TLS handshakes succeed. The listener bounds how many are under way.
    pub(super) fn secure(
        self,
        connections: impl Stream<Item = Connection>,
    ) -> impl Stream<Item = Result<TlsStream<Connection>, Infallible>> {
        let handshakes = connections.map(move |connection| {
            let acceptor = self.state().acceptor.clone();
            async move {
                let handshake = tokio::time::timeout(KEEPALIVE, acceptor?.accept(connection));
                handshake.await.ok()?.ok().map(Ok)
            }
        });
        handshakes.buffer_unordered(usize::MAX).filter_map(std::future::ready)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds this lock")
    }
}
