//! The host names in a validator file.
//!
//! Each belongs to another operator, so one that is of no use harms only its own entry. That gets a placeholder for an
//! address, and the running node looks the name up again until it resolves.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_protocol::{Link, Time, Unresolved, is_unicast};

use crate::net::host_name::{port_of_name, resolve_address};
use crate::net::lookups::Lookups;
use crate::net::resolver::{LOOKUP_PERIOD, own_ip_towards};

/// How long reading a file waits for all its names. A silent name server takes 10 s to fail.
const PATIENCE: Duration = Duration::from_secs(3);

/// The address of each entry, given as it is `written`, and the names among those that have got a placeholder.
/// It fails only for a mistake in the file itself.
pub(crate) fn resolve_entries(
    written: &[&str],
    look_up: impl Fn(&str) -> io::Result<SocketAddr> + Send + Sync + 'static,
) -> io::Result<(Vec<SocketAddr>, Vec<Unresolved>)> {
    let lookups = Lookups::new(move |name| single_host(name, look_up(name)?));
    lookups.ask(written.iter().copied().filter(|it| it.parse::<SocketAddr>().is_err()));
    let answers = lookups.take(PATIENCE);
    let address_of =
        |text: &str| text.parse().ok().or_else(|| answers.get(text)?.as_ref().ok().copied());
    let found = BTreeMap::from_iter(written.iter().filter_map(|&it| Some((it, address_of(it)?))));
    let all = Vec::from_iter(found.values().copied());
    let settle = |(name, it)| Some((name, as_peers_see(name, it, &all, written.len()).ok()?));
    let found = BTreeMap::from_iter(found.into_iter().filter_map(settle));
    let mut seen = BTreeSet::new();
    let shared = BTreeSet::from_iter(found.values().filter(|&it| !seen.insert(it)));
    let (mut addresses, mut unresolved) = (Vec::new(), Vec::new());
    for (position, &name) in written.iter().enumerate() {
        if let Ok(address) = name.parse() {
            addresses.push(address);
            continue;
        }
        let placeholder = Unresolved::placeholder(position, port_of_name(name)?);
        // A file that lists an address twice is refused, so such a name gets its address once the node runs.
        let address = found.get(name).filter(|it| !shared.contains(it)).copied();
        if address.is_none() {
            unresolved.push(Unresolved { name: name.into(), placeholder });
        }
        addresses.push(address.unwrap_or(placeholder));
    }
    Ok((addresses, unresolved))
}

/// Whether the file's author chose the address, and no resolver did.
fn is_meant(name: &str) -> bool {
    name.starts_with("localhost:") || name.parse::<SocketAddr>().is_ok()
}

/// Takes an answer such as 0.0.0.0, with which resolvers block a name, for a failure.
fn single_host(name: &str, found: SocketAddr) -> io::Result<SocketAddr> {
    if is_meant(name) || is_unicast(found) {
        return Ok(found);
    }
    Err(io::Error::other(format!("`{name}` stands for {found}, which is no single host")))
}

/// Many systems resolve the machine's own `name` to a loopback address, which no other machine can reach. Unless the
/// whole cluster is on loopback, the name then stands for the address from which this machine reaches its peers.
/// `known` has the addresses that have been found for the file's `entries`, this one among them.
fn as_peers_see(
    name: &str,
    found: SocketAddr,
    known: &[SocketAddr],
    entries: usize,
) -> io::Result<SocketAddr> {
    let elsewhere = || known.iter().filter(|it| !it.ip().is_loopback());
    let is_all_local = || elsewhere().next().is_none() && known.len() >= entries.min(2);
    if !found.ip().is_loopback() || is_meant(name) || is_all_local() {
        return Ok(found);
    }
    let own = elsewhere().find_map(|&to| own_ip_towards(to).ok());
    own.map(|ip| (ip, found.port()).into()).ok_or_else(|| {
        io::Error::other(format!("`{name}` is this machine, which has no route to any peer"))
    })
}

/// Looks the unresolved names up again, in rounds. A round does not wait for a name beyond its period.
pub(crate) struct NameRetries {
    lookups: Lookups,
    /// Whether this round's answers are still to be taken.
    is_asking: bool,
    due_at: Time,
    /// Only the first failure of each name is logged.
    failed: BTreeSet<String>,
}

impl Default for NameRetries {
    fn default() -> Self {
        let lookups = Lookups::new(|name| single_host(name, resolve_address(name)?));
        Self { lookups, is_asking: false, due_at: Time::default(), failed: BTreeSet::new() }
    }
}

impl NameRetries {
    pub(crate) fn poll(&mut self, link: &mut Link, now: Time) {
        let is_due = now >= self.due_at && !link.cluster().unresolved().is_empty();
        if self.is_asking && (is_due || self.lookups.are_all_answered()) {
            self.is_asking = false;
            self.take_answers(link, now);
        }
        if is_due {
            let listed = listed_addresses(link, now);
            let names = link.cluster().unresolved().iter();
            let needed = names.filter(|it| listed.contains(&it.placeholder));
            self.lookups.ask(needed.map(|it| it.name.as_str()));
            (self.is_asking, self.due_at) = (true, now + LOOKUP_PERIOD);
        }
    }

