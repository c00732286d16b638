//! Publishing, following, reading and finalizing blocks.

use std::time::Duration;

use kestrel_api::Code;
use kestrel_api::client::Event;
use kestrel_api::proto::publish_request::{Begin, Part};
use kestrel_api::proto::turbine_client::TurbineClient;
use kestrel_api::proto::{PublishRequest, SubscribeRequest};
use kestrel_node::{BlockRef, EpochSpec, SetId, Slot, ValidatorFile};
use rustix::process::Signal;
use tokio::time::timeout;
use tonic::transport::Endpoint;

use crate::devnet::*;

#[tokio::test]
async fn a_published_file_reaches_every_validator_and_a_member_without_stake() {
    let (net, clients) = Devnet::init(3, 1).launch().await;
    let mut parent = "genesis".to_string();
    for len in [0, 1, 3_000_000] {
        let bytes = random_bytes(len);
        net.write("block", &bytes);
        let block = net.at(1, "publish block").ok();
        for node in 0..4 {
            net.at(node, &format!("get {block} --wait 90 --out copy")).ok();
            assert!(std::fs::read(net.path("copy")).unwrap() == bytes);
        }
        let short = &block[..block.len() - 56];
        net.at(3, "forks").says(0, &format!("{short} on {parent}, {len} bytes, a tip"));
        parent = short.into();
    }
    net.at(3, "watch --from 0 --blocks 3").says(0, &format!("complete       {parent}"));
    net.at(3, "watch --from 0 --blocks 3 --json").says(0, r#""length":3000000"#);
    net.at(1, "publish block --slot 0").says(1, "slot 0 is past");
    net.at(3, "publish block").says(1, "its stake is 0");
    let status = clients[3].status().await.unwrap();
    assert!(!status.overloaded && status.capacity_bytes_per_second >= 20_000_000);
    let counters = status.counters;
    assert_eq!(counters["relayed_shreds"] + counters["relayed_rebuilt_shreds"], 0);
}

#[tokio::test]
async fn only_a_few_members_can_be_named_to_be_served_first() {
    let (net, clients) = Devnet::init(1, 3).launch().await;
    net.write("block", random_bytes(3_000_000));
    let member = clients[2].status().await.unwrap().key;
    net.at(0, &format!("publish block --serve-first {}", "ab".repeat(32)))
        .says(1, "does not list it");
    let too_many = format!(" --serve-first {member}").repeat(17);
    net.at(0, &format!("publish block{too_many}")).says(1, "name at most 16");
    assert_eq!(clients[0].status().await.unwrap().counters["signed_sets"], 0);
    let block = net.at(0, &format!("publish block --serve-first {member}")).ok();
    net.at(2, &format!("get {block} --wait 90 --out copy")).ok();
}

#[tokio::test]
async fn setting_the_root_prunes_the_losing_fork_and_outlives_a_crash() {
    let (mut net, clients) = Devnet::init(2, 0).launch().await;
    let base = publish(&clients[0], None, b"base").await;
    let loser = publish(&clients[0], Some(base), b"loser").await;
    let winner = publish(&clients[0], Some(base), b"winner").await;
    let mut events = clients[1].subscribe(Some(Slot(0))).await.unwrap();
    read(&clients[1], loser).await;
    wait_for(&mut events, |event| *event == Event::Connected(winner)).await;
    assert_eq!(clients[1].forks().await.unwrap().blocks.len(), 3);

    net.at(1, &format!("set-root {winner}")).says(0, "rooted");
    wait_for(&mut events, |event| *event == Event::Pruned(loser)).await;
    let gone = clients[1].block(loser.slot, None).await.unwrap_err();
    assert_eq!(gone.code(), Code::NotFound);
    assert_eq!(clients[1].set_root(loser).await.unwrap_err().code(), Code::FailedPrecondition);
    net.at(1, &format!("set-root {}", base.slot)).says(0, "rooted");
    let earlier = kestrel_node::BlockRef::made_up(base.slot, 1);
    net.at(1, &format!("set-root {}", earlier.id)).says(1, "cannot go back");

    net.signal(1, Signal::KILL);
    net.start(1);
    let client = net.up(1).await;
    assert_eq!(client.status().await.unwrap().root, Some(winner));
    assert!(client.block(base.slot, None).await.unwrap().rooted);
    assert_eq!(net.at(1, &format!("get {}", winner.slot)).ok(), "winner");
    assert_eq!(net.at(1, &format!("get {}", winner.id)).ok(), "winner");
    net.at(1, &format!("get {}/{}", base.slot, winner.id)).says(2, "another slot");
    let mut events = client.subscribe(Some(winner.slot)).await.unwrap();
    let (first, second) = (events.next().await.unwrap(), events.next().await.unwrap());
    assert!(first.replayed && second.replayed);
    assert_eq!(first.event, Event::Pruned(loser));
    assert!(matches!(second.event, Event::Complete { info, .. } if info.block == winner));
}

#[tokio::test]
async fn a_node_that_was_away_gets_a_block_that_it_is_asked_to_fetch_or_root() {
    let (mut net, clients) = Devnet::init(3, 0).launch().await;
    net.signal(2, Signal::KILL);
    let first = publish(&clients[0], None, b"first").await;
    let rival = publish(&clients[0], None, b"rival").await;
    publish(&clients[0], None, b"the tip").await;
    net.start(2);
    let client = net.up(2).await;
    client.fetch(rival).await.unwrap();
    assert_eq!(read(&client, rival).await, b"rival");
    client.set_root(first).await.unwrap();
    let mut events = client.subscribe(Some(first.slot)).await.unwrap();
    wait_for(&mut events, |event| *event == Event::Rooted(first)).await;
}

#[tokio::test]
async fn verified_bytes_arrive_in_order_before_the_leader_has_the_whole_block() {
    let (_net, clients) = Devnet::init(2, 0).launch().await;
    let bytes = random_bytes(500_000);
    let (block, first, mut pieces) = in_own_slot(&clients[0], async |slot| {
        let mut pieces = clients[1].follow_bytes().await?;
        let mut publisher = clients[0].begin_block(slot, None);
        publisher.append(bytes[..200_000].to_vec()).await?;
        // If the test slept through the slot, no piece arrives, and the calls below report that.
        let first = timeout(Duration::from_secs(10), pieces.next()).await;
        publisher.append(bytes[200_000..].to_vec()).await?;
        Ok((publisher.finish().await?, first, pieces))
    })
    .await
    .unwrap();
    let mut all = vec![first.expect("nothing came before the end").unwrap()];
    while !all.last().unwrap().last {
        all.push(patiently(pieces.next()).await.unwrap());
    }
    assert!(Vec::from_iter(all.iter().flat_map(|piece| piece.data.clone())) == bytes);
    assert!(all.windows(2).all(|pair| pair[1].previous == pair[0].set));
    assert_eq!(all.last().unwrap().set, SetId::from(block.id));
}

#[tokio::test]
async fn each_refused_publish_has_its_own_code_and_names_its_cause() {
    let (net, clients) = Devnet::init(2, 0).launch().await;
    let (client, key) = (&clients[0], clients[0].status().await.unwrap().key);
    let expect = |outcome: Result<BlockRef, kestrel_api::Status>, code, text: &str| {
        let why = outcome.unwrap_err();
        assert!(why.code() == code && why.message().contains(text), "{why:?}");
    };
    let outcome = clients[1].publish(own_slot(client).await, None, "out of turn").await;
    expect(outcome, Code::FailedPrecondition, &format!("led by {key}"));

    let far = client.leaders(Slot(100_000), 100).await.unwrap();
    let far = Slot(100_000 + far.iter().position(|leader| *leader == key).unwrap() as u64);
    expect(client.publish(far, None, "early").await, Code::FailedPrecondition, "too far off");

    let huge = async |slot| client.publish(slot, None, vec![0; 8_000_001]).await;
    expect(in_own_slot(client, huge).await, Code::InvalidArgument, "8000000 bytes");
    net.write("huge", vec![0; 8_000_001]);
    net.at(0, "publish huge").says(2, "at most 8000000");

    let on_itself =
        async |slot| client.publish(slot, Some(BlockRef::made_up(slot, 0)), "loop").await;
    expect(in_own_slot(client, on_itself).await, Code::InvalidArgument, "parent");

    let twice = async |slot| {
        client.publish(slot, None, "one").await?;
        client.publish(slot, None, "another").await
    };
    expect(in_own_slot(client, twice).await, Code::AlreadyExists, "equivocation");
}

#[tokio::test]
async fn a_stream_that_stops_short_of_finish_makes_no_block() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let client = &clients[0];
    let stop_short = async |slot: Slot| {
        let parts =
            [Part::Begin(Begin { slot: slot.0, ..Begin::default() }), Part::Data("half".into())];
        let parts = parts.map(|part| PublishRequest { part: Some(part) });
        let mut request = tonic::Request::new(tokio_stream::iter(parts));
        net.target(0).token.unwrap().attach_to(request.metadata_mut());
        TurbineClient::new(client.channel()).publish(request).await
    };
    assert_eq!(in_own_slot(client, stop_short).await.unwrap_err().code(), Code::Aborted);
    let whole = publish(client, None, b"whole").await;
    let blocks = client.forks().await.unwrap().blocks;
    assert_eq!(Vec::from_iter(blocks.iter().map(|(info, _)| info.block)), [whole]);
}

