//! Machines with several addresses, and nodes that are not at their listed ones.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::{fs, thread};

use kestrel_node::{
    Cluster, Error, FeedPolicy, Node, address_advice, generate_key, read_validator_file,
};
use kestrel_protocol::Unresolved;

use crate::rig::{Rig, contents, free_address, pause, publish, run};

/// A stateful firewall between `inside` and `outside`, which lets in only what comes from the very address that was
/// asked. Returns the address at which it stands in for `outside`.
fn firewall(inside: SocketAddr, outside: SocketAddr) -> SocketAddr {
    let sides = [inside, outside].map(|peer| {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(peer).unwrap();
        socket
    });
    for way in [[0, 1], [1, 0]] {
        let [from, to] = way.map(|side| sides[side].try_clone().unwrap());
        thread::spawn(move || {
            let mut datagram = [0; 2000];
            loop {
                _ = from.recv(&mut datagram).and_then(|len| to.send(&datagram[..len]));
            }
        });
    }
    sides[0].local_addr().unwrap()
}

// Bug 337.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux reports where a datagram was sent")]
fn an_upstream_that_is_asked_at_its_second_address_feeds_a_follower_behind_a_firewall() {
    let families = ["0.0.0.0:0", "[::]:0"].into_iter().filter(|it| UdpSocket::bind(it).is_ok());
    for every_interface in families {
        let mut rig = Rig::new(1);
        rig.keys.push(generate_key());
        let mut config = rig.config(0);
        config.bind = every_interface.parse().ok();
        config.feed = FeedPolicy { keys: Vec::new(), anyone_up_to: 1 };
        let upstream = Node::start(config).unwrap();

        let inside = free_address(Ipv4Addr::LOCALHOST.into());
        let second = SocketAddr::from(([127, 0, 0, 2], upstream.address().port()));
        let mut config = rig.config(1);
        config.bind = Some(inside);
        config.upstreams = vec![firewall(inside, second).to_string().parse().unwrap()];
        let follower = Node::start(config).unwrap();
        run(async {
            while follower.status().await?.feed.fed_by.is_none() {
                pause().await;
            }
            pass_a_block(&upstream, &follower).await
        });
    }
}

// Bug 338.
#[test]
fn a_node_that_listens_elsewhere_than_it_is_listed_says_so_until_it_announces_that() {
    let rig = Rig::new(2);
    let (listed, elsewhere) =
        (rig.file.validators[1].address, free_address(Ipv4Addr::LOCALHOST.into()));
    let peer = rig.start(0);
    let mut config = rig.config(1);
    config.bind = Some(elsewhere);
    let node = Node::start(config).unwrap();
    run(async {
        let told = format!("to {listed}, and it listens on {elsewhere}");
        while !node.status().await?.warnings.iter().any(|it| it.contains(&told)) {
            pause().await;
        }
        node.shutdown().await;
        Ok(())
    });
    assert_found_at(&rig, &peer, elsewhere);
}

#[test]
fn a_validator_whose_first_port_another_has_taken_is_found_at_a_free_one() {
    let rig = Rig::new(2);
    let _taken = UdpSocket::bind(rig.file.validators[1].address).unwrap();
    assert_found_at(&rig, &rig.start(0), free_address(Ipv4Addr::LOCALHOST.into()));
}

// Bug 727.
#[test]
fn movers_find_each_other_after_a_restart_although_no_listed_address_answers() {
    restart_two_movers(false);
}

// Bug 1010.
#[test]
fn spares_that_have_taken_over_find_each_other_after_a_restart() {
    restart_two_movers(true);
}

fn restart_two_movers(are_spares: bool) {
    let mut rig = Rig::new(3);
    rig.file.validators[..2].iter_mut().for_each(|it| it.books_slots = are_spares);
    if are_spares {
        // The one keeper that stays up must be enough.
        rig.file.validators[1].stake = 2;
    }
    let spare_keys = [(); 2].map(|()| are_spares.then(generate_key));
    let moved = [(); 2].map(|()| free_address(Ipv4Addr::LOCALHOST.into()));
    let start = |index: usize| {
        let mut config = rig.config(index);
        config.public_address = Some(moved[index]);
        config.spare_key = spare_keys[index].clone();
        Node::start(config).unwrap()
    };
    let has_recorded = |index: usize| {
        let name = format!("{index}.terms/{}-{}.moves", rig.file.cluster, rig.keys[index].public());
        rig.folder.path().join(name).exists()
    };
    let nodes = [start(0), start(1), rig.start(2)];
    run(async {
        for spare in nodes[..2].iter().filter(|_| are_spares) {
            spare.take_over(&spare.bid().await?).await?;
        }
        while !(has_recorded(0) && has_recorded(1)) {
            pause().await;
        }
        for node in nodes {
            node.shutdown().await;
        }
        Ok(())
    });
    run(pass_a_block(&start(0), &start(1)));
}

