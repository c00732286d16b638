//! The functions of `linux.rs` for any other Unix, with one system call for each datagram and no
//! offloads.

use std::io;
use std::net::UdpSocket;

use crate::net::message::{Ends, GsoBatch, RecvMeta};
use crate::net::overflows::Buffer;

pub fn receive<'a>(
    socket: &UdpSocket,
    buffers: impl Iterator<Item = &'a mut [u8]>,
    metas: &mut Vec<RecvMeta>,
) -> io::Result<()> {
    for buffer in buffers {
        let (len, peer) = socket.recv_from(buffer)?;
        metas.push(RecvMeta { ends: Ends { peer, own: None }, len, datagram_len: len });
    }
    Ok(())
}

pub fn send(socket: &UdpSocket, gso_batches: &[GsoBatch]) -> io::Result<usize> {
    gso_batches
        .first()
        .map_or(Ok(0), |gso_batch| socket.send_to(gso_batch.bytes, gso_batch.to).map(|_| 1))
}

pub fn has_gso(_: &UdpSocket) -> bool {
    false
}

pub fn enable_gro(_: &UdpSocket) -> bool {
    false
}

pub fn forbid_fragments(_: &UdpSocket) {}

pub fn report_destinations(_: &UdpSocket) -> io::Result<()> {
    Ok(())
}

pub fn open_twin(_: &UdpSocket) -> io::Result<UdpSocket> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn claim_arrivals(_: &UdpSocket) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn steer(_: &UdpSocket, _: usize) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn open_for_shards(_: &UdpSocket, _: kestrel_protocol::Width) -> io::Result<Vec<UdpSocket>> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn queued_bytes(_: &UdpSocket) -> usize {
    0
}

pub(super) fn receive_buffer(_: &UdpSocket) -> Buffer {
    Buffer::default()
}
