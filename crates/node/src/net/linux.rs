//! Linux's batched system calls and UDP offloads. No call here blocks.

#![allow(unsafe_code, reason = "no safe wrapper gives each message of a batch its own GSO size")]

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV6, UdpSocket};
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use arrayvec::ArrayVec;
use kestrel_protocol::{WIRE_VERSION, Width};
use libc::{c_int, iovec, mmsghdr, sockaddr_in6};
use socket2::{Domain, SockAddr, SockRef, Type};

use crate::net::linux_controls::{Controls, JOINED, SEGMENT};
use crate::net::message::{BATCH, Ends, GsoBatch, RecvMeta};
use crate::net::overflows::Buffer;

/// The arguments of one `recvmmsg` or `sendmmsg` call.
struct Headers {
    messages: [mmsghdr; BATCH],
    vectors: [iovec; BATCH],
    controls: [Controls; BATCH],
}

impl Headers {
    fn zeroed() -> Self {
        // SAFETY: it is made of integers and raw pointers, for which all zeros is a value.
        unsafe { mem::zeroed() }
    }

    /// Points each of the first `count` messages at its `iovec` and its control messages. Returns the pointer to
    /// pass to the system call.
    fn link(&mut self, count: usize) -> *mut mmsghdr {
        let parts = self.vectors.iter_mut().zip(&mut self.controls);
        for (message, (vector, controls)) in self.messages[..count].iter_mut().zip(parts) {
            message.msg_hdr.msg_iov = vector;
            message.msg_hdr.msg_iovlen = 1;
            message.msg_hdr.msg_control = ptr::from_mut(controls).cast();
        }
        self.messages.as_mut_ptr()
    }
}

/// Receives into up to [`BATCH`] of the `buffers`, and appends to `metas` what each one got.
pub fn receive<'a>(
    socket: &UdpSocket,
    buffers: impl Iterator<Item = &'a mut [u8]>,
    metas: &mut Vec<RecvMeta>,
) -> io::Result<()> {
    let mut headers = Headers::zeroed();
    let mut count = 0;
    for (vector, buffer) in headers.vectors.iter_mut().zip(buffers) {
        *vector = iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        count += 1;
    }
    // SAFETY: it is made of integers, for which all zeros is a value.
    let mut sources: [sockaddr_in6; BATCH] = unsafe { mem::zeroed() };
    for (message, source) in headers.messages.iter_mut().zip(&mut sources) {
        message.msg_hdr.msg_name = ptr::from_mut(source).cast();
        message.msg_hdr.msg_namelen = size_of::<sockaddr_in6>() as _;
        message.msg_hdr.msg_controllen = size_of::<Controls>() as _;
    }
    let (fd, messages) = (socket.as_raw_fd(), headers.link(count));
    // SAFETY: `count` messages point into `headers` and `sources`, which have not moved, and at
    // distinct buffers that are borrowed mutably for the whole of this function.
    let received = unsafe { libc::recvmmsg(fd, messages, count as _, 0, ptr::null_mut()) };
    let filled = headers.messages.iter().zip(&headers.controls).take(checked(received)?);
    metas.extend(filled.zip(&sources).map(|((message, controls), source)| {
        let len = message.msg_len as usize;
        let datagram_len =
            controls.find(&message.msg_hdr, JOINED).map_or(len, |it: c_int| it as usize);
        let ends = Ends { peer: address_in(source), own: controls.destination(&message.msg_hdr) };
        RecvMeta { ends, len, datagram_len }
    }));
    Ok(())
}

/// Reads the address that the kernel has written. An IPv4 address is shorter, and its four bytes lie
/// where an IPv6 address has its flow label.
fn address_in(raw: &sockaddr_in6) -> SocketAddr {
    let port = u16::from_be(raw.sin6_port);
    match c_int::from(raw.sin6_family) {
        libc::AF_INET => (Ipv4Addr::from(raw.sin6_flowinfo.to_ne_bytes()), port).into(),
        _ => SocketAddrV6::new(raw.sin6_addr.s6_addr.into(), port, 0, raw.sin6_scope_id).into(),
    }
}