#[tokio::test]
async fn a_subscriber_that_stops_reading_is_cut_off_with_the_reason_and_slows_nothing() {
    let (net, clients) = Devnet::init(1, 0).until(1_000_000).launch().await;
    let endpoint = Endpoint::from_shared(format!("http://{}", net.target(0).address)).unwrap();
    let narrow = endpoint.initial_stream_window_size(1024).connect().await.unwrap();
    let mut stub = TurbineClient::new(narrow);
    let mut stalled = stub.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();

    // Giving a known epoch again is the quickest way to make events.
    let file: ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let epoch = EpochSpec::new(Slot(0)..=Slot(0), file.validators);
    // Each call waits for a sync, so the number of calls is bounded, and not their time.
    let mut batches = 0..20;
    while clients[0].status().await.unwrap().counters["subscribers_cut_off"] == 0 {
        batches.next().expect("the subscriber is never cut off");
        for _ in 0..1000 {
            patiently(clients[0].add_epoch(epoch.clone())).await.unwrap();
        }
    }
    publish(&clients[0], None, b"the node goes on").await;
    let why = loop {
        if let Err(why) = stalled.message().await {
            break why;
        }
    };
    assert!(why.code() == Code::ResourceExhausted && why.message().contains("behind"), "{why:?}");
}

