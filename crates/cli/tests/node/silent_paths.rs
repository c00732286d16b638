//! Clients whose tries to connect get no answer.

use std::process::Stdio;
use std::time::Duration;

use kestrel_api::{Client, Code, Target};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::devnet::*;
use crate::signer::Signer;

// Bug 3535.
#[tokio::test]
async fn a_signer_tries_again_if_a_try_gets_no_answer() {
    let net = Devnet::with_options(1, "--nodes 1 --remote-signers");
    let file: kestrel_node::ValidatorFile = toml::from_str(&net.text("validators.toml")).unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (cluster, address) = (file.cluster, silent.local_addr().unwrap());
    let line = format!("sign node-0/signing.key --cluster {cluster} --api {address}");
    let _signer = Signer(net.command(&line).stderr(Stdio::null()).spawn().unwrap());
    let _first = patiently(silent.accept()).await.unwrap();
    patiently(silent.accept()).await.unwrap();
}

// Bug 3535.
#[tokio::test]
async fn a_client_does_not_wait_for_the_kernel_to_give_up_a_connection() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, _listener) = (socket.local_addr().unwrap(), socket.listen(1).unwrap());
    // The kernel drops further tries once the backlog is full.
    let mut backlog = Vec::new();
    while let Ok(Ok(it)) = timeout(Duration::from_secs(3), TcpStream::connect(address)).await {
        backlog.push(it);
    }
    let failure = patiently(Client::connect(&Target::new(address))).await.unwrap_err();
    assert_eq!(failure.code(), Code::Unavailable);
}
