//! Finding the garbled payloads among a set's bare shreds, with the help of the spare ones.
//!
//! A Reed-Solomon code can locate one wrong payload for every two that it has beyond the number
//! needed. Doing so for each of a payload's 512 symbols would be slow. The code is linear, so each
//! payload is first reduced to a single symbol, by a weighted sum whose weights the garbler cannot
//! guess. The sums form one short codeword, in which a wrong payload shows as a wrong symbol,
//! except once in 65,536 times. The result is only a hint: the set is rebuilt without the payloads
//! that were found, and checked against its signed Merkle root as always.

use crate::coding::{PAYLOAD_BYTES, Payload, Shape};
use crate::field::{FIELD, Field, ORDER, Symbol};

/// The indices of the wrong payloads, if at most half as many are wrong as there are to spare.
/// Otherwise the answer is usually `None`. `payloads` has distinct indices of `shape`.
pub(crate) fn wrong_payloads(
    shape: Shape,
    payloads: &[(u8, &Payload)],
    secret: u64,
) -> Option<Vec<u8>> {
    let field = &*FIELD;
    let points = Vec::from_iter(payloads.iter().map(|&(index, _)| point(shape, index).0));
    let syndromes = syndromes(field, shape, payloads, &points, secret);
    let locator = berlekamp_massey(field, &syndromes);
    let errors = locator.len() - 1;
    let is_root = |point| locator.iter().fold(0, |sum, &c| field.multiply(sum, point) ^ c) == 0;
    let wrong = payloads.iter().zip(&points).filter(|&(_, &point)| is_root(point));
    let wrong = Vec::from_iter(wrong.map(|(&(index, _), _)| index));
    (wrong.len() == errors && 2 * errors <= syndromes.len()).then_some(wrong)
}

/// The point at which the code's polynomial gives the payload at `index`, and the scale of that
/// payload's row or column in the code's Cauchy matrix. All points are shifted alike, which leaves
/// the code as it is, so that none of them is zero.
fn point(shape: Shape, index: u8) -> (Symbol, Symbol) {
    const SHIFT: Symbol = 0x8000;
    let point = shape.point(index);
    (point as Symbol ^ SHIFT, (point / shape.chunk()).max(1) as Symbol)
}

/// One parity check for each spare payload. All of them are zero if no payload is wrong.
fn syndromes(
    field: &Field,
    shape: Shape,
    payloads: &[(u8, &Payload)],
    points: &[Symbol],
    secret: u64,
) -> Vec<Symbol> {
    let weights = secret_weights(secret);
    let data_points = Vec::from_iter((0..shape.data()).map(|index| point(shape, index as u8).0));
    let mut syndromes = vec![0; payloads.len().saturating_sub(shape.data())];
    for &(index, payload) in payloads {
        let (at, scale) = point(shape, index);
        let distances = |to: &[Symbol]| to.iter().map(|&p| field.log(at ^ p)).sum::<u32>() % ORDER;
        let is_data = usize::from(index) < shape.data();
        let scale = if is_data { field.log(scale) } else { ORDER - field.log(scale) };
        let weight = scale + distances(&data_points) + ORDER - distances(points);
        let mut term = field.scale(weighted_sum(field, payload, &weights), weight);
        for syndrome in &mut syndromes {
            *syndrome ^= term;
            term = field.multiply(term, at);
        }
    }
    syndromes
}

/// The logarithm of a weight for each symbol of a payload.
fn secret_weights(secret: u64) -> [u16; PAYLOAD_BYTES / 2] {
    let mut bytes = [[0; 2]; PAYLOAD_BYTES / 2];
    blake3::Hasher::new()
        .update(&secret.to_le_bytes())
        .finalize_xof()
        .fill(bytes.as_flattened_mut());
    bytes.map(u16::from_le_bytes)
}

/// In each run of 64 bytes, the low bytes of 32 symbols come before their high bytes.
fn weighted_sum(field: &Field, payload: &Payload, weights: &[u16]) -> Symbol {
    let runs = payload.as_chunks::<64>().0.iter();
    let symbols =
        runs.flat_map(|run| (0..32).map(|at| Symbol::from_le_bytes([run[at], run[32 + at]])));
    symbols.zip(weights).fold(0, |sum, (symbol, &weight)| sum ^ field.scale(symbol, weight.into()))
}

/// The shortest linear recurrence that gives `syndromes`. Read as a polynomial with its highest
/// coefficient first, its roots are the points of the wrong payloads.
fn berlekamp_massey(field: &Field, syndromes: &[Symbol]) -> Vec<Symbol> {
    let (mut current, mut previous) = (vec![1], vec![1]);
    let (mut length, mut shift, mut previous_discrepancy) = (0, 1, 1);
    for step in 0..syndromes.len() {
        let terms = current.iter().zip(syndromes[..=step].iter().rev());
        let discrepancy = terms.fold(0, |sum, (&a, &b)| sum ^ field.multiply(a, b));
        if discrepancy != 0 {
            let (factor, before) =
                (field.divide(discrepancy, previous_discrepancy), current.clone());
            current.resize(current.len().max(previous.len() + shift), 0);
            for (coefficient, &earlier) in current[shift..].iter_mut().zip(&previous) {
                *coefficient ^= field.multiply(earlier, factor);
            }
            if 2 * length <= step {
                (length, previous, previous_discrepancy) = (step + 1 - length, before, discrepancy);
                shift = 0;
            }
        }
        shift += 1;
    }
    current.resize(length + 1, 0);
    current
}
