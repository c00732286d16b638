//! Lanes on running processes, through the API and the command.

use kestrel_api::client::Event;
use kestrel_api::{Client, Code};
use kestrel_shred::{BlockId, BlockRef, Lane, Slot};
use rustix::process::Signal;

use crate::devnet::{Devnet, eventually, patiently, read};

const SLOTS: u64 = 4;

/// Four nodes and three lanes. Node `i` has published a chain in lane `i`, which every node holds.
async fn three_chains() -> (Devnet, Vec<Client>, [Vec<BlockRef>; 3]) {
    let options = "--nodes 4 --lanes 3 --slots-per-leader 0 --consensus-slots";
    let (net, clients) = Devnet::with_options(4, options).launch().await;
    let mut chains = [const { Vec::new() }; 3];
    for (slot, lane) in (0..SLOTS).flat_map(|slot| (0..3).map(move |lane| (Slot(slot), lane))) {
        let of_lane = Vec::from_iter(clients.iter().map(|it| it.lane(Lane(lane as u8))));
        let leader = of_lane[0].leaders(slot, 1).await.unwrap()[0];
        for client in &of_lane {
            client.allow_signing_from(Slot(0)).await.unwrap();
            client.open_slot(slot, leader).await.unwrap();
        }
        let parent = chains[lane].last().copied();
        let block = of_lane[lane].publish(slot, parent, format!("{slot} {lane}")).await.unwrap();
        for client in &clients {
            let info = patiently(client.await_block(block.id)).await.unwrap();
            assert_eq!((info.block, info.block.slot, info.parent), (block, slot, parent));
        }
        chains[lane].push(block);
    }
    (net, clients, chains)
}

fn cut_at(chains: &[Vec<BlockRef>; 3], slots: [usize; 3]) -> [Option<BlockId>; 3] {
    [0, 1, 2].map(|lane| Some(chains[lane][slots[lane]].id))
}

async fn cut_of(client: &Client) -> Vec<Option<BlockId>> {
    client.status().await.unwrap().lanes.iter().map(|it| it.root.map(|it| it.id)).collect()
}

#[tokio::test]
async fn a_cut_outlives_a_kill_and_each_lane_is_replayed_from_its_own_tip() {
    let (mut net, clients, chains) = three_chains().await;
    let cut = cut_at(&chains, [3, 1, 2]);
    assert!(clients[3].set_cut(&cut).await.unwrap());
    net.signal(3, Signal::KILL);
    let inspected = net.run("inspect node-3/data --verify --validators validators.toml").ok();
    assert!(inspected.contains(&format!("root    1.1/{:.8}", chains[1][1].id)), "{inspected}");
    assert!(inspected.contains("checked 12 blocks"), "{inspected}");
    net.start(3);
    let client = net.up(3).await;
    assert_eq!(cut_of(&client).await, cut);
    let forks = client.lane(Lane(1)).forks().await.unwrap();
    assert!(forks.blocks.iter().map(|it| &it.0.block).eq(&chains[1][2..]));
    let by_slot = client.lane(Lane(2)).block(Slot(1), None).await.unwrap();
    assert_eq!((by_slot.lane, by_slot.read_to_end().await.unwrap()), (Lane(2), b"1 2".to_vec()));

    let mut events = client.subscribe_from_cut(&cut_at(&chains, [3, 0, 1])).await.unwrap();
    for (lane, slot) in [(1, 0), (1, 1), (2, 1), (2, 2), (0, 3)] {
        let rooted = eventually(async || {
            Some(events.next().await.unwrap()).filter(|it| matches!(it.event, Event::Rooted(_)))
        });
        let rooted = rooted.await;
        assert_eq!(
            (rooted.lane, rooted.event),
            (Some(Lane(lane as u8)), Event::Rooted(chains[lane][slot]))
        );
    }
    let watched = net.at(3, "watch --lane 2 --from 3 --blocks 1").ok();
    assert!(
        watched.contains(&format!("{} in lane 2 on {}", chains[2][3], chains[2][2])),
        "{watched}"
    );
}

