//! What a node tells the programs around it, where their defaults would not do.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::devnet::*;

#[test]
fn systemd_never_gives_up_restarting_a_node() {
    let unit = include_str!("../../../../deploy/kestrel.service");
    // The key counts only in the section [Unit], which comes first.
    let (first_section, _) = unit.split_once("[Service]").unwrap();
    assert!(first_section.lines().any(|line| line == "StartLimitIntervalSec=0"));
}

#[tokio::test]
async fn a_client_may_send_four_megabytes_of_a_call_in_one_round_trip() {
    let (net, _) = Devnet::init(1, 0).launch().await;
    let mut socket = TcpStream::connect(net.target(0).address).await.unwrap();
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    // A server begins with its settings, of which number 4 is a stream's window (RFC 9113, section 6.5).
    let mut header = [0; 9];
    patiently(socket.read_exact(&mut header)).await.unwrap();
    let mut settings = vec![0; header[2].into()];
    patiently(socket.read_exact(&mut settings)).await.unwrap();
    let window = settings.chunks(6).find_map(|it| it.strip_prefix(&[0, 4])).unwrap();
    assert!(u32::from_be_bytes(window.try_into().unwrap()) >= 4_000_000);
}
