//! The names of a follower's upstreams, and resolving them.
//!
//! A lookup may block for seconds, so each has a thread of its own, which nobody waits for. A name is
//! looked up again for as long as its upstream is silent, since the upstream may have moved.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fmt, io};

use kestrel_protocol::{Protocol, Time};
use kestrel_shred::PublicKey;

/// The least time between two lookups of one name.
const LOOKUP_PERIOD: Duration = Duration::from_secs(3);

/// A node through which a follower follows. As text it is `host:port`, or `key@host:port`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Upstream {
    /// If this is given, only a node with this transport key is accepted. Otherwise whoever answers at the address is.
    pub key: Option<PublicKey>,
    /// A host name or an IP address, with a port.
    pub address: String,
}

/// Text that does not name an upstream.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the upstream `{0}` is not HOST:PORT or KEY@HOST:PORT, with a key of 64 hexadecimal digits"
)]
pub struct BadUpstream(String);

impl FromStr for Upstream {
    type Err = BadUpstream;

    fn from_str(text: &str) -> Result<Self, BadUpstream> {
        let (key, address) = text.split_once('@').unzip();
        let (key, address) = (key.map(str::parse).transpose(), address.unwrap_or(text));
        let is_host_and_port = address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && port.parse::<u16>().is_ok_and(|port| port > 0)
        });
        match key {
            Ok(key) if is_host_and_port => Ok(Self { key, address: address.into() }),
            _ => Err(BadUpstream(text.into())),
        }
    }
}

impl TryFrom<String> for Upstream {
    type Error = BadUpstream;

    fn try_from(text: String) -> Result<Self, BadUpstream> {
        text.parse()
    }
}

impl From<SocketAddr> for Upstream {
    fn from(address: SocketAddr) -> Self {
        Self { key: None, address: address.to_string() }
    }
}

impl fmt::Display for Upstream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.iter().try_for_each(|key| write!(f, "{key}@"))?;
        f.write_str(&self.address)
    }
}

struct Name {
    /// The upstream's number at the protocol.
    number: usize,
    address: String,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    due_at: Time,
    /// Whether the latest lookup failed. Only the first failure of a run is logged.
    has_failed: bool,
}

pub(crate) struct Resolver(Vec<Name>);

impl Resolver {
    /// Gives the protocol its upstreams.
    pub(crate) fn new(upstreams: Vec<Upstream>, protocol: &mut Protocol, now: Time) -> Self {
        let name = |Upstream { key, address }| {
            let number = protocol.add_upstream(now, key);
            Name { number, address, lookup: None, due_at: now, has_failed: false }
        };
        Self(upstreams.into_iter().map(name).collect())
    }

    /// Passes on the lookups that have finished, and starts those that are due. Call this in every turn.
    pub(crate) fn poll(&mut self, protocol: &mut Protocol, now: Time) {
        for name in &mut self.0 {
            match name.lookup.take_if(|lookup| lookup.is_finished()).and_then(|it| it.join().ok()) {
                Some(Ok(addresses)) => {
                    name.has_failed = false;
                    protocol.locate_upstream(now, name.number, addresses);
                }
                // The addresses that the name had before are still tried.
                Some(Err(error)) if !std::mem::replace(&mut name.has_failed, true) => {
                    tracing::warn!(upstream = name.address, %error, "cannot resolve an upstream's name");
                }
                _ => {}
            }
            if now >= name.due_at
                && name.lookup.is_none()
                && protocol.misses_upstream(now, name.number)
            {
                let address = name.address.clone();
                let look_up = move || Ok(address.to_socket_addrs()?.collect());
                name.lookup =
                    thread::Builder::new().name("kestrel-resolve".into()).spawn(look_up).ok();
                name.due_at = now + LOOKUP_PERIOD;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upstream_is_a_host_and_a_port_with_or_without_a_key() {
        let pinned = format!("{}@rpc.example.org:9000", PublicKey([7; 32]));
        for text in ["localhost:1", "10.0.0.1:9000", "[::1]:9000", &pinned] {
            assert_eq!(text.parse::<Upstream>().unwrap().to_string(), text);
        }
        for text in ["", "host", ":9000", "host:0", "host:port", "07@host:9000"] {
            assert_eq!(text.parse::<Upstream>(), Err(BadUpstream(text.into())));
        }
    }
}
