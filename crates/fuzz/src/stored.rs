//! Fuzzes the parsers of what comes back from a store: a witness, and a block that a client has kept.

use kestrel_node::Block;
use kestrel_shred::Witness;

/// Parses `input` as a witness, and as a block's length and headers. What is accepted must read back
/// the same after it is written out.
pub fn stored(input: &[u8]) {
    if let Ok(witness) = Witness::from_bytes(input) {
        assert_eq!(Witness::from_bytes(&witness.to_bytes()), Ok(witness));
    }
    let Some((&len, headers)) = input.split_first_chunk() else { return };
    let bytes = vec![7; u16::from_le_bytes(len).into()];
    if let Ok(block) = Block::from_parts(headers, bytes.clone()) {
        assert_eq!(block.info().len as usize, bytes.len());
        assert_eq!((block.headers(), block.to_vec()), (headers.to_vec(), bytes));
        block.lane();
    }
}
