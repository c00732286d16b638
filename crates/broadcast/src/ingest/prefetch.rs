//! Bringing into the cache the memory that a batch of datagrams will need.
//!
//! Another core may have read the datagrams, and each payload's row lies in a page of its own that has long been
//! unused. Met one at a time, those misses cost more than all the rest of a bare shred. In a tight loop they overlap.

use std::hint::black_box;

use kestrel_link::wire::packet::UnhashedPacket;

use super::assembly::Assembly;

const CACHE_LINE: usize = 64;

/// It changes nothing.
pub(crate) fn prefetch(assembly: &Assembly, datagrams: &[&[u8]]) {
    touch(datagrams.iter().flat_map(|it| it.first()));
    for some in datagrams.chunks(32) {
        let mut copies = [[&[][..]; 2]; 32];
        for (copy, datagram) in copies.iter_mut().zip(some) {
            if let Ok(UnhashedPacket::Bare(bare)) = UnhashedPacket::parse(datagram)
                && let Some(row) = assembly.free_row(bare.shred.place)
            {
                *copy = [bare.shred.payload, row];
            }
        }
        touch(copies.iter().flat_map(|[_, row]| row.first()));
        touch(copies.as_flattened().iter().flat_map(|it| it.iter().step_by(CACHE_LINE)));
    }
}

fn touch<'a>(bytes: impl Iterator<Item = &'a u8>) {
    black_box(bytes.fold(0, |all, byte| all ^ byte));
}