/// Sends as many of `gso_batches` as the kernel takes, in order, and returns how many. An error
/// means that the first could not be sent.
pub fn send(socket: &UdpSocket, gso_batches: &[GsoBatch]) -> io::Result<usize> {
    let mut headers = Headers::zeroed();
    let count = gso_batches.len().min(BATCH);
    let addresses =
        ArrayVec::<_, BATCH>::from_iter(gso_batches[..count].iter().map(|p| SockAddr::from(p.to)));
    for (i, (gso_batch, address)) in gso_batches.iter().zip(&addresses).enumerate() {
        let iov_base = gso_batch.bytes.as_ptr().cast_mut().cast();
        headers.vectors[i] = iovec { iov_base, iov_len: gso_batch.bytes.len() };
        headers.messages[i].msg_hdr.msg_name = address.as_ptr().cast_mut().cast();
        headers.messages[i].msg_hdr.msg_namelen = address.len();
        let (message, controls) = (&mut headers.messages[i].msg_hdr, &mut headers.controls[i]);
        if gso_batch.datagrams() > 1 {
            controls.push(message, SEGMENT, gso_batch.datagram_len as u16);
        }
        if let Some(source) = gso_batch.from {
            controls.push_source(message, source);
        }
    }
    let messages = headers.link(count);
    // SAFETY: `count` messages point into `headers`, which has not moved, and at addresses and
    // bytes that outlive the call. The kernel writes to the messages alone.
    checked(unsafe { libc::sendmmsg(socket.as_raw_fd(), messages, count as _, 0) })
}

/// Whether the kernel supports GSO, which cuts one buffer into many datagrams.
pub fn has_gso(socket: &UdpSocket) -> bool {
    set_option(socket, libc::SOL_UDP, libc::UDP_SEGMENT, 0)
}

/// Turns on GRO, which joins a peer's datagrams into one buffer. Returns whether the kernel
/// supports it.
pub fn enable_gro(socket: &UdpSocket) -> bool {
    set_option(socket, libc::SOL_UDP, libc::UDP_GRO, 1)
}

/// Has no datagram fragmented, here or on the way, since the loss of any fragment loses all of it, and fills the receiver's
/// memory for fragments. Only the interface then limits what is sent, and no ICMP message, which anyone can forge.
pub fn forbid_fragments(socket: &UdpSocket) {
    // An IPv6 socket needs all three, since it sends IPv4 too. An IPv4 socket refuses the last two.
    set_option(socket, libc::SOL_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE);
    set_option(socket, libc::SOL_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_PROBE);
    set_option(socket, libc::SOL_IPV6, libc::IPV6_DONTFRAG, 1);
}

/// Has each received message say to which of this machine's addresses it was sent.
pub fn report_destinations(socket: &UdpSocket) -> io::Result<()> {
    let is_set = match socket.local_addr()? {
        SocketAddr::V4(_) => set_option(socket, libc::SOL_IP, libc::IP_PKTINFO, 1),
        SocketAddr::V6(_) => set_option(socket, libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, 1),
    };
    is_set.then_some(()).ok_or_else(io::Error::last_os_error)
}

/// Opens another socket at the address of `receiver`. Unless [`claim_arrivals`] succeeds, it takes some arrivals.
///
/// A node binds its first socket without `SO_REUSEPORT`, so a second node is still refused the port.
pub fn open_twin(receiver: &UdpSocket) -> io::Result<UdpSocket> {
    let (address, first) = (receiver.local_addr()?, SockRef::from(receiver));
    let twin = socket2::Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    if address.is_ipv6() {
        twin.set_only_v6(false)?;
    }
    // The kernel doubles the size that it is given.
    twin.set_send_buffer_size(first.send_buffer_size()? / 2)?;
    twin.set_reuse_port(true)?;
    let is_steered = first.reuse_port()?;
    first.set_reuse_port(true)?;
    let bound = twin.bind(&address.into());
    first.set_reuse_port(is_steered).and(bound)?;
    // The kernel may look at any socket of the port to decide whether it joins arriving datagrams.
    let twin = UdpSocket::from(twin);
    enable_gro(&twin);
    forbid_fragments(&twin);
    Ok(twin)
}