#[tokio::test]
async fn blocks_are_delivered_whole_and_a_range_of_rooted_ones_is_read_in_one_call() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let (client, contents) = (&clients[0], [128 << 10, 0, 300_000].map(random_bytes));
    let mut deliveries = client.deliveries().await.unwrap();
    let mut chain = Vec::new();
    for bytes in &contents {
        let name = publish(client, chain.last().copied(), bytes).await;
        let block = patiently(client.fetch_block(name.id)).await.unwrap();
        assert_eq!(block.to_vec(), *bytes);
        let delivery = patiently(deliveries.next()).await.unwrap();
        assert_eq!(delivery, kestrel_node::Delivery::Block(block));
        chain.push(name);
    }
    assert!(client.set_root(chain[2]).await.unwrap());

    net.at(0, "export all").says(0, "wrote 3 blocks");
    for (block, bytes) in chain.iter().zip(contents) {
        let file = net.path(&format!("all/{}-{}", block.slot, block.id));
        assert_eq!(std::fs::read(file).unwrap(), bytes);
    }
    let one = format!("export one --from {0} --to {0}", chain[1].slot);
    net.at(0, &one).says(0, "wrote 1 blocks");
    net.at(0, "export more --to 999999").says(1, "does not know yet");
    net.at(0, "export none --from 2 --to 1").says(1, "before the first");
}
