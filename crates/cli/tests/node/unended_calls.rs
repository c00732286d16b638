//! Calls that must end with their answer, whatever their client does.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use kestrel_api::Code;
use kestrel_api::client::{Event, made_no_block};
use kestrel_api::proto::publish_request::{Begin, Part};
use kestrel_api::proto::{Nothing, PublishRequest, turbine_client::TurbineClient};
use kestrel_node::{BlockRef, NotReady, Slot};
use rustix::process::Signal;
use tokio::time::timeout;
use tokio_stream::StreamExt;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use crate::devnet::*;
use crate::unread_answers::{
    DATA, END_STREAM, PREFACE, SETTINGS, begin_call, frame, next_answered,
};

#[tokio::test]
async fn a_publish_whose_client_stalls_ends_when_its_block_fails() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let begin = Begin { slot: own_slot(&clients[0]).await.0, ..Begin::default() };
    let parts = [Part::Begin(begin), Part::Data(random_bytes(300_000).into())];
    let parts = tokio_stream::iter(parts).chain(tokio_stream::pending());
    let mut request = tonic::Request::new(parts.map(|part| PublishRequest { part: Some(part) }));
    net.target(0).token.unwrap().attach_to(request.metadata_mut());
    let mut stub = TurbineClient::new(clients[0].channel());
    let failure = patiently(stub.publish(request)).await.unwrap_err();
    assert_eq!(failure.code(), Code::FailedPrecondition, "{failure}");
}

#[tokio::test]
async fn a_publish_that_is_refused_before_its_finish_says_that_it_has_made_no_block() {
    let options = "--nodes 1 --consensus-slots --slot-ms 120000 --max-block-bytes 1000";
    let (net, clients) = Devnet::with_options(1, options).launch().await;
    let key = clients[0].status().await.unwrap().key;
    clients[0].allow_signing_from(Slot(0)).await.unwrap();
    let (data, finish) = (|len| Part::Data(vec![0; len].into()), Part::Finish(Nothing {}));
    let mut cases = vec![(Code::Aborted, vec![data(1)]), (Code::Unauthenticated, vec![])];
    cases.push((Code::InvalidArgument, vec![Part::Begin(Begin::default())]));
    // Whether the node notices the size before it takes `finish` is a race.
    cases.extend(vec![(Code::InvalidArgument, vec![data(1001), finish]); 20]);
    for (slot, (code, mut parts)) in (1..).zip(cases) {
        clients[0].open_slot(Slot(slot), key).await.unwrap();
        parts.insert(0, Part::Begin(Begin { slot, ..Begin::default() }));
        let parts = parts.into_iter().map(|part| PublishRequest { part: Some(part) });
        let mut request = tonic::Request::new(tokio_stream::iter(parts));
        if code != Code::Unauthenticated {
            net.target(0).token.unwrap().attach_to(request.metadata_mut());
        }
        let failure = TurbineClient::new(clients[0].channel()).publish(request).await.unwrap_err();
        assert!(failure.code() == code && made_no_block(&failure), "{failure}");
    }
}

// Bug 832.
#[tokio::test]
async fn a_block_is_held_to_the_size_with_which_it_was_begun() {
    let options = "--nodes 1 --consensus-slots --slot-ms 120000 --max-block-bytes 500000";
    let (_net, clients) = Devnet::with_options(1, options).launch().await;
    let (client, key) = (&clients[0], clients[0].status().await.unwrap().key);
    client.allow_signing_from(Slot(0)).await.unwrap();
    let publish = async |slot, stated, given| {
        client.open_slot(Slot(slot), key).await.unwrap();
        let mut publisher = client.begin_block_of_size(Slot(slot), None, stated);
        publisher.append(vec![7; given]).await?;
        publisher.finish().await
    };
    for (slot, stated, given, words) in [
        (1, 400_000, 399_999, "a size of 400000 bytes, and was given 399999"),
        (2, 400_000, 400_001, "a size of 400000 bytes, and was given 400001"),
        (3, 0, 1, "a size of 0 bytes"),
        (3, 500_001, 500_001, "limit of 500000 bytes"),
        (3, usize::MAX, 0, "limit of 500000 bytes"),
    ] {
        let failure = publish(slot, stated, given).await.unwrap_err();
        assert!(failure.code() == Code::InvalidArgument && made_no_block(&failure), "{failure}");
        assert!(failure.message().contains(words), "{failure}");
    }
    // Nothing of that slot has been signed.
    let block = publish(3, 500_000, 500_000).await.unwrap();
    let blocks = client.forks().await.unwrap().blocks;
    assert_eq!(Vec::from_iter(blocks.iter().map(|(info, _)| info.block)), [block]);
}

