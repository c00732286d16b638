//! The coder of `reed-solomon-simd`. Its decoder returns only data payloads, so a rebuild then
//! encodes the recovery payloads again.

use std::cell::RefCell;

use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::coder::shared::{DISTINCT, REBUILT, SUPPORTED, join};
use crate::coding::{PAYLOAD_BYTES, Payload, Shape};

thread_local! {
    static ENCODER: RefCell<ReedSolomonEncoder> =
        RefCell::new(ReedSolomonEncoder::new(1, 1, PAYLOAD_BYTES).expect(SUPPORTED));
    static DECODER: RefCell<ReedSolomonDecoder> =
        RefCell::new(ReedSolomonDecoder::new(1, 1, PAYLOAD_BYTES).expect(SUPPORTED));
}

pub(crate) fn parity(shape: Shape, data: &[u8]) -> Vec<u8> {
    ENCODER.with_borrow_mut(|encoder| {
        encoder.reset(shape.data(), shape.recovery(), PAYLOAD_BYTES).expect(SUPPORTED);
        for payload in data.chunks(PAYLOAD_BYTES) {
            encoder.add_original_shard(payload).expect(DISTINCT);
        }
        join(shape.recovery(), encoder.encode().expect(DISTINCT).recovery_iter())
    })
}

pub(crate) fn rebuild(shape: Shape, held: &[Option<&Payload>]) -> (Vec<u8>, Vec<u8>) {
    let data_count = shape.data();
    DECODER.with_borrow_mut(|decoder| {
        decoder.reset(data_count, shape.recovery(), PAYLOAD_BYTES).expect(SUPPORTED);
        for (index, payload) in held.iter().enumerate() {
            match payload {
                Some(payload) if index < data_count => decoder.add_original_shard(index, payload),
                Some(payload) => decoder.add_recovery_shard(index - data_count, payload),
                None => Ok(()),
            }
            .expect(DISTINCT);
        }
        let rebuilt = decoder.decode().expect(DISTINCT);
        let payload = |index: usize| match held[index] {
            Some(payload) => payload.as_slice(),
            None => rebuilt.restored_original(index).expect(REBUILT),
        };
        let data = join(data_count, (0..data_count).map(payload));
        let parity = parity(shape, &data);
        (data, parity)
    })
}
