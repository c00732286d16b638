//! Peers that a node cannot send to, because their address is of an IP version that it lacks.

use std::net::SocketAddr;

use kestrel_protocol::{Cluster, Time, Unresolved, ValidatorIndex};

use crate::net::listener::covers_version;
use crate::net::resolver::own_ip_towards;

/// How many peers the system is asked for a route to. One may be listed with an address that leads nowhere.
const ROUTES_TRIED: usize = 4;

/// Why the validator `me`, whose socket is `bound` there, cannot send to the members that have the other IP version than
/// its own address, and the fix. This asks the system for routes, and sends nothing.
pub fn ip_version_advice(
    cluster: &Cluster,
    me: ValidatorIndex,
    bound: SocketAddr,
    now: Time,
) -> Option<String> {
    let members = cluster.epoch_at(now).members().iter().map(|it| cluster.address(it.index, now));
    advice(cluster.address(me, now), members, bound, |to| own_ip_towards(to).is_ok())
}

fn advice(
    own: SocketAddr,
    members: impl Iterator<Item = SocketAddr>,
    bound: SocketAddr,
    has_route: impl Fn(SocketAddr) -> bool,
) -> Option<String> {
    if Unresolved::is_placeholder(own) {
        return None;
    }
    let is_other = |it: &SocketAddr| it.is_ipv4() != own.is_ipv4();
    let others =
        Vec::from_iter(members.filter(is_other).filter(|&it| !Unresolved::is_placeholder(it)));
    let first = *others.first()?;
    let version = if first.is_ipv4() { "IPv4" } else { "IPv6" };
    let cause = if !others.iter().take(ROUTES_TRIED).any(|&to| has_route(to)) {
        format!("this machine has no {version} route to them; give it {version} too, and restart")
    } else if !covers_version(bound, first.ip()) {
        format!("it listens on {bound}; set `bind` to \"[::]:{}\"", bound.port())
    } else {
        return None;
    };
    Some(format!(
        "this node cannot send to members that have {version} addresses ({} in all, such as {first}): {cause}, \
         or list all validators with one IP version that every host has",
        others.len()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    const V4: &str = "192.0.2.1:9";
    const V6: &str = "[2001:db8::1]:9";

    // Bug 2033.
    #[test]
    fn members_of_an_ip_version_that_the_machine_or_its_socket_lacks_are_named() {
        let unresolved = Unresolved::placeholder(0, 9).to_string();
        for (own, other, bound, has_route, told) in [
            (V6, V4, "[::]:9", false, Some("no IPv4 route")),
            (V4, V6, "0.0.0.0:9", false, Some("no IPv6 route")),
            (V4, V6, "0.0.0.0:9", true, Some("set `bind` to \"[::]:9\"")),
            (V6, V4, V6, true, Some("set `bind` to \"[::]:9\"")),
            (V4, V6, "[::]:9", true, None),
            (V6, V4, "[::]:9", true, None),
            (V4, V4, "0.0.0.0:9", false, None),
            (V4, &unresolved, "0.0.0.0:9", false, None),
            (&unresolved, V4, "[::]:9", false, None),
        ] {
            let [own, other, bound] = [own, other, bound].map(|it| it.parse().unwrap());
            let advice = advice(own, [own, other].into_iter(), bound, |_| has_route);
            assert_eq!(advice.is_some(), told.is_some(), "{own} to {other} at {bound}");
            assert!(advice.zip(told).is_none_or(|(advice, told)| advice.contains(told)));
        }
    }
}