#[tokio::test]
async fn blocks_that_a_client_has_yet_to_read_hold_up_none_of_its_other_calls() {
    let options = "--nodes 1 --consensus-slots --slot-ms 120000";
    let (_net, clients) = Devnet::with_options(1, options).launch().await;
    let (client, bytes) = (&clients[0], random_bytes(3_000_000));
    client.allow_signing_from(Slot(0)).await.unwrap();
    client.open_slot(Slot(1), client.status().await.unwrap().key).await.unwrap();
    let block = client.publish(Slot(1), None, bytes.clone()).await.unwrap();
    let mut unread = Vec::new();
    for _ in 0..16 {
        unread.push(patiently(client.block_by_id(block.id)).await.unwrap());
    }
    assert!(patiently(client.set_root(block)).await.unwrap());
    while let Some(last) = unread.pop() {
        assert!(patiently(last.read_to_end()).await.unwrap() == bytes);
    }
}

#[tokio::test]
async fn a_commands_wait_ends_although_its_node_is_paused() {
    let (net, _clients) = Devnet::init(1, 0).launch().await;
    net.pause(0).await;
    let waits = ["status", "get latest", "set-root latest"].map(|line| {
        let mut command = net.command(&format!("{line} --wait 1 --config node-0/node.toml"));
        tokio::task::spawn_blocking(move || Ran::of(&mut command))
    });
    // Bug 869. Only the first is a check, which has failed.
    for (wait, code) in waits.into_iter().zip([1, 2, 2]) {
        patiently(wait).await.unwrap().says(code, "the node does not answer");
    }
}

// Bug 1324.
#[tokio::test]
async fn a_command_whose_node_dies_under_it_does_not_say_that_the_node_refused() {
    let (mut net, clients) = Devnet::with_options(1, "--nodes 1 --consensus-slots").launch().await;
    let unknown = format!("{}{}", "01".repeat(24), "00".repeat(8));
    let mut command =
        net.command(&format!("set-root {unknown} --wait 120 --config node-0/node.toml"));
    let wait = tokio::task::spawn_blocking(move || Ran::of(&mut command));
    eventually(async || {
        let why = clients[0].status().await.unwrap().not_ready;
        (why == Some(NotReady::Behind)).then_some(())
    })
    .await;
    net.signal(0, Signal::KILL);
    patiently(wait).await.unwrap().says(2, "error");
}

#[tokio::test]
async fn calls_that_are_given_up_while_the_node_is_paused_do_not_end_their_connection() {
    let options = "--nodes 1 --consensus-slots --slot-ms 120000";
    let (net, clients) = Devnet::with_options(1, options).launch().await;
    let client = &clients[0];
    client.allow_signing_from(Slot(0)).await.unwrap();
    client.open_slot(Slot(1), client.status().await.unwrap().key).await.unwrap();
    let mut events = client.subscribe(None).await.unwrap();
    net.pause(0).await;
    for _ in 0..300 {
        timeout(Duration::from_millis(2), client.status()).await.unwrap_err();
    }
    net.resume(0);
    let block = patiently(client.publish(Slot(1), None, "a block")).await.unwrap();
    wait_for(&mut events, |event| *event == Event::Connected(block)).await;
}

