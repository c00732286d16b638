//! A node keeps working while its ports, or its log, are abused by someone without its token.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use kestrel_api::proto::{self, turbine_client::TurbineClient};
use kestrel_api::{Client, Code, Target};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::devnet::*;

const CONFIG: &str = "node-0/node.toml";

/// The node's limit on descriptors, and a number of connections that is well above it.
const DESCRIPTORS: u64 = 200;
const CONNECTIONS: usize = 300;

/// Opens connections that send `opening`, and then nothing more.
async fn stalled_connections(port: u16, opening: &[u8]) -> Vec<TcpStream> {
    let mut connections = Vec::new();
    for _ in 0..CONNECTIONS {
        let mut connection = patiently(TcpStream::connect(("127.0.0.1", port))).await.unwrap();
        connection.write_all(opening).await.unwrap();
        connections.push(connection);
    }
    connections
}

/// Checks that a new client can reach the node, and that the node can store a block.
async fn assert_working(target: &Target) {
    let client = patiently(Client::connect(target)).await.unwrap();
    let block = publish(&client, None, b"a block").await;
    assert_eq!(read(&client, block).await, b"a block");
}

async fn anonymous_client(net: &Devnet) -> Client {
    Client::connect(&Target::new(net.target(0).address)).await.unwrap()
}

#[tokio::test]
async fn idle_connections_to_the_api_do_not_use_up_the_descriptors() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    net.limit_descriptors(0, DESCRIPTORS);
    let mut events = clients[0].subscribe(None).await.unwrap();
    let _idle = stalled_connections(net.port, b"").await;
    assert_working(&net.target(0)).await;
    wait_for(&mut events, |event| matches!(event, kestrel_api::client::Event::Sent(_))).await;
}

#[tokio::test]
async fn unfinished_requests_to_the_metrics_port_keep_out_neither_blocks_nor_probes() {
    let (net, _) = Devnet::init(1, 0).launch().await;
    net.limit_descriptors(0, DESCRIPTORS);
    let _slow = stalled_connections(net.port + 1, b"GET /metrics HTTP/1.1\r\nHost: ").await;
    let mut probe = TcpStream::connect(("127.0.0.1", net.port + 1)).await.unwrap();
    probe.write_all(b"GET /livez HTTP/1.0\r\n\r\n").await.unwrap();
    let mut answer = String::new();
    patiently(probe.read_to_string(&mut answer)).await.unwrap();
    assert!(answer.contains(" 200 "), "{answer}");
    assert_working(&net.target(0)).await;
}

#[tokio::test]
async fn tls_handshakes_that_never_end_do_not_use_up_the_descriptors() {
    let mut net = Devnet::init(1, 0);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    net.write("node-0/tls.crt", identity.cert.pem());
    net.write("node-0/tls.key", identity.signing_key.serialize_pem());
    let tls = "[api]\ntls_certificate_file = \"tls.crt\"\ntls_key_file = \"tls.key\"";
    net.edit(CONFIG, "[api]", tls);
    net.start(0);
    net.at(0, "set-root --none --wait 90").ok();
    net.at(0, "status --wait 90").ok();
    net.limit_descriptors(0, DESCRIPTORS);
    // The header of a TLS record whose 512 bytes never come.
    let _handshakes = stalled_connections(net.port, &[0x16, 3, 1, 2, 0]).await;
    assert!(net.open_descriptors(0) < DESCRIPTORS as usize - 50);
    let authority = Some(identity.cert.pem().into_bytes());
    assert_working(&Target { authority, ..net.target(0) }).await;
}

#[tokio::test]
async fn unread_streams_without_the_token_do_not_keep_consensus_from_subscribing() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let mut unread = Vec::new();
    for _ in 0..3 {
        let hoarder = anonymous_client(&net).await;
        for _ in 0..100 {
            unread.extend(hoarder.subscribe(None).await);
        }
    }
    clients[0].subscribe(None).await.unwrap();
    anonymous_client(&net).await.status().await.unwrap();
}

#[tokio::test]
async fn a_large_request_without_the_token_is_not_buffered() {
    let (net, _) = Devnet::init(1, 0).launch().await;
    let mut stub = TurbineClient::new(anonymous_client(&net).await.channel());
    let request = proto::GetBlockRequest { lane: None, slot: Some(0), id: vec![0; 1 << 20].into() };
    let refusal = stub.get_block(request).await.unwrap_err();
    // Had the node read the whole message, it would have complained of the id.
    assert_ne!(refusal.code(), Code::InvalidArgument, "{refusal}");
    assert!(refusal.message().contains("limit"), "{refusal}");
}

#[tokio::test]
async fn a_node_whose_standard_error_is_blocked_works_and_stops() {
    let (_unread, mut blocked) = UnixStream::pair().unwrap();
    blocked.set_nonblocking(true).unwrap();
    let full = std::iter::repeat_with(|| blocked.write(&[0; 4096])).find_map(Result::err);
    assert_eq!(full.unwrap().kind(), io::ErrorKind::WouldBlock);
    blocked.set_nonblocking(false).unwrap();

    let mut net = Devnet::init(1, 0);
    net.edit(CONFIG, "[api]", "[log]\nlevel = \"debug\"\n[api]");
    net.start_logging_to(0, OwnedFd::from(blocked));
    net.ready(0).await;
    assert_working(&net.target(0)).await;
    assert!(net.signal(0, Signal::TERM).success());
}
