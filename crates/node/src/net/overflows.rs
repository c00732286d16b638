//! Counting the datagrams that a full receive buffer has lost.
//!
//! The kernel counts a dropped GRO batch as one, and keeps no record of how many datagrams it held. So each drop is
//! taken for as many datagrams as the batches held that filled the buffer. That is exact if all batches are alike. In
//! a mixture it is up to a quarter too low, since a short batch may still fit where a long one does not.

/// The drops of one socket.
#[derive(Debug, Default)]
pub(super) struct Overflows {
    /// The kernel's count when it was last weighed, which wraps; and the datagrams that it stood for.
    weighed: u32,
    datagrams: u64,
}

impl Overflows {
    /// Weighs the drops that are new in the kernel's `count`, by a read that found so many `datagrams` in `batches`.
    pub(super) fn weigh(&mut self, count: u32, datagrams: usize, batches: usize) {
        let new = count.wrapping_sub(std::mem::replace(&mut self.weighed, count));
        self.datagrams += (u64::from(new) * datagrams as u64).div_ceil(batches as u64);
    }

    /// The lost datagrams. A drop that no read has followed yet counts as one.
    pub(super) fn datagrams(&self, count: u32) -> u64 {
        self.datagrams + u64::from(count.wrapping_sub(self.weighed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_goes_on_rising_when_the_kernels_wraps() {
        let mut overflows = Overflows::default();
        overflows.weigh(u32::MAX, 64, 64);
        overflows.weigh(1, 640, 64);
        assert_eq!(overflows.datagrams(4), u64::from(u32::MAX) + 20 + 3);
    }
}
