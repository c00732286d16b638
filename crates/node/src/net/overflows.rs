//! Counting the datagrams that a full receive buffer has lost.
//!
//! The kernel has one count for all that it drops at a socket, and anyone can raise that with a wrong checksum. Only
//! reading makes room in the buffer, so the socket is looked at before each read. A drop is an *overflow* if the buffer
//! was then nearly full, and otherwise a *discard*, which says no more of this node than a loss on the way does.
//!
//! The kernel counts a dropped GRO batch as one, and keeps no record of how many datagrams it held. So each overflow is
//! taken for as many datagrams as the batches held that filled the buffer. That is exact if all batches are alike. In
//! a mixture it is up to a quarter too low, since a short batch may still fit where a long one does not.

/// A buffer refuses a GRO batch of up to this size while it still has some room.
const LONGEST_BATCH_BYTES: u32 = 64 << 10;

/// What the kernel says of a receive buffer.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Buffer {
    /// The datagrams and GRO batches that were dropped for any reason. It wraps.
    pub(super) drops: u32,
    pub(super) used_bytes: u32,
    pub(super) bytes: u32,
}

impl Buffer {
    fn is_nearly_full(self) -> bool {
        self.used_bytes > (self.bytes - self.bytes / 4).saturating_sub(LONGEST_BATCH_BYTES)
    }
}

/// The drops of one socket.
#[derive(Debug, Default)]
pub(super) struct Overflows {
    latest: Buffer,
    /// The overflows that no read has followed yet, and the datagrams that the others stood for.
    unweighed: u64,
    datagrams: u64,
    pub(super) discards: u64,
}

impl Overflows {
    /// Sorts the drops that are new. Some may have come between the latest look and the read that followed it.
    pub(super) fn look(&mut self, buffer: Buffer) {
        let before = std::mem::replace(&mut self.latest, buffer);
        let new = u64::from(buffer.drops.wrapping_sub(before.drops));
        match before.is_nearly_full() || buffer.is_nearly_full() {
            true => self.unweighed += new,
            false => self.discards += new,
        }
    }

    /// Weighs the new overflows by a read that found so many `datagrams` in `batches`.
    pub(super) fn weigh(&mut self, datagrams: usize, batches: usize) {
        let new = std::mem::take(&mut self.unweighed);
        self.datagrams += (new * datagrams as u64).div_ceil(batches as u64);
    }

    /// The lost datagrams. An overflow that no read has followed yet counts as one.
    pub(super) fn datagrams(&self) -> u64 {
        self.datagrams + self.unweighed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn buffer(drops: u32, used_bytes: u32) -> Buffer {
        Buffer { drops, used_bytes, bytes: 1_000_000 }
    }

    #[test]
    fn the_count_goes_on_rising_when_the_kernels_wraps() {
        let mut overflows = Overflows::default();
        overflows.look(buffer(u32::MAX, 1_000_000));
        overflows.weigh(64, 64);
        overflows.look(buffer(1, 1_000_000));
        overflows.weigh(640, 64);
        overflows.look(buffer(4, 1_000_000));
        assert_eq!(overflows.datagrams(), u64::from(u32::MAX) + 20 + 3);
    }

    #[test]
    fn a_drop_just_before_the_read_that_empties_a_full_buffer_is_an_overflow() {
        let mut overflows = Overflows::default();
        for seen in [buffer(0, 990_000), buffer(5, 0), buffer(7, 0)] {
            overflows.look(seen);
        }
        assert_eq!((overflows.datagrams(), overflows.discards), (5, 2));
    }
}
