//! Commands that wait for something other than their node, and commands whose node is stuck.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::time::Duration;

use kestrel_node::Topic;

use crate::devnet::*;
use crate::followers::key;
use crate::unread_answers::frame;

const PING: u8 = 6;
const ACK: u8 = 1;

/// Passes one connection on to `node`. Returns the command's socket, and what the command sends from then on.
fn watch_connection(
    proxy: TcpListener,
    node: &str,
) -> (TcpStream, std::sync::mpsc::Receiver<Vec<u8>>) {
    let (command, node) = (proxy.accept().unwrap().0, TcpStream::connect(node).unwrap());
    let [mut from_command, mut to_command] = [(); 2].map(|()| command.try_clone().unwrap());
    let [mut from_node, mut to_node] = [(); 2].map(|()| node.try_clone().unwrap());
    let (copies, sent) = std::sync::mpsc::channel();
    std::thread::spawn(move || io::copy(&mut from_node, &mut to_command));
    std::thread::spawn(move || {
        let mut bytes = [0; 4096];
        while let Ok(len @ 1..) = from_command.read(&mut bytes) {
            _ = (to_node.write_all(&bytes[..len]), copies.send(bytes[..len].to_vec()));
        }
    });
    (command, sent)
}

// Bug 3265. A node that serves TLS ends a connection that answers no ping.
#[tokio::test]
async fn a_listener_answers_pings_while_its_answering_command_runs() {
    let (net, clients) = Devnet::init(2, 0).launch().await;
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let api = proxy.local_addr().unwrap();
    let mut listen =
        net.command(&format!("listen --count 1 --api {api} --token-file node-1/api.token"));
    // The command ends once this test lets it, or has gone.
    listen
        .args(["--answer-with", "touch began; while [ -e began ]; do sleep 0.1; done; echo done"]);
    let mut listener = listen.stdout(Stdio::null()).spawn().unwrap();
    let (mut to_command, sent) = watch_connection(proxy, &net.target(1).address);
    let ask = eventually(async || clients[0].ask(key(&net, 1), Topic(0), "?").await.ok());
    let ping = async {
        eventually(async || net.path("began").exists().then_some(())).await;
        to_command.write_all(&frame(PING, 0, 0, b"are you?")).unwrap();
        let (pong, mut so_far) = (frame(PING, ACK, 0, b"are you?"), Vec::new());
        while !so_far.windows(pong.len()).any(|it| it == pong) {
            so_far
                .extend(sent.recv_timeout(Duration::from_secs(30)).expect("no answer to the ping"));
        }
        std::fs::remove_file(net.path("began")).unwrap();
    };
    assert_eq!(tokio::join!(ask, ping).0, "done\n");
    assert!(listener.wait().unwrap().success());
}

/// A running node whose API has TLS. Its certificate's file begins with `mark`.
fn with_tls(mark: &str) -> Devnet {
    let mut net = Devnet::init(1, 0);
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    net.write("node-0/tls.crt", mark.to_owned() + &identity.cert.pem());
    net.write("node-0/tls.key", identity.signing_key.serialize_pem());
    let tls = "[api]\ntls_certificate_file = \"tls.crt\"\ntls_key_file = \"tls.key\"";
    net.edit("node-0/node.toml", "[api]", tls);
    net.start(0);
    net
}

// Bug 3531.
#[tokio::test]
async fn the_wait_of_send_and_ask_ends_although_their_node_is_paused_in_the_handshake() {
    let net = with_tls("");
    net.at(0, "set-root --none --wait 90").ok();
    net.pause(0).await;
    for command in ["send", "ask"] {
        let line = format!(
            "{command} validators.toml --wait 1 --to {} --config node-0/node.toml",
            key(&net, 0)
        );
        let mut running = net.command(&line).stderr(Stdio::piped()).spawn().unwrap();
        eventually(async || running.try_wait().unwrap()).await;
        let said = String::from_utf8(running.wait_with_output().unwrap().stderr).unwrap();
        assert!(said.contains("nothing was sent"), "{said}");
    }
}

// Bug 3536.
#[test]
fn a_certificate_with_a_byte_order_mark_serves_the_commands_as_it_does_the_node() {
    with_tls("\u{feff}").at(0, "set-root --none --wait 30").ok();
}