// Bug 724.
#[test]
fn a_node_starts_although_a_peers_name_does_not_resolve() {
    let rig = Rig::new(3);
    let (path, third) = (rig.folder.path().join("file"), rig.file.validators[2].address);
    // A name with an empty label fails without any server being asked.
    let text = toml::to_string(&rig.file).unwrap().replace(&third.to_string(), "no..where:1");
    fs::write(&path, text).unwrap();
    let mut config = rig.config(0);
    config.cluster = read_validator_file(&path).unwrap();
    run(pass_a_block(&Node::start(config).unwrap(), &rig.start(1)));
}

// Bug 724.
#[test]
fn names_that_did_not_resolve_at_the_start_are_used_once_they_do() {
    let rig = Rig::new(2);
    let mut file = rig.file.clone();
    let names = Vec::from_iter(file.validators.iter_mut().enumerate().map(|(position, entry)| {
        let port = entry.address.port();
        entry.address = Unresolved::placeholder(position, port);
        Unresolved { name: format!("localhost:{port}"), placeholder: entry.address }
    }));
    let [leader, other] = [0, 1].map(|index| {
        let mut config = rig.config(index);
        config.cluster = Cluster::new(file.clone()).unwrap().with_unresolved(names.clone());
        Node::start(config).unwrap()
    });
    run(pass_a_block(&leader, &other));
}

/// Starts validator 1 with this public address, at which it must get a block of the `leader`.
fn assert_found_at(rig: &Rig, leader: &Node, address: SocketAddr) {
    let mut config = rig.config(1);
    config.public_address = Some(address);
    let node = Node::start(config).unwrap();
    run(async {
        while leader.peers().await?.members[0].address != address
            || !node.status().await?.warnings.is_empty()
        {
            pause().await;
        }
        pass_a_block(leader, &node).await
    });
}

async fn pass_a_block(leader: &Node, to: &Node) -> Result<(), Error> {
    let block = publish(leader, None, &contents(30_000, 1)).await?;
    assert!(to.fetch_block(block.id).await?.to_vec() == contents(30_000, 1));
    Ok(())
}

#[test]
fn advice_is_given_for_each_socket_that_cannot_hear_its_address_and_for_no_other() {
    for (expected, bound, cause) in [
        ("127.0.0.1:9", "127.0.0.1:9", None),
        ("127.0.0.1:9", "0.0.0.0:9", None),
        ("127.0.0.1:9", "[::]:9", None),
        ("127.0.0.1:9", "[::]:8", Some("listens on [::]:8")),
        ("127.0.0.1:9", "127.0.0.2:9", Some("listens on 127.0.0.2:9")),
        ("[::1]:9", "0.0.0.0:9", Some("listens on 0.0.0.0:9")),
    ] {
        let advice = address_advice(expected.parse().unwrap(), bound.parse().unwrap());
        assert_eq!(advice.is_some(), cause.is_some(), "{expected} at {bound}");
        assert!(advice.zip(cause).is_none_or(|(advice, cause)| advice.contains(cause)));
    }
}

// Bug 2032. Nothing is sent: the advice only tries to bind the address.
#[test]
fn a_node_behind_a_forwarded_port_is_told_of_its_hosts_stale_flows() {
    for bound in ["0.0.0.0:9", "0.0.0.0:8"] {
        let advice =
            address_advice("192.0.2.1:9".parse().unwrap(), bound.parse().unwrap()).unwrap();
        let (if_forwarded, _) = advice.split_once("if it is not").expect(&advice);
        assert!(
            if_forwarded.contains("conntrack -D") && !if_forwarded.contains("forward it"),
            "{advice}"
        );
    }
}
