//! What a tun device gives: a virtio header, and then an IPv4 packet or a TSO or GSO train of them.

use std::ops::Range;

const VIRTIO_LEN: usize = 10;
/// The place of the virtio header's type of train, which is 0 for a single packet.
const GSO_TYPE: usize = 1;
const IP_LEN: usize = 20;
const UDP_LEN: usize = 8;

#[derive(Clone, Copy)]
pub struct Frame<'a>(pub &'a [u8]);

impl<'a> Frame<'a> {
    /// The node that the frame is for, if it has a node's address.
    pub fn destination(self) -> Option<usize> {
        let ip = self.ip();
        (ip[0] == 0x45 && ip[16..18] == [10, 77]).then_some(ip[18].into())
    }

    pub fn packets(self) -> usize {
        if self.0[GSO_TYPE] == 0 {
            1
        } else {
            (self.0.len() - self.headers_len()).div_ceil(self.segment_len())
        }
    }

    /// The IP bytes of all its packets, each with its own headers.
    pub fn wire_bytes(self) -> u64 {
        (self.ip().len() + (self.packets() - 1) * (self.headers_len() - VIRTIO_LEN)) as u64
    }

    /// Loses each packet independently, and gives a frame for each run of survivors.
    pub fn survivors(self, loss: f64, mut give: impl FnMut(Vec<u8>)) {
        let (packets, mut first) = (self.packets(), 0);
        for end in (0..=packets).filter(|&end| end == packets || fastrand::f64() < loss) {
            if end - first == packets {
                give(self.0.to_vec());
            } else if end > first {
                give(self.cut(first..end));
            }
            first = end + 1;
        }
    }

    /// A frame with only these packets of a train.
    fn cut(self, packets: Range<usize>) -> Vec<u8> {
        let (headers, payload) = self.0.split_at(self.headers_len());
        let start = packets.start * self.segment_len();
        let end = payload.len().min(packets.end * self.segment_len());
        let mut frame = [headers, &payload[start..end]].concat();
        if packets.len() == 1 {
            frame[GSO_TYPE] = 0;
        }
        let (ip, body) = frame[VIRTIO_LEN..].split_at_mut(IP_LEN);
        set_ip_length(ip, IP_LEN + body.len());
        if self.is_tcp() {
            let sequence = u32::from_be_bytes(body[4..8].try_into().unwrap());
            body[4..8].copy_from_slice(&sequence.wrapping_add(start as u32).to_be_bytes());
        } else {
            let length = body.len() as u16;
            body[4..6].copy_from_slice(&length.to_be_bytes());
        }
        frame
    }

    fn ip(self) -> &'a [u8] {
        &self.0[VIRTIO_LEN..]
    }

    fn is_tcp(self) -> bool {
        self.ip()[9] == libc::IPPROTO_TCP as u8
    }

    fn headers_len(self) -> usize {
        let last =
            if self.is_tcp() { usize::from(self.ip()[IP_LEN + 12] >> 4) * 4 } else { UDP_LEN };
        VIRTIO_LEN + IP_LEN + last
    }

    /// The payload of each packet of a train but the last.
    fn segment_len(self) -> usize {
        u16::from_ne_bytes([self.0[4], self.0[5]]).into()
    }
}

/// Writes the total length into an IP header, and renews its checksum.
fn set_ip_length(header: &mut [u8], length: usize) {
    header[2..4].copy_from_slice(&(length as u16).to_be_bytes());
    header[10..12].fill(0);
    let mut sum: u32 =
        header.chunks(2).map(|word| u32::from(word[0]) << 8 | u32::from(word[1])).sum();
    while sum > 0xffff {
        sum = (sum & 0xffff) + (sum >> 16);
    }
    header[10..12].copy_from_slice(&(!sum as u16).to_be_bytes());
}
