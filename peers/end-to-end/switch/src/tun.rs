//! The switch's ends of the nodes' links.

use std::fs::{File, OpenOptions};
use std::os::{fd::AsRawFd, unix::fs::OpenOptionsExt};

/// Opens a namespace's `tun0` with offloads on. The calling thread stays in that namespace.
pub fn attach(namespace: &str) -> File {
    let namespace = File::open(format!("/run/netns/{namespace}")).unwrap();
    // SAFETY: the descriptor is open.
    check("setns", unsafe { libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWNET) });
    let tun = OpenOptions::new()
        .read(true)
        .write(true)
        .custom_flags(libc::O_NONBLOCK)
        .open("/dev/net/tun")
        .unwrap();
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR) as u16;
    let mut request = [0; size_of::<libc::ifreq>()];
    request[..4].copy_from_slice(b"tun0");
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&flags.to_ne_bytes());
    // SAFETY: `request` has the size and layout of an `ifreq`.
    check("TUNSETIFF", unsafe {
        libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr())
    });
    let offloads = libc::TUN_F_CSUM
        | libc::TUN_F_TSO4
        | libc::TUN_F_TSO6
        | libc::TUN_F_USO4
        | libc::TUN_F_USO6;
    // SAFETY: this request takes a number, and no pointer.
    check("TUNSETOFFLOAD", unsafe {
        libc::ioctl(tun.as_raw_fd(), libc::TUNSETOFFLOAD, offloads as libc::c_ulong)
    });
    tun
}

/// Those of `tuns` that have a frame to read now.
pub fn readable<'a>(tuns: &[&'a File]) -> Vec<&'a File> {
    let mut polls: Vec<_> = tuns
        .iter()
        .map(|tun| libc::pollfd { fd: tun.as_raw_fd(), events: libc::POLLIN, revents: 0 })
        .collect();
    // SAFETY: the pointer and the length are those of `polls`.
    unsafe { libc::poll(polls.as_mut_ptr(), polls.len() as _, 0) };
    tuns.iter().zip(polls).filter(|(_, poll)| poll.revents != 0).map(|(&tun, _)| tun).collect()
}

fn check(call: &str, result: i32) {
    assert_eq!(result, 0, "{call}: {}", std::io::Error::last_os_error());
}
