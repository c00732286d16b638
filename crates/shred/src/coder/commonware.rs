//! The coder of `commonware-cryptography`, which rebuilds data and recovery payloads in one pass.

use std::cell::RefCell;

use commonware_cryptography::reed_solomon::{Decoder, Encoder};

use crate::coder::shared::{DISTINCT, REBUILT, SUPPORTED, join};
use crate::coding::{PAYLOAD_BYTES, Payload, Shape};

thread_local! {
    static ENCODER: RefCell<Encoder> =
        RefCell::new(Encoder::new(1, 1, PAYLOAD_BYTES).expect(SUPPORTED));
    static DECODER: RefCell<Decoder> =
        RefCell::new(Decoder::new(1, 1, PAYLOAD_BYTES).expect(SUPPORTED));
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
        let rebuilt = decoder.decode_with_recovery().expect(DISTINCT).expect("data is missing");
        let payload = |index: usize| match held[index] {
            Some(payload) => payload.as_slice(),
            None if index < data_count => rebuilt.original(index).expect(REBUILT),
            None => rebuilt.recovery(index - data_count).expect(REBUILT),
        };
        let data = join(data_count, (0..data_count).map(payload));
        (data, join(shape.recovery(), (data_count..shape.total()).map(payload)))
    })
}
