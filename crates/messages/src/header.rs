//! The parts of a QUIC datagram that are not encrypted (RFC 8999).

/// A connection id that this node has issued.
pub type Id = [u8; 8];

/// The end of a datagram's last authentication tag, by which it can be told from all others.
pub type Tail = [u8; 8];

/// The last bytes of a stateless reset.
pub type Token = [u8; 16];

const LONG_BIT: u8 = 0x80;

/// The id of a datagram with a short header, which all have once the handshake is over.
pub fn short_id(datagram: &[u8]) -> Option<Id> {
    let (first, rest) = datagram.split_first()?;
    rest.first_chunk().copied().filter(|_| first & LONG_BIT == 0)
}

/// The receiver's and the sender's id in a datagram with a long header.
pub fn long_ids(datagram: &[u8]) -> Option<(&[u8], &[u8])> {
    fn split_id(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
        let (&len, rest) = bytes.split_first()?;
        rest.split_at_checked(len.into())
    }
    let [LONG_BIT..=0xff, _, _, _, _, ids @ ..] = datagram else { return None };
    let (receivers, rest) = split_id(ids)?;
    Some((receivers, split_id(rest)?.0))
}

pub fn tail(datagram: &[u8]) -> Tail {
    datagram.last_chunk().copied().unwrap_or_default()
}