    /// Takes a round's answers together, since what a loopback address stands for depends on the others.
    fn take_answers(&mut self, link: &mut Link, now: Time) {
        let (mut answers, listed) =
            (self.lookups.take(Duration::ZERO), listed_addresses(link, now));
        let known = listed.iter().chain(answers.values().flatten()).copied();
        let known = Vec::from_iter(known.filter(|&it| !Unresolved::is_placeholder(it)));
        for Unresolved { name, placeholder } in link.cluster().unresolved().to_vec() {
            let Some(found) = answers.remove(&name) else { continue };
            match found.and_then(|found| as_peers_see(&name, found, &known, listed.len())) {
                Ok(address) => link.resolve(placeholder, address),
                Err(_) if self.failed.contains(&name) => {}
                Err(error) => {
                    self.failed.insert(name);
                    tracing::warn!(%error, shown_as = %placeholder, "a validator counts as down until its name resolves");
                }
            }
        }
    }
}

/// The listed address of each validator that the node hears.
fn listed_addresses(link: &Link, now: Time) -> Vec<SocketAddr> {
    let cluster = link.cluster();
    let heard = cluster.known().filter(|&it| cluster.hears(it, now));
    heard.map(|it| cluster.listed_address(it, now)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The entries' addresses, with `?` for a placeholder.
    fn resolved(written: &[&str]) -> io::Result<Vec<String>> {
        let look_up = |text: &str| {
            if text.starts_with("silent") {
                std::thread::sleep(Duration::from_secs(10));
            }
            let text = text.replace("silent", "192.0.2.2");
            let text = text.replace("own", "127.0.1.1").replace("localhost", "127.0.0.1");
            let text = text.replace("parked", "127.0.0.1").replace("blocked", "0.0.0.0");
            text.replace("peer", "192.0.2.1").parse().map_err(io::Error::other)
        };
        let (addresses, unresolved) = resolve_entries(written, look_up)?;
        let show = |address: SocketAddr| match unresolved.iter().any(|it| it.placeholder == address)
        {
            true => "?".into(),
            false => address.to_string(),
        };
        Ok(addresses.into_iter().map(show).collect())
    }

    // Bug 724.
    #[test]
    fn a_name_without_an_address_of_its_own_harms_only_its_entry() {
        assert_eq!(resolved(&["peer:1", "gone:1"]).unwrap(), ["192.0.2.1:1", "?"]);
        assert_eq!(resolved(&["peer:1", "192.0.2.1:1"]).unwrap(), ["?", "192.0.2.1:1"]);
        assert_eq!(resolved(&["peer:1", "peer:1"]).unwrap(), ["192.0.2.1:1"; 2]);
        assert!(resolved(&["peer:1", "gone"]).is_err());
    }

    // Bug 2030.
    #[test]
    fn names_that_are_slow_to_resolve_hold_up_no_other_and_are_left_to_the_running_node() {
        assert_eq!(
            resolved(&["silent:1", "silent:2", "peer:1"]).unwrap(),
            ["?", "?", "192.0.2.1:1"]
        );
    }

    // Bug 1011. Every machine has a route to 0.0.0.0.
    #[test]
    fn two_names_that_stand_for_this_machine_do_not_share_its_address() {
        assert_eq!(resolved(&["own:1", "parked:1", "0.0.0.0:2"]).unwrap(), ["?", "?", "0.0.0.0:2"]);
    }

    // Bug 1102.
    #[test]
    fn a_name_that_stands_for_no_single_host_is_looked_up_again() {
        assert_eq!(resolved(&["peer:1", "blocked:1"]).unwrap(), ["192.0.2.1:1", "?"]);
    }

    // Bug 1053.
    #[test]
    fn a_name_that_stands_for_no_single_host_shows_no_route_to_the_peers() {
        assert_eq!(resolved(&["own:1", "blocked:2", "gone:3"]).unwrap(), ["?"; 3]);
    }

    // Bug 818.
    #[test]
    fn the_machines_own_name_stands_for_loopback_only_in_a_local_cluster() {
        for peer in ["peer:2", "gone:2"] {
            assert!(!resolved(&["own:1", peer]).unwrap()[0].starts_with("127."), "{peer}");
        }
        assert_eq!(resolved(&["own:1"]).unwrap(), ["127.0.1.1:1"]);
        assert_eq!(resolved(&["own:1", "own:2", "gone:3"]).unwrap()[0], "127.0.1.1:1");
        assert_eq!(resolved(&["localhost:1", "peer:2"]).unwrap()[0], "127.0.0.1:1");
    }
}
