//! Host names in files, where one address is needed.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

/// The one address that `HOST:PORT` stands for: the host's IPv4 address, or its IPv6 address if it has no other.
/// A name with several is refused. This blocks while a name is looked up.
pub fn resolve_address(text: &str) -> io::Result<SocketAddr> {
    text.parse().or_else(|_| look_up(text)).map_err(|error| unusable(text, error))
}

/// The port of a well-formed `HOST:PORT`, whether or not the host exists.
pub(crate) fn port_of_name(text: &str) -> io::Result<u16> {
    split(text).map(|(_, port)| port).map_err(|error| unusable(text, error))
}

fn unusable(text: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot use the address `{text}`: {error}"))
}

fn look_up(text: &str) -> io::Result<SocketAddr> {
    only_one(split(text)?.to_socket_addrs()?)
}

fn split(text: &str) -> io::Result<(&str, u16)> {
    // The system would read `10.1` as 10.0.0.1, and `010.0.0.1` as 8.0.0.1.
    let is_name = |host: &str| host.contains(char::is_alphabetic) && !host.contains([':', '/']);
    match text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?))) {
        Some(name) if is_name(name.0) => Ok(name),
        _ => Err(io::Error::other("write HOST:PORT, IP:PORT or [IPv6]:PORT")),
    }
}

fn only_one(found: impl Iterator<Item = SocketAddr>) -> io::Result<SocketAddr> {
    let (v4, v6): (BTreeSet<_>, _) = found.partition(SocketAddr::is_ipv4);
    match Vec::from_iter(if v4.is_empty() { v6 } else { v4 })[..] {
        [one] => Ok(one),
        ref all => Err(io::Error::other(format!("it stands for {all:?}; write one of those"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stands_for_its_ipv4_address_and_is_refused_if_it_has_two() {
        let of = |found: &[&str]| only_one(found.iter().map(|it| it.parse().unwrap())).ok();
        assert_eq!(of(&["[::1]:1", "127.0.0.1:1", "127.0.0.1:1"]), "127.0.0.1:1".parse().ok());
        assert_eq!(of(&["[::1]:1"]), "[::1]:1".parse().ok());
        assert_eq!(of(&["127.0.0.1:1", "127.0.0.2:1"]), None);
    }

    #[test]
    fn a_mistyped_ip_address_is_not_looked_up() {
        for text in ["127.1:1", "0127.0.0.1:1", "127.0.0.1", "::1:1", "udp://localhost:1"] {
            assert!(resolve_address(text).unwrap_err().to_string().contains("HOST:PORT"), "{text}");
        }
    }
}
