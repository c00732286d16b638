//! What `linux.rs` does, for any other Unix: one system call for each datagram, and no offloads.

use std::io;
use std::net::UdpSocket;

use super::socket::{GsoBatch, RecvMeta};

pub fn receive<'a>(
    socket: &UdpSocket,
    buffers: impl Iterator<Item = &'a mut [u8]>,
    arrivals: &mut Vec<RecvMeta>,
) -> io::Result<()> {
    for buffer in buffers {
        let len = socket.recv(buffer)?;
        arrivals.push(RecvMeta { len, datagram_len: len });
    }
    Ok(())
}

pub fn send(socket: &UdpSocket, parcels: &[GsoBatch]) -> io::Result<usize> {
    parcels.first().map_or(Ok(0), |parcel| socket.send_to(parcel.bytes, parcel.to).map(|_| 1))
}

pub fn has_gso(_: &UdpSocket) -> bool {
    false
}

pub fn enable_gro(_: &UdpSocket) -> bool {
    false
}

pub fn overflows(_: &UdpSocket) -> u64 {
    0
}