#[tokio::test]
async fn a_block_in_thousands_of_small_messages_does_not_end_its_connection() {
    let options = "--nodes 1 --consensus-slots --slot-ms 120000";
    let net = Devnet::with_options(1, options);
    net.edit("node-0/node.toml", "listen = [", r#"listen = ["unix:api.sock", "#);
    let (net, clients) = net.launch().await;
    let client = &clients[0];
    client.allow_signing_from(Slot(0)).await.unwrap();
    client.open_slot(Slot(1), client.status().await.unwrap().key).await.unwrap();
    // Each message has a frame of its own, and all fit the window that a connection begins with.
    let part = |it: &[u8]| frame(DATA, 0, 1, &[&[0, 0, 0, 0, it.len() as u8], it].concat());
    let (begin, one_byte, finish) = ([0x0a, 2, 0x08, 1], [0x12, 1, 7], [0x1a, 0]);
    let frames = [
        [PREFACE, &frame(SETTINGS, 0, 0, &[])].concat(),
        begin_call(1, "/kestrel.v1.Turbine/Publish"),
        [part(&begin), part(&one_byte).repeat(5000), part(&finish)].concat(),
        frame(DATA, END_STREAM, 1, &[]),
    ];
    let mut socket = UnixStream::connect(net.path("node-0/api.sock")).unwrap();
    net.pause(0).await;
    socket.write_all(&frames.concat()).unwrap();
    net.resume(0);
    next_answered(&mut socket).expect("the connection has ended");
    let block = client.block(Slot(1), None).await.unwrap().read_to_end().await.unwrap();
    assert_eq!(block, [7; 5000]);
}

#[tokio::test]
async fn a_reflection_call_that_leaves_a_request_unanswered_ends_with_an_error() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let list = Some(MessageRequest::ListServices(String::new()));
    let message = ServerReflectionRequest { host: "h".repeat(100), message_request: list };
    for (count, is_whole) in [(10, true), (5000, false)] {
        let mut request = tonic::Request::new(tokio_stream::iter(vec![message.clone(); count]));
        net.target(0).token.unwrap().attach_to(request.metadata_mut());
        let mut stub = ServerReflectionClient::new(clients[0].channel());
        let answers = stub.server_reflection_info(request).await.unwrap().into_inner();
        let answers = patiently(answers.collect::<Result<Vec<_>, _>>()).await;
        assert_eq!(answers.ok().map(|it| it.len()), is_whole.then_some(count));
    }
}

#[tokio::test]
async fn the_open_calls_of_a_node_that_is_killed_end_as_unavailable() {
    let (mut net, clients) = Devnet::init(1, 0).launch().await;
    let mut events = clients[0].subscribe(None).await.unwrap();
    net.pause(0).await;
    let mut status = std::pin::pin!(clients[0].status());
    timeout(Duration::from_millis(100), &mut status).await.unwrap_err();
    net.signal(0, Signal::KILL);
    assert_eq!(patiently(status).await.unwrap_err().code(), Code::Unavailable);
    assert_eq!(eventually(async || events.next().await.err()).await.code(), Code::Unavailable);
}

#[tokio::test]
async fn calls_that_wait_do_not_hold_up_the_other_calls_of_their_connection() {
    let net = Devnet::with_options(1, "--nodes 1 --consensus-slots --slot-ms 120000");
    let (_net, clients) = net.launch().await;
    let client = &clients[0];
    client.allow_signing_from(Slot(0)).await.unwrap();
    client.open_slot(Slot(1), client.status().await.unwrap().key).await.unwrap();
    let held = client.publish(Slot(1), None, vec![1]).await.unwrap();
    let mut waits = tokio::task::JoinSet::new();
    for number in 0..300_u16 {
        let (client, mut id) = (client.clone(), BlockRef::made_up(Slot(5), 0).id);
        id.0[..2].copy_from_slice(&number.to_le_bytes());
        waits.spawn(async move { client.await_block(id).await });
    }
    for _ in 256..300 {
        let refusal = patiently(waits.join_next()).await.unwrap().unwrap().unwrap_err();
        assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
    }
    patiently(client.status()).await.unwrap();
    // Bug 204: this one need not wait.
    assert_eq!(patiently(client.await_block(held.id)).await.unwrap().block, held);
    assert!(waits.try_join_next().is_none(), "one of the 256 has ended");
}

// Bug 3206.
#[tokio::test]
async fn the_nodes_own_subscriptions_take_no_clients_place() {
    let (net, _clients) = Devnet::init(1, 0).launch().await;
    let mut open = Vec::new();
    for _ in 0..4 {
        let client = net.up(0).await;
        for _ in 0..64 {
            open.push(client.subscribe(None).await.unwrap());
        }
    }
    let refusal = net.up(0).await.subscribe(None).await.err().unwrap();
    assert_eq!(refusal.code(), kestrel_api::Code::ResourceExhausted);
}
