//! The three datagrams by which members find one that is not at its listed address (M1).
//!
//! They travel as greetings, since those go to any address. All are equally long, so none draws more than itself.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use bytes::{Buf, BufMut};
use kestrel_shred::PublicKey;

use crate::time::Time;
use crate::wire::fields::array;
use crate::wire::greeting::{Greeting, GreetingStep};
use crate::wire::nonce::ProcessId;

const NOTICE: u8 = 1;
const CHALLENGE: u8 = 2;
const ANSWER: u8 = 3;

/// One step of finding a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// The validator with this key may be at this address.
    Notice(PublicKey, SocketAddr),
    /// If you are at the challenge's address, answer to this one.
    Challenge(Challenge, SocketAddr),
    /// This process is there.
    Answer(Challenge, Rank, ProcessId),
}

/// Of two hosts that answer for one key, the one of the higher rank is sent its packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// The term in which it holds the key.
    pub term: u64,
    /// The wall time at which it was given an address to announce, or 0 if it has none.
    pub since: Time,
}

/// What only the receiver at an address can repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Challenge {
    /// Where it was sent.
    pub address: SocketAddr,
    /// When it was sent, by its sender's wall clock.
    pub sent_at: Time,
    /// A MAC of those and the receiver's key, under a secret of the sender's process.
    pub cookie: u64,
}

/// Whether `address` can be one host's. No other may be announced.
pub fn is_unicast(address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    let is_broadcast = matches!(ip, IpAddr::V4(ip) if ip.is_broadcast());
    address.port() != 0 && !ip.is_unspecified() && !ip.is_multicast() && !is_broadcast
}

/// The form in which an address comes off the wire.
pub(crate) fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

impl Move {
    /// The greeting in which the validator with `key` sends it, as yet without a tag.
    pub(crate) fn to_greeting(self, key: PublicKey) -> Greeting {
        let mut signature = [0; 64];
        let out = &mut &mut signature[..];
        match self {
            Self::Notice(subject, address) => {
                out.put_u8(NOTICE);
                put_address(out, address);
                out.put_slice(&subject.0);
            }
            Self::Challenge(challenge, reply_to) => {
                out.put_u8(CHALLENGE);
                challenge.write_to(out);
                put_address(out, reply_to);
            }
            Self::Answer(challenge, rank, process) => {
                out.put_u8(ANSWER);
                challenge.write_to(out);
                out.put_u64_le(rank.term);
                out.put_u64_le(rank.since.0);
                out.put_u64_le(process.0);
            }
        }
        let step = GreetingStep::Move;
        Greeting { step, key, path: 0, serial: 0, challenge: 0, cookie: 0, tag: 0, signature }
    }

    /// Reads a greeting, without checking its tag. It is `None` for any other step, or if anything unused is not zero.
    pub fn of(greeting: &Greeting) -> Option<Self> {
        let rest = &mut &greeting.signature[..];
        let read = match rest.get_u8() {
            NOTICE => {
                let address = address(rest)?;
                Self::Notice(PublicKey(array(rest)?), address)
            }
            CHALLENGE => Self::Challenge(Challenge::read(rest)?, address(rest)?),
            ANSWER => Self::Answer(
                Challenge::read(rest)?,
                Rank { term: rest.get_u64_le(), since: Time(rest.get_u64_le()) },
                ProcessId(rest.get_u64_le()),
            ),
            _ => return None,
        };
        (read.to_greeting(greeting.key) == Greeting { tag: 0, ..*greeting }).then_some(read)
    }
}

impl Challenge {
    fn write_to(self, out: &mut impl BufMut) {
        put_address(out, self.address);
        out.put_u64_le(self.sent_at.0);
        out.put_u64_le(self.cookie);
    }

    fn read(rest: &mut &[u8]) -> Option<Self> {
        let address = address(rest)?;
        Some(Self { address, sent_at: Time(rest.get_u64_le()), cookie: rest.get_u64_le() })
    }
}

fn put_address(out: &mut impl BufMut, address: SocketAddr) {
    out.put_slice(&address_bytes(address));
}

/// An IPv6 address, or an IPv4 address mapped to one, and then the port.
pub(crate) fn address_bytes(address: SocketAddr) -> Vec<u8> {
    let ip = match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    [&ip.octets()[..], &address.port().to_le_bytes()].concat()
}

pub(super) fn address(rest: &mut &[u8]) -> Option<SocketAddr> {
    let ip = Ipv6Addr::from(array::<16>(rest)?);
    Some(canonical((ip, rest.get_u16_le()).into())).filter(|&it| is_unicast(it))
}