#[tokio::test]
async fn a_wrong_lane_or_a_malformed_root_is_refused_and_changes_nothing() {
    let (net, clients, chains) = three_chains().await;
    let (client, [a, b, c]) = (&clients[0], cut_at(&chains, [1, 1, 1]));
    let key = client.status().await.unwrap().key;
    for (refusal, words) in [
        (client.publish(Slot(9), None, "").await.err(), "must name one"),
        (client.open_slot(Slot(9), key).await.err(), "must name one"),
        (client.block(Slot(1), None).await.err(), "must name one"),
        (client.forks().await.err(), "must name one"),
        (client.leaders(Slot(0), 1).await.err(), "must name one"),
        (client.lane(Lane(3)).forks().await.err(), "no lane 3"),
        (client.lane(Lane(0)).open_slot(Slot(u64::MAX / 2), key).await.err(), "no slot"),
        (client.lane(Lane(0)).block_by_id(b.unwrap()).await.err(), "is in lane 1"),
        (client.block(Slot(2), b).await.err(), "a block of slot 1"),
        (client.set_root(chains[0][1]).await.err(), "each of the 3 lanes"),
        (client.set_cut(&[a, b]).await.err(), "each of the 3 lanes"),
        (
            client.set_cut(&[a, c, b]).await.err(),
            &format!("{} is given as the tip of lane 1", chains[2][1]),
        ),
    ] {
        let refusal = refusal.expect(words);
        assert!(
            refusal.code() == Code::InvalidArgument && refusal.message().contains(words),
            "{refusal}"
        );
    }
    let not_leader = client.lane(Lane(2)).publish(Slot(3), None, "").await.unwrap_err();
    assert!(not_leader.message().starts_with("slot 3 is led by"), "{not_leader}");
    net.at(0, "get 1").says(1, "--lane");
    assert_eq!(cut_of(client).await, [None; 3]);
}

#[tokio::test]
async fn either_kind_of_node_refuses_an_id_under_another_lane_or_slot() {
    for kind in ["", "--no-ledger"] {
        let options = format!("--nodes 2 --lanes 2 --slots-per-leader 0 --consensus-slots {kind}");
        let (net, clients) = Devnet::with_options(2, options.trim_end()).launch().await;
        let (wrong, right) = (clients[1].lane(Lane(0)), clients[1].lane(Lane(1)));
        right.allow_signing_from(Slot(0)).await.unwrap();
        let leader = right.status().await.unwrap().key;
        for client in &clients {
            client.lane(Lane(1)).open_slot(Slot(4), leader).await.unwrap();
        }
        let block = right.publish(Slot(4), None, "bytes").await.unwrap();
        for client in [&right, &clients[1]] {
            assert_eq!(patiently(client.fetch_block(block.id)).await.unwrap().to_vec(), b"bytes");
        }

        let mut refusals = vec![wrong.fetch_block(block.id).await.err()];
        if kind.is_empty() {
            refusals.push(wrong.await_block(block.id).await.err());
            refusals.push(wrong.fetch(block).await.err());
        }
        for refusal in refusals.into_iter().map(Option::unwrap) {
            assert_eq!(refusal.code(), Code::InvalidArgument);
            assert!(refusal.message().contains("is in lane 1"), "{refusal}");
        }
        net.at(1, &format!("get {} --lane 0", block.id)).says(1, "is in lane 1");
        net.at(1, &format!("get 5/{}", block.id)).says(2, "another slot, 4");
        assert_eq!(net.at(1, &format!("get 4/{} --lane 1", block.id)).ok(), "bytes");
    }
}

#[tokio::test]
async fn an_empty_disk_catches_up_to_a_cut_or_starts_from_it() {
    let (mut net, clients, chains) = three_chains().await;
    net.at(0, "set-root 3 none 2").ok();
    assert_eq!(cut_of(&clients[0]).await, [Some(chains[0][3].id), None, Some(chains[2][2].id)]);
    let root = format!("{} none {}", chains[0][3].id, chains[2][2].id);
    for option in ["", "--start"] {
        if !option.is_empty() {
            // Peers send a live slot's block unasked, and a start keeps the ancestors that it finds (D7). A restart ends those slots.
            for peer in 0..3 {
                net.signal(peer, Signal::KILL);
                net.start(peer);
                net.up(peer).await;
            }
        }
        net.signal(3, Signal::KILL);
        std::fs::remove_dir_all(net.path("node-3/data")).unwrap();
        net.at(3, "format").ok();
        net.start(3);
        let client = net.up(3).await;
        net.at(3, format!("set-root --wait 120 {root} {option}").trim_end()).ok();
        assert!(client.status().await.unwrap().ready);
        assert_eq!(read(&client, chains[2][2]).await, b"2 2");
        let first = client.lane(Lane(2)).block(Slot(0), None).await.map(|it| it.info.block);
        let expected = if option.is_empty() { Ok(chains[2][0]) } else { Err(Code::OutOfRange) };
        assert_eq!(first.map_err(|why| why.code()), expected);
    }
}

