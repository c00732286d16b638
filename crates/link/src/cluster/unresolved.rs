//! The validator file's entries whose host names have not resolved yet.

use std::net::{Ipv6Addr, SocketAddr};
use std::sync::Arc;

use crate::cluster::Cluster;
use crate::cluster::epoch::Epoch;

/// The addresses that lead nowhere (RFC 6666).
const DISCARD_PREFIX: u128 = 0x100 << 112;

/// An entry of the validator file whose host name has not resolved yet. Its member counts as down meanwhile.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unresolved {
    /// Its `HOST:PORT`.
    pub name: String,
    /// The [placeholder](Self::placeholder) that the entry has for an address.
    pub placeholder: SocketAddr,
}

impl Unresolved {
    /// An address that leads nowhere, for the entry at `position` in the file.
    pub fn placeholder(position: usize, port: u16) -> SocketAddr {
        (Ipv6Addr::from_bits(DISCARD_PREFIX | position as u128), port).into()
    }

    /// Whether `address` leads nowhere in that way.
    pub fn is_placeholder(address: SocketAddr) -> bool {
        matches!(address, SocketAddr::V6(it) if it.ip().to_bits() >> 64 == DISCARD_PREFIX >> 64)
    }
}

impl Cluster {
    /// This cluster with a note of the names that its node must go on looking up.
    pub fn with_unresolved(self, unresolved: Vec<Unresolved>) -> Self {
        Self { unresolved: unresolved.into(), ..self }
    }

    /// The host names of the validator file that have not resolved yet.
    pub fn unresolved(&self) -> &[Unresolved] {
        &self.unresolved
    }

    /// Lists `address` wherever `placeholder` is listed.
    pub(crate) fn resolve(&mut self, placeholder: SocketAddr, address: SocketAddr) {
        let others = self.unresolved.iter().filter(|it| it.placeholder != placeholder);
        self.unresolved = others.cloned().collect();
        self.directory_mut().replace_address(placeholder, address);
        let mut spec = self.epochs[0].spec().clone();
        if let Some(entry) = spec.validators.iter_mut().find(|it| it.address == placeholder) {
            entry.address = address;
            let index_of = |key: &_| self.index_of(key).expect("a kept epoch lists it");
            self.epochs[0] = Arc::new(Epoch::new(
                spec,
                (self.usual_block_bytes, self.timing.slot_ms),
                self.rota,
                index_of,
            ));
        }
    }
}
