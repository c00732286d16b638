//! The control messages that Linux's socket calls carry beside a message's bytes.

#![allow(unsafe_code, reason = "the kernel's structures are read from bytes, and written to them")]

use std::net::IpAddr;

use libc::{c_int, cmsghdr, in_addr, in_pktinfo, in6_addr, in6_pktinfo, msghdr};

/// Room for the control messages of one message: a datagram length, and an address of this machine.
#[repr(C, align(8))]
pub(super) struct Controls([u8; space(size_of::<c_int>()) + space(size_of::<in6_pktinfo>())]);

/// The room that a control message takes if its value is so long, as `CMSG_SPACE` gives it.
const fn space(value_len: usize) -> usize {
    size_of::<cmsghdr>() + value_len.next_multiple_of(size_of::<usize>())
}

/// The level and the type of a control message.
type Kind = (c_int, c_int);

pub(super) const SEGMENT: Kind = (libc::SOL_UDP, libc::UDP_SEGMENT);
pub(super) const JOINED: Kind = (libc::SOL_UDP, libc::UDP_GRO);
const LOCAL_V4: Kind = (libc::SOL_IP, libc::IP_PKTINFO);
const LOCAL_V6: Kind = (libc::SOL_IPV6, libc::IPV6_PKTINFO);

/// Each `T` here is made of integers, and has no padding.
impl Controls {
    /// Appends a control message to those of `message`.
    pub(super) fn push<T>(&mut self, message: &mut msghdr, kind: Kind, value: T) {
        let at: usize = message.msg_controllen as _;
        let mut header: cmsghdr = self.read(at);
        header.cmsg_len = (space(0) + size_of::<T>()) as _;
        (header.cmsg_level, header.cmsg_type) = kind;
        self.write(at, header);
        self.write(at + space(0), value);
        message.msg_controllen = (at + space(size_of::<T>())) as _;
    }

    /// The value of the control message of this kind, if the kernel has given `message` one.
    pub(super) fn find<T>(&self, message: &msghdr, kind: Kind) -> Option<T> {
        let (mut at, end): (usize, usize) = (0, message.msg_controllen as _);
        while at < end {
            let header: cmsghdr = self.read(at);
            if (header.cmsg_level, header.cmsg_type) == kind {
                return Some(self.read(at + space(0)));
            }
            let len: usize = header.cmsg_len as _;
            at += space(len - space(0));
        }
        None
    }

    pub(super) fn push_source(&mut self, message: &mut msghdr, source: IpAddr) {
        match source {
            IpAddr::V4(ip) => {
                let ip = in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
                let info = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: ip, ipi_addr: ip };
                self.push(message, LOCAL_V4, info);
            }
            IpAddr::V6(ip) => {
                let ipi6_addr = in6_addr { s6_addr: ip.octets() };
                self.push(message, LOCAL_V6, in6_pktinfo { ipi6_addr, ipi6_ifindex: 0 });
            }
        }
    }

    pub(super) fn destination(&self, message: &msghdr) -> Option<IpAddr> {
        let v4 = |info: in_pktinfo| IpAddr::from(info.ipi_spec_dst.s_addr.to_ne_bytes());
        let v6 = |info: in6_pktinfo| IpAddr::from(info.ipi6_addr.s6_addr).to_canonical();
        self.find(message, LOCAL_V6).map(v6).or_else(|| self.find(message, LOCAL_V4).map(v4))
    }

    fn read<T>(&self, at: usize) -> T {
        // SAFETY: the slice is as long as a `T`, for which any bytes are a value.
        unsafe { self.0[at..][..size_of::<T>()].as_ptr().cast::<T>().read_unaligned() }
    }

    fn write<T>(&mut self, at: usize, value: T) {
        // SAFETY: the slice is as long as a `T`, which leaves none of its bytes undefined.
        unsafe { self.0[at..][..size_of::<T>()].as_mut_ptr().cast::<T>().write_unaligned(value) }
    }
}
