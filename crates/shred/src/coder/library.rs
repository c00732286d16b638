//! The same code computed in GF(2¹⁶) by `reed-solomon-simd`. It takes any shape, and is the tests' reference.

use std::cell::RefCell;

use reed_solomon_simd::{Error, ReedSolomonDecoder, ReedSolomonEncoder};

use super::Held;
use crate::coding::PAYLOAD_BYTES;
use crate::slab::Slab;

const IN_RANGE: &str = "the library takes every shape, and enough rows are held";

// Each thread keeps its own, so that their working memory is reused from one set to the next.
thread_local! {
    static ENCODER: RefCell<ReedSolomonEncoder> =
        RefCell::new(ReedSolomonEncoder::new(1, 1, PAYLOAD_BYTES).expect(IN_RANGE));
    static DECODER: RefCell<ReedSolomonDecoder> =
        RefCell::new(ReedSolomonDecoder::new(1, 1, PAYLOAD_BYTES).expect(IN_RANGE));
}

/// Computes every row that is not `held`.
pub(super) fn complete(slab: &mut Slab, held: &Held) {
    if held[..slab.shape().data()].contains(&false) {
        DECODER.with_borrow_mut(|decoder| restore_data(decoder, slab, held)).expect(IN_RANGE);
    }
    ENCODER.with_borrow_mut(|encoder| encode(encoder, slab)).expect(IN_RANGE);
}

fn restore_data(
    decoder: &mut ReedSolomonDecoder,
    slab: &mut Slab,
    held: &Held,
) -> Result<(), Error> {
    let data = slab.shape().data();
    decoder.reset(data, slab.shape().recovery(), PAYLOAD_BYTES)?;
    for (index, row) in slab.rows().enumerate().filter(|&(index, _)| held[index]) {
        match index.checked_sub(data) {
            None => decoder.add_original_shard(index, row)?,
            Some(index) => decoder.add_recovery_shard(index, row)?,
        }
    }
    for (index, payload) in decoder.decode()?.restored_original_iter() {
        slab.row_mut(index as u8).copy_from_slice(payload);
    }
    Ok(())
}

fn encode(encoder: &mut ReedSolomonEncoder, slab: &mut Slab) -> Result<(), Error> {
    let data = slab.shape().data();
    encoder.reset(data, slab.shape().recovery(), PAYLOAD_BYTES)?;
    slab.rows().take(data).try_for_each(|row| encoder.add_original_shard(row))?;
    for (row, payload) in slab.rows_mut().skip(data).zip(encoder.encode()?.recovery_iter()) {
        row.copy_from_slice(payload);
    }
    Ok(())
}