#[tokio::test]
async fn on_the_clock_the_command_publishes_in_the_lane_that_its_node_leads() {
    let options = "--nodes 3 --followers 1 --lanes 2 --slots-per-leader 0";
    let (net, _clients) = Devnet::with_options(4, options).launch().await;
    net.write("block", "in lane 1");
    let name = net.at(1, "publish block").ok();
    let slot = name.split_once('/').unwrap().0;
    for node in [2, 3] {
        assert_eq!(net.at(node, &format!("get {slot} --lane 1 --wait 120")).ok(), "in lane 1");
    }
}

#[test]
fn a_folder_is_refused_under_another_number_of_lanes() {
    let net = Devnet::with_options(2, "--nodes 2 --lanes 2");
    net.edit("validators.toml", "lanes = 2", "lanes = 3");
    net.at(0, "node").says(2, "has 3 lanes, and the data folder was made for 2");
    net.edit("validators.toml", "lanes = 3", "lanes = 257");
    net.at(0, "node").says(2, "1 to 256 lanes");
}

#[tokio::test]
async fn a_node_joins_from_the_cut_in_its_config() {
    let (mut net, _clients, chains) = three_chains().await;
    // The peers would otherwise push the blocks of live slots, and a held ancestor moves the start back.
    (0..4).for_each(|node| _ = net.signal(node, Signal::KILL));
    for node in 0..3 {
        net.start(node);
        net.up(node).await;
    }
    std::fs::remove_dir_all(net.path("node-3/data")).unwrap();
    net.at(3, "format").ok();
    let config = std::fs::read_to_string(net.path("node-3/node.toml")).unwrap();
    let configure =
        |keys: &str| net.write("node-3/node.toml", format!("{config}\n[start]\n{keys}\n"));
    let (first, last) = (chains[0][2].id, chains[2][3].id);
    for (keys, refusal) in [
        (format!("block = '{first}'"), "the cluster has 3 lanes"),
        (format!("cut = ['{first}', 'none']"), "the cluster has 3 lanes"),
        (format!("cut = ['6/{first}', 'none', 'none']"), "is of slot 2"),
        (format!("cut = ['{first}', '{last}', 'none']"), "is a block of lane 2"),
    ] {
        configure(&keys);
        net.at(3, "node").says(2, refusal);
    }
    configure(&format!("cut = ['2/{first}', 'none', '{last}']"));
    net.start(3);
    let client = net.up(3).await;
    eventually(async || (cut_of(&client).await == [Some(first), None, Some(last)]).then_some(()))
        .await;
    let starts = Vec::from_iter(client.status().await.unwrap().lanes.iter().map(|it| it.start));
    assert_eq!(starts, [Some(chains[0][2]), None, Some(chains[2][3])]);
}

#[test]
fn the_doctor_and_the_planner_count_every_lane() {
    let net = Devnet::with_options(4, "--nodes 4 --lanes 3");
    let doctor = net.at(0, "doctor");
    assert!(doctor.stdout.contains("a slot's 3 full blocks"), "{}", doctor.stdout);
    let plan = net.run("plan validators.toml --down 0 --loss 0").ok();
    assert!(plan.contains("4 validators, with 3 blocks of"), "{plan}");
}

// Bug 865.
#[tokio::test]
async fn the_leaders_of_an_empty_lane_are_listed_up_to_the_last_epochs_end() {
    let (_net, clients) =
        Devnet::with_options(1, "--nodes 1 --lanes 2 --last-slot 9999").launch().await;
    let leaders = clients[0].lane(Lane(1)).leaders(Slot(9997), 10).await.unwrap();
    assert_eq!(leaders, [kestrel_node::PublicKey([0; 32]); 3]);
}