/// Has `receiver` get every datagram for its port, whatever twins it will have.
pub fn claim_arrivals(receiver: &UdpSocket) -> io::Result<()> {
    // The program belongs to the port's group of sockets, which exists only once there has been a second one.
    let _twin = open_twin(receiver)?;
    attach(receiver, &mut [step(libc::BPF_RET | libc::BPF_K, 0, 0)])
}

/// Opens `width` sockets at the address of `receiver`, which has had no twin yet. They get nothing before [`steer`].
pub fn open_for_shards(receiver: &UdpSocket, width: Width) -> io::Result<Vec<UdpSocket>> {
    let shards = (0..width.get()).map(|_| open_twin(receiver)).collect::<io::Result<_>>()?;
    claim_arrivals(receiver)?;
    // The kernel runs a program only if the first socket that it finds has this option.
    SockRef::from(receiver).set_reuse_port(true).map(|()| shards)
}

/// Has each of so many `shards` get the datagrams of its classes, and `receiver` all others. There may be none.
pub fn steer(receiver: &UdpSocket, shards: usize) -> io::Result<()> {
    use libc::{
        BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET,
    };
    if shards == 0 {
        return attach(receiver, &mut [step(BPF_RET, 0, 0)]);
    }
    // The program sees the datagram from its first byte, and returns a socket's place in the order of binding.
    let mut program = [
        step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ, WIRE_VERSION.into(), 6),
        step(BPF_LD | BPF_B | BPF_ABS, 1, 0),
        step(BPF_JMP | libc::BPF_JGE, Width::MAX.get() as u32, 1),
        step(BPF_RET, 0, 0),
        step(BPF_ALU | BPF_AND, shards as u32 - 1, 0),
        step(BPF_ALU | BPF_ADD, 1, 0),
        step(BPF_RET | BPF_A, 0, 0),
        step(BPF_RET, 0, 0),
    ];
    attach(receiver, &mut program)
}

/// An instruction of classic BPF. A comparison that fails skips so many others.
fn step(code: u32, operand: u32, skipped: u8) -> libc::sock_filter {
    libc::sock_filter { code: code as u16, jt: 0, jf: skipped, k: operand }
}

fn attach(receiver: &UdpSocket, steps: &mut [libc::sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    let is_set = set_option(receiver, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, program);
    is_set.then_some(()).ok_or_else(io::Error::last_os_error)
}

/// How full the receive buffer is, and how much has been dropped.
pub(super) fn receive_buffer(socket: &UdpSocket) -> Buffer {
    let items = [libc::SK_MEMINFO_DROPS, libc::SK_MEMINFO_RMEM_ALLOC, libc::SK_MEMINFO_RCVBUF];
    let [drops, used_bytes, bytes] = memory_info(socket, items);
    Buffer { drops, used_bytes, bytes }
}

/// The memory of the socket's datagrams that have not yet left the machine. It is more than their length.
pub fn queued_bytes(socket: &UdpSocket) -> usize {
    memory_info(socket, [libc::SK_MEMINFO_WMEM_ALLOC])[0] as usize
}

fn memory_info<const N: usize>(socket: &UdpSocket, items: [c_int; N]) -> [u32; N] {
    let mut info = [0_u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let (fd, mut len) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    let out = info.as_mut_ptr().cast();
    // SAFETY: the kernel writes at most `len` bytes, which `info` holds. If it fails, none.
    unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, out, &mut len) };
    items.map(|item| info[item as usize])
}

fn set_option<T>(socket: &UdpSocket, level: c_int, name: c_int, value: T) -> bool {
    let (value, len) = (ptr::from_ref(&value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel reads `len` bytes, which `value` holds.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, len) == 0 }
}

fn checked(result: c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
