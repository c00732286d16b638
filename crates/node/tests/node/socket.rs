use std::net::UdpSocket;

use kestrel_node::net::{GsoBatch, Inbox, Socket};

fn bind(address: &str, buffer_bytes: usize, offloads: bool) -> Socket {
    Socket::bind(address.parse().unwrap(), buffer_bytes, offloads).unwrap()
}

fn receive(socket: &Socket, count: usize) -> Vec<Vec<u8>> {
    let (mut inbox, mut received) = (Inbox::default(), Vec::new());
    while received.len() < count {
        socket.receive(&mut inbox);
        received.extend(inbox.datagrams().map(<[u8]>::to_vec));
    }
    received
}

#[test]
fn a_parcel_arrives_as_its_datagrams_with_or_without_gro() {
    let sender = bind("127.0.0.1:0", 1 << 20, true);
    let count = if sender.has_gso() { GsoBatch::MAX_DATAGRAMS } else { 1 };
    let datagrams = Vec::from_iter((0..count).map(|i| vec![i as u8; 1432]));
    for offloads in [false, true] {
        let receiver = bind("127.0.0.1:0", 1 << 20, offloads);
        let (to, bytes) = (receiver.address(), &datagrams.concat());
        assert_eq!(
            sender.send(&[GsoBatch { to, from: None, bytes, datagram_len: 1432 }]).unwrap(),
            1
        );
        assert_eq!(receive(&receiver, count), datagrams);
    }
}

#[test]
fn an_ipv6_socket_reaches_ipv4_peers() {
    if UdpSocket::bind("[::1]:0").is_err() {
        return eprintln!("this machine has no IPv6, so it is not tested");
    }
    let (sender, receiver) = (bind("[::]:0", 1 << 20, true), bind("127.0.0.1:0", 1 << 20, true));
    let to = sender.route(receiver.address());
    sender.send(&[GsoBatch { to, from: None, bytes: b"hello", datagram_len: 5 }]).unwrap();
    assert_eq!(receive(&receiver, 1), [b"hello"]);
}

#[cfg(target_os = "linux")]
#[test]
fn datagrams_that_overflow_the_receive_buffer_are_counted() {
    let (sender, receiver) = (bind("127.0.0.1:0", 1 << 20, true), bind("127.0.0.1:0", 4096, true));
    let batch =
        GsoBatch { to: receiver.address(), from: None, bytes: &[0; 1000], datagram_len: 1000 };
    assert_eq!(sender.send(&[batch; 50]).unwrap(), 50);
    assert!((30..50).contains(&receiver.overflows()));
}

#[cfg(target_os = "linux")]
#[test]
fn every_datagram_of_a_dropped_gro_batch_is_counted() {
    let (sender, receiver) =
        (bind("127.0.0.1:0", 1 << 20, true), bind("127.0.0.1:0", 30_000, true));
    let (mut inbox, mut lost) = (Inbox::default(), 0);
    for datagrams in [40, 1, 7].map(|it| if sender.has_gso() { it } else { 1 }) {
        let bytes = &vec![0; datagrams * 1000];
        let batch = GsoBatch { to: receiver.address(), from: None, bytes, datagram_len: 1000 };
        lost += datagrams * sender.send(&[batch; 60]).unwrap();
        receiver.receive(&mut inbox);
        lost -= inbox.datagrams().count();
        assert_eq!(receiver.overflows(), lost as u64);
    }
    assert!(lost > 0);
}

// Bug 2001. A filter raises the same count as a wrong checksum does, and needs no privilege.
#[cfg(target_os = "linux")]
#[test]
fn datagrams_that_the_kernel_drops_with_room_to_spare_are_no_overflow() {
    let (sender, receiver) =
        (bind("127.0.0.1:0", 1 << 20, true), bind("127.0.0.1:0", 1 << 20, true));
    let drop_all = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket2::SockRef::from(&receiver).attach_filter(&[drop_all]).unwrap();
    let batch =
        GsoBatch { to: receiver.address(), from: None, bytes: &[0; 1000], datagram_len: 1000 };
    assert_eq!(sender.send(&[batch; 50]).unwrap(), 50);
    assert_eq!((receiver.overflows(), receiver.discards()), (0, 50));
}
